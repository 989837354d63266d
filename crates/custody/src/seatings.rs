//! Finding the seatings with which a snapshot of this node's is the one that both layers have signed. The rest need not be made again.

use chain::{Chain, OFFICES_PART, Office, Seal, offices_in_snapshot};
use snapshot::{Commitment, Writer};
use store::Shelf;

use crate::snapshots;

/// A snapshot that this node keeps, and what a block commits to for the same two blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Comparison {
    own: Commitment,
    signed: Commitment,
}

impl Comparison {
    /// The newest such pair.
    pub fn newest(chain: &Chain) -> Option<Self> {
        snapshots::kept(chain.store()).into_iter().rev().find_map(|own| {
            let signed = chain.commitment_at(own.block.height)?;
            (signed.basalt_block == own.basalt_block).then_some(Self { own, signed })
        })
    }

    /// What is signed, if the two differ.
    pub fn disputed(self) -> Option<Commitment> {
        (self.own != self.signed).then_some(self.signed)
    }

    /// Whether the two would be the same with the chain's present offices, and with `twins` in place of their seatings.
    pub fn matches_with(self, chain: &Chain, twins: &[&Seal]) -> bool {
        let twins = Vec::from_iter(twins.iter().filter_map(|it| chain.twin_office(&it.statement)));
        let swap = |own| twins.iter().find(|it| it.epoch() == Office::epoch(own)).unwrap_or(own);
        self.matches(chain, chain.offices().iter().map(swap), None)
    }

    /// Keeps the signed snapshot in place of this node's own, if the chain's present offices give it.
    pub fn mend(self, chain: &Chain) {
        if self.disputed().is_some() && self.matches(chain, chain.offices(), Some(&*chain.store().shelf())) {
            snapshots::keep(chain.store(), &self.signed);
        }
    }

    fn matches<'a>(
        self,
        chain: &Chain,
        offices: impl IntoIterator<Item = &'a Office>,
        shelf: Option<&dyn Shelf>,
    ) -> bool {
        let Some(manifest) = snapshots::manifest(chain.store(), self.own.root) else { return false };
        let mut writer = Writer::new(shelf);
        let others = manifest.parts().iter().filter(|part| part.name != OFFICES_PART);
        others.for_each(|part| writer.add(part.clone(), &[]));
        writer.rows(OFFICES_PART, offices_in_snapshot(offices, self.own.block.height)).is_ok()
            && writer.finish().is_ok_and(|it| it.root() == self.signed.root)
    }
}
