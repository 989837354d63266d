//! Which watches can be bought, and for how much.

use primitives::{Epoch, Sats};

use crate::state::State;
use crate::types::{MAX_EPOCHS_AHEAD, Params, RequestError, Watch, price_of_addresses};

pub(crate) fn price(
    params: &Params,
    state: &State,
    epoch: Epoch,
    addresses: u64,
) -> Result<Sats, RequestError> {
    // Nobody can buy up the cheap addresses of epochs for which others do not plan yet.
    let closed = state.turnouts.back().map_or(Epoch::ZERO, |last| last.epoch);
    let latest = Epoch(closed.0.saturating_add(MAX_EPOCHS_AHEAD));
    if epoch > latest {
        return Err(RequestError::WatchTooFarAhead { latest });
    }
    let bought = state.watched.get(&epoch).copied().unwrap_or_default();
    price_of_addresses(bought, addresses).checked_add(params.transfer_fee).ok_or(RequestError::Overflow)
}

/// A watch pays for each address that it names, even for one that is watched already.
pub(super) fn check_fee(
    params: &Params,
    state: &State,
    watch: &Watch,
    fee: Sats,
) -> Result<(), RequestError> {
    let price = price(params, state, watch.epoch, watch.addresses())?;
    if fee < price { Err(RequestError::WatchUnderpaid { fee, price }) } else { Ok(()) }
}
