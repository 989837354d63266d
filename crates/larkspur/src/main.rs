//! The binary for everything but signing. It reads the command line and hands over to a file under `commands/`.

mod amount;
mod commands;
#[cfg(feature = "lab")]
mod interrupt;
mod output;

use std::process::ExitCode;

use clap::Parser;

/// Larkspur's withdrawal network, and a simulated Bitcoin to run it against.
#[derive(Parser)]
#[command(version = larkspurd::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
