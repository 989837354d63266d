//! The guarantees on fees: they come from the reserve alone, and within the daily limit.

use std::collections::BTreeMap;

use chain::BURIED_DEPTH;
use vault::{BasaltHeight, Sats};

use super::{Audit, Evidence, Promise, Trail};

/// The limit refills in this many Basalt blocks.
const BLOCKS_PER_DAY: i128 = 144;

fn signed(sats: Sats) -> i128 {
    sats.0.into()
}

/// No sweep burns more than its fee outputs, the reserve is never negative, and no run of blocks passes the limit.
pub(super) fn from_the_reserve(audit: &Audit, evidence: &Evidence) -> Promise {
    let trail = &audit.trail;
    let sweeps = trail.spends.iter().filter(|spend| spend.baton_to.is_none());
    let overspent = sweeps.filter(|sweep| sweep.fee > sweep.fee_outputs_spent).map(|sweep| {
        format!(
            "sweep {} pays {}, and its fee outputs hold {}",
            sweep.txid, sweep.fee, sweep.fee_outputs_spent
        )
    });
    let mut breaches: Vec<_> = overspent.collect();

    let short = audit.reserves(evidence).into_iter().filter(|&(_, reserve)| reserve < 0);
    breaches
        .extend(short.map(|(height, reserve)| {
            format!("after block {} the vault is {} sat short", height.0, -reserve)
        }));

    let (limit, mut most) = (evidence.genesis.params.daily_fee_limit, 0);
    for (height, in_use) in limit_in_use(trail, limit, evidence.basalt.len()) {
        most = most.max(in_use);
        if in_use > signed(limit) {
            breaches.push(format!("the payouts up to block {} take {in_use} sat, above the limit", height.0));
        }
    }
    let made: Sats = trail.spends.iter().map(|spend| spend.fee_outputs_made).sum();
    Promise::judge(
        "fees",
        format!("{made} in fee outputs; at most {most} of the limit's {limit} in use"),
        breaches,
    )
}

/// For each block, the most that any run of blocks up to it has taken from the reserve, less the refill of those blocks.
fn limit_in_use(trail: &Trail, limit: Sats, blocks: usize) -> impl Iterator<Item = (BasaltHeight, i128)> {
    let mut spending = BTreeMap::<BasaltHeight, i128>::new();
    let mut earned = Sats::ZERO;
    for payout in trail.spends.iter().filter(|spend| spend.baton_to.is_some()) {
        let before = std::mem::replace(&mut earned, trail.fees_earned(payout.height));
        *spending.entry(payout.height).or_default() +=
            signed(payout.fee + payout.fee_outputs_made + before) - signed(earned);
    }
    // What a sweep did not need of its fee outputs is back in the reserve once it is buried.
    for sweep in trail.spends.iter().filter(|spend| spend.baton_to.is_none()) {
        *spending.entry(sweep.height.plus(BURIED_DEPTH - 1)).or_default() -=
            signed(sweep.fee_outputs_spent.saturating_sub(sweep.fee));
    }
    // It is counted in 144ths of a satoshi, so that nothing is lost to rounding.
    (0..).map(BasaltHeight).take(blocks).scan(0, move |in_use: &mut i128, height| {
        let spent = spending.get(&height).copied().unwrap_or(0);
        *in_use = (*in_use + spent * BLOCKS_PER_DAY - signed(limit)).max(0);
        Some((height, (*in_use + BLOCKS_PER_DAY - 1) / BLOCKS_PER_DAY))
    })
}

impl Audit {
    /// After each block that changed it, what the vault holds beyond its debts, its uncredited deposits and its fee outputs.
    pub fn reserves(&self, evidence: &Evidence) -> BTreeMap<BasaltHeight, i128> {
        let (trail, mut changes) = (&self.trail, BTreeMap::<BasaltHeight, i128>::new());
        let mut add = |height, sats| *changes.entry(height).or_default() += sats;
        for coin in trail.coins.values().filter(|coin| !coin.is_fee_output) {
            add(coin.made, signed(coin.value));
            trail.spender(coin).into_iter().for_each(|spend| add(spend.height, -signed(coin.value)));
        }
        for payment in &trail.payments {
            let paid = signed(payment.output.value.into());
            trail.spends.get(payment.spend).into_iter().for_each(|spend| add(spend.height, paid));
        }
        self.claims.made.iter().for_each(|(&height, &claimed)| add(height, -signed(claimed)));

        let mut surplus = -signed(evidence.genesis.supply());
        let reserves = changes.into_iter().map(|(height, change)| {
            surplus += change;
            (height, surplus + signed(trail.fees_earned(height)))
        });
        reserves.collect()
    }
}
