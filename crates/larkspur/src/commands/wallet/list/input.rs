//! What the owner gives a command that pays a list: a file, and a yes.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, ensure};

use crate::output::advise;

/// Room for the longest list, signed.
const MAX_FILE_MIB: u64 = 64;

pub(super) fn text_of(file: &Path) -> anyhow::Result<String> {
    let read = || {
        let (mut bytes, limit) = (Vec::new(), MAX_FILE_MIB << 20);
        File::open(file)?.take(limit + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= limit, "it is over {MAX_FILE_MIB} MiB; split it into several files");
        ensure!(!bytes.starts_with(b"PK\x03\x04"), "it is a workbook or an archive; save the sheet as CSV");
        Ok(primitives::text::decode(&bytes)?.into_owned())
    };
    read().with_context(|| format!("reading {}", file.display()))
}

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
