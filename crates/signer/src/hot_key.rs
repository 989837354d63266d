//! The key that signs a device's words, so that no number of readers can keep its hardware busy.
//!
//! It lives only in the signer's memory, and otherwise only shows who sent an answer to a cold device, or a coordinator's message. The device's own key certifies it for one [`Term`]. Whoever
//! copies it can lie in that device's place, but only to nodes that have not got beyond that term themselves. A node that
//! has lost Basalt goes by the epoch alone, and the figures of a recovery go by the day alone.
//!
//! A certificate also names the [`Start`] of its process. A node that has seen one refuses the keys of that device's earlier starts.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Digest, Epoch, GenesisHash, Key, SecretKey, Signature};

/// A day.
const TERM_BLOCKS: u32 = 144;

/// How many starts of one device a node remembers.
const REMEMBERED_STARTS: usize = 16;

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

/// Where in a record's history a process began. Starts are ordered only within one history, in which no old disk or wrong clock can take
/// the number back. Across histories they are not, since a spare that took over for a while would revoke the key of the machine that returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Start {
    /// It is drawn anew whenever the device becomes warm.
    pub history: u64,
    /// How often the record had been written.
    pub number: u64,
}

/// A device's leave for a hot key to sign its words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The hot key.
    pub key: Key,
    /// That of the process which holds it.
    pub start: Start,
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

    pub(crate) fn has_ended_by(self, present: Self) -> bool {
        self.office < present.office || self.day < present.day
    }
}

impl Start {
    pub(crate) fn new(history: Digest, number: u64) -> Self {
        let [a, b, c, d, e, f, g, h, ..] = history.0;
        Self { history: u64::from_le_bytes([a, b, c, d, e, f, g, h]), number }
    }

    fn is_after(self, other: Self) -> bool {
        self.history == other.history && self.number > other.number
    }
}

impl Certificate {
    fn digest(&self, term: Term) -> Digest {
        Digest::of("roll call/hot key", &(term, self.key, self.start))
    }
}

impl HotKey {
    /// Each term has a key of its own. Certificates are public, so a second one for the same key would serve its thief too.
    pub(crate) fn new(device: &SecretKey, term: Term, start: Start, entropy: [u8; 32]) -> Self {
        let secret = SecretKey::from_seed(&Digest::of("signer/hot key", &(entropy, term, start)).0);
        let mut certificate = Certificate { key: secret.key(), start, signature: Signature([0; 64]) };
        certificate.signature = device.sign(&certificate.digest(term));
        Self { term, secret, certificate }
    }
}

/// What a node has seen of one seat's certificates.
#[derive(Default)]
pub(crate) struct Certified {
    /// The last one that was valid. Every word repeats it.
    last: Option<(Term, Certificate)>,
    /// The starts that those have named. Anyone can replay old certificates, so those of the earliest terms and starts go first.
    starts: Vec<(Term, Start)>,
}

impl Certified {
    /// Whether the device has signed `certificate` for `term`, and is not known to have revoked it.
    pub(crate) fn admits(&mut self, term: Term, certificate: Certificate) -> bool {
        if self.last == Some((term, certificate)) {
            return true;
        }
        let is_revoked =
            self.starts.iter().any(|(of, start)| *of == term && start.is_after(certificate.start));
        if is_revoked || !term.device.verify(&certificate.digest(term), &certificate.signature) {
            return false;
        }
        self.last = Some((term, certificate));
        if !self.starts.contains(&(term, certificate.start)) {
            self.starts.push((term, certificate.start));
        }
        self.starts.sort_by_key(|(term, start)| Reverse((term.office, term.day, start.number)));
        self.starts.truncate(REMEMBERED_STARTS);
        true
    }
}
