//! Where to resume a cursor that names no payout which stands: one of release 0.3.0, which named only unconfirmed payouts, or bare counts.
//!
//! Such a cursor does not say which branch it came from. So its reader gets again all that it may have heard from a block which this node
//! saw undone, and all that it has not heard confirmed. That happens once, since the next id names its branch.

use api::{Cursor, EventId};
use books::undone::UndonePayouts;
use primitives::Seq;

/// A client's `id`, without the unconfirmed payments if it names no payout. A reorg that this node has missed may have moved those.
pub(crate) fn without_doubtful_payments(mut id: EventId) -> EventId {
    if let Some(confirmed) = id.cursor.confirmed.filter(|_| id.payouts.is_empty()) {
        id.cursor.paid = id.cursor.paid.min(confirmed);
    }
    id
}

/// How many payments of the `asked` cursor stand. It has been `rewound` past the undone payouts that it named.
pub(super) fn surely_paid(asked: Cursor, rewound: Cursor, undone: &[UndonePayouts]) -> u64 {
    let unaffected = undone.iter().fold(asked, before);
    // This node may have missed the newest undone payouts, so that only the rewound counts fit those that it read.
    if unaffected == asked { undone.iter().fold(rewound, before).paid } else { unaffected.paid }
}

/// The cursor before the `undone` payments, if it could have come from their branch.
fn before(cursor: Cursor, undone: &UndonePayouts) -> Cursor {
    let UndonePayouts { first: Seq(first), end: Seq(end), was_buried, .. } = *undone;
    if first < cursor.paid && cursor.paid <= end && (was_buried || cursor.confirmed <= Some(first)) {
        Cursor { paid: first, confirmed: cursor.confirmed.min(Some(first)), ..cursor }
    } else {
        cursor
    }
}
