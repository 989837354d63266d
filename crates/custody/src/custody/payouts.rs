//! Answers to "where is my withdrawal?".

use books::baton::Baton;
use books::records::PayoutRecord;
use chain::{Chain, Peg};
use cosign::coordinator::Coordinator;
use cosign::coordinator::plan::{self, Task};
use cosign::signer::costly::CostlyPayout;
use policy::tx::delay::Delay;
use policy::view::mempool::Bump;
use primitives::{Epoch, Millis, Now, Seq};
use vault::{SpendPath, Vault};

use super::Custody;
use crate::timeouts;

/// The last answer of [`plan::delay`]. It takes a payout's plan, and the later payments are, the more people ask.
#[derive(Clone, Copy)]
pub(super) struct PlannedDelay {
    /// All that it depends on: Basalt's block, the mempool's version, where the baton goes, and the question.
    of: (bitcoin::BlockHash, u64, Epoch, Task, SpendPath),
    delay: Option<Delay>,
}

/// The mined and pending payouts, and what delays the next.
#[derive(Clone, Copy)]
pub struct Payouts<'a> {
    custody: &'a Custody,
}

impl Custody {
    /// The mined and pending payouts, and what delays the next.
    pub fn payouts(&self) -> Payouts<'_> {
        Payouts { custody: self }
    }
}

impl<'a> Payouts<'a> {
    /// How many withdrawals are paid by payouts that are buried.
    pub fn buried_payments(self) -> Option<Seq> {
        self.custody.follower.price(self.custody.follower.buried()?).map(|(_, paid)| paid)
    }

    /// The payout that pays withdrawal `seq`, mined or pending.
    pub fn of(self, seq: Seq) -> Option<PayoutRecord> {
        let pending = || self.pending().filter(|payout| payout.payment(seq).is_some());
        self.custody.follower.payout_of(seq).or_else(pending)
    }

    /// The payout in Basalt's mempool.
    pub fn pending(self) -> Option<PayoutRecord> {
        let (first, next) = (self.custody.basalt().baton()?.paid, self.pending_baton()?);
        Some(PayoutRecord { txid: next.outpoint.txid, first, end: next.paid, mined_at: None })
    }

    /// The baton that it makes.
    pub fn pending_baton(self) -> Option<Baton> {
        let mempool = self.custody.mempool.view(self.custody.follower.books()?)?;
        mempool.pending.map(|_| mempool.newest_baton)
    }

    /// The baton that the pending payout makes, or else the mined one. `None` while the mempool has yet to be polled at this block.
    pub fn newest_baton(self) -> Option<Baton> {
        let Custody { mempool, follower, poller, .. } = self.custody;
        Some(mempool.view(follower.books()?).filter(|_| poller.is_current())?.newest_baton)
    }

    /// Notes that a client is watching, which pays for looking more often while a payout is expected.
    pub fn note_question(self) {
        self.custody.expectation.note_question();
    }

    /// For how long the signers are known to have made no payout for a withdrawal that has `waited`. They could make none before the last
    /// was mined, and may have made one since this node looked.
    pub fn unsigned_for(self, waited: Millis, now: Now) -> Millis {
        let Custody { expectation, poller, .. } = self.custody;
        let possible = expectation.last_mined().map_or(waited, |at| now.steady.since(at).min(waited));
        possible.since(now.steady.since(poller.seen_at()).min(timeouts::OTHERS_POLL_EVERY))
    }

    /// The last costly payouts that this node has approved since it started, oldest first.
    pub fn costly(self) -> impl Iterator<Item = CostlyPayout> {
        self.custody.signer.costly.noted()
    }

    /// How the pending payout was last bumped, if it was.
    pub fn bump(self) -> Option<Bump> {
        self.custody.mempool.bump(self.custody.basalt().baton()?.outpoint)
    }

    /// The bound that keeps a saved withdrawal from being paid now, if there is one. A device gives that of the spend path which it would
    /// use. Any other node cannot tell who is away, and gives that of the key path.
    pub fn delay(self, chain: &Chain, now: Now) -> Option<Delay> {
        let custody = self.custody;
        let Some((view, mempool)) = custody.view(chain).filter(|_| custody.basalt().is_followed(now)) else {
            return Some(Delay::BasaltUnreachable);
        };
        if mempool.estimate.is_none() {
            return Some(Delay::NoEstimate);
        }
        let (coordinator, relies_on) = (custody.coordinator.as_ref(), view.payable());
        let (task, spend_path) = match coordinator.and_then(Coordinator::last_turn) {
            Some((task, spend_path)) => (task.at(relies_on), spend_path),
            None => (Task::up_to(relies_on), SpendPath::KeyPath),
        };
        let of = (view.books.block(), mempool.version, view.destination(), task, spend_path);
        let known = custody.planned_delay.get().filter(|known| known.of == of);
        let planned = known
            .unwrap_or_else(|| PlannedDelay { of, delay: plan::delay(&view, &mempool, task, spend_path) });
        custody.planned_delay.set(Some(planned));
        let mut sweep_bounds = coordinator.into_iter().flat_map(Coordinator::sweep_bounds).map(|(_, it)| it);
        match planned.delay {
            Some(Delay::AwaitingSweeps) => {
                sweep_bounds.find(|&it| it == Delay::SmallFeeOutput).or(planned.delay)
            }
            None => coordinator.is_some_and(Coordinator::estimates_differ).then_some(Delay::EstimatesDiffer),
            delay => delay,
        }
    }

    /// The address at which an overdue withdrawal keeps the baton, although a later set has taken office.
    pub fn held_for_overdue(self, chain: &'a Chain) -> Option<&'a Vault> {
        self.custody.view(chain)?.0.held_for_overdue()
    }
}
