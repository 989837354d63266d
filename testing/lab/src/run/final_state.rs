//! What a run is judged by, besides its history.

use api::{Status, VaultSummary};

use crate::observe::network::Endpoint;
use crate::users::depositors::Standing;

/// What one node said when the run ended.
pub(super) struct FinalState {
    pub(super) endpoint: Endpoint,
    pub(super) status: Status,
    pub(super) vault: VaultSummary,
    /// How many payments to deposit addresses are so small that they may or may not be forwarded.
    pub(super) small_deposits: usize,
    pub(super) payments: Standing,
}
