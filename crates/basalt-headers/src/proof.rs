//! What makes a network's Basalt blocks costly or impossible to forge.

use bitcoin::{Target, Work};
use primitives::Key;
use serde::{Deserialize, Serialize};

use crate::{BlockSignature, Fault, Header};

/// A block of 2⁷⁰ hashes takes a large mining farm. Each of Bitcoin's has taken more since 2017.
pub const REAL_WORK_BITS: u8 = 70;

/// What a network asks of each block, beyond Bitcoin's own rules. The default asks nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The key that must have signed it.
    pub block_key: Option<Key>,
    /// Its target must take 2 to the power of this many hashes. Without such a floor, a forger could date its blocks far apart, and so
    /// make each retarget four times easier.
    pub min_work_bits: u8,
}

impl Proof {
    /// Whether it takes more to make up a block than a server has.
    pub fn stops_forgers(&self) -> bool {
        self.block_key.is_some() || self.min_work_bits >= REAL_WORK_BITS
    }

    /// Checks all that a block shows by itself: that it has its work, and that it is signed.
    pub fn check(&self, header: &Header, signature: Option<&BlockSignature>) -> Result<(), Fault> {
        self.check_work(header)?;
        self.check_signature(signature)
    }

    /// A signed block vouches for all its ancestors, so a chain of bare headers needs this only at its end.
    pub fn check_signature(&self, signature: Option<&BlockSignature>) -> Result<(), Fault> {
        match self.block_key {
            Some(key) if !signature.is_some_and(|it| it.is_by(key)) => Err(Fault::Unsigned),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_work(&self, header: &Header) -> Result<(), Fault> {
        let target = Target::from(header.bits);
        if !target.is_met_by(header.hash) {
            return Err(Fault::MissesTarget);
        }
        if target.to_work() < self.min_work() {
            return Err(Fault::TooLittleWork(self.min_work_bits));
        }
        Ok(())
    }

    fn min_work(&self) -> Work {
        let mut bytes = [0; 32];
        bytes[usize::from(self.min_work_bits / 8)] = 1 << (self.min_work_bits % 8);
        Work::from_le_bytes(bytes)
    }
}
