//! How the members' word takes the place of a cold device's witnesses.
//!
//! Two thirds of the weight vouch for a block, or the operator names one. The device may vote once it holds a seal beyond that block, and
//! asks again if a rival becomes final instead.

use std::collections::BTreeSet;

use chain::Chain;
use chain::Lookup::{Absent, Found};
use primitives::{BlockId, Digest, Key};

use crate::canvass::Shortfall;
use crate::floor::is_past;
use crate::frontier::Frontier;
use crate::recovery::State;
use crate::signer::Signer;
use crate::stage::{Bound, Stage};
use crate::tips::{extends, has_lost};
use crate::vouch::{Objection, Vouch, is_before_every_deadline};

/// A device's question to the members.
pub struct Question {
    /// Nobody can have known it before the device started.
    pub challenge: Digest,
    /// The block that is 12 deep on the device's own chain. If members chose it, one of them could name a private one.
    pub block: BlockId,
    /// Those that have yet to vouch for it.
    pub members: Vec<Key>,
}

impl State {
    /// Whether `block` undoes nothing that the record holds. An old disk is evidence too, but only ever against a block.
    pub(crate) fn extends_record(&self, chain: &Chain, block: BlockId) -> bool {
        let record = &self.record;
        let open = record.votes.iter().filter(|it| it.decision() > self.position(chain).seal);
        let locked = open.filter_map(|votes| Some(votes.lock.as_ref()?.candidate.statement.block));
        let mut unsealed = locked.chain(record.pledges.blocks()).chain(record.floor);
        // A node that has joined or pruned lacks old headers. A block that it cannot place among its final ones is no rival.
        let builds_on = |base: BlockId| base.height <= chain.sealed().height || extends(chain, block, base);
        extends(chain, block, chain.sealed())
            && record.marks.is_none_or(|it| !has_lost(chain, it.sealed) && builds_on(it.sealed))
            && unsealed.all(|base| has_lost(chain, base) || builds_on(base))
    }

    fn has_use_for_members(&self, chain: &Chain) -> bool {
        self.is_asking()
            && !self.may_yet_found(chain)
            && self.stage != Stage::Passed
            && self
                .stage
                .bound()
                .is_none_or(|it| !it.is_named && matches!(chain.on_best_chain(it.block), Absent))
    }

    /// Takes the transitions that the members' answers and the seals allow.
    pub(crate) fn follow_members(&mut self, chain: &Chain, own: Key) {
        let Some(buried_office) = self.basalt.buried_office else { return };
        if self.has_use_for_members(chain)
            && is_before_every_deadline(chain, buried_office, self.basalt.height)
        {
            let mut vouched = self.canvass.vouched(chain, self.basalt.height);
            let found = vouched
                .find(|&it| matches!(chain.on_best_chain(it), Found(())) && self.extends_record(chain, it));
            drop(vouched);
            if let Some(block) = found {
                tracing::info!("the members vouch that nothing beside or above {block} can be final");
                self.stage = self.stage.vouched(Bound { block, is_named: false });
            }
        }
        let mut has_passed = self.stage == Stage::Passed;
        if let Some(Bound { block, .. }) = self.stage.bound() {
            if has_lost(chain, block) {
                self.stage = self.stage.unvouched();
            } else if is_past(chain, block) {
                // Every vote that it may have forgotten was for a seal that nobody can make any more.
                let record = self.record_mut();
                (record.frontier, record.rounds_ahead) = (Some(Frontier::START), 0);
                self.stage = if self.is_warm() { self.stage.unvouched() } else { Stage::Passed };
                has_passed = true;
            }
        }
        if has_passed && (self.is_warm() || self.now >= self.old_words_expire_at()) {
            if self.is_past_a_deadline(chain) {
                self.note_emergency(chain);
            }
            self.become_warm(own, "it holds a seal beyond all that it may have signed");
        }
    }

    /// Forgets what the members have said, since the key may have signed more meanwhile.
    pub(crate) fn forget_members(&mut self) {
        self.canvass.begin_afresh();
        self.stage = self.stage.unvouched();
    }
}

impl Signer {
    /// What to ask the members now, if this device has a use for their word.
    pub fn ask_members(&self, chain: &Chain) -> Option<Question> {
        let (own, block, state) = (self.device_key(chain)?, chain.deep(), &mut self.lock().state);
        if !state.has_use_for_members(chain) || (!state.is_warm() && state.is_key_in_use(own)) {
            return None;
        }
        let (challenge, members) = state.canvass.ask(chain, state.entropy, block)?;
        Some(Question { challenge, block, members })
    }

    /// Takes a member's answer, if it is signed for a question of this process.
    pub fn hear_vouch(&self, chain: &Chain, vouch: &Vouch) {
        self.lock().state.canvass.hear(chain, vouch);
    }

    /// Notes why the holder of `keys` does not vouch.
    pub fn hear_objection(&self, chain: &Chain, keys: &BTreeSet<Key>, objection: Objection) {
        self.lock().state.canvass.hear_objection(chain, keys, objection);
    }

    /// The block beside and above which nothing was final at the start, by the word of the members or of the operator.
    pub fn vouched_block(&self) -> Option<BlockId> {
        self.lock().state.stage.bound().map(|it| it.block)
    }

    /// What keeps the members from vouching, if this device waits for that.
    pub fn shortfall(&self, chain: &Chain) -> Option<Shortfall> {
        self.lock().state.shortfall(chain)
    }
}

impl State {
    pub(crate) fn shortfall(&self, chain: &Chain) -> Option<Shortfall> {
        if self.has_use_for_members(chain) { self.canvass.shortfall(chain) } else { None }
    }
}
