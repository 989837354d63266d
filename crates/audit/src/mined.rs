//! What a [receipt](crate::Receipt) and a [proof of a balance](crate::BalanceProof) share: the way from one trusted Basalt block to a
//! Larkspur block.

use bitcoin::{BlockHash, block};
use books::step::{Raw, Step};
use books::walk::{NotGenuine, Passed, Walk};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Body, Genesis, Header};
use primitives::{BasaltHeight, BlockId, Seq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Why a receipt or a proof of a balance proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// This build cannot judge it.
    #[error("it has version {0}, which this build cannot read")]
    Version(u32),
    /// It does not begin with this genesis.
    #[error("it is for another network than the genesis file's")]
    OtherNetwork,
    /// Its Basalt may be made up, or a reorg may have undone it.
    #[error("its Basalt headers do not lead from genesis to the trusted block")]
    OtherBasalt,
    /// The payout may have been replaced, or never broadcast.
    #[error("it does not show that the payout of {0} was mined in the trusted block or below it")]
    NotMined(BasaltHeight),
    /// The walk breaks off.
    #[error("the transaction of {0} is not shown to be the vault's: {1}")]
    NotGenuine(BasaltHeight, NotGenuine),
    /// The Larkspur block may be made up, or may have lost a reorg.
    #[error("its Larkspur block is not among those on which its payout relies")]
    OtherLarkspur,
    /// The block has no such request, or has it only as a duplicate.
    #[error("its Larkspur block does not record that request as a signed withdrawal")]
    NotRecorded,
    /// Another payout paid it, if any did.
    #[error("its payout does not pay withdrawal {0} as that was recorded")]
    NotPaid(Seq),
    /// No state follows from that block.
    #[error("its Larkspur block commits to no snapshot")]
    NoSnapshot,
    /// A reorg has undone that block, or it never existed.
    #[error("its snapshot was made at a Basalt block that is not among its headers")]
    SnapshotOffBasalt,
    /// The rows are made up, or are other accounts'.
    #[error("its rows show neither that account in the snapshot nor its absence")]
    NoRow,
}

/// Basalt's headers, from the one after the block that genesis names up to a trusted one. A header's place gives its height.
pub struct Mined<'a> {
    start: BasaltHeight,
    headers: &'a [Raw<block::Header>],
}

impl<'a> Mined<'a> {
    /// Those of `headers` that end in the `trusted` block, if they are one chain from genesis.
    pub fn up_to(
        trusted: BlockHash,
        genesis: &Genesis,
        headers: &'a [Raw<block::Header>],
    ) -> Result<Self, Unproven> {
        let mut parent = genesis.basalt.block;
        for (place, Raw(header)) in headers.iter().enumerate() {
            if header.prev_blockhash != parent {
                break;
            }
            parent = header.block_hash();
            if parent == trusted {
                return Ok(Self { start: genesis.basalt.height, headers: headers.split_at(place + 1).0 });
            }
        }
        Err(Unproven::OtherBasalt)
    }

    /// The height of the trusted block.
    pub(crate) fn tip(&self) -> BasaltHeight {
        self.start.plus(self.headers.len() as u32)
    }

    /// The hash of the block at `height`, from the one that genesis names up to the trusted one.
    pub(crate) fn hash_at(&self, height: BasaltHeight) -> Option<BlockHash> {
        match height.0.checked_sub(self.start.0)?.checked_sub(1) {
            Some(place) => self.headers.get(place as usize).map(|it| it.0.block_hash()),
            None => self.headers.first().map(|it| it.0.prev_blockhash),
        }
    }

    /// Moves `walk` on by `step`, if that was mined and is genuine.
    pub fn pass(&self, walk: &mut Walk, step: &Step) -> Result<Passed, Unproven> {
        let place = step.height.0.checked_sub(self.start.0).and_then(|it| it.checked_sub(1));
        if !place.and_then(|it| self.headers.get(it as usize)).is_some_and(|it| step.is_in(it.0.merkle_root))
        {
            return Err(Unproven::NotMined(step.height));
        }
        let passed = walk.pass(step.height, &step.payout.0, step.parent.as_ref().map(|it| &it.0));
        passed.map_err(|why| Unproven::NotGenuine(step.height, why))
    }

    /// Passes each of the `steps`, and returns the last.
    pub(crate) fn pass_all<'s>(
        &self,
        walk: &mut Walk,
        steps: &'s [Step],
    ) -> Result<(&'s Step, Passed), Unproven> {
        let mut last = None;
        for step in steps {
            last = Some((step, self.pass(walk, step)?));
        }
        last.ok_or(Unproven::NotMined(self.start))
    }
}

/// The header of `body`, if the `headers` are one chain from there to `end`.
pub(crate) fn header_below<'a>(
    end: BlockId,
    headers: &'a [Borsh<Header>],
    body: &Body,
) -> Result<&'a Header, Unproven> {
    let is_chain = headers.array_windows().all(|[parent, child]| child.0.parent == parent.0.hash());
    match (headers.first(), headers.last()) {
        (Some(Borsh(first)), Some(Borsh(last)))
            if is_chain && last.id() == end && first.body == body.digest() =>
        {
            Ok(first)
        }
        _ => Err(Unproven::OtherLarkspur),
    }
}

/// Something of Larkspur's, written in hex as it is hashed.
#[derive(Clone, Debug, PartialEq)]
pub struct Borsh<T>(pub T);

impl<T: BorshSerialize> Serialize for Borsh<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(borsh::to_vec(&self.0).map_err(serde::ser::Error::custom)?, to)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Borsh<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(from)?;
        borsh::from_slice(&bytes).map(Self).map_err(serde::de::Error::custom)
    }
}
