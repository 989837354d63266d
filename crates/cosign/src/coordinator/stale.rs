//! Getting rid of a forward that the market has left behind.
//!
//! While it lies in the mempool, an owner who reclaims one of its deposits must pay its whole fee again. A later forward in the dearer
//! market often pays more than that anyway. It then takes the stale one's connector in place of a free one, which costs nobody anything.

use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use vault::SpendPath;

use super::ages::Ages;
use super::batch::Batch;
use super::connectors::{Connectors, Spenders};
use super::forward_market::ForwardMarket;

/// Moves the newcomers among the `parts` of one set's deposits to such a connector, unless its own deposits can follow the market.
pub(super) fn evict_for_nothing(
    parts: &mut Vec<Batch>,
    (view, mempool): (&View, &MempoolView),
    spenders: &Spenders,
    spend_path: SpendPath,
) {
    let Some(place) = parts.iter().position(|it| it.conflicts.is_empty()) else { return };
    let (newcomers, ages) = (&parts[place], Ages::default());
    let Some(into) = newcomers.destination(view) else { return };
    let market = ForwardMarket::new(view, mempool.market.urgent, &ages);
    let connectors =
        Connectors::of(view, into, &mempool.snapshot.sweeps, market).for_set(view, newcomers.from);
    let build = |batch: &Batch| batch.build(view, mempool, spend_path).map(|(it, _)| (it.fee, it.deposits));
    let evicting = connectors.long_held(view.books.height()).find_map(|connector| {
        let own = build(newcomers)?;
        let can_follow = parts.iter().any(|it| it.inputs.first() == Some(&connector) && build(it).is_some());
        newcomers.by_way_of(connector, spenders).filter(|it| !can_follow && build(it) == Some(own))
    });
    if let Some(evicting) = evicting {
        parts.remove(place);
        parts.retain(|it| it.inputs.first() != evicting.inputs.first());
        parts.push(evicting);
    }
}
