//! Basalt, a simulated Bitcoin: its formats, its script interpreter and its mempool rules.
//!
//! [`Ledger`] is the whole of the rules, with no clock, disk or randomness, so that a seeded simulation can
//! drive it. [`server`] puts it on a disk and behind Bitcoin Core's RPC, and [`control`] steers that server in
//! tests. See `docs/basalt.md` for what is simulated and what is not.

pub mod control;
pub mod faucet;
pub mod filler;
pub mod log;
pub mod server;

mod admission;
mod block;
mod chunks;
mod ledger;
mod mempool;
mod mining;
mod reject;
mod rules;
mod scripts;
mod standard;
mod views;

pub use block::{GENESIS_TIME, genesis_block};
pub use chunks::Chunk;
pub use ledger::{
    Branch, COINBASE_MATURITY, Candidate, ChainError, Coin, CoinbasePayment, KnownBlock, Ledger, TxLocation,
    Verified,
};
pub use mempool::{Entry, Mempool};
pub use reject::Reject;
pub use rules::{Rate, Rules};
pub use scripts::verify_input;
pub use views::{ClientId, Divergence, MempoolViews};
