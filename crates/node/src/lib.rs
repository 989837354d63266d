//! A replica in a real process: its sockets, its disk, its clock and its HTTP API.
//!
//! A node has three threads. One runs the replica and owns the store. One runs the [network](p2p). The caller of
//! [`run()`] lends the third, for the API and for [`basalt_client`]. They meet only in bounded queues, so none of them
//! can hold up another for longer than its own work takes. A signer adds a few threads for signatures.

mod block_metrics;
mod bulletin;
mod clock;
pub mod config;
mod deriver;
mod driver;
mod elections;
mod error;
mod handle;
mod hardware;
mod http;
mod record;
mod role;
mod run;
mod split;
mod threads;
mod timeouts;
mod usage;
mod worker_pool;

pub use config::Config;
pub use error::Error;
use handle::{Handle, Stopped};
pub use http::Index;
pub use p2p::{Host, Identity, InvalidPeerAddress, PeerAddress};
pub use record::Memory;
pub use run::{run, run_signer};
pub use split::check_trusted;
#[cfg(feature = "faults")]
pub use split::fuzzing;
pub use usage::Usage;
