//! Whether a coordinator has lately asked a slow key for more than an honest one needs.
//!
//! One that has is still served, since it may only have been unlucky. But it gets no nonces from the [stock](super::stock), and no more of
//! the key's [time](super::turns) than any other, even if it leads the payouts.

use std::collections::BTreeMap;

use primitives::{BasaltHeight, Height, Key};

use crate::protocol::message::MAX_SESSION_INPUTS;

/// The largest order, and those of a few sessions beside it.
const MOST_UNUSED_NONCES: usize = MAX_SESSION_INPUTS + 256;
/// A session, the script, and the script for any quorum.
const MOST_ATTEMPTS: u32 = 3;

/// The sealed height and Basalt's. A new payout is seldom due until one of them changes.
pub(super) type Occasion = (Height, BasaltHeight);

#[derive(Default)]
pub(super) struct Demands(BTreeMap<Key, Demand>);

#[derive(Default)]
struct Demand {
    unused_nonces: usize,
    occasion: Occasion,
    /// How many payouts it has had signed on that occasion.
    attempts: u32,
}

impl Demands {
    pub(super) fn are_modest(&self, coordinator: &Key) -> bool {
        let is_modest = |it: &Demand| it.unused_nonces <= MOST_UNUSED_NONCES && it.attempts <= MOST_ATTEMPTS;
        self.0.get(coordinator).is_none_or(is_modest)
    }

    pub(super) fn ordered(&mut self, coordinator: Key, nonces: usize) {
        let unused = &mut self.0.entry(coordinator).or_default().unused_nonces;
        *unused = unused.saturating_add(nonces);
    }

    pub(super) fn used(&mut self, coordinator: Key, nonces: usize) {
        self.0.entry(coordinator).and_modify(|it| it.unused_nonces = it.unused_nonces.saturating_sub(nonces));
    }

    pub(super) fn proposed_payout(&mut self, coordinator: Key, occasion: Occasion) {
        let demand = self.0.entry(coordinator).or_default();
        let earlier = if demand.occasion == occasion { demand.attempts } else { 0 };
        (demand.occasion, demand.attempts) = (occasion, earlier.saturating_add(1));
    }

    /// Call it when the key has nothing left to do, so that nobody's demands have held anything up.
    pub(super) fn forgive(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Key = Key([1; 32]);
    const OTHER: Key = Key([2; 32]);

    #[test]
    fn a_coordinator_may_order_any_number_of_nonces_as_long_as_it_uses_them() {
        let mut demands = Demands::default();
        for _ in 0..100 {
            demands.ordered(ONE, MAX_SESSION_INPUTS);
            demands.ordered(OTHER, 24);
            assert!(demands.are_modest(&ONE));
            demands.used(ONE, MAX_SESSION_INPUTS);
        }
        assert!(!demands.are_modest(&OTHER));
        demands.forgive();
        assert!(demands.are_modest(&OTHER));
    }

    #[test]
    fn a_fourth_payout_is_too_many_until_either_chain_has_moved() {
        let mut demands = Demands::default();
        for occasion in [(1, 1), (2, 1), (2, 2)].map(|(a, b)| (Height(a), BasaltHeight(b))) {
            let verdicts = [(); 5].map(|()| {
                demands.proposed_payout(ONE, occasion);
                demands.are_modest(&ONE)
            });
            assert_eq!(verdicts, [true, true, true, false, false]);
        }
    }
}
