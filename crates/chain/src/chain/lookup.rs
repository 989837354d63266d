//! Finding a block by its height or its hash.
//!
//! A node that has joined by snapshot, or that prunes, lacks old blocks. It must never take one of those for a rival, or for a block
//! that does not exist, so every answer here tells the three apart.

use primitives::{BasaltHeight, BlockId, Height, Sats, Seq};

use super::Chain;
use crate::state::tables::{BEST, BLOCKS};
use crate::types::{Block, Header, Withdrawal};
use Lookup::{Absent, Found, NotKept};

/// No locator is longer than this.
pub const MAX_LOCATOR: usize = 80;

/// A payout books the fees from behind at most this many unpaid withdrawals, since each must be read to leave its own fee out.
const FEES_BOOKED_PAST: u64 = 1_024;

/// A locator names this many blocks in a row before its steps begin to double.
const DENSE_STEPS: usize = 12;

/// The answer to a question about a block. It has no conversion to `bool` or `Option`, so each caller must decide what it does
/// when the node cannot tell.
#[must_use]
#[derive(Clone, Copy, Debug)]
pub enum Lookup<T> {
    /// The node has it.
    Found(T),
    /// It is not where it was looked for. If that is above the sealed block, it may yet come.
    Absent,
    /// It would lie among the final blocks that this node does not keep. **That is no "no", and waiting may never change it.**
    NotKept,
}

impl<T> Lookup<T> {
    /// Goes on from what was found.
    pub fn and_then<U>(self, next: impl FnOnce(T) -> Lookup<U>) -> Lookup<U> {
        match self {
            Found(it) => next(it),
            Absent => Absent,
            NotKept => NotKept,
        }
    }

    /// Converts what was found.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Lookup<U> {
        self.and_then(|it| Found(convert(it)))
    }

    /// [`Absent`] if something else was found than was `wanted`.
    pub fn filter(self, wanted: impl FnOnce(&T) -> bool) -> Self {
        self.and_then(|it| if wanted(&it) { Found(it) } else { Absent })
    }
}

/// How two blocks stand to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// This node has yet to get the higher one.
    Unknown,
    /// The lower one would lie among the final blocks that this node does not keep.
    NotKept,
    /// They are the same, or one descends from the other.
    Compatible,
    /// Neither descends from the other.
    Conflicting,
}

impl Chain {
    /// The best chain's block at `height`.
    pub fn id_at(&self, height: Height) -> Lookup<BlockId> {
        if height < self.sealed().height {
            self.header_at(height).map(|header| header.id())
        } else {
            self.tree.best_at(height).map_or(Absent, Found)
        }
    }

    /// The best chain's header at `height`.
    pub fn header_at(&self, height: Height) -> Lookup<Header> {
        if height < self.sealed().height {
            BEST.get(&*self.store, &height).map_or(NotKept, Found)
        } else {
            self.id_at(height).and_then(|id| self.tree.get(id).map_or(Absent, |node| Found(node.header)))
        }
    }

    /// The best chain's block at `height`. Genesis has only a header.
    pub fn block_at(&self, height: Height) -> Lookup<Block> {
        self.id_at(height).and_then(|id| self.block(id))
    }

    /// The header of a block on any branch.
    pub fn header(&self, id: BlockId) -> Lookup<Header> {
        match self.tree.get(id) {
            Some(node) => Found(node.header),
            None => self.header_at(id.height).filter(|header| header.id() == id),
        }
    }

    /// A block on any branch.
    pub fn block(&self, id: BlockId) -> Lookup<Block> {
        match BLOCKS.get(&*self.store, &id) {
            Some(block) => Found(block),
            None if id.height == Height::ZERO || id.height > self.sealed().height => Absent,
            None => self.on_best_chain(id).and_then(|()| NotKept),
        }
    }

    /// Finds the block on the best chain, at any height.
    pub fn on_best_chain(&self, id: BlockId) -> Lookup<()> {
        self.id_at(id.height).filter(|&own| own == id).map(drop)
    }

    /// The ancestor of a block at `height`, or that block at its own height.
    pub fn ancestor(&self, id: BlockId, height: Height) -> Lookup<BlockId> {
        if height > id.height {
            Absent
        } else if height >= self.sealed().height {
            self.tree.ancestor(id, height).map_or(Absent, Found)
        } else {
            self.header(id).and_then(|_| self.id_at(height))
        }
    }

    /// Finds `base` among `block` and its ancestors.
    pub fn descends(&self, block: BlockId, base: BlockId) -> Lookup<()> {
        self.ancestor(block, base.height).filter(|&it| it == base).map(drop)
    }

    /// How two blocks stand. Holding the higher one is enough to tell.
    pub fn relation(&self, a: BlockId, b: BlockId) -> Relation {
        let (low, high) = (a.min(b), a.max(b));
        match self.ancestor(high, low.height) {
            Found(ancestor) if ancestor == low => Relation::Compatible,
            Found(_) => Relation::Conflicting,
            _ if low.height == high.height && low != high => Relation::Conflicting,
            NotKept => Relation::NotKept,
            Absent if self.tree.get(low).is_some() && self.is_on_pruned_fork(high) => Relation::Conflicting,
            Absent => Relation::Unknown,
        }
    }

    /// Whether the block is known to conflict with the sealed one.
    pub(super) fn is_on_pruned_fork(&self, id: BlockId) -> bool {
        if id.height > self.sealed().height {
            return self.pruned.contains(&id);
        }
        // A node would halt for good if it took an old seal, whose header it lacks, for a rival.
        matches!(self.on_best_chain(id), Absent)
    }

    /// Whether this node has the block's header at hand: final, on any branch, or parked. It says nothing of the chain.
    pub fn knows(&self, id: BlockId) -> bool {
        matches!(self.header(id), Found(_))
    }

    /// Whether the block is worth waiting for: this node does not have it, and it could still join the chain.
    pub fn awaits(&self, id: BlockId) -> bool {
        matches!(self.header(id), Absent) && self.relation(id, self.sealed()) != Relation::Conflicting
    }

    /// Whether the block is held, and waits for this node's clock or its view of Basalt.
    pub fn is_parked(&self, id: BlockId) -> bool {
        self.tree.is_parked(id)
    }

    /// Blocks of the best chain, from the tip down in growing steps, ending with the sealed block and genesis.
    pub fn locator(&self) -> Vec<BlockId> {
        let (mut locator, mut next, mut step) = (Vec::new(), Some(self.tip()), 1_u64);
        while let Some(id) = next.filter(|id| id.height > self.sealed().height) {
            locator.push(id);
            if locator.len() >= DENSE_STEPS {
                step = step.saturating_mul(2);
            }
            next = self.tree.best_at(id.height.minus(step));
        }
        locator.extend([self.sealed(), self.genesis.header().id()]);
        locator.dedup();
        locator
    }

    /// The best chain's blocks from `height` up, each read when it is asked for. There are none if it does not keep that one.
    pub fn blocks_from(&self, height: Height) -> impl Iterator<Item = Block> {
        self.blocks_at(height.0.max(1)..=self.tip().height.0)
    }

    /// The best chain's blocks from `height` down to the [oldest that it keeps](Self::first_height), each read when it is asked for.
    pub fn blocks_down_from(&self, height: Height) -> impl Iterator<Item = Block> {
        self.blocks_at((1..=height.min(self.tip().height).0).rev())
    }

    fn blocks_at(&self, heights: impl Iterator<Item = u64>) -> impl Iterator<Item = Block> {
        heights
            .map_while(|height| if let Found(it) = self.block_at(Height(height)) { Some(it) } else { None })
    }

    /// A Basalt height that the best chain's block at `height` does not exceed. It is that block's own, if the node keeps its header.
    pub fn basalt_height_by(&self, height: Height) -> BasaltHeight {
        match self.header_at(height) {
            Found(header) => header,
            Absent => self.tip_header(),
            NotKept => BEST.scan(&*self.store, &height, 1).pop().unwrap_or_else(|| self.sealed_header()),
        }
        .basalt_height
    }

    /// How many withdrawals are recorded up to and including a block of the best chain.
    pub fn recorded_at(&self, id: BlockId) -> Lookup<Seq> {
        self.on_best_chain(id).and_then(|()| self.header(id)).map(|header| header.withdrawals)
    }

    /// How many withdrawals from `paid` on a payout could pay if it relied on `block`. No signer accepts a block that it cannot find.
    pub fn payable_by(&self, block: BlockId, paid: Seq) -> u64 {
        match self.recorded_at(block) {
            Found(recorded) => recorded.since(paid),
            Absent | NotKept => 0,
        }
    }

    /// The fees that have become the reserve's once a payout that relies on the best chain's block `id` has paid the withdrawals
    /// before `paid`.
    ///
    /// The fee of an unpaid withdrawal is left out, so that sweeps cannot spend what its payout will need. From version 4 of the rules,
    /// the other fees behind the next 1,024 count.
    pub fn fees_earned(&self, id: BlockId, paid: Seq) -> Lookup<Sats> {
        self.fees_earned_beside(id, paid, |count| Some(self.withdrawals(paid, count)))
    }

    /// The same, for a caller that has a quicker way to read so many `unpaid` withdrawals.
    pub fn fees_earned_beside<Q: std::ops::Deref<Target = [Withdrawal]>>(
        &self,
        id: BlockId,
        paid: Seq,
        unpaid: impl FnOnce(usize) -> Option<Q>,
    ) -> Lookup<Sats> {
        let passed = self.payable_by(id, paid).min(FEES_BOOKED_PAST);
        if passed == 0 || !self.rules_at(id.height).spends_sealed_fees() {
            return self.fees_before(id, paid);
        }
        let Some(unpaid) = unpaid(passed as usize).filter(|it| it.len() as u64 == passed) else {
            return NotKept;
        };
        self.fees_before(id, paid.plus(passed))
            .map(|all| all.saturating_sub(unpaid.iter().map(|it| it.fee).sum()))
    }

    /// The fees of every block up to `id` whose withdrawals all come before `paid`, and of those withdrawals of the next.
    fn fees_before(&self, id: BlockId, paid: Seq) -> Lookup<Sats> {
        self.on_best_chain(id).and_then(|()| self.header(id)).and_then(|header| {
            if header.withdrawals <= paid {
                return Found(header.fees);
            }
            let Some(unpaid) = self.withdrawals(paid, 1).pop() else { return NotKept };
            self.header_at(unpaid.height.minus(1)).map(|before| {
                let since = self.withdrawals(before.withdrawals, paid.since(before.withdrawals) as usize);
                before.fees + since.iter().map(|withdrawal| withdrawal.fee).sum()
            })
        })
    }
}
