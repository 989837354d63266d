//! Checking every payment of a list against the node, before anything is signed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use api::{ErrorCode, MAX_PAGE};
use chain::Action;
use primitives::{Key, Sats};

use super::payment::Payment;
use super::problems::Problems;
use super::report::tally;
use super::review::List;
use crate::amount::Amount;
use crate::fate::{Use, asks_for, cancelled, old_use, taken_by};
use crate::progress::Progress;
use crate::records::Records;
use crate::spend::{Consent, Payee, Spend, check_funds, pays_the_vault};
use crate::{Wallet, with_retries};

/// The chain's fee and the market's. They depend only on the length of the script, or on whether the account exists.
type Prices = BTreeMap<(usize, Option<Key>), (Sats, Option<Sats>)>;

/// What the owner will pay in fees.
#[derive(Clone, Copy, Default, clap::Args)]
pub(super) struct Fees {
    /// The most that each withdrawal may be charged. The default is twice the present fee. To raise it, run the command again.
    #[arg(long, value_name = "AMOUNT")]
    pub(super) max_fee: Option<Amount>,
    #[command(flatten)]
    consent: Consent,
}

/// What to do with the rows of a list.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Pay(Fees),
    Cancel,
}

/// Such a row is no mistake to correct. The node cannot tell whether it was paid, or its reference names another payment.
fn used_long_ago(Payment { reference, .. }: &Payment) -> api::Error {
    let message = format!(
        "a block that this node has pruned has used the reference {reference}, so that row may well be paid"
    );
    let what_to_do = "This run has signed nothing. Give no row a new reference, and refund none. Run the same command with a node that keeps all blocks.";
    api::Error { what_to_do: what_to_do.into(), ..api::Error::new(ErrorCode::Pruned, message) }
}

impl Wallet {
    /// Finds which rows are paid already, prices the rest, and shows the owner the totals.
    pub(super) async fn plan(
        &self,
        records: &Records,
        list: List,
        purpose: Purpose,
    ) -> anyhow::Result<Vec<Payment>> {
        let mut payments =
            Vec::from_iter(list.rows.into_iter().map(|row| Payment::new(records.account.key, row)));
        let mut problems = self.survey(records, &mut payments).await?;
        if !list.is_exact {
            self.check_new_references(records, &payments, &mut problems).await?;
        }
        let (fees, label) = match purpose {
            Purpose::Pay(fees) => (fees, "to pay"),
            Purpose::Cancel => {
                payments = Vec::from_iter(payments.iter().map(|it| it.cancellation(records.account.key)));
                self.look_up(payments.iter_mut().filter(|it| it.is_open()).collect()).await?;
                self.note_old_cancellations(records, &mut payments).await?;
                (Fees::default(), "to cancel")
            }
        };
        self.rule_out_vaults(&payments, problems).await?;
        let (fee, max_fee) = self.price_all(&mut payments, fees).await?;

        let new = Vec::from_iter(payments.iter().filter(|it| it.needs_funds()));
        let amount = new.iter().map(|it| it.action.amount()).fold(Sats::ZERO, Sats::saturating_add);
        let funds = self.funds_for(records, &payments).await?;
        if !new.is_empty() {
            check_funds(amount.saturating_add(fee), funds)?;
        }
        eprintln!("the list   {}", tally(&payments));
        let by = if amount == Sats::ZERO { String::new() } else { format!("{}, by ", Amount(amount)) };
        eprintln!("{label:11}{by}{} of them", new.len());
        eprintln!("fees       {} now, and at most {}", Amount(fee), Amount(max_fee));
        eprintln!("available  {}", Amount(funds));
        if let Some(spender) = self.as_spender().await? {
            eprintln!("limit      {} is left of this spender's daily limit", Amount(spender.available));
        }
        Ok(payments)
    }

    pub(super) async fn funds_for(&self, records: &Records, payments: &[Payment]) -> anyhow::Result<Sats> {
        let own = BTreeSet::from_iter(payments.iter().map(|it| it.reference.key(records.account.key)));
        self.funds(records, |it, _| own.contains(&it.key(records.account.key))).await
    }

    /// Learns where each payment stands. Returns the rows whose reference names some other payment.
    pub(super) async fn survey(
        &self,
        records: &Records,
        payments: &mut [Payment],
    ) -> anyhow::Result<Problems> {
        let count = payments.len();
        let (mut problems, mut progress) = (Problems::default(), Progress::new());
        let prunes = self.first_status().await?.pruned.is_some();
        for (index, batch) in payments.chunks_mut(MAX_PAGE).enumerate() {
            progress.live(format!("checked {} of {count} payments", index * MAX_PAGE));
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let used = self.are_used(records, &references).await?;
            let made =
                batch.iter_mut().zip(&used).filter_map(|(payment, &is_used)| is_used.then_some(payment));
            self.look_up(made.collect()).await?;
            let lost = batch.iter_mut().zip(&used).filter(|(it, is_used)| **is_used && it.status.is_none());
            self.note_cancelled(records, lost.map(|(payment, _)| payment).collect()).await?;
            let is_unknown =
                |it: &Payment| it.status.is_none() && !it.refusal.as_ref().is_some_and(|it| it.cancelled);
            for (payment, is_used) in batch.iter_mut().zip(used).filter(|(it, _)| is_unknown(it)) {
                if !is_used
                    && records.with_reference(&payment.reference).all(|it| it.request.id() == payment.id)
                {
                    payment.is_new = !records.holds(&payment.reference);
                    continue;
                }
                if problems.are_enough() && !prunes {
                    let why = "is used by another request, so it may name another payment too";
                    problems.add(payment.line, format!("the reference {} {why}", payment.reference));
                } else if let Some(conflict) = self.meet_rival(records, payment).await? {
                    if conflict.code == ErrorCode::ReferenceUsed {
                        return Err(used_long_ago(payment).into());
                    }
                    problems.add(payment.line, conflict.message);
                }
            }
        }
        drop(progress);
        self.note_old_cancellations(records, payments).await?;
        // A row that was signed with a nonce is sent with it again.
        for payment in payments.iter().filter(|it| it.is_open()) {
            let Some(numbered) = payment.signed.as_ref().filter(|it| it.nonce().is_some()) else { continue };
            self.rule_out_rivals(records, numbered).await?;
            if payment.is_held_up() && numbered.action.max_fee() < payment.action.max_fee() {
                let Payment { reference, id, .. } = payment;
                let why = format!(
                    "{reference} waits with a nonce and a lower fee, which only `larkspur wallet reprice {id}` can raise"
                );
                problems.add(payment.line, why);
            }
        }
        Ok(problems)
    }

    /// Finds in one call those whose references are cancelled, since a thief can cancel a whole list.
    async fn note_cancelled(&self, records: &Records, mut payments: Vec<&mut Payment>) -> anyhow::Result<()> {
        payments.retain(|it| it.action != Action::Cancel);
        let ids = payments.iter().map(|it| Action::Cancel.named_id(records.account.key, &it.reference));
        for (status, payment) in self.statuses(ids).await?.0.into_iter().zip(payments) {
            if status.is_some_and(|it| it.is_saved()) {
                payment.refusal = Some(cancelled(&payment.reference, true));
            }
        }
        Ok(())
    }

    /// Ends the cancellations whose references a pruned block has used. The node would take them again, and never show them.
    async fn note_old_cancellations(
        &self,
        records: &Records,
        payments: &mut [Payment],
    ) -> anyhow::Result<()> {
        if self.first_status().await?.pruned.is_none() {
            return Ok(());
        }
        let unknown = payments
            .iter_mut()
            .filter(|it| it.action == Action::Cancel && it.is_open() && it.status.is_none());
        for batch in Vec::from_iter(unknown).chunks_mut(MAX_PAGE) {
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let used = self.are_used(records, &references).await?;
            for (payment, _) in batch.iter_mut().zip(used).filter(|(_, is_used)| *is_used) {
                if let Err(error) = self.request_with(records.account.key, &payment.reference).await {
                    payment.refusal = Some(old_use(&error).ok_or(error)?);
                }
            }
        }
        Ok(())
    }

    /// Settles a payment whose reference has gone to a request with another id. That may be the same payment under a nonce, its
    /// cancellation, or a thief's payment. If it is none of those, the result says so.
    pub(super) async fn meet_rival(
        &self,
        records: &Records,
        payment: &mut Payment,
    ) -> anyhow::Result<Option<api::Error>> {
        if payment.action == Action::Cancel {
            return Ok(None);
        }
        let used = self.use_of(records, &payment.reference).await;
        if let Some(old) = used.as_ref().err().and_then(old_use) {
            return Ok(Some(old));
        }
        match used? {
            Use::Open(same) if same.id() == payment.id => {}
            Use::Made(same) | Use::Open(same) if asks_for(&same, &payment.action) => {
                (payment.id, payment.signed, payment.refusal) = (same.id(), Some(same), None);
                self.look_up(vec![payment]).await?;
            }
            Use::Made(other) | Use::Open(other) if other.action == Action::Cancel => {
                payment.refusal = Some(taken_by(&other))
            }
            Use::Made(other) if let Some(refusal) = self.taken_by_a_revoked_key(&other).await? => {
                // Only a payment that is saved frees the row for a new reference.
                (payment.is_taken, payment.status) = (refusal.is_final, None);
                payment.refusal = Some(refusal);
            }
            Use::Made(other) | Use::Open(other) => return Ok(Some(taken_by(&other))),
            Use::Cancelled(error) => payment.refusal = Some(error),
            Use::Unused => {}
        }
        Ok(None)
    }

    pub(super) async fn look_up(&self, mut payments: Vec<&mut Payment>) -> anyhow::Result<()> {
        for batch in payments.chunks_mut(MAX_PAGE) {
            // If the node has pruned a row's block, that row's reference shows it.
            let (statuses, _) = self.statuses(batch.iter().map(|it| it.id)).await?;
            for (payment, status) in batch.iter_mut().zip(statuses) {
                payment.note(status);
            }
        }
        Ok(())
    }

    /// It fails if it finds one, or there are `problems` already.
    async fn rule_out_vaults(&self, payments: &[Payment], mut problems: Problems) -> anyhow::Result<()> {
        let taproot = Vec::from_iter(payments.iter().filter_map(|it| match &it.action {
            Action::Withdraw { script, .. } if it.needs_funds() && script.is_p2tr() => {
                Some((it.line, script))
            }
            _ => None,
        }));
        if !taproot.is_empty() {
            let sets = with_retries(async || self.node.working_committees().await).await?;
            let vaults = BTreeSet::from_iter(sets.into_iter().map(|it| it.script));
            for (line, _) in taproot.into_iter().filter(|(_, script)| vaults.contains(*script)) {
                problems.add(line, pays_the_vault().message);
            }
        }
        Ok(problems.into_result()?)
    }

    /// Sets each open withdrawal's maximum fee. Returns what those that need funds cost now, and the most that they can.
    async fn price_all(&self, payments: &mut [Payment], fees: Fees) -> anyhow::Result<(Sats, Sats)> {
        let (mut prices, mut offers, mut problems) = (Prices::new(), BTreeMap::new(), Problems::default());
        let (mut now, mut at_most) = (Sats::ZERO, Sats::ZERO);
        for payment in payments.iter_mut().filter(|it| it.is_open()) {
            let (fee, market_fee) = self.price_once(&mut prices, &payment.action).await?;
            let offer = match &payment.action {
                Action::Withdraw { script, amount, .. } => match offers.entry(script.len()) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(unknown) => {
                        *unknown.insert(self.max_fee(fees.max_fee, *amount, script).await?)
                    }
                },
                _ => fee,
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

    /// What the signed payments that need funds take from the account at the present prices.
    pub(super) async fn cost_of(&self, payments: &[Payment]) -> anyhow::Result<Sats> {
        let (mut prices, mut cost) = (Prices::new(), Sats::ZERO);
        for Payment { action, .. } in payments.iter().filter(|it| it.needs_funds()) {
            let (fee, _) = self.price_once(&mut prices, action).await?;
            cost =
                cost.saturating_add(action.amount()).saturating_add(fee.min(action.max_fee().unwrap_or(fee)));
        }
        Ok(cost)
    }

    async fn price_once(&self, prices: &mut Prices, action: &Action) -> anyhow::Result<(Sats, Option<Sats>)> {
        let kind = match Payee::of(action) {
            Payee::Address(script) => (script.len(), None),
            Payee::Account(key) => (0, Some(key)),
            Payee::Reserve | Payee::Nobody => (0, None),
        };
        Ok(match prices.entry(kind) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let Spend { fee, market_fee, .. } = self.price(action).await?;
                *unknown.insert((fee, market_fee))
            }
        })
    }
}
