//! Taking back payments that were not forwarded. It needs nothing but the account's key.

mod addresses;
mod leads;
mod redeposit;
mod report;
mod scan;
mod vaults;

use std::collections::BTreeSet;

use anyhow::Context;
use api::{ErrorCode, MAX_PAGE, QuoteQuery};
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, TxOut, WPubkeyHash};
use books::basalt::Utxo;
use primitives::{BasaltHeight, FeeRate, Sats, SecretKey, VBytes, text};
use vault::{AddressTerms, DepositAddress, RECLAIM_AFTER_BLOCKS};

use self::leads::Leads;
pub(super) use self::redeposit::RedepositArgs;
use self::report::{Attempt, Outcome};
use self::scan::Scan;
use super::Wallet;
use super::span::Span;
use super::spend::{Consent, Payee, Spend, check_link, pays_the_vault};
use crate::amount::Amount;
use crate::output::advise;

/// A payment is dust if it cannot pay this rate for a reclaim to the cheapest kind of address.
const DUST_RATE: FeeRate = FeeRate::from_sat_per_kvb(1_000);

#[derive(clap::Args)]
pub(super) struct Args {
    /// The Basalt address that gets the money.
    address: String,
    #[command(flatten)]
    search: Search,
}

/// Which payments to look for, and what to pay for moving them.
#[derive(clap::Args)]
pub(super) struct Search {
    /// Read Basalt's blocks, from genesis or from this height, to find payments that the node does not know.
    #[arg(long, value_name = "HEIGHT", num_args = 0..=1, require_equals = true, default_missing_value = "0")]
    scan: Option<u32>,
    /// Basalt's present height, from a source that you trust. The scan fails if it ends below that. It is needed while no node
    /// is up to date, since nothing else shows whether your Basalt server lags.
    #[arg(long, value_name = "HEIGHT", requires = "scan")]
    through: Option<u32>,
    /// Look for the addresses of these customers, such as 1-5000, besides those that this wallet has shown.
    #[arg(long, value_name = "FIRST-LAST", requires = "scan")]
    customers: Option<Span>,
    /// Look only at the signer sets of these epochs, such as 30-45.
    #[arg(long, value_name = "FIRST-LAST", requires = "scan", conflicts_with = "without_node")]
    epochs: Option<Span>,
    /// Also look for addresses with this fee limit: one that is not a power of two, or for --customers any but 32768sat.
    #[arg(long, value_name = "AMOUNT", requires = "scan")]
    max_fee: Option<Amount>,
    /// The fee rate in sat/vB, from 0.1 up. The default is the Basalt server's estimate. To raise it, run the command again with a higher one.
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    fee_rate: Option<FeeRate>,
    #[command(flatten)]
    consent: Consent,
    /// Ask no Larkspur node, and look only for the addresses that `wallet deposit` has noted beside the key file. It needs
    /// --scan and --fee-rate.
    // It reclaims while every node is down; there is no gain to measure. It is off because it misses any address that this
    // machine did not note. Use it only when no node answers. See journal/bugs/59-reclaim-without-devices.md.
    #[arg(long, requires_all = ["scan", "fee_rate"])]
    without_node: bool,
}

fn parse_rate(typed: &str) -> Result<FeeRate, &'static str> {
    let typed = text::trim(typed).to_lowercase();
    let rate = typed
        .trim_end_matches("sat/vb")
        .trim_end()
        .parse::<f64>()
        .ok()
        .filter(|it| (0.1..=f64::from(u32::MAX)).contains(it));
    let rate = rate.ok_or("give a number of sat/vB, from 0.1 up, with a dot as its decimal point")?;
    Ok(FeeRate::from_sat_per_kvb((rate * 1_000.0).round() as u64))
}

impl Wallet {
    pub(super) async fn reclaim(&self, Args { address, search: args }: Args) -> anyhow::Result<()> {
        let (secret, to) = (self.secret()?, address.parse::<api::Recipient>()?);
        check_link(&to, None)?;
        Payee::Address(&to.script).check()?;
        let sender = Sender::new(secret, self.connect_to_basalt().await?, &args).await?;
        let mut leads = self.leads(sender.secret.key(), &sender.basalt, &args).await?;
        if let Some(problem) = leads.blind_spot(&args) {
            return Err(advise(problem, "Give --scan, or ask a node that keeps all blocks.").into());
        }
        self.rule_out_the_vault(&to.script, &leads, &args).await?;

        let Found { unspent, mut outcomes, scan } = sender.find(&args, &mut leads).await?;
        if leads.vaults.contains(&to.script) {
            return Err(pays_the_vault().into());
        }
        // Nothing may fail once a reclaim is sent, or the user would not be told of it.
        for (address, utxo) in &unspent {
            outcomes.push(Outcome::of(address, utxo, sender.send(address, utxo, &to.script, None).await));
        }
        report::report(self.output, &outcomes, leads.block_seconds, scan.as_ref())
    }

    /// Only a node that is up to date, or a scan from genesis, knows all the vault's addresses. Each of them is Taproot.
    async fn rule_out_the_vault(&self, to: &ScriptBuf, leads: &Leads, args: &Search) -> anyhow::Result<()> {
        if leads.vaults.contains(to) {
            return Err(pays_the_vault().into());
        }
        if to.is_p2tr() && leads.is_current {
            // The node also knows the address of winners that have yet to take office.
            let query = QuoteQuery { amount: to.minimal_non_dust().into(), address: api::address_of(to) };
            match super::with_retries(async || self.node.quote(&query).await).await {
                Err(error) if error.code() == Some(ErrorCode::RecipientIsVault) => {
                    return Err(pays_the_vault().into());
                }
                quote => _ = quote?,
            }
        } else if to.is_p2tr() && args.scan.map(BasaltHeight) > Some(leads.first_block) {
            let problem = "while no node is up to date, only a scan from genesis can show that this Taproot address is not the vault's";
            return Err(advise(
                problem,
                "Nothing was signed. Give --scan without a height, or another kind of address.",
            )
            .into());
        }
        Ok(())
    }
}

/// What a search has turned up.
struct Found {
    unspent: Vec<(DepositAddress, Utxo)>,
    /// The payments that the node knows and Basalt does not show yet.
    outcomes: Vec<Outcome>,
    scan: Option<Scan>,
}

/// Signs and broadcasts reclaims at one fee rate.
struct Sender {
    basalt: basalt_client::Client,
    secret: SecretKey,
    rate: FeeRate,
    market_rate: Option<FeeRate>,
    consent: Consent,
}

impl Sender {
    async fn new(secret: SecretKey, basalt: basalt_client::Client, args: &Search) -> anyhow::Result<Self> {
        // A Larkspur node could name a rate that burns the payment.
        let (rate, market_rate) = match (args.fee_rate, basalt.market_rate().await) {
            (chosen, Ok(market)) => (chosen.unwrap_or(market), Some(market)),
            (Some(chosen), Err(basalt_client::Error::NoEstimate(_))) => (chosen, None),
            (None, Err(error @ basalt_client::Error::NoEstimate(_))) => {
                return Err(advise(error, "Give --fee-rate.").into());
            }
            (_, Err(error)) => return Err(error).context("asking Basalt for the fee rate"),
        };
        Ok(Self { basalt, secret, rate, market_rate, consent: args.consent })
    }

    async fn find(&self, args: &Search, leads: &mut Leads) -> anyhow::Result<Found> {
        let tip = self.basalt.height().await.context("asking Basalt for its height")?;
        let mut payments = BTreeSet::from_iter(leads.known.iter().map(|it| OutPoint::new(it.txid, it.vout)));
        let scan = match args.scan {
            Some(from) if from > tip.0 => {
                let problem = format!(
                    "no block was read: the scan starts at height {from}, and your Basalt server ends at {}",
                    tip.0
                );
                return Err(advise(problem, "Give a lower height, or --scan without one.").into());
            }
            Some(from) => Some(
                Scan::run(&self.basalt, BasaltHeight(from), args.through.map(BasaltHeight), leads).await?,
            ),
            None => None,
        };
        payments.extend(scan.iter().flat_map(|it| &it.payments));

        let (mut unspent, mut outcomes) = (Vec::new(), Vec::new());
        for outpoints in Vec::from_iter(payments).chunks(MAX_PAGE) {
            unspent.extend(self.basalt.unspent(outpoints).await?);
        }
        // Any other payment that Basalt does not show is spent.
        for payment in leads.known.iter().filter(|it| it.basalt_height > Some(tip)) {
            let deposit = OutPoint::new(payment.txid, payment.vout);
            if unspent.iter().all(|(utxo, _)| utxo.outpoint != deposit) {
                let result =
                    Attempt::Refused { reason: "your Basalt server has not reached its block".into() };
                outcomes.push(Outcome {
                    deposit,
                    paid: payment.paid.unwrap_or_default(),
                    customer: payment.customer,
                    result,
                });
            }
        }
        let own = |(utxo, _): (Utxo, _)| Some((leads.addresses.get(&utxo.output.script_pubkey)?, utxo));
        Ok(Found { unspent: unspent.into_iter().filter_map(own).collect(), outcomes, scan })
    }

    /// `deposit` describes `to`, if that is a deposit address.
    async fn send(
        &self,
        address: &DepositAddress,
        utxo: &Utxo,
        to: &ScriptBuf,
        deposit: Option<&api::DepositAddress>,
    ) -> Attempt {
        let (basalt, paid) = (&self.basalt, Sats::from(utxo.output.value));
        let reclaim = |to: &ScriptBuf, fee| {
            let output = TxOut { value: paid.saturating_sub(fee).into(), script_pubkey: to.clone() };
            address.reclaim(&self.secret, utxo.outpoint, paid, output)
        };
        let fee_for =
            |to: &ScriptBuf, rate: FeeRate| rate.fee_for(VBytes(reclaim(to, Sats::ZERO).vsize() as u64));
        let can_pay =
            |to: &ScriptBuf, fee: Sats| paid.saturating_sub(fee) >= Sats::from(to.minimal_non_dust());
        let blocks_left = u32::from(RECLAIM_AFTER_BLOCKS).saturating_sub(utxo.confirmations);
        let fee = fee_for(to, self.rate);
        if blocks_left > 0 || !can_pay(to, fee) {
            let cheapest = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
            return match blocks_left {
                _ if !can_pay(&cheapest, fee_for(&cheapest, DUST_RATE)) => Attempt::Dust,
                0 => refused(basalt, utxo, format!("too little is left after a fee of {fee}")).await,
                _ => Attempt::TooEarly { blocks_left },
            };
        }
        let (amount, market_fee) = (paid.saturating_sub(fee), self.market_rate.map(|rate| fee_for(to, rate)));
        if let Some(&api::DepositAddress {
            account, max_fee, customer, fee: charge, good_for_seconds, ..
        }) = deposit
        {
            let limit = AddressTerms { account, max_fee, customer }.fee_limit(amount);
            if amount <= charge {
                let reason = format!(
                    "its forward would cost {charge}, which is all of it, so wait for lower fees or use `larkspur wallet reclaim`"
                );
                return refused(basalt, utxo, reason).await;
            }
            // It would lie at the new address, and could not be reclaimed from there for another week.
            if charge > limit {
                let reason =
                    format!("its forward would cost {charge}, and the new address allows only {limit}");
                return refused(basalt, utxo, reason).await;
            }
            if good_for_seconds == 0 {
                let reason =
                    "the node cannot promise a forward from the new address, as when seals have stopped";
                return refused(basalt, utxo, reason.into()).await;
            }
        }
        let spend =
            Spend { to: Payee::Address(to), amount, fee, max_fee: None, market_fee, funds: Some(paid) };
        if let Err(refusal) = spend.approve(self.consent) {
            return refused(basalt, utxo, format!("{}, which needs --allow-high-fee", refusal.message)).await;
        }
        let tx = reclaim(to, fee);
        match basalt.broadcast(&tx).await {
            Ok(()) => Attempt::Sent { txid: tx.compute_txid(), fee },
            Err(basalt_client::Error::Refused { message, .. }) => refused(basalt, utxo, message).await,
            Err(error) => Attempt::MaybeSent { txid: tx.compute_txid(), reason: error.to_string() },
        }
    }
}

/// An earlier run may have sent a reclaim after all.
async fn refused(basalt: &basalt_client::Client, utxo: &Utxo, reason: String) -> Attempt {
    match basalt.spenders(&[utxo.outpoint]).await.as_deref() {
        Ok(&[Some(txid)]) => {
            let stalled = basalt.stalled(&BTreeSet::from([txid])).await;
            Attempt::BeingSpent { txid, fee_to_beat: stalled.ok().and_then(|it| it.get(&txid).copied()) }
        }
        Ok(_) => Attempt::Refused { reason },
        Err(_) => Attempt::Refused {
            reason: format!("{reason}; Basalt did not say whether an earlier reclaim is waiting"),
        },
    }
}
