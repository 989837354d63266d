//! The fees that a payout books for requests other than its own withdrawals.
//!
//! The books learn of users' fees only from a payout's commitment. If no payout could spend them before that, a nearly empty reserve would
//! stay empty whatever users paid it.

use chain::Lookup::{Absent, Found, NotKept};
use primitives::{BlockId, Sats};

use crate::view::chains::View;

/// Those that it books even if it pays nobody. Users' money is lost if that is more than the commitment will state.
pub(super) fn least(view: &View, relies_on: BlockId) -> Sats {
    let (chain, baton) = (view.chain, view.books.baton());
    match chain.fees_earned_beside(relies_on, baton.paid, |count| chain.queue(baton.paid, relies_on, count)) {
        Found(earned) => earned.saturating_sub(baton.fees),
        Absent | NotKept => Sats::ZERO,
    }
}
