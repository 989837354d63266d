//! A replica in a real process: its sockets, its disk, its clock and its HTTP API.

pub mod basalt;
pub mod config;
pub mod disk;
pub mod keys;
mod peer_address;

pub use config::Config;
pub use peer_address::{Host, Identity, InvalidPeerAddress, PeerAddress};
