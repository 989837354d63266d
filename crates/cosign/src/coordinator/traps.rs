//! Forwards that could hold deposits for as long as the market stays where it is.
//!
//! A deposit leaves a pending forward only by paying that forward's whole fee again, alone or with others. So a device signs a forward
//! that is costly to evict only if Basalt will mine it, and honest coordinators could replace it if the market rose.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::OutPoint;
use policy::tx::deposit::Deposit;
use policy::tx::forward::{self, ForwardFees};
use policy::tx::load::Load;
use policy::tx::refusal::{Refusal, require};
use policy::tx::spend::Spend;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{FeeRate, Sats};
use vault::SpendPath;

use super::payers;

/// A payment to an address with the least suggested limit can pay this twice over.
const CHEAP_TO_EVICT: Sats = Sats(1 << 14);

/// The ways in which a forward is a trap, or the worst of several forwards.
#[derive(Default)]
pub(super) struct Flaws {
    /// An unmined parent can hold the forward back, and no coordinator can have a deposit that it does not know share an eviction.
    unmined: BTreeSet<OutPoint>,
    /// Its fee rate, if that is below the market.
    low_rate: Option<Reverse<FeeRate>>,
    /// Its fee, if its richest deposits could not pay that again.
    holding_fee: Option<Sats>,
}

impl Flaws {
    /// `is_mined` says whether this device has seen a deposit in a block.
    pub(super) fn of(
        view: &View,
        mempool: &MempoolView,
        spend: &Spend,
        is_mined: impl Fn(OutPoint) -> bool,
    ) -> Self {
        if !spend.is_forward() || !is_costly_to_evict(view, mempool, spend) {
            return Self::default();
        }
        let underpays = spend.fee < mempool.lowest_urgent.fee_for(spend.size);
        Self {
            unmined: spend.deposits.iter().map(|it| it.outpoint).filter(|&it| !is_mined(it)).collect(),
            low_rate: underpays.then(|| Reverse(FeeRate::of(spend.fee, spend.size))),
            holding_fee: (!payers::can_escape(view, spend)).then_some(spend.fee),
        }
    }

    /// Deposits can be made up without end, so only the newest list of them is kept.
    pub(super) fn add(&mut self, newer: &Self) {
        self.unmined.clone_from(&newer.unmined);
        self.low_rate = self.low_rate.max(newer.low_rate);
        self.holding_fee = self.holding_fee.max(newer.holding_fee);
    }

    /// A flaw passes once more than `faulty` devices have `asked` for the same one, to at least that degree. An honest device's request
    /// so gets the hostile ones nothing worse than itself.
    pub(super) fn check(&self, asked: &[&Self], faulty: usize) -> Result<(), Refusal> {
        let is_backed =
            |has_it: &dyn Fn(&Self) -> bool| asked.iter().filter(|it| has_it(it)).count() > faulty;
        require(
            self.unmined.iter().all(|deposit| is_backed(&|it| it.unmined.contains(deposit))),
            Refusal::NotReady,
        )?;
        require(self.low_rate.is_none() || is_backed(&|it| it.low_rate >= self.low_rate), Refusal::Wasteful)?;
        require(
            self.holding_fee.is_none() || is_backed(&|it| it.holding_fee >= self.holding_fee),
            Refusal::Wasteful,
        )
    }
}

/// For a newcomer, or for one of its own deposits that could pay for a forward by itself.
fn is_costly_to_evict(view: &View, mempool: &MempoolView, spend: &Spend) -> bool {
    let size = forward::size(&spend.vault, SpendPath::KeyPath, Load::typical(view, spend.vault.epoch(), 1));
    let to_evict = forward::charge(view, 1, spend.fee + view.genesis.params.replacement_rate.fee_for(size));
    let alone = ForwardFees::at(view, &spend.vault, mempool.lowest_urgent).alone;
    let is_held = |it: &Deposit| it.affordable_fee() >= alone && it.affordable_above_market() < to_evict;
    spend.fee > CHEAP_TO_EVICT || spend.deposits.iter().any(is_held)
}
