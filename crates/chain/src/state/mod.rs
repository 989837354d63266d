//! What a node holds: the state at one block, the tree of unsealed blocks, the seals, and the tables on disk.

mod accounts;
pub(crate) mod advances;
mod cut;
mod loader;
pub mod reference_list;
mod references;
mod seal_log;
mod snapshot;
pub(crate) mod tables;
mod tree;

pub(crate) use accounts::Accounts;
pub use accounts::{ACCOUNT_ROWS, Account};
pub use advances::UndoneCredit;
pub use cut::{Cut, OFFICES_PART, offices_in_snapshot};
pub(crate) use cut::{first_watched, last_block_left_out, last_with_doubtful_watches, watches_at};
pub use loader::Loader;
pub(crate) use references::{BestReferences, Searched, UsedReferences};
pub(crate) use seal_log::SealLog;
pub use snapshot::Candidacy;
pub(crate) use snapshot::{Change, Delta, ExtensionDelta, SideStates, State};
pub use tables::complete_request_index;
pub(crate) use tree::{BlockTree, TreeNode};
