//! The fee rate that a pending forward needs, going by the estimate and by the blocks that have left it out.

use books::basalt::PendingSweep;
use policy::view::chains::View;
use primitives::{BasaltHeight, FeeRate};

/// One or two blocks can leave a forward out by bad luck.
const PASSED_OVER_AFTER_BLOCKS: u32 = 3;
/// This many are no run of empty blocks.
const STUCK_AFTER_BLOCKS: u32 = 18;
/// A stuck forward is raised to no more than so many times the estimate.
const MOST_OVER_ESTIMATE: u64 = 4;

/// What it takes for a pending forward to be mined.
#[derive(Clone, Copy)]
pub(super) struct ForwardMarket {
    estimate: FeeRate,
    height: BasaltHeight,
}

impl ForwardMarket {
    pub(super) fn new(view: &View, estimate: FeeRate) -> Self {
        Self { estimate, height: view.books.height() }
    }

    /// The rate that `forward` needs. Blocks that leave it out show that the estimate is too low. That counts for a quarter at first, and for
    /// more only after hours, since a higher fee may not be what it lacks. Further raises then follow as quickly as the first.
    pub(super) fn asks_of(self, forward: &PendingSweep) -> FeeRate {
        let was_raised_twice = forward.chunk_rate >= self.estimate.scaled(3, 2);
        match self.height.0.saturating_sub(forward.entered.0) {
            0..PASSED_OVER_AFTER_BLOCKS => self.estimate,
            PASSED_OVER_AFTER_BLOCKS..STUCK_AFTER_BLOCKS if !was_raised_twice => self.estimate.scaled(5, 4),
            _ => self
                .estimate
                .max(forward.chunk_rate)
                .scaled(5, 4)
                .min(self.estimate.scaled(MOST_OVER_ESTIMATE, 1)),
        }
    }

    pub(super) fn will_mine(self, forward: &PendingSweep) -> bool {
        forward.chunk_rate >= self.asks_of(forward)
    }
}
