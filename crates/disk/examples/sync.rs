//! Measures a sync of the store, and reopening it after a crash, as the store grows.
//!
//! `cargo run --release -p disk --example sync`

use std::error::Error;
use std::fs;
use std::time::Instant;

use disk::DiskStore;
use store::Store;

const SYNCS: usize = 2000;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let mut store = DiskStore::open(directory.path())?;
    println!("   entries  sync p50   sync p99   sync max   CPU a sync  written a sync  reopen after a crash");
    let mut entries = 0_u64;
    for size in [0, 100_000, 2_000_000] {
        while entries < size {
            write_block(&store, &mut entries);
            if entries.is_multiple_of(20_000) {
                store.sync()?;
            }
        }
        let before = usage()?;
        let mut times = Vec::new();
        for _ in 0..SYNCS {
            write_block(&store, &mut entries);
            let started = Instant::now();
            store.sync()?;
            times.push(started.elapsed());
        }
        times.sort();
        let after = usage()?;
        let (cpu_us, kib) = ((after.0 - before.0) / 1000 / SYNCS, (after.1 - before.1) / 1024 / SYNCS);
        let (p50, p99, max) = (times[SYNCS / 2], times[SYNCS * 99 / 100], times[SYNCS - 1]);

        // Closing a store tidies nothing, so it leaves what a crash would.
        drop(store);
        let started = Instant::now();
        store = DiskStore::open(directory.path())?;
        let reopen = started.elapsed();
        println!(
            "{size:>10} {p50:>9.2?} {p99:>10.2?} {max:>10.2?} {cpu_us:>9} µs {kib:>11} KiB {reopen:>21.2?}"
        );
    }
    Ok(())
}

/// Roughly what a block with one withdrawal writes: two entries in order, and two under a hash.
fn write_block(store: &DiskStore, entries: &mut u64) {
    for (table, length) in [("blocks", 400), ("withdrawals", 120)] {
        store.put(table, entries.to_be_bytes().into(), Some(vec![1; length]));
    }
    for table in ["hashes", "requests"] {
        store.put(table, rand::random::<[u8; 32]>().into(), Some(vec![1; 16]));
    }
    *entries += 4;
}

/// Nanoseconds on a CPU, and bytes passed to `write`, as Linux counts them.
fn usage() -> Result<(usize, usize), Box<dyn Error>> {
    let field = |file: &str, index: usize| -> Result<usize, Box<dyn Error>> {
        Ok(fs::read_to_string(file)?.split_whitespace().nth(index).ok_or("a short file in /proc")?.parse()?)
    };
    Ok((field("/proc/self/schedstat", 0)?, field("/proc/self/io", 3)?))
}
