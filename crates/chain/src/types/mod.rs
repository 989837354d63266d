//! The data that nodes exchange, and the checks on it that need no state. Nothing here imports the rest of the crate.

mod action;
mod amendment;
mod annex;
mod block;
mod credit;
mod device_change;
mod enrolment;
mod extension;
mod forward_memo;
mod genesis;
mod genesis_error;
mod genesis_extensions;
mod invalid_block;
mod memo;
mod params;
mod reference;
mod request;
mod request_codec;
mod request_error;
mod rig;
mod rules;
mod seal;
mod seal_error;
mod sighting;
mod signed_snapshot;
mod spender;
mod tariff;
mod turnout;
mod watch;

pub use action::{Action, Replaced, duplicate_id};
pub use amendment::{Amended, Amendment, ApprovedAmendment, FeeSettings};
pub use annex::{Annex, Field, MAX_ANNEX_FIELDS, MAX_FIELD_BYTES};
pub use block::{Block, Body, Header, MAX_BLOCK_BYTES, MAX_BLOCK_CREDITS, MAX_BLOCK_REQUESTS, SignedHeader};
pub use credit::{Arrival, Credit, MAX_UNDONE_CREDITS, PaidAddress, Payment, Peg, Rewind};
pub use device_change::{ApprovedChange, DeviceChange, DeviceProposal};
pub use enrolment::{Ballot, Enrolment, MAX_BLOCK_ENROLMENTS};
pub use extension::{Extension, MAX_BLOCK_SIGHTINGS, MAX_BLOCK_WATCHES, MAX_BURIED_HEIGHTS};
pub use forward_memo::{ForwardMemo, forward_entries};
pub use genesis::{BasaltStart, Genesis, first_vault};
pub use genesis_error::GenesisError;
pub use genesis_extensions::GenesisExtensions;
pub use invalid_block::InvalidBlock;
pub use memo::{Memo, deposit_memo, deposit_memo_data_len, memo_amounts, memo_entries};
pub use params::{
    BURIED_DEPTH, CHAIN_VERSION, DAY_SLOTS, MAX_BLOCK_ORPHANS, OLDEST_CHAIN_VERSION, Params, SAVED_DEPTH,
};
pub use reference::{BadReference, Reference, ReferenceKey};
pub use request::{
    CheckedRequest, Claim, DEFAULT_LIFETIME_BLOCKS, Once, Place, Request, Withdrawal, dust_limit,
};
pub use request_error::{Fits, RequestError};
pub use rig::{Hashrate, Rig, RigId, Ticket};
pub use rules::Rules;
pub use seal::{
    Attestation, Conflict, MAX_ATTESTATIONS, MAX_SKIPPED, Office, OfficeSummary, Seal, SealsHeld, Statement,
    precommit_digest,
};
pub use seal_error::{Never, NotYet, SealError};
pub use sighting::{Sighted, Sighting};
pub use signed_snapshot::{SignedSnapshot, SnapshotSignature};
pub use spender::{HOUR_SLOTS, Spender};
pub use tariff::Tariff;
pub use turnout::Turnout;
pub use watch::{Customers, MAX_EPOCHS_AHEAD, Watch, price_of_addresses};
