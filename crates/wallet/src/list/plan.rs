//! Learning where each row of a list stands, and having the open ones [checked](crate::checkout).

use std::collections::BTreeSet;

use api::{ErrorCode, MAX_PAGE};
use chain::Action;
use primitives::Sats;

use super::payment::Payment;
use super::references::check_new_references;
use super::report::tally;
use super::review::List;
use crate::Wallet;
use crate::amount::Amount;
use crate::checkout::{Bill, Fees, Source};
use crate::fate::{Use, asks_for, cancelled, old_use, taken_by, will_be_cancelled};
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::Records;

/// What to do with the rows of a list.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Pay(Fees),
    Cancel,
}

/// Such a row is no mistake to correct. The node cannot tell whether it was paid, or its reference names another payment.
fn used_long_ago(Payment { reference, .. }: &Payment) -> api::Error {
    let message = format!(
        "a block that this node has pruned has used the reference {reference}, so that row may well be paid. Give no row a new reference for that, and refund none. Ask a node that keeps all blocks"
    );
    let what_to_do = "Give it no new reference, and do not refund it. Ask a node that keeps all blocks.";
    api::Error { what_to_do: what_to_do.into(), ..api::Error::new(ErrorCode::Pruned, message) }
}

pub(super) fn references_of(payments: &[Payment]) -> BTreeSet<String> {
    payments.iter().map(|it| it.reference.to_string()).collect()
}

impl Wallet {
    /// Finds which rows are paid already, prices the rest, and shows the owner the totals.
    pub(super) async fn plan(
        &self,
        records: &Records,
        list: List,
        purpose: Purpose,
    ) -> anyhow::Result<Vec<Payment>> {
        let List { rows, source, moved, .. } = list;
        let mut payments = Vec::from_iter(rows.into_iter().map(|row| Payment::new(records.account.key, row)));
        let mut problems = self.survey(records, &mut payments).await?;
        check_new_references(&payments, source != Source::File, &moved, &mut problems);
        let (fees, label) = match purpose {
            Purpose::Pay(fees) => (fees, "to pay"),
            Purpose::Cancel => {
                payments = Vec::from_iter(payments.iter().map(|it| it.cancellation(records.account.key)));
                self.look_up(payments.iter_mut().filter(|it| it.is_open()).collect()).await?;
                self.note_old_cancellations(records, &mut payments).await?;
                (Fees::default(), "to cancel")
            }
        };
        let rows = Vec::from_iter(payments.iter().filter(|it| it.is_open()).map(Payment::row));
        let Bill { rows, fees, most_fees, funds } =
            self.check(records, &rows, (source, &references_of(&payments)), fees, problems).await?;
        for (payment, row) in payments.iter_mut().filter(|it| it.is_open()).zip(rows) {
            match row {
                Ok(checked) => payment.checked = Some(checked),
                Err(refusal) => payment.refusal = Some(refusal),
            }
        }

        let new = Vec::from_iter(payments.iter().filter(|it| it.needs_funds()));
        let amount = new.iter().map(|it| it.action.amount()).fold(Sats::ZERO, Sats::saturating_add);
        eprintln!("the list   {}", tally(&payments));
        let by = if amount == Sats::ZERO { String::new() } else { format!("{}, by ", Amount(amount)) };
        eprintln!("{label:11}{by}{} of them", new.len());
        eprintln!("fees       {} now, and at most {}", Amount(fees), Amount(most_fees));
        if let Some(funds) = funds {
            eprintln!("available  {}", Amount(funds));
        }
        if let Some(spender) = self.as_spender().await? {
            eprintln!("limit      {} is left of this spender's daily limit", Amount(spender.available));
        }
        Ok(payments)
    }

    /// For when another command has signed something while the owner was asked. The fee limits stay those that were shown.
    pub(super) async fn check_again(
        &self,
        records: &Records,
        payments: &mut [Payment],
        fees: Fees,
    ) -> anyhow::Result<()> {
        let problems = self.survey(records, payments).await?;
        let is_due = |it: &Payment| it.is_open() && it.checked.is_some();
        let rows = Vec::from_iter(payments.iter().filter(|it| is_due(it)).map(Payment::row));
        let bill =
            self.check(records, &rows, (Source::File, &references_of(payments)), fees, problems).await?;
        for (payment, row) in payments.iter_mut().filter(|it| is_due(it)).zip(bill.rows) {
            if let Err(refusal) = row {
                (payment.checked, payment.refusal) = (None, Some(refusal));
            }
        }
        Ok(())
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
            for (payment, _) in
                batch.iter_mut().zip(&used).filter(|it| !it.1 && it.0.action != Action::Cancel)
            {
                let id = Action::Cancel.named_id(records.account.key, &payment.reference);
                if records.valid(id).is_some() {
                    payment.refusal = Some(will_be_cancelled(&payment.reference, id));
                }
            }
            let is_unknown =
                |it: &Payment| it.status.is_none() && it.refusal.as_ref().is_none_or(|it| it.retryable);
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
                        payment.refusal = Some(used_long_ago(payment));
                    } else {
                        problems.add(payment.line, conflict.message);
                    }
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

    /// Finds in one call those whose references are cancelled or about to be, since a thief can cancel a whole list.
    async fn note_cancelled(&self, records: &Records, mut payments: Vec<&mut Payment>) -> anyhow::Result<()> {
        payments.retain(|it| it.action != Action::Cancel);
        let ids = payments.iter().map(|it| Action::Cancel.named_id(records.account.key, &it.reference));
        for (status, payment) in self.statuses(ids).await?.0.into_iter().zip(payments) {
            match status {
                Some(it) if it.is_saved() => payment.refusal = Some(cancelled(&payment.reference, true)),
                Some(it) if it.waiting.is_none() => {
                    payment.refusal = Some(will_be_cancelled(&payment.reference, it.id))
                }
                _ => {}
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
}
