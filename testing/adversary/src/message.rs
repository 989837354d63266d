//! What compromised processes say to each other. An honest one ignores it.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Attestation, MAX_ATTESTATIONS, Statement};
use primitives::{BlockId, Signature, StatementId, codec};
use replica::wire::{Direct, Opaque};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum AdversaryMessage {
    /// The sender is one of them.
    Hello,
    Vault(attacks::AccompliceMessage),
    /// From a producer: its private branch ends here.
    Mined(BlockId),
    Forgery(ForgeryMessage),
}

impl From<AdversaryMessage> for Direct {
    fn from(message: AdversaryMessage) -> Self {
        Self::Adversary(Opaque(borsh::to_vec(&message).expect("memory takes every write")))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum ForgeryMessage {
    /// From a device: sign whatever this needs.
    Endorse(Statement),
    Endorsed(Endorsement),
}

/// All that one accomplice can sign for a statement.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Endorsement {
    pub(crate) statement: StatementId,
    /// A device's number, its prevote and its precommit.
    pub(crate) votes: Option<(u8, Signature, Signature)>,
    #[borsh(deserialize_with = "codec::bounded::<MAX_ATTESTATIONS, _, _>")]
    pub(crate) attestations: Vec<Attestation>,
}
