//! A cluster whose clocks a test holds: Basalt mines only when it is told to, and an election closes when the test
//! says so. A slow machine then changes how long a story takes, and not what happens in it.

mod basalt;
mod larkspur;
mod play;
mod queue;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use api::{Status, SyncState};
use lab::Cluster;
use lab::cluster::NodeId;
use lab::run::{Outcome, Session};
use primitives::{Epoch, Height};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::basalt::Accepted;
pub(crate) use play::{COIN, Play, UNAFFORDABLE_MARKET};
pub(crate) use queue::is_well;

/// Only a test that is about to fail waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(20);

static CLUSTERS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new((cores() / 8).clamp(1, 3)));

/// For a test that starts its processes without a [`Stage`]. It must hold this until they have ended.
pub(crate) fn wait_for_turn() -> SemaphorePermit<'static> {
    futures::executor::block_on(CLUSTERS.acquire()).unwrap()
}

/// Requires that the independent checker passes the run whose results are in `out`.
pub(crate) fn check_independently(out: &Path) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let exit = Command::new(root.join(".venv/bin/python"))
        .arg(root.join("testing/checker/check.py"))
        .arg(out)
        .output()
        .expect("the checker's libraries are missing: run scripts/test, which installs them in .venv");
    assert!(exit.status.success(), "{}", String::from_utf8_lossy(&[exit.stdout, exit.stderr].concat()));
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Every block costs the devices a round of votes, which is what a small machine runs out of.
pub(crate) fn speed() -> u32 {
    (75 * cores() as u32).clamp(100, 300)
}

pub(crate) struct Stage {
    session: Session,
    play: Play,
    /// How many withdrawals have been asked for.
    asked: u64,
    logs: Logs,
    _turn: SemaphorePermit<'static>,
}

/// A run's directory, which is kept if the test fails.
struct Logs(TempDir);

impl Drop for Logs {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}", self.0.path().display());
        }
    }
}

impl Stage {
    /// Waits for its turn, and returns once every node is ready. Basalt is then at height 0, or very near it.
    pub(crate) async fn open(play: Play) -> Self {
        let _turn = CLUSTERS.acquire().await.unwrap();
        let logs = Logs(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let options = lab::run::Options {
            binary: env!("CARGO_BIN_EXE_larkspur").into(),
            node_binary: None,
            release_binary: None,
            out: logs.0.path().into(),
            nodes: play.pools.len(),
            speed: speed(),
            seed: 1,
            api_address: None,
            derivation: lab::cluster::Derivation::SHARED,
            measured: None,
        };
        let session = Session::start(play.scenario(), options).await.unwrap();
        session.cluster().basalt().pause().await.unwrap();
        let stage = Self { session, play, asked: 0, logs, _turn };
        stage.until_all("every node is ready", |status| status.sync_state == SyncState::Ready).await;
        stage
    }

    /// Lets Basalt run until all the work is done, and requires that every promise held and no process crashed.
    pub(crate) async fn close(self) -> Outcome {
        self.close_keeping_logs(async |_| ()).await.0
    }

    /// Closes, and requires that the whole vault is at the address of `epoch`. The rigs run meanwhile, so on a slow machine a later
    /// election may close. The coins may then have gone on to its address, but none may have stayed behind.
    pub(crate) async fn close_with_every_coin_at(self, epoch: Epoch) {
        let params = self.cluster().genesis().params.clone();
        let (outcome, _logs) = self.close_keeping_logs(async |_| ()).await;
        let newest = params.epoch_closed_by(Height(outcome.evidence.records.larkspur.len() as u64));
        let coins = outcome.analysis.audit.history.unspent_but_connectors();
        let epochs = BTreeSet::from_iter(coins.map(|coin| coin.epoch));
        assert!(!epochs.is_empty() && epochs.iter().all(|it| (epoch..=newest).contains(it)), "{epochs:?}");
    }

    /// Closes, and has the independent checker judge the run as well.
    pub(crate) async fn close_for_the_checker(self) {
        let (_, logs) = self.close_keeping_logs(async |_| ()).await;
        check_independently(logs.0.path());
    }

    /// Closes, and does `late` once the lab has taken the closing state.
    pub(crate) async fn close_despite(self, late: impl AsyncFnOnce(&Cluster)) {
        self.close_keeping_logs(late).await;
    }

    async fn close_keeping_logs(self, late: impl AsyncFnOnce(&Cluster)) -> (Outcome, Logs) {
        let Self { session, logs, _turn, .. } = self;
        session.cluster().basalt().resume().await.unwrap();
        let outcome = session.finish_despite(late).await.unwrap();
        let report = &outcome.report;
        assert!(report.passed, "{}\n{:#?}", report.headline(), report.promises);
        assert_eq!(outcome.evidence.notes.warnings, [""; 0]);
        assert!(
            outcome.analysis.outcomes.iter().all(|outcome| outcome.mined.is_some()),
            "a withdrawal was refused"
        );
        (outcome, logs)
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        self.session.cluster()
    }

    pub(crate) fn faults(&mut self) -> &mut Cluster {
        self.session.cluster_mut()
    }

    pub(crate) fn kill(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.faults().kill(node).unwrap());
    }

    pub(crate) fn hang(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.faults().pause(node).unwrap());
    }

    /// Restarts the dead and wakes the hung.
    pub(crate) fn revive(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.faults().restart(node).unwrap();
            self.faults().resume(node).unwrap();
        }
    }

    pub(crate) fn api(&self, node: NodeId) -> &api::Client {
        self.cluster().client(node).unwrap()
    }

    /// The first running device. Only devices hear every signer.
    pub(crate) fn witness(&self) -> &api::Client {
        self.api(self.running()[0])
    }

    pub(crate) fn running(&self) -> Vec<NodeId> {
        self.cluster().nodes().filter(|&node| self.cluster().is_working(node)).collect()
    }

    pub(crate) fn log_of(&self, node: NodeId) -> String {
        let dir: PathBuf = ["cluster", &node.to_string().replace(':', "-"), "log"].iter().collect();
        std::fs::read_to_string(self.logs.0.path().join(dir)).unwrap()
    }

    /// Polls until `look` finds something.
    pub(crate) async fn until<T>(&self, what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            if let Some(found) = look().await {
                return found;
            }
            assert!(began.elapsed() < TIMEOUT, "never: {what}\n{:?}", self.witness().status().await);
            tokio::time::sleep(POLL).await;
        }
    }

    /// What a node answers once it has caught up.
    pub(crate) async fn ask<T, E>(&self, call: impl AsyncFn() -> Result<T, E>) -> T {
        self.until("the node answers", async || call().await.ok()).await
    }

    pub(crate) async fn status(&self) -> Status {
        self.until_status("the witness answers", |_| true).await
    }

    pub(crate) async fn until_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        self.until_at(self.running()[0], what, holds).await
    }

    pub(crate) async fn until_at(&self, node: NodeId, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        self.until(&format!("{what}, at {node}"), async || self.api(node).status().await.ok().filter(&holds))
            .await
    }

    pub(crate) async fn until_all(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        for node in self.running() {
            self.until_at(node, what, &holds).await;
        }
    }
}

pub(crate) fn devices(numbers: impl IntoIterator<Item = usize>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId::Device).collect()
}

/// The processes of these pools.
pub(crate) fn pools(numbers: impl IntoIterator<Item = usize>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId::Producer).collect()
}
