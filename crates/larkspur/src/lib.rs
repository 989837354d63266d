//! The program for everything but signing. It reads the command line and hands over to a file under `commands/`.

mod commands;
#[cfg(feature = "lab")]
mod interrupt;

use std::process::ExitCode;

use clap::Parser;

/// Larkspur's withdrawal network, and a simulated Bitcoin to run it against.
#[derive(Parser)]
#[command(version = larkspurd::VERSION)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs the command that the process was started with.
pub fn run() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
