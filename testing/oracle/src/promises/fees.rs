//! The guarantees on fees: they come from the reserve alone, within the daily limit, and follow the market.

use std::collections::BTreeMap;

use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, Sats, VBytes};

use crate::audit::signed;
use crate::{Audit, Commitment, Promise, Records};

/// The limit refills in this many Basalt blocks.
const BLOCKS_PER_DAY: i128 = 144;
/// An estimate may be off, and the band reaches a quarter above it.
const MOST_OVER_MARKET: u64 = 2;
/// The margin at most doubles the price.
const LARGEST_MARGIN: u64 = 2;
/// A fee may be set for signatures that the witness then lacks. Each is under twice as long as its key in the script.
const MOST_SHRINKAGE: u64 = 3;

/// No sweep burns more than its fee outputs, the reserve is never negative, no run of blocks passes the limit, and no payout is far above the market.
pub fn from_the_reserve(audit: &Audit, records: &Records) -> Promise {
    let history = &audit.history;
    let sweeps = history.spends.iter().filter(|spend| spend.is_sweep());
    let overspent = sweeps.filter(|sweep| sweep.fee > sweep.may_burn).map(|sweep| {
        format!("sweep {} pays {}, and its fee outputs hold {}", sweep.txid, sweep.fee, sweep.may_burn)
    });
    let mut breaches: Vec<_> = overspent.collect();

    let short = audit.reserves(records).into_iter().filter(|&(_, reserve)| reserve < 0);
    breaches.extend(
        short.map(|(height, reserve)| format!("in block {} the vault is {} sat short", height.0, -reserve)),
    );

    let (opening, mut most) = (records.genesis.params.daily_fee_limit, 0);
    let (mut limit, mut rules) = (opening, audit.rules.get(&0).copied());
    for (payout, commitment) in history.commitments() {
        rules = rules.max(commitment.rules);
        if rules != audit.rules.range(..=commitment.relies_on.0).map(|(_, &it)| it).max() {
            breaches.push(format!("payout {} keeps to rules that are not in force", payout.txid));
        }
        limit = commitment.daily_fee_limit.unwrap_or(limit);
        let amended = audit.fee_settings.range(..=commitment.relies_on.0).next_back();
        if amended.map(|(_, it)| it.daily_fee_limit.0 / 2) != Some(limit.0 / 2) {
            breaches
                .push(format!("payout {} keeps to a limit of {limit}, which is not in force", payout.txid));
        }
    }
    for (height, in_use, limit) in limit_in_use(audit, opening, records.basalt.len()) {
        most = most.max(in_use);
        if in_use > signed(limit) {
            breaches.push(format!("the payouts up to block {} take {in_use} sat, above the limit", height.0));
        }
    }
    breaches.extend(far_above_the_market(audit, records));
    let made: Sats = history.spends.iter().map(|spend| spend.fee_outputs_made).sum();
    Promise::new(
        "fees",
        format!("{made} in fee outputs; at most {most} of the limit's {limit} in use"),
        breaches,
    )
}

/// The chains do not show the market fee rate, but a payout's price and its fee each show the least that its coordinator can have claimed.
///
/// Every payout gets the whole allowance, since a reorg can move it next to the one before.
fn far_above_the_market(audit: &Audit, Records { genesis, highest_market, .. }: &Records) -> Vec<String> {
    let (most, mut breaches) = (highest_market.scaled(MOST_OVER_MARKET, 1), Vec::new());
    for (payout, Commitment { price, .. }) in audit.history.commitments() {
        if u64::from(price) > most.sat_per_kvb().saturating_mul(LARGEST_MARGIN) {
            breaches.push(format!("payout {} posts {price} sat/kvB, and no band passed {most}", payout.txid));
        }
        if payout.fee > most.fee_for(VBytes(MOST_SHRINKAGE * payout.size.0) + genesis.params.max_cluster_size)
        {
            breaches.push(format!("payout {} pays {}, and no band passed {most}", payout.txid, payout.fee));
        }
    }
    breaches
}

/// The largest share of the daily limit that was ever in use.
pub fn peak_limit_use(audit: &Audit, records: &Records) -> f64 {
    let limit = records.genesis.params.daily_fee_limit;
    let each = limit_in_use(audit, limit, records.basalt.len());
    each.map(|(_, in_use, limit)| in_use as f64 / limit.0 as f64).fold(0.0, f64::max)
}

/// For each block, the most that any run of blocks up to it has taken from the reserve, less the refill of those blocks, and the
/// limit. Before version 4, a run begins no earlier than the block that posts the limit.
fn limit_in_use(
    Audit { history, rules, .. }: &Audit,
    mut limit: Sats,
    blocks: usize,
) -> impl Iterator<Item = (BasaltHeight, i128, Sats)> {
    let mut spending = BTreeMap::<BasaltHeight, i128>::new();
    let mut earned = Sats::ZERO;
    for payout in history.spends.iter().filter(|spend| spend.baton_to.is_some()) {
        let before = std::mem::replace(&mut earned, history.fees_earned(payout.height));
        *spending.entry(payout.height).or_default() +=
            signed(payout.fee + payout.fee_outputs_made + before) - signed(earned);
    }
    // What a sweep did not need of its fee outputs is back in the reserve once it is buried.
    for sweep in history.spends.iter().filter(|spend| spend.is_sweep()) {
        *spending.entry(sweep.height.plus(BURIED_DEPTH - 1)).or_default() -=
            signed(sweep.fee_outputs_spent.saturating_sub(sweep.fee));
    }
    let (mut posted, mut rules) = (BTreeMap::new(), rules.get(&0).copied());
    for (payout, commitment) in history.commitments() {
        posted.extend(commitment.daily_fee_limit.map(|it| (payout.height, (it, rules >= Some(4)))));
        rules = rules.max(commitment.rules);
    }
    // It is counted in 144ths of a satoshi, so that nothing is lost to rounding.
    (0..).map(BasaltHeight).take(blocks).scan(0, move |in_use: &mut i128, height| {
        if let Some(&(new, carries)) = posted.get(&height).filter(|(new, _)| new.0 / 2 != limit.0 / 2) {
            // A lower limit keeps the same share in use, of which each bucket may round a satoshi away.
            let share = *in_use * (signed(new) / 2) / (signed(limit) / 2).max(1) - 2 * BLOCKS_PER_DAY;
            let kept = if new < limit { share.max(0) } else { *in_use };
            (limit, *in_use) = (new, if carries { kept } else { 0 });
        }
        let spent = spending.get(&height).copied().unwrap_or(0);
        *in_use = (*in_use + spent * BLOCKS_PER_DAY - signed(limit)).max(0);
        Some((height, (*in_use + BLOCKS_PER_DAY - 1) / BLOCKS_PER_DAY, limit))
    })
}
