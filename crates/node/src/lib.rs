//! A replica in a real process: its threads, its settings, its record and its link to a separate signer.
//!
//! A node has three threads. One runs the replica and owns the store. One runs the [network](p2p). The caller of
//! [`run()`] lends the third, for the API and for [`basalt_client`]. They meet only in bounded queues, so none of them
//! can hold up another for longer than its own work takes. A signer adds a few threads for signatures.

mod archive_search;
pub mod config;
mod deriver;
mod driver;
mod error;
mod forgeable;
mod hardware;
#[cfg(feature = "faults")]
mod injected;
mod joining;
mod record;
mod run;
mod split;
mod timeline;
mod timeouts;
mod worker_pool;

pub use config::Config;
pub use error::Error;
pub use p2p::{Host, Identity, InvalidPeerAddress, PeerAddress};
pub use record::{Memory, StoppedSigner};
pub use run::{run, run_signer};
pub use split::check_trusted;
#[cfg(feature = "faults")]
pub use split::fuzzing;
