//! Reads the newest blocks again for books of release 0.3.0, which noted no [coinbases](crate::coinbases).
//!
//! The node signs meanwhile. If it takes a young coinbase for mature, it builds what that release would have, and Basalt refuses it.

use primitives::{BasaltHeight, Millis, Timer};

use super::Follower;
use crate::basalt::Fetched;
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
        let books = self.current(now).filter(|_| !self.old_coinbases.retry.is_running(now))?;
        let height = books.coinbases.wanted()?;
        self.old_coinbases.is_asked = true;
        Some(height)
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
