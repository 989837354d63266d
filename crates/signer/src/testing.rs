//! Signers for tests of other crates, and what a compromised node can do with its own.

use ledger::tx::spend::Spend;
use primitives::SecretKey;
use store::{MemoryStore, SharedStore};
use vault::musig::AggregateNonce;

use crate::{PartialSignatures, SecretNonces, Signer};

impl Signer {
    /// A signer that believes whatever `store` holds, and writes to it without syncing.
    pub fn trusting(secrets: Vec<SecretKey>, store: SharedStore) -> Self {
        Self::open(secrets, store)
    }

    /// What a thief gets.
    pub fn leak(&self) -> &[SecretKey] {
        &self.keys.0
    }
}

/// A [trusting](Signer::trusting) signer that has signed nothing.
impl From<Vec<SecretKey>> for Signer {
    fn from(secrets: Vec<SecretKey>) -> Self {
        Self::trusting(secrets, MemoryStore::shared())
    }
}

impl SecretNonces {
    /// Signs what no policy has approved.
    pub fn sign_unapproved(self, spend: &Spend, sums: &[AggregateNonce]) -> Option<PartialSignatures> {
        self.sign(spend, sums)
    }
}
