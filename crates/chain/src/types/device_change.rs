//! The replacement of one device by another. `rules/device_change.rs` says how one is approved, and when it takes effect.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, GenesisHash, Key, SecretKey, Signature, Slot};
use serde::{Deserialize, Serialize};

use super::params::Params;

/// A new key for one seat of the federation.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DeviceChange {
    /// Its place among the network's changes, from 1.
    pub number: u32,
    /// The number of the device that it replaces.
    pub seat: u8,
    /// The new device's key.
    pub key: Key,
}

/// A change, with the proof that the new device can sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DeviceProposal {
    /// What is proposed.
    pub change: DeviceChange,
    /// The new device's signature over the network and the change.
    pub proof: Signature,
}

/// A change that both layers have approved. It cannot be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovedChange {
    /// What was approved.
    pub change: DeviceChange,
    /// The key that it retires.
    pub replaces: Key,
    /// The slot of the block that completed the approvals.
    pub approved_at: Slot,
}

impl DeviceProposal {
    /// Proposes the device that holds `secret` for `seat`, as the network's change with that `number`.
    pub fn sign(network: GenesisHash, secret: &SecretKey, number: u32, seat: u8) -> Self {
        let change = DeviceChange { number, seat, key: secret.key() };
        Self { change, proof: secret.sign(&proof_digest(network, change)) }
    }

    /// Whether the new device signed this very change, for this network.
    #[must_use]
    pub fn verify(&self, network: GenesisHash) -> bool {
        self.change.key.verify(&proof_digest(network, self.change), &self.proof)
    }
}

impl ApprovedChange {
    /// The end of the public delay. The first election that closes from then on, and is not void, has the new device.
    pub fn due_at(&self, params: &Params) -> Slot {
        self.approved_at.plus(params.device_change_delay_seconds)
    }
}

fn proof_digest(network: GenesisHash, change: DeviceChange) -> Digest {
    Digest::of("device-change", &(network, change))
}
