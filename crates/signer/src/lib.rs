//! The one owner of a node's signing keys, its secret nonces, and the record of what they have signed.
//!
//! Everything else asks a [`Signer`] with a typed request, and never with a digest. It has no clock, socket or randomness of its own.

mod keys;
mod nonces;
mod requests;
mod sign_state;
mod signer;
mod spending;
#[cfg(feature = "testing")]
mod testing;
mod votes;
mod voting;

pub use nonces::{MAX_SESSION_INPUTS, Nonces, NoncesId, PartialSignatures, SecretNonces};
pub use requests::presence_digest;
pub use sign_state::{Decision, SignState, begin_record, has_record};
pub use signer::Signer;
pub use spending::{NonceWork, ScriptWork, SessionWork};
pub use votes::{Candidate, Forged, Lock, Phase, Polka, Proposal, Vote};
pub use voting::Choice;
