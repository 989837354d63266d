//! What a compromised process does.
//!
//! The honest replica goes on running inside, and knows nothing of this. An adversary sits between it and the driver:
//! it reads what comes in, censors what goes out, and adds messages of its own.
//!
//! | Against | See |
//! |---|---|
//! | the vault | [`attacks`] |
//! | the devices' agreement | `votes.rs` |
//! | the chain | `fork.rs`, `withhold.rs` |
//! | the election, once it holds the federation and a miner | `decoy.rs`, `election.rs`, and `adversary.rs`: it relays no honest block |
//! | its peers | `adversary.rs`: it claims a chain that does not exist, and serves nobody's download |
//! | a node that joins | `lies.rs` |

mod adversary;
mod context;
mod decoy;
mod election;
mod flattery;
mod forgery;
mod fork;
mod lies;
mod message;
mod perjury;
mod posing;
mod votes;
mod withhold;

pub use adversary::{Hostile, Scores};
pub use flattery::{
    as_coordinator, claim_final, flatter, hide_lock, may_bring_a_seal, show_settlement, spoil_lock,
};
pub use lies::Lie;
pub use perjury::{is_about_sealing, is_about_vouching, is_recovery_vote, vouch_blindly};
pub use posing::pose_as;
