//! The proof of work of the blocks that a node follows.
//!
//! The books take a block only on top of one that they hold, and begin with the block that genesis names. So a false branch costs its
//! server about as much work as a true one. With regtest's target, which the simulated Basalt has, that is next to nothing.

use std::sync::{Mutex, PoisonError};

use bitcoin::block::Header;
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::constants::DIFFCHANGE_INTERVAL;
use bitcoin::{BlockHash, CompactTarget, Target};
use books::basalt::BasaltBlock;
use primitives::BasaltHeight;
use serde_json::json;

use super::error::Error;
use super::rpc::Rpc;

/// It remembers the last block's target, so only a start or a reorg costs a call.
#[derive(Default)]
pub(super) struct Work(Mutex<Option<(BlockHash, CompactTarget)>>);

impl Work {
    /// Fails unless `block` meets its target, and may have that target on top of its parent.
    pub(super) async fn check(
        &self,
        rpc: &Rpc,
        height: BasaltHeight,
        block: &BasaltBlock,
    ) -> Result<(), Error> {
        let last = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let known = last().filter(|(hash, _)| *hash == block.parent);
        let before = match known {
            Some((_, bits)) => bits,
            None if height == BasaltHeight::ZERO => block.bits,
            None => bits_of(rpc, block.parent).await?,
        };
        if !may_follow(before, block.bits, height) || !Target::from(block.bits).is_met_by(block.hash) {
            return Err(Error::LacksWork(height));
        }
        *last() = Some((block.hash, block.bits));
        Ok(())
    }
}

/// The target changes only at every 2,016th block, and then becomes at most four times as easy.
fn may_follow(before: CompactTarget, bits: CompactTarget, height: BasaltHeight) -> bool {
    bits == before
        || (height.0.is_multiple_of(DIFFCHANGE_INTERVAL)
            && Target::from(bits) <= Target::from(before).max_transition_threshold_unchecked())
}

async fn bits_of(rpc: &Rpc, hash: BlockHash) -> Result<CompactTarget, Error> {
    let [header] = rpc.calls([("getblockheader", json!([hash, false]))]).await?;
    let header: Header = deserialize_hex(&header.parse::<String>()?).map_err(Error::unexpected)?;
    if header.block_hash() == hash { Ok(header.bits) } else { Err(Error::unexpected("it is another header")) }
}
