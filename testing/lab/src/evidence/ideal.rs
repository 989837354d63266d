//! The ideal payer, which signs in no time and fills its room in every block, and what kept a run behind it.

use std::collections::BTreeMap;

use basalt::Rate;
use primitives::{BasaltHeight, Height, Millis};
use serde::Serialize;

/// A payout is full if it is within this many vB of the limit, which is more than any one input takes.
const FULL_WITHIN: u64 = 1_000;
/// A payout is costly from this percentage of the market fee rate.
const COSTLY_PERCENT: u64 = 150;

/// Why a withdrawal missed a block in which the ideal payer would have paid it, or a later one. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Cause {
    /// The block came empty in a reorg, or that reorg had just undone its payout. No payer can avoid this.
    BasaltReorg,
    /// Its payout paid less than the market fee rate.
    UnderMarket,
    /// Its payout paid the market fee rate, and the block was mined without it.
    CrowdedOut,
    /// A payout without it had replaced its own.
    Replaced,
    /// The payout was as large as Basalt allows, and nine tenths of it were payments.
    PayoutFull,
    /// The payout was as large as Basalt allows, because of its inputs or fee outputs.
    ManyInputs,
    /// The newest payout ended before the queue did, for lack of funds at its address or of fee budget.
    StoppedShort,
    /// The lab had not yet seen it sealed.
    Sealing,
    /// Recipients had spent from the pending payout, which makes it dearer to replace.
    Pinned,
    /// The pending payout paid far over the market fee rate, which makes it dearer to replace.
    CostlyPayout,
    /// It was saved and nothing on Basalt stood in its way, but no payout with it was signed in time.
    Signing,
}

/// A withdrawal that reached depth 12.
#[derive(Clone, Copy)]
pub(super) struct Queued {
    pub(super) vbytes: u64,
    pub(super) recorded: Height,
    /// The first Basalt block after depth 12.
    pub(super) due: BasaltHeight,
    pub(super) sealed: Option<Millis>,
    /// How many payouts Basalt had accepted before the first that pays it.
    pub(super) accepted_after: Option<usize>,
    pub(super) mined: Option<BasaltHeight>,
}

/// How things stood when a Basalt block was mined.
#[derive(Clone, Copy, Debug)]
pub(super) struct Moment {
    pub(super) at: Millis,
    pub(super) market: Rate,
    pub(super) is_from_reorg: bool,
    pub(super) follows_reorg: bool,
    /// How many payouts Basalt had accepted, and the newest of them.
    pub(super) payouts: usize,
    pub(super) payout: Option<Payout>,
}

/// A payout that Basalt accepted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Payout {
    /// The first withdrawal that it leaves unpaid.
    pub(super) paid: usize,
    pub(super) relies_on: Height,
    pub(super) rate: Rate,
    pub(super) vbytes: u64,
    pub(super) payment_vbytes: u64,
    pub(super) has_children: bool,
    /// Whether it came after the block before.
    pub(super) is_new: bool,
}

/// A withdrawal beside the ideal payer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// The block in which the ideal payer pays it.
    pub ideal: BasaltHeight,
    /// The same if it has no room in the blocks that a reorg brought, which came empty.
    pub reachable: BasaltHeight,
    /// Why it missed that block and each later one, until it was mined or the run ended.
    pub missed: Vec<Cause>,
}

impl Comparison {
    /// The cause that cost it the most blocks, and of several such the earliest.
    pub fn held_by(&self) -> Option<Cause> {
        let mut blocks = BTreeMap::<Cause, usize>::new();
        self.missed.iter().for_each(|&cause| *blocks.entry(cause).or_default() += 1);
        self.missed.iter().rev().copied().max_by_key(|cause| blocks.get(cause).copied())
    }
}

/// Compares each of `queue` with a payer that puts `room` vB of payments in each of `blocks`, which begin at height 0.
///
/// A withdrawal that has no room in a block, only because earlier ones are late, takes its cause from them.
pub(super) fn compare(queue: &[Queued], blocks: &[Option<Moment>], room: u64) -> Vec<Comparison> {
    let is_from_reorg =
        |height: BasaltHeight| matches!(blocks.get(height.0 as usize), Some(Some(it)) if it.is_from_reorg);
    let heights = ideal_heights(queue, room, |_| false).zip(ideal_heights(queue, room, is_from_reorg));
    let mut all =
        Vec::from_iter(heights.map(|(ideal, reachable)| Comparison { ideal, reachable, missed: Vec::new() }));
    let (mut paid, mut causes) = (0, Vec::new());
    for (height, moment) in (0..).map(BasaltHeight).zip(blocks) {
        let sizes = queue.iter().skip(paid).scan(0, |sum, it| {
            *sum += it.vbytes;
            Some(*sum)
        });
        let with_room = paid + sizes.take_while(|&sum| sum <= room).count();
        paid +=
            queue.iter().skip(paid).take_while(|it| it.mined.is_some_and(|mined| mined <= height)).count();
        let owed = all.partition_point(|it| it.ideal <= height).max(paid);
        let with_room = with_room.clamp(paid, owed);

        let own = queue.iter().enumerate().take(with_room).skip(paid);
        let own =
            own.map(|(seq, it)| moment.map_or(Cause::Signing, |moment| moment.cause(seq, it, queue, room)));
        let behind = owed - with_room;
        let inherited = (0..behind).filter_map(|place| causes.get(place * causes.len() / behind).copied());
        causes = own.chain(inherited).collect();
        all.iter_mut().skip(paid).zip(&causes).for_each(|(it, &cause)| it.missed.push(cause));
    }
    all
}

fn ideal_heights(
    queue: &[Queued],
    room: u64,
    is_closed: impl Fn(BasaltHeight) -> bool,
) -> impl Iterator<Item = BasaltHeight> {
    queue.iter().scan((BasaltHeight::ZERO, 0), move |(height, used), it| {
        if it.due > *height || *used + it.vbytes > room {
            (*height, *used) = (it.due.max(height.plus(1)), 0);
        }
        while is_closed(*height) {
            *height = height.plus(1);
        }
        *used += it.vbytes;
        Some(*height)
    })
}

impl Moment {
    /// Why this block lacks `withdrawal`, which is number `seq` of `queue` and would have had room.
    fn cause(self, seq: usize, withdrawal: &Queued, queue: &[Queued], room: u64) -> Cause {
        let was_accepted = withdrawal.accepted_after.is_some_and(|earlier| earlier < self.payouts);
        let is_full = |it: Payout| it.vbytes + FULL_WITHIN > room;
        let saw_more = |it: Payout| queue.get(it.paid).is_some_and(|next| next.recorded <= it.relies_on);
        let costly = self.market.sat_per_kvb().saturating_mul(COSTLY_PERCENT) / 100;
        match self.payout {
            _ if self.is_from_reorg || self.follows_reorg && was_accepted => Cause::BasaltReorg,
            Some(it) if seq < it.paid && it.rate < self.market => Cause::UnderMarket,
            Some(it) if seq < it.paid => Cause::CrowdedOut,
            _ if was_accepted => Cause::Replaced,
            Some(it) if it.is_new && is_full(it) && 10 * it.payment_vbytes >= 9 * it.vbytes => {
                Cause::PayoutFull
            }
            Some(it) if it.is_new && is_full(it) => Cause::ManyInputs,
            Some(it) if !is_full(it) && saw_more(it) => Cause::StoppedShort,
            _ if withdrawal.sealed.is_none_or(|sealed| sealed > self.at) => Cause::Sealing,
            Some(it) if it.is_new && it.has_children => Cause::Pinned,
            Some(it) if it.is_new && it.rate.sat_per_kvb() >= costly => Cause::CostlyPayout,
            _ => Cause::Signing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: u64 = 100_000;
    const MARKET: Rate = Rate::from_sat_per_kvb(5_000);
    const PAYOUT: Payout = Payout {
        paid: 0,
        relies_on: Height(6),
        rate: MARKET,
        vbytes: 500,
        payment_vbytes: 0,
        has_children: false,
        is_new: true,
    };
    const MOMENT: Moment = Moment {
        at: Millis(9),
        market: MARKET,
        is_from_reorg: false,
        follows_reorg: false,
        payouts: 1,
        payout: None,
    };

    /// Two of these fill a block.
    fn queued(due: u32, mined: u32) -> Queued {
        let (due, mined) = (BasaltHeight(due), Some(BasaltHeight(mined)));
        Queued {
            vbytes: ROOM / 2,
            recorded: Height(7),
            due,
            sealed: Some(Millis(1)),
            accepted_after: None,
            mined,
        }
    }

    #[test]
    fn the_ideal_payer_pays_in_order_as_soon_as_there_is_room_and_saves_none_up() {
        let queue = [1, 1, 1, 1, 1, 2, 2, 7, 9, 9, 9].map(|due| queued(due, 99));
        let heights = Vec::from_iter(ideal_heights(&queue, ROOM, |_| false).map(|height| height.0));
        assert_eq!(heights, [1, 1, 2, 2, 3, 3, 4, 7, 9, 9, 10]);
    }

    #[test]
    fn the_ideal_payer_uses_the_empty_blocks_of_a_reorg_and_the_reachable_wait_does_without_them() {
        let queue = [1, 2, 2, 3, 4, 7].map(|due| queued(due, 99));
        let mut blocks = [Some(MOMENT); 5];
        blocks[2..4].fill(Some(Moment { is_from_reorg: true, ..MOMENT }));
        let heights = compare(&queue, &blocks, ROOM).into_iter().map(|it| (it.ideal.0, it.reachable.0));
        assert_eq!(Vec::from_iter(heights), [(1, 1), (2, 4), (2, 4), (3, 5), (4, 5), (7, 7)]);
    }

    #[test]
    fn a_block_that_is_lost_in_a_backlog_is_blamed_for_all_who_wait_behind_it() {
        let queue = [(1, 1), (1, 1), (1, 3), (1, 3), (1, 4), (3, 4), (4, 5), (6, 6)]
            .map(|(due, mined)| queued(due, mined));
        let mut blocks = [Some(MOMENT); 7];
        blocks[2] = Some(Moment { payout: Some(Payout { paid: 4, ..PAYOUT }), ..MOMENT });
        let missed = Vec::from_iter(compare(&queue, &blocks, ROOM).into_iter().map(|it| it.missed));
        assert_eq!(missed, [0, 0, 1, 1, 1, 1, 1, 0].map(|blocks| vec![Cause::CrowdedOut; blocks]));
    }

    #[test]
    fn each_cause_is_told_from_the_others() {
        let (plain, with) = (queued(0, 1), |payout| Moment { payout: Some(payout), ..MOMENT });
        let (low, high) = (Rate::from_sat_per_kvb(4_000), Rate::from_sat_per_kvb(10_000));
        for (withdrawal, moment, cause) in [
            (plain, Moment { is_from_reorg: true, ..MOMENT }, Cause::BasaltReorg),
            (plain, with(Payout { paid: 1, rate: low, ..PAYOUT }), Cause::UnderMarket),
            (plain, with(Payout { paid: 1, ..PAYOUT }), Cause::CrowdedOut),
            (Queued { accepted_after: Some(0), ..plain }, with(PAYOUT), Cause::Replaced),
            (plain, with(Payout { vbytes: ROOM, payment_vbytes: 99_000, ..PAYOUT }), Cause::PayoutFull),
            (plain, with(Payout { vbytes: ROOM, ..PAYOUT }), Cause::ManyInputs),
            (plain, with(Payout { relies_on: Height(7), ..PAYOUT }), Cause::StoppedShort),
            (Queued { sealed: Some(Millis(10)), ..plain }, with(PAYOUT), Cause::Sealing),
            (plain, with(Payout { has_children: true, ..PAYOUT }), Cause::Pinned),
            (plain, with(Payout { rate: high, ..PAYOUT }), Cause::CostlyPayout),
            (plain, with(Payout { rate: high, is_new: false, ..PAYOUT }), Cause::Signing),
            (Queued { accepted_after: Some(1), ..plain }, with(PAYOUT), Cause::Signing),
        ] {
            assert_eq!(compare(&[withdrawal], &[Some(moment), Some(MOMENT)], ROOM)[0].missed, [cause]);
        }
    }
}
