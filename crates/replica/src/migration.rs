//! The step from the store of release 0.1.0 to this build's.

use store::Store;

/// Changes every row that this build would misread. It syncs nothing, so the caller's next sync makes all of it durable or none.
pub fn migrate(store: &dyn Store) {
    chain::migrate(store);
    cosign::migrate(store);
}
