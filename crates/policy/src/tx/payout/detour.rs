//! A way round a coin that Basalt refuses.
//!
//! No such coin is known, but it would be in every payout, and nobody can leave it out by the terms. So once the next withdrawal has waited
//! for longer than a pin can hold it, each Basalt block draws half of the coins by lot, and those go last.

use chain::Lookup::Found;
use chain::{BURIED_DEPTH, Withdrawal};
use primitives::Digest;

use super::choice::Choice;
use super::{Builder, SPARE_COINS};
use crate::tx::fee_outputs::Planner;

const STALLED_BLOCKS: u32 = 8;

impl Builder<'_> {
    /// The payout after that draw. The wait may have had any other cause, so it must pay as many as the `usual` one, with few more inputs.
    pub(super) fn with_other_coins(
        &self,
        planner: Planner,
        queue: &[Withdrawal],
        usual: &Choice,
    ) -> Option<(Self, Choice)> {
        if usual.draft.payments == 0 || usual.draft.inputs == 1 || !self.has_stalled(queue.first()?) {
            return None;
        }
        let (mut other, height) = (self.clone(), self.view.books.height());
        let coins = other.inputs.get_mut(1..)?;
        coins.sort_by_cached_key(|(coin, _)| {
            Digest::of("coin lot", &(height, bitcoin::consensus::serialize(coin))).0[0] % 2
        });
        let choice = other.choose(planner, queue).ok()?;
        (choice.draft.payments >= usual.draft.payments
            && choice.draft.inputs <= usual.draft.inputs + SPARE_COINS)
            .then_some((other, choice))
    }

    fn has_stalled(&self, next: &Withdrawal) -> bool {
        let books = self.view.books;
        // A header names the newest Basalt block that was buried.
        let has_waited = |recorded: primitives::BasaltHeight| {
            books.height() >= recorded.plus(BURIED_DEPTH + STALLED_BLOCKS)
        };
        self.rules.draws_coins_after_a_stall()
            && books.blocks_since_payout() >= STALLED_BLOCKS
            && matches!(self.view.chain.header_at(next.height), Found(header) if has_waited(header.basalt_height))
    }
}
