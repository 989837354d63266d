//! The binary that a signer runs. Built alone, it holds a node and no test code.

use std::process::ExitCode;

use clap::Parser;
use larkspurd::Program;

const VERSION: &str = if vault::HAS_TEST_CODE {
    concat!(
        env!("CARGO_PKG_VERSION"),
        " (commit ",
        env!("LARKSPUR_COMMIT"),
        "; holds test code: build it alone with `-p larkspurd`)"
    )
} else {
    larkspurd::VERSION
};

/// Runs a Larkspur node: a device, a producer, or one that only follows.
#[derive(Parser)]
#[command(version = VERSION)]
struct Cli {
    #[command(flatten)]
    args: larkspurd::Args,
}

fn main() -> ExitCode {
    larkspurd::run(Cli::parse().args, Program::Daemon).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
