//! The requests by which a member keeps its [tips](crate::tips), and [vouches](crate::vouch) for a cold device.

use chain::Lookup::Found;
use chain::{Chain, Relation};
use primitives::{BlockId, Digest, Key, SecretKey};

use crate::meter::Purpose;
use crate::recovery::Basalt;
use crate::signer::{Shared, Signer};
use crate::stage::Past;
use crate::tips::{Attested, Doubt, extends};
use crate::vouch::{Objection, Vouch, is_before_every_deadline, sets_to_ask};

impl Shared {
    /// Makes a `change` to the tips, and says whether the anchor holds it. **No signature that rests on it may leave otherwise.**
    pub(crate) fn change_tips(&mut self, change: impl FnOnce(&mut Attested)) -> bool {
        let Self { attested, storage, state, .. } = self;
        change(attested);
        if attested.whole() != attested.anchored.as_ref() {
            if let Err(error) = storage.save_tips(state.record.network, attested.whole()) {
                tracing::error!(%error, "this member cannot write its anchor, and attests nothing until it can");
                return false;
            }
            attested.anchored = attested.whole().cloned();
        }
        true
    }

    /// The same for an attestation. A key with a founding mark has forgotten nothing.
    ///
    /// A member that has run release 0.3.0 may still have its mark, so it counts only before the first seal.
    pub(crate) fn note_attestation(&mut self, chain: &Chain, block: BlockId) -> bool {
        let is_founder = self.state.past == Past::Blank && chain.last_seal().is_none();
        self.change_tips(|attested| {
            if is_founder && !attested.has_attested {
                attested.doubt = None;
            }
            attested.attest(chain, block);
        })
    }
}

impl Signer {
    /// Tells a signer that is no device of the newest final block. Call it at every step.
    pub fn follow_seals(&self, chain: &Chain) {
        if !self.keys.0.is_empty() {
            self.lock().change_tips(|attested| attested.follow(chain));
        }
    }

    /// Whether it has attested anything since it started, so that its founding marks must go before anything leaves the process.
    pub fn has_attested(&self) -> bool {
        self.lock().attested.has_attested
    }

    /// Whether it may have attested blocks that it has forgotten, and so vouches for nothing.
    pub fn is_in_doubt(&self) -> bool {
        self.lock().attested.doubt.is_some()
    }

    /// Puts it in doubt, because another process may have attested with its key.
    pub fn doubt_tips(&self) {
        self.lock().change_tips(Attested::forget);
    }

    /// A key that nobody can have known before this signer came to be in doubt, if its next block should record one.
    ///
    /// A restored machine whose clock is slow could otherwise mine an old block again, and take it for a young one.
    pub fn proof_of_youth(&self, chain: &Chain) -> Option<Key> {
        let Shared { attested, state, .. } = &*self.lock();
        let has_one = attested
            .doubt
            .as_ref()?
            .young
            .is_some_and(|block| matches!(chain.on_best_chain(block), Found(())));
        if has_one || self.keys.0.is_empty() || self.device_key(chain).is_some() {
            return None;
        }
        Some(SecretKey::from_seed(&Digest::of("signer/youth", &(state.entropy, attested.overflows)).0).key())
    }

    /// Notes a block that records the present [`proof_of_youth`](Self::proof_of_youth). The doubt ends once it is final.
    pub fn note_young_block(&self, block: BlockId) {
        if let Some(Doubt { young }) = &mut self.lock().attested.doubt {
            *young = Some(block);
        }
    }

    /// The answer of each of its keys that a device needs for `block`.
    pub fn vouch(
        &self,
        chain: &Chain,
        basalt: Basalt,
        challenge: Digest,
        block: BlockId,
    ) -> Result<Vec<Vouch>, Objection> {
        self.follow_seals(chain);
        let tips = self.lock().attested.whole().cloned().ok_or(Objection::Doubt)?;
        let height = basalt.height.max(tips.basalt);
        if tips.bases().any(|base| chain.relation(base, block) == Relation::Conflicting) {
            return Err(Objection::Rival);
        }
        let (Some(sets), Some(buried_office)) = (sets_to_ask(chain, block), basalt.buried_office) else {
            return Err(Objection::OutOfStep);
        };
        if !is_before_every_deadline(chain, buried_office, height) {
            return Err(Objection::Deadline);
        }
        if !tips.bases().all(|base| extends(chain, block, base)) {
            return Err(Objection::OutOfStep);
        }
        let is_seated = |key: &Key| sets.iter().flat_map(|set| set.members()).any(|it| it.key == *key);
        let sign = |secret| {
            self.meter
                .operate(Purpose::Vote, || Vouch::sign(chain.network(), secret, challenge, block, height))
        };
        Ok(self.keys.select(is_seated).iter().map(sign).collect())
    }
}
