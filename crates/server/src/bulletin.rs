//! What only the replica with the keys knows. A separate signer tells its node, which shows it to clients and to monitoring.

use std::collections::BTreeMap;

use api::{Signers, Status, SyncState};
use primitives::Millis;
use serde::{Deserialize, Serialize};

pub(crate) const NO_SIGNER: &str = "this node does not hear from its signer; check that `larkspur-signer` runs, and can open `signer.socket`";

/// What the replica with the keys says of itself.
#[derive(Serialize, Deserialize)]
pub struct Bulletin {
    pub(crate) status: Status,
    /// Why it would answer no client, not even about Larkspur.
    pub(crate) refusal: Option<String>,
    pub(crate) signers: Signers,
    /// Why a device does not do all of its work, although it has caught up.
    pub(crate) absence: Option<String>,
    pub(crate) needs_operator: bool,
    pub(crate) key_operations: BTreeMap<String, u64>,
    pub(crate) key_operation_time: Millis,
    pub(crate) rules_readiness: Option<api::Readiness>,
    /// `None` if the signer does not say.
    pub(crate) deposits: Option<DepositRecords>,
}

/// What one replica's store holds of deposits. A signer that was given its node's data directory has what the node had.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DepositRecords {
    /// Its watches and sightings that no sealed block holds yet.
    pub(crate) unsealed: usize,
    /// Whether some of those are watches.
    pub(crate) has_own_addresses: bool,
}

/// Why a node must answer no client on its signer's account, if it must not.
pub(crate) fn refusal(bulletin: Option<&Bulletin>) -> Option<&str> {
    bulletin.map_or(Some(NO_SIGNER), |it| it.refusal.as_deref())
}

/// The status of a node and its signer together, which is ready only if both are. The chains and the queue stay the node's, since
/// its answers rest on them.
pub fn with_signer(own: Status, bulletin: Option<&Bulletin>) -> Status {
    let Some(Bulletin { status: signer, .. }) = bulletin else {
        return Status {
            sync_state: SyncState::CutOff,
            reason: Some(NO_SIGNER.into()),
            role: None,
            peers: 0,
            ..own
        };
    };
    let behind = if signer.sync_state == SyncState::Ready { &own } else { signer };
    let own_alarms = own.alarms.iter().filter(|own| signer.alarms.iter().all(|it| it.name != own.name));
    Status {
        sync_state: behind.sync_state,
        reason: behind.reason.clone(),
        role: signer.role.clone(),
        alarms: signer.alarms.iter().chain(own_alarms).cloned().collect(),
        basalt_problem: signer.basalt_problem.clone().or(own.basalt_problem.clone()),
        // The signer's word may be from before a reorg that the node's queue already shows.
        delay: signer
            .delay
            .clone()
            .or(own.delay.clone().filter(|_| own.withdrawals.accepted < signer.withdrawals.accepted)),
        deposit_delay: signer.deposit_delay.clone(),
        bump: signer.bump.clone(),
        costly_payouts: signer.costly_payouts.clone(),
        // The signer goes first, and the node's answers rest on its own old blocks.
        joining: signer.joining.filter(|it| it.stage != api::JoinStage::Backfilling).or(own.joining),
        // The node's own replica is one of the signer's peers.
        peers: signer.peers.saturating_sub(1),
        ..own
    }
}
