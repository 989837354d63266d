//! Every committee that takes office is the one that its blocks elect, in an election that nobody could have rigged.

use std::collections::BTreeMap;

use chain::{Block, Params};
use vault::{Key, Path, SignerSet};

use super::{Checker, Violation};

/// A miner in league with the devices.
#[derive(Clone, Debug)]
pub(crate) struct Accomplice {
    pub(crate) keys: Vec<Key>,
    /// Its share of the hashrate, which is below 33.
    pub(crate) percent: u32,
}

impl Checker {
    pub(crate) fn beware_of(&mut self, accomplice: Accomplice) {
        self.accomplice = Some(accomplice);
    }

    /// Some operator has accepted a block in this many seconds.
    pub fn note_accepted_pace(&mut self, block_seconds: u64) {
        self.slowest_accepted = self.slowest_accepted.max(block_seconds);
    }

    pub(super) fn check_election(&self, set: &SignerSet, params: &Params) -> Result<(), Violation> {
        let (epoch, length) = (set.epoch(), params.epoch_blocks as usize);
        let blocks = &self.blocks[(epoch.0 as usize - 1) * length..][..length];
        let seated = set.members().iter().map(|member| (member.key, member.weight.0));
        if seated.collect::<BTreeMap<_, _>>() != elect(blocks, params.committee_size) {
            return Err(Violation::WrongCommittee(epoch));
        }
        // How much more a short epoch varies than one of the real length.
        let noise = (1.0 / (length as f64).sqrt() - 1.0 / 2_880_f64.sqrt()).max(0.0);

        // The allowance for an accomplice's luck is 25 points in an epoch of 100 blocks, and none in one of 2,880.
        if let Some(Accomplice { keys, percent }) = &self.accomplice {
            let theirs = set.weight_of(keys.iter().filter_map(|key| set.seat_of(key)));
            let bound = if *percent < 20 { 1.0 / 3.0 } else { 0.5 } + 3.0 * noise;
            if f64::from(theirs.0) >= bound * f64::from(set.total_weight().0) {
                return Err(Violation::HostileCommittee { epoch, theirs, total: set.total_weight() });
            }
        }

        // Outside such a run, the devices are honest and the members may not be. It is the members who decline.
        let hostile = set.weight_of(self.compromised.iter().filter_map(|key| set.seat_of(key)));
        if self.accomplice.is_none() && hostile >= set.weight_needed(Path::Normal) {
            return Ok(());
        }
        let gaps = blocks.iter().map(|block| 1 + block.body.orphans.len()).sum::<usize>() - 1;
        let slots = blocks[length - 1].header.slot.since(blocks[0].header.slot);
        let pace = params.block_seconds.max(self.slowest_accepted) as f64;
        if slots as f64 / gaps as f64 > pace * (4.0 / 3.0 + 4.0 * noise) + f64::from(f32::EPSILON) {
            return Err(Violation::SlowElectionSeated(epoch));
        }
        Ok(())
    }
}

/// The producers with the most blocks and orphans, ties by key.
fn elect(blocks: &[Block], seats: usize) -> BTreeMap<Key, u32> {
    let mut counts = BTreeMap::new();
    for block in blocks {
        for header in block.body.orphans.iter().map(|orphan| &orphan.header).chain([&block.header]) {
            *counts.entry(header.producer).or_insert(0) += 1;
        }
    }
    let mut ranked: Vec<(Key, u32)> = counts.into_iter().collect();
    ranked.sort_by_key(|&(key, count)| (std::cmp::Reverse(count), key));
    ranked.into_iter().take(seats).collect()
}
