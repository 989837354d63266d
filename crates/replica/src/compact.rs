//! Compact blocks, after BIP 152. A full block is 20 times as long as the tags of its requests, and nodes have nearly all of those.
//!
//! The producer leaves out the requests that it has had for some seconds. A node that lacks any of them asks each sender for the whole
//! block, so whoever makes mempools differ adds one round trip to a hop, and no more.

use std::collections::{BTreeMap, VecDeque};

use chain::{Block, Chain, Request};
use primitives::BlockId;

use crate::wire::{CompactBlock, Tag};

/// Fewer tags save too little to be worth the risk of a round trip.
const MIN_TAGS: usize = 100;

/// How many blocks a node remembers having sent compact.
const MAX_SENT: usize = 256;

/// Knows which requests gossip has had time to spread, and which blocks this node has sent without them.
#[derive(Default)]
pub(crate) struct Compactor {
    /// How many requests had come to the mempool at each of the last ticks, oldest first.
    arrivals: [u64; 3],
    /// Newest first.
    sent: VecDeque<BlockId>,
}

impl Compactor {
    /// Call it once a second.
    pub(crate) fn tick(&mut self, chain: &Chain) {
        let [_, older, old] = self.arrivals;
        self.arrivals = [older, old, chain.arrivals()];
    }

    pub(crate) fn note_sent(&mut self, block: BlockId) {
        self.sent.push_front(block);
        self.sent.truncate(MAX_SENT);
    }

    pub(crate) fn has_sent(&self, block: BlockId) -> bool {
        self.sent.contains(&block)
    }

    /// Call it before the chain has the block, while its requests are still in the mempool.
    pub(crate) fn compact(&self, block: &Block, chain: &Chain) -> Option<CompactBlock> {
        let has_spread = |it: &Request| chain.arrival_of(it).is_some_and(|it| it <= self.arrivals[0]);
        let tags = Vec::from_iter(block.body.requests.iter().map(|it| has_spread(it).then(|| Tag::of(it))));
        (tags.iter().flatten().count() >= MIN_TAGS).then(|| {
            let mut rest = block.clone();
            rest.body.requests.retain(|it| !has_spread(it));
            CompactBlock { rest, tags }
        })
    }
}

/// The block that the header commits to, if `known` has all the requests that were left out. Nothing else about it has been checked.
pub(crate) fn rebuild<'a>(compact: &CompactBlock, known: impl Iterator<Item = &'a Request>) -> Option<Block> {
    let mut found = BTreeMap::from_iter(compact.tags.iter().flatten().map(|&tag| (tag, None)));
    for request in known {
        found.entry(Tag::of(request)).and_modify(|it| *it = Some(request));
    }
    let mut block = compact.rest.clone();
    let mut rest = std::mem::take(&mut block.body.requests).into_iter();
    let request = |tag: &Option<Tag>| tag.map_or_else(|| rest.next(), |tag| found.remove(&tag)?.cloned());
    block.body.requests = compact.tags.iter().map(request).collect::<Option<_>>()?;
    // What is relayed must hold nothing but the block.
    (rest.next().is_none() && block.body.digest() == block.header.body).then_some(block)
}
