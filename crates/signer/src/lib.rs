//! The one owner of a node's signing keys, its secret nonces, and the record of what they have signed.
//!
//! Everything else asks a [`Signer`] with a typed request, and never with a digest. [`Signer::permits`] alone says what it will sign, and
//! why not. It has no clock, socket or randomness of its own. `docs/recovery.md` explains the rules to an operator.
//!
//! Each module imports only those above it in this table.
//!
//! | Module | What it holds |
//! |---|---|
//! | `meter` | How often the keys are used, and how long that takes. |
//! | `keys`, `hot_key`, `nonces` | The secrets. |
//! | `work` | Nonces and signatures for Basalt, one operation at a time. |
//! | `votes`, `word` | What devices sign for each other and for roll calls. |
//! | `tips`, `vouch` | What a member must not forget, and what it tells a cold device. |
//! | `sign_state`, `pledges`, `marks`, `frontier`, `pause`, `record` | What a device must not forget. |
//! | `storage` | The record's two copies, on the disk and in the anchor, and which of them counts. |
//! | `testimony`, `rounds`, `canvass`, `floor`, `newest`, `stage`, `recovery` | How a device that has no anchor comes to be trusted again. |
//! | `permit` | What a device may sign meanwhile. |
//! | `signer` | The handle. |
//! | `voting`, `spending`, `requests`, `vouching`, `vouched`, `flooring`, `rejoining`, `founding`, `sworn`, `origin`, `pausing`, `released` | The requests that it takes. |
//! | `absence` | What a device that waits tells its operator. |

mod absence;
mod canvass;
mod floor;
mod flooring;
mod founding;
mod frontier;
mod hot_key;
mod keys;
mod marks;
mod meter;
mod newest;
mod nonces;
mod origin;
mod pause;
mod pausing;
mod permit;
mod pledges;
mod record;
mod recovery;
mod rejoining;
mod released;
mod requests;
mod rounds;
mod sign_state;
mod signer;
mod spending;
mod stage;
mod storage;
mod sworn;
mod testimony;
#[cfg(feature = "testing")]
mod testing;
mod tips;
mod votes;
mod voting;
mod vouch;
mod vouched;
mod vouching;
mod word;
mod work;

pub use absence::{Absence, CONFIRM_COMMAND, OVERRIDE_COMMAND, Obstacle, Remedy};
pub use canvass::Shortfall;
pub use floor::{
    ANSWER_MAX_AGE, Footing, RECOVERY_ROUND, Reply, SignedFooting, is_floor_over, recovery_statement,
};
pub use frontier::Frontier;
pub use hot_key::{Certificate, Start};
pub use marks::Marks;
pub use meter::{Hardware, Purpose};
pub use newest::Newest;
pub use nonces::{MAX_SESSION_INPUTS, Nonces, NoncesId, PartialSignatures, SecretNonces, SpareNonce};
pub use origin::Origin;
pub use pause::{BelievedTime, Expiry};
pub use permit::{Act, Wait};
pub use record::MAX_RECORD_BYTES;
pub use recovery::{Basalt, LEASE, meets_every_roll_call};
pub use rejoining::{Lost, Standing, Unaccounted, Unconfirmable};
pub use requests::presence_digest;
pub use rounds::Awaited;
pub use sign_state::{Decision, SignState};
pub use signer::Signer;
pub use spending::Permitted;
pub use storage::{Medium, Storage, holds_a_pause, only_pauses, with_a_pause};
pub use sworn::Sworn;
pub use testimony::Testimony;
pub use votes::{Candidate, Forged, Lock, Phase, Polka, Proposal, Vote};
pub use voting::Choice;
pub use vouch::{Objection, Vouch, sets_to_ask};
pub use vouched::Question;
pub use word::{Assurance, Word, Words};
pub use work::{NonceWork, ScriptWork, SessionWork};
