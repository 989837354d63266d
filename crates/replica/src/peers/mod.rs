//! What a node knows about its connected peers, and how much work each may cause.

mod peer;
mod rate_limit;
mod table;

pub use peer::PeerView;
pub(crate) use peer::{InFlight, Peer};
pub(crate) use rate_limit::{BYTES_PER_UNIT, Usage};
pub(crate) use table::Peers;
