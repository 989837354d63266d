//! How much of the reserve the next payout may spend. Nothing else spends it.
//!
//! The payout's fee and its fee outputs may each take half, so together they never touch what is owed. Each is also held to its
//! half of the [daily limit](crate::books::limit).

use chain::Params;
use primitives::{FeeRate, Sats};

use super::delay::Delay;
use crate::books::ledger::Books;

/// The floor is this fraction of the reserve's target.
const FLOOR_DIVISOR: u64 = 4;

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
        let (reserve, limit) = (books.spendable_reserve(loss), books.limit().under(params.daily_fee_limit));
        let floor = Sats(params.reserve_target.0 / FLOOR_DIVISOR);
        let any_pin = params.fee_cap.fee_for(params.max_cluster_size);
        Self {
            fee: half(reserve).min(limit.left_for_payouts()),
            sweeps: half(reserve.saturating_sub(floor)).min(limit.left_for_sweeps()),
            urgent_sweeps: half(reserve).min(limit.left_for_sweeps()),
            cushion: half(reserve).min(any_pin.saturating_mul(2)),
        }
    }
}

/// The highest market fee rate at which `reserve` pays for evicting any pin. Above it, a pin can hold the queue until the market falls.
pub fn highest_rescue_rate(reserve: Sats, params: &Params) -> FeeRate {
    // A payout may take half of the cushion, which is half of the reserve.
    FeeRate::of(half(half(reserve)).min(half(params.daily_fee_limit)), params.max_cluster_size)
}

/// Why a `budget` is too small, when this much is left of its half of the daily limit.
pub fn shortage(budget: Sats, left_of_limit: Sats) -> Delay {
    if budget < left_of_limit { Delay::ReserveEmpty } else { Delay::FeeLimit }
}

pub(crate) fn half(amount: Sats) -> Sats {
    Sats(amount.0 / 2)
}
