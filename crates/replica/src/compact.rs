//! Compact blocks, after BIP 152. A full block is 20 times as long as the tags of its requests, and nodes have nearly all of those.
//!
//! The producer leaves out the requests that it has had for some seconds. A node that lacks some of them asks each sender to fill those
//! in, and passes the filled block on, since its peers probably lack the same. If that fails too, it asks for the whole block. So whoever
//! makes mempools differ adds two round trips to a hop, and no more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
        let has_spread = |_, it: &Request| chain.arrival_of(it).is_some_and(|it| it <= self.arrivals[0]);
        Some(leave_out(block.clone(), has_spread)).filter(|it| it.tags.iter().flatten().count() >= MIN_TAGS)
    }
}

/// The block with tags for all its requests but those at `places`.
pub(crate) fn fill(block: Block, places: Vec<u16>) -> CompactBlock {
    let places = BTreeSet::from_iter(places);
    leave_out(block, |place, _| !places.contains(&place))
}

fn leave_out(mut rest: Block, is_left_out: impl Fn(u16, &Request) -> bool) -> CompactBlock {
    let mut tags = Vec::new();
    for (place, request) in (0..=u16::MAX).zip(std::mem::take(&mut rest.body.requests)) {
        let tag = is_left_out(place, &request).then(|| Tag::of(&request));
        rest.body.requests.extend(tag.is_none().then_some(request));
        tags.push(tag);
    }
    CompactBlock { rest, tags }
}

/// The waiting requests that `compact` may have left out, and then those that are `held` for it.
pub(crate) fn known<'a>(
    compact: &'a CompactBlock,
    chain: &'a Chain,
    held: &'a [Request],
) -> impl Iterator<Item = &'a Request> {
    compact.tags.iter().flatten().filter_map(|tag| tag.find(chain)).chain(held)
}

/// The places of the requests that a node needs whole, if it has the `known` ones. `None` if it should ask for the whole block, because it
/// has too few of them, or because it seems to have them all and so must have mistaken one for another.
pub(crate) fn places_to_fill<'a>(
    compact: &CompactBlock,
    known: impl Iterator<Item = &'a Request>,
) -> Option<Vec<u16>> {
    let mut lacking = BTreeSet::from_iter(compact.tags.iter().flatten().copied());
    known.for_each(|request| _ = lacking.remove(&Tag::of(request)));
    let needed =
        (0..=u16::MAX).zip(&compact.tags).filter(|(_, tag)| tag.is_none_or(|it| lacking.contains(&it)));
    let places = Vec::from_iter(needed.map(|(place, _)| place));
    (!lacking.is_empty() && compact.tags.len() >= places.len() + MIN_TAGS).then_some(places)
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
