//! Whether an election was slow enough that somebody may have rigged it.
//!
//! A miner cannot win more tickets than its hashrate allows, so its only way to a larger share of an election is to
//! keep other producers' blocks out. However that is done, the election then needs more slots to fill. Members
//! therefore compare each election with the network's usual pace, and decline to seat the winners of a slow one.
//!
//! Funds are lost if the pace can be talked down. The devices could then slow the network a little in each epoch, until
//! a small accomplice made most of the blocks. So the pace rises by itself, and falls only on an operator's word.
//!
//! None of this is a rule of consensus. It only decides what this node attests and which payouts it signs.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use vault::{Epoch, Weight};

use crate::Genesis;

/// How many times longer than usual an election's blocks may take. Whoever silences other producers can multiply
/// its share of the blocks by no more than this. Bounding its share of the weight also takes [`Pace::limit`]'s thinning.
/// Ordinary faults stay well within it: losing 40% of the hashrate for five hours of a day is a slowdown of 1.09.
const MAX_SLOWDOWN: f64 = 4.0 / 3.0;

/// The slowdown that is always allowed, even if the winners made few of the blocks. Pools that have really broken up
/// then still get an election, since nobody was silenced.
const ALWAYS_ALLOWED_SLOWDOWN: f64 = 1.05;

/// An epoch of this many blocks varies by 2% in length, which the limits above absorb.
const LONG_EPOCH_BLOCKS: f64 = 2_880.0;

/// A shorter epoch is allowed this many standard deviations of the extra variation.
const NOISE_DEVIATIONS: f64 = 4.0;

/// An election raises the pace only to this many standard deviations below its own, so that luck does not.
const LUCK_DEVIATIONS: f64 = 2.0;

/// How one election went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turnout {
    /// The epoch that it elects.
    pub epoch: Epoch,
    /// From its first block to its last. Every ticket that it counts lies between them.
    pub slots: u64,
    /// The blocks that it counts, orphans included.
    pub blocks: u64,
    /// How many of those count for the keys that win a seat.
    pub winners_weight: Weight,
}

/// An operator's word that the network has really become slower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedPace {
    /// Seconds of chain time for each block.
    pub block_seconds: u32,
    /// The election that was open at the time, as far as it had gone. Only later blocks raise the pace.
    pub during: Turnout,
}

/// The pace as it stood when a reorg undid a closed election.
///
/// The devices can undo any number of elections with a seal that they kept back, and must not lower the pace that way.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaceBeforeReorg {
    /// The first election that had to be held again.
    pub(crate) reopened: Epoch,
    pub(crate) block_seconds: f64,
}

/// What the network has shown that it can do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// Seconds of chain time for each block.
    pub block_seconds: f64,
    /// The largest share of an election's blocks that its winners have made.
    winners_share: f64,
    /// What the limits are widened by, because the network's epochs are short.
    noise: f64,
}

impl Turnout {
    /// The mean seconds of chain time between its blocks.
    pub fn block_seconds(&self) -> f64 {
        self.slots as f64 / self.blocks.saturating_sub(1).max(1) as f64
    }

    /// The share of its blocks that the winners made.
    pub fn winners_share(&self) -> f64 {
        f64::from(self.winners_weight.0) / self.blocks.max(1) as f64
    }

    /// The slots and blocks of it that came after `earlier`, which may be a part of this same election.
    fn since(&self, earlier: &Self) -> Self {
        let (slots, blocks) = match self.epoch.cmp(&earlier.epoch) {
            Ordering::Less => (0, 0),
            Ordering::Equal => {
                (self.slots.saturating_sub(earlier.slots), self.blocks.saturating_sub(earlier.blocks))
            }
            Ordering::Greater => (self.slots, self.blocks),
        };
        Self { slots, blocks, ..*self }
    }
}

impl Pace {
    /// The pace after `elections`: the fastest of them and of genesis, or of those since the operator accepted another.
    pub(crate) fn after<'a>(
        genesis: &Genesis,
        elections: impl Iterator<Item = &'a Turnout>,
        accepted: Option<AcceptedPace>,
    ) -> Self {
        let epoch_blocks = genesis.params.epoch_blocks as f64;
        let deviation = epoch_blocks.sqrt().recip();
        let mut pace = Self {
            block_seconds: genesis.params.block_seconds as f64,
            winners_share: f64::from(genesis.params.winners_percent) / 100.0,
            noise: NOISE_DEVIATIONS * (deviation - LONG_EPOCH_BLOCKS.sqrt().recip()).max(0.0),
        };
        let without_luck = |shown: &Turnout| {
            let luck = LUCK_DEVIATIONS / epoch_blocks.min(shown.blocks as f64).sqrt();
            Some(shown.block_seconds() / (1.0 - luck)).filter(|&it| it > 0.0).unwrap_or(f64::INFINITY)
        };
        let mut since_accepted = f64::INFINITY;
        for election in elections {
            pace.winners_share = pace.winners_share.max(election.winners_share());
            pace.block_seconds = pace.block_seconds.min(without_luck(election));
            if let Some(accepted) = accepted {
                since_accepted = since_accepted.min(without_luck(&election.since(&accepted.during)));
            }
        }
        if let Some(accepted) = accepted {
            // Older orphans that are named late make a part of an election look faster than any whole one can.
            pace.block_seconds = pace.block_seconds.max(since_accepted).min(accepted.block_seconds.into());
        }
        pace
    }

    /// The most seconds for each block with which `election` is not slow.
    ///
    /// A miner that splits itself into many keys pushes other producers out of the committee, which raises its share
    /// just as silencing them does. So the limit is lower when the winners made less of the blocks than they used to.
    pub fn limit(&self, election: &Turnout) -> f64 {
        let thinning = (election.winners_share() / self.winners_share).min(1.0);
        self.block_seconds * ((MAX_SLOWDOWN * thinning).max(ALWAYS_ALLOWED_SLOWDOWN) + self.noise)
    }

    /// Whether members decline to seat the winners of `election`.
    pub fn is_slow(&self, election: &Turnout) -> bool {
        election.block_seconds() > self.limit(election)
    }

    /// The share of the network's hashrate that it took to win half the weight in `election`.
    pub fn hashrate_of_majority(&self, election: &Turnout) -> f64 {
        election.winners_share() / 2.0 * (self.block_seconds / election.block_seconds()).min(1.0)
    }
}
