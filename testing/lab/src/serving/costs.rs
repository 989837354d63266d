//! What the nodes spend when nobody calls, when each has an eager reader, and when their mempools are full.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::flood::{Flood, Question, Topic};
use super::stage::{self, Stage, WITNESS};
use crate::cluster::{Cluster, NodeId};
use crate::observe::metrics;

/// What a node has spent, either so far or in each second.
#[derive(Clone, Copy)]
pub(super) struct Spent {
    cpu_seconds: f64,
    pub(super) sent_kb: f64,
    wakes: f64,
    /// Blocks come at random, and each adds to the other figures.
    blocks: f64,
}

impl Spent {
    /// What each of `nodes` spends in a second, over the next `duration`.
    pub(super) async fn over(
        duration: Duration,
        cluster: &mut Cluster,
        nodes: &[NodeId],
    ) -> anyhow::Result<Vec<Self>> {
        let (mut before, mut rates) = (Vec::new(), Vec::new());
        for &node in nodes {
            before.push((Self::so_far(cluster, node).await?, Instant::now()));
        }
        sleep(duration).await;
        for (&node, (before, began)) in nodes.iter().zip(before) {
            let (after, seconds) = (Self::so_far(cluster, node).await?, began.elapsed().as_secs_f64());
            rates.push(Self {
                cpu_seconds: (after.cpu_seconds - before.cpu_seconds) / seconds,
                sent_kb: (after.sent_kb - before.sent_kb) / seconds,
                wakes: (after.wakes - before.wakes) / seconds,
                blocks: (after.blocks - before.blocks) / seconds,
            });
        }
        Ok(rates)
    }

    async fn so_far(cluster: &mut Cluster, node: NodeId) -> anyhow::Result<Self> {
        let metrics = metrics::parse(&cluster.operator_port(node)?.metrics().await?);
        Ok(Self {
            cpu_seconds: cluster.usage_since_start(node)?.cpu.as_secs_f64(),
            sent_kb: metrics.bytes_sent as f64 / 1e3,
            wakes: cluster.wakes_since_start(node)? as f64,
            blocks: metrics.blocks_seen as f64,
        })
    }
}

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    // The nodes are still finding their peers, and sending their first nonces.
    sleep(stage.trial.duration / 2).await;
    report(stage, "idle").await?;

    let producers = stage.cluster.nodes().filter(|node| matches!(node, NodeId::Producer(_)));
    let producers = producers.map(|node| stage.client(node)).collect::<Result<Vec<_>, _>>()?;
    let flood = Flood::begin(&producers, &Arc::from([Question::about(Topic::Status)?]), &stage.said).await?;
    report(stage, "eager").await?;
    stage.report("eager_reads", flood.end().await?.figures());

    let orders = stage.users.orders(chain::MAX_PENDING_WITHDRAWALS, stage.users.count());
    stage::submit(&stage.client(WITNESS)?, &orders).await?;
    // Each request must reach each node once. What counts is the traffic after that.
    sleep(stage.trial.duration).await;
    report(stage, "full_mempool").await
}

/// The mean of the devices, and that of the producers.
async fn report(stage: &mut Stage<'_>, phase: &str) -> anyhow::Result<()> {
    let nodes = Vec::from_iter(stage.cluster.nodes());
    let spent = Spent::over(stage.trial.duration, &mut stage.cluster, &nodes).await?;
    let (devices, producers) = spent.split_at(nodes.partition_point(|it| matches!(it, NodeId::Device(_))));
    for (role, spent) in [("device", devices), ("producer", producers)] {
        let mean = |of: fn(&Spent) -> f64| spent.iter().map(of).sum::<f64>() / spent.len() as f64;
        let figures = [
            ("cpu_percent", 100.0 * mean(|it| it.cpu_seconds)),
            ("sent_kb_per_second", mean(|it| it.sent_kb)),
            ("wakes_per_second", mean(|it| it.wakes)),
            ("blocks_per_minute", 60.0 * mean(|it| it.blocks)),
        ];
        stage.report(&format!("{phase}_{role}"), figures);
    }
    Ok(())
}
