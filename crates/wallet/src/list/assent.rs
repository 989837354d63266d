//! Asking for the owner's yes before a list is signed.

use std::io;

use crate::output::advise;

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Assent {
    /// Sign without asking.
    // It lets a script pay a list; there is no gain to measure. It is off because a wrong file or unit shows only in the total.
    // Turn it on where the list has been checked already. See journal/paying-a-list.md.
    #[arg(long, short)]
    yes: bool,
}

impl Assent {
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
