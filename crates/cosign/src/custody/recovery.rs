//! The alarm for an undone credit, and the way back from it.
//!
//! The alarm stops attestations and votes, so no seal can cover the rewind until the operators of both layers have lifted it.
//! That seal then ends the alarm on every node, including one whose operator did nothing and one that syncs years later.
//!
//! No money rests on this file, and nothing in it is stored. Whatever an operator has accepted, the signing policy counts the advances
//! as owed, and approves no payout while the vault is short.

use chain::Chain;
use primitives::{Height, Sats};

use crate::books::alarm::Alarm;
use crate::books::follower::Follower;

/// Where a node stands after Basalt has undone a credit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// What it waits for.
    pub awaits: Awaits,
    /// The greatest loss that its operator has accepted.
    pub accepted: Option<Sats>,
    /// What the vault lacks.
    pub deficit: Sats,
    alarm: Alarm,
    /// The tip at the time of the alarm. A seal up to there may have been under way, and shows nobody's consent.
    raised_at: Height,
}

/// The steps of a recovery, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaits {
    /// The blocks that rewind the log.
    Rewind,
    /// A buried payment that leaves the vault with a reserve.
    TopUp,
    /// Its operator.
    Operator,
    /// The other operators. The node signs again.
    Seal,
}

impl Recovery {
    /// The recovery that is under way now, given the one that was.
    pub(super) fn update(earlier: Option<Self>, chain: &Chain, follower: &Follower) -> Option<Self> {
        let (alarm, raised_at, accepted) = match (earlier, chain.undone_credit(follower)) {
            (Some(earlier), None) if chain.sealed().height > earlier.raised_at && follower.backs(chain) => {
                return None;
            }
            (Some(earlier), _) => (earlier.alarm, earlier.raised_at, earlier.accepted),
            (None, credit) => {
                let alarm = Alarm::CreditUndone { deposit: credit?.deposit };
                tracing::error!(%alarm, "signing has stopped");
                (alarm, chain.tip().height, None)
            }
        };
        let (books, loss) = (follower.books(), follower.loss(chain));
        let awaits = if !follower.backs(chain) {
            Awaits::Rewind
        } else if books.is_none_or(|books| books.spendable_reserve(loss) == Sats::ZERO) {
            Awaits::TopUp
        } else if accepted < Some(loss) {
            Awaits::Operator
        } else {
            Awaits::Seal
        };
        let deficit = books.map_or(Sats::ZERO, |books| books.deficit(loss));
        Some(Self { awaits, accepted, deficit, alarm, raised_at })
    }

    pub(super) fn alarm(&self) -> Option<&Alarm> {
        (self.awaits != Awaits::Seal).then_some(&self.alarm)
    }
}
