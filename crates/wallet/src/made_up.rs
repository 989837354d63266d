//! The references that `--new` makes up.
//!
//! Each follows from the payment's terms, and from how many like it the account has made that way. So a rerun on another machine
//! finds the first run by the chain alone. If the node has lost that, both runs have the same reference, which is paid once.

use chain::{Action, Reference, Request};
use primitives::Digest;

use crate::Wallet;
use crate::fate::{old_use, terms_of};
use crate::order::Order;
use crate::outbox_entry::{self, Entries, Entry, Shown};
use crate::output::advise;
use crate::records::{Records, is_long_past};

/// How many references are asked about at once.
const AT_ONCE: u32 = 100;

impl Wallet {
    /// The reference of a payment that no run on this machine has left unfinished. It fails if a run elsewhere may be the same payment.
    pub(crate) async fn make_up_reference(
        &self,
        order: &Order,
        records: &Records,
    ) -> anyhow::Result<Reference> {
        let terms = terms_of(&order.action, records.account.key, order.is_all);
        let numbered = |number: u32| {
            format!("new-{:.32}", Digest::of("new-payment", &(terms, order.is_all, number)))
                .parse::<Reference>()
        };
        let mut next = 0;
        for first in (0..u32::MAX - AT_ONCE).step_by(AT_ONCE as usize) {
            let batch: Vec<_> = (first..first + AT_ONCE).map(numbered).collect::<Result<_, _>>()?;
            let used = self.are_used(records, &batch).await?;
            let taken = (first..).zip(batch.iter().zip(used)).filter(|(_, it)| it.1 || records.holds(it.0));
            next = taken.last().map_or(next, |(number, _)| number + 1);
            if next < first + AT_ONCE {
                break;
            }
        }
        if let Some(last) = next.checked_sub(1) {
            self.rule_out_a_run_elsewhere(records, &numbered(last)?).await?;
        }
        Ok(numbered(next)?)
    }

    /// Whether this wallet had shown it as saved or dead when the command began. The owner cannot have known what was shown since.
    pub(crate) fn had_ended(&self, entry: &Entry) -> bool {
        entry.shown == Some(Shown::Ended) && self.ended_at_start.contains(&entry.request.id())
    }

    async fn rule_out_a_run_elsewhere(&self, records: &Records, last: &Reference) -> anyhow::Result<()> {
        if records.with_reference(last).any(|it| self.had_ended(it)) {
            return Ok(());
        }
        let found = match self.request_with(records.account.key, last).await {
            Err(error) if old_use(&error).is_some() => None,
            found => found?,
        };
        match found {
            // The outbox has forgotten by now whether it was shown.
            Some(request) if is_long_past(&request, records.sealed) => Ok(()),
            Some(request) if request.action != Action::Cancel => {
                let note = |entries: &mut Entries| {
                    outbox_entry::add(entries, &request).shown = Some(Shown::Submitted);
                };
                self.update(records, note).await.and(Err(may_be_the_same(&request).into()))
            }
            _ => {
                let problem = format!("an earlier run has signed the very same payment, as {last}");
                let advice = format!(
                    "No new one was made. See `larkspur wallet status --reference {last}`. To make a second payment, give it a --reference."
                );
                Err(advise(problem, advice).into())
            }
        }
    }
}

/// The refusal of a run that may be a retry of `earlier`, or a second payment.
pub(crate) fn may_be_the_same(earlier: &Request) -> api::Error {
    let id = earlier.id();
    let problem =
        format!("an earlier run has submitted the very same payment, {id}, and this run may be its retry");
    let advice = format!(
        "No new one was made. Follow it with `larkspur wallet status {id} --wait`, after which --new pays again. To make a second payment now, give it a --reference."
    );
    advise(problem, advice)
}
