//! A Jellyfish Merkle tree that every block updates, against a digest of the whole state once an epoch. See `journal/tree-or-snapshot.md`.
//!
//! `cargo run --release -- 100000 1000000 10000000`
//!
//! Both keep everything in memory, so the times are for hashing and encoding alone. The counts say what a disk would be asked for.

use std::cell::Cell;
use std::collections::HashMap;
use std::hint::black_box;
use std::time::Instant;

use anyhow::{Result, bail};
use jmt::storage::{LeafNode, Node, NodeKey, TreeReader};
use jmt::{KeyHash, OwnedValue, RootHash, Sha256Jmt, Version};
use sha2::{Digest, Sha256};

const BLOCKS_A_DAY: u64 = 2_880;
/// A busy block debits 35 accounts and credits 7.
const ACCOUNTS_A_BLOCK: u64 = 42;
const REFERENCES_A_BLOCK: u64 = 35;
/// As in a snapshot.
const PIECE_BYTES: usize = 3_072;

/// Only the newest version is kept.
#[derive(Default)]
struct Store {
    nodes: HashMap<Vec<u8>, Vec<u8>>,
    values: HashMap<KeyHash, OwnedValue>,
    reads: Cell<u64>,
    writes: u64,
    bytes_written: usize,
    versions: Version,
}

impl TreeReader for Store {
    fn get_node_option(&self, key: &NodeKey) -> Result<Option<Node>> {
        self.reads.set(self.reads.get() + 1);
        Ok(self.nodes.get(&borsh::to_vec(key)?).map(|bytes| borsh::from_slice(bytes)).transpose()?)
    }

    fn get_value_option(&self, _: Version, key: KeyHash) -> Result<Option<OwnedValue>> {
        Ok(self.values.get(&key).cloned())
    }

    fn get_rightmost_leaf(&self) -> Result<Option<(NodeKey, LeafNode)>> {
        bail!("only a restore needs it")
    }
}

impl Store {
    fn commit(&mut self, keys: &[KeyHash]) -> Result<RootHash> {
        let value = u128::from(self.versions).to_le_bytes();
        let rows = keys.iter().map(|&key| (key, Some(value.to_vec())));
        let (root, batch) = Sha256Jmt::new(self).put_value_set(rows, self.versions)?;
        for stale in batch.stale_node_index_batch {
            self.nodes.remove(&borsh::to_vec(&stale.node_key)?);
        }
        for (key, node) in batch.node_batch.nodes() {
            let (key, node) = (borsh::to_vec(key)?.as_slice().to_vec(), borsh::to_vec(node)?.as_slice().to_vec());
            self.writes += 1;
            self.bytes_written += key.len() + node.len();
            self.nodes.insert(key, node);
        }
        self.values.extend(keys.iter().map(|&key| (key, value.to_vec())));
        self.versions += 1;
        Ok(root)
    }
}

fn key(number: u64) -> KeyHash {
    KeyHash::with::<Sha256>(number.to_le_bytes())
}

fn tree(size: u64) -> Result<()> {
    let (mut store, mut keys) = (Store::default(), Vec::from_iter((0..size).map(key)));
    keys.sort_unstable();
    let began = Instant::now();
    keys.chunks(50_000).try_for_each(|batch| store.commit(batch).map(drop))?;
    let built = began.elapsed();
    let bytes: usize = store.nodes.iter().map(|(key, node)| key.len() + node.len()).sum();
    println!("tree of {size}: built in {built:.1?}, {} bytes of nodes for each key", bytes as u64 / size);

    (store.reads, store.writes, store.bytes_written) = Default::default();
    let (began, mut root) = (Instant::now(), RootHash([0; 32]));
    for block in 0..BLOCKS_A_DAY {
        let accounts = (0..ACCOUNTS_A_BLOCK).map(|it| key((block * ACCOUNTS_A_BLOCK + it) % size));
        let references = (0..REFERENCES_A_BLOCK).map(|it| key(size + block * REFERENCES_A_BLOCK + it));
        root = store.commit(&Vec::from_iter(accounts.chain(references)))?;
    }
    let (took, reads, megabytes) = (began.elapsed(), store.reads.get(), store.bytes_written / 1_000_000);
    println!("  a busy day: {took:.1?}, {reads} nodes read, {} written in {megabytes} MB", store.writes);

    let (value, proof) = Sha256Jmt::new(&store).get_with_proof(key(1), store.versions - 1)?;
    proof.verify(root, key(1), value)?;
    println!("  a proof: {} bytes", borsh::to_vec(&proof)?.len());
    Ok(())
}

fn merkle_root(bytes: &[u8]) -> [u8; 32] {
    let mut level = Vec::from_iter(bytes.chunks(PIECE_BYTES).map(|piece| Sha256::digest(piece).into()));
    while level.len() > 1 {
        level = level.chunks(2).map(|pair: &[[u8; 32]]| Sha256::digest(pair.as_flattened()).into()).collect();
    }
    level[0]
}

/// Every key counts as an account, which is the worst case, since a reference is hashed only on its first day.
fn snapshot(size: u64) {
    let bytes = size * 48 + BLOCKS_A_DAY * REFERENCES_A_BLOCK * 32;
    let state = Vec::from_iter((0..bytes).map(|it| it as u8));
    let began = Instant::now();
    black_box(merkle_root(&state));
    let proof = PIECE_BYTES as u32 + 32 * (bytes / PIECE_BYTES as u64).next_power_of_two().ilog2();
    println!("snapshot of {size}: {:.2?} for {} MB, a proof: {proof} bytes", began.elapsed(), bytes / 1_000_000);
}

fn main() -> Result<()> {
    for size in std::env::args().skip(1) {
        tree(size.parse()?)?;
        snapshot(size.parse()?);
    }
    Ok(())
}
