//! The most that an honest coordinator could need to pay for a transaction, going by this device's mempool.
//!
//! Only the bid has a tolerance. One on the cost of a replacement would compound, since each replacement must beat the last.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use books::basalt::{Estimate, PendingPayout, PendingSweep};
use books::commitment::Commitment;
use policy::fees;
use policy::tx::forward::MAX_DEPOSITS;
use policy::tx::spend::Spend;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{BlockId, FeeRate, Sats, VBytes};
use vault::SpendPath;

use super::ages::Ages;
use super::bid;
use super::claim::Urgency;
use super::forward_market::ForwardMarket;
use super::plan::{self, Task};
use super::sweep_bid::SweepBid;

/// Two nodes may round the rate of one transaction differently.
const ROUNDING: FeeRate = FeeRate::from_sat_per_kvb(2);
/// Once recipients spend from a payout, its coordinator may know of this much more than we do. In a rescue it may know of as much again.
const UNSEEN_CHILDREN: VBytes = VBytes(500);
const LARGEST_PAYMENT: VBytes = VBytes(43);

/// For a payout that relies on `relies_on`: the bid, or the cost of replacing the pending one if that is worth doing now.
pub fn for_payout(view: &View, mempool: &MempoolView, relies_on: BlockId, spend: &Spend) -> Sats {
    let (params, size, highest) = (&view.params(), spend.size, mempool.highest_urgent);
    let expected = bid::expected_size(view, relies_on, size);
    let replaceable = bid::replaceable(mempool, expected);
    // Its coordinator may expect fewer withdrawals than we do.
    let ahead = bid::ahead_of_market(view, mempool, expected).max(bid::ahead_of_pins(view, mempool, size));
    let ahead = ahead.unwrap_or_default();
    let ahead = ahead.scaled(33, 32).min(replaceable).max(ahead);
    let bid = bid::payout_rate(mempool).scaled(33, 32).max(ahead).fee_for(size);
    let ceiling = bid::ceiling(view, mempool, relies_on, size).scaled(65, 64).min(replaceable);
    let to_grow = mempool.pending.map(|it| bid::to_grow(view, mempool, it, relies_on, size));
    let to_grow = to_grow.unwrap_or_default() + ROUNDING.fee_for(size);
    let mempool = &MempoolView { market: highest.into(), lowest_urgent: highest, ..*mempool };
    let is_rescue = plan::is_underpaid(mempool);
    let Some(pending) = mempool.pending.filter(|it| is_rescue || does_more(view, mempool, spend, it)) else {
        let inputs = spend.tx.input.iter().map(|it| it.previous_output);
        return bid.max(bid::over_consolidations(view, mempool, inputs, size).unwrap_or_default());
    };

    let can_wait = plan::can_wait(view, mempool);
    let children =
        if can_wait { Sats::ZERO } else { pending.with_descendants.fee.saturating_sub(pending.own.fee) };
    let unseen =
        if pending.is_pinned() { children.max(highest.fee_for(UNSEEN_CHILDREN)) } else { Sats::ZERO };
    // If aggregate keys would make it smaller than the pending one, the script pays the same fee at a lower rate.
    let is_by_script = matches!(spend.spend_path, SpendPath::Script { .. });
    let unshrunk =
        if is_by_script { size } else { size.max(VBytes(pending.own.size.0.saturating_mul(15) / 16)) };
    let to_replace =
        bid::replacement_fee([(pending.chunk_rate, pending.with_descendants.fee)], unshrunk, params);
    let to_replace = (FeeRate::of(to_replace, unshrunk) + ROUNDING).fee_for(size);
    let task = Task::up_to(relies_on);
    let mut most = plan::highest_offer(mempool, size, plan::allowance(view, mempool, task, size, is_rescue));
    if can_wait {
        let unavoidable = if is_rescue { to_replace } else { (pending.chunk_rate + ROUNDING).fee_for(size) };
        most = most.min(ceiling.fee_for(size).max(unavoidable).max(to_grow));
    }
    (to_replace + unseen).min(most).max(bid)
}

/// The least rate of a payout that an honest coordinator would ask for. Estimates at Bitcoin Core 30's floor may be the majority.
pub fn least_payout_rate(mempool: &MempoolView) -> FeeRate {
    let is_trusted = mempool.lowest_urgent >= fees::LEAST_TRUSTED_ESTIMATE;
    if is_trusted { mempool.common_urgent } else { mempool.lowest_urgent }
}

/// For a forward of `size`: the bid, or the cost of replacing rivals that underpay or give way.
pub fn for_forward(view: &View, mempool: &MempoolView, spend: &Spend, size: VBytes, ages: &Ages) -> Sats {
    let (market, rivals) = (ForwardMarket::new(view, mempool.highest_urgent, ages), rivals(mempool, spend));
    let coins = Vec::from_iter(spend.tx.input.iter().skip(1).map(|it| it.previous_output));
    let may_evict =
        gives_way(rivals.iter().copied().filter(|it| !market.is_stale(it)), &coins, &ages.overdue);
    let raised = rivals.iter().map(|it| market.asks_of(it));
    let rate = raised.fold(bid::forward_rate(mempool).scaled(17, 16), FeeRate::max);
    to_evict(view, if may_evict { &rivals } else { &[] }, size).max(rate.fee_for(size))
}

/// The same for a sweep of that `urgency`.
pub fn for_sweep(view: &View, mempool: &MempoolView, spend: &Spend, urgency: Urgency) -> Sats {
    let market = Estimate { urgent: mempool.highest_urgent, patient: mempool.highest_patient };
    // The coordinator may have seen lower estimates at the blocks that left a rival out.
    let lately = Estimate::from(FeeRate::ZERO);
    let bid =
        SweepBid { view, mempool: &MempoolView { market, lately, ..*mempool }, from: &spend.vault, urgency };
    let own = SweepBid { mempool: &MempoolView { lately, ..*mempool }, ..bid };
    let (rivals, size) = (rivals(mempool, spend), spend.size);
    let coins = Vec::from_iter(spend.tx.input.iter().skip(1).map(|it| it.previous_output));
    let will_be_mined = rivals.iter().copied().filter(|it| bid.will_mine(it) && own.will_mine(it));
    let may_evict = gives_way(will_be_mined, &coins, &BTreeSet::new());
    let rate = bid.rate(&[]).scaled(17, 16).max(own.rate(&rivals) + ROUNDING);
    to_evict(view, if may_evict { &rivals } else { &[] }, size).max(rate.fee_for(size))
}

fn rivals<'a>(mempool: &MempoolView<'a>, spend: &Spend) -> Vec<&'a PendingSweep> {
    let conflicts =
        |it: &&PendingSweep| spend.tx.input.iter().any(|input| it.coins.contains(&input.previous_output));
    mempool.snapshot.sweeps.iter().filter(conflicts).collect()
}

fn to_evict(view: &View, rivals: &[&PendingSweep], size: VBytes) -> Sats {
    let evicted = rivals.iter().map(|it| (it.chunk_rate + ROUNDING, it.with_descendants.fee));
    bid::replacement_fee(evicted, size, &view.genesis.params)
}

/// Whether `rivals` that will be mined give way to a transaction that moves `coins`. Each replacement costs more, so there must be few.
///
/// It must move all the `overdue` deposits or twice as many of them, or else no fewer and twice as many coins. Otherwise a hostile device
/// could keep the connector busy with a few deposits of its own.
pub(super) fn gives_way<'a>(
    rivals: impl Iterator<Item = &'a PendingSweep>,
    coins: &[OutPoint],
    overdue: &BTreeSet<OutPoint>,
) -> bool {
    let overdue_among = |coins: &[OutPoint]| coins.iter().filter(|it| overdue.contains(it)).count();
    let (mut carried, mut before) = (0, 0);
    for rival in rivals {
        carried += rival.coins.len().saturating_sub(1);
        before += overdue_among(&rival.coins);
    }
    let (after, moved) = (overdue_among(coins).min(MAX_DEPOSITS), coins.len().min(MAX_DEPOSITS));
    (after > before && after >= overdue.len().min(2 * before)) || (after >= before && moved >= 2 * carried)
}

/// Whether the smallest witness would lift this replacement's fee rate out of the band. No later one could then beat it for long.
pub(super) fn may_leave_band(mempool: &MempoolView, spend: &Spend) -> bool {
    let SpendPath::Script { members, .. } = spend.spend_path else { return false };
    let [priced, least] =
        [members.into(), spend.leaf().fewest_members()].map(|it| VBytes::from(spend.leaf().input_weight(it)));
    let unused = VBytes(priced.saturating_sub(least).0.saturating_mul(spend.tx.input.len() as u64));
    let top = fees::top_of_band(mempool.highest_urgent);
    let will_be_mined = mempool.pending.is_some() && !plan::is_underpaid(mempool);
    will_be_mined && spend.fee > top.fee_for(spend.size.saturating_sub(unused))
}

/// Whether `spend` pays or funds more than `pending`, gathers twice as much, or hands the baton over.
fn does_more(
    view: &View,
    mempool: &MempoolView,
    Spend { tx, size, .. }: &Spend,
    pending: &PendingPayout,
) -> bool {
    let (first, pending) = (view.books.baton().paid, &pending.tx);
    let payments = Commitment::among(&tx.output).map_or(0, |it| it.paid.since(first));
    let pending_payments = mempool.newest_baton.paid.since(first);
    let is_full = *size + LARGEST_PAYMENT > view.genesis.params.max_tx_size;
    let too_few = if is_full { pending_payments / (2 * plan::LEAST_GAIN_DIVISOR) } else { 0 };
    let funds_more = tx.output.len() as u64 + pending_payments > pending.outputs.len() as u64 + payments;
    let [to, before] = [&tx.output, &pending.outputs].map(|it| it.first().map(|baton| &baton.script_pubkey));
    payments > pending_payments + too_few
        || (payments >= pending_payments && funds_more)
        || tx.input.len() > 2 * pending.inputs.len()
        || to != before
}
