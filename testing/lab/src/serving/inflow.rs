//! How quickly a burst of deposits is credited, and what readers and withdrawals meet meanwhile.
//!
//! Basalt's blocks come at their mean interval, so that runs can be compared.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use api::Client;
use primitives::SecretKey;
use tokio::time::{interval, sleep, timeout};

use super::burst::{self, Ledger};
use super::customers::Exchange;
use super::seals;
use super::stage::{POLL, Stage, WITNESS};
use crate::cluster::NodeId;
use crate::report::Percentiles;
use crate::time::now;

const BASALT_BLOCK_SECONDS: u64 = 600;
/// The withdrawals' wait is measured over so many Basalt blocks before the burst.
const QUIET_BLOCKS: u32 = 3;
const WITHDRAWAL_GAP: Duration = Duration::from_millis(200);

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let exchange = Exchange::open(stage).await?;
    exchange.buy_watch(stage).await?;
    exchange.await_watch(stage).await?;
    stage.cluster.basalt().pause().await?;
    let mut traffic = stage.begin_traffic_every(WITHDRAWAL_GAP)?;

    let began = now();
    tokio::select! {
        () = sleep(block_interval(stage) * QUIET_BLOCKS) => {}
        Err(error) = mine_steadily(stage) => return Err(error),
    }
    let quiet = began..now();

    let mut ledger = Ledger::awaiting(burst::pay(stage, &exchange).await?);
    let (began, paid_at, cpu_before) = (now(), burst::basalt_height(stage).await?, cpu_time(stage));
    let nodes = [exchange.client.clone(), stage.client(WITNESS)?, stage.client(NodeId::Device(0))?];
    let mut reads = [Vec::new(), Vec::new(), Vec::new()];
    let readers = nodes.iter().zip(&mut reads).map(|(node, waits)| read_on(node, waits));
    let first_credit = tokio::select! {
        height = take_deposits(stage, &exchange, &mut ledger) => height?,
        Err(error) = mine_steadily(stage) => return Err(error),
        Err(error) = futures::future::try_join_all(readers) => return Err(error),
    };
    let (busy, last_credit) = (began..now(), burst::basalt_height(stage).await?);
    let (deposits, cpu) = (f64::from(stage.trial.deposits), cpu_time(stage) - cpu_before);
    stage.cluster.basalt().resume().await?;
    timeout(stage.patience(), ledger.compare_with(&stage.client(WITNESS)?, &exchange)).await??;

    let Percentiles { p50, p99, max, .. } = Percentiles::of(reads.concat()).context("nothing was read")?;
    let figures = [
        ("credited", ledger.credited_payments() as f64),
        ("blocks_to_first_credit", f64::from(first_credit - paid_at)),
        ("blocks_to_last_credit", f64::from(last_credit - paid_at)),
        ("credited_per_block", deposits / f64::from(last_credit - first_credit + 1)),
        ("cpu_ms_per_deposit", cpu.as_secs_f64() * 1e3 / deposits),
        ("read_p50_ms", p50 as f64),
        ("read_p99_ms", p99 as f64),
        ("read_max_ms", max as f64),
    ];
    stage.report("inflow", figures);

    let orders = Vec::from_iter(std::iter::from_fn(|| traffic.try_recv().ok()).map(|(order, _)| order));
    let waits = seals::signing_waits(stage, &orders).await?;
    seals::report_waits(stage, "inflow_signing_wait_before", &waits, &[quiet])?;
    seals::report_waits(stage, "inflow_signing_wait", &waits, &[busy])
}

/// Returns Basalt's height when the first was credited.
async fn take_deposits(stage: &Stage<'_>, exchange: &Exchange, ledger: &mut Ledger) -> anyhow::Result<u32> {
    let patience = 5 * stage.patience();
    ledger.follow(exchange, stage.trial.deposits as usize - 1, patience).await?;
    let first_credit = burst::basalt_height(stage).await?;
    ledger.follow(exchange, 0, patience).await?;
    Ok(first_credit)
}

fn block_interval(stage: &Stage<'_>) -> Duration {
    stage.cluster.genesis().real_time(BASALT_BLOCK_SECONDS).into()
}

async fn mine_steadily(stage: &Stage<'_>) -> anyhow::Result<Infallible> {
    let mut blocks = interval(block_interval(stage));
    blocks.tick().await;
    loop {
        blocks.tick().await;
        stage.cluster.basalt().mine(1).await?;
    }
}

/// That of all processes together.
fn cpu_time(stage: &mut Stage<'_>) -> Duration {
    stage.cluster.usage().iter().map(|(_, usage)| usage.cpu).sum()
}

/// Asks for a stranger's balance again and again, and notes the milliseconds until each answer. A refusal counts towards the next.
async fn read_on(node: &Client, waits: &mut Vec<i64>) -> anyhow::Result<Infallible> {
    let stranger = SecretKey::from_seed(b"stranger").key();
    loop {
        let asked = Instant::now();
        while let Err(error) = node.account(stranger).await {
            ensure!(error.is_transient(), error);
            sleep(POLL).await;
        }
        waits.push(asked.elapsed().as_millis() as i64);
        sleep(POLL).await;
    }
}
