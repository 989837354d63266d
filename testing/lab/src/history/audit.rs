//! What it costs an outsider to audit a running cluster.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use primitives::GenesisHash;
use serde::Serialize;
use store::Store;

use crate::cluster::{Cluster, NodeId, Usage, cores};

const POLL: Duration = Duration::from_millis(20);

/// One run of `larkspur audit`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Audit {
    /// By the wall clock.
    pub time: Duration,
    /// Its CPU time.
    pub cpu: Duration,
    /// Its most memory, in KiB.
    pub peak_kib: u64,
    /// It is 0 if the audit passed, and `None` if a signal ended it.
    pub exit_code: Option<i32>,
}

/// Gives the audits in `dir` the state that an aged history began with, since no block explains that.
pub(super) fn begin_with(aged: &Path, dir: &Path, genesis: GenesisHash) -> anyhow::Result<()> {
    let folder = dir.join(format!("audit/audit-{genesis}"));
    disk::share(aged, &folder)?;
    let store = disk::DiskStore::open(&folder.join("store"))?;
    audit::adopt(&store);
    Ok(store.sync()?)
}

/// Audits on `cores`, going on from the last audit that kept its memory in `dir`. The output is added to a log there.
pub(super) async fn run(
    binary: &Path,
    cluster: &Cluster,
    node: NodeId,
    dir: &Path,
    cores: &[usize],
) -> anyhow::Result<Audit> {
    let log = File::options().create(true).append(true).open(dir.join("audit.log"))?;
    let mut command = Command::new(binary);
    command.args([
        "audit",
        "--node",
        cluster.client(node)?.url(),
        "--basalt",
        &cluster.basalt_address().to_string(),
    ]);
    command.arg("--genesis").arg(dir.join("genesis.json")).arg("--memory").arg(dir.join("audit"));
    command.stdout(log.try_clone()?).stderr(log);
    let (began, mut usage) = (Instant::now(), Usage::default());
    let mut process = cores::start_on(cores, || command.spawn())??;
    loop {
        if let Some(Usage { peak_kib, cpu }) = Usage::of(process.id()) {
            usage = Usage { peak_kib: peak_kib.max(usage.peak_kib), cpu };
        }
        if let Some(status) = process.try_wait()? {
            let (time, exit_code) = (began.elapsed(), status.code());
            return Ok(Audit { time, cpu: usage.cpu, peak_kib: usage.peak_kib, exit_code });
        }
        tokio::time::sleep(POLL).await;
    }
}
