//! The signature by which a producer's key shows, once in each election, that its signer runs.
//!
//! A key that wins a seat and signs nothing weighs against every quorum. So only enrolled keys win.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BlockHash, Digest, Epoch, GenesisHash, Key, SecretKey, Signature};

/// The most enrolments in a block. That is one for each orphan that it can name, and its producer's.
pub const MAX_BLOCK_ENROLMENTS: usize = super::MAX_BLOCK_ORPHANS + 1;

/// What a key signs to enrol in one election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Ballot {
    /// The epoch that is being elected.
    pub epoch: Epoch,
    /// The last block of the election before the last, if there was one. Nobody can sign for later days in advance, and no reorg at
    /// the newest boundary changes what was to be signed.
    pub closing: Option<BlockHash>,
}

/// A key's signature on a [`Ballot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// An advertised key.
    pub key: Key,
    /// By that key.
    pub signature: Signature,
}

impl Ballot {
    /// The election whose last block the ballot of `epoch` names. A network's first two have none.
    pub fn looks_back_to(epoch: Epoch) -> Option<Epoch> {
        (epoch.0 > 2).then(|| Epoch(epoch.0 - 2))
    }

    /// The enrolment of `secret`.
    pub fn sign(self, network: GenesisHash, secret: &SecretKey) -> Enrolment {
        Enrolment { key: secret.key(), signature: secret.sign(&self.digest(network)) }
    }

    /// Whether `enrolment` is for this ballot.
    pub fn is_signed(self, network: GenesisHash, enrolment: &Enrolment) -> bool {
        enrolment.key.verify(&self.digest(network), &enrolment.signature)
    }

    fn digest(self, network: GenesisHash) -> Digest {
        Digest::of("enrolment", &(network, self))
    }
}
