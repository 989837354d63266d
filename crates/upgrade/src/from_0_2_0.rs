//! The rows of release 0.2.0, which lack some that follow from the sealed blocks, and hold some conclusions that must be drawn again.

use deposits::released::{feed, reclaims};
use deposits::{learnt_late, waiting, watches};
use store::{Store, rewrite_table};

/// Brings them to the format of release 0.3.0.
pub fn migrate(store: &dyn Store) {
    chain::complete_request_index(store);
    // The blocks below which that release checked no request's signature.
    rewrite_table(store, "relied-on", |_, _| None);
    // It kept no claims, and after a deep reorg its feed could lack rows.
    feed::start_over(store);
    // It kept what release 0.1.0 had made of reclaims.
    reclaims::doubt_reclaims(store);
    // It gave up on aged payments and, too early, on expired epochs.
    waiting::reopen_unspent(store);
    watches::bring_back_an_epoch(store);
    // It missed the theft of a payment that it learnt of later.
    learnt_late::doubt_unspent(store);
}
