//! The one bidder. Every payout, sweep and forward gets its fee here, or learns which bound has stopped it.

use books::basalt::{Estimate, PendingSweep};
use policy::fees;
use policy::tx::delay::Delay;
use policy::view::mempool::MempoolView;
use primitives::{BasaltHeight, FeeRate, Sats, VBytes};

/// The most that a sweep adds for the size of its coins.
const SWEEP_PREMIUM: FeeRate = FeeRate::from_sat_per_kvb(2 * u64::BITS as u64);
/// Each block after the first that leaves a payout out multiplies its fee rate by this. One can be bad luck, since a miner chooses its
/// transactions a little before it finds the block. After two the estimate is wrong, or blind to what fills them.
const PAYOUT_RAISE: u64 = 4;

/// Who waits for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Payout,
    /// A sweep that a saved withdrawal, a deposit or a top-up waits for, with the size of its coins.
    Awaited(Sats),
    Forward,
    /// A forward that only gets out of another's way, and need not be mined.
    Eviction,
    /// Any other sweep, likewise.
    Patient(Sats),
}

/// The blocks that have left out a pending transaction.
#[derive(Clone, Copy, Default)]
pub(super) struct Missed {
    pub(super) blocks: u32,
    /// The rate that they have turned down.
    pub(super) rate: FeeRate,
}

impl Missed {
    pub(super) fn by_payout(mempool: &MempoolView) -> Self {
        Self { blocks: mempool.missed, rate: mempool.left_out }
    }

    pub(super) fn by(pending: &PendingSweep, height: BasaltHeight) -> Self {
        Self { blocks: height.0.saturating_sub(pending.entered.0), rate: pending.chunk_rate }
    }
}

/// The most that a fee may be, and the cause to give if that is too little.
pub(super) type Bound = (Sats, Delay);

/// A transaction that wants room in a block.
pub(super) struct Claim<'a> {
    pub(super) urgency: Urgency,
    pub(super) missed: Missed,
    pub(super) size: VBytes,
    /// What Basalt takes in place of its conflicts.
    pub(super) to_replace: Sats,
    /// What it offers if its rate comes to less, as far as the budget allows.
    pub(super) rather: Sats,
    /// The bounds that operators can do most about come first.
    pub(super) budget: &'a [Bound],
}

impl Claim<'_> {
    /// Its fee, or the first bound that keeps it from paying the market and evicting its conflicts.
    pub(super) fn bid(&self, mempool: &MempoolView) -> Result<Sats, Delay> {
        let least = self.urgency.market(mempool).fee_for(self.size).max(self.to_replace);
        let wanted = self.urgency.rate(mempool, self.missed).fee_for(self.size).max(self.rather).max(least);
        self.budget.iter().try_fold(wanted, |fee, &(most, bound)| match most >= least {
            true => Ok(fee.min(most)),
            false => Err(bound),
        })
    }
}

impl Urgency {
    /// The size of a sweep's coins.
    pub(super) fn coin(self) -> Sats {
        match self {
            Self::Awaited(coin) | Self::Patient(coin) => coin,
            Self::Payout | Self::Forward | Self::Eviction => Sats::ZERO,
        }
    }

    /// The rate below which it is not worth making, and is replaced.
    pub(super) fn market(self, mempool: &MempoolView) -> FeeRate {
        match self {
            Self::Payout | Self::Forward => mempool.market.urgent,
            Self::Eviction => FeeRate::ZERO,
            Self::Awaited(_) => without_our_sweeps(mempool, mempool.market),
            Self::Patient(_) => mempool.market.patient,
        }
    }

    /// A little over the highest estimate, or more once blocks have `missed` it.
    ///
    /// A sweep adds a hair for each doubling of its coins' size, so that Basalt mines the largest first. A payout goes ahead of them all.
    pub(super) fn rate(self, mempool: &MempoolView, missed: Missed) -> FeeRate {
        let over = |estimate: FeeRate| estimate.scaled(51, 50);
        let ahead = |estimate| over(estimate).max(mempool.sweeps_ahead);
        let hair = |coin: Sats| FeeRate::from_sat_per_kvb(2 * u64::from(coin.0.max(1).ilog2()));
        let opening = match self {
            Self::Payout => {
                return raised_payout(mempool, ahead(mempool.highest_urgent) + SWEEP_PREMIUM, missed);
            }
            Self::Awaited(coin) => ahead(mempool.highest_urgent.max(mempool.highest_patient)) + hair(coin),
            Self::Eviction => return FeeRate::ZERO,
            Self::Forward => over(mempool.highest_urgent),
            Self::Patient(coin) => ahead(mempool.highest_patient) + hair(coin),
        };
        opening.max(self.asks(self.market(mempool), missed))
    }

    /// The rate that a pending sweep or forward needs. Blocks that leave it out show that the `estimate` is too low.
    ///
    /// It is replaced for that, so its count starts again. An awaited sweep is many times a payout's size, and takes smaller steps.
    pub(super) fn asks(self, estimate: FeeRate, missed: Missed) -> FeeRate {
        let (patience, quarters) = match self {
            Self::Payout => (2, 4 * PAYOUT_RAISE),
            Self::Awaited(_) => (2, 8),
            Self::Forward | Self::Eviction | Self::Patient(_) => (3, 5),
        };
        if missed.blocks < patience { estimate } else { estimate.max(missed.rate).scaled(quarters, 4) }
    }
}

/// A payout's count runs on through its replacements, since most of those only add payments.
fn raised_payout(mempool: &MempoolView, opening: FeeRate, missed: Missed) -> FeeRate {
    // That blocks left out less than the estimate says nothing against it, unless that goes on for longer than a pin can last.
    let estimate = (mempool.middle.urgent + mempool.highest_urgent).scaled(1, 2);
    let excused = if missed.rate < estimate { fees::BLOCKS_TO_FULL_ALLOWANCE } else { 1 };
    let by_count = opening.scaled(PAYOUT_RAISE.saturating_pow(missed.blocks.saturating_sub(excused)), 1);
    // Blocks that passed while nobody could sign, as in a halt, have turned down no higher bid. So no step is skipped.
    by_count.min(Urgency::Payout.asks(opening, missed))
}

/// The rate for the next block. Our own sweeps can fill that block, and its `estimate` is then only their bid.
pub(super) fn without_our_sweeps(mempool: &MempoolView, Estimate { urgent, patient }: Estimate) -> FeeRate {
    let ours = Urgency::Patient(Sats::MAX).rate(mempool, Missed::default());
    if urgent <= ours.scaled(17, 16) { patient.min(urgent) } else { urgent }
}
