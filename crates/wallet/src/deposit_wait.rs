//! Waiting until a deposit is saved. A payment does not say who made it, so the owner names its transaction or its amount.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{ClientError, Deposit, DepositState, ErrorCode, PageQuery, SyncState};
use bitcoin::Txid;
use chain::{BURIED_DEPTH, SAVED_DEPTH};
use primitives::{BasaltHeight, Height, Key, Sats};
use serde_json::json;
use vault::OWN_NUMBER;

use crate::Wallet;
use crate::amount::Amount;
use crate::calls::last_block_by;
use crate::deposit_status::{own, rows, state, summary};
use crate::output::{advise, explain};
use crate::pages::Pages;
use crate::progress::Progress;

const POLL: Duration = Duration::from_millis(250);

/// What there was when the wait for a payment began.
struct FirstLook {
    tip: BasaltHeight,
    /// The transactions at the top of the account's list, which has all that were not buried.
    seen: BTreeSet<Txid>,
}

/// Whether `deposit` was buried when Basalt's tip was at `then`. Its place in the list does not show that, since a reorg or a
/// node with a new disk can change it. `now` was read before `deposit`, so a block in between never makes an old one seem new.
fn was_buried(deposit: &Deposit, then: BasaltHeight, now: BasaltHeight) -> bool {
    let by_its_forward = || BasaltHeight(now.plus(1).0.saturating_sub(deposit.confirmations));
    deposit.basalt_height.unwrap_or_else(by_its_forward).plus(BURIED_DEPTH) <= then.plus(1)
}

impl Wallet {
    /// Waits until the account's deposits in `txid` are saved, and fails if one of them never will be.
    pub(super) async fn follow_deposits(&self, txid: Txid) -> anyhow::Result<()> {
        let (account, mut progress) = (self.owner()?, Progress::new());
        loop {
            match self.node.deposits(txid).await.and_then(|all| Ok(own(all, account, txid)?)) {
                Ok(deposits) => match deposits.iter().find(|it| !has_stopped(it)) {
                    Some(it) => progress.show(Some(stage(it)), summary(it)),
                    None => {
                        drop(progress);
                        return self.report_stopped(txid, deposits).await;
                    }
                },
                Err(error) if is_unknown(&error) => {
                    progress.show(None, "not in the node's mempool yet, unless it was replaced".into())
                }
                Err(error) => progress.show(None, still_trying(error)?),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Follows every payment of just `amount` to the account's own addresses that is on its way or is mined from now on, until one of them is saved. Of several,
    /// it reports the earliest. It fails once all that are left have been reclaimed or lost.
    pub(super) async fn await_deposit(&self, account: Key, amount: Sats) -> anyhow::Result<()> {
        let (mut progress, mut first) = (Progress::new(), None);
        let (mut followed, mut others) = (Vec::new(), BTreeSet::new());
        loop {
            let look = async {
                let mut new = self.new_deposits(account, &mut first).await?;
                new.sort_by_key(|it| (it.basalt_height.is_none(), it.basalt_height));
                for it in new {
                    if is_awaited(&it, amount) {
                        if !followed.contains(&it.txid) {
                            followed.push(it.txid);
                        }
                    } else if others.insert((it.txid, it.vout)) {
                        let whose =
                            it.customer.filter(|&it| it != OWN_NUMBER).map(|it| format!(" to customer {it}"));
                        progress.say(format!(
                            "passing over {}, which pays {}{}{}. If that is the one, follow it by its txid",
                            it.txid,
                            if size(&it) < amount { "only " } else { "" },
                            Amount(size(&it)),
                            whose.unwrap_or_default()
                        ));
                    }
                }
                self.deposits_in(&followed, account, amount).await
            };
            match look.await {
                Ok(deposits) => {
                    let is_saved = |it: &Deposit| it.state == DepositState::Saved;
                    let saved = deposits.iter().find(|it| it.iter().all(is_saved));
                    let moving = deposits.iter().flatten().find(|it| !has_stopped(it));
                    if let Some(ended) = saved.or(deposits.first().filter(|_| moving.is_none()))
                        && let Some(txid) = ended.first().map(|it| it.txid)
                    {
                        drop(progress);
                        return self.report_stopped(txid, ended.clone()).await;
                    }
                    let line = moving.map_or("waiting for a payment to be mined".into(), summary);
                    progress.show(Some(moving.map(|it| (it.txid, stage(it)))), line);
                }
                Err(error) => progress.show(None, still_trying(error)?),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The account's awaited deposits in those of these transactions that are still mined, in the same order.
    async fn deposits_in(
        &self,
        txids: &[Txid],
        account: Key,
        amount: Sats,
    ) -> Result<Vec<Vec<Deposit>>, ClientError> {
        let mut found = Vec::new();
        // The latest is read first, or a seal between two reads would show it as saved before an earlier one.
        for &txid in txids.iter().rev() {
            let deposits = match self.node.deposits(txid).await {
                Err(error) if is_unknown(&error) => continue,
                deposits => deposits?,
            };
            let is_wanted =
                |it: &Deposit| it.account.is_some_and(|it| it.0 == account) && is_awaited(it, amount);
            found.push(Vec::from_iter(deposits.into_iter().filter(is_wanted)));
        }
        Ok(found.into_iter().rev().filter(|it| !it.is_empty()).collect())
    }

    /// Looks once for the deposits that are on their way, or are new since the `first` look.
    async fn new_deposits(
        &self,
        account: Key,
        first: &mut Option<FirstLook>,
    ) -> Result<Vec<Deposit>, ClientError> {
        if first.is_none() {
            // Only a node that is up to date answers this. One that catches up would give a status too.
            self.node.account(account).await?;
        }
        let tip = self.basalt_tip().await?;
        let then = first.as_ref().map_or(tip, |first| first.tip);
        let is_old = |it: &Deposit| was_buried(it, then, tip);
        let mut deposits = self.deposits_down_to(account, is_old).await?;
        let credited =
            if first.is_none() { self.credited_since_the_start(account).await? } else { Vec::new() };
        let FirstLook { seen, .. } =
            first.get_or_insert_with(|| FirstLook { tip, seen: deposits.iter().map(|it| it.txid).collect() });
        let is_moving = |it: &Deposit| {
            it.expected_seconds.is_some()
                || it.delay.is_some() && it.problem.is_none()
                || it.amount.is_some() && !has_stopped(it)
        };
        let had_ended = |it: &Deposit| is_old(it) || has_stopped(it) && seen.contains(&it.txid);
        deposits.retain(|it| is_moving(it) || !had_ended(it));
        Ok([deposits, credited].concat())
    }

    /// A gateway may drop the header that carries it.
    async fn basalt_tip(&self) -> Result<BasaltHeight, ClientError> {
        let stated = self.node.status().await?.basalt_height;
        Ok(self.node.seen().basalt.max(stated.unwrap_or_default()))
    }

    /// The deposits whose credits were not saved when the command began. The first look can come long after that, and the list does not
    /// say when a deposit was saved.
    async fn credited_since_the_start(&self, account: Key) -> Result<Vec<Deposit>, ClientError> {
        let (mut txids, mut pages) =
            (Vec::new(), Pages::starting_at(Some(self.saved_at_the_start().await?.next().0)));
        while let Some(blocks) =
            pages.next(async |from| self.node.blocks(PageQuery { from, limit: None }).await).await?
        {
            let credits = blocks.iter().flat_map(|block| &block.credited);
            txids.extend(credits.filter(|it| it.account == account).map(|it| it.deposit.txid));
        }
        let Some(&oldest) = txids.first() else { return Ok(Vec::new()) };
        let is_in = |it: &Deposit, txid: Txid| it.txid == txid || it.spent_by == Some(txid);
        let mut deposits = self.deposits_down_to(account, |it| is_in(it, oldest)).await?;
        deposits.retain(|it| txids.iter().any(|&txid| is_in(it, txid)));
        Ok(deposits)
    }

    /// The highest block that may have been final when the command began. A node that lacked blocks then could not say.
    async fn saved_at_the_start(&self) -> Result<Height, ClientError> {
        let start = self.first_status().await?;
        if start.sync_state == SyncState::Ready {
            return Ok(start.sealed.height);
        }
        let tip =
            last_block_by(&self.node, start.now_ms, start.tip.height, self.node.status().await?.tip.height)
                .await?;
        let deep = tip.minus(SAVED_DEPTH - 1);
        // One that had the blocks and lacked only the devices knew that seals had stopped.
        let had_the_seals = start.sync_state == SyncState::CutOff && start.tip.height.next() >= tip;
        Ok(if had_the_seals { start.sealed.height } else { deep })
    }

    /// It fails unless they are all saved.
    async fn report_stopped(&self, txid: Txid, deposits: Vec<Deposit>) -> anyhow::Result<()> {
        let (account, mut progress) = (self.owner()?, Progress::new());
        let balance = loop {
            match self.node.account(account).await {
                Ok(account) => break account.latest.balance,
                Err(error) => progress.show((), still_trying(error)?),
            }
            tokio::time::sleep(POLL).await;
        };
        drop(progress);
        if let Some(problem) =
            deposits.iter().filter(|it| it.state != DepositState::Saved).find_map(|it| it.problem.as_ref())
        {
            return Err(
                advise(format!("{txid} is not credited: {}", problem.message), &problem.what_to_do).into()
            );
        }
        if let Some(deposit) = deposits.iter().find(|it| it.state != DepositState::Saved) {
            return Err(advise(format!("{txid} is not credited: it is {}", state(deposit)), "").into());
        }
        let rows = [rows(&deposits), vec![("balance", Amount(balance).to_string())]].concat();
        self.output.show(&json!({"txid": txid, "deposits": deposits, "balance": balance}), &rows)
    }
}

/// A customer's address and any other amount are somebody else's business, however large the payment.
fn is_awaited(deposit: &Deposit, amount: Sats) -> bool {
    size(deposit) == amount && deposit.customer.is_none_or(|it| it == OWN_NUMBER)
}

/// What it paid, as far as the node knows.
fn size(deposit: &Deposit) -> Sats {
    deposit.paid.or(deposit.amount).unwrap_or_default()
}

/// Signers may still forward a deposit that is `not_forwarded`.
fn has_stopped(deposit: &Deposit) -> bool {
    matches!(deposit.state, DepositState::Saved | DepositState::Reclaimed | DepositState::Lost)
}

fn stage(deposit: &Deposit) -> (DepositState, Option<api::DepositCause>) {
    (deposit.state, deposit.problem.as_ref().map(|it| it.cause))
}

/// A transaction takes a moment to reach the node's mempool, and a reorg can take it out of sight. A node that prunes cannot tell
/// such a one from an old one, but those that are waited for are new.
fn is_unknown(error: &ClientError) -> bool {
    matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::Pruned))
}

fn still_trying(error: ClientError) -> Result<String, ClientError> {
    if !error.is_retryable() {
        return Err(error);
    }
    Ok(format!("still trying: {}", explain(&error.into()).message))
}
