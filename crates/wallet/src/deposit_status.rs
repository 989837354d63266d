//! Shows where deposits are, either once or until they have arrived.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{
    AnnounceDeposit, ClientError, Deposit, DepositCause, DepositState, ErrorCode, MAX_PAGE, PageQuery,
    SyncState,
};
use bitcoin::Txid;
use chain::{BURIED_DEPTH, SAVED_DEPTH};
use primitives::{BasaltHeight, Bech32Key, Height, Key, Sats};
use serde_json::json;

use super::Wallet;
use super::calls::{at_the_nodes_rate, last_block_by};
use super::pages::Pages;
use super::progress::Progress;
use crate::amount::Amount;
use crate::output::{advise, explain, roughly};

const POLL: Duration = Duration::from_millis(250);
/// How many of an account's newest deposits are read.
const LISTED: usize = 20;
/// A payment below this costs a stranger little, and may not even pay for its own forward.
const DUST: Sats = vault::CUSTOMER_FEE_LIMIT;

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
    /// Shows the deposits of one transaction, or else the account's newest.
    pub(super) async fn deposits(&self, txid: Option<Txid>, wait: bool) -> anyhow::Result<()> {
        if txid.is_some() || !wait {
            self.remind().await;
        }
        match txid {
            Some(txid) => {
                let deposits = at_the_nodes_rate(async || self.node.deposits(txid).await).await?;
                self.report_deposits(txid, deposits, wait).await
            }
            None if wait => self.reminding(self.await_deposit(self.owner()?, Sats::ZERO)).await,
            None => {
                let account = self.owner()?;
                let deposits =
                    at_the_nodes_rate(async || self.node.account_deposits(account, LISTED).await).await?;
                let none = "This node knows no mined deposit of yours. If it did not give you the address, use `larkspur wallet announce TXID`.";
                let rows = if deposits.is_empty() { vec![("", none.into())] } else { rows(&deposits) };
                self.output.show(&deposits, &rows)
            }
        }
    }

    pub(super) async fn announce(
        &self,
        txid: Txid,
        vout: Option<u32>,
        max_fee: Option<Amount>,
        customer: Option<u32>,
        wait: bool,
    ) -> anyhow::Result<()> {
        let (account, max_fee) = (Bech32Key(self.owner()?), max_fee.map(|it| it.0));
        let payment = AnnounceDeposit { txid, account, vout, epoch: None, max_fee, customer };
        let deposits = at_the_nodes_rate(async || self.node.announce_deposit(payment).await).await?;
        self.report_deposits(txid, deposits, wait).await
    }

    async fn report_deposits(&self, txid: Txid, deposits: Vec<Deposit>, wait: bool) -> anyhow::Result<()> {
        if wait {
            return self.follow_deposits(txid).await;
        }
        let deposits = own(deposits, self.owner()?, txid)?;
        self.output.show(&deposits, &rows(&deposits))
    }

    /// Follows the newest deposit that is on its way, or else the next one that is mined. If that one is undone, or turns out to be
    /// dust, the search goes on.
    ///
    /// A payment does not say who made it. So this passes over any below `least`, and does not end while a larger one is on its way.
    /// A program is told of one payment in each run, so it waits for a larger one only after a payment below [`DUST`].
    pub(super) async fn await_deposit(&self, account: Key, mut least: Sats) -> anyhow::Result<()> {
        let (mut progress, mut first) = (Progress::new(), None::<FirstLook>);
        let (mut followed, mut largest) = (BTreeSet::new(), None);
        loop {
            let is_wanted = |it: &Deposit| size(it) >= least && !followed.contains(&it.txid);
            match self.awaited_deposit(account, &mut first, is_wanted).await {
                // Any stranger can send one of these.
                Ok(Some(it)) if is_held_up(&it) || is_dust(&it) => {
                    progress.show(Some(Some(it.txid)), summary(&it))
                }
                Ok(Some(Deposit { txid, .. })) => {
                    drop(progress);
                    if let Some(deposits) = self.until_stopped(txid, true).await? {
                        least =
                            deposits.iter().map(|it| size(it).saturating_add(Sats(1))).fold(least, Sats::max);
                        if self.output.json && least > DUST {
                            least = Sats::MAX;
                        }
                        followed.insert(txid);
                        if let Some((smaller, its)) = largest.replace((txid, deposits)) {
                            its.iter().for_each(|it| {
                                eprintln!("  a smaller payment, {smaller}, is {}", summary(it))
                            });
                        }
                    }
                    // It is new again if it comes back.
                    first.iter_mut().for_each(|it| _ = it.seen.remove(&txid));
                    progress = Progress::new();
                }
                Ok(None) if let Some((txid, deposits)) = largest.take() => {
                    drop(progress);
                    self.mention_others(account, txid).await;
                    return self.report_stopped(txid, deposits).await;
                }
                Ok(None) => progress.show(Some(None), "waiting for a payment to be mined".into()),
                Err(error) => progress.show(None, still_trying(error)?),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// One of them may be the owner's. Waiting for them would hide them from a script that runs the command once for each deposit.
    async fn mention_others(&self, account: Key, reported: Txid) {
        match at_the_nodes_rate(async || self.node.account_deposits(account, LISTED).await).await {
            Ok(deposits) => {
                for it in deposits.iter().filter(|it| it.txid != reported && !has_stopped(it) && !is_dust(it))
                {
                    eprintln!("  another payment, {}, is {}", it.txid, summary(it));
                }
            }
            Err(error) => eprintln!("  other payments may be on their way: {error}"),
        }
    }

    /// Looks once for a deposit that is on its way, or is new since the `first` look. Of new ones, it prefers one that is saved.
    async fn awaited_deposit(
        &self,
        account: Key,
        first: &mut Option<FirstLook>,
        is_wanted: impl Fn(&Deposit) -> bool,
    ) -> Result<Option<Deposit>, ClientError> {
        if first.is_none() {
            // Only a node that is up to date answers this. One that catches up would give a status too.
            self.node.account(account).await?;
        }
        let tip = self.node.seen().basalt;
        let then = first.as_ref().map_or(tip, |first| first.tip);
        let is_old = |it: &Deposit| was_buried(it, then, tip);
        let mut deposits = self.deposits_down_to(account, is_old).await?;
        let credited = if first.is_none() { self.credited_since_the_start(account).await? } else { None };
        let FirstLook { seen, .. } =
            first.get_or_insert_with(|| FirstLook { tip, seen: deposits.iter().map(|it| it.txid).collect() });
        if let Some(deposit) = credited.filter(&is_wanted) {
            return Ok(Some(deposit));
        }
        deposits.retain(is_wanted);
        let is_moving = |it: &&Deposit| {
            it.expected_seconds.is_some()
                || it.delay.is_some() && it.problem.is_none()
                || it.amount.is_some() && !has_stopped(it)
        };
        let is_new = |it: &&Deposit| !is_old(it) && !seen.contains(&it.txid);
        let new = deposits
            .iter()
            .filter(is_new)
            .min_by_key(|it| (it.state != DepositState::Saved, is_dust(it), is_held_up(it)));
        Ok(deposits.iter().filter(|it| !is_dust(it)).find(is_moving).or(new).cloned())
    }

    /// A deposit whose credit was not saved when the command began. The first look can come long after that, and the list does not
    /// say when a deposit was saved.
    async fn credited_since_the_start(&self, account: Key) -> Result<Option<Deposit>, ClientError> {
        let (mut newest, mut pages) =
            (None, Pages::starting_at(Some(self.saved_at_the_start().await?.next().0)));
        while let Some(blocks) =
            pages.next(async |from| self.node.blocks(PageQuery { from, limit: None }).await).await?
        {
            let credits = blocks.iter().flat_map(|block| &block.credited);
            newest = credits.rev().find(|it| it.account == account).map(|it| it.deposit.txid).or(newest);
        }
        let Some(txid) = newest else { return Ok(None) };
        let is_it = |it: &Deposit| it.txid == txid || it.spent_by == Some(txid);
        Ok(self.deposits_down_to(account, is_it).await?.into_iter().find(is_it))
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

    /// The account's newest deposits, to the end of the first page that has one which `is_old`.
    pub(super) async fn deposits_down_to(
        &self,
        account: Key,
        is_old: impl Fn(&Deposit) -> bool,
    ) -> Result<Vec<Deposit>, ClientError> {
        let (mut deposits, mut pages) = (Vec::new(), Pages::of_deposits());
        let read = async |from: Option<u64>| {
            let limit = Some(if from.is_some() { MAX_PAGE } else { LISTED });
            self.node.deposits_page(account, PageQuery { from, limit }).await
        };
        while let Some(page) = pages.next(&read).await? {
            let is_last = page.iter().any(&is_old);
            Deposit::add_page(&mut deposits, page);
            if is_last {
                break;
            }
        }
        Ok(deposits)
    }

    /// Waits until the account's deposits in `txid` are saved, and fails if one of them will not be.
    pub(super) async fn follow_deposits(&self, txid: Txid) -> anyhow::Result<()> {
        let deposits = self.until_stopped(txid, false).await?.unwrap_or_default();
        self.report_stopped(txid, deposits).await
    }

    /// The account's deposits in `txid`, once none of them moves. If the wallet chose that transaction itself, it leaves out dust, and
    /// gives `None` if nothing else is mined, since the owner's payment may then come under another txid.
    async fn until_stopped(&self, txid: Txid, is_a_guess: bool) -> anyhow::Result<Option<Vec<Deposit>>> {
        let (account, mut progress) = (self.owner()?, Progress::new());
        loop {
            match self.node.deposits(txid).await.and_then(|all| Ok(own(all, account, txid)?)) {
                Ok(mut deposits) => {
                    deposits
                        .retain(|it| !is_a_guess || !is_dust(it) && it.state != DepositState::Unconfirmed);
                    let Some(it) = deposits.iter().find(|it| !has_stopped(it)) else {
                        return Ok(Some(deposits).filter(|it| !it.is_empty()));
                    };
                    progress.show(Some((it.state, it.problem.as_ref().map(|it| it.cause))), summary(it));
                }
                Err(error) if is_a_guess && error.code() == Some(ErrorCode::NotFound) => return Ok(None),
                Err(error) => progress.show(None, still_trying(error)?),
            }
            tokio::time::sleep(POLL).await;
        }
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

/// An exchange pays many customers in one transaction, and anyone can hand the user a txid that pays someone else. A payment that
/// names no account is shown only if none names this one, since its sender must learn that it is lost.
fn own(mut deposits: Vec<Deposit>, account: Key, txid: Txid) -> Result<Vec<Deposit>, api::Error> {
    let own = Some(Bech32Key(account));
    let wanted = own.filter(|_| deposits.iter().any(|it| it.account == own));
    deposits.retain(|it| it.account == wanted);
    if deposits.is_empty() {
        let problem = format!("this node knows only deposits to other accounts in {txid}");
        let advice = "Check the transaction and --key. If another node gave you the address, use `larkspur wallet announce`.";
        return Err(advise(problem, advice));
    }
    Ok(deposits)
}

/// What it paid, as far as the node knows.
fn size(deposit: &Deposit) -> Sats {
    deposit.paid.or(deposit.amount).unwrap_or_default()
}

fn is_held_up(deposit: &Deposit) -> bool {
    deposit.state == DepositState::Received && deposit.problem.is_some()
}

/// A small payment that is not on its way to a credit. A larger one may be the owner's own mistake, which must end the wait.
fn is_dust(deposit: &Deposit) -> bool {
    use DepositState::{Confirming, Lost, NotForwarded, Received, Reclaimed};
    let has_failed = match deposit.state {
        NotForwarded | Reclaimed | Lost => true,
        Received | Confirming => {
            deposit.problem.as_ref().is_some_and(|it| it.cause != DepositCause::RepaysAdvance)
        }
        _ => false,
    };
    has_failed && deposit.paid.is_some_and(|paid| paid < DUST)
}

fn has_stopped(deposit: &Deposit) -> bool {
    use DepositState::{Lost, NotForwarded, Reclaimed, Saved};
    matches!(deposit.state, Saved | NotForwarded | Reclaimed | Lost)
}

/// A transaction takes a moment to reach the node's mempool, and a reorg can take it out of sight.
fn still_trying(error: ClientError) -> Result<String, ClientError> {
    if error.code() == Some(ErrorCode::NotFound) {
        return Ok("not in the node's mempool yet, unless it was replaced".into());
    }
    if !error.is_retryable() {
        return Err(error);
    }
    Ok(format!("still trying: {}", explain(&error.into()).message))
}

fn state(deposit: &Deposit) -> String {
    let depth = format!("with {} of {BURIED_DEPTH} confirmations", deposit.confirmations.min(BURIED_DEPTH));
    match deposit.state {
        DepositState::Unconfirmed => "in the mempool, waiting for a Basalt block".into(),
        DepositState::Received => "received, waiting to be forwarded to the vault".into(),
        DepositState::Confirming if deposit.problem.is_some() => "in the vault".into(),
        DepositState::Confirming => format!("in the vault, {depth}"),
        DepositState::Credited => "credited, waiting for the seal".into(),
        DepositState::Saved => "saved, and can no longer be undone".into(),
        DepositState::NotForwarded => "not forwarded, but still yours".into(),
        DepositState::Reclaimed => format!("reclaimed, {depth}"),
        DepositState::Lost => format!("lost, {depth}"),
    }
}

fn outlook(deposit: &Deposit) -> Option<(&'static str, String)> {
    Some(match (&deposit.problem, &deposit.delay) {
        (Some(problem), _) => ("problem", problem.message.clone()),
        (None, Some(delay)) => ("late because", delay.message.clone()),
        (None, None) => ("expected", format!("in about {}", roughly(deposit.expected_seconds? as f64))),
    })
}

fn summary(deposit: &Deposit) -> String {
    match (&deposit.problem, outlook(deposit)) {
        (Some(problem), _) => format!("{}, but {}. {}", state(deposit), problem.message, problem.what_to_do),
        (None, Some((label, text))) => format!("{}; {label} {text}", state(deposit)),
        (None, None) => state(deposit),
    }
}

fn rows(deposits: &[Deposit]) -> Vec<(&'static str, String)> {
    let of_one = |it: &Deposit| {
        let fee = it.paid.zip(it.amount).map(|(paid, amount)| Amount(paid.saturating_sub(amount)));
        let spender = match it.state {
            DepositState::Reclaimed => "reclaim",
            DepositState::Lost => "theft",
            _ => "forward",
        };
        [
            Some(("transaction", format!("{}, output {}", it.txid, it.vout))),
            it.customer.filter(|&it| it != vault::OWN_NUMBER).map(|it| ("customer", it.to_string())),
            Some(("state", state(it))),
            it.provisional.then(|| ("provisional", "other nodes may not know of it yet".into())),
            it.paid.map(|paid| ("paid", Amount(paid).to_string())),
            fee.map(|fee| ("fee", fee.to_string())),
            it.amount.filter(|_| fee.is_none()).map(|amount| ("credit", Amount(amount).to_string())),
            it.spent_by.map(|txid| (spender, txid.to_string())),
            outlook(it),
            it.problem.as_ref().map(|problem| ("what to do", problem.what_to_do.clone())),
        ]
    };
    let blocks = deposits.iter().map(|it| Vec::from_iter(of_one(it).into_iter().flatten()));
    Vec::from_iter(blocks).join(&("", String::new()))
}
