//! Which of Basalt's blocks a pruning node [copies](crate::copies), so that it never needs one that its server has deleted.
//!
//! A handover's rescan reads the blocks since the election, and nothing bounds how long a handover waits. So once one is late, the node
//! copies those blocks, newest first, and then each new one. It deletes them when no reorg can have it connect that handover again.

use std::sync::Arc;

use bitcoin::BlockHash;
use primitives::{BasaltHeight, Millis, Timer};

use super::Follower;
use crate::basalt::{Answer, BasaltBlock, Failure, Request};
use crate::copies::Copies;
use crate::rescan::{MARGIN, Rescan};
use crate::{filters, timeouts};

/// A handover is late after this part of the depth that a node keeps, which is a day. The server's blocks cover any other, even when
/// the books go back to their oldest checkpoint.
const PARTS_OF_THE_DEPTH: u32 = 14;

pub(super) struct Keeping {
    copies: Copies,
    /// The first block that the next handover will read, and the books' block, when they were last compared.
    planned_for: Option<(BasaltHeight, BlockHash)>,
    /// That first block, while the handover is late.
    first: Option<BasaltHeight>,
    wanted: Option<(BasaltHeight, BlockHash)>,
    is_asking: bool,
    retry: Timer,
}

impl Keeping {
    pub(super) fn open(store: &dyn store::Store) -> Self {
        let (planned_for, first, wanted, is_asking, retry) = Default::default();
        Self { copies: Copies::open(store), planned_for, first, wanted, is_asking, retry }
    }
}

impl Follower {
    /// Says that no set which the buried baton has yet to reach was or will be elected before Basalt's height `elected_at`.
    pub fn expect_handover(&mut self, elected_at: BasaltHeight) {
        let Some(books) = &self.books else { return };
        let first = BasaltHeight(elected_at.0.saturating_sub(MARGIN)).max(self.genesis.basalt.height);
        if self.keeping.planned_for.replace((first, books.block())) == Some((first, books.block())) {
            return;
        }
        let is_late = |depth: u32| first.plus(depth / PARTS_OF_THE_DEPTH) < books.height();
        self.keeping.first = self.checkpoints.depth().is_some_and(is_late).then_some(first);
        self.keeping.copies.trim(&*self.store, first, self.checkpoints.oldest().unwrap_or(books.height()));
        self.find_missing_copy();
    }

    fn find_missing_copy(&mut self) {
        let Keeping { copies, first, wanted, .. } = &mut self.keeping;
        let plan = first.zip(self.books.as_ref());
        *wanted =
            plan.and_then(|(first, books)| copies.newest_missing(first, (books.height(), books.block())));
    }

    /// The request for the next block to copy, unless one is outstanding.
    pub fn ask_for_copy(&mut self, now: Millis) -> Option<Request> {
        let Keeping { wanted, is_asking, retry, .. } = &mut self.keeping;
        let (_, hash) = wanted.filter(|_| !*is_asking && !retry.is_running(now))?;
        *is_asking = true;
        Some(Request::BlockToKeep(hash))
    }

    /// Takes the answer to that request.
    pub fn handle_copy(&mut self, answer: Answer<Arc<BasaltBlock>>, now: Millis) {
        let Keeping { copies, wanted, is_asking, retry, .. } = &mut self.keeping;
        *is_asking = false;
        match (answer, *wanted) {
            (Ok(block), Some((height, hash))) if block.hash == hash => {
                copies.add(&*self.store, height, &block);
                // A node that has joined lacks the filters from before its snapshot.
                filters::add(&*self.store, height, &block);
                self.find_missing_copy();
            }
            (Ok(_), _) => {}
            (Err(Failure::Gone), _) => retry.start(now, timeouts::GONE_BLOCK_RETRY_AFTER),
            (Err(_), _) => retry.start(now, timeouts::BLOCK_RETRY_AFTER),
        }
    }

    /// Call it when the books have connected `block` at `height`, after this `rescan`.
    pub(super) fn keep_connected(&mut self, height: BasaltHeight, block: &BasaltBlock, rescan: &Rescan) {
        let (store, Keeping { copies, first, .. }) = (&*self.store, &mut self.keeping);
        copies.remove_rival(store, height, block.hash);
        if let Some(start) = rescan.start {
            copies.note_rescan(store, start, height);
        }
        if first.is_some() {
            copies.add(store, height, block);
        }
    }
}
