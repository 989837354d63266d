//! The binary of a node. Built alone, it holds no test code.

use std::process::ExitCode;

use clap::Parser;
use larkspurd::Part;

/// Runs a Larkspur node: a device, a producer, or one that only follows.
#[derive(Parser)]
#[command(version = larkspurd::DAEMON_VERSION)]
struct Cli {
    #[command(flatten)]
    args: larkspurd::Args,
}

fn main() -> ExitCode {
    larkspurd::main(Cli::parse().args, Part::Node)
}
