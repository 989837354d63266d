//! By whose connectors each set's deposits go.
//!
//! As a rule a set uses its own. It makes a [joint forward](joint) with the baton's set instead if it has none, or if the reserve could
//! not sweep its own forward. Several sets can then want the same connectors, so each Basalt height puts them in a new order.

use policy::tx::deposit::Deposit;
use policy::tx::joint;
use policy::view::chains::View;
use policy::view::pool::Pool;
use primitives::Digest;
use vault::Vault;

/// The baton's set goes first at all other heights. It is odd, so that both get the heights at which [aged deposits](super::ages) go first.
const OLDER_SETS_FIRST_EVERY: u32 = 3;

/// The deposits of one set that may be forwarded now.
pub(super) struct Route<'a> {
    pub(super) from: &'a Vault,
    /// The set whose connectors they go by.
    pub(super) into: &'a Vault,
    /// Oldest first.
    pub(super) deposits: Vec<Deposit>,
    /// Whether no other set is ahead of it for those connectors. Only then may it evict a forward that will be mined, or two sets
    /// would evict each other's without end.
    pub(super) is_first: bool,
}

/// The routes in this height's order, on which all coordinators agree. The older sets are drawn by lot, so one that never signs stops no other.
pub(super) fn all<'a>(view: &View<'a>, pool: &Pool) -> Vec<Route<'a>> {
    let mut waiting = Vec::from_iter(pool.by_set());
    let (height, home) = (view.books.height(), view.books.baton().holder);
    let is_behind = |set| (set == home) == height.0.is_multiple_of(OLDER_SETS_FIRST_EVERY);
    waiting.sort_by_cached_key(|&(set, _)| (is_behind(set), Digest::of("joint lot", &(height, set)).0));
    let mut routes = Vec::<Route>::new();
    for (set, mut deposits) in waiting {
        let Some(from) = view.vault_of(set) else { continue };
        let into = joint::partner(view, from).unwrap_or(from);
        deposits.retain(|it| view.forwards_for(it.account));
        if !deposits.is_empty() && view.books.at(into.into()).has_connector() {
            let is_first = routes.iter().all(|it| it.into != into);
            routes.push(Route { from, into, deposits, is_first });
        }
    }
    routes
}
