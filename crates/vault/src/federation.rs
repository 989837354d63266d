//! The first layer: the devices, and how many of them a spend needs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::Key;
use serde::{Deserialize, Serialize};

use crate::Tier;

/// The most devices a federation can have. It keeps a witness far below the interpreter's 1,000 stack items.
pub const MAX_DEVICES: usize = 100;

/// The devices, in the order that numbers them, and their two thresholds. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Federation {
    devices: Arc<[Key]>,
    threshold: u8,
    emergency_threshold: u8,
}

/// Why some devices and thresholds do not make a federation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FederationError {
    /// More than [`MAX_DEVICES`].
    #[error("a federation has at most {MAX_DEVICES} devices, not {0}")]
    TooManyDevices(usize),
    /// The vault could never be spent normally.
    #[error("the threshold is above the number of devices")]
    ThresholdOutOfReach,
    /// The emergency leaf would need no fewer devices than the normal one.
    #[error("the emergency threshold must be below the normal one")]
    EmergencyNotReduced,
    /// The committee alone could spend after the deadline.
    #[error("an emergency spend must need at least one device")]
    EmergencyWithoutDevices,
    /// Nobody could sign in that seat.
    #[error("device key {0} is not a point on the curve")]
    InvalidKey(Key),
    /// One signature would count twice.
    #[error("device key {0} is listed twice")]
    DuplicateKey(Key),
}

impl Federation {
    /// Checks that the keys are distinct and that `1 <= emergency_threshold < threshold <= devices.len()`.
    pub fn new(
        devices: Vec<Key>,
        threshold: usize,
        emergency_threshold: usize,
    ) -> Result<Self, FederationError> {
        if devices.len() > MAX_DEVICES {
            return Err(FederationError::TooManyDevices(devices.len()));
        }
        if threshold > devices.len() {
            return Err(FederationError::ThresholdOutOfReach);
        }
        if emergency_threshold >= threshold {
            return Err(FederationError::EmergencyNotReduced);
        }
        if emergency_threshold == 0 {
            return Err(FederationError::EmergencyWithoutDevices);
        }
        let mut seen = BTreeSet::new();
        for &key in &devices {
            if !key.is_valid() {
                return Err(FederationError::InvalidKey(key));
            }
            if !seen.insert(key) {
                return Err(FederationError::DuplicateKey(key));
            }
        }
        // Both thresholds are at most `MAX_DEVICES`, so they fit.
        Ok(Self {
            devices: devices.into(),
            threshold: threshold as u8,
            emergency_threshold: emergency_threshold as u8,
        })
    }

    /// The devices' keys. A device's index here is its number everywhere.
    pub fn devices(&self) -> &[Key] {
        &self.devices
    }

    /// The number of the device that holds `key`.
    pub fn index_of(&self, key: &Key) -> Option<u8> {
        (0..=u8::MAX).zip(self.devices()).find_map(|(index, device)| (device == key).then_some(index))
    }

    /// The same federation, with `key` in place of the device with that `number`.
    pub fn with_device(&self, number: u8, key: Key) -> Result<Self, FederationError> {
        let devices =
            (0..=u8::MAX).zip(self.devices()).map(|(at, &old)| if at == number { key } else { old });
        Self::new(devices.collect(), self.threshold(), self.emergency_threshold())
    }

    /// How many devices a normal spend, and a seal, needs.
    pub fn threshold(&self) -> usize {
        self.threshold.into()
    }

    /// How many devices the others can do without.
    pub fn most_faulty(&self) -> usize {
        self.devices().len() - self.threshold()
    }

    /// How many devices a spend needs after the deadline.
    pub fn emergency_threshold(&self) -> usize {
        self.emergency_threshold.into()
    }

    /// How many devices a spend at `tier` needs.
    pub fn devices_needed(&self, tier: Tier) -> usize {
        match tier {
            Tier::Normal => self.threshold(),
            Tier::Emergency => self.emergency_threshold(),
        }
    }
}

/// A federation as it arrives from a file or the network.
#[derive(BorshDeserialize, Deserialize)]
struct Unchecked {
    devices: Vec<Key>,
    threshold: u8,
    emergency_threshold: u8,
}

impl TryFrom<Unchecked> for Federation {
    type Error = FederationError;

    fn try_from(raw: Unchecked) -> Result<Self, Self::Error> {
        Self::new(raw.devices, raw.threshold.into(), raw.emergency_threshold.into())
    }
}

impl BorshDeserialize for Federation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Unchecked::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
