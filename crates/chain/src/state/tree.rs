//! The headers that are not final yet: a tree whose root is the sealed block.
//!
//! Every block in it is valid. A block is *parked* while this node's clock or its view of Basalt does not confirm
//! it or one of its ancestors. Fork choice passes over parked blocks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use primitives::{BasaltHeight, BlockHash, BlockId, Height, Slot};
use vault::SignerSet;

use crate::types::{Header, Ticket};

/// How many blocks of one ticket are kept. The owner of a ticket can sign any number, so without a limit one
/// ticket could fill the memory. It leaves room for the best chain, the preferred chain, the newest arrival and
/// one more.
pub(crate) const MAX_BLOCKS_PER_TICKET: usize = 4;

/// How many are kept if the only ones to give up have been deep. A miner can have any number of branches take turns as the best.
const MAX_WITH_DEEP_BLOCKS: usize = 2 * MAX_BLOCKS_PER_TICKET;

#[derive(Clone)]
pub(crate) struct TreeNode {
    pub(crate) header: Header,
    /// The newest election closed at this block.
    pub(crate) election: SignerSet,
    pub(crate) tie_break: u64,
    pub(crate) parked: bool,
    /// Whether it has ever been at depth 12 of the best chain. If so, its ancestors have too.
    pub(crate) was_deep: bool,
}

/// Fork choice: the greatest rank wins. Every block weighs the same. Between equal heights the earlier slot
/// wins, then chance, so nodes that hold the same blocks choose alike whatever order they came in. The hash
/// only tells apart the twins of one ticket, and does not displace a tip.
pub(crate) type Rank = (Height, Reverse<Slot>, u64, BlockHash);

pub(crate) struct BlockTree {
    root: BlockId,
    /// A snapshot shares this and the next, and no block copies either of them.
    nodes: OrdMap<BlockId, Arc<TreeNode>>,
    /// The best chain above the root.
    best: Vector<BlockHash>,
    by_ticket: BTreeSet<(Ticket, BlockId)>,
    /// The blocks that are not parked, without the root, by their Basalt heights.
    accepted: BTreeSet<(BasaltHeight, BlockId)>,
    /// The parked blocks whose parents are not, each with the buried height at which its credits were last refused.
    waiting: BTreeMap<BlockId, Option<BasaltHeight>>,
}

const LEAST_HASH: BlockHash = BlockHash([0; 32]);

impl BlockTree {
    pub(crate) fn new(root: TreeNode) -> Self {
        let id = root.header.id();
        let (best, by_ticket, accepted, waiting) = Default::default();
        Self { root: id, nodes: OrdMap::unit(id, root.into()), best, by_ticket, accepted, waiting }
    }

    /// All that queries read.
    pub(crate) fn snapshot(&self) -> Self {
        let (by_ticket, accepted, waiting) = Default::default();
        Self {
            root: self.root,
            nodes: self.nodes.clone(),
            best: self.best.clone(),
            by_ticket,
            accepted,
            waiting,
        }
    }

    pub(crate) fn root(&self) -> BlockId {
        self.root
    }

    pub(crate) fn root_header(&self) -> &Header {
        &self.get(self.root).expect("the root is part of the tree").header
    }

    pub(crate) fn tip(&self) -> BlockId {
        let height = self.root.height.plus(self.best.len() as u64);
        self.best.back().map_or(self.root, |&hash| BlockId { height, hash })
    }

    /// How many blocks there are besides the root.
    pub(crate) fn unsealed(&self) -> usize {
        self.nodes.len().saturating_sub(1)
    }

    pub(crate) fn get(&self, id: BlockId) -> Option<&TreeNode> {
        #[cfg(feature = "testing")]
        crate::testing::note_look();
        self.nodes.get(&id).map(|node| &**node)
    }

    pub(crate) fn is_parked(&self, id: BlockId) -> bool {
        self.get(id).is_some_and(|node| node.parked)
    }

    /// The waiting blocks, except those that were already refused at this `buried` height.
    pub(crate) fn waiting(&self, buried: Option<BasaltHeight>) -> impl Iterator<Item = BlockId> {
        let is_due = move |refused_at: &Option<_>| refused_at.is_none() || *refused_at != buried;
        self.waiting.iter().filter(move |(_, refused_at)| is_due(refused_at)).map(|(&id, _)| id)
    }

    /// Notes that a waiting block disagrees with Basalt, so that it is not read again until the `buried` height changes.
    pub(crate) fn defer(&mut self, id: BlockId, buried: Option<BasaltHeight>) {
        self.waiting.entry(id).and_modify(|refused_at| *refused_at = buried);
    }

    pub(crate) fn rank(&self, id: BlockId) -> Option<Rank> {
        self.get(id).map(|node| (id.height, Reverse(node.header.slot), node.tie_break, id.hash))
    }

    /// The best chain's block at `height`, from the root to the tip.
    pub(crate) fn best_at(&self, height: Height) -> Option<BlockId> {
        if height == self.root.height {
            return Some(self.root);
        }
        let index = usize::try_from(height.0.checked_sub(self.root.height.next().0)?).ok()?;
        self.best.get(index).map(|&hash| BlockId { height, hash })
    }

    pub(crate) fn on_best(&self, id: BlockId) -> bool {
        self.best_at(id.height) == Some(id)
    }

    /// `id`, its parent, and so on down to the root. Nothing, if `id` is not in the tree.
    pub(crate) fn lineage(&self, id: BlockId) -> impl Iterator<Item = (BlockId, &TreeNode)> {
        let entry = |id| self.get(id).map(|node| (id, node));
        std::iter::successors(entry(id), move |&(id, node)| {
            (id != self.root).then(|| entry(node.header.parent_id())).flatten()
        })
    }

    /// The block at `height` on the way from the root to `id`.
    pub(crate) fn ancestor(&self, id: BlockId, height: Height) -> Option<BlockId> {
        let (found, _) = self.lineage(id).find(|&(id, _)| id.height <= height || self.on_best(id))?;
        if found.height > height { self.best_at(height) } else { (found.height == height).then_some(found) }
    }

    /// Whether `id` is `ancestor` or one of its descendants.
    pub(crate) fn descends(&self, id: BlockId, ancestor: BlockId) -> bool {
        self.ancestor(id, ancestor.height) == Some(ancestor)
    }

    /// The way from the tip to `id`: the blocks to leave, highest first, and those to enter, lowest first.
    pub(crate) fn route_from_tip(&self, id: BlockId) -> (Vec<BlockId>, Vec<BlockId>) {
        let mut enter: Vec<_> =
            self.lineage(id).map(|(id, _)| id).take_while(|&id| !self.on_best(id)).collect();
        enter.reverse();
        let fork = id.height.minus(enter.len() as u64);
        let leave = self.lineage(self.tip()).map(|(id, _)| id).take_while(|id| id.height > fork).collect();
        (leave, enter)
    }

    /// The block of greatest rank that descends from `anchor` and is not parked.
    pub(crate) fn heaviest_from(&self, anchor: BlockId) -> BlockId {
        debug_assert!(
            self.get(anchor).is_some_and(|node| !node.parked),
            "the anchor is in the tree and not parked"
        );
        let candidates = self.subtree(anchor).into_iter().filter(|&id| !self.is_parked(id));
        candidates.max_by_key(|&id| self.rank(id)).unwrap_or(anchor)
    }

    /// The block to give up when `newest` is one too many for its ticket: of the others, the one whose
    /// descendants reach least high. The newest always stays, so any branch can still be fetched block by block, and so do
    /// the branches that lead to a `wanted` block.
    ///
    /// A block that was deep goes last, since other signers may be bound to it and may have to fetch it from here.
    pub(crate) fn surplus(&self, newest: BlockId, wanted: &[BlockId]) -> Option<BlockId> {
        let ticket = self.get(newest)?.header.ticket();
        let from = (ticket, BlockId { height: Height::ZERO, hash: LEAST_HASH });
        let rivals =
            self.by_ticket.range(from..).take_while(|(other, _)| *other == ticket).map(|&(_, id)| id);
        let count = rivals.clone().count();
        if count <= MAX_BLOCKS_PER_TICKET {
            return None;
        }
        let needed = |id| id == newest || self.on_best(id) || wanted.iter().any(|&to| self.descends(to, id));
        let was_deep = |id| self.get(id).is_some_and(|node| node.was_deep);
        let spare = rivals.filter(|&id| (count > MAX_WITH_DEEP_BLOCKS || !was_deep(id)) && !needed(id));
        spare.min_by_key(|&id| (was_deep(id), self.subtree(id).last().map(|top| top.height)))
    }

    /// Adds a child of a block in the tree.
    pub(crate) fn insert(&mut self, id: BlockId, node: TreeNode) {
        if node.parked && !self.is_parked(node.header.parent_id()) {
            self.waiting.insert(id, None);
        }
        self.by_ticket.insert((node.header.ticket(), id));
        self.accepted.extend((!node.parked).then_some((node.header.basalt_height, id)));
        self.nodes.insert(id, node.into());
    }

    /// The blocks that are not parked, lowest first and without the root.
    pub(crate) fn accepted(&self) -> impl Iterator<Item = (BlockId, &Header)> {
        let accepted = self.nodes.iter().filter(|&(&id, node)| id != self.root && !node.parked);
        accepted.map(|(&id, node)| (id, &node.header))
    }

    /// Those of them whose Basalt heights are above `height`, each with its own.
    pub(crate) fn accepted_above(
        &self,
        height: Option<BasaltHeight>,
    ) -> impl Iterator<Item = (BasaltHeight, BlockId)> {
        let greatest = BlockId { height: Height::MAX, hash: BlockHash([u8::MAX; 32]) };
        self.accepted.range((height.map_or(Unbounded, |it| Excluded((it, greatest))), Unbounded)).copied()
    }

    fn set_parked(&mut self, id: BlockId, parked: bool) {
        let Some(node) = self.nodes.get_mut(&id).map(Arc::make_mut) else { return };
        node.parked = parked;
        let row = (node.header.basalt_height, id);
        _ = if parked { self.accepted.remove(&row) } else { self.accepted.insert(row) };
    }

    /// Parks a block and its descendants, and returns them. The caller moves the best chain off them.
    pub(crate) fn park(&mut self, id: BlockId) -> Vec<BlockId> {
        if self.is_parked(id) {
            return Vec::new();
        }
        let subtree = self.subtree(id);
        for &id in &subtree {
            self.waiting.remove(&id);
            self.set_parked(id, true);
        }
        self.waiting.insert(id, None);
        subtree
    }

    /// Unparks a waiting block. Its children wait in its place, and are returned.
    pub(crate) fn unpark(&mut self, id: BlockId) -> Vec<BlockId> {
        self.waiting.remove(&id);
        self.set_parked(id, false);
        let level = self.level(id.height.next());
        let children: Vec<_> = level.filter(|(_, parent)| *parent == id.hash).map(|(id, _)| id).collect();
        self.waiting.extend(children.iter().map(|&child| (child, None)));
        children
    }

    /// Notes that `deep` is at depth 12. Returns those of it and its ancestors that never were before.
    pub(crate) fn mark_deep(&mut self, deep: BlockId) -> Vec<BlockId> {
        let new = self.lineage(deep).take_while(|&(id, node)| id != self.root && !node.was_deep);
        let new: Vec<_> = new.map(|(id, _)| id).collect();
        for &id in &new {
            _ = self.nodes.entry(id).and_modify(|node| Arc::make_mut(node).was_deep = true);
        }
        new
    }

    /// Replaces the best chain's top `leave` blocks with `enter`.
    pub(crate) fn reroute(&mut self, leave: usize, enter: &[BlockId]) {
        let kept = self.best.len().saturating_sub(leave);
        self.best.truncate(kept);
        self.best.extend(enter.iter().map(|id| id.hash));
    }

    /// Removes a block off the best chain and all its descendants, and returns them.
    pub(crate) fn cut(&mut self, id: BlockId) -> Vec<BlockId> {
        let subtree = self.subtree(id);
        for &id in &subtree {
            self.remove(id);
        }
        subtree
    }

    /// Removes every block above the root, which must be the tip, and returns them.
    pub(crate) fn cut_all(&mut self) -> Vec<BlockId> {
        let children = Vec::from_iter(self.level(self.root.height.next()).map(|(id, _)| id));
        children.into_iter().flat_map(|id| self.cut(id)).collect()
    }

    /// Moves the root one block up the best chain. Returns the blocks that do not descend from the new root.
    pub(crate) fn advance_root(&mut self) -> Vec<BlockId> {
        debug_assert!(
            !self.best.is_empty(),
            "only a block of the best chain above the root can become the root"
        );
        let Some(hash) = self.best.pop_front() else { return Vec::new() };
        self.remove(self.root);
        self.root = BlockId { height: self.root.height.next(), hash };
        self.accepted.remove(&(self.root_header().basalt_height, self.root));
        let rivals = self.level(self.root.height).map(|(id, _)| id).filter(|&id| id != self.root);
        rivals.collect::<Vec<_>>().into_iter().flat_map(|id| self.cut(id)).collect()
    }

    fn remove(&mut self, id: BlockId) {
        if let Some(node) = self.nodes.remove(&id) {
            self.accepted.remove(&(node.header.basalt_height, id));
            self.by_ticket.remove(&(node.header.ticket(), id));
            self.waiting.remove(&id);
        }
    }

    /// The blocks at `height`, each with its parent.
    fn level(&self, height: Height) -> impl Iterator<Item = (BlockId, BlockHash)> {
        let from_there = self.nodes.range(BlockId { height, hash: LEAST_HASH }..);
        from_there.take_while(move |(id, _)| id.height == height).map(|(&id, node)| (id, node.header.parent))
    }

    /// `id` and its descendants, lowest first.
    fn subtree(&self, id: BlockId) -> Vec<BlockId> {
        let mut found = vec![id];
        let (mut height, mut parents) = (id.height, BTreeSet::from([id.hash]));
        while !parents.is_empty() {
            height = height.next();
            let children = self.level(height).filter(|(_, parent)| parents.contains(parent));
            parents = children.map(|(child, _)| child.hash).collect();
            found.extend(parents.iter().map(|&hash| BlockId { height, hash }));
        }
        found
    }
}
