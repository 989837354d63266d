//! Starting, playing and checking one run.

use std::sync::Arc;

use anyhow::Context;
use tokio::sync::watch;

use super::player::Player;
use super::{Phase, Progress};
use crate::cluster::founding::Founding;
use crate::cluster::{Cluster, Keyring, Layout};
use crate::evidence::{Analysis, Evidence};
use crate::observe::history::{Entry, History};
use crate::observe::network::Network;
use crate::options::Options;
use crate::report::{self, Report};
use crate::scenario::Scenario;

const INTERRUPTED: &str = "it was interrupted";

/// A run that has ended.
pub struct Outcome {
    /// What was gathered.
    pub evidence: Evidence,
    /// What the two chains show.
    pub analysis: Analysis,
    /// The verdict and the figures.
    pub report: Report,
}

impl Outcome {
    /// Checks the promises, and writes the output files.
    pub(super) fn check(
        scenario: &Scenario,
        options: &Options,
        mut evidence: Evidence,
    ) -> anyhow::Result<Self> {
        let (out, analysis) = (&options.out, Analysis::of(&mut evidence));
        let report = Report::new(scenario, options, &evidence, &analysis);
        report::write(out, &report, scenario, &evidence, &analysis)
            .with_context(|| format!("writing to {}", out.display()))?;
        Ok(Self { evidence, analysis, report })
    }
}

/// Plays `scenario`, checks the promises and writes every output file, however the run ends. It ends early once
/// `interrupt` is ready. The only errors are those of writing the files.
///
/// With a `layout`, this must be its first machine. It runs Basalt alone, and every other machine runs [`host`](super::host).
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
    Ok(Outcome::check(&scenario, &options, evidence)?.report)
}

pub(super) async fn start(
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
    let clients = network
        .for_clients()
        .next()
        .map(|first| (first.api.clone(), first.operator_port.clone(), cluster.basalt().clone()));
    let other_api = network.for_clients().last().map(|last| last.api.clone());
    let genesis = Some(cluster.genesis().hash());
    progress.send_modify(|now| (now.clients, now.other_api, now.genesis) = (clients, other_api, genesis));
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
