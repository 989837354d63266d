//! What a producer does: it makes blocks, enrols in elections, and votes to lower the usual rate once hashrate has left for good.

mod enrolling;
mod miner;
mod self_vote;

pub(crate) use enrolling::{Enrolling, enrol};
pub(crate) use miner::Miner;
pub(crate) use self_vote::SelfVote;
pub use self_vote::VoteError;
