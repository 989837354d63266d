//! What users pay: the prices that each payout posts in its mark, and which of them a signer accepts.
//!
//! A block shows no fee rate that a node could trust: nodes read blocks without the coins that they spend, and a miner
//! can pay any fee to itself. So the signers post the price, and the baton carries it to everyone who reads Basalt.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Params;
use vault::{FeeRate, Sats, VBytes, Vault, Way};

use crate::fees;
use crate::refusal::{Refusal, require};
use crate::spend::input_size;
use crate::view::View;

/// A deposit also pays this fraction of its input for its share of a sweep's other bytes, for sweeping that sweep's
/// output in the next epoch, and for the little that sweeps bid over the market fee rate.
const SWEEP_OVERHEAD_DIVISOR: u64 = 20;

/// The prices in one baton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prices {
    /// What users pay for the size that they cause. Larkspur's headers repeat it once it is buried.
    pub rate: FeeRate,
    /// What is kept back from each deposit, from the next Basalt block on.
    pub deposit_fee: Sats,
}

impl Prices {
    /// Those of the first baton, which has no mark.
    pub(crate) fn opening(params: &Params) -> Self {
        Self { rate: params.opening_price, deposit_fee: params.opening_deposit_fee }
    }

    /// A deposit is spent once, as one input, and what is left of it is then merged with other coins. It pays for that
    /// input by the key path, and never less than it costs to open an account. Sweeps by larger ways draw on the reserve,
    /// which raises the margin.
    pub(crate) fn at(rate: FeeRate, vault: &Vault, params: &Params) -> Self {
        let input = input_size(vault, Way::KeyPath);
        let fee = rate.fee_for(input + VBytes(input.0 / SWEEP_OVERHEAD_DIVISOR));
        Self { rate, deposit_fee: fee.max(params.account_fee) }
    }
}

/// The price that an honest coordinator posts: the market fee rate times the margin.
pub(crate) fn fair(view: &View) -> FeeRate {
    with_margin(view, market(view))
}

/// A posted price lies in the same band around the signer's own estimate as a fee does. So a hostile coordinator can make
/// users pay a quarter more or less, until the next honest payout is buried.
pub(crate) fn judge(view: &View, posted: FeeRate) -> Result<(), Refusal> {
    let [lowest, highest] =
        [fees::lowest_fair, fees::highest_fair].map(|edge| with_margin(view, edge(market(view))));
    require((lowest..=highest).contains(&posted), Refusal::UnfairPrice)
}

/// Whether the mined price is off by a factor of two, and no pending payout is about to replace it.
pub(crate) fn is_stale(view: &View) -> bool {
    view.pending.is_empty() && is_far(view.books.baton().prices.rate, fair(view))
}

/// Whether a payout that does nothing but post `posted`, after `kept` pending ones, is worth its fee.
///
/// It must cure a stale price, so that a coordinator cannot have one signed for every block. It may also replace
/// another of its kind, which the policy allows only if Basalt is not mining that one.
pub(crate) fn is_worth_a_payout(view: &View, kept: usize, posted: FeeRate) -> bool {
    let replaces_its_kind = !view.pending.is_empty() && view.newest_baton().paid == view.books.baton().paid;
    kept == 0 && (is_stale(view) || replaces_its_kind) && !is_far(posted, fair(view))
}

fn is_far(a: FeeRate, b: FeeRate) -> bool {
    a != b && a.max(b).sat_per_kvb() / 2 >= a.min(b).sat_per_kvb()
}

/// The vault follows no market above the cap, so users are not asked to.
fn market(view: &View) -> FeeRate {
    view.survey.urgent_rate.min(view.genesis.params.fee_cap)
}

/// The margin is 1 with the reserve at its target or above, and rises in a straight line to 2 with the reserve empty.
fn with_margin(view: &View, rate: FeeRate) -> FeeRate {
    let target = view.genesis.params.reserve_target;
    let missing = target.saturating_sub(view.balance().reserve);
    let extra = (u128::from(rate.sat_per_kvb()) * u128::from(missing.0)).checked_div(target.0.into());
    rate + FeeRate::from_sat_per_kvb(extra.unwrap_or(0) as u64)
}
