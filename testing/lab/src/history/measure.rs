//! What a history costs a cluster of real processes that goes on from it.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use api::{AddressRole, ErrorCode, JoinStage, Status, SyncState, VaultAddress};
use chain::{Action, Request};
use primitives::{Digest, Height, Sats};
use serde::Serialize;

use super::Size;
use super::audit::{self, Audit};
use super::traffic::Users;
use crate::cluster::{Cluster, Derivation, NodeId, Options, Past, ProcessId, Usage, age, cores};

const PRODUCER_NODES: usize = 6;
/// It leads the seals and the payouts.
const DEVICE: NodeId = NodeId::Device(0);
/// It has the least hashrate, so the others do not wait for it.
const PRODUCER: NodeId = NodeId::Producer(PRODUCER_NODES - 1);

const POLL: Duration = Duration::from_millis(20);
/// A node writes to its disk before it answers, so asking often would lower its memory.
const SYNC_POLL: Duration = Duration::from_millis(500);
/// A wait ends in an error if nothing has changed for this long.
const STALL: Duration = Duration::from_secs(180);
const SYNC_CORES: usize = 4;

/// What to measure, and with what.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// The last release's `larkspur`, to run the nodes in its place. The history must have that release's rules.
    pub release_binary: Option<PathBuf>,
    /// For how many Larkspur blocks withdrawals are sent.
    pub blocks: u64,
    /// Whether a producer also starts from an empty disk, and an outsider audits.
    pub sync: bool,
    /// Whether that producer replays every block, from the state that the history began with. Otherwise it joins by snapshot, if there is one.
    pub replay: bool,
    /// How the nodes derive addresses.
    pub derivation: Derivation,
}

/// What a history costs.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    /// The store of a node that has every seal, in bytes.
    pub store_bytes: u64,
    /// Paying withdrawals at the history's own rate.
    pub payouts: Payouts,
    /// The most memory of any device through a recycle and those payouts, in KiB.
    pub device_peak_kib: u64,
    /// The same for the producers, which are members too.
    pub producer_peak_kib: u64,
    /// A device that is killed and started again.
    pub device_restart: Restart,
    /// A producer that is.
    pub producer_restart: Restart,
    /// A producer that starts with nothing.
    pub sync: Option<Sync>,
    /// An audit from genesis and one that goes on from it, on the same cores.
    pub audits: Vec<Audit>,
}

/// The work of paying. Nearly every block brings a seal, and every seal a payout that replaces the pending one.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Payouts {
    /// How many Basalt accepted.
    pub count: usize,
    /// The CPU time of all the devices, for everything that they did meanwhile.
    pub device_cpu: Duration,
    /// How long checking one signature took the lab meanwhile, as a median. It shows how fast a shared machine was.
    pub signature_check: Duration,
}

/// The time from starting a process.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Restart {
    /// Until its API answered.
    pub answered: Duration,
    /// Until it was ready.
    pub ready: Duration,
}

/// What it took an empty node, on four cores, to be ready.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sync {
    /// By the wall clock.
    pub time: Duration,
    /// Its CPU time.
    pub cpu: Duration,
    /// Its most memory, in KiB.
    pub peak_kib: u64,
    /// The size of the snapshot that it was seen to fetch, in bytes. A small one can pass unseen.
    pub snapshot_bytes: u64,
    /// Its store, in bytes. It has only the seals that it needed.
    pub store_bytes: u64,
    /// A restart afterwards.
    pub restart: Restart,
}

/// Starts a cluster on the history in `dir`, and measures it. The processes' logs stay in `dir/cluster`.
pub async fn measure(dir: &Path, trial: Trial) -> anyhow::Result<Costs> {
    let (size, past) = (Size::load(dir)?, Past(dir));
    ensure!(size.released_rules || trial.release_binary.is_none(), "the release cannot read this history");
    let options = Options {
        release_binary: Some(trial.release_binary.unwrap_or_else(|| trial.binary.clone())),
        binary: trial.binary,
        node_binary: None,
        dir: dir.join("cluster"),
        nodes: PRODUCER_NODES,
        speed: Size::SPEED,
        seed: Size::KEYRING.seed,
        api_address: None,
        derivation: trial.derivation,
    };
    let mut cluster = Cluster::start_after(Some(past), &size.scenario(), &options).await?;
    wait_for_recycle(&mut cluster, size).await.context("waiting for the recycle")?;
    let payouts = pay(&mut cluster, size, trial.blocks).await.context("paying withdrawals")?;
    let start = (trial.replay && size.aged_days > 0).then(|| past.aged_dir());
    if trial.replay {
        cluster.never_join(PRODUCER)?;
    }
    let mut costs = Costs {
        store_bytes: bytes_in(&past.current_node_dir()?)?,
        payouts,
        device_peak_kib: usage_of(&mut cluster, |node| matches!(node, NodeId::Device(_))).peak_kib,
        producer_peak_kib: usage_of(&mut cluster, |node| matches!(node, NodeId::Producer(_))).peak_kib,
        device_restart: restart(&mut cluster, DEVICE).await?,
        producer_restart: restart(&mut cluster, PRODUCER).await?,
        sync: if trial.sync {
            Some(sync(&mut cluster, size, start.as_deref()).await.context("syncing")?)
        } else {
            None
        },
        audits: Vec::new(),
    };
    if trial.sync {
        if size.aged_days > 0 {
            audit::begin_with(&past.aged_dir(), &options.dir, cluster.genesis().hash())?;
        }
        let cores = cores::last(SYNC_CORES)?;
        for _ in 0..2 {
            costs.audits.push(audit::run(&options.binary, &cluster, DEVICE, &options.dir, &cores).await?);
        }
    }
    cluster.stop()?;
    Ok(costs)
}

/// A history ends as an election closes, so the cluster begins with a recycle, unless that election was void.
async fn wait_for_recycle(cluster: &mut Cluster, size: Size) -> anyhow::Result<()> {
    let is_seated = |it: &Status| it.sync_state == SyncState::Ready && it.sealed.height.0 > size.blocks();
    for node in Vec::from_iter(cluster.nodes()) {
        wait_for(cluster, node, POLL, is_seated).await?;
    }
    let client = cluster.client(DEVICE)?.clone();
    let office = client.status().await?.office;
    // A set's connector stays at its address for seven epochs.
    let is_swept = |it: &VaultAddress| it.role == AddressRole::Retired && it.coins_worth_sweeping == 0;
    let is_over = async |_: &Status| {
        let vault = client.vault().await;
        vault.is_ok_and(|it| it.addresses.iter().all(|it| it.epoch >= office || is_swept(it)))
    };
    wait_until(cluster, DEVICE, POLL, is_over).await.map(drop)
}

async fn pay(cluster: &mut Cluster, size: Size, blocks: u64) -> anyhow::Result<Payouts> {
    let (users, network) = (Users::new(size), cluster.genesis().hash());
    let (client, is_device) = (cluster.client(PRODUCER)?.clone(), |node| matches!(node, NodeId::Device(_)));
    let (payouts_before, cpu_before) = (accepted(cluster)?, usage_of(cluster, is_device).cpu);
    let (first, mut checks, mut sent) = (client.status().await?.tip.height, Vec::new(), 0);
    for block in 1..=blocks {
        let numbers = users.withdrawals_at(Height(size.blocks() + block));
        sent = numbers.end;
        for request in numbers.map(|number| users.withdrawal(network, number)) {
            while let Err(error) = client.submit(&request).await {
                ensure!(error.is_retryable(), error);
                tokio::time::sleep(POLL).await;
            }
        }
        checks.push(time_signature_check());
        wait_for(cluster, PRODUCER, POLL, |it| it.tip.height >= first.plus(block)).await?;
    }
    wait_for(cluster, PRODUCER, POLL, |it| it.withdrawals.accepted >= sent).await?;
    checks.sort_unstable();
    let payouts = Payouts {
        device_cpu: usage_of(cluster, is_device).cpu - cpu_before,
        count: accepted(cluster)? - payouts_before,
        signature_check: checks.get(checks.len() / 2).copied().unwrap_or_default(),
    };
    let paid = wait_for(cluster, PRODUCER, POLL, |it| it.withdrawals.paid >= sent).await?.withdrawals.paid;
    ensure!(paid == sent, "{paid} withdrawals were paid, of {sent}");
    Ok(payouts)
}

/// How many payouts Basalt has accepted. Nobody deposits, and a sweep has one output.
fn accepted(cluster: &Cluster) -> anyhow::Result<usize> {
    let records = basalt::log::read(&cluster.acceptance_log())?.collect::<Result<Vec<_>, _>>()?;
    let is_payout =
        |event: &_| matches!(event, basalt::log::Event::Accepted { tx, .. } if tx.output.len() > 1);
    Ok(records.iter().filter(|record| is_payout(&record.event)).count())
}

fn time_signature_check() -> Duration {
    const CHECKS: u32 = 10;
    let (secret, digest) = (Size::KEYRING.bystander(), Digest([0; 32]));
    let (signature, began) = (secret.sign(&digest), Instant::now());
    (0..CHECKS).for_each(|_| _ = std::hint::black_box(secret.key().verify(&digest, &signature)));
    began.elapsed() / CHECKS
}

async fn restart(cluster: &mut Cluster, node: NodeId) -> anyhow::Result<Restart> {
    cluster.kill(node)?;
    let began = Instant::now();
    cluster.restart(node)?;
    wait_for(cluster, node, POLL, |_| true).await?;
    let answered = began.elapsed();
    wait_for(cluster, node, POLL, |it| it.sync_state == SyncState::Ready).await?;
    Ok(Restart { answered, ready: began.elapsed() })
}

async fn sync(cluster: &mut Cluster, size: Size, start: Option<&Path>) -> anyhow::Result<Sync> {
    let sealed = cluster.client(DEVICE)?.status().await?.sealed.height;
    cluster.kill(PRODUCER)?;
    cluster.wipe(PRODUCER)?;
    let data_dir = cluster.data_dir(PRODUCER).context("the node has no directory")?;
    start.map(|start| disk::share(start, &data_dir)).transpose()?;
    let began = Instant::now();
    cores::start_on(&cores::last(SYNC_CORES)?, || cluster.restart(PRODUCER))??;
    let snapshot_bytes = Cell::new(0);
    let is_ready = |status: &Status| {
        let fetching = status.joining.filter(|it| it.stage == JoinStage::Fetching);
        snapshot_bytes.set(fetching.map_or(snapshot_bytes.get(), |it| it.total));
        status.sync_state == SyncState::Ready
    };
    let status = wait_for(cluster, PRODUCER, SYNC_POLL, is_ready).await?;
    let (time, Usage { peak_kib, cpu }) = (began.elapsed(), cluster.usage_since_start(PRODUCER)?);
    ensure!(status.sealed.height >= sealed, "the node was ready at height {}", status.sealed.height);
    let store_bytes = bytes_in(&data_dir)?;
    check_old_references(cluster, size).await?;
    let (snapshot_bytes, restart) = (snapshot_bytes.get(), restart(cluster, PRODUCER).await?);
    Ok(Sync { time, cpu, peak_kib, snapshot_bytes, store_bytes, restart })
}

/// The new node must refuse another payment under the history's first reference, and under some from all through its earlier age.
async fn check_old_references(cluster: &Cluster, size: Size) -> anyhow::Result<()> {
    let (users, network) = (Users::new(size), cluster.genesis().hash());
    // Under the release's rules a reference counts only if a block has it.
    let runs = if size.released_rules { 0 } else { age::runs(size.aged_days) };
    let aged =
        (0..runs).rev().step_by(1 + runs as usize / 20).map(|run| (run, users.aged_withdrawal(network, run)));
    for (number, old) in aged.chain(size.busy.then(|| (0, users.withdrawal(network, 0)))) {
        let action = Action::Withdraw {
            script: chain::testing::recipient(1),
            amount: Sats(12_345),
            max_fee: Sats::MAX,
        };
        let again = Request::named(network, users.whose(number), old.reference, action, Height::MAX);
        let began = Instant::now();
        let answer = loop {
            match cluster.client(PRODUCER)?.submit(&again).await {
                Err(error) if error.is_retryable() && began.elapsed() < STALL => {
                    tokio::time::sleep(POLL).await
                }
                answer => break answer,
            }
        };
        let is_refused = answer.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::ReferenceUsed));
        ensure!(is_refused, "the new node's answer to an old reference was {answer:?}");
    }
    Ok(())
}

/// The CPU time of some nodes together, and the most memory of any.
fn usage_of(cluster: &mut Cluster, is_counted: impl Fn(NodeId) -> bool) -> Usage {
    let counted =
        |(process, usage)| matches!(process, ProcessId::Node(node) if is_counted(node)).then_some(usage);
    cluster.usage().into_iter().filter_map(counted).fold(Usage::default(), Usage::then)
}

/// What the files of a node's store take on the disk. The database's is longer than that, since it grows in large steps.
pub(super) fn bytes_in(data_dir: &Path) -> anyhow::Result<u64> {
    use std::os::unix::fs::MetadataExt;
    let bytes = |file: std::io::Result<std::fs::DirEntry>| match file?.metadata() {
        // A merge has just replaced it.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
        metadata => Ok(metadata?.blocks() * 512),
    };
    std::fs::read_dir(data_dir.join("store"))?.map(bytes).sum()
}

async fn wait_for(
    cluster: &mut Cluster,
    node: NodeId,
    every: Duration,
    holds: impl Fn(&Status) -> bool,
) -> anyhow::Result<Status> {
    wait_until(cluster, node, every, async |status| holds(status)).await
}

/// Polls a node's status until it `holds`. It gives up if a process ends, or if the node neither pays nor catches up.
async fn wait_until(
    cluster: &mut Cluster,
    node: NodeId,
    every: Duration,
    holds: impl AsyncFn(&Status) -> bool,
) -> anyhow::Result<Status> {
    let (mut progress, mut since) = (None, Instant::now());
    loop {
        let status = cluster.client(node)?.status().await;
        if let Ok(status) = &status {
            if holds(status).await {
                return Ok(status.clone());
            }
            let now = Some((status.withdrawals.saved, status.withdrawals.paid, status.joining));
            if std::mem::replace(&mut progress, now) != now {
                since = Instant::now();
            }
        }
        if let Some((_, last_words)) = cluster.crashes().pop() {
            bail!(last_words);
        }
        ensure!(since.elapsed() < STALL, "{node} makes no progress: {status:?}");
        tokio::time::sleep(every).await;
    }
}
