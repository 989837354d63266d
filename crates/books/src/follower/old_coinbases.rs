//! Reads the newest blocks again for books of release 0.3.0, which noted no [coinbases](crate::coinbases).
//!
//! The node signs meanwhile. If it takes a young coinbase for mature, it builds what that release would have, and Basalt refuses it.
//! Only once credits depend on the coinbases do the books wait for them.

use primitives::{BasaltHeight, Millis, Timer};

use super::Follower;
use crate::basalt::{BasaltBlock, Fetched};
use crate::timeouts;

#[derive(Default)]
pub(super) struct OldCoinbases {
    /// Whether the outstanding request is for one.
    pub(super) is_asked: bool,
    /// Runs after the server lacked one. The books follow it meanwhile, since a reorg may be the reason.
    retry: Timer,
}

impl Follower {
    /// The height of the block that the next request is for, if it is to be for an old coinbase.
    pub(super) fn ask_for_coinbase(&mut self, now: Millis) -> Option<BasaltHeight> {
        let books = self.current(now).or(self.books().filter(|books| books.lacks_coinbases()))?;
        let height = books.coinbases.wanted().filter(|_| !self.old_coinbases.retry.is_running(now))?;
        self.old_coinbases.is_asked = true;
        Some(height)
    }

    /// Whether `block` is the next one, and must be asked for again because its credits depend on an old coinbase.
    pub(super) fn puts_off_for_coinbases(&mut self, block: &BasaltBlock, now: Millis) -> bool {
        let waits =
            self.books().is_some_and(|books| books.lacks_coinbases() && books.block() == block.parent);
        if waits {
            self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
        }
        waits
    }

    pub(super) fn read_coinbase(&mut self, fetched: Fetched, now: Millis) {
        if let (Fetched::Block { block, .. }, Some(books)) = (fetched, &mut self.books)
            && books.coinbases.read_again(&block)
        {
            self.stored.save_coinbases(books);
        } else {
            self.old_coinbases.retry.start(now, timeouts::BASALT_FRESH_FOR);
        }
    }
}
