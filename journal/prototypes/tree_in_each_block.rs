//! The design that lost: the accounts in a Jellyfish Merkle tree, whose root each block would state.
//!
//! Build it as a crate of its own with `jmt = "0.12"`, `sha2 = "0.10"`, `borsh = "1"` and `anyhow = "1"`, and give it a number of accounts.
//! The nodes are in memory, so the times leave out the disk. It counts what a disk would have to read and write.

use std::cell::Cell;
use std::collections::HashMap;
use std::time::Instant;

use jmt::storage::{LeafNode, Node, NodeKey, TreeReader};
use jmt::{KeyHash, OwnedValue, Sha256Jmt, Version};

const BLOCKS: u64 = 2_880;
/// A busy day changes 120,000 accounts.
const CHANGES_PER_BLOCK: u64 = 42;

#[derive(Default)]
struct Nodes {
    nodes: HashMap<NodeKey, Node>,
    reads: Cell<u64>,
}

impl TreeReader for Nodes {
    fn get_node_option(&self, key: &NodeKey) -> anyhow::Result<Option<Node>> {
        self.reads.set(self.reads.get() + 1);
        Ok(self.nodes.get(key).cloned())
    }

    fn get_value_option(&self, _: Version, _: KeyHash) -> anyhow::Result<Option<OwnedValue>> {
        Ok(None)
    }

    fn get_rightmost_leaf(&self) -> anyhow::Result<Option<(NodeKey, LeafNode)>> {
        Ok(None)
    }
}

fn size(key: &NodeKey, node: &Node) -> usize {
    borsh::object_length(&(key, node)).unwrap()
}

/// Returns the seconds that the tree took, and the bytes of its new nodes.
fn change(store: &mut Nodes, version: u64, accounts: impl Iterator<Item = u64>) -> (f64, usize) {
    let row = |it: u64| (KeyHash::with::<sha2::Sha256>(it.to_le_bytes()), Some([it, version].map(u64::to_le_bytes).concat()));
    let began = Instant::now();
    let (_, batch) = Sha256Jmt::new(&*store).put_value_set(accounts.map(row), version).unwrap();
    let took = began.elapsed().as_secs_f64();
    for stale in &batch.stale_node_index_batch {
        store.nodes.remove(&stale.node_key);
    }
    store.nodes.extend(batch.node_batch.nodes().clone());
    (took, batch.node_batch.nodes().iter().map(|(key, node)| size(key, node)).sum())
}

fn main() {
    let accounts: u64 = std::env::args().nth(1).unwrap().parse().unwrap();
    let (mut store, batches) = (Nodes::default(), accounts / 100_000);
    let built: f64 = (0..batches).map(|it| change(&mut store, it, it * 100_000..(it + 1) * 100_000).0).sum();
    let bytes: usize = store.nodes.iter().map(|(key, node)| size(key, node)).sum();
    println!("built in {built:.0} s, with {} MB of nodes", bytes / 1_000_000);

    store.reads.set(0);
    let (mut seconds, mut written) = (0.0, 0);
    for block in 0..BLOCKS {
        let changed = (0..CHANGES_PER_BLOCK).map(|it| (block * CHANGES_PER_BLOCK + it) * 7_919 % accounts);
        let (took, bytes) = change(&mut store, batches + block, changed);
        (seconds, written) = (seconds + took, written + bytes);
    }
    println!("a busy day: {seconds:.1} s, {} nodes read, {} MB written", store.reads.get(), written / 1_000_000);
}
