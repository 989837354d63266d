//! The alarm for a sealed credit that Basalt has undone, and the way back from it.
//!
//! The alarm stops attestations and votes, so no seal can cover the rewind until the operators of both layers have lifted it.
//! That seal then ends the alarm on every node, including one whose operator did nothing and one that syncs years later.
//!
//! No money rests on this file, and nothing in it is stored. Whatever an operator has accepted, the signing policy counts the advances
//! as owed, and approves no payment while the vault is short.
//!
//! An acceptance must stay off the disk, since an old one would bring back what the operator had taken back. The replica keeps it in the anchor.

use books::alarm::Alarm;
use books::follower::Follower;
use books::ledger::Books;
use chain::{Chain, Credit, Peg};
use policy::tx::top_ups;
use primitives::{Height, Sats};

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
    /// The firm credit that was last seen undone, and the sealed height at that time.
    cause: (Credit, Height),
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
    /// The firm credit that was last seen undone.
    pub fn undone_credit(&self) -> &Credit {
        &self.cause.0
    }

    /// The recovery that is under way now, given the one that was.
    pub(super) fn update(earlier: Option<Self>, chain: &Chain, follower: &Follower) -> Option<Self> {
        let firm = chain.last_firm_credit();
        let undone =
            || firm.filter(|it| follower.has_undone(it)).map(|it| (it.clone(), chain.sealed().height));
        let (alarm, cause, accepted) = match earlier {
            // Only Basalt's word or a seal ends it. A node that is reading a second reorg cannot say yet what is undone.
            Some(_) if follower.holds(firm) && follower.backs(chain) => return None,
            // The books of a node that syncs stay behind its seals, so they cannot vouch for the newest credit.
            // A credit that is undone by then is of a later reorg, whose loss nobody has accepted.
            Some(earlier) if earlier.is_rewound_by_a_seal(chain, follower) => {
                (earlier.alarm, undone()?, None)
            }
            Some(earlier) => (earlier.alarm, undone().unwrap_or(earlier.cause), earlier.accepted),
            None => {
                let (credit, sealed) = undone().filter(|_| follower.can_read())?;
                (Alarm::CreditUndone { deposit: credit.deposit }, (credit, sealed), None)
            }
        };
        let (books, loss) = (follower.books(), follower.loss(chain));
        let awaits = if !follower.backs(chain) {
            Awaits::Rewind
        } else if books.is_none_or(|books| {
            let (overtaken, arrived) = overtaken_top_ups(chain, books);
            books.spendable_reserve_with(overtaken + arrived, loss) == Sats::ZERO
        }) {
            Awaits::TopUp
        } else if accepted < Some(loss) {
            Awaits::Operator
        } else {
            Awaits::Seal
        };
        let deficit = books.map_or(Sats::ZERO, |books| deficit(chain, books, loss));
        Some(Self { awaits, accepted, deficit, alarm, cause })
    }

    /// A rewind may leave older credits for the next. Books that have seen the cause undone can judge those, unless a reorg has set them back.
    fn is_rewound_by_a_seal(&self, chain: &Chain, follower: &Follower) -> bool {
        let (credit, sealed) = &self.cause;
        let older = chain.last_firm_credit().filter(|it| it.basalt_height <= credit.basalt_height);
        follower.holds(older)
            && chain.undone_credit(credit.origin(), credit.account).is_some_and(|it| it.undone_at > *sealed)
    }

    pub(super) fn alarm(&self) -> Option<&Alarm> {
        (self.awaits != Awaits::Seal).then_some(&self.alarm)
    }
}

/// What the vault lacks, whether a credit was undone or not.
pub(super) fn deficit(chain: &Chain, books: &Books, loss: Sats) -> Sats {
    books.deficit(loss).saturating_sub(overtaken_top_ups(chain, books).0)
}

/// The top-ups that a handover has overtaken: those that have yet to reach the baton's address, and those whose sweep is being buried there.
///
/// They count here, since only signing can fetch them, and the operators would be asked to pay again. Withdrawals still wait for them.
fn overtaken_top_ups(chain: &Chain, books: &Books) -> (Sats, Sats) {
    let swept = top_ups::swept(chain.genesis(), books);
    (top_ups::within_reach(chain.genesis(), books) + swept.on_the_way, swept.arrived)
}
