//! The devices' side of a seal: Tendermint, with one height for each seal number.
//!
//! Safety rests on `engine/` (Malachite), on `height_state.rs`, which asks for the votes, and on the crate [`signer`], which keeps
//! them across a crash. `voter.rs` ties the parts together, and is the place to start reading.

mod action;
mod engine;
mod height_state;
mod inbox;
mod pacemaker;
mod preferred_polka;
mod proposer_order;
mod reputation;
mod round_trip;
mod validators;
mod voter;

pub use action::Action;
pub use preferred_polka::PreferredPolka;
pub use voter::{Status, Voter};
