//! The few Basalt blocks that a client must read to walk the baton. They only save it time, since it checks each payout itself.

use primitives::{BasaltHeight, Epoch, Seq};
use store::Store;

use super::coins::GUARD_KEYS_BLOCKS;
use super::follower::PRICES;

/// The heights up to `tip` of each handover after `start`, of the newest payout, and of enough others that no jump is too long.
pub fn waypoints(
    store: &dyn Store,
    start: BasaltHeight,
    tip: BasaltHeight,
) -> impl Iterator<Item = BasaltHeight> {
    // The block that genesis names has no row.
    let row = move |height: BasaltHeight| PRICES.get(store, &height.0.into());
    let state =
        move |height| row(height).map_or((Seq::ZERO, Epoch::ZERO), |((_, paid), holder)| (paid, holder));
    std::iter::successors(Some(start), move |&last| next(state, last, tip)).skip(1)
}

/// Neither part of the `state` ever falls. A payout that changes neither is missed, and the client may then have to read every block.
fn next(
    state: impl Fn(BasaltHeight) -> (Seq, Epoch),
    last: BasaltHeight,
    tip: BasaltHeight,
) -> Option<BasaltHeight> {
    let reach = last.plus(GUARD_KEYS_BLOCKS).min(tip);
    let (before, in_reach) = (state(last), state(reach));
    let is_past = |height| match state(height) {
        _ if height > reach && in_reach != before => true,
        now if in_reach.1 != before.1 => now.1 != before.1,
        now if in_reach != before => now == in_reach,
        now => now != before,
    };
    let (mut low, mut high) = (last.0, tip.0);
    if low >= high || !is_past(tip) {
        return None;
    }
    while low + 1 < high {
        let middle = low.midpoint(high);
        if is_past(BasaltHeight(middle)) { high = middle } else { low = middle }
    }
    Some(BasaltHeight(high))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waypoints_among(payouts: &[u32], handovers: &[u32], tip: u32) -> Vec<u32> {
        let count = |heights: &[u32], at: BasaltHeight| heights.partition_point(|&it| it <= at.0);
        let state = |at| (Seq(count(payouts, at) as u64), Epoch(count(handovers, at) as u32));
        let all = std::iter::successors(Some(BasaltHeight(0)), |&last| next(state, last, BasaltHeight(tip)));
        all.skip(1).map(|it| it.0).collect()
    }

    #[test]
    fn the_waypoints_are_the_handovers_and_the_newest_payout() {
        assert_eq!(waypoints_among(&Vec::from_iter(1..400), &[144, 290], 500), [144, 290, 399]);
        assert_eq!(waypoints_among(&[], &[], 500), [0; 0]);
    }

    #[test]
    fn a_payout_that_is_out_of_reach_follows_its_own_parent() {
        assert_eq!(
            waypoints_among(&[5, 9, 2_016, 2_017, 9_000, 9_001], &[], 9_500),
            [2_016, 2_017, 9_000, 9_001]
        );
        assert_eq!(waypoints_among(&[5, 9], &[4_000], 4_000), [9, 4_000]);
    }
}
