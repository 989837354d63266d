//! Whether the snapshots that both layers have signed hold the state that the two chains give. New signers would pay from a false one.
//!
//! The audit finds each root with the code that nodes use, and keeps no chunk. It does so before the store can reach the disk, since the
//! state of that block is gone afterwards.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BlockId, Height};
use snapshot::Commitment;
use store::{Store, StoreError, Table};

use crate::{Finding, VaultHistory};

/// By the height of the block that closes each election.
const MADE: Table<Height, Made> = Table::state("audit/snapshots");

#[derive(BorshSerialize, BorshDeserialize)]
struct Made {
    commitment: Commitment,
    /// What its signers would have made before they knew of a seating that the network has gone round. Those are as true.
    earlier: Vec<Commitment>,
    /// A snapshot lists the sets that have taken office. Only a seal at its block or above shows that the node has withheld none.
    is_sealed: bool,
}

/// What has become of the commitments in the blocks so far.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commitments {
    /// Those whose snapshots' blocks are not final yet.
    waiting: Vec<Commitment>,
    /// The block of the newest snapshot that was true, and how many were.
    newest: Option<BlockId>,
    pub(crate) confirmed: u64,
    /// The blocks of those that name a Basalt block which is not on the best chain. Nothing can be said of them.
    pub(crate) unjudged: Vec<BlockId>,
    /// The block of the first that was false, and whether that is certain.
    wrong: Option<(BlockId, bool)>,
}

impl Commitments {
    /// Takes what the newest block commits to, once any seal on it has been added. Every block counts, since a new node believes any.
    pub(crate) fn check(&mut self, carried: Option<Commitment>, chain: &mut Chain, basalt: &VaultHistory) {
        while let Some(cut) = chain.take_cut() {
            let height = cut.header().height;
            let is_sealed = chain.last_seal().is_some_and(|seal| seal.block().height >= height);
            let made = basalt.snapshot_at(&cut).and_then(|commitment| {
                let earlier = cut.without_late_seatings().map(|it| basalt.snapshot_at(&it));
                Ok(Made { commitment, earlier: earlier.collect::<Result<_, _>>()?, is_sealed })
            });
            match made {
                Ok(made) => MADE.put(chain.store(), &height, &made),
                Err(error) => chain.store().fail(StoreError::Unreadable(error.to_string())),
            }
        }
        self.waiting.extend(carried.filter(|it| !self.waiting.contains(it)));
        let sealed = chain.sealed().height;
        for signed in Vec::from_iter(self.waiting.extract_if(.., |it| it.block.height <= sealed)) {
            self.compare(signed, chain.store());
        }
    }

    fn compare(&mut self, signed: Commitment, store: &dyn Store) {
        // After a reorg of its Basalt block, no new node takes it, and no proof of a balance counts.
        let made = MADE.get(store, &signed.block.height);
        let Some(made) = made.filter(|it| it.commitment.basalt_block == signed.basalt_block) else {
            return self.unjudged.push(signed.block);
        };
        if made.commitment != signed && !made.earlier.contains(&signed) {
            self.wrong = self.wrong.filter(|it| it.1).or(Some((signed.block, made.is_sealed)));
        } else if self.newest < Some(signed.block) {
            (self.newest, self.confirmed) = (Some(signed.block), self.confirmed + 1);
        }
    }

    pub(crate) fn finding(&self) -> Option<Finding> {
        let (block, is_certain) = self.wrong?;
        Some(if is_certain { Finding::FalseSnapshot(block) } else { Finding::SnapshotUnlessSeated(block) })
    }
}
