//! All that is known when a run has ended.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use api::{BlockSummary, Committee, VaultSummary};
use chain::{BlockHash, Genesis, Height, Millis, RequestId, RigId, SAVED_DEPTH, Seq, Ticket};
use serde::Serialize;
use vault::{Epoch, Key, Sats};

use crate::cluster::{NodeId, ProcessId, Usage};
use crate::run::Notes;

/// The two chains, and what the clients and the nodes said.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// What the network was founded with.
    pub genesis: Arc<Genesis>,
    /// When the run ended.
    pub ended: Millis,
    /// Why it did not finish, if it did not.
    pub unfinished: Option<String>,
    /// Basalt's final chain, from height 0.
    pub basalt: Vec<bitcoin::Block>,
    /// Basalt's log of what it accepted and mined, and when.
    pub acceptance_log: PathBuf,
    /// Larkspur's final chain, from height 1.
    pub larkspur: Vec<BlockSummary>,
    /// When each of those blocks was put at depth 12.
    pub depth12: BTreeMap<Height, Millis>,
    /// Each `withdraw` event that fired, by its index.
    pub asked: BTreeMap<usize, Asked>,
    /// The producer keys that were replaced, by the request that says so.
    pub replaced: BTreeMap<RequestId, api::Replacement>,
    /// What outsiders withdrew from the bystander's account. They are in `asked` too, numbered after the last event.
    pub guests: BTreeMap<usize, bitcoin::TxOut>,
    /// Every different committee that each honest node ever reported.
    pub committees: BTreeMap<NodeId, Vec<Committee>>,
    /// One node's books, if the run finished.
    pub books: Option<Books>,
    /// What each process cost.
    pub usage: Vec<(ProcessId, Usage)>,
    /// What each node that answered at the end had counted since its last start.
    pub meters: BTreeMap<NodeId, Meters>,
    /// What they had cost, every few seconds.
    pub readings: Vec<Reading>,
    /// Each restart after which the node became ready.
    pub comebacks: Vec<Comeback>,
    /// The faults, and what went wrong on the way.
    pub notes: Notes,
}

/// A request, and the answers that its client must be able to rely on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Asked {
    /// The signed request's id.
    pub id: RequestId,
    /// Who signed it.
    pub account: Key,
    /// Larkspur's height when it was signed, if one of the lab's clients did that.
    pub submitted_at: Option<Height>,
    /// The reason that it was refused, if it was.
    pub refused: Option<String>,
    /// Each place at which some node said it was saved. There should be one.
    pub told_saved: Vec<Seq>,
}

/// What a node says is held and owed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Books {
    /// The totals.
    pub vault: VaultSummary,
    /// Every account that the run can have touched.
    pub balances: BTreeMap<Key, Sats>,
}

/// What the processes had cost at one moment.
#[derive(Clone, Debug)]
pub struct Reading {
    /// When.
    pub at: Millis,
    /// Larkspur's height then.
    pub height: Height,
    /// The epoch in office then.
    pub office: Epoch,
    /// Since the start of the run.
    pub usage: Vec<(ProcessId, Usage)>,
}

/// How long a node took after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Comeback {
    /// Which.
    pub node: NodeId,
    /// Whether its disk was empty.
    pub wiped: bool,
    /// Larkspur's height when it was started.
    pub height: Height,
    /// Until it had opened its store and its API answered.
    pub answered_ms: u64,
    /// Until it was ready, at that height or above.
    pub ready_ms: u64,
}

/// A node's own counts of what reached it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Meters {
    /// The height of its best chain.
    pub height: u64,
    /// The blocks that it has seen, on any branch.
    pub blocks_seen: u64,
    /// For each of a rising list of milliseconds, how many blocks took no longer to arrive. The last is infinite.
    pub block_delays: Vec<(f64, u64)>,
    /// Bytes sent to peers.
    pub bytes_sent: u64,
    /// Bytes received from peers.
    pub bytes_received: u64,
    /// Its memory and CPU.
    pub usage: Usage,
}

impl Evidence {
    /// The evidence of a run that never began.
    pub(crate) fn of_nothing(genesis: Genesis, reason: String) -> Self {
        let ended = crate::now();
        Self {
            genesis: Arc::new(Genesis { start_ms: ended, ..genesis }),
            ended,
            unfinished: Some(reason),
            basalt: Vec::new(),
            acceptance_log: PathBuf::new(),
            larkspur: Vec::new(),
            depth12: BTreeMap::new(),
            asked: BTreeMap::new(),
            guests: BTreeMap::new(),
            replaced: BTreeMap::new(),
            committees: BTreeMap::new(),
            books: None,
            usage: Vec::new(),
            meters: BTreeMap::new(),
            readings: Vec::new(),
            comebacks: Vec::new(),
            notes: Notes::default(),
        }
    }
}

/// Every Larkspur block that was seen, on any branch. A block is here only if all its ancestors are.
pub(crate) struct BlockTree {
    genesis: BlockHash,
    blocks: HashMap<BlockHash, BlockSummary>,
    /// In the order of their arrival.
    arrivals: Vec<BlockHash>,
    highest: Option<(Height, BlockHash)>,
}

impl BlockTree {
    pub(crate) fn new(genesis: BlockHash) -> Self {
        Self { genesis, blocks: HashMap::new(), arrivals: Vec::new(), highest: None }
    }

    pub(crate) fn contains(&self, hash: BlockHash) -> bool {
        hash == self.genesis || self.blocks.contains_key(&hash)
    }

    pub(crate) fn height(&self) -> Height {
        self.highest.map_or(Height::ZERO, |(height, _)| height)
    }

    /// Whether its parent is known. A block that is already here keeps its first time.
    pub(crate) fn insert(&mut self, block: BlockSummary) -> bool {
        let joins = self.contains(block.parent);
        if joins && !self.contains(block.hash) {
            self.highest = self.highest.max(Some((block.height, block.hash)));
            self.arrivals.push(block.hash);
            self.blocks.insert(block.hash, block);
        }
        joins
    }

    /// The chain that ends at `tip`, or at the highest block if `tip` is unknown.
    pub(crate) fn final_chain(&self, tip: Option<BlockHash>) -> Vec<BlockSummary> {
        let tip = tip.filter(|&tip| self.contains(tip)).or(self.highest.map(|(_, hash)| hash));
        let mut chain: Vec<_> = tip.into_iter().flat_map(|tip| self.ancestry(tip)).cloned().collect();
        chain.reverse();
        chain
    }

    /// When each block of `chain` first had 11 above it. The eleventh may since have lost a reorg: it still put
    /// the block at depth 12, and the network had every right to pay from then on.
    pub(crate) fn depth12_times(&self, chain: &[BlockSummary]) -> BTreeMap<Height, Millis> {
        let mut times = BTreeMap::new();
        for top in self.arrivals.iter().filter_map(|hash| self.blocks.get(hash)) {
            let Some(deep) = self.ancestry(top.hash).nth(SAVED_DEPTH as usize - 1) else { continue };
            if chain.get(deep.height.minus(1).0 as usize).is_some_and(|kept| kept.hash == deep.hash) {
                let first = times.entry(deep.height).or_insert(top.time_ms);
                *first = top.time_ms.min(*first);
            }
        }
        times
    }

    /// The tickets of the blocks above `base` on the chain that ends at `tip`, oldest first.
    pub(crate) fn tickets_above(&self, base: Height, tip: BlockHash) -> Option<Vec<Ticket>> {
        let blocks = self.ancestry(tip).take_while(|block| block.height > base);
        let mut tickets: Vec<_> =
            blocks.map(|block| Ticket { slot: block.slot, rig: RigId(block.rig) }).collect();
        tickets.reverse();
        self.contains(tip).then_some(tickets)
    }

    fn ancestry(&self, hash: BlockHash) -> impl Iterator<Item = &BlockSummary> {
        std::iter::successors(self.blocks.get(&hash), |block| self.blocks.get(&block.parent))
    }
}
