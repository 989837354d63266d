//! Signed requests: how fast a follower checks them, and how soon blocks record one account's long list.

use std::time::Instant;

use anyhow::{Context, ensure};
use api::{ErrorCode, MAX_PAGE, Outcome};
use hyper::Uri;
use hyper::body::Bytes;
use tokio::task::JoinSet;

use super::connection::Connection;
use super::flood::Tally;
use super::stage::{self, Stage, WITNESS};
use super::users::Order;

const CONNECTIONS: usize = 128;
const CONNECTIONS_FOR_BATCHES: usize = 4;
/// So many requests have a wrong signature, so that a node which checks none fails.
const FORGERIES: usize = 40;
const PAYROLL: usize = 6_000;
/// The chain time between other accounts' withdrawals, so that they take 15 of a block's places at any speed.
const OTHERS_GAP_SECONDS: u64 = 2;

/// One call. Its body is written beforehand, so that the clients take little of the machine.
struct Call {
    body: Bytes,
    /// Each with whether it is forged.
    orders: Vec<(Order, bool)>,
}

/// Fills the mempool, with one request or one `batch` in each call.
pub(super) async fn measure(stage: &mut Stage<'_>, batch: Option<usize>) -> anyhow::Result<()> {
    let follower = stage.add_follower().await?;
    let (name, connections) =
        batch.map_or(("submissions", CONNECTIONS), |_| ("batches", CONNECTIONS_FOR_BATCHES));
    let (node, mut orders) = (stage.client(follower)?, Vec::new());
    // These are of other accounts, so that they leave no gap in the nonces of the rest.
    for mut forgery in stage.users.background_orders(FORGERIES) {
        forgery.request.signature.0[63] ^= 1;
        let genuine = stage.users.orders(chain::MAX_PENDING_WITHDRAWALS / FORGERIES - 1, stage.users.count());
        orders.extend(genuine.into_iter().map(|order| (order, false)).chain([(forgery, true)]));
    }
    let mut shares = Vec::new();
    for _ in 0..connections {
        shares.push((Connection::open(&node).await?, Vec::new()));
    }
    for (number, orders) in orders.chunks(batch.unwrap_or(1)).enumerate() {
        shares[number % connections].1.push(Call::new(orders, batch.is_some())?);
    }

    let (cpu_before, began) = (stage.cluster.usage_since_start(follower)?.cpu, Instant::now());
    let clients = JoinSet::from_iter(shares.into_iter().map(|(mut node, calls)| async move {
        let mut tally = Tally::default();
        for call in calls {
            let began = Instant::now();
            let checked = call.make(&mut node, batch.is_some()).await?;
            tally.record(began, checked, call.orders.len() - checked);
        }
        Ok(tally)
    }));
    let tally = Tally::of(clients, began).await?;
    let cpu = stage.cluster.usage_since_start(follower)?.cpu - cpu_before;

    let mut known = 0;
    for page in orders.chunks(MAX_PAGE) {
        known += node.requests(page.iter().map(|it| it.0.id).collect()).await?.iter().flatten().count();
    }
    ensure!(
        known + FORGERIES >= tally.served,
        "the node checked {} requests and knows {known}",
        tally.served
    );
    let cpu_micros = cpu.as_secs_f64() * 1e6 / tally.served as f64;
    stage.report(name, tally.figures().into_iter().chain([("cpu_us", cpu_micros)]));
    Ok(())
}

impl Call {
    fn new(orders: &[(Order, bool)], is_batch: bool) -> anyhow::Result<Self> {
        let requests = Vec::from_iter(orders.iter().map(|(order, _)| &order.request));
        let body = if is_batch { serde_json::to_vec(&requests) } else { serde_json::to_vec(&requests[0]) }?;
        Ok(Self { body: body.into(), orders: orders.into() })
    }

    /// Returns how many of its requests the node has checked.
    async fn make(&self, node: &mut Connection, is_batch: bool) -> anyhow::Result<usize> {
        let body = Some(self.body.clone());
        let outcomes = if is_batch {
            node.call(Uri::from_static("/v1/requests/batch"), body).await?
        } else {
            node.call(Uri::from_static("/v1/requests"), body).await?.map(|it| vec![Outcome::Submitted(it)])
        };
        let outcomes = outcomes.unwrap_or_else(|refusal| vec![Outcome::Refused(refusal); self.orders.len()]);
        ensure!(outcomes.len() == self.orders.len(), "a batch had {} outcomes", outcomes.len());
        let check = |(outcome, (order, is_forged)): (&Outcome, &(Order, bool))| match (outcome, is_forged) {
            (Outcome::Refused(refusal), true) if refusal.code == ErrorCode::BadSignature => Ok(1),
            (Outcome::Submitted(taken), true) => anyhow::bail!("the forged request {} was taken", taken.id),
            _ => stage::is_taken(outcome, order).map(usize::from),
        };
        outcomes.iter().zip(&self.orders).map(check).sum()
    }
}

/// One account sends its whole list to a follower, while others go on sending to the witness.
pub(super) async fn measure_payroll(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let follower = stage.add_follower().await?;
    let payroll = stage.users.sign(std::iter::repeat_n(0, PAYROLL));
    let mut traffic =
        stage.begin_traffic_every(stage.cluster.genesis().real_time(OTHERS_GAP_SECONDS).into())?;

    let (tip, began) = (stage.wait_for(WITNESS, |_| true).await?.tip.height, Instant::now());
    let refused = stage::submit(&stage.client(follower)?, &payroll).await?;
    let seconds = began.elapsed().as_secs_f64();
    let last = stage.await_records(&payroll).await?.iter().filter_map(|it| it.height).max();

    let (others, tips): (Vec<_>, Vec<_>) = std::iter::from_fn(|| traffic.try_recv().ok()).unzip();
    let records = stage.await_records(&others).await?;
    let waits = records.iter().zip(tips).filter_map(|(record, tip)| Some(record.height?.since(tip)));
    let figures = [
        ("refused_at_first", refused as f64),
        ("seconds_to_submit", seconds),
        ("blocks", last.context("nothing was recorded")?.since(tip) as f64),
        ("others_max_wait_blocks", waits.max().context("no other account sent anything")? as f64),
    ];
    stage.report("payroll", figures);
    Ok(())
}
