//! What the two chains say of the vault, and which transactions follow from that. Nothing here holds a key or talks to a peer.
//!
//! Each part below imports only those before it, and that is also the order in which to read them.
//!
//! 1. [`basalt`]: what a node asks of Basalt.
//! 2. [`books`]: why no withdrawal can be paid twice, when a deposit is credited, and what is left of the daily fee limit.
//! 3. [`view`]: the books, Larkspur's chain and the mempool at one moment.
//! 4. [`tx`]: payouts, sweeps and forwards, and why their fees never come from what users are owed.
//! 5. [`policy`]: which terms a signer accepts.

#![expect(
    missing_docs,
    reason = "only our own crates use this one, and a comment should say more than a name does"
)]

pub mod basalt;
pub mod books;
pub mod policy;
pub mod priority;
pub mod sender;
pub mod timeouts;
pub mod timer;
pub mod tx;
pub mod view;
