//! The steps from the stores of earlier releases to this build's, in one file for each release whose rows need any.
//!
//! | Release | Its store | What reads its data |
//! |---|---|---|
//! | 0.1.0 | 4 | [`from_0_1_0`]. Before that, `disk::ReleasedStore` converts its files, and afterwards the signer takes over its votes. |
//! | 0.2.0 | 5 | [`from_0_2_0`]. The signer reads its record as it is. |
//! | 0.3.0, 0.4.0 | 6 | Nothing: this build only adds tables, so an operator can go back to that release until the rules are amended. |
//!
//! Old blocks are never rewritten. Each is checked under its own [`chain::Rules`].

pub mod from_0_1_0;
pub mod from_0_2_0;

use store::Store;

/// It covers the encoding of every key and value. A release that changes one raises it, and adds a step. The `golden` crate records the
/// tables' names and their encodings.
pub const STORE_VERSION: u32 = 6;

/// The version of release 0.1.0, which its store does not state.
pub const OLDEST_STORE_VERSION: u32 = 4;

/// One for each version from the oldest on, which brings a store of that version to the next.
const STEPS: [fn(&dyn Store); (STORE_VERSION - OLDEST_STORE_VERSION) as usize] =
    [from_0_1_0::migrate, from_0_2_0::migrate];

/// Brings the rows of a store of version `from` to this build's. It syncs nothing, so the caller's next sync makes every step durable or none.
pub fn migrate(store: &dyn Store, from: u32) {
    let due = (OLDEST_STORE_VERSION..).zip(STEPS).filter(|&(version, _)| version >= from);
    due.for_each(|(_, step)| step(store));
}
