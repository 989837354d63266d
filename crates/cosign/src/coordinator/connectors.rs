//! Which of a set's connectors each of its deposits goes by.
//!
//! A forward that the market has left behind holds its connector, and to evict it takes its whole fee. Its own deposits may be unable
//! to pay that, and a newcomer should not have to. So newcomers that can pay for a forward of their own go by a spare connector.
//!
//! Only those may use a spare. To hold one as well therefore takes a rise of the market by several times, and not by a hair.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use books::basalt::PendingSweep;
use policy::tx::deposit::Deposit;
use primitives::Sats;

use super::forward_market::ForwardMarket;

/// The pending transaction that spends each coin.
pub(super) type Spenders<'a> = BTreeMap<&'a OutPoint, &'a PendingSweep>;

/// A set's connectors, and what Basalt's mempool does with them.
pub(super) struct Connectors<'a> {
    pub(super) main: OutPoint,
    /// Those that no sweep is taking away.
    pub(super) spares: Vec<OutPoint>,
    pub(super) spenders: &'a Spenders<'a>,
    pub(super) market: ForwardMarket,
    /// What a deposit is charged for a forward of its own.
    pub(super) alone: Sats,
}

impl Connectors<'_> {
    fn all(&self) -> impl Iterator<Item = OutPoint> {
        std::iter::once(self.main).chain(self.spares.iter().copied())
    }

    /// The first that is free, or whose forward will be mined.
    fn open(&self) -> Option<OutPoint> {
        self.all().find(|it| self.spenders.get(it).is_none_or(|forward| self.market.will_mine(forward)))
    }

    fn may_take_a_spare(&self, deposit: &Deposit) -> bool {
        !self.spenders.contains_key(&deposit.outpoint) && deposit.affordable_fee() >= self.alone
    }

    /// Its forward must be replaced, and spends a spare that can no longer be used.
    fn has_lost_its_spare(&self, deposit: &Deposit) -> bool {
        let holder = self.spenders.get(&deposit.outpoint);
        holder.is_some_and(|it| !self.market.will_mine(it) && self.connector_of(it).is_none())
            && deposit.affordable_fee() >= self.alone
    }

    fn connector_of(&self, forward: &PendingSweep) -> Option<OutPoint> {
        self.all().find(|coin| self.spenders.get(coin).is_some_and(|it| it.txid == forward.txid))
    }

    /// Whether one of `deposits` would go by a new spare.
    pub(super) fn are_lacking_for(&self, deposits: &[Deposit]) -> bool {
        self.open().is_none()
            && deposits.iter().any(|it| self.may_take_a_spare(it) || self.has_lost_its_spare(it))
    }

    /// Each connector's deposits, in the order of `deposits`. One that a pending forward holds stays with that forward's connector.
    pub(super) fn divide(&self, deposits: Vec<Deposit>) -> BTreeMap<OutPoint, Vec<Deposit>> {
        let (open, mut divided) = (self.open().unwrap_or(self.main), BTreeMap::<_, Vec<_>>::new());
        for deposit in deposits {
            let connector = match self.spenders.get(&deposit.outpoint) {
                _ if self.may_take_a_spare(&deposit) || self.has_lost_its_spare(&deposit) => Some(open),
                Some(forward) => self.connector_of(forward),
                None => Some(self.main),
            };
            if let Some(connector) = connector {
                divided.entry(connector).or_default().push(deposit);
            }
        }
        divided
    }
}
