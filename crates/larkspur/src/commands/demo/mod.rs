//! `larkspur demo`: a whole network on this machine, with traffic, for people to watch and to try.

mod narrator;

use std::net::{SocketAddr, TcpListener};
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

/// An election closes this often, in real seconds, unless that would leave it fewer than [`MIN_EPOCH_BLOCKS`].
const EPOCH_SECONDS: u64 = 45;
const MIN_EPOCH_BLOCKS: u64 = 120;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Stop after this long, if Ctrl-C has not come first.
    #[arg(long, default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Seeds the keys and the traffic.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// The port of the dashboard and the API. Without it, the demo takes 7780, or any other if that is in use.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65_000))]
    port: Option<u16>,
    /// How large the network is. Without it, the demo takes the largest that this machine runs with room to spare.
    #[arg(long)]
    size: Option<SizeName>,
    /// How many times faster than the clock the chains run. Without it, 80, or 100 in a large network.
    #[arg(long, value_name = "X", value_parser = clap::value_parser!(u32).range(1..=200))]
    speed: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SizeName {
    /// 7 devices and 4 producers, for two cores.
    Small,
    /// 15 devices and 8 producers, for six cores.
    Medium,
    /// 15 devices and 24 producers, for twenty cores.
    Large,
}

impl SizeName {
    fn for_this_machine() -> Self {
        match std::thread::available_parallelism().map_or(1, NonZero::get) {
            ..6 => Self::Small,
            6..20 => Self::Medium,
            20.. => Self::Large,
        }
    }
}

struct Size {
    federation: FederationSize,
    nodes: usize,
    keys: usize,
    outputs: usize,
    speed: u32,
}

impl Size {
    fn named(name: SizeName) -> Self {
        let (small, full) = (FederationSize { n: 7, m: 5 }, FederationSize::default());
        match name {
            SizeName::Small => Self { federation: small, nodes: 4, keys: 200, outputs: 500, speed: 80 },
            SizeName::Medium => Self { federation: full, nodes: 8, keys: 2_000, outputs: 1_000, speed: 80 },
            SizeName::Large => Self { federation: full, nodes: 24, keys: 2_000, outputs: 4_000, speed: 100 },
        }
    }

    fn epoch_blocks(&self) -> u64 {
        (EPOCH_SECONDS * u64::from(self.speed) / BLOCK_SECONDS).max(MIN_EPOCH_BLOCKS)
    }

    fn epoch_seconds(&self) -> u64 {
        self.epoch_blocks() * BLOCK_SECONDS / u64::from(self.speed)
    }

    fn scenario(&self, seconds: u64, seed: u64) -> Scenario {
        let scale = Scale {
            outputs: self.outputs,
            keys: self.keys,
            accounts: 2_000,
            epoch_blocks: self.epoch_blocks() as u32,
            ..Scale::default()
        };
        let epochs = Preset::Epochs((seconds / self.epoch_seconds() + 1) as u32);
        let mut scenario = generate(epochs, scale, seed).scenario;
        for event in &mut scenario.events {
            if let Action::Deposit { via, .. } = &mut event.action {
                *via = Via::Address;
            }
        }
        scenario.machines.separate_signers = true;
        Scenario { name: "demo".into(), federation: self.federation, has_spare_rig: false, ..scenario }
    }
}

/// The cluster would quietly take another port, which is wrong if the user has named one. It claims the next port too.
fn api_address(port: Option<u16>) -> anyhow::Result<SocketAddr> {
    let usual = server::Settings::default().listen;
    let Some(port) = port else { return Ok(usual) };
    for needed in [port, port + 1] {
        TcpListener::bind((usual.ip(), needed))
            .with_context(|| format!("the demo cannot have port {needed}"))?;
    }
    Ok((usual.ip(), port).into())
}

#[tokio::main]
pub(crate) async fn run(Args { seconds, seed, port, size, speed }: Args) -> anyhow::Result<ExitCode> {
    let size = Size::named(size.unwrap_or_else(SizeName::for_this_machine));
    let size = Size { speed: speed.unwrap_or(size.speed), ..size };
    let api_address = api_address(port)?;
    let scenario = Arc::new(size.scenario(seconds, seed));
    let dir = tempfile::Builder::new().prefix("larkspur-demo-").tempdir()?;
    let options = Options {
        binary: std::env::current_exe().context("finding this program")?,
        node_binary: None,
        release_binary: None,
        out: dir.path().into(),
        nodes: size.nodes,
        speed: size.speed,
        seed,
        api_address: Some(api_address),
        derivation: Default::default(),
        measured: None,
    };
    narrator::introduce(&scenario, &options, size.epoch_seconds());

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
