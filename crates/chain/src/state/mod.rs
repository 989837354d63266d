//! What a node holds: the state at one block, the tree of unsealed blocks, the seals, and the tables on disk.

mod seal_log;
mod snapshot;
pub(crate) mod tables;
mod tree;

pub(crate) use seal_log::SealLog;
pub use snapshot::{Account, Candidacy};
pub(crate) use snapshot::{Change, Delta, State};
pub(crate) use tree::{BlockTree, TreeNode};
