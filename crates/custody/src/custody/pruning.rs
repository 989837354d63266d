//! Gathering the rows that a node which prunes may delete.

use chain::{BURIED_DEPTH, Chain, Horizon};
use primitives::BasaltHeight;
use store::Sieve;

use super::Custody;

impl Custody {
    /// See [`Follower::keep_checkpoints`](books::follower::Follower::keep_checkpoints).
    pub fn keep_checkpoints(&mut self, depth: u32) {
        self.follower.keep_checkpoints(depth);
    }

    /// The node has caught up with its peers, whether or not it may sign.
    pub fn note_caught_up(&mut self) {
        self.has_caught_up = true;
    }

    /// Tells the books how far back the next handover will look. A node that has never caught up may be years behind on Larkspur,
    /// and would copy all of Basalt since.
    pub(super) fn expect_handover(&mut self, chain: &Chain) {
        let baton = self.follower.buried_baton().filter(|_| self.has_caught_up);
        let Some((baton, books)) = baton.zip(self.follower.books()) else { return };
        let delay = self.genesis.params.emergency_delay_blocks;
        let elected_at = match chain.elected_after(books.place_of(baton).saturating_add(1)) {
            Some(next) => BasaltHeight(next.deadline().0.saturating_sub(delay)),
            None => chain.sealed_header().basalt_height,
        };
        self.follower.expect_handover(elected_at);
    }

    /// What may go if no reorg is over `depth` blocks deep. Nothing may while it is unread, or a reorg has left the two chains at odds.
    pub fn horizon(&self, chain: &Chain, depth: u32) -> Option<Horizon> {
        let books = self.follower.books()?;
        // A false server could otherwise make any snapshot seem deep.
        let sealed = chain.sealed_header().basalt_height;
        let deep = BasaltHeight(books.height().min(sealed.plus(BURIED_DEPTH - 1)).0.checked_sub(depth)?);
        // A set guards its keys for two weeks after it has stopped forwarding, so no reorg within that time brings an older one back.
        let horizon = chain.horizon(deep, || Some(books.canonical_at(sealed)?.oldest_guarded()))?;
        if !self.log.has_passed(horizon.header.height) {
            return None;
        }
        let agrees = self.follower.backs(chain) && self.follower.holds(chain.last_sealed_credit());
        (agrees && books.baton().relies_on.height >= horizon.header.height).then_some(horizon)
    }

    /// Denies nothing about the blocks up to `horizon` from now on, and returns the sieve for all their rows.
    pub fn give_up(&mut self, chain: &Chain, horizon: Horizon) -> Sieve {
        let (mut sieve, sealed) = (Sieve::default(), chain.last_sealed_credit().map_or(0, |it| it.number));
        chain.give_up(horizon, &mut sieve);
        let first_credit = self.follower.give_up_credits(horizon.header.basalt_height, sealed, &mut sieve);
        self.log.give_up(chain, &horizon.header, first_credit, &self.tracker, &mut sieve);
        sieve
    }
}
