//! Forwards that could hold deposits for as long as the market stays where it is.
//!
//! A deposit leaves a pending forward only by paying that forward's whole fee again, alone or with others. So a device signs a forward
//! that is costly to evict only if Basalt will mine it, and honest coordinators could replace it if the market rose.

use ledger::tx::deposit::Deposit;
use ledger::tx::forward::{self, ForwardFees};
use ledger::tx::refusal::{Refusal, require};
use ledger::tx::spend::Spend;
use ledger::view::chains::View;
use ledger::view::mempool::MempoolView;
use primitives::Sats;
use vault::SpendPath;

use super::payers;

/// A payment to an address with the least suggested limit can pay this twice over.
const CHEAP_TO_EVICT: Sats = Sats(1 << 14);

/// `is_mined` says whether this device has seen a deposit in a block.
pub(super) fn check(
    view: &View,
    mempool: &MempoolView,
    spend: &Spend,
    is_mined: impl Fn(&Deposit) -> bool,
) -> Result<(), Refusal> {
    if !spend.is_forward() || !is_costly_to_evict(view, mempool, spend) {
        return Ok(());
    }
    // An unmined parent can hold the forward back, and no coordinator can have a deposit that it does not know share an eviction.
    require(spend.deposits.iter().all(is_mined), Refusal::NotReady)?;
    let pays_the_market = spend.fee >= mempool.lowest_urgent.fee_for(spend.size);
    require(pays_the_market && payers::can_escape(view, spend), Refusal::Wasteful)
}

/// For a newcomer, or for one of its own deposits that could pay for a forward by itself.
fn is_costly_to_evict(view: &View, mempool: &MempoolView, spend: &Spend) -> bool {
    let size = forward::size(&spend.vault, SpendPath::KeyPath, 1);
    let to_evict = forward::charge(view, 1, spend.fee + view.genesis.params.replacement_rate.fee_for(size));
    let alone = ForwardFees::at(view, &spend.vault, mempool.lowest_urgent).alone;
    let is_held = |it: &Deposit| it.affordable_fee() >= alone && it.affordable_above_market() < to_evict;
    spend.fee > CHEAP_TO_EVICT || spend.deposits.iter().any(is_held)
}
