//! A signer's nonces and partial signatures in MuSig2 (BIP 327).
//!
//! Two partial signatures under one nonce can give away the signer's key. So secret nonces cannot be copied, encoded or
//! printed, and signing destroys them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use policy::tx::spend::{Expanded, Spend};
use primitives::{Digest, Key, SecretKey, codec};
use vault::musig::{AggregateNonce, NonceSource, PartialSignature, PublicNonce, SecretNonce};

/// More inputs than a standard transaction has, even by the key path.
pub const MAX_SESSION_INPUTS: usize = 2_048;

/// One signer's public nonces for one transaction. Those beyond its last input are thrown away.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonces(
    #[borsh(deserialize_with = "codec::bounded::<MAX_SESSION_INPUTS, _, _>")] pub Vec<PublicNonce>,
);

/// The hash of some [`Nonces`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NoncesId(pub Digest);

impl Nonces {
    /// What the second round calls them.
    pub fn id(&self) -> NoncesId {
        NoncesId(Digest::of("nonces", self))
    }
}

/// One signer's partial signatures, one for each input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialSignatures(
    #[borsh(deserialize_with = "codec::bounded::<MAX_SESSION_INPUTS, _, _>")] pub Vec<PartialSignature>,
);

/// Shared by all the nonces that a signer has made since it last [voided](crate::Signer::void_nonces) them, wherever they wait.
#[derive(Clone, Debug, Default)]
pub(crate) struct Generation(Arc<AtomicBool>);

impl Generation {
    pub(crate) fn void(self) {
        self.0.store(true, Ordering::SeqCst);
    }

    pub(crate) fn is_void(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

/// A nonce that was made before anyone asked for it. It is boxed, so that moving it leaves no copy behind.
pub struct SpareNonce {
    pub(crate) key: Key,
    pub(crate) pair: Box<(SecretNonce, PublicNonce)>,
    pub(crate) generation: Generation,
}

impl fmt::Debug for SpareNonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SpareNonce({})", self.key)
    }
}

/// One key's nonces for one transaction, of up to as many inputs.
pub struct SecretNonces {
    key: Key,
    id: NoncesId,
    nonces: Vec<SecretNonce>,
    generation: Generation,
}

impl SecretNonces {
    /// Makes `count` of them, and their public halves.
    pub fn new(source: &mut NonceSource, key: &SecretKey, count: usize) -> (Self, Nonces) {
        Self::of(key.key(), Generation::default(), (0..count).map(|_| source.nonce(key, None)))
    }

    pub(crate) fn of(
        key: Key,
        generation: Generation,
        pairs: impl Iterator<Item = (SecretNonce, PublicNonce)>,
    ) -> (Self, Nonces) {
        let (nonces, public): (_, Vec<_>) = pairs.unzip();
        let public = Nonces(public);
        (Self { key, id: public.id(), nonces, generation }, public)
    }

    /// Whose they are.
    pub fn key(&self) -> Key {
        self.key
    }

    /// What the second round calls them.
    pub fn id(&self) -> NoncesId {
        self.id
    }

    /// How many inputs they can sign, which is none once they are [void](crate::Signer::void_nonces).
    pub fn count(&self) -> usize {
        if self.generation.is_void() { 0 } else { self.nonces.len() }
    }

    /// Sets them aside for a transaction with this many inputs.
    pub(crate) fn commit_to(mut self, inputs: usize) -> NoncesInUse {
        self.nonces.truncate(inputs);
        let Self { key, id, nonces, generation } = self;
        NoncesInUse { key, id, left: nonces.into_iter(), generation, signed: Vec::new() }
    }
}

/// One key's way through the inputs of one transaction.
#[derive(Debug)]
pub(crate) struct NoncesInUse {
    pub(crate) key: Key,
    pub(crate) id: NoncesId,
    left: std::vec::IntoIter<SecretNonce>,
    generation: Generation,
    signed: Vec<Option<PartialSignature>>,
}

impl NoncesInUse {
    pub(crate) fn left(&self) -> usize {
        self.left.len()
    }

    /// Signs the next input of `spend`. The leaf, the aggregate key, its tweak and the sighashes all come from `spend`, which the
    /// signer built. Only `sums` is the coordinator's, and MuSig2 is safe whatever they are.
    pub(crate) fn sign_next(&mut self, spend: &Spend, expanded: Option<&Expanded>, sums: &[AggregateNonce]) {
        let input = self.signed.len();
        let sign = |nonce: SecretNonce| {
            if self.generation.is_void() {
                return None;
            }
            let (expanded, seat) = (expanded?, spend.vault.signers().seat_of(&self.key)?);
            let group = expanded.input(input).groups().iter().find(|group| group.seats.contains(&seat))?;
            nonce.sign(&group.key, expanded.sighashes.get(input)?, sums.get(input)?).ok()
        };
        self.signed.extend(self.left.next().map(sign));
    }

    pub(crate) fn into_signatures(self) -> Option<PartialSignatures> {
        self.signed.into_iter().collect::<Option<_>>().map(PartialSignatures)
    }
}

impl fmt::Debug for SecretNonces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretNonces({} of {})", self.count(), self.key)
    }
}
