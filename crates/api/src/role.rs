//! What a node is: its version, its role and the seats that its keys hold.

use std::fmt;

use primitives::{Key, Weight};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::ToSchema;

/// The build that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Version {
    /// The release, as `larkspurd --version` prints it.
    pub release: String,
    /// The first twelve digits of the commit that it was built from, or `unknown` if it was not built in a clone.
    pub commit: String,
    /// The version of the peer-to-peer protocol.
    pub protocol: u16,
    /// The version of the store's format.
    pub store: u32,
}

/// What a node's keys and rigs make it, on the chain that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Role {
    /// The role itself.
    pub kind: RoleKind,
    /// Its seats in the signer set in office.
    pub seats: Vec<HeldSeat>,
    /// Why it should hold a seat that it does not, for people. While this is set, `/readyz` fails.
    pub missing_seat: Option<String>,
    /// How it stands in the open election and as a member. It is null without a producer's key or a rig, and on the public port.
    #[serde(default)]
    pub pool: Option<crate::Pool>,
}

/// A node's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum RoleKind {
    /// It holds the key of a device in office.
    Device,
    /// It holds the key of a device that has yet to take office.
    IncomingDevice,
    /// It holds the key of a device that was replaced, and signs only for old addresses.
    RetiredDevice,
    /// It holds the key of a member of the committee in office.
    Member,
    /// It mines or holds a producer's key, but has no seat in the committee in office.
    Producer,
    /// It has no signing key and no rig.
    Follower,
    /// It has signing keys, but the chain knows none of them.
    Unseated,
}

/// A seat that one of a node's keys holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldSeat {
    /// Its place among the devices or among the members, from 0.
    pub number: usize,
    /// The key.
    pub key: Key,
    /// Its weight within its layer.
    pub weight: Weight,
    /// The device's name, if the node's settings give one. A member never has one.
    pub name: Option<String>,
}

impl fmt::Display for RoleKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}
