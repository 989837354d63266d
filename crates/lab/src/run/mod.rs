//! One run of a scenario, from an empty directory to a report.

mod clients;
mod clock;
mod depositors;
mod ending;
mod errands;
mod faults;
mod forks;
mod gather;
mod history;
mod network;
mod pin;
mod player;
mod queue;
mod watcher;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tokio::sync::watch;

pub use history::Notes;

use crate::check::{Audit, Evidence};
use crate::cluster::founding::Founding;
use crate::cluster::{self, Cluster, Keyring};
use crate::report::Report;
use crate::scenario::{ChainTime, Scenario};
use history::{Entry, History};
use network::Network;
use player::Player;

const INTERRUPTED: &str = "it was interrupted";

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Where the results go. The processes' settings and logs go in `cluster` inside it.
    pub out: PathBuf,
    /// How many producer processes share the producer keys.
    pub nodes: usize,
    /// Seconds of chain time in a real second.
    pub speed: u32,
    /// Seeds whatever the lab draws. Real processes never run the same way twice.
    pub seed: u64,
    /// Where the first device should serve its API, if that port is free.
    pub front_door: Option<SocketAddr>,
    /// The figures on withdrawals are for those in this span. The promises are checked for all.
    pub measured: Option<Range<ChainTime>>,
}

/// How far a run has come, for whoever is watching.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// What it is doing.
    pub phase: Phase,
    /// How many of the events have fired.
    pub events_fired: usize,
    /// The first device's API and Basalt's address, once they answer.
    pub doors: Option<(api::Client, SocketAddr)>,
    /// What the node that is furthest along says.
    pub status: Option<api::Status>,
}

/// The parts of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// The processes are coming up.
    #[default]
    Starting,
    /// The events are firing.
    Playing,
    /// All have fired, and this is what the run waits for.
    Draining(String),
    /// The chains are being read and checked.
    Checking,
}

/// Plays `scenario`, checks the promises and writes every output file, however the run ends. It ends early once
/// `interrupt` is ready. The only errors are those of writing the files.
///
/// Killing a process and copying a disk block the thread, so give this a multi-threaded runtime.
pub async fn run(
    scenario: Arc<Scenario>,
    options: &Options,
    progress: watch::Sender<Progress>,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<Report> {
    let out = &options.out;
    std::fs::create_dir_all(out).with_context(|| format!("creating {}", out.display()))?;
    let history = History::create(&out.join("history.jsonl")).context("creating history.jsonl")?;
    let evidence = match play(&scenario, options, history, &progress, interrupt).await {
        Ok(evidence) => evidence,
        Err(error) => {
            let genesis = Founding::new(&scenario, Keyring { seed: options.seed }, options.speed)?.genesis;
            Evidence::of_nothing(genesis, format!("the cluster did not start: {error:#}"))
        }
    };
    let audit = Audit::of(&scenario, &evidence);
    let report = Report::new(&scenario, options, &evidence, &audit);
    report.write(out, &evidence, &audit).with_context(|| format!("writing to {}", out.display()))?;
    Ok(report)
}

async fn play(
    scenario: &Arc<Scenario>,
    options: &Options,
    history: History,
    progress: &watch::Sender<Progress>,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<Evidence> {
    let &Options { nodes, speed, seed, front_door, .. } = options;
    let (binary, dir) = (options.binary.clone(), options.out.join("cluster"));
    let setup = cluster::Options { binary, dir, nodes, speed, seed, front_door };
    tokio::pin!(interrupt);
    let cluster = tokio::select! {
        cluster = Cluster::start(scenario, &setup) => cluster?,
        () = &mut interrupt => anyhow::bail!(INTERRUPTED),
    };
    history.record(Entry::Start { start_ms: cluster.genesis().start_ms, speed, seed });
    let network = Arc::new(Network::new(&cluster, history, seed)?);
    let doors = network.endpoints.first().map(|first| (first.api.clone(), cluster.basalt_address()));
    progress.send_modify(|progress| progress.doors = doors);

    let mut player = Player::new(cluster, network, scenario.clone(), seed, progress.clone());
    let whole = async {
        player.play().await;
        player.finish().await
    };
    let ending = tokio::select! {
        ending = whole => ending,
        () = interrupt => Err(INTERRUPTED.into()),
    };
    progress.send_modify(|progress| progress.phase = Phase::Checking);
    Ok(player.gather(scenario, ending).await)
}
