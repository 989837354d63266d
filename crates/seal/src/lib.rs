//! How a block at depth 12 becomes sealed.
//!
//! Each member runs an [`Attester`], which signs the block at depth 12 of its best chain and keeps no state
//! worth saving. Each device runs a [`Voter`], which agrees with the others on the next attested block and on
//! who is in office. What a seal is, and when one is valid, is the `chain` crate's business.
//!
//! The agreement is Tendermint, as implemented by Malachite. A healthy seal takes four message delays:
//!
//! ```text
//! members --attestation--> leader --proposal--> devices --prevote--> devices --precommit--> devices
//! ```
//!
//! Both machines are plain: no clock, socket or randomness. The voter writes to the store and never syncs it.

mod attester;
mod ballot;
mod engine;
mod favourite;
mod inbox;
mod leadership;
mod message;
mod pace;
mod pool;
mod record;
mod roster;
mod voter;
mod world;

pub use attester::Attester;
pub use favourite::Favourite;
pub use message::{Candidate, Forged, Lock, MAX_MESSAGE_BYTES, Message, Phase, Polka, Proposal, Vote};
pub use voter::{Action, Status, Voter};
pub use world::World;
