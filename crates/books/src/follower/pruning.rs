//! The books of a node that prunes: its old credits, and the checkpoints that stand in for the blocks which its Basalt server may have deleted.
//!
//! Books can undo only their last few blocks. After a deeper reorg they go back to a checkpoint, and read Basalt again from there.

use primitives::BasaltHeight;
use store::{Sieve, Table};

use super::{CREDITS, Follower};
use crate::coinbases::Coinbases;
use crate::ledger::Books;
use crate::postings::Postings;

/// By height. All lie on the books' own branch.
const CHECKPOINTS: Table<u64, (Books, Postings, Coinbases)> = Table::state("books/checkpoints");

/// So many lie within the depth that is kept. Each is as large as the books.
const CHECKPOINTS_IN_DEPTH: u32 = 7;

/// How far back the books must be able to go, and the heights of the checkpoints, oldest first.
#[derive(Default)]
pub(super) struct Checkpoints {
    depth: Option<u32>,
    heights: Vec<u32>,
}

impl Checkpoints {
    pub(super) fn open(store: &dyn store::Store) -> Self {
        let keys = store::rows_from(store, CHECKPOINTS.name(), Vec::new()).map(|(key, _)| key);
        let heights = keys.filter_map(|key| Some(u32::from_be_bytes(*key.last_chunk()?)));
        Self { depth: None, heights: heights.collect() }
    }

    /// `None` unless the node prunes.
    pub(super) fn depth(&self) -> Option<u32> {
        self.depth
    }

    /// The same. A node that has ceased to prune still has its checkpoints, but they fall ever further behind.
    pub(super) fn oldest(&self) -> Option<BasaltHeight> {
        self.depth.and(self.heights.first().copied().map(BasaltHeight))
    }
}

impl Follower {
    /// From now on it keeps what it needs to follow a reorg of up to `depth` blocks without the vault's first ones.
    pub fn keep_checkpoints(&mut self, depth: u32) {
        self.checkpoints.depth = Some(depth);
        self.take_checkpoint();
    }

    /// Does nothing unless one is due.
    pub(super) fn take_checkpoint(&mut self) {
        let (Checkpoints { depth: Some(depth), heights }, Some(books)) = (&mut self.checkpoints, &self.books)
        else {
            return;
        };
        let (store, height) = (&*self.store, books.height());
        let is_due =
            heights.last().is_none_or(|last| height.0 >= last + depth.div_ceil(CHECKPOINTS_IN_DEPTH));
        let Some(books) = is_due.then(|| books.canonical_at(height)).flatten() else { return };
        let (postings, coinbases) = (books.postings.clone(), books.coinbases.clone());
        CHECKPOINTS.put(store, &height.0.into(), &(books, postings, coinbases));
        heights.push(height.0);
        while heights.get(1).is_some_and(|next| next.saturating_add(*depth) <= height.0) {
            CHECKPOINTS.remove(store, &heights.remove(0).into());
        }
    }

    /// Forgets the checkpoints from `height` on, which have lost a reorg.
    pub(super) fn drop_checkpoints(&mut self, height: BasaltHeight) {
        while let Some(lost) = self.checkpoints.heights.pop_if(|it| *it >= height.0) {
            CHECKPOINTS.remove(&*self.store, &lost.into());
        }
    }

    pub(super) fn newest_checkpoint(&self) -> Option<Books> {
        let (mut books, postings, coinbases) =
            CHECKPOINTS.get(&*self.store, &(*self.checkpoints.heights.last()?).into())?;
        (books.postings, books.coinbases) = (postings, coinbases);
        Some(books)
    }

    /// Adds the credits up to the Basalt height `last` to `sieve`, and returns the number of the first that stays. `sealed` is that of the
    /// newest sealed one.
    ///
    /// The newest of them stays, since it vouches for all before it.
    pub fn give_up_credits(&self, last: BasaltHeight, sealed: u64, sieve: &mut Sieve) -> u64 {
        let is_old = |number| CREDITS.get(&*self.store, &number).is_none_or(|it| it.basalt_height <= last);
        let (mut first_kept, mut high) =
            (0, sealed.min(self.books().map_or(0, Books::credits).saturating_sub(1)));
        while first_kept < high {
            let middle = high - (high - first_kept) / 2;
            if is_old(middle) { first_kept = middle } else { high = middle - 1 }
        }
        sieve.below(&CREDITS, &first_kept);
        first_kept
    }
}
