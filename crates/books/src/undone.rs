//! The payouts that this node has seen a reorg undo. No rule reads them: they only correct what clients are told.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Seq, codec};
use store::{Store, Table};

const UNDONE: Table<u64, UndonePayouts> = Table::state("undone_payouts");

/// How many blocks' payouts are kept, which is a day's worth.
const KEPT: u64 = 144;

/// The payouts of one block that has lost a reorg, or of all that lay too deep to be undone one by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UndonePayouts {
    /// How many such blocks this node had seen before.
    pub number: u64,
    /// The first of the payouts.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub txid: Txid,
    /// The first withdrawal that they paid.
    pub first: Seq,
    /// The first withdrawal after those.
    pub end: Seq,
    /// Whether this node had seen the first of them buried.
    pub was_buried: bool,
}

impl UndonePayouts {
    /// The number that the next will have.
    pub fn count(store: &dyn Store) -> u64 {
        Self::last(store).map_or(0, |last| last.number.saturating_add(1))
    }

    pub(super) fn last(store: &dyn Store) -> Option<Self> {
        UNDONE.floor(store, &u64::MAX)
    }

    /// Those from `number` on, in the order in which they were undone.
    pub fn since(store: &dyn Store, number: u64) -> Vec<Self> {
        UNDONE.scan(store, &number, KEPT as usize)
    }

    pub(super) fn save(&self, store: &dyn Store) {
        UNDONE.put(store, &self.number, self);
        if let Some(oldest) = self.number.checked_sub(KEPT) {
            UNDONE.remove(store, &oldest);
        }
    }
}
