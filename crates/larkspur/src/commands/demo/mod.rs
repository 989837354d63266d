//! `larkspur demo`: a whole network on this machine, with traffic, for people to watch and to try.

mod narrator;

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use lab::Scenario;
use lab::run::{Options, Progress};
use lab::scenario::generate::{Preset, Scale, generate};
use lab::scenario::{Action, BLOCK_SECONDS, FederationSize, Via};
use tokio::sync::watch;

/// An election closes this often, in real seconds.
const EPOCH_SECONDS: u64 = 45;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Stop after this long, if Ctrl-C has not come first.
    #[arg(long, default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Seeds the keys and the traffic.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
}

/// A network that a machine can run with room to spare.
struct Size {
    federation: FederationSize,
    nodes: usize,
    keys: usize,
    outputs: usize,
    speed: u32,
}

impl Size {
    fn for_cores(cores: usize) -> Self {
        let (small, full) = (FederationSize { n: 7, m: 5 }, FederationSize::default());
        match cores {
            ..4 => Self { federation: small, nodes: 4, keys: 200, outputs: 500, speed: 80 },
            4..12 => Self { federation: full, nodes: 8, keys: 2_000, outputs: 1_000, speed: 80 },
            12.. => Self { federation: full, nodes: 24, keys: 2_000, outputs: 4_000, speed: 100 },
        }
    }

    fn scenario(&self, seconds: u64, seed: u64) -> Scenario {
        let epoch_blocks = (EPOCH_SECONDS * u64::from(self.speed) / BLOCK_SECONDS) as u32;
        let scale = Scale {
            outputs: self.outputs,
            keys: self.keys,
            accounts: 2_000,
            epoch_blocks,
            ..Scale::default()
        };
        let epochs = Preset::Epochs((seconds / EPOCH_SECONDS + 1) as u32);
        let mut scenario = generate(epochs, scale, seed).scenario;
        for event in &mut scenario.events {
            if let Action::Deposit { via, .. } = &mut event.action {
                *via = Via::Address;
            }
        }
        Scenario { name: "demo".into(), federation: self.federation, ..scenario }
    }
}

#[tokio::main]
pub(crate) async fn run(Args { seconds, seed }: Args) -> anyhow::Result<ExitCode> {
    let size = Size::for_cores(std::thread::available_parallelism().map_or(1, NonZero::get));
    let scenario = Arc::new(size.scenario(seconds, seed));
    let dir = tempfile::Builder::new().prefix("larkspur-demo-").tempdir()?;
    let options = Options {
        binary: std::env::current_exe().context("finding this program")?,
        node_binary: None,
        out: dir.path().into(),
        nodes: size.nodes,
        speed: size.speed,
        seed,
        api_address: Some(node::config::Api::default().listen),
        derivation: Default::default(),
        measured: None,
    };
    narrator::introduce(&scenario, &options);

    let (progress, watched) = watch::channel(Progress::default());
    let narrator = tokio::spawn(narrator::narrate(watched));
    let (interrupt, mut was_stopped) = (crate::interrupt::listen()?, false);
    let stop = async {
        let _ = tokio::time::timeout(Duration::from_secs(seconds), interrupt).await;
        was_stopped = true;
    };
    let report = lab::run::run(scenario, &options, None, progress, stop).await?;
    narrator.await??;
    report.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    if let Some(reason) = report.unfinished.filter(|_| !was_stopped) {
        bail!("{reason}");
    }
    println!("Every process has stopped.");
    Ok(ExitCode::SUCCESS)
}
