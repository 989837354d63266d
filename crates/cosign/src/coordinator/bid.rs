//! What an honest coordinator offers for a payout. Signers accept more; see [`spending`].

use vault::{FeeRate, Sats, VBytes};

use crate::basalt::PendingPayout;
use crate::view::View;
use crate::{fees, reserve, spending};

/// One missed block can be bad luck, since a miner chooses its transactions a little before it finds the block.
const MISSES_BEFORE_RAISING: u32 = 2;
/// From then on each missed block multiplies the fee rate by this.
const RAISE: u64 = 4;

/// The rate for a payout of `size` that spends the mined baton.
///
/// It is the market's, until blocks leave the payout out. The estimate is then wrong, or blind to what fills them.
pub(super) fn rate(view: &View, size: VBytes) -> FeeRate {
    let market = fees::payout_rate(view.survey, &view.genesis.params);
    let passed_over = view.missed.rate.filter(|_| view.missed.blocks >= MISSES_BEFORE_RAISING);
    let raised =
        FeeRate::from_sat_per_kvb(passed_over.map_or(0, |it| it.sat_per_kvb().saturating_mul(RAISE)));
    raised.min(market + FeeRate::of(most_extra(view, 0), size)).max(market)
}

/// The most to offer above the market rate. The reserve must also cover the payout's ordinary fee.
pub(super) fn most_extra(view: &View, kept: usize) -> Sats {
    spending::payout_allowance(view, kept).min(Sats(reserve::for_payouts(view).0 / 2))
}

/// How many of the pending payouts can be left as they are. Nothing is built on the others, which will not be mined.
pub(super) fn sound_payouts(view: &View) -> usize {
    // A small raise is not worth a replacement, and asking for one would repeat without end near the allowance's limit.
    let is_outbid = |first: &PendingPayout| {
        let bid = rate(view, first.own.size);
        bid > fees::payout_rate(view.survey, &view.genesis.params)
            && first.chunk_rate < fees::lowest_fair(bid)
    };
    if view.pending.first().is_some_and(|(first, _)| is_outbid(first)) {
        return 0;
    }
    view.pending.iter().take_while(|(payout, _)| !view.is_stuck(payout)).count()
}
