//! How far the newest recycle has come. No rule reads it.
//!
//! What is left to sweep can grow, through a late deposit, a lower price or a reorg. So the furthest point is kept, and on disk.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Epoch};
use store::Table;

use super::addresses::AddressStatus;

pub(crate) const RECYCLE: Table<(), Recycle> = Table::new("recycle");

/// The progress of a recycle, from when this node first saw it. It never goes back.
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
    pub(crate) counted_at: BasaltHeight,
}

impl Recycle {
    /// What follows `before` once the vault is as `addresses` say at `height`, with the baton at the set `to`.
    pub(crate) fn after(
        before: Option<Self>,
        to: Epoch,
        height: BasaltHeight,
        addresses: &[AddressStatus],
    ) -> Self {
        let old = addresses.iter().filter(|it| it.epoch < to);
        let (coins, with_dust) =
            (old.clone().map(|it| it.worth_sweeping).sum(), old.map(|it| it.to_sweep).sum());
        let first = Self { to, coins, swept: 0, done_at: None, with_dust, counted_at: height };
        let before = before.filter(|it| it.to == to).unwrap_or(first);
        Self {
            swept: before.with_dust.saturating_sub(with_dust).max(before.swept).min(before.coins),
            done_at: before.done_at.or((coins == 0).then_some(height)),
            counted_at: height,
            ..before
        }
    }
}
