//! An exchange's customers all deposit in one Basalt block, and its node loses its disk twice before they are credited.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use api::{Client, FeedCursor, FeedEntry, FeedEntryKind, FeedQuery, MAX_PAGE, PageQuery};
use bitcoin::{OutPoint, TxOut};
use primitives::{Sats, SecretKey};
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::customers::{Exchange, answered};
use super::stage::{POLL, Stage, WITNESS};

const LEAST_PAYMENT: u64 = 100_000;

/// The exchange's own books.
#[derive(Default)]
pub(super) struct Ledger {
    /// The customer and the amount of each payment that it has yet to credit.
    awaited: BTreeMap<OutPoint, (u32, Sats)>,
    entries: Vec<FeedEntry>,
    cursor: FeedCursor,
    credited: Sats,
}

/// What a stranger meets at another node meanwhile.
#[derive(Default)]
struct Bystander {
    lookups: u32,
    refused: u32,
    longest_wait: Duration,
    most_unsealed_blocks: u64,
}

pub(super) async fn measure(stage: &mut Stage<'_>) -> anyhow::Result<()> {
    let (exchange, witness) = (Exchange::open(stage).await?, stage.client(WITNESS)?);
    exchange.buy_watch(stage).await?;
    exchange.await_watch(stage).await?;

    let (began, mut bystander) = (Instant::now(), Bystander::default());
    let first_block = basalt_height(stage).await?;
    let ledger = tokio::select! {
        ledger = take_deposits(stage, &exchange) => ledger?,
        Err(error) = bystander.look_on(&witness) => return Err(error),
    };
    let (time, blocks) = (began.elapsed(), basalt_height(stage).await? - first_block);
    for node in [&exchange.client, &witness] {
        timeout(stage.patience(), ledger.compare_with(node, &exchange)).await??;
    }

    let unattributed = ledger.entries.iter().filter(|it| it.kind == FeedEntryKind::Unattributed).count();
    let figures = [
        ("credited", (ledger.entries.len() - unattributed) as f64),
        ("first_unattributed", unattributed as f64),
        ("seconds", time.as_secs_f64()),
        ("basalt_blocks", blocks.into()),
        ("peak_mib", stage.cluster.usage_since_start(exchange.node)?.peak_kib as f64 / 1024.0),
        ("other_lookups", bystander.lookups.into()),
        ("other_lookups_refused", bystander.refused.into()),
        ("other_lookups_max_ms", bystander.longest_wait.as_secs_f64() * 1e3),
        ("max_seal_lag_blocks", bystander.most_unsealed_blocks as f64),
    ];
    stage.report("burst", figures);
    Ok(())
}

pub(super) async fn basalt_height(stage: &Stage<'_>) -> anyhow::Result<u32> {
    Ok(stage.cluster.basalt().rpc("getblockcount", serde_json::json!([])).await?)
}

/// The node is wiped before any sighting can be sealed, and again when a third of the deposits are credited.
async fn take_deposits(stage: &mut Stage<'_>, exchange: &Exchange) -> anyhow::Result<Ledger> {
    let mut ledger = Ledger::awaiting(pay(stage, exchange).await?);
    stage.cluster.basalt().resume().await?;
    for left in [ledger.awaited.len() * 2 / 3, 0] {
        stage.cluster.kill(exchange.node)?;
        stage.cluster.wipe(exchange.node)?;
        stage.cluster.restart(exchange.node)?;
        ledger.follow(exchange, left, 5 * stage.patience()).await?;
    }
    Ok(ledger)
}

/// All the payments are in one block, and Basalt is left paused.
pub(super) async fn pay(
    stage: &mut Stage<'_>,
    exchange: &Exchange,
) -> anyhow::Result<BTreeMap<OutPoint, (u32, Sats)>> {
    let draw = |number: u32| {
        (stage.users.random.random_range(1..=exchange.customers), Sats(LEAST_PAYMENT + u64::from(number)))
    };
    let (payments, mut paid) = (Vec::from_iter((0..stage.trial.deposits).map(draw)), BTreeMap::new());
    let basalt = stage.cluster.basalt();
    basalt.pause().await?;
    for payments in payments.chunks(MAX_PAGE) {
        let output = |&(customer, amount): &(u32, Sats)| TxOut {
            value: amount.into(),
            script_pubkey: exchange.script_of(customer),
        };
        let txid = basalt.faucet(payments.iter().map(output).collect(), None).await?;
        paid.extend((0..).zip(payments).map(|(vout, &payment)| (OutPoint::new(txid, vout), payment)));
    }
    basalt.mine(1).await?;
    Ok(paid)
}

impl Ledger {
    pub(super) fn awaiting(awaited: BTreeMap<OutPoint, (u32, Sats)>) -> Self {
        Self { awaited, ..Self::default() }
    }

    pub(super) fn credited_payments(&self) -> usize {
        self.entries.iter().filter(|it| it.kind == FeedEntryKind::Saved).count()
    }

    /// Reads the stream until at most `left` payments are awaited. It fails if there is no new entry for as long as `patience`.
    pub(super) async fn follow(
        &mut self,
        exchange: &Exchange,
        left: usize,
        patience: Duration,
    ) -> anyhow::Result<()> {
        let mut deadline = tokio::time::Instant::now() + patience;
        let query = FeedQuery { cursor: Some(self.cursor), limit: Some(MAX_PAGE), pending_from: None };
        let opening = answered(|| exchange.client.follow_deposit_feed(exchange.account, query));
        let mut stream =
            timeout(patience, opening).await.context("the wiped node has not become ready")??;
        while self.awaited.len() > left {
            let next = tokio::time::timeout_at(deadline, stream.next()).await;
            let page = match next.with_context(|| format!("{} deposits have not come", self.awaited.len()))? {
                Err(pause) if pause.code().is_some() && pause.is_transient() => continue,
                page => page?.context("the node has ended the stream")?,
            };
            for entry in page.items {
                self.book(entry)?;
                deadline = tokio::time::Instant::now() + patience;
            }
            self.cursor = page.cursor;
        }
        Ok(())
    }

    fn book(&mut self, entry: FeedEntry) -> anyhow::Result<()> {
        if entry.kind == FeedEntryKind::Saved {
            let payment = self.awaited.remove(&OutPoint::new(entry.txid, entry.vout));
            let payment =
                payment.with_context(|| format!("{entry:?} was never paid, or comes a second time"))?;
            ensure!(entry.customer.zip(entry.paid) == Some(payment), "{entry:?} was paid as {payment:?}");
            self.credited += entry.amount;
        }
        self.entries.push(entry);
        Ok(())
    }

    /// The whole feed at `node` must be what the exchange has read piece by piece, and must add up to the balance.
    pub(super) async fn compare_with(&self, node: &Client, exchange: &Exchange) -> anyhow::Result<()> {
        let (mut query, mut entries) = (FeedQuery { limit: Some(777), ..FeedQuery::default() }, Vec::new());
        let pending = loop {
            let page = answered(|| node.deposit_feed(exchange.account, query)).await?;
            entries.extend(page.items);
            query.cursor = Some(page.cursor);
            if !page.more {
                break page.pending;
            }
        };
        ensure!(entries == self.entries && pending.is_empty(), "{} has another feed", node.url());
        let balance = answered(|| node.account(exchange.account)).await?.saved.balance;
        ensure!(
            balance == self.credited,
            "the feed comes to {}, and the balance to {balance}",
            self.credited
        );
        Ok(())
    }
}

impl Bystander {
    async fn look_on(&mut self, node: &Client) -> anyhow::Result<Infallible> {
        let stranger = SecretKey::from_seed(b"stranger").key();
        loop {
            let asked = Instant::now();
            while let Err(error) = node.deposits_page(stranger, PageQuery::default()).await {
                ensure!(error.is_transient(), error);
                self.refused += 1;
                sleep(POLL).await;
            }
            (self.lookups, self.longest_wait) = (self.lookups + 1, self.longest_wait.max(asked.elapsed()));
            let status = answered(|| node.status()).await?;
            self.most_unsealed_blocks =
                self.most_unsealed_blocks.max(status.tip.height.since(status.sealed.height));
            sleep(POLL).await;
        }
    }
}
