//! The binary that holds a node's keys. Built alone, it holds no test code.

use std::process::ExitCode;

use clap::Parser;
use larkspurd::Part;

/// Holds a node's signing keys, apart from the network. It takes the node's settings, which must have a `signer` section.
#[derive(Parser)]
#[command(name = "larkspur-signer", version = larkspurd::DAEMON_VERSION)]
struct Cli {
    #[command(flatten)]
    args: larkspurd::Args,
}

fn main() -> ExitCode {
    larkspurd::main(Cli::parse().args, Part::Signer)
}
