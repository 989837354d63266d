//! What the sealed blocks say of whose each payment was.
//!
//! A *claim* is a sealed sighting of a payment, taken without its Basalt height. Its txid alone decides whether it is true, so no reorg
//! changes that. A node that knows the payment finds its true claims by their content. Any other must [trace](super::traces) it.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Sighting;
use primitives::{BasaltHeight, Height};
use store::{Store, Table};

use crate::records::{OutputKey, output_key};

/// By content, and then by block. False ones stay until a trace refutes them.
const CLAIMS: Table<(Content, Height), Claim> = Table::index("deposits/claims");

/// An output, and a digest of what is said of it.
type Content = (OutputKey, [u8; 32]);

fn content(sighting: &Sighting) -> Content {
    (output_key(sighting.outpoint), Sighting { height: BasaltHeight::ZERO, ..*sighting }.digest().0)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub(crate) sighting: Sighting,
    /// The sealed block that holds it.
    pub(crate) block: Height,
}

/// Those of the blocks that the [feed](super::feed) has read.
pub(crate) struct Claims<'a>(pub(crate) &'a dyn Store);

impl<'a> Claims<'a> {
    pub(crate) fn add(&self, claim: Claim) {
        CLAIMS.put(self.0, &(content(&claim.sighting), claim.block), &claim);
    }

    pub(crate) fn remove(&self, claim: &Claim) {
        CLAIMS.remove(self.0, &(content(&claim.sighting), claim.block));
    }

    /// The first that says the same as `sighting`.
    pub(crate) fn first_like(&self, sighting: &Sighting) -> Option<Claim> {
        CLAIMS.under(self.0, content(sighting)).next()
    }

    /// The last such claim below the block `end`.
    pub(crate) fn last_like(&self, sighting: &Sighting, end: Height) -> Option<Claim> {
        let wanted = content(sighting);
        CLAIMS.floor(self.0, &(wanted, end.minus(1))).filter(|it| content(&it.sighting) == wanted)
    }

    /// True or false.
    pub(crate) fn about(&self, outpoint: OutPoint) -> impl Iterator<Item = Claim> + use<'a> {
        CLAIMS.under(self.0, output_key(outpoint))
    }
}
