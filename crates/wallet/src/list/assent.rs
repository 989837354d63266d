//! Asking for the owner's yes before a list is signed.

use std::io::{self, IsTerminal};

use crate::output::advise;

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Assent {
    /// Sign without asking.
    // It lets a script pay a list; there is no gain to measure. It is off because a person may notice a wrong file that adds up.
    // Turn it on where the list has been checked already. See journal/paying-a-list.md.
    #[arg(long, short)]
    yes: bool,
}

impl Assent {
    /// For a command that signs nothing, and so has no `--yes`. It asks only if a person is there.
    pub(super) fn of_a_person() -> Self {
        Self { yes: !io::stdin().is_terminal() }
    }

    pub(super) fn is_given(self) -> bool {
        self.yes
    }

    /// Unless the command line has stated a list's total, only a person can confirm it.
    pub(super) fn ask_about_list(self, question: &str, unconfirmed: Option<&str>) -> anyhow::Result<()> {
        if let Some(why) = unconfirmed.filter(|_| self.yes) {
            let advice = "Nothing was signed. Give the sum of all rows from your own records with --total.";
            return Err(advise(format!("{why}, and nobody is asked to confirm the total"), advice).into());
        }
        self.ask(question)
    }

    pub(super) fn ask(self, question: &str) -> anyhow::Result<()> {
        if self.yes {
            return Ok(());
        }
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        if io::stdin().read_line(&mut answer)? == 0 {
            eprintln!();
        }
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(advise("you did not agree", "Nothing was signed. In a script, add --yes.").into()),
        }
    }
}
