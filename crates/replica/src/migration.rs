//! The steps from the stores of earlier releases to this build's. They sync nothing, so the caller's next sync makes all of them durable or none.

use store::Store;

/// Brings a store of release 0.1.0 to the format of 0.2.0.
pub fn migrate(store: &dyn Store) {
    chain::migrate(store);
    deposits::migration::migrate(store);
}

/// Brings a store of release 0.2.0 to this build's format.
pub fn migrate_from_0_2_0(store: &dyn Store) {
    chain::complete_request_index(store);
    // The blocks below which that release checked no request's signature.
    store::rewrite_table(store, "relied-on", |_, _| None);
    deposits::migration::migrate_from_0_2_0(store);
}
