//! The part of genesis that can grow without a new version.

use basalt_headers::{Proof, REAL_WORK_BITS};
use primitives::{Digest, Key};
use serde::{Deserialize, Serialize};

use super::genesis_error::GenesisError;

/// The optional settings of a genesis. Only those that are set enter its hash, each with its name, so a new one changes no network's hash.
/// A build refuses a file that has one which it does not know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisExtensions {
    /// The key that signs each of Basalt's blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub basalt_block_key: Option<Key>,
    /// Each of Basalt's blocks must take 2 to the power of this many hashes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub basalt_min_work_bits: Option<u8>,
    /// Leaves the vault's small UTXOs unmerged until the recycle, which then costs up to five times as much if signers are down. Set it
    /// only to measure a recycle of a given size. See journal/consolidation.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_consolidation: bool,
    /// Says that the network holds nothing of value, so that it may run on a Basalt whose blocks anyone can forge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub test_network: bool,
}

impl GenesisExtensions {
    /// Whether none is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// What they ask of each Basalt block.
    pub fn basalt_proof(&self) -> Proof {
        Proof { block_key: self.basalt_block_key, min_work_bits: self.basalt_min_work_bits.unwrap_or(0) }
    }

    /// The name and the digest of each that is set, in the order of the names.
    pub(super) fn entries(&self) -> Vec<(&'static str, Digest)> {
        fn entry(
            name: &'static str,
            value: Option<impl borsh::BorshSerialize>,
        ) -> Option<(&'static str, Digest)> {
            value.map(|value| (name, Digest::of("genesis-extension", &value)))
        }
        // Every field is named here, so that a new one cannot be left out of the hash.
        let &Self { basalt_block_key, basalt_min_work_bits, no_consolidation, test_network } = self;
        let entries = [
            entry("basalt_block_key", basalt_block_key),
            entry("basalt_min_work_bits", basalt_min_work_bits),
            entry("no_consolidation", no_consolidation.then_some(true)),
            entry("test_network", test_network.then_some(true)),
        ];
        entries.into_iter().flatten().collect()
    }

    pub(super) fn check(&self) -> Result<(), GenesisError> {
        match self.basalt_block_key {
            Some(key) if !key.is_valid() => Err(GenesisError::InvalidBlockKey),
            None if self.basalt_min_work_bits < Some(REAL_WORK_BITS) && !self.test_network => {
                Err(GenesisError::ForgeableBasalt)
            }
            _ => Ok(()),
        }
    }
}
