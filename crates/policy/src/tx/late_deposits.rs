//! Deposits at an address that the baton has left.
//!
//! Such a deposit is credited only once it is swept, and after its forward it cannot be reclaimed. Its owner has paid the deposit fee
//! for that sweep. So it goes ahead of the address's other coins, and gets a fee output even below the floor.

use bitcoin::OutPoint;
use books::coins::Address;
use books::fetches::unmarked_at_most;
use books::ledger::Books;
use primitives::Sats;

use super::fee_outputs::{Planned, Planner};
use super::funding::Need;
use super::sizes::batch_len;
use crate::view::chains::View;

/// Below the floor, one payout's fee outputs for them take at most this fraction of the reserve. Strangers can therefore never use it up.
const RESERVE_DIVISOR: u64 = 10;
/// They go first for only this fraction of a batch, or a stranger's could crowd out the coins that a withdrawal waits for.
const BATCH_DIVISOR: usize = 4;

/// The coins with deposits that go first at `address`, largest first. None is dust.
pub(crate) fn at(planner: &Planner, address: Address) -> Vec<(OutPoint, Sats)> {
    let (dust, most) = (planner.dust_limit(address), batch_len(planner.genesis).div_ceil(BATCH_DIVISOR));
    let coins = planner.books.coins_with_deposits(address).into_iter().take_while(|coin| coin.amount > dust);
    coins.take(most).map(|coin| (coin.outpoint, coin.amount)).collect()
}

pub(crate) fn budget(books: &Books, loss: Sats) -> Sats {
    Sats(books.spendable_reserve(loss).0 / RESERVE_DIVISOR)
}

/// Whether the reserve could pay for sweeping a forward to an old address, whichever signers are left. The daily limit only delays that.
pub fn can_be_swept(view: &View) -> bool {
    budget(view.books, view.loss) >= Planner::as_posted(view.genesis, view.books).by_script(1)
}

/// One fee output for each address whose deposits the `planned` ones do not move, until `budget` is used up.
///
/// Like any other, it is no larger than the coins that it is for. Only a set that forwards gets one, since older ones may be gone.
pub(crate) fn plan(planner: &Planner, planned: &[Planned], mut budget: Sats) -> Vec<Planned> {
    let Planner { genesis, books, to, .. } = *planner;
    let mut outputs = Vec::new();
    for (address, holding) in books.holdings_before(to).filter(|(_, holding)| holding.has_connector()) {
        let (deposits, held) = (at(planner, address), holding.largest_fee_output());
        let is_enough =
            |it: &Planned| it.address == address && it.amount >= planner.by_key_path(deposits.len());
        if deposits.is_empty()
            || held >= planner.by_script(1)
            || planned.iter().any(is_enough)
            || !matches!(Need::of(genesis, books, address, to), Need::Afresh)
        {
            continue;
        }
        let (worth, doubled) = (deposits.iter().map(|&(_, amount)| amount).sum(), held.saturating_mul(2));
        let amount = unmarked_at_most(planner.by_script(deposits.len()).max(doubled).min(worth).min(budget));
        let adds_something = planned.iter().all(|it| it.address != address || it.amount < amount);
        if adds_something && amount >= planner.by_key_path(1).max(doubled) {
            budget = budget.saturating_sub(amount);
            outputs.push(Planned { address, coins_before: 0, amount });
        }
    }
    outputs
}
