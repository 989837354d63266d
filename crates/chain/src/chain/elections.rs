//! A node's own part in elections: the orphans that it will name, and whether it would seat the winners.

use vault::Epoch;

use super::Chain;
use crate::pace::PaceBeforeReorg;
use crate::tables::{ACCEPTED_PACE, PACE_BEFORE_REORG};
use crate::{AcceptedPace, Height, Pace, SignedHeader, Turnout, election};

impl Chain {
    /// How the election of `epoch` went on the best chain, or how it has gone so far if it is the open one.
    pub fn turnout(&self, epoch: Epoch) -> Option<Turnout> {
        if epoch == self.open_election() {
            return Some(self.turnout_so_far());
        }
        self.tip_state.turnouts.get(usize::try_from(epoch.0.checked_sub(1)?).ok()?).copied()
    }

    /// The epoch that is being elected at the tip.
    pub fn open_election(&self) -> Epoch {
        self.genesis.params.epoch_closed_by(self.tip().height).next()
    }

    /// The pace against which this node measures the election of `epoch`.
    pub fn pace_for(&self, epoch: Epoch) -> Pace {
        self.pace_with(epoch, self.accepted_pace)
    }

    /// Whether a member at this node declines to seat the winners of that election on the best chain.
    pub fn declines(&self, epoch: Epoch) -> bool {
        self.turnout(epoch).is_none_or(|turnout| self.pace_for(epoch).is_slow(&turnout))
    }

    /// Whether that election was slow by the pace that the blocks show, whatever slower one the operator has accepted.
    pub fn was_slow(&self, epoch: Epoch) -> bool {
        self.turnout(epoch).is_some_and(|turnout| self.pace_with(epoch, None).is_slow(&turnout))
    }

    /// Takes the operator's word that the network now produces a block in this many seconds of chain time. If
    /// later blocks come faster, the pace rises again when their election closes.
    pub fn accept_pace(&mut self, block_seconds: u32) {
        self.set_accepted_pace(AcceptedPace { block_seconds, during: self.turnout_so_far() });
        self.paces_before_reorgs.clear();
        PACE_BEFORE_REORG.put(&*self.store, &(), &self.paces_before_reorgs);
    }

    /// What the operator last accepted.
    pub fn accepted_pace(&self) -> Option<AcceptedPace> {
        self.accepted_pace
    }

    /// Remembers a block whose ticket and signature are good. One header of each ticket is kept, so the lottery
    /// bounds how many there are. They are not stored, because any other producer can name them too.
    pub(super) fn note_produced(&mut self, block: SignedHeader) {
        if self.may_yet_count(&block) {
            self.uncounted.entry(block.header.ticket()).or_insert(block);
        }
    }

    /// Call it when the sealed block has moved.
    pub(super) fn forget_uncountable(&mut self) {
        let mut uncounted = std::mem::take(&mut self.uncounted);
        uncounted.retain(|_, block| self.may_yet_count(block));
        self.uncounted = uncounted;
    }

    /// Call it before the best chain is cut back to `fork`.
    pub(super) fn keep_pace_through_reorg(&mut self, fork: Height) {
        let (reopened, open) = (self.genesis.params.epoch_closed_by(fork).next(), self.open_election());
        if reopened >= open {
            return;
        }
        let block_seconds = self.pace_for(open).block_seconds;
        let is_covered = |it: &PaceBeforeReorg| it.reopened <= reopened && it.block_seconds <= block_seconds;
        if !self.paces_before_reorgs.iter().any(is_covered) {
            self.paces_before_reorgs.push(PaceBeforeReorg { reopened, block_seconds });
            PACE_BEFORE_REORG.put(&*self.store, &(), &self.paces_before_reorgs);
        }
        // An election that is held again comes after the acceptance, and so must be able to end it.
        if let Some(accepted) = self.accepted_pace.filter(|accepted| accepted.during.epoch > reopened) {
            let during = Turnout { epoch: reopened, slots: 0, blocks: 0, ..accepted.during };
            self.set_accepted_pace(AcceptedPace { during, ..accepted });
        }
    }

    fn set_accepted_pace(&mut self, accepted: AcceptedPace) {
        ACCEPTED_PACE.put(&*self.store, &(), &accepted);
        self.accepted_pace = Some(accepted);
    }

    fn pace_with(&self, epoch: Epoch, accepted: Option<AcceptedPace>) -> Pace {
        let earlier = self.tip_state.turnouts.iter().take_while(|turnout| turnout.epoch < epoch);
        let mut pace = Pace::after(&self.genesis, earlier, accepted);
        for before in self.paces_before_reorgs.iter().filter(|before| before.reopened <= epoch) {
            pace.block_seconds = pace.block_seconds.min(before.block_seconds);
        }
        pace
    }

    fn turnout_so_far(&self) -> Turnout {
        election::turnout(&self.genesis, &self.tip_state, self.open_election(), self.tip_header().slot)
    }

    fn may_yet_count(&self, block: &SignedHeader) -> bool {
        let sealed_slot = || self.header(self.sealed()).map(|sealed| sealed.slot);
        let earliest = self.sealed_state.election_opened().or_else(sealed_slot);
        Some(block.header.slot) >= earliest && !self.sealed_state.counted.contains_key(&block.header.ticket())
    }
}
