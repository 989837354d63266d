//! Shows where deposits are.

use api::{
    AnnounceDeposit, ClientError, Deposit, DepositState, DepositsQuery, ErrorCode, MAX_PAGE, PageQuery,
};
use bitcoin::Txid;
use chain::BURIED_DEPTH;
use primitives::{Bech32Key, Key};

use crate::amount::Amount;
use crate::output::{advise, roughly};
use crate::pages::Pages;
use crate::{Wallet, names};

/// How many of an account's newest deposits are read.
const LISTED: usize = 20;

#[derive(clap::Args)]
pub(super) struct Args {
    /// Only those of this Basalt transaction, which need not be mined yet.
    #[arg(value_parser = names::txid, group = "which")]
    txid: Option<Txid>,
    /// In place of a transaction, wait for the next payment of exactly this much to your own address.
    #[arg(long, value_name = "AMOUNT", group = "which", requires = "wait")]
    amount: Option<Amount>,
    /// Follow it until it is saved. It needs a transaction or --amount, since any stranger can pay your address.
    #[arg(long, requires = "which")]
    wait: bool,
    /// Only those of your customer with this number.
    #[arg(long, value_name = "N", conflicts_with_all = ["which", "address"])]
    customer: Option<u32>,
    /// Only those to this deposit address of yours.
    #[arg(long, conflicts_with = "which")]
    address: Option<String>,
}

impl Wallet {
    /// Shows the deposits of one transaction, or else the account's newest.
    pub(super) async fn deposits(
        &self,
        Args { txid, amount, wait, customer, address }: Args,
    ) -> anyhow::Result<()> {
        if let Some(Amount(amount)) = amount {
            return self.reminding(self.await_deposit(self.owner()?, amount)).await;
        }
        self.remind().await;
        match txid {
            Some(txid) => {
                let deposits = self.node.deposits(txid).await?;
                self.report_deposits(txid, deposits, wait).await
            }
            None => {
                let account = self.owner()?;
                let query = DepositsQuery { customer, address, ..DepositsQuery::default() };
                let deposits = self.node.listed_deposits(account, query, LISTED).await?;
                let none = "This node knows no mined deposit of yours. If it did not give you the address, use `larkspur wallet announce TXID`.";
                if let Some(pruned) = self.first_status().await?.pruned.filter(|_| deposits.len() < LISTED) {
                    eprintln!(
                        "warning: this node prunes, and lists no deposit from {} or before",
                        pruned.basalt_height
                    );
                }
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
        let deposits = self.node.announce_deposit(payment).await?;
        self.report_deposits(txid, deposits, wait).await
    }

    async fn report_deposits(&self, txid: Txid, deposits: Vec<Deposit>, wait: bool) -> anyhow::Result<()> {
        if wait {
            return self.follow_deposits(txid).await;
        }
        let deposits = own(deposits, self.owner()?, txid)?;
        self.output.show(&deposits, &rows(&deposits))
    }

    /// The account's newest deposits, to the end of the first page that has one which `is_old`.
    pub(super) async fn deposits_down_to(
        &self,
        account: Key,
        is_old: impl Fn(&Deposit) -> bool,
    ) -> Result<Vec<Deposit>, ClientError> {
        Ok(self.deposits_and_gap(account, is_old).await?.0)
    }

    /// The same, and the node's words if it has refused to list older ones.
    pub(super) async fn deposits_and_gap(
        &self,
        account: Key,
        is_old: impl Fn(&Deposit) -> bool,
    ) -> Result<(Vec<Deposit>, Option<String>), ClientError> {
        let (mut deposits, mut pages, gap) = (Vec::new(), Pages::of_deposits(), std::sync::OnceLock::new());
        let read = async |from: Option<u64>| {
            let limit = Some(if from.is_some() { MAX_PAGE } else { LISTED });
            match self.node.deposits_page(account, PageQuery { from, limit }).await {
                // It has listed all that it keeps.
                Err(ClientError::Api(error)) if from.is_some() && error.code == ErrorCode::Pruned => {
                    gap.get_or_init(|| error.message);
                    Ok(api::Page { items: Vec::new(), next: None })
                }
                page => page,
            }
        };
        while let Some(page) = pages.next(&read).await? {
            let is_last = page.iter().any(&is_old);
            Deposit::add_page(&mut deposits, page);
            if is_last {
                break;
            }
        }
        Ok((deposits, gap.into_inner()))
    }
}

/// An exchange pays many customers in one transaction, and anyone can hand the user a txid that pays someone else. A payment that
/// names no account is shown only if none names this one, since its sender must learn that it is lost.
pub(super) fn own(mut deposits: Vec<Deposit>, account: Key, txid: Txid) -> Result<Vec<Deposit>, api::Error> {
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

pub(super) fn state(deposit: &Deposit) -> String {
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

pub(super) fn summary(deposit: &Deposit) -> String {
    match (&deposit.problem, outlook(deposit)) {
        (Some(problem), _) => format!("{}, but {}. {}", state(deposit), problem.message, problem.what_to_do),
        (None, Some((label, text))) => format!("{}; {label} {text}", state(deposit)),
        (None, None) => state(deposit),
    }
}

pub(super) fn rows(deposits: &[Deposit]) -> Vec<(&'static str, String)> {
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
            it.provisional
                .then(|| ("provisional", "this is one node's view, and others may not share it".into())),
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
