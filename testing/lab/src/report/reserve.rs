//! How the fee reserve fared, and who paid for what.

use std::collections::BTreeMap;

use oracle::Spend;
use primitives::Sats;
use serde::Serialize;

use super::stats::ratio;
use crate::evidence::{Analysis, Evidence};

/// The reserve is what the vault holds beyond what it owes and its fee outputs, after a block of Basalt's final chain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Reserve {
    /// At the start. This is also its target.
    pub opening: Sats,
    /// The least after any block.
    pub lowest: Sats,
    /// At the end.
    pub closing: Sats,
    /// What users paid for withdrawals and other requests.
    pub paid_by_requests: Sats,
    /// What was kept back from deposits.
    pub paid_by_deposits: Sats,
    /// What payouts paid Basalt.
    pub cost_of_payouts: Sats,
    /// What sweeps paid Basalt.
    pub cost_of_sweeps: Sats,
    /// All that users paid, over all that the vault paid.
    pub paid_over_cost: Option<f64>,
}

impl Reserve {
    /// The lowest reserve, as a part of its target.
    pub fn lowest_over_target(&self) -> Option<f64> {
        ratio(self.lowest.0 as f64, self.opening.0 as f64)
    }

    pub(super) fn of(evidence: &Evidence, analysis: &Analysis) -> Self {
        let (history, claims) = (&analysis.audit.history, &analysis.audit.claims);
        // Of each block's transactions, only the last one's figure is kept.
        let reserves = BTreeMap::from_iter(analysis.audit.reserves(&evidence.records));
        let reserves: Vec<Sats> =
            reserves.into_values().map(|reserve| Sats(reserve.try_into().unwrap_or(0))).collect();

        let cost = |is_kind: fn(&Spend) -> bool| {
            history.spends.iter().filter(|it| is_kind(it)).map(|it| it.fee).sum::<Sats>()
        };
        let (cost_of_payouts, cost_of_sweeps) = (cost(|it| it.baton_to.is_some()), cost(Spend::is_sweep));
        let deposits = history.coins.values().filter(|coin| !coin.deposits.is_empty());
        let deposited = deposits.map(|coin| coin.value).sum::<Sats>();
        let paid_by_deposits = deposited.saturating_sub(claims.made.values().sum());
        let paid = analysis.audit.charges.fees + paid_by_deposits;
        Self {
            opening: evidence.records.genesis.params.reserve_target,
            lowest: reserves.iter().copied().min().unwrap_or_default(),
            closing: reserves.last().copied().unwrap_or_default(),
            paid_by_requests: analysis.audit.charges.fees,
            paid_by_deposits,
            cost_of_payouts,
            cost_of_sweeps,
            paid_over_cost: ratio(paid.0 as f64, (cost_of_payouts + cost_of_sweeps).0 as f64),
        }
    }
}
