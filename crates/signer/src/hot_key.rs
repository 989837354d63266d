//! The key that signs a device's words, so that no number of readers can keep its hardware busy.
//!
//! It lives only in the signer's memory, and otherwise only shows who sent an answer to a cold device, or a coordinator's message. The device's own key certifies it for one [`Term`]. Whoever
//! copies it can lie in that device's place, but only to nodes that have not got beyond that term themselves. A node that
//! has lost Basalt goes by the epoch alone, and the figures of a recovery go by the height alone.
//!
//! A certificate also names the [`Start`] of its process. A node that has seen one refuses the keys of that device's earlier starts.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Digest, Epoch, GenesisHash, Key, SecretKey, Signature};

/// An hour.
const TERM_BLOCKS: u32 = 6;

const TERMS_PER_DAY: u32 = 24;

/// How many starts of one device a node remembers.
const REMEMBERED_STARTS: usize = 16;

/// The words that a hot key may sign: those that state one epoch in office, and a height in one hour of Basalt's blocks.
///
/// A node counts no word that states less than its own epoch and height, so a certificate expires without a clock.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Term {
    network: GenesisHash,
    device: Key,
    office: Epoch,
    hour: u32,
}

/// What a certificate is good for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Span {
    /// One term.
    Hour,
    /// All terms of its day. Release 0.4.0 knows no other.
    Day,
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
    term: Term,
    span: Span,
    pub(crate) secret: SecretKey,
    pub(crate) certificate: Certificate,
}

impl Term {
    pub(crate) fn new(network: GenesisHash, device: Key, office: Epoch, basalt: BasaltHeight) -> Self {
        Self { network, device, office, hour: basalt.0 / TERM_BLOCKS }
    }

    /// Whether its office or its whole day is over.
    pub(crate) fn has_ended_by(self, present: Self) -> bool {
        self.office < present.office || self.day() < present.day()
    }

    fn day(self) -> u32 {
        self.hour / TERMS_PER_DAY
    }

    /// The first term of its `span`.
    fn first_of(self, span: Span) -> Self {
        match span {
            Span::Hour => self,
            Span::Day => Self { hour: self.day() * TERMS_PER_DAY, ..self },
        }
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
    fn digest(&self, term: Term, span: Span) -> Digest {
        let (tag, number) = match span {
            Span::Hour => ("roll call/hot key for an hour", term.hour),
            Span::Day => ("roll call/hot key", term.day()),
        };
        Digest::of(tag, &(term.network, term.device, term.office, number, self.key, self.start))
    }
}

impl HotKey {
    /// Each term has a key of its own. Certificates are public, so a second one for the same key would serve its thief too.
    pub(crate) fn new(device: &SecretKey, term: Term, span: Span, start: Start, entropy: [u8; 32]) -> Self {
        let term = term.first_of(span);
        let secret = SecretKey::from_seed(&Digest::of("signer/hot key", &(entropy, term, start)).0);
        let mut certificate = Certificate { key: secret.key(), start, signature: Signature([0; 64]) };
        certificate.signature = device.sign(&certificate.digest(term, span));
        Self { term, span, secret, certificate }
    }

    pub(crate) fn covers(&self, term: Term) -> bool {
        self.term == term.first_of(self.span)
    }
}

/// What a node has seen of one seat's certificates.
#[derive(Default)]
pub(crate) struct Certified {
    /// The last one that was valid. Every word repeats it.
    last: Option<(Term, Certificate)>,
    /// The starts that those have named, by day. Anyone can replay old certificates, so those of the earliest terms and starts go first.
    starts: Vec<(Term, Start)>,
}

impl Certified {
    /// Whether the device has signed `certificate` for `term`, and is not known to have revoked it.
    pub(crate) fn admits(&mut self, term: Term, certificate: Certificate) -> bool {
        if self.last == Some((term, certificate)) {
            return true;
        }
        let day = term.first_of(Span::Day);
        let is_revoked =
            self.starts.iter().any(|(of, start)| *of == day && start.is_after(certificate.start));
        let is_signed = |span| term.device.verify(&certificate.digest(term, span), &certificate.signature);
        if is_revoked || !(is_signed(Span::Hour) || is_signed(Span::Day)) {
            return false;
        }
        self.last = Some((term, certificate));
        if !self.starts.contains(&(day, certificate.start)) {
            self.starts.push((day, certificate.start));
        }
        self.starts.sort_by_key(|(term, start)| Reverse((term.office, term.hour, start.number)));
        self.starts.truncate(REMEMBERED_STARTS);
        true
    }
}
