//! Measures loading a state of five busy years, and how the search for an absent reference fares as it grows. It takes 9 GB.
//!
//! `cargo run --release -p disk --example runs -- DIRECTORY`

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use disk::DiskStore;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use store::{RUN_ENTRIES, RunEntry, Store};

const REFERENCES_A_DAY: u64 = 100_000;
const ACCOUNTS: u64 = 10_000_000;
const LOOKUPS: u32 = 100_000;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a directory")?)?;
    let (mut store, mut random) = (DiskStore::open(directory.path())?, SmallRng::seed_from_u64(1));

    let began = Instant::now();
    for number in 0..ACCOUNTS {
        let mut key: [u8; 32] = random.random();
        key[..8].copy_from_slice(&(u64::MAX / ACCOUNTS * number).to_be_bytes());
        let balance = u64::from(random.random::<u32>()).to_le_bytes();
        store.put("accounts", key.into(), Some([&key[..], &balance, &[0; 8]].concat()));
        if store.has_backlog() {
            store.write_out()?;
        }
    }
    store.sync()?;
    println!("{ACCOUNTS} accounts in order: {:.1?}", began.elapsed());

    println!(" days  references  loaded after  absent  present  reopened");
    let (mut runs, mut loading, mut entries) = (0, Duration::ZERO, vec![RunEntry::default(); RUN_ENTRIES]);
    for days in [18, 182, 1_000, 1_826] {
        let began = Instant::now();
        while runs < days * REFERENCES_A_DAY / RUN_ENTRIES as u64 {
            random.fill(entries.as_flattened_mut().as_flattened_mut());
            store.push_run(entries[..].try_into()?);
            runs += 1;
        }
        store.sync()?;
        loading += began.elapsed();
        // A run that comes by itself, as in a running node, has the index merged all the way. That ends meanwhile.
        std::thread::sleep(Duration::from_secs(1));
        random.fill(entries.as_flattened_mut().as_flattened_mut());
        store.push_run(entries[..].try_into()?);
        runs += 1;
        store.sync()?;
        std::thread::sleep(Duration::from_secs(1 + days / 80));
        let absent = each(|_| store.find_in_runs(random.random(), 0..runs));
        let present = each(|number| store.find_in_runs(entries[number % RUN_ENTRIES][0], 0..runs));
        drop(store);
        let began = Instant::now();
        store = DiskStore::open(directory.path())?;
        let (references, reopened) = (runs * RUN_ENTRIES as u64, began.elapsed());
        println!("{days:5} {references:11} {loading:13.1?} {absent:7.1?} {present:8.1?} {reopened:9.0?}");
    }
    let files = std::fs::read_dir(directory.path())?.map(|file| Ok(file?.metadata()?.len()));
    println!("{:.2} GB", files.sum::<std::io::Result<u64>>()? as f64 / 1e9);
    Ok(store.health()?)
}

fn each<T>(mut lookup: impl FnMut(usize) -> T) -> Duration {
    let began = Instant::now();
    (0..LOOKUPS as usize).for_each(|number| drop(black_box(lookup(number))));
    began.elapsed() / LOOKUPS
}
