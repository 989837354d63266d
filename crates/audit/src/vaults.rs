//! The vaults of the elected sets, each derived once and then kept in the audit's store.

use rayon::prelude::*;
use store::{Store, Table};
use vault::{SignerSet, Vault};

/// By epoch, and pruned.
const VAULTS: Table<u64, Vec<u8>> = Table::state("audit/vaults");

/// So many are derived between two reports of progress.
const AT_ONCE: usize = 16;

/// The pruned vault of each of `sets`.
pub(crate) fn of(store: &dyn Store, sets: &[&SignerSet], progress: impl Fn(usize, usize)) -> Vec<Vault> {
    let mut vaults = Vec::new();
    for sets_now in sets.chunks(AT_ONCE) {
        progress(vaults.len(), sets.len());
        vaults.par_extend(sets_now.par_iter().map(|set| kept_or_derived(store, set)));
    }
    vaults
}

pub(crate) fn kept_or_derived(store: &dyn Store, set: &SignerSet) -> Vault {
    let key = set.epoch().0.into();
    let kept = VAULTS.get(store, &key).and_then(|bytes| Vault::from_bytes(&bytes).ok());
    // An election that was not final may have had other winners.
    kept.filter(|vault| vault.signers() == set).unwrap_or_else(|| {
        let vault = Vault::new(set.clone()).pruned();
        VAULTS.put(store, &key, &vault.to_bytes());
        vault
    })
}
