//! The fee rate that a pending forward needs, going by the estimate and by the blocks that have left it out.

use books::basalt::PendingSweep;
use policy::view::chains::View;
use primitives::{BasaltHeight, FeeRate};

use super::ages::Ages;
use super::claim::{Missed, Urgency};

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

    /// The blocks that have left `forward` out. If it may be void, they have turned down no rate.
    pub(super) fn missed(self, forward: &PendingSweep) -> Missed {
        let missed = Missed::by(forward, self.height);
        let is_in_doubt = missed.blocks < VOID_OR_STUCK_AFTER_BLOCKS && self.ages.may_be_void(forward);
        if is_in_doubt { Missed { rate: FeeRate::ZERO, ..missed } } else { missed }
    }

    /// The rate that `forward` needs. Only its deposits' limits end the raises.
    pub(super) fn asks_of(self, forward: &PendingSweep) -> FeeRate {
        Urgency::Forward.asks(self.estimate, self.missed(forward))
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
