//! The subcommands, one to a file. Each starts the runtime and the logging that suit it.

mod audit;
mod basalt;
mod bench;
mod completions;
mod demo;
mod device;
mod generate;
mod genesis;
mod history;
mod keygen;
mod recover;
mod scenario;
mod sim;
mod spread;
mod wallet;

use std::process::ExitCode;

use clap::Subcommand;

/// What to do.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a whole network on this machine, and watch it pay withdrawals and recycle its vault.
    Demo(demo::Args),
    /// Play a scenario file on real processes, and check every promise against the two chains.
    Scenario(scenario::Args),
    /// Write a scenario file with uneven traffic.
    Generate(generate::Args),
    /// Generate a scenario, play it, and print its figures.
    Bench(bench::Args),
    /// Write a long history of both chains, or measure what one costs real nodes.
    History(history::Args),
    /// Play a scenario over several machines, each of which runs one of these commands.
    Spread(spread::Args),
    /// Run a node that can have fault controls, for a test. A signer runs `larkspurd` instead.
    Node(larkspurd::Args),
    /// Run Basalt, the simulated Bitcoin.
    Basalt(basalt::Args),
    /// Check the promises in seeded simulations of faults under load.
    Sim(sim::Args),
    /// Deposit, withdraw, and look a withdrawal up.
    Wallet(wallet::Args),
    /// Make a key file that only you can read, and show its public key.
    Keygen(keygen::Args),
    /// Show the public key of a key file.
    Pubkey(keygen::Args),
    /// Build a network's genesis from its founders' public keys.
    Genesis(genesis::Args),
    /// Propose, inspect and approve the replacement of a device.
    Device(device::Args),
    /// Recompute the committees, the payments and the reserve from the two chains.
    Audit(audit::Args),
    /// As a node's operator: see what a deep Basalt reorg has cost, and let the node sign again.
    Recover(recover::Args),
    /// Print the script with which a shell completes these commands.
    Completions(completions::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Generate(args) => generate::run(args),
            Self::Bench(args) => bench::run(args),
            Self::History(args) => history::run(args),
            Self::Spread(args) => spread::run(args),
            Self::Node(args) => larkspurd::run(args, larkspurd::Program::TestNode),
            Self::Basalt(args) => basalt::run(args),
            Self::Sim(args) => sim::run(args),
            Self::Wallet(args) => wallet::run(args),
            Self::Keygen(args) => keygen::generate(args),
            Self::Pubkey(args) => keygen::inspect(args),
            Self::Genesis(args) => genesis::run(args),
            Self::Device(args) => device::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Recover(args) => recover::run(args),
            Self::Completions(args) => {
                completions::run(args, Self::augment_subcommands(clap::Command::new("larkspur")))
            }
        }
    }
}
