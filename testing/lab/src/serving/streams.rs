//! Event streams at a follower, one for each account. Each must bring all of its account's events, once and in order.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, ensure};
use api::{ErrorCode, RequestStatus, State};
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use primitives::{Bech32Key, Key};
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::answers::{self, Progress, Said};
use super::connection::Connection;
use super::stage::{self, POLL, Stage, WITNESS};
use super::users::Order;

/// One payout holds them.
const ORDERS: usize = 2_000;
const OPENED_AT_ONCE: usize = 200;

struct Reader {
    key: Key,
    body: Incoming,
    /// The account's withdrawals, and how many of them have been reported as saved and as paid.
    orders: Vec<Order>,
    saved: usize,
    paid: usize,
    /// What this stream's statuses have said.
    said: Said,
    events: usize,
}

#[derive(Deserialize)]
struct Kind<'a> {
    event: &'a str,
}

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let (follower, count) = (stage.add_follower().await?, stage.trial.streams.min(stage.users.count()));
    let (node, orders) = (stage.client(follower)?, stage.users.orders(ORDERS, count));
    let mut by_account =
        BTreeMap::from_iter((0..count).map(|account| (stage.users.key(account), Vec::new())));
    orders.iter().for_each(|order| by_account.entry(order.request.account).or_default().push(order.clone()));
    let first = stage.wait_for(WITNESS, |_| true).await?.withdrawals.recorded;
    let end = first + ORDERS as u64;

    let (began, mut readers) = (Instant::now(), JoinSet::new());
    let opened =
        futures::stream::iter(by_account).map(|(key, orders)| Reader::open(&node, key, first, orders));
    let mut opened = opened.buffer_unordered(OPENED_AT_ONCE);
    while let Some(reader) = opened.try_next().await? {
        reader.into_iter().for_each(|it| _ = readers.spawn(it.follow(end)));
    }
    let (opening, cpu_before) = (began.elapsed(), stage.cluster.usage_since_start(follower)?.cpu);

    stage::submit(&stage.client(WITNESS)?, &orders).await?;
    stage.wait_for(WITNESS, |it| it.withdrawals.accepted >= end).await?;
    stage.cluster.basalt().mine(1).await?;
    stage.wait_for(WITNESS, |it| it.withdrawals.paid >= end).await?;
    let paid_at = Instant::now();
    let outcomes =
        timeout(stage.patience(), readers.join_all()).await.context("an open stream lacks an event")?;
    let held = outcomes.into_iter().filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;

    let usage = stage.cluster.usage_since_start(follower)?;
    let figures = [
        ("opened_per_second", count as f64 / opening.as_secs_f64()),
        ("held", held.len() as f64),
        ("events", held.iter().sum::<usize>() as f64),
        ("last_event_ms", paid_at.elapsed().as_secs_f64() * 1e3),
        ("cpu_percent", 100.0 * (usage.cpu - cpu_before).div_duration_f64(began.elapsed() - opening)),
        ("peak_mib", usage.peak_kib as f64 / 1024.0),
    ];
    stage.report("streams", figures);
    Ok(())
}

impl Reader {
    /// Follows the account's withdrawals from `first`, and its deposits. Returns `None` if the node closes the connection.
    async fn open(
        node: &api::Client,
        key: Key,
        first: u64,
        orders: Vec<Order>,
    ) -> anyhow::Result<Option<Self>> {
        let (mut node, name) = (Connection::open(node).await?, Bech32Key(key));
        let mut filter = format!("&account={name}");
        loop {
            let path = format!("/v1/events?cursor={first}-{first}&deposits={name}{filter}");
            let Ok(answer) = node.begin(path.parse()?, None).await else { return Ok(None) };
            match answer {
                Ok(body) => {
                    return Ok(Some(Self {
                        key,
                        body,
                        orders,
                        saved: 0,
                        paid: 0,
                        said: Said::default(),
                        events: 0,
                    }));
                }
                // A build that cannot filter sends every account's events.
                Err(refusal) if refusal.code == ErrorCode::Malformed && !filter.is_empty() => filter.clear(),
                Err(refusal) if refusal.retryable => sleep(POLL).await,
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    /// Reads until it has all its events, and a status in which all withdrawals before `end` are paid. Returns how many events
    /// came, or `None` if the node has closed the stream.
    async fn follow(mut self, end: u64) -> anyhow::Result<Option<usize>> {
        let mut unread = Vec::new();
        while self.paid < self.orders.len() || self.said.so_far().paid < end {
            let Some(Ok(frame)) = self.body.frame().await else { return Ok(None) };
            unread.extend_from_slice(&frame.into_data().unwrap_or_default());
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            for data in
                str::from_utf8(&unread[..whole])?.lines().filter_map(|line| line.strip_prefix("data:"))
            {
                self.check(data).with_context(|| format!("in the stream of {}", Bech32Key(self.key)))?;
            }
            unread.drain(..whole);
        }
        Ok(Some(self.events))
    }

    fn check(&mut self, data: &str) -> anyhow::Result<()> {
        self.events += 1;
        let (next, least) = match serde_json::from_str::<Kind>(data)?.event {
            "status" => {
                return self.said.check_status(&serde_json::from_str(data)?, self.said.so_far()).map(drop);
            }
            "saved" => (&mut self.saved, State::Saved),
            "paid" => (&mut self.paid, State::Paid),
            _ => return Ok(()),
        };
        let status: RequestStatus = serde_json::from_str(data)?;
        if status.withdrawal.as_ref().is_some_and(|it| it.account != self.key) {
            return Ok(());
        }
        let order = self.orders.get(*next).with_context(|| format!("{status:?} is one too many"))?;
        *next += 1;
        ensure!(status.state >= least && self.paid <= self.saved, "{status:?} came too early");
        answers::check_request(&status, order, Progress::default())
    }
}
