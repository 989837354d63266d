//! `larkspur bench serving`: measures how many users a node serves, and what they cost the network.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{ValueEnum, value_parser};
use lab::cluster::{Derivation, cores};
use lab::serving::{self, Trial};

use super::scenario::Nodes;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What to measure [default: everything but `customers`, `burst` and `inflow`].
    parts: Vec<Part>,
    #[command(flatten)]
    program: Nodes,
    /// Run the devices and the producers from this `larkspur` of release 0.3.0, under its rules.
    #[arg(long, value_name = "FILE", conflicts_with = "history")]
    release_binary: Option<PathBuf>,
    /// Go on from what `larkspur history write` has written, at its speed of 100. The nodes' own build should have written it.
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// How many times faster than the wall clock chain time runs [default: 1, but 10 in `payroll`, 25 in `streams` and `seals`, and 100 in `inflow`].
    #[arg(long, value_name = "X", conflicts_with = "history", value_parser = value_parser!(u32).range(1..=100))]
    speed: Option<u32>,
    /// How many producer processes there are [default: 6, or 24 in `network`].
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1_000))]
    nodes: Option<u16>,
    /// How many cores the measured node gets. It has them to itself if the machine has more.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    cores: u16,
    /// How many clients read at once.
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// How many accounts open a stream.
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = value_parser!(u16).range(1..))]
    streams: u16,
    /// How many customers an exchange has.
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..=3_000_000))]
    customers: u32,
    /// How many deposits they make at once.
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = value_parser!(u32).range(1..=200_000))]
    deposits: u32,
    /// For how long each rate is measured.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// Fresh reads at a follower, also while the device that it asks dies or hangs.
    Reads,
    /// A follower's event streams for single accounts.
    Streams,
    /// Signed requests at a follower, one in each call.
    Submissions,
    /// The same in batches of 1,000.
    Batches,
    /// One account's 6,000 withdrawals, and the wait of other accounts meanwhile.
    Payroll,
    /// The signing wait, with and without a flood of readers at the leading device.
    Seals,
    /// What nodes spend when idle, with an eager reader at each, and with full mempools.
    Network,
    /// An exchange's addresses for all its customers, under a paid watch.
    Customers,
    /// A burst of its customers' deposits, through two wipes of its node.
    Burst,
    /// How quickly such a burst is credited, and what readers and withdrawals meet meanwhile.
    Inflow,
}

impl From<Part> for serving::Part {
    fn from(part: Part) -> Self {
        match part {
            Part::Reads => Self::Reads,
            Part::Streams => Self::Streams,
            Part::Submissions => Self::Submissions,
            Part::Batches => Self::Batches,
            Part::Payroll => Self::Payroll,
            Part::Seals => Self::Seals,
            Part::Network => Self::Network,
            Part::Customers => Self::Customers,
            Part::Burst => Self::Burst,
            Part::Inflow => Self::Inflow,
        }
    }
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut scratch = tempfile::Builder::new().prefix("larkspur-bench-").tempdir()?;
    let trial = Trial {
        binary: std::env::current_exe().context("finding this program")?,
        node_binary: args.program.find(),
        release_binary: args.release_binary.map(std::path::absolute).transpose()?,
        dir: scratch.path().into(),
        history: args.history.map(std::path::absolute).transpose()?,
        speed: args.speed,
        nodes: args.nodes.map(usize::from),
        cores: cores::set_aside(args.cores.into())?,
        connections: args.connections.into(),
        streams: args.streams.into(),
        customers: args.customers,
        deposits: args.deposits,
        duration: Duration::from_secs(args.seconds),
        derivation: Derivation::SHARED,
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let usual = Part::value_variants()
        .iter()
        .copied()
        .filter(|it| !matches!(it, Part::Customers | Part::Burst | Part::Inflow));
    for part in if args.parts.is_empty() { usual.collect() } else { args.parts } {
        let figures = runtime.block_on(serving::measure(part.into(), &trial));
        scratch.disable_cleanup(figures.is_err());
        for (name, value) in figures.with_context(|| format!("the logs are in {}", trial.dir.display()))? {
            println!("{name} {}", (value * 10.0).round() / 10.0);
        }
    }
    Ok(ExitCode::SUCCESS)
}
