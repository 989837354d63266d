//! Validating what peers send, and passing it on.
//!
//! Gossip reaches everyone. A node forwards only what it has validated byte for byte, so that an honest node is never
//! blamed for another's forgery. Every payout waits for the signers' copies, so those are also sent directly: a
//! producer sends its block to all its peers, and the devices send blocks and seals on to the members. Neighbours
//! send each other every block too, so that no crowd of other peers can keep one out of an election.

mod addresses;
mod blocks;
mod comparisons;
mod inventories;
mod naming;
mod payments;
mod polkas;
mod refill;
mod requests;
mod route;
mod seals;
mod settlements;

pub use addresses::Copies;
pub(crate) use addresses::{AddressRelay, PeerAddresses};
pub(crate) use blocks::BlockRelay;
pub(crate) use comparisons::PeerComparisons;
pub(crate) use inventories::Inventories;
pub(crate) use naming::Naming;
pub(crate) use payments::{PaymentRelay, PeerPayments};
pub(crate) use polkas::PolkaRelay;
pub(crate) use refill::{PeerRefill, Refill};
pub(crate) use requests::RequestRelay;
pub(crate) use route::Route;
pub(crate) use seals::SealRelay;
pub(crate) use settlements::SettlementRelay;

/// One relay for each kind of message.
#[derive(Default)]
pub(crate) struct Relay {
    pub(crate) blocks: BlockRelay,
    pub(crate) seals: SealRelay,
    pub(crate) polkas: PolkaRelay,
    pub(crate) settlements: SettlementRelay,
    pub(crate) requests: RequestRelay,
    pub(crate) addresses: AddressRelay,
    pub(crate) payments: PaymentRelay,
    pub(crate) refill: Refill,
    pub(crate) inventories: Inventories,
    pub(crate) naming: Naming,
}
