//! `larkspur completions`: a script with which a shell completes our commands and options.

use std::io::{self, Write};
use std::process::ExitCode;

use clap_complete::Shell;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Your shell. In Bash, for example, run `source <(larkspur completions bash)`.
    shell: Shell,
}

pub(crate) fn run(Args { shell }: Args, mut program: clap::Command) -> anyhow::Result<ExitCode> {
    // The generator panics if it cannot write, as to a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut program, env!("CARGO_PKG_NAME"), &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
