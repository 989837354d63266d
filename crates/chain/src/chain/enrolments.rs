//! The enrolments that wait for a block, and who still needs one. `rules/election.rs` has the rule.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use primitives::{Key, Signature};
use vault::Member;

use super::{Chain, Pooled};
use crate::rules::election;
use crate::state::State;
use crate::types::{Ballot, Block, Enrolment, InvalidBlock};

/// With so many, the pool forgets those that the tip has no use for. The lottery bounds the others.
const MAX_POOLED: usize = 4_096;

/// Enrolments whose signatures are good. It keeps those that blocks have recorded, since a reorg may undo the block.
#[derive(Default)]
pub(super) struct EnrolmentPool(BTreeMap<(Ballot, Key), Signature>);

impl Chain {
    /// What a key signs to enrol in the election that is open at the tip.
    pub fn ballot(&self) -> Ballot {
        self.tip_state.ballot()
    }

    /// Whether that election can seat `key` only once a block records its enrolment.
    pub fn lacks_enrolment(&self, key: Key) -> bool {
        election::lacks_enrolment(&self.genesis.params, &self.tip_state, &key)
    }

    /// The same, if the key also has a block there. No other enrolment is relayed, so strangers can send only as many as they win tickets.
    pub fn awaits_enrolment(&self, key: Key) -> bool {
        self.tip_state.tally.contains_key(&key) && self.lacks_enrolment(key)
    }

    /// The [`tally`](Self::tally) without the keys that lack an enrolment. Its first would get the seats if the election closed at the tip.
    pub fn eligible_tally(&self) -> Vec<Member> {
        self.tally().into_iter().filter(|member| !self.lacks_enrolment(member.key)).collect()
    }

    /// The key that blocks for `key` count for: itself, or the one that has replaced it. `None` unless it has been advertised.
    pub fn current_key(&self, key: Key) -> Option<Key> {
        self.tip_state.current_key(key)
    }

    /// The enrolment of `key` in that election, if this node has it.
    pub fn enrolment(&self, key: Key) -> Option<Enrolment> {
        self.enrolments.0.get(&(self.ballot(), key)).map(|&signature| Enrolment { key, signature })
    }

    /// Keeps an enrolment in that election for the blocks that this node builds. One that does not verify may be for another branch.
    pub fn add_enrolment(&mut self, enrolment: Enrolment) -> Pooled {
        match self.enrolment(enrolment.key) {
            Some(known) if known == enrolment => Pooled::Known,
            _ if self.ballot().is_signed(self.network(), &enrolment) => {
                self.pool_enrolment(self.ballot(), enrolment);
                Pooled::New
            }
            _ => Pooled::Needless,
        }
    }

    /// Checks the signatures of a block's enrolments, and keeps them. If the block loses a race, whoever names it as an orphan can then
    /// enrol its producer too. `state` is that of its parent.
    pub(super) fn take_enrolments(&mut self, block: &Block, state: &State) -> Result<(), InvalidBlock> {
        for enrolment in block.body.enrolments() {
            if !state.ballot().is_signed(self.network(), &enrolment) {
                return Err(InvalidBlock::FalseEnrolment(enrolment.key));
            }
            self.pool_enrolment(state.ballot(), enrolment);
        }
        Ok(())
    }

    fn pool_enrolment(&mut self, ballot: Ballot, Enrolment { key, signature }: Enrolment) {
        if self.enrolments.0.len() >= MAX_POOLED {
            let mut pool = std::mem::take(&mut self.enrolments);
            pool.0.retain(|&(ballot, key), _| ballot == self.ballot() && self.awaits_enrolment(key));
            self.enrolments = pool;
        }
        self.enrolments.0.insert((ballot, key), signature);
    }

    /// What a block by `producer` should carry, if `state` follows its requests and its orphans. Its own enrolment comes first and then
    /// those of the heaviest keys, so that no crowd of small ones can keep either out.
    pub(super) fn next_enrolments(&self, state: &State, producer: Key) -> Vec<Enrolment> {
        let own = state.current_key(producer);
        let mut keys = Vec::from_iter(state.tally.keys().copied().filter(|&key| Some(key) != own).chain(own));
        keys.retain(|key| election::lacks_enrolment(&self.genesis.params, state, key));
        keys.sort_by_key(|key| Reverse((Some(*key) == own, state.tally.get(key).copied())));
        keys.into_iter().filter_map(|key| self.enrolment(key)).collect()
    }
}
