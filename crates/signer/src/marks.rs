//! How far a device has got on both chains. It takes back nothing that a roll call may have counted.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BasaltHeight, BlockId};

use crate::sign_state::Decision;

/// Three high-water marks, each of which rises by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    /// The epoch in office and the newest seal. A seating that comes late can take the numbers back, so the epoch goes first.
    pub seal: Decision,
    /// The newest final block.
    pub sealed: BlockId,
    /// The height on Basalt.
    pub basalt: BasaltHeight,
}

impl Marks {
    pub(crate) fn of(chain: &Chain, basalt: BasaltHeight) -> Self {
        Self { seal: (chain.office().epoch(), chain.last_seal_number()), sealed: chain.sealed(), basalt }
    }

    /// The higher of each.
    pub(crate) fn raised_to(self, other: Self) -> Self {
        let sealed = if other.sealed.height > self.sealed.height { other.sealed } else { self.sealed };
        Self { seal: self.seal.max(other.seal), sealed, basalt: self.basalt.max(other.basalt) }
    }

    pub(crate) fn reach(self, other: Self) -> bool {
        self.raised_to(other) == self
    }
}
