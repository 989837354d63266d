//! Getting a list's signed requests to the node, and following them.

use std::time::Duration;

use api::{ClientError, ErrorCode, Outcome, State, Status};

use super::payment::Payment;
use super::report::{report, tally};
use crate::follow::is_done;
use crate::output::explain;
use crate::progress::Progress;
use crate::records::Records;
use crate::send::with_advice;
use crate::{Wallet, with_retries};

/// Small enough that a node which has no room checks few signatures in vain.
const BATCH: usize = 500;
/// The longest pause between two looks, if no block comes.
const PAUSE: Duration = Duration::from_secs(3);
/// Without `--wait`, the command gives up after this many looks in which the node had no room and none was being made.
const IDLE_LOOKS: usize = 20;

impl Wallet {
    /// Stores the signed payments. Ends once the node has every payment or has refused it. With `wait` it goes on until they are paid, and sends again any that is lost.
    pub(super) async fn deliver_all(
        &self,
        payments: &mut [Payment],
        records: Records,
        wait: bool,
    ) -> anyhow::Result<()> {
        self.keep_all(records, payments.iter().filter(|it| it.is_open()).filter_map(|it| it.signed.as_ref()))
            .await?;
        let (mut progress, mut last, mut idle) = (Progress::new(), None, 0);
        loop {
            let mut outcome = self.advance(payments, &mut last).await;
            if outcome.is_ok() && wait && payments.iter().all(Payment::has_ended) {
                // Basalt may have replaced a payout while other rows were waited for.
                outcome = self.look_up(payments.iter_mut().filter(|it| it.is_barely_paid()).collect()).await;
            }
            match outcome {
                Ok(()) => progress.show(Some(tenths(payments)), tally(payments)),
                Err(error) if wait && error.downcast_ref().is_some_and(ClientError::is_transient) => {
                    progress.show(None, format!("still trying: {}", explain(&error).message));
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    continue;
                }
                Err(error) => {
                    let advice = "Some payments may have been made. Run the same command again, with any node; that pays none twice.";
                    return Err(with_advice(&error, advice));
                }
            }
            let is_moving = payments.iter().any(|it| it.standing() == "submitted");
            idle = if is_moving { 0 } else { idle + 1 };
            let is_over = match wait {
                true => payments.iter().all(Payment::has_ended),
                false => idle >= IDLE_LOOKS || payments.iter().all(|it| it.standing() != "unsent"),
            };
            if is_over {
                drop(progress);
                self.forget_saved(payments.iter().filter_map(|it| it.status.as_ref())).await;
                return report(self.output, payments);
            }
        }
    }

    /// Waits for a block after that of the `last` status, sends what the node lacks, and looks up what may have changed.
    async fn advance(&self, payments: &mut [Payment], last: &mut Option<Status>) -> anyhow::Result<()> {
        let status = with_retries(async || match &last {
            Some(last) => self.node.status_after(last.tip.hash, PAUSE).await,
            None => self.node.status().await,
        });
        let status = status.await?;
        let paid = last.insert(status).withdrawals.paid;
        self.send_unsent(payments).await?;
        let may_have_changed = |it: &&mut Payment| match &it.status {
            Some(status) if status.is_saved() => {
                !is_done(status) && status.withdrawal.as_ref().is_some_and(|it| it.seq.0 < paid)
            }
            status => it.is_sent || status.is_some(),
        };
        self.look_up(payments.iter_mut().filter(may_have_changed).collect()).await
    }

    /// It stops when the node has no more room, which a block will make.
    async fn send_unsent(&self, payments: &mut [Payment]) -> anyhow::Result<()> {
        let mut unsent = Vec::from_iter(
            payments
                .iter_mut()
                .filter(|it| !it.is_sent && it.is_open() && !it.is_over_limit() && it.signed.is_some()),
        );
        for batch in unsent.chunks_mut(BATCH) {
            let requests = Vec::from_iter(batch.iter().filter_map(|it| it.signed.clone()));
            let mut records = None;
            let outcomes = with_retries(async || self.node.submit_batch(&requests).await).await?;
            for (payment, outcome) in batch.iter_mut().zip(outcomes) {
                let Outcome::Refused(refusal @ api::Error { id: None, .. }) = outcome else {
                    (payment.is_sent, payment.refusal) = (true, None);
                    continue;
                };
                // The node has a better signature for it.
                if [ErrorCode::Expired, ErrorCode::Expiring].contains(&refusal.code)
                    && payment.status.is_some()
                {
                    payment.is_sent = true;
                    continue;
                }
                // The request that has won may be this very payment, which the owner must not take for one that was not made.
                let id = payment.id;
                if refusal.code == ErrorCode::ReferenceUsed || refusal.is_final {
                    let records = match &mut records {
                        Some(records) => records,
                        unread => unread.insert(self.records().await?),
                    };
                    self.meet_rival(records, payment).await?;
                }
                if payment.id == id && !payment.is_taken {
                    (payment.refusal, payment.status) = (Some(refusal), None);
                }
            }
            if batch.iter().any(|it| it.refusal.as_ref().is_some_and(|it| it.code == ErrorCode::Busy)) {
                break;
            }
        }
        Ok(())
    }
}

/// How many tenths of the list are sent, saved and paid. A log gets a line only when these change.
fn tenths(payments: &[Payment]) -> [usize; 3] {
    let reached =
        |state| payments.iter().filter(|it| it.status.as_ref().is_some_and(|it| it.state >= state)).count();
    [State::Submitted, State::Saved, State::Paid].map(|state| 10 * reached(state) / payments.len().max(1))
}
