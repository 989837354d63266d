//! Whether readers slow the signers down. Quiet spells take turns with floods at the leading device.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bitcoin::ScriptBuf;
use chain::SAVED_DEPTH;
use primitives::Millis;
use tokio::time::sleep;

use super::flood::{Flood, Question, Topic};
use super::reads;
use super::stage::{Stage, WITNESS};
use super::users::Order;
use crate::cluster::{NodeId, cores};
use crate::report::Percentiles;
use crate::time::now;

/// It leads for as long as it keeps up.
const LEADER: u8 = 0;
const TURNS: usize = 2;
const QUESTIONS_OF_A_KIND: usize = 30_000;

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let leader = NodeId::Device(LEADER.into());
    stage.cluster.kill(leader)?;
    cores::start_on(&stage.trial.cores, || stage.cluster.restart(leader))??;
    let mut traffic = stage.begin_traffic()?;
    let questions = reads::questions(stage).await?;
    let tip = stage.said.so_far().tip;
    stage.wait_for(WITNESS, |it| it.sealed.height >= tip).await?;
    // Otherwise each payout would repeat all those withdrawals, until Basalt's next block.
    stage.cluster.basalt().mine(1).await?;

    let nodes = vec![stage.client(leader)?; stage.trial.connections];
    let (mut quiet, mut flooded, mut asked) = (Vec::new(), Vec::new(), Vec::new());
    let (for_the_replica, mut rates) = (questions_for_the_replica(stage)?, [0.0; 2]);
    for _ in 0..TURNS {
        quiet.push(spell(stage).await?);
        let floods = [(&questions, &mut flooded), (&for_the_replica, &mut asked)];
        for ((questions, spells), rate) in floods.into_iter().zip(&mut rates) {
            let flood = Flood::begin(&nodes, questions, &stage.said).await?;
            spells.push(spell(stage).await?);
            let tally = flood.end().await?;
            *rate += tally.served as f64 / tally.elapsed.as_secs_f64() / TURNS as f64;
        }
    }
    let leads = stage.wait_for(WITNESS, |_| true).await?.leader == LEADER;

    let orders = Vec::from_iter(std::iter::from_fn(|| traffic.try_recv().ok()).map(|(order, _)| order));
    let waits = signing_waits(stage, &orders).await?;
    for (name, spells) in
        [("signing_wait_quiet", quiet), ("signing_wait_flooded", flooded), ("signing_wait_asked", asked)]
    {
        report_waits(stage, name, &waits, &spells)?;
    }
    stage.report(
        "flooded_device",
        [
            ("reads_per_second", rates[0]),
            ("questions_per_second", rates[1]),
            ("still_leads", u8::from(leads).into()),
        ],
    );
    Ok(())
}

/// Reports those of the `waits` that began in one of the `spells`.
pub(super) fn report_waits(
    stage: &mut Stage<'_>,
    name: &str,
    waits: &BTreeSet<(Millis, Millis)>,
    spells: &[Range<Millis>],
) -> anyhow::Result<()> {
    let within = waits.iter().filter(|(from, _)| spells.iter().any(|spell| spell.contains(from)));
    let waits = Vec::from_iter(within.map(|(from, to)| to.since(*from).0 as i64));
    let blocks = waits.len() as f64;
    let Percentiles { p50, max, .. } = Percentiles::of(waits).context("no withdrawal was saved")?;
    stage.report(name, [("blocks", blocks), ("p50_ms", p50 as f64), ("max_ms", max as f64)]);
    Ok(())
}

/// These have no snapshot, so the thread that votes answers them. Each client stays with one kind, or all would soon be waiting
/// for the few long answers that a node builds at once.
fn questions_for_the_replica(stage: &Stage<'_>) -> anyhow::Result<Arc<[Question]>> {
    let devices = stage.cluster.nodes().filter(|node| matches!(node, NodeId::Device(_))).count();
    let keys = Vec::from_iter((0..stage.users.count().min(1_000)).map(|account| stage.users.key(account)));
    let topic = |number: usize| match number / QUESTIONS_OF_A_KIND {
        0 => Topic::Deposits(keys[number % keys.len()]),
        1 => Topic::Vault,
        _ => Topic::Signers(devices),
    };
    (0..3 * QUESTIONS_OF_A_KIND).map(topic).map(Question::about).collect()
}

/// Lets the trial's duration and a few blocks pass, and returns from when to when that was.
async fn spell(stage: &mut Stage<'_>) -> anyhow::Result<Range<Millis>> {
    let (began, tip) = (now(), stage.said.so_far().tip);
    sleep(stage.trial.duration).await;
    stage.wait_for(WITNESS, |it| it.tip.height >= tip.plus(8)).await?;
    Ok(began..now())
}

/// For each saved block of `orders`: when it reached depth 12, and when Basalt accepted its payout.
pub(super) async fn signing_waits(
    stage: &mut Stage<'_>,
    orders: &[Order],
) -> anyhow::Result<BTreeSet<(Millis, Millis)>> {
    let deep = stage.said.so_far().tip.minus(SAVED_DEPTH - 1);
    let saved = stage.wait_for(WITNESS, |it| it.sealed.height >= deep).await?.withdrawals.saved;
    stage.cluster.basalt().mine(1).await?;
    stage.wait_for(WITNESS, |it| it.withdrawals.accepted >= saved).await?;
    let records = stage.await_records(orders).await?;

    let mut accepted = BTreeMap::<ScriptBuf, Millis>::new();
    for record in basalt::log::read(&stage.cluster.acceptance_log())? {
        if let basalt::log::Record { ms, event: basalt::log::Event::Accepted { tx, .. } } = record? {
            tx.output.into_iter().for_each(|it| _ = accepted.entry(it.script_pubkey).or_insert(Millis(ms)));
        }
    }
    let scripts = records.into_iter().filter_map(|it| Some((it.height?, it.withdrawal?.script)));
    let (witness, mut waits) = (stage.client(WITNESS)?, BTreeSet::new());
    for (height, script) in BTreeMap::from_iter(scripts.filter(|(height, _)| *height <= deep)) {
        let block = witness.block(height.plus(SAVED_DEPTH - 1)).await?.context("the chain has shrunk")?;
        ensure!(accepted.contains_key(&script), "no payout has a withdrawal of block {height}");
        waits.insert((block.time_ms, accepted[&script]));
    }
    Ok(waits)
}
