//! Recent Taproot outputs that nothing ties to the vault yet.
//!
//! The books learn an address when the baton gets there. A reorg can put a plain payment to that address ahead of the
//! handover, and unlike a deposit it has no memo to be known by. So such outputs are remembered for a while.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::codec;
use vault::{BasaltHeight, Sats};

use crate::coins::Address;

/// More than a Basalt block can hold, and a few megabytes.
const MAX_STRAYS: usize = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stray {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) outpoint: OutPoint,
    pub(crate) address: Address,
    pub(crate) amount: Sats,
    pub(crate) height: BasaltHeight,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Strays(BTreeMap<OutPoint, Stray>);

impl Strays {
    pub(crate) fn insert(&mut self, stray: Stray) {
        self.0.insert(stray.outpoint, stray);
    }

    pub(crate) fn remove(&mut self, outpoint: &OutPoint) -> Option<Stray> {
        self.0.remove(outpoint)
    }

    pub(crate) fn at(&self, address: Address) -> Vec<Stray> {
        self.0.values().filter(|stray| stray.address == address).copied().collect()
    }

    /// The oldest, as far as there are too many.
    pub(crate) fn surplus(&self) -> Vec<OutPoint> {
        let Some(surplus @ 1..) = self.0.len().checked_sub(MAX_STRAYS) else { return Vec::new() };
        let mut by_age: Vec<_> = self.0.values().map(|stray| (stray.height, stray.outpoint)).collect();
        by_age.sort_unstable();
        by_age.into_iter().take(surplus).map(|(_, outpoint)| outpoint).collect()
    }
}

impl BorshSerialize for Strays {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.values().collect::<Vec<_>>().serialize(writer)
    }
}

impl BorshDeserialize for Strays {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let strays = Vec::<Stray>::deserialize_reader(reader)?;
        Ok(Self(strays.into_iter().map(|stray| (stray.outpoint, stray)).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_are_forgotten_first() {
        let address = Address::of(&bitcoin::ScriptBuf::from([&[0x51, 32][..], &[7; 32]].concat())).unwrap();
        let outpoint = |vout| OutPoint { vout, ..OutPoint::null() };
        let (mut strays, last) = (Strays::default(), MAX_STRAYS as u32);
        for vout in 0..=last {
            assert_eq!(strays.surplus(), []);
            let height = BasaltHeight(last - vout);
            strays.insert(Stray { outpoint: outpoint(vout), address, amount: Sats(1), height });
        }
        assert_eq!(strays.surplus(), [outpoint(last)]);
    }
}
