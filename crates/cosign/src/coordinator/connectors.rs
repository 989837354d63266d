//! Which of a set's connectors each of its deposits goes by.
//!
//! A forward that the market has left behind holds its connector, and to evict it takes its whole fee. Its own deposits may be unable
//! to pay that, and a newcomer should not have to. So newcomers that can pay for a forward of their own go by a spare connector.
//!
//! Only those may use a spare. To hold one as well therefore takes a rise of the market by several times, and not by a hair.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use ledger::basalt::PendingSweep;
use ledger::tx::deposit::Deposit;
use primitives::{FeeRate, Sats};

/// The pending transaction that spends each coin.
pub(super) type Spenders<'a> = BTreeMap<&'a OutPoint, &'a PendingSweep>;

/// A set's connectors, and what Basalt's mempool does with them.
pub(super) struct Connectors<'a> {
    pub(super) main: OutPoint,
    /// Those that no sweep is taking away.
    pub(super) spares: Vec<OutPoint>,
    pub(super) spenders: &'a Spenders<'a>,
    pub(super) market: FeeRate,
    /// What a deposit is charged for a forward of its own.
    pub(super) alone: Sats,
}

impl Connectors<'_> {
    fn all(&self) -> impl Iterator<Item = OutPoint> {
        std::iter::once(self.main).chain(self.spares.iter().copied())
    }

    /// The first that is free, or whose forward will be mined.
    fn open(&self) -> Option<OutPoint> {
        self.all().find(|it| self.spenders.get(it).is_none_or(|forward| forward.chunk_rate >= self.market))
    }

    fn may_take_a_spare(&self, deposit: &Deposit) -> bool {
        !self.spenders.contains_key(&deposit.outpoint) && deposit.affordable_fee() >= self.alone
    }

    /// Whether one of `deposits` would go by a new spare.
    pub(super) fn are_lacking_for(&self, deposits: &[Deposit]) -> bool {
        self.open().is_none() && deposits.iter().any(|it| self.may_take_a_spare(it))
    }

    /// Each connector's deposits, in the order of `deposits`. One that a pending forward holds stays with that forward's connector.
    pub(super) fn divide(&self, deposits: Vec<Deposit>) -> BTreeMap<OutPoint, Vec<Deposit>> {
        let open = self.open().unwrap_or(self.main);
        let holders =
            BTreeMap::from_iter(self.all().filter_map(|it| Some((self.spenders.get(&it)?.txid, it))));
        let (mut divided, mut held_elsewhere) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for deposit in deposits {
            let connector = match self.spenders.get(&deposit.outpoint) {
                Some(forward) => holders.get(&forward.txid).copied(),
                None if self.may_take_a_spare(&deposit) => Some(open),
                None => Some(self.main),
            };
            connector.map_or(&mut held_elsewhere, |it| divided.entry(it).or_default()).push(deposit);
        }
        // Their forward spends a spare that is not among these. No other deposit is made to pay for evicting it.
        if !held_elsewhere.is_empty() {
            divided.entry(open).or_insert(held_elsewhere);
        }
        divided
    }
}
