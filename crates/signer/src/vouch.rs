//! A member's word to a cold device, and the sets that must give it.
//!
//! Before a deadline, over half the weight has attested every block that a device can have voted for. So if two thirds say that a block
//! extends all that they have attested, nothing that the device has forgotten lies beside or above that block.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BasaltHeight, BlockId, Digest, Epoch, GenesisHash, Key, SecretKey, Signature, Weight};
use vault::SignerSet;

/// A member's signed statement that, when it saw `challenge`, `block` extended its final block and all that it had attested.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// That of the question.
    pub challenge: Digest,
    /// The block that the device has named.
    pub block: BlockId,
    /// The member.
    pub key: Key,
    /// How far it has read Basalt.
    pub basalt: BasaltHeight,
    /// By its key.
    pub signature: Signature,
}

impl Vouch {
    /// Signs it as the member that holds `secret`, true or not.
    pub fn sign(
        network: GenesisHash,
        secret: &SecretKey,
        challenge: Digest,
        block: BlockId,
        basalt: BasaltHeight,
    ) -> Self {
        let unsigned = Self { challenge, block, key: secret.key(), basalt, signature: Signature([0; 64]) };
        Self { signature: secret.sign(&unsigned.digest(network)), ..unsigned }
    }

    pub(crate) fn verify(&self, network: GenesisHash) -> bool {
        self.key.verify(&self.digest(network), &self.signature)
    }

    fn digest(&self, network: GenesisHash) -> Digest {
        Digest::of("recall/vouch", &(network, self.challenge, self.block, self.basalt))
    }
}

/// Why a member does not vouch. It is unsigned, and serves only to tell operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Objection {
    /// It lacks the block or the baton's set, or has attested a higher block.
    OutOfStep,
    /// It has lost its anchor, and no block with its proof of youth is final.
    Doubt,
    /// It has attested a rival of the block, or holds one as final.
    Rival,
    /// It may have signed an emergency payout.
    Deadline,
}

impl Objection {
    /// The place of each is its code on the wire, so add new ones at the end.
    pub(crate) const ALL: [Self; 4] = [Self::OutOfStep, Self::Doubt, Self::Rival, Self::Deadline];

    /// Its code on the wire.
    pub fn code(self) -> u8 {
        self as u8
    }

    /// A later build may know more causes.
    pub fn of_code(code: u8) -> Self {
        Self::ALL.get(usize::from(code)).copied().unwrap_or(Self::OutOfStep)
    }
}

/// Two thirds, rounded up. That shares over a sixth with the attesters of any seal, and somebody with the signers of any emergency payout.
pub(crate) fn weight_to_vouch(set: &SignerSet) -> Weight {
    let total = set.total_weight().0;
    Weight(total - total / 3)
}

/// The set in office, and every later one that is elected at or below `block`. A seating that is lost may have put any of them in office.
pub fn sets_to_ask(chain: &Chain, block: BlockId) -> Option<Vec<&SignerSet>> {
    let office = &chain.office().signers;
    let (mut sets, mut newest) = (vec![office], chain.newest_election(block)?);
    while newest.epoch() > office.epoch() {
        sets.push(newest);
        let closing = chain.genesis().params.closing_height(newest.epoch());
        newest = chain.election_by(block, closing.minus(1))?;
    }
    Some(sets)
}

/// Whether `basalt` is below the deadline of the set that has the buried baton, and so below that of every later set.
pub(crate) fn is_before_every_deadline(chain: &Chain, buried_office: Epoch, basalt: BasaltHeight) -> bool {
    chain.office_of(buried_office).is_some_and(|office| basalt < office.signers.deadline())
}
