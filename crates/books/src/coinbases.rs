//! Which outputs come from a coinbase that Basalt lets nobody spend yet.
//!
//! Pools pay the vault and its deposit addresses straight from their coinbases. Basalt refuses a whole transaction for one such input, so
//! every builder asks here first. An output's txid is all that it takes to tell, so neither a coin nor a deposit carries a mark.

use std::collections::BTreeMap;

use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, codec};

use crate::basalt::BasaltBlock;
use crate::reorgs::UNDO_DEPTH;

/// A coinbase is remembered for so many blocks, since a reorg can make it immature again.
const KEPT_BLOCKS: u32 = COINBASE_MATURITY + 2 * UNDO_DEPTH as u32;

/// The coinbases of the newest blocks that have a Taproot output. The vault's first block is not among those blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Coinbases {
    /// By txid, the height of the block that gives each its hundredth confirmation. The block after that one may spend it.
    mature_at: BTreeMap<[u8; 32], BasaltHeight>,
    /// Books of release 0.3.0 noted none, so their newest blocks are read again, backwards. This is the next.
    unread: Option<Unread>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Unread {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    block: BlockHash,
    /// The newest block that need not be read.
    end: BasaltHeight,
}

impl Coinbases {
    /// For books that began at the height `first`, and have come to `block` at `height` without noting any.
    pub(super) fn unknown(first: BasaltHeight, height: BasaltHeight, block: BlockHash) -> Self {
        let end = BasaltHeight(height.0.saturating_sub(COINBASE_MATURITY + UNDO_DEPTH as u32)).max(first);
        Self { mature_at: BTreeMap::new(), unread: Unread::new(height, block, end) }
    }

    pub(super) fn mature_at(&self, outpoint: &OutPoint) -> Option<BasaltHeight> {
        self.mature_at.get(outpoint.txid.as_byte_array()).copied()
    }

    /// The coinbase that the block at `height` makes mature.
    pub(super) fn maturing_at(&self, height: BasaltHeight) -> Option<Txid> {
        self.mature_at.iter().find(|&(_, &at)| at == height).map(|(&txid, _)| Txid::from_byte_array(txid))
    }

    pub(super) fn connect(&mut self, height: BasaltHeight, block: &BasaltBlock) {
        self.note(height, block);
        self.mature_at.retain(|_, at| height < at.plus(KEPT_BLOCKS - COINBASE_MATURITY));
    }

    /// The books have gone back to `block` at `height`.
    pub(super) fn disconnect(&mut self, height: BasaltHeight, block: BlockHash) {
        self.mature_at.retain(|_, at| *at < height.plus(COINBASE_MATURITY));
        if let Some(undone) = self.unread.filter(|unread| unread.height > height) {
            self.unread = Unread::new(height, block, undone.end);
        }
    }

    /// Only those that cannot be spent after the block at `height`, since nodes differ in how many others they remember. `None` while some are unread.
    pub(super) fn immature_at(mut self, height: BasaltHeight) -> Option<Self> {
        self.mature_at.retain(|_, at| *at > height);
        self.unread.is_none().then_some(self)
    }

    /// The height of the next block to [read again](Self::read_again).
    pub(super) fn wanted(&self) -> Option<BasaltHeight> {
        self.unread.map(|unread| unread.height)
    }

    /// Returns false if `block` is not the one that the books connected at the [wanted](Self::wanted) height.
    pub(super) fn read_again(&mut self, block: &BasaltBlock) -> bool {
        let Some(Unread { height, end, .. }) = self.unread.filter(|it| it.block == block.hash) else {
            return false;
        };
        self.note(height, block);
        self.unread = Unread::new(BasaltHeight(height.0.saturating_sub(1)), block.parent, end);
        true
    }

    fn note(&mut self, height: BasaltHeight, block: &BasaltBlock) {
        if let Some(first) = block.transactions.first()
            && first.inputs == [OutPoint::null()]
            && first.outputs.iter().any(|output| output.script_pubkey.is_p2tr())
        {
            self.mature_at.insert(first.txid.to_byte_array(), height.plus(COINBASE_MATURITY - 1));
        }
    }
}

impl Unread {
    fn new(height: BasaltHeight, block: BlockHash, end: BasaltHeight) -> Option<Self> {
        (height > end).then_some(Self { height, block, end })
    }
}
