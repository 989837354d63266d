//! A replica in a real process: its sockets, its disk, its clock and its HTTP API.
//!
//! A node has three threads. One runs the replica and owns the store. One runs the [network](p2p). The caller of
//! [`run()`] lends the third, for the API and for [`basalt`]. They meet only in bounded queues, so none of them
//! can hold up another for longer than its own work takes. A signer adds a few threads for signatures.

mod arrivals;
pub mod basalt;
mod clock;
pub mod config;
mod deriver;
pub mod disk;
mod driver;
mod handle;
mod http;
pub mod keys;
mod pool;
mod run;
mod turnout;
mod usage;

pub use config::Config;
use handle::{Handle, Stopped};
pub use p2p::{Host, Identity, InvalidPeerAddress, PeerAddress};
pub use run::{Error, run};
pub use usage::Usage;
