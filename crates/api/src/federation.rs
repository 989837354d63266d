//! The devices in office, and their replacement.

use primitives::{Epoch, Key, Millis, Weight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

/// The devices, and every change to them. The changes are read from the best chain, so a reorg can undo the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Federation {
    /// The keys of the devices in office, by seat.
    pub devices: Vec<Key>,
    /// The changes that both layers have approved, oldest first.
    pub changes: Vec<ApprovedChange>,
    /// The number that the next proposal must have.
    pub next_change: u32,
    /// Whether signers hold their approvals back, because the baton is not yet buried at an address with the newest device.
    pub awaits_handover: bool,
    /// The proposals that have some approvals since the last election, but not enough.
    pub proposed: Vec<ProposedChange>,
}

/// A new key for one seat of the federation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct DeviceChange {
    /// Its place among the network's changes, from 1.
    pub number: u32,
    /// The number of the device that it replaces.
    pub seat: u8,
    /// The new device's key.
    pub key: Key,
}

/// A change that both layers have approved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApprovedChange {
    /// What was approved.
    pub change: DeviceChange,
    /// The key that it retires.
    pub replaces: Key,
    /// When its approvals were complete.
    pub approved_ms: Millis,
    /// The end of its public delay. The first election that closes from then on, and is not void, has the new device.
    pub due_ms: Millis,
    /// The epoch in which the new device took office, once it has.
    pub in_office: Option<Epoch>,
}

/// A change that is gathering approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedChange {
    /// What is proposed.
    pub change: DeviceChange,
    /// The seats of the devices that have approved it.
    pub devices: Vec<u8>,
    /// How many must.
    pub devices_needed: usize,
    /// The weight of the members that have approved it.
    pub weight: Weight,
    /// The weight that must.
    pub weight_needed: Weight,
}

/// The change of device that a node's operator approves: the body of `/v1/operator/approval`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// What `larkspur device propose` printed, or null to approve nothing.
    pub proposal: Option<Encoded>,
}

impl From<chain::DeviceChange> for DeviceChange {
    fn from(chain::DeviceChange { number, seat, key }: chain::DeviceChange) -> Self {
        Self { number, seat, key }
    }
}
