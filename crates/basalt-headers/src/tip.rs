//! The end of a chain of checked headers, with all that it takes to check the next.

use bitcoin::constants::DIFFCHANGE_INTERVAL;
use bitcoin::params::Params;
use bitcoin::{BlockHash, CompactTarget, Target, Work};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Millis, codec};
use serde::{Deserialize, Serialize};

use crate::{Fault, Header, Proof};

/// A block's time must be after the median time of this many blocks before it.
const MEDIAN_TIME_SPAN: usize = 11;
/// Core's `MAX_FUTURE_BLOCK_TIME`.
const MAX_FUTURE: Millis = Millis(2 * 60 * 60 * 1000);
/// Where the target is fixed, a block that is at most so many seconds after its parent is never too late.
const MAX_STEP_SECONDS: u32 = 600;

/// A header that is either trusted, or descends from a trusted one by the rules.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Tip {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    hash: BlockHash,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    bits: CompactTarget,
    /// Its time and those of the blocks before it, newest first.
    times: Vec<u32>,
    /// The time of the first block of its retarget period. It means nothing where the target is fixed.
    period_began: u32,
    /// The work of the blocks after the trusted one, least byte first.
    work: [u8; 32],
}

/// Why a block was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the Basalt server's block {} {fault}", .height.0)]
pub struct Refusal {
    /// Where the block claims to be.
    pub height: BasaltHeight,
    /// The rule that it breaks.
    pub fault: Fault,
}

impl Tip {
    /// How many headers [`trusted`](Self::trusted) needs for `header` at `height`, counting that one.
    pub fn history_needed(header: &Header, height: BasaltHeight) -> usize {
        let period = if retargets(header.bits) { height.0 % DIFFCHANGE_INTERVAL + 1 } else { 1 };
        (period as usize).max(MEDIAN_TIME_SPAN).min(height.0 as usize + 1)
    }

    /// Begins a chain with a header at `height` that the caller has other grounds to trust. It is the first of `newest_first`, and
    /// its hash vouches for the rest. `None` if they are too few, or not one chain.
    pub fn trusted(height: BasaltHeight, newest_first: &[Header]) -> Option<Self> {
        let header = newest_first.first()?;
        let history = newest_first.get(..Self::history_needed(header, height))?;
        if history.array_windows().any(|[child, parent]| child.parent != parent.hash) {
            return None;
        }
        let period_began = history.get((height.0 % DIFFCHANGE_INTERVAL) as usize).map_or(0, |it| it.time);
        let times = history.iter().take(MEDIAN_TIME_SPAN).map(|it| it.time).collect();
        Some(Self { height, hash: header.hash, bits: header.bits, times, period_began, work: [0; 32] })
    }

    /// Checks its child at the Unix time `now`. The caller must also [check the signature](Proof::check_signature) of that block or of a descendant.
    pub fn extend(&self, header: &Header, proof: &Proof, now: Millis) -> Result<Self, Refusal> {
        let height = self.height.plus(1);
        self.check_child(header, proof, now).map_err(|fault| Refusal { height, fault })?;
        let times =
            [header.time].into_iter().chain(self.times.iter().copied()).take(MEDIAN_TIME_SPAN).collect();
        let period_began =
            if height.0.is_multiple_of(DIFFCHANGE_INTERVAL) { header.time } else { self.period_began };
        let work = (self.work() + Target::from(header.bits).to_work()).to_le_bytes();
        Ok(Self { height, hash: header.hash, bits: header.bits, times, period_began, work })
    }

    fn check_child(&self, header: &Header, proof: &Proof, now: Millis) -> Result<(), Fault> {
        if header.parent != self.hash {
            return Err(Fault::OtherParent);
        }
        if header.bits != self.next_bits() {
            return Err(Fault::WrongTarget);
        }
        proof.check_work(header)?;
        if header.time <= self.median_time() {
            return Err(Fault::TooOld);
        }
        if Millis(u64::from(header.time) * 1000) > now + MAX_FUTURE && !self.may_outrun_the_clock(header) {
            return Err(Fault::NotYet);
        }
        Ok(())
    }

    /// Times must rise, so a chain that is mined fast enough gets ahead of any clock. That eases no target if the target is fixed.
    fn may_outrun_the_clock(&self, child: &Header) -> bool {
        !self.retargets() && child.time.saturating_sub(self.time()) <= MAX_STEP_SECONDS
    }

    fn time(&self) -> u32 {
        self.times.first().copied().unwrap_or(0)
    }

    /// The target that its child must have.
    pub fn next_bits(&self) -> CompactTarget {
        if !self.height.plus(1).0.is_multiple_of(DIFFCHANGE_INTERVAL) {
            return self.bits;
        }
        let timespan = self.time().saturating_sub(self.period_began);
        CompactTarget::from_next_work_required(self.bits, timespan.into(), params_for(self.bits))
    }

    fn median_time(&self) -> u32 {
        let mut times = self.times.clone();
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or(0)
    }

    /// Its height.
    pub fn height(&self) -> BasaltHeight {
        self.height
    }

    /// Its hash.
    pub fn hash(&self) -> BlockHash {
        self.hash
    }

    /// The work since the trusted header. Two tips compare only if they descend from the same one.
    pub fn work(&self) -> Work {
        Work::from_le_bytes(self.work)
    }

    /// Whether its chain's target changes, so that a shorter branch can have more work.
    pub fn retargets(&self) -> bool {
        retargets(self.bits)
    }
}

fn retargets(bits: CompactTarget) -> bool {
    !params_for(bits).no_pow_retargeting
}

/// A target shows which kind of chain it is on, since no retarget takes it past that kind's limit. Regtest's never changes.
fn params_for(bits: CompactTarget) -> &'static Params {
    let kinds = [&Params::MAINNET, &Params::SIGNET];
    kinds.into_iter().find(|it| Target::from(bits) <= it.max_attainable_target).unwrap_or(&Params::REGTEST)
}

#[cfg(test)]
mod tests;
