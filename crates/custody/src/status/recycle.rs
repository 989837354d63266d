//! How far the newest recycle has come. No rule reads it.
//!
//! What is left to sweep can grow, through a late deposit or a lower price. So the furthest point is kept, and on disk.
//! It is counted from the books at every block, so a node that catches up later gets the same figures.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Epoch};
use store::{Store, Table};

pub(crate) const RECYCLE: Table<(), Recycle> = Table::state("recycle");
/// The same after each block that changed it, so that a reorg can undo that. Rows above the books' height are never read.
const BY_HEIGHT: Table<u64, Recycle> = Table::index("recycle_by_height");

/// The progress of a recycle, from its handover on. Only a reorg sets it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recycle {
    /// The set that got the baton.
    pub to: Epoch,
    /// How many coins were worth sweeping at first.
    pub coins: usize,
    /// How many have been swept, up to that number.
    pub swept: usize,
    /// The first height at which nothing worth sweeping was left.
    pub done_at: Option<BasaltHeight>,
    /// How many coins lay at old addresses at first, dust included.
    with_dust: usize,
}

impl Recycle {
    /// Stores what `next` makes of the progress before the block at `height`.
    pub(crate) fn note(store: &dyn Store, height: BasaltHeight, next: impl FnOnce(Option<Self>) -> Self) {
        let (height, shown) = (u64::from(height.0), RECYCLE.get(store, &()));
        let before = BY_HEIGHT.floor(store, &height.saturating_sub(1));
        // Release 0.2.0 kept only the newest.
        let after = next(before.or(shown));
        if BY_HEIGHT.floor(store, &height) != Some(after) {
            BY_HEIGHT.put(store, &height, &after);
        }
        if shown != Some(after) {
            RECYCLE.put(store, &(), &after);
        }
    }

    /// What follows `before` at `height`, with the baton at the set `to` and `coins` still worth sweeping.
    pub(crate) fn after(
        before: Option<Self>,
        to: Epoch,
        height: BasaltHeight,
        coins: usize,
        with_dust: usize,
    ) -> Self {
        let first = Self { to, coins, swept: 0, done_at: None, with_dust };
        let before = before.filter(|it| it.to == to).unwrap_or(first);
        Self {
            swept: before.with_dust.saturating_sub(with_dust).max(before.swept).min(before.coins),
            done_at: before.done_at.or((coins == 0).then_some(height)),
            ..before
        }
    }
}
