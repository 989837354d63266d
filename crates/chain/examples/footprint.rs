//! What a long life costs a node: 50,000 accounts, 2,000 producers, and seven withdrawals in every block.
//!
//!     cargo run --release -p chain --example footprint -- BLOCKS sealed|unsealed
//!
//! The store is in memory, so the chain's own share is taken as the growth of the process when the same store is
//! opened a second time. The times leave out the disk. Linux only.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use chain::testing::{Network, Setup};
use chain::{Body, Params};
use primitives::Sats;
use store::{MemoryStore, Store, StoreError};

const ACCOUNTS: u64 = 50_000;
const WITHDRAWALS_PER_BLOCK: u64 = 7;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [blocks, mode] = arguments.as_slice() else { return Err("give BLOCKS and sealed|unsealed".into()) };
    let blocks: u64 = blocks.parse()?;
    let (weights, params) = (vec![1; 2_000], Params::default());
    let net = Network::new(&Setup { weights, accounts: ACCOUNTS as usize, params, ..Setup::default() });
    let store = Arc::new(Metered::default());
    let mut chain = net.open(store.clone());

    let mut adding = Duration::ZERO;
    for height in 0..blocks {
        let numbers = height * WITHDRAWALS_PER_BLOCK..(height + 1) * WITHDRAWALS_PER_BLOCK;
        let requests = numbers.map(|n| net.withdrawal((n % ACCOUNTS) as usize, n / ACCOUNTS, Sats(9_000)));
        let body = Body { requests: requests.collect(), ..Body::default() };
        let block = net.block(&chain.tip_header(), (height % 2_000) as usize, body);
        let started = Instant::now();
        chain.add_block(block, Network::LATE, &net.peg)?;
        adding += started.elapsed();
        if mode == "sealed" {
            chain.settle(chain.deep())?;
        }
    }
    println!("adding a block: {:.0?}", adding.div_f64(blocks.max(1) as f64));
    println!("written per block: {} bytes", store.written.load(Ordering::Relaxed) as u64 / blocks.max(1));

    let (before, started) = (resident_kib()?, Instant::now());
    let reopened = net.open(store);
    println!("restart: {:.0?}", started.elapsed());
    println!("memory: {} KiB, {} blocks unsealed", resident_kib()? - before, reopened.unsealed_blocks());
    Ok(())
}

fn resident_kib() -> Result<i64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).ok_or("no VmRSS")?;
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}

/// Counts the bytes written to a store.
#[derive(Default)]
struct Metered {
    inner: MemoryStore,
    written: AtomicUsize,
}

impl Store for Metered {
    fn snapshot(&self) -> store::SharedStore {
        self.inner.snapshot()
    }

    fn get(&self, table: &'static str, key: &[u8]) -> Option<Vec<u8>> {
        self.inner.get(table, key)
    }

    fn scan(&self, table: &'static str, from: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.inner.scan(table, from, limit)
    }

    fn floor(&self, table: &'static str, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        self.inner.floor(table, key)
    }

    fn put(&self, table: &'static str, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.written.fetch_add(key.len() + value.as_ref().map_or(0, Vec::len), Ordering::Relaxed);
        self.inner.put(table, key, value);
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.inner.sync()
    }

    fn write_out(&self) -> Result<(), StoreError> {
        self.sync()
    }

    fn shelf(&self) -> store::SharedShelf {
        self.inner.shelf()
    }

    fn fail(&self, error: StoreError) {
        self.inner.fail(error);
    }

    fn health(&self) -> Result<(), StoreError> {
        self.inner.health()
    }
}
