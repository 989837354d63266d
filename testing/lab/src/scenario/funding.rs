//! Sharing out the vault: what each account starts with, what its client offers as a fee, and the reserve.

use std::collections::BTreeMap;

use bitcoin::ScriptBuf;
use chain::{Params, Tariff};
use primitives::{FeeRate, Sats, VBytes};

use super::{AccountId, Action, OPENING_MARKET_RATE, Scenario};

/// A scenario's vault must cover at least this much for the fee of each withdrawal.
pub const LEAST_MAX_FEE: Sats = Sats(2_000);

/// The price is up to twice the market fee rate while the reserve is low, and estimates overshoot when blocks are full.
const PRICE_OVER_MARKET: f64 = 4.0;

/// More than a forward of one deposit by the largest script, together with the input that later spends its output.
pub(crate) const LONE_FORWARD: VBytes = VBytes(2_200);

/// Clients follow the price through this many doublings, which is a longer queue than Basalt pays in ten blocks. Past
/// that they wait for it to shorten.
const DOUBLINGS: u64 = 4;

/// Whose the vault's coins are at the start. The accounts, the reserve and the bystander add up to the vault exactly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Funding {
    /// Each account that makes a request, with what its requests come to at the highest fees.
    pub accounts: BTreeMap<AccountId, Sats>,
    /// The fee reserve.
    pub reserve: Sats,
    /// The rest, which belongs to an account that does nothing.
    pub bystander: Sats,
    /// The maximum fee of every withdrawal.
    pub max_fee: Sats,
}

impl Action {
    /// The account that pays for this event, and the most that it can cost if a withdrawal offers `max_fee`.
    pub(super) fn cost(&self, max_fee: Sats) -> Option<(AccountId, Sats)> {
        let Params { transfer_fee, account_fee, .. } = Params::default();
        match *self {
            Self::Withdraw { account, sats, .. } => Some((account, sats + max_fee)),
            Self::Transfer { account, sats, .. } => Some((account, sats + transfer_fee + account_fee)),
            Self::Advertise { account } => Some((account, account_fee)),
            _ => None,
        }
    }
}

impl Scenario {
    /// Shares out the vault. A valid scenario's vault covers its accounts.
    pub fn funding(&self) -> Funding {
        let costs = |max_fee| self.events.iter().filter_map(move |event| event.action.cost(max_fee));
        let vault: Sats = self.vault_outputs.iter().sum();
        let wanted_reserve = self.reserve.unwrap_or(Sats(vault.0 / 100));

        let withdrawals = self.orders().count() as u64;
        let for_fees =
            vault.saturating_sub(costs(Sats::ZERO).map(|(_, cost)| cost).sum::<Sats>() + wanted_reserve);
        let max_fee =
            self.highest_fee(withdrawals).min(Sats(for_fees.0 / withdrawals.max(1))).max(LEAST_MAX_FEE);

        let mut accounts = BTreeMap::<AccountId, Sats>::new();
        for (account, cost) in costs(max_fee) {
            *accounts.entry(account).or_default() += cost;
        }
        let left = vault.saturating_sub(accounts.values().sum());
        let reserve = left.min(wanted_reserve);
        Funding { accounts, reserve, bystander: left.saturating_sub(reserve), max_fee }
    }

    /// The usual settings, but for the file's fee limit, and that the backlog may be as much longer as Basalt's limits are higher.
    pub(crate) fn fee_params(&self) -> Params {
        let usual = Params::default();
        Params {
            free_backlog: usual.free_backlog.saturating_mul(self.basalt_limits),
            backlog_per_doubling: usual.backlog_per_doubling.saturating_mul(self.basalt_limits),
            daily_fee_limit: self.fee_market.daily_fee_limit.unwrap_or(Params::NEW_DAILY_FEE_LIMIT),
            ..usual
        }
    }

    /// The limit that clients put in their deposit addresses. It pays for a forward of one deposit at any rate that the run can reach.
    pub(crate) fn max_deposit_fee(&self) -> Sats {
        self.highest_price().fee_for(LONE_FORWARD) + self.fee_params().opening_deposit_fee
    }

    fn highest_price(&self) -> FeeRate {
        let markets = self.events.iter().filter_map(|event| match event.action {
            Action::Feerate { sat_per_vb } | Action::Fill { sat_per_vb, .. } => Some(sat_per_vb),
            _ => None,
        });
        let price = markets.fold(OPENING_MARKET_RATE, f64::max)
            * PRICE_OVER_MARKET
            * (1.0 + self.fee_market.estimate_spread);
        FeeRate::from_sat_per_kvb((price * 1000.0) as u64)
    }

    fn highest_fee(&self, withdrawals: u64) -> Sats {
        let params = self.fee_params();
        let longest =
            params.free_backlog.saturating_add(params.backlog_per_doubling.saturating_mul(DOUBLINGS));
        let tariff = Tariff { price: self.highest_price(), backlog: withdrawals.min(longest) };
        tariff.withdrawal_fee(&params, &ScriptBuf::new().to_p2wsh())
    }
}
