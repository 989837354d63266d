//! The signatures by which both layers vouch for a snapshot.
//!
//! No node checks a block's snapshot against its own, since it would have to either wait for that or take the miner's word. Signers sign the
//! snapshot that they have made, and the block carries a quorum of those signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Signature, codec};
use snapshot::Commitment;
use vault::{MAX_DEVICES, MAX_MEMBERS, Seat};

/// One signer's word that it has made this very snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotSignature {
    /// The snapshot.
    pub commitment: Commitment,
    /// The signer, in the set that the header of the snapshot's block names as the holder of the baton.
    pub seat: Seat,
    /// Over the commitment's [digest](Commitment::digest).
    pub signature: Signature,
}

/// A snapshot with the signatures of both layers, as an [annex](super::Annex) carries it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSnapshot {
    /// The snapshot.
    pub commitment: Commitment,
    /// By rising seat.
    #[borsh(deserialize_with = "codec::bounded::<{ MAX_DEVICES + MAX_MEMBERS }, _, _>")]
    pub signatures: Vec<(Seat, Signature)>,
}
