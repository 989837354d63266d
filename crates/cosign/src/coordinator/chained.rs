//! Forwards that a reorg has left one behind another.
//!
//! Each forward spends the connector that an earlier one made. If a reorg puts both back into the mempool, whatever replaces the first must
//! pay the second's whole fee too, which its deposits may be unable to do. So the last of such a chain is moved to a free connector first.
//! Its own deposits pay only the increment of that replacement, so they can move even if they cannot follow the market, or are no longer mined.

use books::basalt::{ChainedForward, PendingSweep};
use chain::ForwardMemo;
use policy::tx::deposit::Deposit;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use vault::{SpendPath, Vault};

use super::ages::Ages;
use super::batch::Batch;
use super::connectors::Connectors;
use super::forward_market::ForwardMarket;

/// Puts off each of the `batches` that would pay for a later forward, if that one can be got out of its way. `cheapest` says how a set can sign.
pub(super) fn clear_the_way(
    batches: &mut Vec<Batch>,
    (view, mempool): (&View, &MempoolView),
    cheapest: impl Fn(&Vault) -> Option<SpendPath>,
) {
    let can_be_made = |batch: &Batch| {
        view.vault_of(batch.from)
            .and_then(&cheapest)
            .is_some_and(|it| batch.build(view, mempool, it).is_some())
    };
    for place in (0..batches.len()).rev() {
        let held_up = &batches[place];
        let last = held_up.conflicts.iter().find_map(|it| it.last_behind.as_deref());
        let Some((into, last)) = held_up.destination(view).zip(last) else { continue };
        let evicts_it = |it: &&Batch| it.conflicts.iter().any(|it| it.txid == last.tx.txid);
        // It holds the later forward's deposits too, so nothing is in its way.
        if evicts_it(&held_up) && can_be_made(held_up) {
            continue;
        }
        if batches.iter().filter(evicts_it).any(can_be_made) {
            batches.remove(place);
        } else if let Some(mut moved) = moved(view, mempool, into, last) {
            moved.partners_path = cheapest(into).filter(|_| moved.from != into.epoch());
            if can_be_made(&moved) {
                batches[place] = moved;
            }
        }
    }
}

/// The deposits of `last` behind a free connector of `into`. Its memo names them, so no device needs to have known them.
fn moved(view: &View, mempool: &MempoolView, into: &Vault, last: &ChainedForward) -> Option<Batch> {
    let ForwardMemo { epoch, entries, .. } = ForwardMemo::of(&last.tx.outputs)?;
    let coins = Vec::from_iter(last.tx.inputs.iter().skip(1).copied());
    let deposits =
        coins.iter().zip(entries).map(|(&coin, (terms, amount))| Deposit::new(coin, amount, terms));
    let (deposits, ages) = (deposits.collect(), Ages::default());
    let market = ForwardMarket::new(view, mempool.market.urgent, &ages);
    let connector =
        Connectors::of(view, into, &mempool.snapshot.sweeps, market).for_set(view, epoch).free(true)?;
    let batch = Batch::moving(epoch, connector, deposits, PendingSweep { coins, ..last.pending.clone() });
    (batch.destination(view) == Some(into)).then_some(batch)
}
