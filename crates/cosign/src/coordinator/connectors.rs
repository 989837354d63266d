//! Which of a set's connectors each deposit goes by.
//!
//! A forward that Basalt does not mine holds its connector, and to evict it takes its whole fee. Its own deposits may be unable to pay
//! that, and a newcomer should not have to. So only [two](OPEN) of the connectors are *open* to new forwards, and the next one opens when
//! a forward is left behind. Devices keep each other to that, so that a hostile one cannot split a block's deposits among them all.
//!
//! That rule has [four](ORDINARY_CONNECTORS) *ordinary* connectors. Any others take only [full](super::payers::is_full) forwards. So a burst
//! can use them all, and whatever becomes of its forwards, they hold no connector that another deposit could have gone by.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use books::basalt::PendingSweep;
use books::coins::ORDINARY_CONNECTORS;
use policy::tx::deposit::Deposit;
use policy::tx::forward;
use policy::view::chains::View;
use primitives::{BasaltHeight, Epoch, Sats};
use vault::Vault;

use super::forward_market::ForwardMarket;

/// With one, deposits that cannot share a forward would take turns.
const OPEN: usize = 2;
/// A short rise of the market is over by then.
const LONG_HELD_BLOCKS: u32 = 6;

/// The pending transaction that spends each coin.
pub(super) type Spenders<'a> = BTreeMap<&'a OutPoint, &'a PendingSweep>;

/// Those of the coins that the `pending` transactions spend.
pub(super) fn spenders(pending: &[PendingSweep]) -> Spenders<'_> {
    pending.iter().flat_map(|it| it.coins.iter().map(move |coin| (coin, it))).collect()
}

/// A set's connectors, and what Basalt's mempool does with them.
pub(super) struct Connectors<'a> {
    /// Each with the forward that spends it. The ordinary ones come first, and those that a block has left held come last.
    all: Vec<(OutPoint, Option<&'a PendingSweep>)>,
    market: ForwardMarket<'a>,
}

impl<'a> Connectors<'a> {
    pub(super) fn of(
        view: &View,
        set: &Vault,
        pending: &'a [PendingSweep],
        market: ForwardMarket<'a>,
    ) -> Self {
        let with_spender = |coin| (coin, pending.iter().find(|it| it.coins.contains(&coin)));
        let mut all = Vec::from_iter(view.books.connectors_for(set.into()).into_iter().map(with_spender));
        all.retain(|(_, spender)| spender.is_none_or(|it| !is_sweep(view, set, it)));
        all.sort_by_key(|(_, spender)| spender.is_some_and(|it| it.entered < view.books.height()));
        Self { all, market }
    }

    /// Those of them that the deposits of the set `from` [may go by](forward::may_go_by).
    pub(super) fn for_set(mut self, view: &View, from: Epoch) -> Self {
        self.all.retain(|(coin, _)| forward::may_go_by(view, from, coin));
        self
    }

    /// The open ones. They are free, or their forwards are on their way.
    fn open(&self) -> impl Iterator<Item = &(OutPoint, Option<&'a PendingSweep>)> {
        let ordinary = self.all.iter().take(ORDINARY_CONNECTORS);
        ordinary.filter(|(_, spender)| spender.is_none_or(|it| self.market.is_on_its_way(it))).take(OPEN)
    }

    /// The free ones that take only full forwards.
    fn for_full_forwards(&self) -> impl Iterator<Item = OutPoint> {
        let others = self.all.iter().skip(ORDINARY_CONNECTORS);
        others.filter(|(_, spender)| spender.is_none()).map(|&(coin, _)| coin)
    }

    /// Whether an honest coordinator could make a forward of `connector`.
    pub(super) fn may_spend(&self, connector: OutPoint, is_full: bool) -> bool {
        self.all.iter().any(|&(coin, spender)| coin == connector && spender.is_some())
            || self.open().any(|&(coin, _)| coin == connector)
            || (is_full && self.for_full_forwards().any(|coin| coin == connector))
    }

    /// The one for the next full forward of a burst.
    ///
    /// A block's first forward goes by an open one, so that deposits arrive even if devices disagree about the others. The second open
    /// one is then left for what fills no forward. Taking the last keeps clear of those that another device may count as ordinary.
    pub(super) fn for_a_burst(&self) -> Option<OutPoint> {
        let has_begun = self.all.iter().filter_map(|it| it.1).any(|it| self.market.is_on_its_way(it));
        self.for_full_forwards().last().filter(|_| has_begun)
    }

    /// The first open one that is free.
    ///
    /// A rise of the market by a hair can leave behind a crowd of deposits that cannot pay for forwards of their own. So they get one only
    /// while fewer than two are held in any way. To hold the others too, the market must rise by several times.
    pub(super) fn free(&self, can_pay_alone: bool) -> Option<OutPoint> {
        let held = self.all.iter().filter(|(_, spender)| spender.is_some()).count();
        let free = self.open().find(|(_, spender)| spender.is_none());
        free.filter(|_| can_pay_alone || held < OPEN).map(|&(coin, _)| coin)
    }

    /// Whether a stale forward holds each of them.
    pub(super) fn are_all_held_up(&self) -> bool {
        self.all.iter().all(|(_, spender)| spender.is_some_and(|it| self.market.is_stale(it)))
    }

    /// Those that a stale forward has held for [long](LONG_HELD_BLOCKS).
    pub(super) fn long_held(&self, height: BasaltHeight) -> impl Iterator<Item = OutPoint> {
        let is_long_held =
            move |it: &PendingSweep| self.market.is_stale(it) && height >= it.entered.plus(LONG_HELD_BLOCKS);
        self.all.iter().filter(move |(_, spender)| spender.is_some_and(is_long_held)).map(|&(coin, _)| coin)
    }

    /// The one whose forward is cheapest to replace. One that is on its way counts only if the newcomers `may_evict` such a one.
    ///
    /// One that pays the estimate and that a block has left out is left alone until it is raised. Each replacement would start that wait again.
    fn cheapest_to_take(&self, may_evict: bool) -> Option<OutPoint> {
        let held = self.all.iter().filter_map(|&(coin, spender)| Some((coin, spender?)));
        let to_take =
            held.filter(|(_, it)| self.market.is_stale(it) || (may_evict && self.market.is_on_its_way(it)));
        to_take.min_by_key(|(_, it)| it.with_descendants.fee).map(|(coin, _)| coin)
    }

    /// Each connector's deposits, in the order of `deposits`. One that a pending forward holds stays with that forward's connector.
    /// `alone` is what a deposit is charged for a forward of its own.
    pub(super) fn divide(
        &self,
        deposits: &[Deposit],
        spenders: &Spenders,
        alone: Sats,
        may_evict: bool,
    ) -> BTreeMap<OutPoint, Vec<Deposit>> {
        let taken = self.cheapest_to_take(may_evict);
        let [for_poor, for_rich] = [false, true].map(|can_pay_alone| self.free(can_pay_alone).or(taken));
        let mut divided = BTreeMap::<_, Vec<_>>::new();
        for &deposit in deposits {
            let as_newcomer = if deposit.affordable_fee() >= alone { for_rich } else { for_poor };
            let connector = match spenders.get(&deposit.outpoint) {
                None => as_newcomer,
                Some(forward) => match self.connector_of(forward) {
                    // Its connector has expired, or is another set's.
                    None if !self.market.will_mine(forward) => as_newcomer,
                    connector => connector,
                },
            };
            if let Some(connector) = connector {
                divided.entry(connector).or_default().push(deposit);
            }
        }
        divided
    }

    fn connector_of(&self, forward: &PendingSweep) -> Option<OutPoint> {
        let held = self.all.iter().find(|(_, spender)| spender.is_some_and(|it| it.txid == forward.txid));
        held.map(|&(coin, _)| coin)
    }
}

/// Every sweep that can take a connector spends a fee output, and no forward does.
pub(super) fn is_sweep(view: &View, from: &Vault, pending: &PendingSweep) -> bool {
    let fee_outputs = &view.books.at(from.into()).fee_outputs;
    pending.coins.iter().any(|coin| fee_outputs.contains_key(coin))
}
