//! The order in which a miner takes transactions from the mempool, and the fee estimate that follows from it.

use std::collections::BTreeSet;

use bitcoin::TxOut;
use bitcoin::constants::WITNESS_SCALE_FACTOR;

use crate::{Chunk, Entry, Mempool, Rate, Rules};

/// Room for the header and the coinbase.
const BLOCK_OVERHEAD_VBYTES: u64 = 300;
/// An estimate leaves this fraction of a block for the transaction that is to pay it. That is the largest one that relays.
const HEADROOM_DIVISOR: u64 = 10;

/// The transactions of the next block, parents first. A chunk that does not fit is skipped, with the rest of its cluster.
pub(crate) fn fill_block<'a>(
    mempool: &'a Mempool,
    market: Rate,
    rules: &Rules,
    rewards: &[TxOut],
) -> Vec<&'a Entry> {
    let Some(mut room) = Room::beside(rewards, rules) else { return Vec::new() };
    let (mut skipped, mut chosen) = (BTreeSet::new(), Vec::new());
    for (cluster, chunk) in mempool.best_chunks(market) {
        if !skipped.contains(&cluster) && room.take(&chunk) {
            chosen.extend(chunk.entries);
        } else {
            skipped.insert(cluster);
        }
    }
    chosen
}

/// Whether a block can hold a coinbase that pays `rewards`.
pub(crate) fn has_room_for(rewards: &[TxOut], rules: &Rules) -> bool {
    Room::beside(rewards, rules).is_some()
}

/// The rate that gets a transaction into one of the next `blocks` blocks, if nothing else arrives.
pub(crate) fn estimate(mempool: &Mempool, market: Rate, rules: &Rules, blocks: u32) -> Rate {
    let floor = market.max(mempool.entry_rate(rules));
    let room = Room::of(rules, blocks);
    if mempool.vbytes() <= room.vbytes && mempool.sigops_cost() as u64 <= room.sigops {
        return floor;
    }
    let chunks = mempool.best_chunks(market);
    let first_left_out = |mut room: Room| chunks.iter().find(|(_, chunk)| !room.take(chunk));
    let to_beat = first_left_out(room).and_then(|_| first_left_out(room.less_headroom(rules)));
    to_beat.map_or(floor, |(_, chunk)| chunk.rate().just_above().max(floor))
}

/// What is left of some blocks. Either limit can fill them.
#[derive(Clone, Copy)]
struct Room {
    vbytes: u64,
    sigops: u64,
}

impl Room {
    fn of(rules: &Rules, blocks: u32) -> Self {
        Self {
            vbytes: rules
                .max_block_vbytes
                .saturating_sub(BLOCK_OVERHEAD_VBYTES)
                .saturating_mul(blocks.into()),
            sigops: (rules.max_block_sigops() as u64).saturating_mul(blocks.into()),
        }
    }

    /// What a coinbase that pays `rewards` leaves of its block.
    fn beside(rewards: &[TxOut], rules: &Rules) -> Option<Self> {
        rewards.iter().try_fold(Self::of(rules, 1), |room, output| {
            let sigops = output.script_pubkey.count_sigops_legacy() * WITNESS_SCALE_FACTOR;
            Some(Self {
                vbytes: room.vbytes.checked_sub(output.size() as u64)?,
                sigops: room.sigops.checked_sub(sigops as u64)?,
            })
        })
    }

    fn less_headroom(self, rules: &Rules) -> Self {
        let block = Self::of(rules, 1);
        Self {
            vbytes: self.vbytes.saturating_sub(block.vbytes / HEADROOM_DIVISOR),
            sigops: self.sigops.saturating_sub(block.sigops / HEADROOM_DIVISOR),
        }
    }

    /// Makes room for `chunk`, if it fits.
    fn take(&mut self, chunk: &Chunk) -> bool {
        let left =
            self.vbytes.checked_sub(chunk.vbytes).zip(self.sigops.checked_sub(chunk.sigops_cost as u64));
        left.map(|(vbytes, sigops)| *self = Self { vbytes, sigops }).is_some()
    }
}
