//! The state that years of busy days leave behind, written directly, since living through them would take a day and 130 GB.
//!
//! Its accounts are empty, and at most the first reference of each run is anybody's, so they change no block's validity. They cost what real ones
//! do to search, to commit to and to send.

use std::fs;
use std::path::{Path, PathBuf};

use chain::{Account, Request, reference_list};
use disk::{DataDir, DiskStore};
use primitives::{Digest, GenesisHash, Height, Key, Sats};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use snapshot::{Chunk, Part};
use store::{RUN_ENTRIES, RunEntry, Store};

use super::managed::ManagedNode;

const REFERENCES_A_DAY: u64 = 100_000;
/// That is 10 million in five years.
const ACCOUNTS_A_DAY: u64 = 5_477;

/// Such a state on disk, for the nodes of a network that has yet to begin.
pub(super) struct Aged {
    dir: PathBuf,
    store: DiskStore,
    /// The data directories that will share its files.
    takers: Vec<PathBuf>,
}

impl Aged {
    /// Writes it in `dir`, unless there are no `days`, or none of `nodes` is on this machine and has yet to run.
    ///
    /// That can take minutes, so it is done before genesis has its time, and thereby its hash.
    pub(super) fn write<'a>(
        dir: &Path,
        days: u32,
        nodes: impl Iterator<Item = &'a mut ManagedNode>,
    ) -> anyhow::Result<Option<Self>> {
        let here = nodes.filter(|it| it.service.is_here()).flat_map(|it| it.store_dirs());
        let takers = Vec::from_iter(here.filter(|it| matches!(it.try_exists(), Ok(false))));
        if days == 0 || takers.is_empty() {
            return Ok(None);
        }
        let dir = dir.join("aged");
        _ = fs::remove_dir_all(&dir);
        let store = DataDir::lock(&dir)?.open(GenesisHash([0; 32]))?;
        write(&store, days, |_| None)?;
        Ok(Some(Self { dir, store, takers }))
    }

    /// Makes it the store of each of those nodes.
    pub(super) fn hand_out(self, network: GenesisHash) -> anyhow::Result<()> {
        disk::reassign(self.store, network)?;
        self.takers.iter().try_for_each(|to| disk::share(&self.dir, to))?;
        Ok(fs::remove_dir_all(self.dir)?)
    }
}

/// Fills a store that has no chain yet. `first` gives the request whose reference opens each run.
pub(crate) fn write(
    store: &dyn Store,
    days: u32,
    first: impl Fn(u64) -> Option<Request> + Sync,
) -> anyhow::Result<()> {
    let (runs, run) = (runs(days), |number| run(number, first(number)));
    let chunks = (0..runs).into_par_iter().map(|number| Chunk::of(&run(number))).collect();
    let part = Part { name: reference_list::PART.into(), chunks };
    (0..runs).try_for_each(|number| reference_list::import(store, &part, &run(number)))?;
    reference_list::load(store, &part, Height::ZERO, |_| None)?;

    let accounts = u64::from(days) * ACCOUNTS_A_DAY;
    for number in 0..accounts {
        // In the order of their keys, as a snapshot has them.
        let mut key = Digest::of("old-account", &number).0;
        let nonce = u32::from_le_bytes(std::array::from_fn(|index| key[index])).into();
        key[..8].copy_from_slice(&(u64::MAX / accounts * number).to_be_bytes());
        // The nonce takes the room that a balance would.
        Account { balance: Sats::ZERO, nonce }.plant(store, Key(key));
        if store.has_backlog() {
            store.write_out()?;
        }
    }
    Ok(store.sync()?)
}

/// How many runs of references so many days fill.
pub(crate) fn runs(days: u32) -> u64 {
    u64::from(days) * REFERENCES_A_DAY / RUN_ENTRIES as u64
}

fn run(number: u64, first: Option<Request>) -> Vec<u8> {
    let mut bytes = vec![0; RUN_ENTRIES * size_of::<RunEntry>()];
    ChaCha8Rng::seed_from_u64(number).fill(&mut bytes[..]);
    if let Some(entry) = first.as_ref().and_then(reference_list::entry_of) {
        bytes[..size_of::<RunEntry>()].copy_from_slice(entry.as_flattened());
    }
    bytes
}
