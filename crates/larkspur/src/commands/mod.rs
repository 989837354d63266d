//! The subcommands, one to a file. Each starts the runtime and the logging that suit it.

mod basalt;

use std::process::ExitCode;

/// What to do.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run Basalt, the simulated Bitcoin.
    Basalt(basalt::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Basalt(args) => basalt::run(args),
        }
    }
}
