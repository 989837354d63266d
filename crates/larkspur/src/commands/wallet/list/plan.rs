//! Checking every payment of a list against the node, before anything is signed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use api::MAX_PAGE;
use chain::{Action, Reference};
use primitives::Sats;

use super::payment::Payment;
use super::problems::Problems;
use super::report::tally;
use super::sheet::Row;
use crate::amount::Amount;
use crate::commands::wallet::fate::{Records, Use, asks_for, taken_by};
use crate::commands::wallet::progress::Progress;
use crate::commands::wallet::spend::{Consent, Payee, Spend, check_funds, pays_the_vault};
use crate::commands::wallet::{Wallet, with_retries};

/// The most digits to which a reference is taken to be padded with zeros.
const PADDED_DIGITS: usize = 20;

/// What the owner will pay in fees.
#[derive(Clone, Copy, clap::Args)]
pub(super) struct Fees {
    /// The most that each withdrawal may be charged. The default is twice the present fee. To raise it, run the command again.
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<Amount>,
    #[command(flatten)]
    consent: Consent,
}

impl Wallet {
    /// Finds which rows are paid already, prices the rest, and shows the owner the totals.
    pub(super) async fn plan(&self, rows: Vec<Row>, fees: Fees) -> anyhow::Result<Vec<Payment>> {
        // The balance is read first, or the requests of a second run at the same time would count twice against it.
        let records = self.records().await?;
        let mut payments = Vec::from_iter(rows.into_iter().map(|row| Payment::new(records.account.key, row)));
        self.survey(&records, &mut payments).await?;
        self.rule_out_lost_zeros(&records, &payments).await?;
        self.rule_out_vaults(&payments).await?;
        let (fee, max_fee) = self.price_all(&mut payments, fees).await?;

        let new = Vec::from_iter(payments.iter().filter(|it| it.needs_funds()));
        let amount = new.iter().map(|it| it.action.amount()).fold(Sats::ZERO, Sats::saturating_add);
        let own = BTreeSet::from_iter(payments.iter().map(|it| it.reference.key(records.account.key)));
        let funds = self.funds(&records, |it, _| own.contains(&it.key(records.account.key))).await?;
        if !new.is_empty() {
            check_funds(amount.saturating_add(fee), funds)?;
        }
        eprintln!("the list   {}", tally(&payments));
        eprintln!("to pay     {}, by {} of them", Amount(amount), new.len());
        eprintln!("fees       {} now, and at most {}", Amount(fee), Amount(max_fee));
        eprintln!("available  {}", Amount(funds));
        Ok(payments)
    }

    /// Learns where each payment stands. It fails if a reference names some other payment.
    pub(super) async fn survey(&self, records: &Records, payments: &mut [Payment]) -> anyhow::Result<()> {
        let count = payments.len();
        let (mut problems, mut progress) = (Problems::default(), Progress::new());
        for (index, batch) in payments.chunks_mut(MAX_PAGE).enumerate() {
            progress.live(format!("checked {} of {count} payments", index * MAX_PAGE));
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let used = with_retries(async || {
                self.node.used_references(records.account.key, references.clone()).await
            })
            .await?;
            let made =
                batch.iter_mut().zip(&used).filter_map(|(payment, &is_used)| is_used.then_some(payment));
            self.look_up(made.collect()).await?;
            for (payment, is_used) in batch.iter_mut().zip(used).filter(|(it, _)| it.status.is_none()) {
                if !problems.are_enough()
                    && (is_used || self.has_signed_another(records, &payment.reference, payment.id).await?)
                    && let Some(conflict) = self.meet_rival(records, payment).await?
                {
                    problems.add(payment.line, conflict.message);
                }
            }
        }
        Ok(problems.into_result()?)
    }

    /// Settles a payment whose reference has gone to a request with another id. That may be the same payment under a nonce, or its
    /// cancellation. If it is neither, the result says so.
    pub(super) async fn meet_rival(
        &self,
        records: &Records,
        payment: &mut Payment,
    ) -> anyhow::Result<Option<api::Error>> {
        if payment.action == Action::Cancel {
            return Ok(None);
        }
        match self.use_of(records, &payment.reference, None).await? {
            Use::Open(same) if same.id() == payment.id => {}
            Use::Made(same) | Use::Open(same) if asks_for(&same, &payment.action) => {
                (payment.id, payment.signed, payment.refusal) = (same.id(), Some(same), None);
                self.look_up(vec![payment]).await?;
            }
            Use::Made(other) | Use::Open(other) if other.action == Action::Cancel => {
                payment.refusal = Some(taken_by(&other))
            }
            Use::Made(other) | Use::Open(other) => return Ok(Some(taken_by(&other))),
            Use::Cancelled(error) => payment.refusal = Some(error),
            Use::Unused => {}
        }
        Ok(None)
    }

    pub(super) async fn look_up(&self, mut payments: Vec<&mut Payment>) -> anyhow::Result<()> {
        for batch in payments.chunks_mut(MAX_PAGE) {
            let ids = Vec::from_iter(batch.iter().map(|it| it.id));
            let statuses = with_retries(async || self.node.requests(ids.clone()).await).await?;
            for (payment, status) in batch.iter_mut().zip(statuses) {
                payment.is_sent = status.as_ref().is_some_and(|it| payment.is_sent || it.waiting.is_none());
                payment.status = status;
            }
        }
        Ok(())
    }

    /// A spreadsheet saves `007` as `7`, which the chain would pay again. It does so to a whole column, so one call's worth of rows
    /// that are spread over the list is enough to show it.
    async fn rule_out_lost_zeros(&self, records: &Records, payments: &[Payment]) -> anyhow::Result<()> {
        let is_new = |it: &&Payment| it.is_open() && it.status.is_none();
        let numbers = Vec::from_iter(
            payments.iter().filter(is_new).filter(|it| paddings(&it.reference).next().is_some()),
        );
        let Some((&last, others)) = numbers.split_last() else { return Ok(()) };
        let step = others.len().div_ceil(MAX_PAGE / PADDED_DIGITS - 1).max(1);
        let sample = others.iter().copied().step_by(step).chain([last]);
        let twins = Vec::from_iter(sample.flat_map(|it| paddings(&it.reference).map(move |twin| (it, twin))));
        let references = Vec::from_iter(twins.iter().map(|(_, twin)| twin.clone()));
        let used =
            with_retries(async || self.node.used_references(records.account.key, references.clone()).await)
                .await?;
        let mut problems = Problems::default();
        for ((Payment { line, reference, action, .. }, twin), is_used) in twins.into_iter().zip(used) {
            if is_used
                && !problems.are_enough()
                && let Use::Made(made) | Use::Open(made) = self.use_of(records, &twin, None).await?
                && asks_for(&made, action)
            {
                let why = "a spreadsheet drops leading zeros unless the column is text";
                problems.add(
                    *line,
                    format!("the reference is {reference}, and the same payment was made as {twin}; {why}"),
                );
            }
        }
        Ok(problems.into_result()?)
    }

    async fn rule_out_vaults(&self, payments: &[Payment]) -> anyhow::Result<()> {
        let taproot = Vec::from_iter(payments.iter().filter_map(|it| match &it.action {
            Action::Withdraw { script, .. } if it.needs_funds() && script.is_p2tr() => {
                Some((it.line, script))
            }
            _ => None,
        }));
        let mut problems = Problems::default();
        if !taproot.is_empty() {
            let sets = with_retries(async || self.node.committees().await).await?;
            let vaults = BTreeSet::from_iter(sets.into_iter().map(|it| it.script));
            for (line, _) in taproot.into_iter().filter(|(_, script)| vaults.contains(*script)) {
                problems.add(line, pays_the_vault().message);
            }
        }
        Ok(problems.into_result()?)
    }

    /// Sets each open withdrawal's maximum fee. Returns what those that need funds cost now, and the most that they can.
    async fn price_all(&self, payments: &mut [Payment], fees: Fees) -> anyhow::Result<(Sats, Sats)> {
        let (mut prices, mut problems) = (BTreeMap::new(), Problems::default());
        let (mut now, mut at_most) = (Sats::ZERO, Sats::ZERO);
        for payment in payments.iter_mut().filter(|it| it.is_open()) {
            // A fee depends only on the length of the script, or on whether the account exists.
            let kind = match Payee::of(&payment.action) {
                Payee::Address(script) => (script.len(), None),
                Payee::Account(key) => (0, Some(key)),
                Payee::Reserve | Payee::Nobody => (0, None),
            };
            let (fee, market_fee, offer) = match prices.entry(kind) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(unknown) => {
                    let Spend { fee, market_fee, .. } = self.price(&payment.action).await?;
                    let offer = match &payment.action {
                        Action::Withdraw { script, amount, .. } => {
                            self.max_fee(fees.max_fee, *amount, script).await?
                        }
                        _ => fee,
                    };
                    *unknown.insert((fee, market_fee, offer))
                }
            };
            if let Action::Withdraw { max_fee, .. } = &mut payment.action {
                *max_fee = offer;
            }
            if let Err(refusal) =
                (Spend { market_fee, ..Spend::of(&payment.action, fee) }).check(fees.consent)
            {
                problems.add(payment.line, format!("{}, which needs --allow-high-fee", refusal.message));
            }
            if payment.needs_funds() {
                (now, at_most) = (now.saturating_add(fee.min(offer)), at_most.saturating_add(offer));
            }
        }
        problems.into_result()?;
        Ok((now, at_most))
    }
}

/// If `reference` is a number, the same with each other count of leading zeros.
fn paddings(reference: &Reference) -> impl Iterator<Item = Reference> {
    let text = reference.to_string();
    let number = text.parse::<u64>().ok().filter(|_| text.bytes().all(|it| it.is_ascii_digit()));
    let widths = number
        .into_iter()
        .flat_map(|it| (it.to_string().len()..=PADDED_DIGITS).map(move |width| format!("{it:0width$}")));
    widths.filter(move |it| *it != text).filter_map(|it| it.parse().ok())
}
