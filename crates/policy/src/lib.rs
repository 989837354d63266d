//! Which transactions follow from the two chains, and which of them a signer accepts. Nothing here holds a key or talks to a peer.
//!
//! Each part below imports only those before it, and that is also the order in which to read them.
//!
//! 1. [`view`]: the [books], Larkspur's chain and the mempool at one moment.
//! 2. [`tx`]: payouts, sweeps and forwards, and why their fees never come from what users are owed.
//! 3. [`fees`] and [`rules`]: which terms a signer accepts. `docs/signing-policy.md` states each rule.

#![expect(
    missing_docs,
    reason = "only our own crates use this one, and a comment should say more than a name does"
)]

pub mod fees;
pub mod priority;
pub mod rules;
mod timeouts;
pub mod tx;
pub mod view;
