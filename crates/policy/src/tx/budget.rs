//! How much of the reserve the next payout may spend. Nothing else spends it.
//!
//! The payout's fee and its fee outputs may each take half, so together they never touch what is owed. Each is also held to its
//! half of the [daily limit](books::limit).

use books::coins::Address;
use books::ledger::Books;
use chain::{Params, Rules};
use primitives::{FeeRate, Sats, VBytes};

use super::delay::Delay;

/// The floor is this fraction of the reserve's target.
const FLOOR_DIVISOR: u64 = 4;
/// Once a recycle is [overdue](is_recycle_overdue), it is no more than ten full blocks cost at the posted price. A target that was set for a
/// dear market could otherwise keep the whole vault under old keys in a cheap one.
const AMPLE_FLOOR: VBytes = VBytes(10_000_000);

/// A payout may spend this fraction of the reserve on evicting a pin: half of the cushion, which is half of the reserve.
const RESCUE_DIVISOR: u64 = 4;

/// The baton keeps enough for a payout and a sweep of one coin, by the key path and with room to spare.
const LEAST_BALANCE: VBytes = VBytes(2_000);
/// A payout prepares for a market of this many times its own rate, if that is over `fee_cap`. The band reaches a quarter above that rate,
/// and fee outputs may take half of the cushion.
const MARKET_FACTOR: u64 = 2;

/// What the next payout may spend.
#[derive(Clone, Copy)]
pub struct FeeBudget {
    /// On its own fee, beyond what its users have paid.
    pub fee: Sats,
    /// On moving coins that no withdrawal waits for. A recycle that the reserve cannot pay for stops at the floor, so that payouts
    /// and the next handover can go on.
    pub sweeps: Sats,
    /// On moving the coins that the next withdrawal waits for. This may go below the floor.
    pub urgent_sweeps: Sats,
    /// What its payments must leave in the baton.
    ///
    /// The reserve is only a figure in the books. Without some of it in the baton, a large withdrawal could leave nothing to make
    /// fee outputs from, and no coin could be swept again. The cushion also pays for evicting a pin, which therefore needs no
    /// further input and displaces no payment.
    pub(crate) cushion: Sats,
}

impl FeeBudget {
    pub fn of(books: &Books, loss: Sats, params: &Params) -> Self {
        Self::at_price(books, loss, params, books.baton().prices.rate, params.fee_cap, Sats::ZERO)
    }

    /// For a payout that posts `price`, prepares for a market of `highest`, and books an `income` of sealed fees.
    ///
    /// The income pays for no fee output, since the books hold those to half of the reserve that stood before the payout.
    pub(crate) fn at_price(
        books: &Books,
        loss: Sats,
        params: &Params,
        price: FeeRate,
        highest: FeeRate,
        income: Sats,
    ) -> Self {
        let (reserve, limit) = (books.spendable_reserve(loss), books.limit_under(params.daily_fee_limit));
        let mut floor = Sats(params.reserve_target.0 / FLOOR_DIVISOR);
        if is_recycle_overdue(books, reserve) {
            floor = floor.min(price.fee_for(AMPLE_FLOOR));
        }
        let any_pin = highest.fee_for(params.max_cluster_size);
        Self {
            fee: half(reserve + income).min(limit.left_for_payouts()),
            sweeps: half(reserve.saturating_sub(floor)).min(limit.left_for_sweeps()),
            urgent_sweeps: half(reserve).min(limit.left_for_sweeps()),
            cushion: half(reserve + income).min(any_pin.saturating_mul(2)),
        }
    }
}

/// The highest market that a payout at `rate` prepares for. Payouts go on above `fee_cap`, but older rules still take that for the highest.
pub(crate) fn highest_market(rules: Rules, params: &Params, rate: FeeRate) -> FeeRate {
    match rules.cushions_any_market() {
        true => params.fee_cap.max(rate.scaled(MARKET_FACTOR, 1)),
        false => params.fee_cap,
    }
}

/// What a baton that goes `to` that address keeps, however small the reserve, so that it can fund a sweep in a market of `highest`.
///
/// Users' fees refill the reserve without bringing a coin to the baton. It keeps no more than the vault has left at other addresses.
pub(crate) fn least_balance(books: &Books, loss: Sats, to: Address, highest: FeeRate) -> Sats {
    let all = books.balance(loss).owed + books.secure_reserve(loss);
    highest.fee_for(LEAST_BALANCE).min(all.saturating_sub(books.baton().amount + books.at(to).value))
}

/// Whether more than the `reserve` lies two or more sets behind the baton. Operators have then had a whole epoch to top it up.
fn is_recycle_overdue(books: &Books, reserve: Sats) -> bool {
    let previous = books.place_of(books.baton()).saturating_sub(1);
    let older = books.holdings_before(books.baton().address).filter(|&(it, _)| !books.has_at(previous, it));
    older.map(|(_, holding)| holding.value).sum::<Sats>() > reserve
}

/// The highest market fee rates at which a payout may evict any pin. Above either, a pin can hold the queue until the market falls.
///
/// They are kept apart because their remedies differ, and nobody can take a top-up back.
#[derive(Clone, Copy, Debug)]
pub struct RescueRates {
    /// What the reserve pays for. A top-up raises it.
    pub of_reserve: FeeRate,
    /// What the daily limit allows. Only an amendment raises it.
    pub of_limit: FeeRate,
}

/// How high a market `reserve` and the daily limit are each good for.
pub fn highest_rescue_rate(reserve: Sats, params: &Params) -> RescueRates {
    RescueRates {
        of_reserve: FeeRate::of(Sats(reserve.0 / RESCUE_DIVISOR), params.max_cluster_size),
        of_limit: FeeRate::of(half(params.daily_fee_limit), params.max_cluster_size),
    }
}

/// The reserve that pays for evicting any pin at `rate`.
pub fn reserve_for_rescue(rate: FeeRate, params: &Params) -> Sats {
    rate.fee_for(params.max_cluster_size).saturating_mul(RESCUE_DIVISOR)
}

/// Why a `budget` is too small, when this much is left of its half of the daily limit.
pub fn shortage(budget: Sats, left_of_limit: Sats) -> Delay {
    if budget < left_of_limit { Delay::ReserveEmpty } else { Delay::FeeLimit }
}

pub(crate) fn half(amount: Sats) -> Sats {
    Sats(amount.0 / 2)
}
