//! A node's HTTP API as its users see it: the JSON on the wire, and a [`Client`] that speaks it.
//!
//! Amounts are whole satoshis. Keys, hashes and scripts are hex. A field that ends in `_ms` is Unix time in
//! milliseconds, and one that ends in `_seconds` is a wall-clock duration. `docs/api.md` is the guide.

mod account_requests;
mod address;
mod amendments;
mod blocks;
mod client;
mod customers;
mod delay;
mod deposit_address;
mod deposits;
mod elections;
mod encoded;
mod error;
mod events;
#[cfg(feature = "faults")]
mod faults;
mod federation;
mod feed;
mod meanings;
mod money;
mod paging;
mod pause;
mod pool;
mod recovery;
mod rejoining;
mod requests;
mod role;
pub mod schema;
mod search;
mod seen;
mod seen_so_far;
mod signers;
mod socket;
mod spenders;
mod status;
pub mod tls;

pub use account_requests::{AccountRequest, References, RequestsQuery};
pub use address::{NETWORK, Recipient, address_of, script_of};
pub use amendments::{
    AmendedPart, Amendment, AmendmentApproval, Amendments, ApprovedAmendment, FeeSettings, LayerReadiness,
    ProposedAmendment, Readiness, SetReadiness,
};
pub use blocks::{
    BehindQuery, BlockRef, BlockSummary, Credited, CreditedPayment, Recorded, Replacement, RequestKind,
    Transfer,
};
pub use client::{COOKIE_FILE, Client, ClientError, EventStream, FeedStream, Trail};
pub use customers::{AddressBatch, AddressBatchQuery, CustomerAddress, WatchPrice, WatchPriceQuery};
pub use delay::{Delay, DelayCause};
pub use deposit_address::{DepositAddress, DepositAddressQuery, usual_fee_limits};
pub use deposits::{AnnounceDeposit, Deposit, DepositCause, DepositProblem, DepositState, DepositsQuery};
pub use elections::{CastVote, ElectionRate, ElectionRates, VoidElection, Voter};
pub use encoded::Encoded;
pub use error::{Error, ErrorCode};
pub use events::{Cursor, Event, EventId, ToldPayout};
#[cfg(feature = "faults")]
pub use faults::Fault;
pub use federation::{Approval, ApprovedChange, DeviceChange, Federation, ProposedChange};
pub use feed::{FeedCursor, FeedEntry, FeedEntryKind, FeedPage, FeedQuery, UndoneCredit};
pub use meanings::meanings;
pub use money::{
    Account, AccountProof, AddressRole, AtRisk, Balance, Coin, Hold, HoldCause, Prices, ProofQuery, Quote,
    QuoteQuery, Recycle, SafeToForget, VaultAddress, VaultQuery, VaultSummary, Waypoint,
};
pub use paging::{MAX_PAGE, Page, PageQuery};
pub use pause::{Pause, SetPause};
pub use pool::{Pool, PoolKey, PoolSignatures};
pub use recovery::{AcceptLoss, Advance, Awaits, Recovery};
pub use rejoining::{ConfirmDisk, Rejoining, Vouch};
pub use requests::{
    Lookup, Outcome, Payment, RequestQuery, RequestStatus, State, Submitted, Waiting, WaitingCause,
    WithdrawalStatus,
};
pub use role::{HeldSeat, Role, RoleKind, Version};
pub use search::{EntriesQuery, Entry, EntryKind, SearchQuery};
pub use seen::{SEEN_HEADER, Seen};
pub use signers::{
    Candidate, Committee, CommitteesQuery, Election, Hindrance, LastAnswer, Layer, Signer, Signers,
};
pub use socket::{OPERATOR_SOCKET, SocketPath};
pub use spenders::{Appointment, Spender, SpenderQuery};
pub use status::{
    Alarm, Bump, BumpCause, CostlyPayout, Counts, HistoryQuery, JoinStage, Joining, Pruned, Sample, Status,
    StatusQuery, SyncState,
};
