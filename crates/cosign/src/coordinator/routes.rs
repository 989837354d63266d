//! By whose connector each set's deposits go.
//!
//! As a rule a set uses its own. An older set makes a [joint forward](joint) with the baton's set instead if the reserve could not sweep
//! its own forward, or if a connector for it would end the forwarding of a set whose deposits still wait.
//!
//! Several sets then want one connector. They take turns by Basalt's height, on which all coordinators agree.

use policy::tx::deposit::Deposit;
use policy::tx::forward::{self, ForwardFees};
use policy::tx::{joint, late_deposits};
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use policy::view::pool::Pool;
use primitives::{Digest, Epoch, FeeRate};
use vault::Vault;

use super::bid;
use super::unresponsive::Unresponsive;
use crate::protocol::context::Context;

/// While the baton's set has deposits too, the others get one height in this many. It is odd, so that both get the heights at which
/// [aged deposits](super::ages) go first.
const JOINT_TURN_EVERY: u32 = 3;

pub(super) struct Routes<'a> {
    view: &'a View<'a>,
    pool: &'a Pool,
    rate: FeeRate,
    /// The sets whose deposits may be forwarded now, oldest first.
    waiting: Vec<(&'a Vault, Vec<Deposit>)>,
}

/// A forward that may be made at this height.
pub(super) struct Route<'a> {
    pub(super) from: &'a Vault,
    /// The set whose connector it spends.
    pub(super) into: &'a Vault,
    pub(super) deposits: &'a [Deposit],
}

impl<'a> Routes<'a> {
    pub(super) fn new(view: &'a View<'a>, mempool: &MempoolView, pool: &'a Pool) -> Self {
        let waiting = pool.by_set().into_iter().filter_map(|(epoch, mut deposits)| {
            deposits.retain(|it| view.forwards_for(it.account));
            Some((view.vault_of(epoch).filter(|_| !deposits.is_empty())?, deposits))
        });
        Self { view, pool, rate: bid::forward_rate(mempool), waiting: waiting.collect() }
    }

    /// The forwards that have their turn, the newest set's first. In a halt, all have.
    pub(super) fn open(&self, cx: &Context) -> Vec<Route<'_>> {
        let all = self.waiting.iter().rev().filter_map(|(from, deposits)| self.route(from, deposits));
        let mut routes = Vec::from_iter(all);
        if !self.view.is_halted {
            match self.joint_turn(cx, &routes) {
                Some(set) => routes.retain(|it| it.from.epoch() == set || Some(it.into) != self.view.home()),
                None => routes.retain(|it| it.from == it.into),
            }
        }
        routes
    }

    fn route<'b>(&'b self, from: &'b Vault, deposits: &'b [Deposit]) -> Option<Route<'b>> {
        let into = joint::partner(self.view, from).unwrap_or(from);
        let has_connector = self.view.books.at(into.into()).connector.is_some();
        (has_connector && !self.awaits_connector(from, deposits)).then_some(Route { from, into, deposits })
    }

    /// A new connector can end older sets' forwarding. So none is made before it is of use, or while deposits wait at those sets.
    fn awaits_connector(&self, from: &Vault, deposits: &[Deposit]) -> bool {
        let Self { view, rate, .. } = *self;
        lacks_connector(view, from)
            && !view.is_halted
            && late_deposits::can_be_swept(view)
            && can_pay(deposits, ForwardFees::at(view, from, rate))
            && !connector_strands_deposits(view, self.pool, from)
    }

    /// Whether its signers are there, and its deposits can pay for their spend paths.
    fn can_go(&self, cx: &Context, &Route { from, into, deposits }: &Route) -> bool {
        let Self { view, rate, .. } = *self;
        let cheapest =
            |set| Some(Unresponsive::default().spend_paths(cx, set, view.open_tiers(set), &[])?.cheapest);
        cheapest(from).zip(cheapest(into)).is_some_and(|(first, second)| {
            let size = joint::size_by((from, first), (into, second), 1);
            let alone = forward::charge(view, 1, rate.fee_for(size));
            can_pay(deposits, ForwardFees { alone, ..ForwardFees::at(view, from, rate) })
        })
    }

    /// The older set that has the connector of the baton's set at this height. It is drawn by lot, so one that never signs stops no other.
    fn joint_turn(&self, cx: &Context, routes: &[Route]) -> Option<Epoch> {
        let height = self.view.books.height();
        let is_own = |it: &Route| Some(it.from) == self.view.home() && self.can_go(cx, it);
        let joint =
            routes.iter().filter(|it| it.from != it.into && self.can_go(cx, it)).map(|it| it.from.epoch());
        let drawn = joint.min_by_key(|set| Digest::of("joint lot", &(height, set)).0)?;
        (height.0.is_multiple_of(JOINT_TURN_EVERY) || !routes.iter().any(is_own)).then_some(drawn)
    }
}

/// The oldest skipped set that should get a connector.
pub(super) fn awaiting_connector(view: &View, mempool: &MempoolView, pool: &Pool) -> Option<Epoch> {
    // This is asked at every event, and seldom is there any such set.
    view.retired().find(|it| lacks_connector(view, it))?;
    let routes = Routes::new(view, mempool, pool);
    let awaiting = routes.waiting.iter().find(|(from, deposits)| routes.awaits_connector(from, deposits));
    awaiting.map(|(from, _)| from.epoch())
}

/// Whether a first connector for `set` would end the forwarding of a set whose deposits still wait.
pub(super) fn connector_strands_deposits(view: &View, pool: &Pool, set: &Vault) -> bool {
    let ends = |older: &Vault| view.books.connector_ends(set.into(), older.into());
    lacks_connector(view, set) && pool.waiting_sets().into_iter().filter_map(|it| view.vault_of(it)).any(ends)
}

fn lacks_connector(view: &View, set: &Vault) -> bool {
    view.forwards(set) && view.books.at(set.into()).connector.is_none() && Some(set) != view.home()
}

/// Whether `deposits` have enough between them for one forward.
fn can_pay(deposits: &[Deposit], ForwardFees { least, alone, .. }: ForwardFees) -> bool {
    least + deposits.iter().map(|it| it.affordable_fee().saturating_sub(least)).sum() >= alone
}
