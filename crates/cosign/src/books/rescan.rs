//! Finding what was paid to an address of the vault before the baton named it.
//!
//! Until then such an output looks like any stranger's, and a reorg or a withdrawal can make one. Remembering all the
//! candidates would let strangers either exhaust a node's memory or push the real one out. So the books remember none.
//! Before they connect a handover they read the last blocks again, as a wallet does when it imports a key. How far back
//! follows from the handover's commitment, so the result still depends on Basalt's chain alone.
//!
//! Nobody signs during a rescan, so it must be quick. A small filter of each recent block shows that the block pays none
//! of the new addresses, and then it need not be fetched. As a rule none is.

use std::collections::BTreeMap;

use bitcoin::BlockHash;
use primitives::{BasaltHeight, Sats};

use super::coins::{Address, Coins};
use super::flow::{self, Addresses};
use crate::basalt::BasaltBlock;

/// A rescan starts this many blocks before the height that was buried when the address was elected. That allows for
/// a reorg three times as deep as deposits are meant to survive, and for a good guess at how the election will end.
pub(crate) const MARGIN: u32 = 12;

/// How many blocks have a filter. Even if all their outputs were Taproot's, the filters would take 6 MB.
const FILTERED_BLOCKS: usize = 64;

/// For each of the newest blocks in the books, its hash and the first bytes of every Taproot address that it pays, sorted.
/// They are not stored: a node without them only reads more.
#[derive(Default)]
pub(crate) struct Filters(BTreeMap<BasaltHeight, (BlockHash, Vec<u32>)>);

/// The reading that must come before [`Books::connect_block`](crate::Books::connect_block). For most blocks it is none.
#[derive(Debug)]
pub struct Rescan {
    /// The addresses that the block names for the first time.
    pub(crate) addresses: Addresses,
    /// What they hold after the blocks read so far.
    pub(crate) coins: Coins,
    pub(crate) deposit_fee: Sats,
    pub(crate) next: BasaltHeight,
    /// The newest block in the books, which is the last to read.
    pub(crate) end: (BasaltHeight, BlockHash),
    pub(crate) last_read: Option<BlockHash>,
}

/// Basalt reorganized during a rescan. Drop it, and ask for the books' next block again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reorganized;

impl Filters {
    /// Notes the block that is now the newest in the books.
    pub(crate) fn add(&mut self, height: BasaltHeight, block: &BasaltBlock) {
        let outputs = block.transactions.iter().flat_map(|tx| &tx.outputs);
        let mut paid: Vec<_> = outputs.filter_map(|it| Address::of(&it.script_pubkey)).map(prefix).collect();
        paid.sort_unstable();
        self.0.retain(|&other, _| other < height);
        self.0.insert(height, (block.hash, paid));
        if self.0.len() > FILTERED_BLOCKS {
            self.0.pop_first();
        }
    }
}

fn prefix(Address([a, b, c, d, ..]): Address) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

impl Rescan {
    /// Passes over the blocks that cannot matter: those that pay none of the addresses, while they hold nothing to spend.
    pub(crate) fn skip(&mut self, filters: &Filters) {
        // A block that came from another branch must be followed to the end, where that is found out.
        let hash_before =
            |height: BasaltHeight| filters.0.get(&BasaltHeight(height.0.checked_sub(1)?)).map(|it| it.0);
        while self.coins.iter().next().is_none()
            && self.last_read.is_none_or(|last| hash_before(self.next) == Some(last))
            && let Some((hash, paid)) = self.wanted().and_then(|height| filters.0.get(&height))
            && self.addresses.iter().all(|address| paid.binary_search(&prefix(address)).is_err())
        {
            (self.next, self.last_read) = (self.next.plus(1), Some(*hash));
        }
    }

    /// The height of the next block to [`read`](Self::read), until there is none.
    pub fn wanted(&self) -> Option<BasaltHeight> {
        (self.next <= self.end.0).then_some(self.next)
    }

    /// Reads the block at the height that is [`wanted`](Self::wanted).
    pub fn read(&mut self, block: &BasaltBlock) -> Result<(), Reorganized> {
        let is_linked = self.last_read.is_none_or(|last| last == block.parent);
        if !is_linked || (self.next == self.end.0 && block.hash != self.end.1) {
            return Err(Reorganized);
        }
        for tx in &block.transactions {
            let spent = tx.inputs.iter().filter_map(|input| self.coins.remove(input));
            let spent: Vec<_> = spent.collect();
            for coin in flow::coins_made(tx, &spent, &self.addresses, self.deposit_fee) {
                self.coins.insert(coin);
            }
        }
        (self.next, self.last_read) = (self.next.plus(1), Some(block.hash));
        Ok(())
    }
}
