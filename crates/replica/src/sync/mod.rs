//! Finding out whether this node is in sync, and catching up when it is not.
//!
//! Peers exchange statuses (`heartbeat.rs`). A node downloads what their statuses show it to lack (`download.rs`,
//! `serve.rs`). The statuses are also the evidence (`quorum.rs`) from which it decides its sync state (`tracker.rs`).
//! That is enough to mine and to attest. To answer a client, it needs the devices' signed word as well (`roll_call.rs`).

mod asking;
mod basalt_tip;
mod download;
mod heartbeat;
mod pace;
mod pipeline;
mod protection;
mod quorum;
mod roll_call;
mod serve;
mod tally;
mod tracker;

pub(crate) use basalt_tip::TipChecks;
pub(crate) use download::Downloader;
pub(crate) use heartbeat::{Heartbeat, LocalStatus, match_claims, record_status};
pub use pipeline::Spawn;
pub(crate) use roll_call::RollCalls;
pub(crate) use roll_call::Ticket;
#[cfg(test)]
pub(crate) use roll_call::parent;
pub(crate) use serve::Server;
pub(crate) use tally::do_roll_calls_meet;
pub(crate) use tracker::SyncTracker;
