//! What Basalt demands of a replacement. This is the only place where one is priced.

use bitcoin::{OutPoint, TxIn};
use vault::{FeeRate, Sats};

use crate::basalt::PendingSweep;
use crate::spend::Price;
use crate::view::View;

/// The least price of a payout that keeps `kept` of the pending ones and replaces the rest.
///
/// It conflicts with the first of those, and with whatever else spends one of `inputs`. That can be a sweep, once a reorg has
/// taken the baton back to an address that was being emptied.
pub(crate) fn of_payouts(view: &View, kept: usize, inputs: &[TxIn]) -> Price {
    let shares_a_coin =
        |coins: &[OutPoint]| inputs.iter().any(|input| coins.contains(&input.previous_output));
    let mut replaced = view.pending.iter().skip(kept).map(|&(payout, _)| payout);
    let first = replaced.next().map(|first| (first.chunk_rate, first.with_descendants.fee));
    // The first one's descendants include the later ones.
    let later = replaced.filter(|it| shares_a_coin(&it.tx.inputs)).map(|it| (it.chunk_rate, Sats::ZERO));
    let sweeps = view
        .sweeps()
        .filter(|it| shares_a_coin(&it.coins))
        .map(|it| (it.chunk_rate, it.with_descendants.fee));
    price(first.into_iter().chain(later).chain(sweeps))
}

/// The least price of a sweep that replaces `stuck`.
pub(crate) fn of_sweep(stuck: &PendingSweep) -> Price {
    price([(stuck.chunk_rate, stuck.with_descendants.fee)])
}

/// A replacement pays a higher rate than the chunk of each transaction that it conflicts with, and the fees of all that it evicts.
fn price(conflicts: impl IntoIterator<Item = (FeeRate, Sats)>) -> Price {
    conflicts.into_iter().fold(Price::at(FeeRate::ZERO), |price, (to_beat, evicted)| Price {
        rate: price.rate.max(to_beat + FeeRate::from_sat_per_kvb(1)),
        evicts: price.evicts + evicted,
    })
}
