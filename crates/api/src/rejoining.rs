//! A device that has started, and waits for other devices to confirm what it has signed.

use primitives::SealNumber;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::BlockRef;

/// Whom a device waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rejoining {
    /// Whether this is a device that has caught up with its peers and with Basalt, and still cannot rejoin.
    pub waits: bool,
    /// What it waits for, and what its operator can do.
    #[serde(default)]
    pub reason: Option<String>,
    /// Whether it has started without its anchor, and has yet to become warm.
    #[serde(default)]
    pub cold: bool,
    /// Whether this is a producer that cannot vouch for rebooted devices. That lasts from its own reboot until a block that is proved younger is final.
    #[serde(default)]
    pub in_doubt: bool,
    /// Whether it would wait for long, or for ever, unless an operator acts.
    #[serde(default)]
    pub needs_operator: bool,
    /// The seats of the devices that have not answered it, or that hold a seal which it lacks.
    #[schema(value_type = Vec<u32>)]
    pub unheard: Vec<u8>,
    /// The seats of those that are known to have a new disk.
    #[schema(value_type = Vec<u32>)]
    pub new_disks: Vec<u8>,
}

/// An operator's word in place of that of the missing devices. It has either `block` or `newest_seal`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    /// The highest `sealed` block of any node, running or not. The device votes for no rival of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<BlockRef>,
    /// The greatest `seal_number` of any node instead. A number is easily mistyped, so it allows none of `absent`, `without_members` and `force`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub newest_seal: Option<SealNumber>,
    /// The seats of the devices whose answers it does not wait for. If one of them holds a later block as final, saved withdrawals can be lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub absent: Vec<u8>,
    /// Whether it goes on although the members object or cannot be heard. If they know of a later block that is final, saved withdrawals can be lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_members: bool,
    /// Whether the device first forgets its votes, its pledges and its marks. That is only for a record which names something that no node has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_record: bool,
    /// Whether it goes on whoever is silent, and although its peers or Basalt show a later block. That is only for a block that no node has
    /// any more, or a peer that lies. It includes `without_members`, and drops the device's floor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
}

/// An operator's word that a device's disk has not been restored or replaced since the device was last warm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmDisk {}
