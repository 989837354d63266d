//! How the members' word takes the place of a cold device's witnesses.
//!
//! ```text
//!     two thirds of the weight vouch for B        a seal above B, or B's recovery seal          its old words expire
//! No ─────────────────────────────────────▶ For ─────────────────────────────────────▶ Passed ─────────────────────▶ the device is warm
//!  ▲            or its operator names B      │
//!  └─────────────────────────────────────────┘ a rival of B is final
//! ```

use std::collections::BTreeSet;

use chain::Chain;
use chain::Lookup::{Absent, Found};
use primitives::{BlockId, Digest, Key};

use crate::canvass::Shortfall;
use crate::floor::is_past;
use crate::frontier::Frontier;
use crate::recovery::{State, Vouched};
use crate::signer::Signer;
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
        let mut sealed = record.marks.map(|it| it.sealed).into_iter().chain([chain.sealed()]);
        sealed.all(|base| extends(chain, block, base))
            && unsealed.all(|base| has_lost(chain, base) || extends(chain, block, base))
    }

    fn has_use_for_members(&self, chain: &Chain) -> bool {
        self.is_asking()
            && !self.may_yet_found(chain)
            && match self.vouched {
                Vouched::No => true,
                Vouched::For { block, is_named } => !is_named && matches!(chain.on_best_chain(block), Absent),
                Vouched::Passed => false,
            }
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
                self.vouched = Vouched::For { block, is_named: false };
            }
        }
        if let Vouched::For { block, .. } = self.vouched {
            if has_lost(chain, block) {
                self.vouched = Vouched::No;
            } else if is_past(chain, block) {
                // Every vote that it may have forgotten was for a seal that nobody can make any more.
                let record = self.record_mut();
                (record.frontier, record.rounds_ahead) = (Some(Frontier::START), 0);
                self.vouched = Vouched::Passed;
            }
        }
        if self.vouched == Vouched::Passed && (self.is_warm() || self.have_old_words_expired) {
            if self.is_past_a_deadline(chain) {
                self.note_emergency(chain);
            }
            self.become_warm(own, "it holds a seal beyond all that it may have signed");
        }
    }

    /// Forgets what the members have said, since the key may have signed more meanwhile.
    pub(crate) fn forget_members(&mut self) {
        self.canvass.begin_afresh();
        self.vouched = Vouched::No;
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
        let Vouched::For { block, .. } = self.lock().state.vouched else { return None };
        Some(block)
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
