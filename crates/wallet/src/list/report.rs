//! Telling the owner what has become of a list.

use std::collections::BTreeMap;

use api::{ErrorCode, RequestStatus, WaitingCause};
use chain::{Action, Reference};
use primitives::RequestId;
use serde::Serialize;

use super::payment::Payment;
use crate::output::{Output, advise};

/// A payment as programs get it.
#[derive(Serialize)]
struct Entry<'a> {
    reference: &'a Reference,
    id: RequestId,
    state: &'static str,
    request: Option<&'a RequestStatus>,
    error: Option<&'a api::Error>,
}

fn are_cancellations(payments: &[Payment]) -> bool {
    payments.first().is_some_and(|it| it.action == Action::Cancel)
}

/// Such as "3 payments: 2 paid, 1 held".
pub(super) fn tally(payments: &[Payment]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    payments.iter().for_each(|it| *counts.entry(it.standing()).or_default() += 1);
    let counts = Vec::from_iter(counts.into_iter().map(|(standing, count)| format!("{count} {standing}")));
    let plural = if payments.len() == 1 { "" } else { "s" };
    let kind = if are_cancellations(payments) { "cancellation" } else { "payment" };
    format!("{} {kind}{plural}: {}", payments.len(), counts.join(", "))
}

/// It fails, after it has shown them all, unless every payment is paid or with the node.
pub(super) fn report(output: Output, payments: &[Payment]) -> anyhow::Result<()> {
    let entries = Vec::from_iter(payments.iter().map(|it| Entry {
        reference: &it.reference,
        id: it.id,
        state: it.standing(),
        request: it.status.as_ref(),
        error: it.refusal.as_ref(),
    }));
    let trouble = |it: &Entry| {
        let held = || Some(&it.request?.waiting.as_ref()?.message);
        let why = it.error.map(|it| &it.message).or_else(held)?;
        Some(("", format!("{} is {}: {why}.", it.reference, it.state)))
    };
    let mut rows = Vec::from_iter(entries.iter().filter_map(trouble));
    rows.push(("", format!("{}.", tally(payments))));
    let is_underpaid = |it: &Entry| {
        it.request.and_then(|it| it.waiting.as_ref()).is_some_and(|it| it.cause == WaitingCause::FeeTooLow)
    };
    if entries.iter().any(is_underpaid) {
        let remedy =
            "Those that are held for their fee go on when it falls. To offer more, give a higher --max-fee.";
        rows.push(("", remedy.into()));
    }
    if payments.iter().any(Payment::is_open) {
        let caveat = match are_cancellations(payments) {
            true => "A payment may still go through until its cancellation is saved.",
            false => "Those that are not saved are only submitted, and not made. A node can still lose them.",
        };
        rows.push(("", caveat.into()));
        rows.push((
            "",
            "To follow them, run the same command with --wait, or `larkspur wallet payments`.".into(),
        ));
    }
    output.show(&entries, &rows)?;
    // A node that prunes has no status for an old cancellation.
    let has_cancelled = |it: &Payment| it.action == Action::Cancel && it.standing() == "cancelled";
    match payments.iter().filter(|it| it.status.is_none() && !has_cancelled(it)).count() {
        0 => Ok(()),
        count => {
            let kind = if are_cancellations(payments) { "cancellations" } else { "payments" };
            let advice = "Running the same command again pays nothing twice. Give a payment a new reference only if it is cancelled, or taken by a payment that is not yours.";
            let is_full =
                payments.iter().any(|it| it.refusal.as_ref().is_some_and(|it| it.code == ErrorCode::Busy));
            let advice = match is_full {
                true => format!(
                    "It has no room for more until some have been recorded or paid. With --wait, the command stays for that. {advice}"
                ),
                false => advice.into(),
            };
            Err(advise(format!("the node has not taken {count} of the {} {kind}", payments.len()), advice)
                .into())
        }
    }
}
