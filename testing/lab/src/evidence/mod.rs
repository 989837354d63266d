//! What is known when a run has ended, and what follows from it. The promises themselves are checked by [`oracle`].

mod analysis;
mod block_tree;
mod gathered;
mod ideal;
mod notes;
mod timeline;

pub use analysis::{Analysis, WithdrawalOutcome};
pub(crate) use block_tree::BlockTree;
pub(crate) use gathered::orders_of;
pub use gathered::{Evidence, Metrics, Reading, Recovery};
pub use ideal::{Cause, Comparison};
pub use notes::{Availability, Notes};
pub use timeline::Timeline;
