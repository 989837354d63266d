//! The network of one part, with what all parts do to it.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use api::{MAX_PAGE, Outcome, RequestStatus, SyncState};
use hyper::Uri;
use primitives::{Height, Sats};
use serde::de::IgnoredAny;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::answers::{self, Said, Status};
use super::connection::Connection;
use super::trial::{Figures, Part, Trial};
use super::users::{LEAST_ACCOUNTS, Order, Users};
use crate::cluster::{Cluster, NodeId, Options, Past, cores};
use crate::history::Size;
use crate::scenario::{AccountId, Action, ChainTime, DEFAULT_EPOCH_BLOCKS, Event, Kind, Recipient};

/// The node whose word the others must not go back on.
pub(super) const WITNESS: NodeId = NodeId::Producer(0);

const ACCOUNTS: usize = 10_000;
const OPENING_BALANCE: Sats = Sats(25_000_000);
pub(super) const POLL: Duration = Duration::from_millis(100);
/// Nothing that a part waits for takes this many seconds of chain time, nor a real minute more.
const PATIENCE_SECONDS: u64 = 3_000;
/// The time between two withdrawals in the background, and how many are signed for it.
const BACKGROUND_GAP: Duration = Duration::from_millis(100);
const BACKGROUND_ORDERS: usize = 6_000;

pub(super) struct Stage<'a> {
    pub(super) trial: &'a Trial,
    pub(super) cluster: Cluster,
    pub(super) users: Users,
    pub(super) said: Said,
    background: JoinSet<anyhow::Result<()>>,
    figures: Figures,
}

impl<'a> Stage<'a> {
    /// Returns once every node is ready.
    pub(super) async fn start(part: Part, trial: &'a Trial) -> anyhow::Result<Self> {
        let accounts = ACCOUNTS.max(trial.streams) as u64 + LEAST_ACCOUNTS;
        let no_history = Size { epochs: 0, epoch_blocks: DEFAULT_EPOCH_BLOCKS, accounts, ..Size::default() };
        let size = trial.history.as_deref().map_or(Ok(no_history), Size::load)?;
        anyhow::ensure!(!size.busy, "the balances after a busy history cannot be checked; write a usual one");
        ensure!(size.accounts >= LEAST_ACCOUNTS, "the history needs at least {LEAST_ACCOUNTS} accounts");
        let options = Options {
            binary: trial.binary.clone(),
            node_binary: trial.node_binary.clone(),
            release_binary: trial.release_binary.clone(),
            dir: trial.dir.clone(),
            nodes: trial.nodes.unwrap_or(part.nodes()),
            speed: trial.history.as_ref().map_or(trial.speed.unwrap_or(part.speed()), |_| Size::SPEED),
            seed: Size::KEYRING.seed,
            api_address: None,
            derivation: trial.derivation,
        };
        let (mut scenario, past) = (size.scenario(), trial.history.as_deref().map(Past));
        scenario.from_release = trial.release_binary.is_some();
        if past.is_none() {
            scenario.events.extend((0..accounts).map(funding));
        }
        let cluster = Cluster::start_after(past, &scenario, &options).await?;
        let users = Users::after(size, cluster.genesis().hash());
        let (said, background, figures) = Default::default();
        let mut stage = Self { trial, cluster, users, said, background, figures };
        for node in Vec::from_iter(stage.cluster.nodes()) {
            stage.wait_for(node, |it| it.sealed.height.0 >= size.blocks()).await?;
        }
        stage.await_addresses().await?;
        Ok(stage)
    }

    pub(super) fn end(mut self) -> anyhow::Result<Figures> {
        self.check_background()?;
        self.background.abort_all();
        self.cluster.stop()?;
        Ok(self.figures)
    }

    pub(super) fn report(&mut self, prefix: &str, figures: impl IntoIterator<Item = (&'static str, f64)>) {
        self.figures.extend(figures.into_iter().map(|(name, value)| (format!("{prefix}_{name}"), value)));
    }

    pub(super) fn client(&self, node: NodeId) -> anyhow::Result<api::Client> {
        self.cluster.client(node).cloned()
    }

    /// Starts a follower on the trial's cores.
    pub(super) async fn add_follower(&mut self) -> anyhow::Result<NodeId> {
        let past = self.trial.history.as_deref().map(Past);
        let follower = cores::start_on(&self.trial.cores, || self.cluster.add_follower(past))??;
        self.wait_for(follower, |_| true).await?;
        self.await_addresses().await?;
        Ok(follower)
    }

    /// Deriving the vault's addresses takes each node seconds of CPU time, which no figure should include.
    async fn await_addresses(&self) -> anyhow::Result<()> {
        let has_derived = async |node| {
            let mut node = Connection::open(self.cluster.client(node)?).await?;
            while node.call::<IgnoredAny>(Uri::from_static("/v1/vault"), None).await?.is_err() {
                sleep(5 * POLL).await;
            }
            anyhow::Ok(())
        };
        let all = futures::future::try_join_all(self.cluster.nodes().map(has_derived));
        timeout(self.patience(), all).await.context("a node has not derived its addresses")?.map(drop)
    }

    /// From now on the witness is asked for its status and is sent a steady trickle of withdrawals, so that readers meet a state
    /// that changes. Each comes out of the channel with the height of the tip when it was taken.
    pub(super) fn begin_traffic(&mut self) -> anyhow::Result<mpsc::UnboundedReceiver<(Order, Height)>> {
        self.begin_traffic_every(BACKGROUND_GAP)
    }

    /// The same, with this `gap` between two withdrawals.
    pub(super) fn begin_traffic_every(
        &mut self,
        gap: Duration,
    ) -> anyhow::Result<mpsc::UnboundedReceiver<(Order, Height)>> {
        let (witness, said) = (self.client(WITNESS)?, self.said.clone());
        let (orders, (sent, taken)) =
            (self.users.background_orders(BACKGROUND_ORDERS), mpsc::unbounded_channel());
        self.background.spawn(async move {
            let mut orders = orders.into_iter();
            loop {
                let (order, before) = (orders.next(), said.so_far());
                submit(&witness, order.as_slice()).await?;
                let status = status(&witness).await?;
                said.check_status(&status, before)?;
                order.into_iter().for_each(|order| _ = sent.send((order, status.tip.height)));
                sleep(gap).await;
            }
        });
        Ok(taken)
    }

    pub(super) fn patience(&self) -> Duration {
        Duration::from(self.cluster.genesis().real_time(PATIENCE_SECONDS)) + Duration::from_secs(60)
    }

    /// Waits until `node` is ready and its status `holds`.
    pub(super) async fn wait_for(
        &mut self,
        node: NodeId,
        holds: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        let (client, began) = (self.client(node)?, Instant::now());
        loop {
            match timeout(self.patience(), status(&client)).await? {
                Ok(status) if status.sync_state == SyncState::Ready && holds(&status) => return Ok(status),
                last => ensure!(began.elapsed() < self.patience(), "{node} makes no progress: {last:?}"),
            }
            self.check_background()?;
            sleep(POLL).await;
        }
    }

    /// Waits until the witness has recorded all `orders`, so deep that an ordinary fork will not undo them.
    pub(super) async fn await_records(&mut self, orders: &[Order]) -> anyhow::Result<Vec<RequestStatus>> {
        let (witness, began) = (self.client(WITNESS)?, Instant::now());
        let depth = if self.cluster.genesis().speed == 1 { 1 } else { 3 };
        let mut records = Vec::new();
        for page in orders.chunks(MAX_PAGE) {
            loop {
                let (tip, before) = (self.wait_for(WITNESS, |_| true).await?.tip, self.said.so_far());
                let statuses = match witness.requests(page.iter().map(|it| it.id).collect()).await {
                    Err(refusal) if refusal.is_retryable() => Vec::new(),
                    statuses => statuses?.into_iter().flatten().filter(|it| it.depth >= depth).collect(),
                };
                if statuses.len() == page.len() {
                    statuses
                        .iter()
                        .zip(page)
                        .try_for_each(|(it, order)| answers::check_request(it, order, before))?;
                    records.extend(statuses);
                    break;
                }
                ensure!(began.elapsed() < self.patience(), "a request that was taken has not been recorded");
                self.wait_for(WITNESS, |it| it.tip != tip).await?;
            }
        }
        Ok(records)
    }

    fn check_background(&mut self) -> anyhow::Result<()> {
        if let Some((_, last_words)) = self.cluster.crashes().pop() {
            bail!(last_words);
        }
        self.background.try_join_next().transpose()?.unwrap_or(Ok(())).context("at the witness")
    }
}

/// Sends `orders` in batches, each until all of it is taken. Returns how many were refused at first.
pub(super) async fn submit(node: &api::Client, orders: &[Order]) -> anyhow::Result<usize> {
    let mut refused = 0;
    for batch in orders.chunks(MAX_PAGE) {
        let requests = Vec::from_iter(batch.iter().map(|it| it.request.clone()));
        for attempt in 0.. {
            let outcomes = match node.submit_batch(&requests).await {
                Err(refusal) if refusal.is_retryable() && refusal.code().is_some() => Vec::new(),
                outcomes => outcomes?,
            };
            let taken = outcomes.iter().zip(batch).map(|(it, order)| is_taken(it, order).map(usize::from));
            let taken = taken.sum::<anyhow::Result<usize>>()?;
            refused += if attempt == 0 { batch.len() - taken } else { 0 };
            if taken == batch.len() {
                break;
            }
            sleep(POLL).await;
        }
    }
    Ok(refused)
}

/// Fails unless the order was taken under its own id, or may be sent again.
pub(super) fn is_taken(outcome: &Outcome, order: &Order) -> anyhow::Result<bool> {
    match outcome {
        Outcome::Submitted(taken) if taken.id == order.id => Ok(true),
        Outcome::Refused(refusal) if refusal.retryable => Ok(false),
        _ => bail!("request {} got {outcome:?}", order.id),
    }
}

async fn status(node: &api::Client) -> anyhow::Result<Status> {
    Ok(Connection::open(node).await?.call(Uri::from_static("/v1/status"), None).await??)
}

/// Genesis gives an account what its events would cost. They are never played.
fn funding(account: u64) -> Event {
    let (account, recipient) = (AccountId(account), Recipient { to: 0, kind: Kind::P2wpkh });
    Event { at: ChainTime(0.0), action: Action::Withdraw { account, recipient, sats: OPENING_BALANCE } }
}
