//! What only the replica with the keys knows. A separate signer tells its node, which shows it to clients and to monitoring.

use std::collections::BTreeMap;

use api::{Signers, Status, SyncState};
use primitives::{Millis, Now};
use replica::Replica;
use serde::{Deserialize, Serialize};

use super::view::View;
use crate::Handle;

const NO_SIGNER: &str = "this node does not hear from its signer; check that `larkspur-signer` runs, and can open `signer.socket`";

#[derive(Serialize, Deserialize)]
pub(crate) struct Bulletin {
    status: Status,
    pub(super) signers: Signers,
    /// Why a device does not do all of its work, although it has caught up.
    pub(super) absence: Option<String>,
    pub(super) needs_operator: bool,
    pub(super) key_operations: BTreeMap<String, u64>,
    pub(super) key_operation_time: Millis,
}

impl Bulletin {
    pub(crate) fn of(replica: &Replica, now: Now, node: &Handle) -> Self {
        let (view, absence) = (View::new(replica, now), replica.absence());
        Self {
            status: view.status_of(node),
            signers: view.signers(),
            needs_operator: absence.as_ref().is_some_and(|it| it.needs_operator),
            absence: absence.map(|it| format!("this node {it}")),
            key_operations: replica
                .key_operations()
                .iter()
                .map(|(it, &count)| (it.to_string(), count))
                .collect(),
            key_operation_time: replica.key_operation_time(),
        }
    }
}

/// The status of a node and its signer together, which is ready only if both are. The chains and the queue stay the node's, since
/// its answers rest on them.
pub(super) fn with_signer(own: Status, bulletin: Option<&Bulletin>) -> Status {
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
        delay: signer.delay.clone(),
        deposit_delay: signer.deposit_delay.clone(),
        bump: signer.bump.clone(),
        costly_payouts: signer.costly_payouts.clone(),
        // The node's own replica is one of the signer's peers.
        peers: signer.peers.saturating_sub(1),
        ..own
    }
}
