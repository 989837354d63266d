//! A signer's nonces and partial signatures in MuSig2 (BIP 327).
//!
//! Two partial signatures under one nonce can give away the signer's key. So secret nonces cannot be copied, encoded or
//! printed, and signing destroys them.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::tx::spend::Spend;
use primitives::{Digest, Key, SecretKey, codec};
use vault::musig::{AggregateNonce, NonceSource, PartialSignature, PublicNonce, SecretNonce};

use crate::meter::{Meter, Purpose};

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

/// One key's nonces for one transaction, of up to as many inputs.
pub struct SecretNonces {
    key: Key,
    id: NoncesId,
    nonces: Vec<SecretNonce>,
}

impl SecretNonces {
    /// Makes `count` of them, and their public halves.
    pub fn new(source: &mut NonceSource, key: &SecretKey, count: usize) -> (Self, Nonces) {
        Self::of(key.key(), (0..count).map(|_| source.nonce(key, None)))
    }

    pub(crate) fn of(key: Key, pairs: impl Iterator<Item = (SecretNonce, PublicNonce)>) -> (Self, Nonces) {
        let (nonces, public): (_, Vec<_>) = pairs.unzip();
        let public = Nonces(public);
        (Self { key, id: public.id(), nonces }, public)
    }

    /// Whose they are.
    pub fn key(&self) -> Key {
        self.key
    }

    /// What the second round calls them.
    pub fn id(&self) -> NoncesId {
        self.id
    }

    /// How many inputs they can sign.
    pub fn count(&self) -> usize {
        self.nonces.len()
    }

    /// Signs every input of `spend`. The leaf, the aggregate key, its tweak and the sighashes all come from `spend`, which the
    /// signer built. Only `sums` is the coordinator's, and MuSig2 is safe whatever they are.
    pub(crate) fn sign(
        self,
        spend: &Spend,
        sums: &[AggregateNonce],
        meter: &Meter,
        purpose: Purpose,
    ) -> Option<PartialSignatures> {
        let expanded = spend.expand()?;
        let seat = spend.vault.signers().seat_of(&self.key)?;
        let inputs = self.nonces.into_iter().zip(expanded.sighashes.iter().zip(sums)).enumerate();
        let signed = inputs.map(|(input, (nonce, (sighash, sum)))| {
            let group = expanded.input(input).groups().iter().find(|group| group.seats.contains(&seat))?;
            meter.operate(purpose, || nonce.sign(&group.key, sighash, sum)).ok()
        });
        signed.collect::<Option<_>>().map(PartialSignatures)
    }
}

impl fmt::Debug for SecretNonces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretNonces({} of {})", self.count(), self.key)
    }
}
