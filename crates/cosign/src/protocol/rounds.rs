//! The four steps of signing a transaction with aggregated keys (MuSig2, BIP 327). Each is pure work for a worker thread.
//!
//! 1. Each signer makes [`signer::SecretNonces`] and sends their public halves. This needs no transaction, so it can be done ahead.
//! 2. The coordinator adds them up into a [`Transcript`], and sends the sums with its proposal.
//! 3. Each signer validates the proposal, and spends its nonces on [`PartialSignatures`].
//! 4. The coordinator combines those into the witnesses.

use std::collections::BTreeMap;
use std::fmt;

use bitcoin::Transaction;
use policy::tx::proposal::Proposal;
use policy::tx::spend::{Expanded, Spend};
use primitives::{Key, Signature};
use vault::Group;
use vault::musig::{AggregateNonce, PartialSignature, PublicNonce};

use super::message::{Nonces, PartialSignatures, SessionProposal};

/// The signers whose nonces or partial signatures spoiled a session.
pub(crate) type Culprits = Vec<Key>;

/// All that is public about a session after its first round.
pub struct Transcript {
    spend: Spend,
    expanded: Expanded,
    nonces: BTreeMap<Key, Nonces>,
    /// By group, and then by input.
    sums: Vec<Vec<AggregateNonce>>,
}

impl Transcript {
    pub fn new(spend: Spend, nonces: BTreeMap<Key, Nonces>) -> Result<Self, Culprits> {
        let expanded = spend.expand().ok_or_else(Vec::new)?;
        let mut transcript = Self { spend, expanded, nonces, sums: Vec::new() };
        let sums_of =
            |group| (0..transcript.spend.tx.input.len()).map(|input| transcript.sum(group, input)).collect();
        transcript.sums =
            transcript.expanded.at_vault.groups().iter().map(sums_of).collect::<Result<_, _>>()?;
        Ok(transcript)
    }

    pub(crate) fn inputs(&self) -> usize {
        self.spend.tx.input.len()
    }

    /// The second round's message for each aggregate key, with its addressees.
    pub fn proposals(&self, proposal: &Proposal) -> impl Iterator<Item = (Vec<Key>, SessionProposal)> {
        self.expanded.at_vault.groups().iter().zip(&self.sums).map(|(group, sums)| {
            let keys: Vec<Key> = self.keys(group).collect();
            let nonces = keys.iter().filter_map(|key| self.nonces.get(key)).map(Nonces::id).collect();
            (keys, SessionProposal { proposal: proposal.clone(), nonces, sums: sums.clone() })
        })
    }

    /// The signed transaction. Partial signatures are verified only to find out why a final one is invalid: two bad ones can
    /// cancel, and the result is then as good as any.
    pub fn combine(&self, partials: &BTreeMap<Key, PartialSignatures>) -> Result<Transaction, Culprits> {
        let mut tx = self.spend.tx.clone();
        for (index, input) in tx.input.iter_mut().enumerate() {
            let groups = self.expanded.input(index).groups().iter().zip(&self.sums);
            let signatures: Vec<Signature> = groups
                .map(|(group, sums)| self.signature(group, sums, index, partials))
                .collect::<Result<_, _>>()?;
            input.witness = self.expanded.input(index).witness(&signatures).ok_or_else(Vec::new)?;
        }
        Ok(tx)
    }

    fn sum(&self, group: &Group, input: usize) -> Result<AggregateNonce, Culprits> {
        let nonces: Option<Vec<_>> = self.keys(group).map(|key| self.nonce(key, input)).collect();
        nonces.and_then(|nonces| AggregateNonce::new(&nonces).ok()).ok_or_else(|| {
            self.keys(group).filter(|&key| !self.nonce(key, input).is_some_and(|it| it.is_valid())).collect()
        })
    }

    fn signature(
        &self,
        group: &Group,
        sums: &[AggregateNonce],
        input: usize,
        partials: &BTreeMap<Key, PartialSignatures>,
    ) -> Result<Signature, Culprits> {
        let (sighash, sum) = self.expanded.sighashes.get(input).zip(sums.get(input)).ok_or_else(Vec::new)?;
        let partial = |key: Key| -> Option<PartialSignature> { partials.get(&key)?.0.get(input).copied() };
        let is_valid = |key: Key| {
            let given = self.nonce(key, input).zip(partial(key));
            given.is_some_and(|(nonce, it)| group.key.verify_partial(sighash, sum, &key, &nonce, &it))
        };
        let all: Option<Vec<_>> = self.keys(group).map(partial).collect();
        all.and_then(|all| group.key.combine(sighash, sum, &all).ok())
            .ok_or_else(|| self.keys(group).filter(|&key| !is_valid(key)).collect())
    }

    fn keys(&self, group: &Group) -> impl Iterator<Item = Key> {
        group.seats.iter().filter_map(|&seat| self.spend.vault.signers().key_at(seat))
    }

    fn nonce(&self, key: Key, input: usize) -> Option<PublicNonce> {
        self.nonces.get(&key)?.0.get(input).copied()
    }
}

impl fmt::Debug for Transcript {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Transcript({})", self.spend.txid)
    }
}
