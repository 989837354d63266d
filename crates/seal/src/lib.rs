//! How a block at depth 12 becomes sealed. The attester and the voter are mounted once `chain::Chain` exists.

#![expect(dead_code, reason = "the voter, which checks the messages, is not mounted yet")]

mod message;
mod roster;

pub use message::{Candidate, Forged, Lock, MAX_MESSAGE_BYTES, Message, Phase, Polka, Proposal, Vote};
