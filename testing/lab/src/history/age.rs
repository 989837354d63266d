//! The state that years of busy days leave behind, written directly, since living through them would take a day and 130 GB.
//!
//! Its accounts are empty, and only the first reference of each run is anybody's, so they change no block's validity. They cost what real ones
//! do to search, to commit to and to send.

use chain::{Account, Request, reference_list};
use primitives::{Digest, GenesisHash, Height, Key, Sats};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use snapshot::{Chunk, Part};
use store::{RUN_ENTRIES, RunEntry, Store};

use super::traffic::Users;

const REFERENCES_A_DAY: u64 = 100_000;
/// That is 10 million in five years.
const ACCOUNTS_A_DAY: u64 = 5_477;

/// Fills a store that has no chain yet.
pub(super) fn write(store: &dyn Store, users: &Users, network: GenesisHash, days: u32) -> anyhow::Result<()> {
    let (runs, run) = (runs(days), |number| run(number, &users.aged_withdrawal(network, number)));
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
pub(super) fn runs(days: u32) -> u64 {
    u64::from(days) * REFERENCES_A_DAY / RUN_ENTRIES as u64
}

fn run(number: u64, first: &Request) -> Vec<u8> {
    let mut bytes = vec![0; RUN_ENTRIES * size_of::<RunEntry>()];
    ChaCha8Rng::seed_from_u64(number).fill(&mut bytes[..]);
    if let Some(entry) = reference_list::entry_of(first) {
        bytes[..size_of::<RunEntry>()].copy_from_slice(entry.as_flattened());
    }
    bytes
}
