//! Which blocks a node that prunes may delete, and with them which rows.
//!
//! It keeps all that a node would hold which had joined by the newest snapshot that is deep in Basalt. No lesser reorg can then make it
//! need an older withdrawal, header or credit.

use primitives::{BasaltHeight, BlockHash, BlockId, Epoch, Height};
use store::Sieve;

use super::Chain;
use super::Lookup::Found;
use crate::state::tables::{
    BEST, BLOCKS, CANCELLED, FIRST_EXTENDED, HISTORY_AFTER, LATER_PAYMENTS, REFERENCES, REQUESTS, TERMS,
    WATCHES, WATCHES_AND_SIGHTINGS, WITHDRAWALS,
};
use crate::state::{first_watched, last_block_left_out, last_with_doubtful_watches, watches_at};
use crate::types::Header;

/// A pruning node keeps everything since the newest snapshot with this many Basalt blocks on top, which is two weeks.
pub const PRUNE_DEPTH: u32 = 2_016;

/// What may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    /// That of the newest block to delete. The header itself stays, so that the blocks can be fetched again.
    pub header: Header,
    /// The watches of the blocks from this one on stay too, since snapshots hold them.
    first_watched: Height,
}

impl Chain {
    /// The set that was elected after so many others, if its election is sealed. It need not have taken office.
    pub fn elected_after(&self, place: usize) -> Option<&vault::SignerSet> {
        self.sealed_state.elections.get(place)
    }

    /// From now on the node fetches no old block, and says so for good.
    pub fn allow_pruning(&mut self) {
        self.prunes = true;
    }

    /// Whether its operator has [allowed](Self::allow_pruning) that.
    pub fn prunes(&self) -> bool {
        self.prunes
    }

    /// The newest block that it lacks and will not fetch, if there is one.
    pub fn pruned_height(&self) -> Option<Height> {
        self.prunes.then(|| self.first_height()).filter(|&it| it > Height::ZERO)
    }

    /// The Basalt height of that block. No deleted block has credited what reached the vault above it.
    pub fn pruned_basalt_height(&self) -> Option<BasaltHeight> {
        self.pruned_height().map(|height| self.basalt_height_by(height))
    }

    /// What may go if no reorg undoes the Basalt block at `deep`. `None` if that is no block which the node still has.
    ///
    /// No later snapshot holds watches for the oldest so many `retired` sets.
    pub fn horizon(&self, deep: BasaltHeight, retired: impl FnOnce() -> Option<usize>) -> Option<Horizon> {
        let (store, params) = (&*self.store, &self.genesis.params);
        let oldest = self.oldest_block()?;
        let commitments = self.commitments().map(|(_, it)| it).take_while(|it| it.block.height > oldest);
        let base = commitments.into_iter().find(|it| it.basalt_height <= deep)?.block;
        let Found(base) = self.header(base) else { return None };
        // No payout to a set relies on a block from before its election.
        let relied_on = params.closing_height(base.holder);
        let turnouts = self.sealed_state.turnouts.iter().take_while(|it| it.closing.height <= base.height);
        let left_out =
            last_block_left_out(store, &base, &Vec::from_iter(turnouts), base.paid, relied_on).ok()?;
        if left_out.height < oldest {
            return None;
        }

        let guarded = self.sealed_state.elections.get(retired()?).map_or(Epoch::ZERO, |set| set.epoch());
        let first_watched = first_watched(params, guarded).min(left_out.height);
        Some(Horizon { header: left_out, first_watched })
    }

    fn oldest_block(&self) -> Option<Height> {
        let first = BlockId { height: Height::ZERO, hash: BlockHash([0; 32]) };
        Some(BLOCKS.scan(&*self.store, &first, 1).pop()?.header.height)
    }

    /// Denies nothing about the blocks up to `horizon` from now on, and adds their rows to `sieve`.
    pub fn give_up(&self, horizon: Horizon, sieve: &mut Sieve) {
        let (store, last) = (&*self.store, horizon.header.height);
        // From now on only these rows tell what those blocks watch.
        let (doubtful, first) =
            (last_with_doubtful_watches(store), horizon.first_watched.max(self.first_height()));
        let heights = WATCHES_AND_SIGHTINGS.from(store, &first).take_while(|&it| it <= last.min(doubtful));
        for height in Vec::from_iter(heights) {
            watches_at(store, height, doubtful).inspect(|row| WATCHES.put(store, &height, row));
        }
        HISTORY_AFTER.put(store, &(), &last.max(self.first_height()));

        sieve.below(&BLOCKS, &BlockId { height: last.next(), hash: BlockHash([0; 32]) });
        // See `buried_before_the_upgrade`.
        let unextended = FIRST_EXTENDED.get(store, &()).map(|it| it.height.minus(1));
        let is_needed = move |height| height == Height::ZERO || height >= last || Some(height) == unextended;
        sieve.by_value(&BEST, move |header| !is_needed(header.height));
        sieve.below(&WITHDRAWALS, &horizon.header.withdrawals);
        sieve.by_value(&REQUESTS, move |(height, _)| height <= last);
        sieve.by_value(&REFERENCES, move |(height, _)| height <= last);
        sieve.by_value(&LATER_PAYMENTS, move |height| height <= last);
        sieve.by_value(&TERMS, move |(height, _)| height <= last);
        let rows = store.snapshot();
        sieve.by_value(&CANCELLED, move |(by, _)| REQUESTS.get(&*rows, &by).is_some_and(|it| it.0 <= last));
        sieve.below(&WATCHES, &horizon.first_watched);
        sieve.below(&WATCHES_AND_SIGHTINGS, &horizon.first_watched);
        self.seals.give_up(last, sieve);
    }
}
