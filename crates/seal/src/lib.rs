//! How a block at depth 12 becomes sealed.
//!
//! Each member runs an [`Attester`], which signs the block at depth 12 of its best chain.
//! Each device runs a [`Voter`], which agrees with the others on the next attested block and on
//! who is in office. The `chain` crate defines what a seal is and when one is valid.
//!
//! The agreement is Tendermint, as implemented by Malachite. A healthy seal takes four message delays:
//!
//! ```text
//! members --attestation--> leader --proposal--> devices --prevote--> devices --precommit--> devices
//! ```
//!
//! The attester is in `attest/`, the voter in `bft/`, and all their timeouts in `timeouts.rs`. Neither has a clock, a
//! socket or randomness. Both ask a [`signer::Signer`] for their signatures.

mod attest;
mod bft;
mod convictions;
mod message;
mod timeouts;
mod world;

pub use attest::Attester;
pub use bft::{Action, PreferredPolka, Status, Voter};
pub use convictions::Convictions;
pub use message::{MAX_MESSAGE_BYTES, Message};
pub use world::World;
