//! The subcommands, one to a file. Each starts the runtime and the logging that suit it.

mod amendment;
mod audit;
#[cfg(feature = "lab")]
mod basalt;
#[cfg(feature = "lab")]
mod bench;
mod completions;
mod cookie;
#[cfg(feature = "lab")]
mod demo;
mod device;
mod fee_ranges;
#[cfg(feature = "lab")]
mod generate;
#[cfg(feature = "lab")]
mod genesis;
#[cfg(feature = "lab")]
mod history;
mod keygen;
mod recover;
mod rejoining;
#[cfg(feature = "lab")]
mod scenario;
#[cfg(feature = "lab")]
mod serving;
mod signer;
#[cfg(feature = "lab")]
mod sim;
#[cfg(feature = "lab")]
mod spread;

use std::process::ExitCode;

use clap::Subcommand;

/// What to do.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a whole network on this machine, and watch it pay withdrawals and recycle its vault.
    #[cfg(feature = "lab")]
    Demo(demo::Args),
    /// Play a scenario file on real processes, and check every promise against the two chains.
    #[cfg(feature = "lab")]
    Scenario(scenario::Args),
    /// Write a scenario file with uneven traffic.
    #[cfg(feature = "lab")]
    Generate(generate::Args),
    /// Generate a scenario, play it, and print its figures, or measure how many users a node serves.
    #[cfg(feature = "lab")]
    Bench(bench::Args),
    /// Write a long history of both chains, or measure what one costs real nodes.
    #[cfg(feature = "lab")]
    History(history::Args),
    /// Play a scenario over several machines, each of which runs one of these commands.
    #[cfg(feature = "lab")]
    Spread(spread::Args),
    /// Run a node that can have fault controls, for a test. A signer runs `larkspurd` instead.
    #[cfg(feature = "lab")]
    Node(larkspurd::Args),
    /// Run such a node's separate signer. An operator runs `larkspur-signer` instead.
    #[cfg(feature = "lab")]
    NodeSigner(larkspurd::Args),
    /// Run Basalt, the simulated Bitcoin.
    #[cfg(feature = "lab")]
    Basalt(basalt::Args),
    /// Check the promises in seeded simulations of faults under load.
    #[cfg(feature = "lab")]
    Sim(sim::Args),
    /// Deposit, withdraw, and look a withdrawal up.
    Wallet(Box<wallet::Args>),
    /// Make a key file that only you can read, and show its public key.
    Keygen(keygen::Args),
    /// Show the public key of a key file.
    Pubkey(keygen::Args),
    /// Build a network's genesis from its founders' public keys.
    #[cfg(feature = "lab")]
    Genesis(genesis::Args),
    /// Propose, inspect and approve the replacement of a device.
    Device(device::Args),
    /// As an operator: pause your signer, or let it sign again.
    Signer(signer::Args),
    /// Propose, inspect and approve a change of the fee settings or of the rules.
    Amendment(amendment::Args),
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
            #[cfg(feature = "lab")]
            Self::Demo(args) => demo::run(args),
            #[cfg(feature = "lab")]
            Self::Scenario(args) => scenario::run(args),
            #[cfg(feature = "lab")]
            Self::Generate(args) => generate::run(args),
            #[cfg(feature = "lab")]
            Self::Bench(args) => bench::run(args),
            #[cfg(feature = "lab")]
            Self::History(args) => history::run(args),
            #[cfg(feature = "lab")]
            Self::Spread(args) => spread::run(args),
            #[cfg(feature = "lab")]
            Self::Node(args) => larkspurd::run(args, larkspurd::Program::TestNode, larkspurd::Part::Node),
            #[cfg(feature = "lab")]
            Self::NodeSigner(args) => {
                larkspurd::run(args, larkspurd::Program::TestNode, larkspurd::Part::Signer)
            }
            #[cfg(feature = "lab")]
            Self::Basalt(args) => basalt::run(args),
            #[cfg(feature = "lab")]
            Self::Sim(args) => sim::run(args),
            Self::Wallet(args) => wallet::run(*args),
            Self::Keygen(args) => keygen::generate(args),
            Self::Pubkey(args) => keygen::inspect(args),
            #[cfg(feature = "lab")]
            Self::Genesis(args) => genesis::run(args),
            Self::Device(args) => device::run(args),
            Self::Signer(args) => signer::run(args),
            Self::Amendment(args) => amendment::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Recover(args) => recover::run(args),
            Self::Completions(args) => {
                completions::run(args, Self::augment_subcommands(clap::Command::new("larkspur")))
            }
        }
    }
}
