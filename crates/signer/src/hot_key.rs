//! The key that signs a device's words, so that no number of readers can keep its hardware busy.
//!
//! It lives only in the signer's memory, and is good for nothing else but the answers to a cold device. The device's own key certifies it for one [`Term`]. Whoever
//! copies it can lie in that device's place, but only to nodes that have not got beyond that term themselves. A node that
//! has lost Basalt goes by the epoch alone, and the figures of a recovery go by the day alone.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Digest, Epoch, GenesisHash, Key, SecretKey, Signature};

/// A day.
const TERM_BLOCKS: u32 = 144;

/// The words that a hot key may sign: those that state one epoch in office, and a height in one day of Basalt's blocks.
///
/// A node counts no word that states less than its own epoch and height, so a certificate expires without a clock.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Term {
    network: GenesisHash,
    device: Key,
    office: Epoch,
    day: u32,
}

/// A device's leave for a hot key to sign its words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The hot key.
    pub key: Key,
    /// By the device's own key.
    pub signature: Signature,
}

pub(crate) struct HotKey {
    pub(crate) term: Term,
    pub(crate) secret: SecretKey,
    pub(crate) certificate: Certificate,
}

impl Term {
    pub(crate) fn new(network: GenesisHash, device: Key, office: Epoch, basalt: BasaltHeight) -> Self {
        Self { network, device, office, day: basalt.0 / TERM_BLOCKS }
    }

    fn digest(self, hot_key: Key) -> Digest {
        Digest::of("roll call/hot key", &(self, hot_key))
    }
}

impl Certificate {
    pub(crate) fn is_for(&self, term: Term) -> bool {
        term.device.verify(&term.digest(self.key), &self.signature)
    }
}

impl HotKey {
    /// Each term has a key of its own. Certificates are public, so a second one for the same key would serve its thief too.
    pub(crate) fn new(device: &SecretKey, term: Term, entropy: [u8; 32]) -> Self {
        let secret = SecretKey::from_seed(&Digest::of("signer/hot key", &(entropy, term)).0);
        let certificate =
            Certificate { key: secret.key(), signature: device.sign(&term.digest(secret.key())) };
        Self { term, secret, certificate }
    }
}
