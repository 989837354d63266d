//! Validating what peers send, and passing it on.
//!
//! Gossip reaches everyone. A node forwards only what it has validated byte for byte, so that an honest node is never
//! blamed for another's forgery. Every payout waits for the signers' copies, so those are also sent directly: a
//! producer sends its block to all its peers, and the devices send blocks and seals on to the members. Neighbours
//! send each other every block too, so that no crowd of other peers can keep one out of an election.

mod blocks;
mod express;
pub(crate) mod lingering;
mod offers;
mod polkas;
mod requests;
mod route;
mod seals;
mod settlements;
mod undone;
mod unsent;

pub(crate) use blocks::BlockRelay;
pub(crate) use offers::OfferRelay;
pub(crate) use polkas::PolkaRelay;
pub(crate) use requests::RequestRelay;
pub(crate) use route::Route;
pub(crate) use seals::SealRelay;
pub(crate) use settlements::SettlementRelay;
pub(crate) use undone::UndoneRelay;

/// One relay for each kind of message.
#[derive(Default)]
pub(crate) struct Relay {
    pub(crate) blocks: BlockRelay,
    pub(crate) seals: SealRelay,
    pub(crate) polkas: PolkaRelay,
    pub(crate) settlements: SettlementRelay,
    pub(crate) requests: RequestRelay,
    pub(crate) offers: OfferRelay,
    pub(crate) undone: UndoneRelay,
}
