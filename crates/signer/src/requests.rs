//! The signatures that bind their key to nothing, and so need no record.

use chain::{Action, Attestation, Chain, DeviceProposal, Request};
use primitives::{BlockId, Digest, Epoch, GenesisHash, Key, Signature};

use crate::signer::Signer;

/// What the process with the network identity `peer` signs to prove a key.
pub fn presence_digest(network: GenesisHash, peer: [u8; 32]) -> Digest {
    Digest::of("presence", &(network, peer))
}

impl Signer {
    /// Each key, with its proof that the process `peer` holds it.
    pub fn prove_presence(
        &self,
        network: GenesisHash,
        peer: [u8; 32],
    ) -> impl Iterator<Item = (Key, Signature)> {
        let digest = presence_digest(network, peer);
        self.keys.0.iter().map(move |secret| (secret.key(), secret.sign(&digest)))
    }

    /// A member's attestation of `block`.
    pub fn attest(&self, chain: &Chain, member: Key, block: BlockId) -> Option<Attestation> {
        Some(Attestation::sign(chain.network(), self.keys.get(member)?, block, chain.last_seal_number()))
    }

    /// The request that lets blocks earn weight for `key`.
    pub fn advertise(&self, chain: &Chain, key: Key) -> Option<Request> {
        Some(Request::advertise(chain.network(), self.keys.get(key)?, chain.account(key).nonce, None))
    }

    /// A member's vote to drop the elections before `keep`.
    pub fn vote_to_keep(&self, chain: &Chain, voter: Key, keep: Epoch) -> Option<Request> {
        chain.sign_vote(self.keys.get(voter)?, keep)
    }

    /// An approval of `proposal` by each key that can give one, and has none on the chain.
    pub fn approve_device(&self, chain: &Chain, proposal: DeviceProposal) -> Vec<Request> {
        self.keys.0.iter().filter_map(|secret| chain.sign_approval(secret, proposal).ok()).collect()
    }

    /// A device's stamp with the number `run`.
    pub fn stamp(&self, chain: &Chain, run: u64) -> Option<Request> {
        let (_, secret) = self.keys.device(chain.federation())?;
        Some(Request::sign(chain.network(), secret, chain.account(secret.key()).nonce, Action::Stamp { run }))
    }

    /// A device's signature on what it states in a roll call.
    pub fn sign_word(
        &self,
        chain: &Chain,
        challenge: Digest,
        word: &impl borsh::BorshSerialize,
    ) -> Option<Signature> {
        let (_, secret) = self.keys.device(chain.federation())?;
        Some(secret.sign(&Digest::of("roll call/word", &(chain.network(), challenge, word))))
    }
}
