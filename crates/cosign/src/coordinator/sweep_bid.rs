//! Who waits for each sweep, and what it therefore [claims](super::claim).

use books::basalt::PendingSweep;
use policy::tx::delay::Delay;
use policy::tx::sweep::{self, Sweep};
use policy::tx::{funding, payout};
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{FeeRate, Sats, VBytes};
use vault::{SpendPath, Vault};

use super::claim::{Claim, Missed, Urgency};
use super::unresponsive::Unresponsive;
use crate::protocol::context::Context;

/// The sweeps of one address that bid for the next block fill at most this many of Basalt's largest clusters, which is half of it. If they
/// filled it all, each estimate would be their own bid, and they would outbid each other without end.
const URGENT_CLUSTERS: u64 = 5;

/// How much the saved withdrawals need from old addresses, with the signers that are there.
pub(super) fn awaited(cx: &Context, view: &View, mempool: &MempoolView, signers: &Unresponsive) -> Sats {
    let spend_paths = view.home().and_then(|home| signers.spend_paths(cx, home, view.open_tiers(home), &[]));
    payout::awaited(view, mempool.market.urgent, spend_paths.map_or(SpendPath::KeyPath, |it| it.cheapest))
}

/// The batches at `from` with their urgencies, if they go by `spend_path`.
///
/// Each address brings all that is `awaited`, since the signers of another may not answer. The batch of a top-up or a late deposit ranks with
/// the largest coin of its address.
pub(super) fn batches<'a>(
    view: &View<'a>,
    from: &'a Vault,
    spend_path: SpendPath,
    mut awaited: Sats,
) -> impl Iterator<Item = (sweep::Batch, Urgency)> + use<'a> {
    let largest = view.books.at(from.into()).largest_first().next();
    let is_retired = view.books.baton().address != from.into();
    let mut room = VBytes(view.genesis.params.max_cluster_size.0.saturating_mul(URGENT_CLUSTERS));
    sweep::batches(view, from).map(move |batch| {
        let first = if batch.is_awaited { largest } else { batch.coins.first().copied() };
        let coin = first.map_or(Sats::ZERO, |(_, amount)| amount);
        if !(batch.is_awaited || (is_retired && awaited > Sats::ZERO && room > VBytes::ZERO)) {
            return (batch, Urgency::Patient(coin));
        }
        awaited = awaited.saturating_sub(batch.coins.iter().map(|(_, amount)| amount).sum());
        room = room.saturating_sub(sweep::size(from, spend_path, batch.coins.len() + 1));
        (batch, Urgency::Awaited(coin))
    })
}

/// A sweep from one address, beside the mempool.
#[derive(Clone, Copy)]
pub(super) struct SweepBid<'a> {
    pub(super) view: &'a View<'a>,
    pub(super) mempool: &'a MempoolView<'a>,
    pub(super) from: &'a Vault,
    pub(super) urgency: Urgency,
}

impl SweepBid<'_> {
    /// The highest rate that it offers. A recycle that nobody waits for would spend on a spike what the withdrawals need to get through it.
    fn cap(self) -> Option<FeeRate> {
        matches!(self.urgency, Urgency::Patient(_)).then(|| self.view.params().fee_cap)
    }

    pub(super) fn is_over_cap(self) -> bool {
        self.cap().is_some_and(|cap| self.urgency.market(self.mempool) > cap)
    }

    /// The blocks that have left out `pending` for no reason that we know of.
    ///
    /// It may have paid less than the estimate at the time. A patient one may also have stood behind other sweeps, and nobody ever waits for
    /// a consolidation.
    fn missed(self, pending: &PendingSweep) -> Missed {
        let (books, lately) = (self.view.books, MempoolView { market: self.mempool.lately, ..*self.mempool });
        let is_excused = matches!(self.urgency, Urgency::Patient(_))
            && (books.baton().address == self.from.into() || funding::has_moved(books, self.from.into()));
        let market = self.urgency.market(self.mempool).max(self.urgency.market(&lately));
        match is_excused || pending.chunk_rate < market {
            true => Missed::default(),
            false => Missed::by(pending, books.height()),
        }
    }

    /// Whether `pending` pays enough to be left alone.
    pub(super) fn will_mine(self, pending: &PendingSweep) -> bool {
        let asks = self.urgency.asks(self.urgency.market(self.mempool), self.missed(pending));
        pending.chunk_rate >= self.cap().map_or(asks, |cap| asks.min(cap))
    }

    fn worst_missed(self, conflicts: &[&PendingSweep]) -> Missed {
        let missed = conflicts.iter().map(|it| self.missed(it));
        missed.max_by_key(|&it| self.urgency.asks(FeeRate::ZERO, it)).unwrap_or_default()
    }

    /// What it offers in place of `conflicts`, whatever its fee outputs hold.
    pub(super) fn rate(self, conflicts: &[&PendingSweep]) -> FeeRate {
        let rate = self.urgency.rate(self.mempool, self.worst_missed(conflicts));
        self.cap().map_or(rate, |cap| rate.min(cap))
    }

    /// The fee of `sweep`, or the bound that stops it.
    pub(super) fn fee(self, sweep: &Sweep, conflicts: &[&PendingSweep]) -> Result<Sats, Delay> {
        let (urgency, size) = (self.urgency, sweep.size);
        let evicted = conflicts.iter().map(|it| (it.chunk_rate, it.with_descendants.fee));
        let to_replace = super::bid::replacement_fee(evicted, size, &self.view.genesis.params);
        let by_cap = match self.cap() {
            Some(_) if self.is_over_cap() => Sats::ZERO,
            cap => cap.map_or(Sats::MAX, |cap| cap.fee_for(size).max(to_replace)),
        };
        let budget = &[(by_cap, Delay::OverCap), (sweep.most_fee, Delay::SmallFeeOutput)];
        let missed = self.worst_missed(conflicts);
        Claim { urgency, missed, size, to_replace, rather: Sats::ZERO, budget }.bid(self.mempool)
    }
}
