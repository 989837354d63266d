//! The joiner's own copy of Basalt's headers, against which it checks all that peers say. Five years take 17 MB.

use basalt_headers::{BlockSignature, Fault, Header, Proof, Refusal, Tip};
use bitcoin::{Block, BlockHash, TxMerkleNode, block};
use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, Millis};

/// The newest tips are kept, so that the headers can go back in a reorg, and so that the books can go on from a snapshot's block.
/// A server must still have every block since the snapshot, so it is seldom as old as this.
const RECENT_TIPS: usize = 8_192;

/// A chain of checked headers from the block that genesis names.
pub(crate) struct Headers {
    first: Tip,
    /// By height, from the one after `first`.
    blocks: Vec<(BlockHash, TxMerkleNode)>,
    /// Those of the last of `blocks`.
    tips: std::collections::VecDeque<Tip>,
}

impl Headers {
    pub(crate) fn new(first: Tip) -> Self {
        Self { first, blocks: Vec::new(), tips: Default::default() }
    }

    fn tip(&self) -> &Tip {
        self.tips.back().unwrap_or(&self.first)
    }

    pub(crate) fn height(&self) -> BasaltHeight {
        self.tip().height()
    }

    /// Checks and adds the next `headers`. If they follow another block, it goes back, so that the fork is found by asking again.
    pub(crate) fn extend(
        &mut self,
        headers: &[block::Header],
        proof: &Proof,
        now: Millis,
    ) -> Result<(), Refusal> {
        for header in headers {
            let tip = match self.tip().extend(&Header::from(header), proof, now) {
                Err(refusal) if refusal.fault == Fault::OtherParent => {
                    self.go_back();
                    return Err(refusal);
                }
                outcome => outcome?,
            };
            self.blocks.push((tip.hash(), header.merkle_root));
            if self.tips.len() == RECENT_TIPS {
                self.tips.pop_front();
            }
            self.tips.push_back(tip);
        }
        Ok(())
    }

    /// Forgets half of the recent headers, or all headers if few of those are left.
    pub(crate) fn go_back(&mut self) {
        let kept = self.tips.len() / 2;
        if kept < RECENT_TIPS / 4 {
            *self = Self::new(self.first.clone());
        } else {
            self.blocks.truncate(self.blocks.len() - (self.tips.len() - kept));
            self.tips.truncate(kept);
        }
    }

    fn at(&self, height: BasaltHeight) -> Option<&(BlockHash, TxMerkleNode)> {
        self.blocks.get(height.0.checked_sub(self.first.height().0)?.checked_sub(1)? as usize)
    }

    /// The hash at `height`, if that is after the first.
    pub(crate) fn hash_at(&self, height: BasaltHeight) -> Option<BlockHash> {
        self.at(height).map(|it| it.0)
    }

    /// The hash and the Merkle root at `height`, if that block is buried.
    pub(crate) fn buried_at(&self, height: BasaltHeight) -> Option<(BlockHash, TxMerkleNode)> {
        self.at(height).copied().filter(|_| height.plus(BURIED_DEPTH - 1) <= self.height())
    }

    /// The tip at that block, if it is on this chain and is the first or a recent one.
    pub(crate) fn tip_at(&self, height: BasaltHeight, hash: BlockHash) -> Option<&Tip> {
        let mut tips = self.tips.iter().rev().chain([&self.first]);
        tips.find(|tip| (tip.height(), tip.hash()) == (height, hash))
    }

    /// Whether `block` is the one at `height`, and is signed if it is the last. That signature vouches for all the headers below it, even
    /// those from before an older network had a block key.
    pub(crate) fn has(&self, height: BasaltHeight, block: &Block, proof: &Proof) -> bool {
        self.hash_at(height) == Some(block.block_hash())
            && (proof.block_key.is_none()
                || height < self.height()
                || proof.check_signature(BlockSignature::of(block).as_ref()).is_ok())
    }
}
