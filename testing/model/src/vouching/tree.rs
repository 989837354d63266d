//! A few blocks, and sets of them.

/// A block, by its place in a [`Tree`]. Parents come first.
pub(super) type Block = u8;

/// The last block that every node holds as final.
pub(super) const ROOT: Block = 0;

/// A set of blocks. The root is in none.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Blocks(u16);

/// The blocks that may ever be mined.
#[derive(Clone, Copy, Debug)]
pub struct Tree {
    /// Each block with its ancestors.
    lineages: [Blocks; 16],
    len: u8,
}

impl Blocks {
    pub(super) fn has(self, block: Block) -> bool {
        self.0 >> block & 1 == 1
    }

    pub(super) fn with(self, block: Block) -> Self {
        Self((self.0 | 1 << block) & !1)
    }

    pub(super) fn iter(self) -> impl Iterator<Item = Block> {
        (1..(u16::BITS - self.0.leading_zeros()) as Block).filter(move |&block| self.has(block))
    }
}

impl FromIterator<Block> for Blocks {
    fn from_iter<I: IntoIterator<Item = Block>>(blocks: I) -> Self {
        blocks.into_iter().fold(Self::default(), Self::with)
    }
}

impl std::fmt::Debug for Blocks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl Tree {
    /// Blocks 1 and 2 are rivals.
    pub fn rivals() -> Self {
        Self::of(&[0, 0])
    }

    /// Blocks 2 and 3 are rivals on top of block 1.
    pub fn fork() -> Self {
        Self::of(&[0, 1, 1])
    }

    /// The blocks from 1 on, by their parents.
    pub fn of(parents: &[u8]) -> Self {
        let mut tree = Self { lineages: [Blocks::default(); 16], len: 1 };
        parents.iter().for_each(|&parent| _ = tree.mine(parent));
        tree
    }

    pub(super) fn mine(&mut self, parent: Block) -> Block {
        let block = self.len;
        (self.lineages[usize::from(block)], self.len) = (self.lineage(parent).with(block), block + 1);
        block
    }

    /// All but the root.
    pub(super) fn blocks(&self) -> std::ops::Range<Block> {
        1..self.len
    }

    pub(super) fn leaves(&self) -> impl Iterator<Item = Block> {
        self.blocks().filter(|&leaf| self.blocks().all(|other| !self.is_above(other, leaf)))
    }

    pub(super) fn lineage(&self, block: Block) -> Blocks {
        self.lineages[usize::from(block)]
    }

    pub(super) fn height(&self, block: Block) -> u8 {
        self.lineage(block).0.count_ones() as u8
    }

    /// Whether `block` is `base` or one of its descendants.
    pub(super) fn extends(&self, block: Block, base: Block) -> bool {
        base == ROOT || self.lineage(block).has(base)
    }

    pub(super) fn is_above(&self, block: Block, base: Block) -> bool {
        block != base && self.extends(block, base)
    }

    pub(super) fn are_rivals(&self, a: Block, b: Block) -> bool {
        !self.extends(a, b) && !self.extends(b, a)
    }

    /// What a vouch for `block` means: it extends all of `open`, apart from those that have lost to a `final_one` below it.
    pub(super) fn covers(&self, block: Block, open: Blocks, final_ones: Blocks) -> bool {
        let has_lost = |it| final_ones.iter().any(|won| self.extends(block, won) && self.are_rivals(won, it));
        open.iter().all(|it| self.extends(block, it) || has_lost(it))
    }
}
