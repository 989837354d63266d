//! Work for another thread, which can do one thing with the keys and nothing else.
//!
//! Each kind can be `run` to its end, or first advanced by any number of `step`s of one operation, between which the key is free.

use std::fmt;

use policy::tx::spend::{Expanded, Spend};
use primitives::{Digest, Key, SecretKey, Signature};
use vault::musig::{AggregateNonce, NonceSource, PublicNonce, SecretNonce};

use crate::keys::Selection;
use crate::meter::{Meter, Purpose};
use crate::nonces::{Generation, Nonces, NoncesId, NoncesInUse, PartialSignatures, SecretNonces, SpareNonce};

/// Making nonces.
#[derive(Debug)]
pub struct NonceWork {
    meter: Meter,
    keys: Selection,
    count: usize,
    made: Vec<(SecretNonce, PublicNonce)>,
    generation: Generation,
}

impl NonceWork {
    pub(crate) fn new(meter: Meter, keys: Selection, count: usize, generation: Generation) -> Self {
        Self { meter, keys, count, made: Vec::new(), generation }
    }

    /// How many operations remain.
    pub fn left(&self) -> usize {
        self.keys.iter().len() * self.count - self.made.len()
    }

    /// Makes one nonce. **`fresh` must never serve another step or run, or a key can leak.**
    pub fn step(&mut self, fresh: [u8; 32]) {
        self.draw(&mut NonceSource::new(fresh));
    }

    /// Makes one nonce for later work. **`fresh` must never serve another step or run, or a key can leak.**
    pub fn into_spare(mut self, fresh: [u8; 32]) -> Option<SpareNonce> {
        let key = self.next_key()?;
        self.step(fresh);
        Some(SpareNonce { key, pair: self.made.pop()?.into(), generation: self.generation })
    }

    /// Takes as many of `spares` as it can use. Each saves an operation.
    pub fn take_from(&mut self, spares: &mut Vec<SpareNonce>) {
        spares.retain(|it| !it.generation.is_void());
        self.made.reserve_exact(self.left());
        while let Some(spare) = spares.pop_if(|it| Some(it.key) == self.next_key()) {
            self.made.push(*spare.pair);
        }
    }

    /// The nonces follow from `fresh` and the keys alone. **The same bytes for two runs can leak a key.**
    pub fn run(mut self, fresh: [u8; 32]) -> Vec<(SecretNonces, Nonces)> {
        let mut source = NonceSource::new(fresh);
        (0..self.left()).for_each(|_| self.draw(&mut source));
        let mut made = self.made.into_iter();
        self.keys
            .iter()
            .map(|secret| {
                SecretNonces::of(secret.key(), self.generation.clone(), made.by_ref().take(self.count))
            })
            .collect()
    }

    fn next_key(&self) -> Option<Key> {
        self.keys.next(self.made.len(), self.count).map(SecretKey::key)
    }

    fn draw(&mut self, source: &mut NonceSource) {
        // A vector that grew would leave copies of the secrets behind.
        self.made.reserve_exact(self.left());
        if let Some(secret) = self.keys.next(self.made.len(), self.count) {
            self.made.push(self.meter.operate(Purpose::Nonce, || source.nonce(secret, None)));
        }
    }
}

/// Signing a transaction by the script.
#[derive(Debug)]
pub struct ScriptWork {
    meter: Meter,
    purpose: Purpose,
    keys: Selection,
    spend: Box<Spend>,
    sighashes: Option<Vec<Digest>>,
    signed: Vec<Signature>,
}

impl ScriptWork {
    pub(crate) fn new(meter: Meter, purpose: Purpose, keys: Selection, spend: Spend) -> Self {
        Self { meter, purpose, keys, spend: spend.into(), sighashes: None, signed: Vec::new() }
    }

    /// What is signed.
    pub fn spend(&self) -> &Spend {
        &self.spend
    }

    /// Who signs.
    pub fn signers(&self) -> impl Iterator<Item = Key> {
        self.keys.iter().map(SecretKey::key)
    }

    /// How many operations remain.
    pub fn left(&self) -> usize {
        self.keys.iter().len() * self.spend.tx.input.len() - self.signed.len()
    }

    /// Makes one signature.
    pub fn step(&mut self) {
        let (sighashes, done) =
            (self.sighashes.get_or_insert_with(|| self.spend.sighashes()), self.signed.len());
        if let Some(secret) = self.keys.next(done, sighashes.len()) {
            self.signed
                .push(self.meter.operate(self.purpose, || secret.sign(&sighashes[done % sighashes.len()])));
        }
    }

    /// Each signer's signature for each input.
    pub fn run(mut self) -> Vec<(Key, Vec<Signature>)> {
        (0..self.left()).for_each(|_| self.step());
        let (mut signed, inputs) = (self.signed.into_iter(), self.spend.tx.input.len());
        self.keys.iter().map(|secret| (secret.key(), signed.by_ref().take(inputs).collect())).collect()
    }
}

/// Signing a transaction with aggregated keys.
pub struct SessionWork {
    meter: Meter,
    purpose: Purpose,
    spend: Box<Spend>,
    expanded: std::cell::OnceCell<Option<Box<Expanded>>>,
    nonces: Vec<NoncesInUse>,
    sums: Vec<AggregateNonce>,
}

impl SessionWork {
    pub(crate) fn new(
        meter: Meter,
        purpose: Purpose,
        spend: Spend,
        nonces: Vec<SecretNonces>,
        sums: Vec<AggregateNonce>,
    ) -> Self {
        let nonces = nonces.into_iter().map(|it| it.commit_to(spend.tx.input.len())).collect();
        Self { meter, purpose, spend: spend.into(), expanded: Default::default(), nonces, sums }
    }

    /// What is signed.
    pub fn spend(&self) -> &Spend {
        &self.spend
    }

    /// Who signs.
    pub fn signers(&self) -> impl Iterator<Item = Key> {
        self.nonces.iter().map(|it| it.key)
    }

    /// How many operations remain.
    pub fn left(&self) -> usize {
        self.nonces.iter().map(NoncesInUse::left).sum()
    }

    /// Makes one partial signature.
    pub fn step(&mut self) {
        let expanded = self.expanded.get_or_init(|| self.spend.expand().map(Box::new)).as_deref();
        if let Some(nonces) = self.nonces.iter_mut().find(|it| it.left() > 0) {
            self.meter.operate(self.purpose, || nonces.sign_next(&self.spend, expanded, &self.sums));
        }
    }

    /// Each signer's partial signatures, and the nonces that they have used up.
    pub fn run(mut self) -> Vec<(Key, NoncesId, PartialSignatures)> {
        (0..self.left()).for_each(|_| self.step());
        self.nonces.into_iter().filter_map(|it| Some((it.key, it.id, it.into_signatures()?))).collect()
    }
}

impl fmt::Debug for SessionWork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SessionWork({})", self.spend.txid)
    }
}
