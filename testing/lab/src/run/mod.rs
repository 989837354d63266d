//! One run of a scenario, from an empty directory to a report.

mod clients;
mod clock;
mod comeback;
mod depositors;
mod eager;
mod early_end;
mod ending;
mod errands;
mod faults;
mod fill;
mod forks;
mod gather;
mod history;
mod lead;
mod meters;
mod network;
mod operators;
mod pin;
mod player;
mod queue;
mod session;
mod spread;
mod tally;
mod watcher;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tokio::sync::watch;

pub use session::Session;
pub use spread::{host, playable_apart};

use crate::cluster::founding::Founding;
use crate::cluster::{self, Cluster, Keyring, Layout};
use crate::evidence::{Analysis, Evidence};
use crate::report::Report;
use crate::scenario::{BLOCK_SECONDS, ChainTime, Scenario};
use history::{Entry, History};
use network::Network;
use player::Player;

const INTERRUPTED: &str = "it was interrupted";

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Another program, for the nodes alone.
    pub node_binary: Option<cluster::NodeBinary>,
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
    /// How the nodes derive addresses.
    pub derivation: cluster::Derivation,
    /// The figures on withdrawals are for those in this span. The promises are checked for all.
    pub measured: Option<Range<ChainTime>>,
}

/// How far a run has come, for whoever is watching.
#[derive(Clone, Default)]
pub struct Progress {
    /// What it is doing.
    pub phase: Phase,
    /// How many of the events have fired.
    pub events_fired: usize,
    /// The first device's API and Basalt's controls, once they answer.
    pub doors: Option<(api::Client, basalt::control::Client)>,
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

/// A run that has ended.
pub struct Outcome {
    /// What was gathered.
    pub evidence: Evidence,
    /// What the two chains show.
    pub analysis: Analysis,
    /// The verdict and the figures.
    pub report: Report,
}

impl Options {
    fn save(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let file = std::fs::File::create(self.out.join("scenario.json")).map(std::io::BufWriter::new);
        file.and_then(|file| scenario.write(file)).context("writing scenario.json")
    }

    /// Leaves out the withdrawals that may not have reached depth 12 by `end`, from when both chains were hurried.
    fn stop_measuring(&mut self, end: ChainTime) {
        let end = ChainTime(end.0 - ((chain::SAVED_DEPTH + 1) * BLOCK_SECONDS) as f64);
        self.measured = Some(self.measured.take().unwrap_or_default().start..end);
    }

    fn for_cluster(&self, dir: PathBuf) -> cluster::Options {
        let &Self { nodes, speed, seed, front_door, derivation, .. } = self;
        let (binary, node_binary) = (self.binary.clone(), self.node_binary.clone());
        cluster::Options { binary, node_binary, dir, nodes, speed, seed, front_door, derivation }
    }
}

impl Outcome {
    /// Checks the promises, and writes the output files.
    fn judge(scenario: &Scenario, options: &Options, mut evidence: Evidence) -> anyhow::Result<Self> {
        let (out, analysis) = (&options.out, Analysis::of(&mut evidence));
        let report = Report::new(scenario, options, &evidence, &analysis);
        report
            .write(out, scenario, &evidence, &analysis)
            .with_context(|| format!("writing to {}", out.display()))?;
        Ok(Self { evidence, analysis, report })
    }
}

/// Plays `scenario`, checks the promises and writes every output file, however the run ends. It ends early once
/// `interrupt` is ready. The only errors are those of writing the files.
///
/// With a `layout`, this must be its first machine. It runs Basalt alone, and every other machine runs [`host`].
///
/// Killing a process and copying a disk block the thread, so give this a multi-threaded runtime.
pub async fn run(
    scenario: Arc<Scenario>,
    options: &Options,
    layout: Option<&Layout>,
    progress: watch::Sender<Progress>,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<Report> {
    let history = History::create_in(&options.out)?;
    options.save(&scenario)?;
    let (mut scenario, mut options) = (scenario, options.clone());
    let evidence = match play(&mut scenario, &mut options, layout, history, &progress, interrupt).await {
        Ok(evidence) => evidence,
        Err(error) => {
            let genesis = Founding::new(&scenario, Keyring { seed: options.seed }, options.speed)?.genesis;
            Evidence::of_nothing(&scenario, genesis, format!("the cluster did not start: {error:#}"))
        }
    };
    Ok(Outcome::judge(&scenario, &options, evidence)?.report)
}

async fn start(
    scenario: &Arc<Scenario>,
    options: &Options,
    layout: Option<&Layout>,
    history: History,
    progress: &watch::Sender<Progress>,
) -> anyhow::Result<Player> {
    let &Options { speed, seed, .. } = options;
    let setup = options.for_cluster(options.out.join("cluster"));
    let cluster = match layout {
        Some(layout) => Cluster::start_share(scenario, &setup, layout).await?,
        None => Cluster::start(scenario, &setup).await?,
    };
    history.record(Entry::Start { start_ms: cluster.genesis().start_ms, speed, seed });
    let network = Arc::new(Network::new(&cluster, history, seed)?);
    let doors = network.endpoints.first().map(|first| (first.api.clone(), cluster.basalt().clone()));
    progress.send_modify(|progress| progress.doors = doors);
    Ok(Player::new(cluster, network, scenario.clone(), seed, progress.clone()))
}

/// If the run ends with its recycle, `scenario` and `options` are cut down to what was played.
async fn play(
    scenario: &mut Arc<Scenario>,
    options: &mut Options,
    layout: Option<&Layout>,
    history: History,
    progress: &watch::Sender<Progress>,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<Evidence> {
    tokio::pin!(interrupt);
    let mut player = tokio::select! {
        player = start(scenario, options, layout, history, progress) => player?,
        () = &mut interrupt => anyhow::bail!(INTERRUPTED),
    };
    let whole = async {
        player.play().await;
        player.finish().await
    };
    let ending = tokio::select! {
        ending = whole => ending,
        () = interrupt => Err(INTERRUPTED.into()),
    };
    progress.send_modify(|progress| progress.phase = Phase::Checking);
    if let Some(cut_at) = player.cut_at {
        let dropped = Arc::make_mut(scenario).events.split_off(cut_at);
        dropped.first().into_iter().for_each(|first| options.stop_measuring(first.at));
        options.save(scenario)?;
    }
    Ok(player.gather(scenario, ending).await)
}
