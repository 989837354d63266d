//! The promises about withdrawals: paid exactly once, in order, and as the client was told.

use std::collections::BTreeMap;

use bitcoin::TxOut;

use crate::{Audit, Promise, Records, Withdrawal, references};

/// Whatever leaves the vault is a withdrawal at depth 12, and each of those leaves once. Identical withdrawals
/// cannot be told apart on Basalt, so they are counted. No account uses a reference twice, and no spender exceeds its authority.
pub fn exactly_once(audit: &Audit, records: &Records) -> Promise {
    let mut owed = BTreeMap::<&TxOut, usize>::new();
    for withdrawal in audit.withdrawals.iter().filter(|withdrawal| withdrawal.is_deep) {
        *owed.entry(&withdrawal.output).or_default() += 1;
    }
    let strangers = audit.queue.iter().enumerate().filter(|(_, place)| place.is_none());
    let mut breaches: Vec<_> = strangers
        .map(|(seq, _)| format!("withdrawal {seq} is a repeat, or one that no client asked for"))
        .collect();
    breaches.extend(references::breaches(&records.larkspur, &audit.rules));
    breaches.extend(audit.charges.unauthorized.iter().cloned());
    for payment in &audit.history.payments {
        match owed.get_mut(&payment.output) {
            Some(count @ 1..) => *count -= 1,
            known => {
                let what =
                    if known.is_some() { "more often than it was withdrawn" } else { "which nobody is owed" };
                let txid = audit.history.spends.get(payment.spend).map(|spend| spend.txid.to_string());
                breaches.push(format!(
                    "{} pays {}, {what}",
                    txid.unwrap_or_default(),
                    describe(&payment.output)
                ));
            }
        }
    }
    let is_refused = |withdrawal: &&Withdrawal| {
        records.submitted.get(&withdrawal.event).is_some_and(|asked| asked.refused.is_some())
    };
    let refused = audit.withdrawals.iter().filter(is_refused).count();
    let never_deep =
        audit.withdrawals.iter().filter(|withdrawal| !withdrawal.is_deep && !is_refused(withdrawal)).count();
    let unpaid: usize = owed.values().sum();
    let leftover = format!("{unpaid} at depth 12 are unpaid, and {never_deep} never got there");
    let (payments, asked) = (audit.history.payments.len(), audit.withdrawals.len());
    Promise::new(
        "exactly_once",
        format!("{payments} payments for {asked} withdrawals, {refused} of them refused"),
        breaches,
    )
    .with_leftover((unpaid + never_deep > 0).then_some(leftover), records)
}

/// The nth output that leaves the vault pays the nth withdrawal that Larkspur recorded.
pub fn in_order(audit: &Audit) -> Promise {
    let breaches = audit.history.payments.iter().enumerate().filter_map(|(seq, payment)| {
        let due = audit.queued(seq).map(|withdrawal| &withdrawal.output);
        let instead = due.map_or("nothing".into(), describe);
        (due != Some(&payment.output))
            .then(|| format!("payment {seq} is {}, not {instead}", describe(&payment.output)))
    });
    let summary = format!("{} payments against the recorded order", audit.history.payments.len());
    Promise::new("in_order", summary, breaches.collect())
}

/// No "saved" and no refusal was ever taken back.
pub fn no_wrong_answer(audit: &Audit, records: &Records) -> Promise {
    let mut breaches = records.wrong_answers.clone();
    let mut answers = 0;
    for withdrawal in &audit.withdrawals {
        let Some(asked) = records.submitted.get(&withdrawal.event) else { continue };
        let (event, seq) = (withdrawal.event, withdrawal.recorded.map(|(seq, _)| seq));
        for told in asked.told_saved.iter().filter(|&&told| Some(told) != seq) {
            let truth = seq.map_or("does not have it".into(), |seq| format!("has it at {}", seq.0));
            breaches.push(format!(
                "event {event} was said to be saved at {}, but the final chain {truth}",
                told.0
            ));
        }
        if asked.refused.is_some() && seq.is_some() {
            breaches.push(format!("event {event} was refused, and yet it is recorded"));
        }
        answers += asked.told_saved.len() + usize::from(asked.refused.is_some());
    }
    let summary = format!("{answers} final answers against the chain, through {} faults", records.faults);
    Promise::new("faults_cost_time_only", summary, breaches)
}

fn describe(output: &TxOut) -> String {
    format!("{} sat to {:x}", output.value.to_sat(), output.script_pubkey)
}
