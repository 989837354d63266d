//! The fee rate that a pending forward needs, going by the estimate and by the blocks that have left it out.

use books::basalt::PendingSweep;
use policy::view::chains::View;
use primitives::{BasaltHeight, FeeRate};

use super::ages::Ages;

/// One or two blocks can leave a forward out by bad luck.
const PASSED_OVER_AFTER_BLOCKS: u32 = 3;
/// A forward that a reclaim may have voided is raised more than once only after so many, since a higher fee may not be what it lacks.
const VOID_OR_STUCK_AFTER_BLOCKS: u32 = 18;

/// What it takes for a pending forward to be mined.
#[derive(Clone, Copy)]
pub(super) struct ForwardMarket<'a> {
    estimate: FeeRate,
    height: BasaltHeight,
    ages: &'a Ages,
}

impl<'a> ForwardMarket<'a> {
    pub(super) fn new(view: &View, estimate: FeeRate, ages: &'a Ages) -> Self {
        Self { estimate, height: view.books.height(), ages }
    }

    /// The rate that `forward` needs. Blocks that leave it out show that the estimate is too low, so it must then pay a quarter more than
    /// it does. Only its deposits' limits end that.
    pub(super) fn asks_of(self, forward: &PendingSweep) -> FeeRate {
        match self.height.0.saturating_sub(forward.entered.0) {
            0..PASSED_OVER_AFTER_BLOCKS => self.estimate,
            PASSED_OVER_AFTER_BLOCKS..VOID_OR_STUCK_AFTER_BLOCKS if self.ages.may_be_void(forward) => {
                self.estimate.scaled(5, 4)
            }
            _ => self.estimate.max(forward.chunk_rate).scaled(5, 4),
        }
    }

    pub(super) fn will_mine(self, forward: &PendingSweep) -> bool {
        forward.chunk_rate >= self.asks_of(forward)
    }

    /// Whether any forward that pays for it may take its place.
    pub(super) fn is_stale(self, forward: &PendingSweep) -> bool {
        !self.will_mine(forward) || self.ages.may_be_void(forward)
    }

    /// Whether it pays the estimate, and no block has left it out.
    pub(super) fn is_on_its_way(self, forward: &PendingSweep) -> bool {
        forward.entered >= self.height && self.will_mine(forward)
    }
}
