//! The reasons for which a node fails to start or has to stop.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use chain::OpenError;
use disk::DataDirError;
use keyfile::KeyFileError;
use store::StoreError;

/// Why a node did not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file cannot be read, or describes no network.
    #[error("genesis file {}: {reason}", path.display())]
    Genesis {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// Whoever answers for its Basalt server could have this signer credit a deposit that was never made.
    #[error(
        "this network's genesis names no block key and no real work, so a false Basalt server could invent deposits and empty the vault; \
         set `basalt.signed_blocks` or `basalt.min_work_bits` as docs/basalt.md says, or `basalt.trust_blocks = true` if the network \
         holds nothing of value"
    )]
    ForgeableBasalt,
    /// The settings and the genesis file disagree.
    #[error("`basalt.signed_blocks` names another key than the genesis file does; remove that setting")]
    OtherBlockKey,
    /// A key file cannot be used.
    #[error(transparent)]
    Keys(#[from] KeyFileError),
    /// The device was about to sign for the first time, and its founding mark would have stayed.
    #[error("cannot delete {path}: {1}; delete it by hand, and start the node again", path = .0.display())]
    FoundingMark(PathBuf, io::Error),
    /// Two processes with one key could sign anything twice.
    #[error("another node on this machine runs with one of these signing keys, and holds {}", .0.display())]
    KeyInUse(PathBuf),
    /// The anchor would miss all that this process signs, and could later make the device warm.
    #[error("can neither use nor delete the anchor {path}: {1}; as root, delete it or give it to this process's user", path = .0.display())]
    AnchorInTheWay(PathBuf, io::Error),
    /// The settings name a rig that this node cannot run.
    #[error("rig {0} is not in the genesis file, or its owner's key is in none of `keys.rig_owners`")]
    Rig(u32),
    /// The data directory cannot be used.
    #[error("data directory {}: {reason}", path.display())]
    DataDir {
        /// The directory.
        path: PathBuf,
        /// What is wrong with it.
        reason: DataDirError,
    },
    /// A port cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// A Unix socket cannot be made.
    #[error("cannot make the socket {path}: {1}", path = .0.display())]
    Socket(PathBuf, io::Error),
    /// `larkspur-signer` was given the settings of a node that signs by itself.
    #[error("the settings have no [signer] section, so the node holds the keys itself; see deploy/node.toml")]
    NoSigner,
    /// The node's user could give the signer another genesis or another Basalt server.
    #[error("another user can change {}, which the signer relies on; let root own it, and nobody else write to it", .0.display())]
    Untrusted(PathBuf),
    /// Strangers could use up the process's file descriptors.
    #[error(
        "this process may open only {0} files, and a node needs {1}; raise the hard limit (`ulimit -Hn`, or `LimitNOFILE`)"
    )]
    TooFewDescriptors(u64, u64),
    /// Basalt's URL is invalid.
    #[error(transparent)]
    Basalt(#[from] basalt_client::Error),
    /// The replica refused its settings.
    #[error(transparent)]
    Replica(OpenError),
    /// The store failed. Nothing that depended on the failed write has left the node.
    #[error("{0}; {advice}", advice = advice(.0))]
    Store(#[from] StoreError),
    /// The replica has filled a new store from a snapshot. [`run`](crate::run()) then starts over on that, and never returns this.
    #[error("the node has joined by snapshot, and must start over")]
    Joined,
    /// The operating system refused a thread or a socket.
    #[error(transparent)]
    System(io::Error),
    /// A thread or task ended unexpectedly, which is a bug.
    #[error("the {0} stopped unexpectedly; the log above says why")]
    Crashed(&'static str),
}

fn advice(error: &StoreError) -> &'static str {
    match error {
        StoreError::Corrupt(_) | StoreError::Disk(_) => "mend the disk and start the node again",
        StoreError::Unreadable(_) => "keep the data directory, and run the build that wrote it",
    }
}
