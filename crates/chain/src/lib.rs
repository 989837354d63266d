//! Larkspur: its blocks, its lottery, its accounts, its elections and its seals.

mod block;
pub mod codec;
mod credit;
mod genesis;
mod ids;
pub mod lottery;
mod params;
mod refusal;
mod request;
mod seal;
mod time;

pub use block::{Block, Body, Header, MAX_BLOCK_BYTES, MAX_BLOCK_CREDITS, MAX_BLOCK_REQUESTS};
pub use credit::{Credit, Peg, deposit_memo, memo_account};
pub use genesis::{BasaltStart, Genesis, GenesisError, first_vault};
pub use ids::{
    BURIED_DEPTH, BlockHash, BlockId, GenesisHash, Height, RequestId, SAVED_DEPTH, SealNumber, Seq, Slot,
    StatementId,
};
pub use lottery::{Hashrate, Lottery, Rig, RigId, Ticket};
pub use params::Params;
pub use refusal::Refusal;
pub use request::{Action, CheckedRequest, Replaced, Request, Withdrawal, dust_limit};
pub use seal::{Attestation, Conflict, MAX_ATTESTATIONS, Office, Seal, Statement, precommit_digest};
pub use time::{Millis, Now};
