//! Fresh reads at a follower: how many it serves, and how slow they get when the device that it asks fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use api::Balance;
use futures::{StreamExt, TryStreamExt};
use primitives::{Bech32Key, Key, Sats};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::answers::Account;
use super::connection::Connection;
use super::costs::Spent;
use super::flood::{Flood, Question, Topic};
use super::stage::{self, Stage, WITNESS};
use crate::cluster::{Cluster, NodeId};

/// One block holds them, and the traffic in the background too.
const RECENT_ORDERS: usize = 900;
const OLD_ORDERS: u64 = 30_000;
const QUESTIONS: usize = 100_000;
/// Long enough to see which device the follower asks.
const LEAD: Duration = Duration::from_secs(1);

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let follower = stage.add_follower().await?;
    let questions = questions(stage).await?;
    let nodes = vec![stage.client(follower)?; stage.trial.connections];
    stage.begin_traffic()?;

    let cpu_before = stage.cluster.usage_since_start(follower)?.cpu;
    let flood = Flood::begin(&nodes, &questions, &stage.said).await?;
    sleep(stage.trial.duration).await;
    let (tally, usage) = (flood.end().await?, stage.cluster.usage_since_start(follower)?);
    let cpu_micros = (usage.cpu - cpu_before).as_secs_f64() * 1e6 / tally.served as f64;
    stage.report("reads", tally.figures());
    stage.report("reads", [("cpu_us", cpu_micros), ("peak_mib", usage.peak_kib as f64 / 1024.0)]);

    type Fault = fn(&mut Cluster, NodeId) -> anyhow::Result<()>;
    for (name, fault) in
        [("reads_dead_device", Cluster::kill as Fault), ("reads_hung_device", Cluster::pause)]
    {
        // On a slow machine it may not have got over the last fault, and would refuse the whole flood.
        stage.wait_for(follower, |_| true).await?;
        let flood = Flood::begin(&nodes, &questions, &stage.said).await?;
        let device = busiest_device(&mut stage.cluster).await?;
        fault(&mut stage.cluster, device)?;
        sleep(stage.trial.duration / 2).await;
        stage.report(name, flood.end().await?.figures());
    }
    Ok(())
}

/// The device that the follower asks calls all the others, so it sends by far the most.
async fn busiest_device(cluster: &mut Cluster) -> anyhow::Result<NodeId> {
    let is_up = |node: &NodeId| matches!(node, NodeId::Device(_)) && cluster.is_working(*node);
    let devices = Vec::from_iter(cluster.nodes().filter(is_up));
    let spent = Spent::over(LEAD, cluster, &devices).await?;
    let busiest = devices.into_iter().zip(spent).max_by(|a, b| a.1.sent_kb.total_cmp(&b.1.sent_kb));
    Ok(busiest.context("no device is up")?.0)
}

/// Has some withdrawals recorded, and returns what waiting users ask: mostly about a request, then about their accounts, the
/// status and fees. If there is a history, half of the requests are from it.
pub(super) async fn questions(stage: &mut Stage<'_>) -> anyhow::Result<Arc<[Question]>> {
    let (witness, old) = (stage.client(WITNESS)?, stage.users.old_orders(OLD_ORDERS));
    let recent = stage.users.orders(RECENT_ORDERS, stage.users.count());
    let mut balances = balances(&witness, recent.iter().map(|it| it.request.account).collect()).await?;
    stage::submit(&witness, &recent).await?;
    for withdrawal in stage.await_records(&recent).await?.into_iter().filter_map(|it| it.withdrawal) {
        balances.entry(withdrawal.account).and_modify(|Balance { balance, nonce }| {
            (*balance, *nonce) = (balance.saturating_sub(withdrawal.amount + withdrawal.fee), *nonce + 1);
        });
    }
    let tip = stage.wait_for(WITNESS, |_| true).await?.tip.height;
    for node in Vec::from_iter(stage.cluster.nodes()) {
        stage.wait_for(node, |it| it.tip.height >= tip).await?;
    }

    let random = &mut stage.users.random;
    let draw = |_| {
        let order = recent.choose(random).context("there are no withdrawals")?;
        Question::about(match random.random_range(0..100) {
            0..30 => Topic::Request(order.clone().into()),
            30..60 => Topic::Request(old.choose(random).unwrap_or(order).clone().into()),
            60..85 => Topic::Account(order.request.account, balances[&order.request.account]),
            85..95 => Topic::Status,
            _ => Topic::Quote(Sats(random.random_range(1_000..1_000_000))),
        })
    };
    (0..QUESTIONS).map(draw).collect()
}

async fn balances(node: &api::Client, keys: BTreeSet<Key>) -> anyhow::Result<BTreeMap<Key, Balance>> {
    let read = async |key| {
        let path = format!("/v1/accounts/{}", Bech32Key(key)).parse()?;
        let account: Account = Connection::open(node).await?.call(path, None).await??;
        anyhow::Ok((key, account.latest))
    };
    futures::stream::iter(keys).map(read).buffer_unordered(64).try_collect().await
}
