//! The seal's data: what members attest, what devices agree on, and the proof that both did.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{
    BasaltHeight, BlockId, Digest, Epoch, GenesisHash, Key, SealNumber, SecretKey, Signature, StatementId,
    codec,
};
use serde::{Deserialize, Serialize};
use vault::{MAX_DEVICES, MAX_MEMBERS, SignerSet};

/// The most attestations in a seal: every sitting member and every incoming one.
pub const MAX_ATTESTATIONS: usize = 2 * MAX_MEMBERS;

/// The most epochs that [`SealsHeld`] lists as skipped. That is 11 years without a change of office.
pub const MAX_SKIPPED: usize = 4_096;

/// A member's signed statement that a block was at depth 12 of its best chain. The member may later attest a
/// conflicting block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Attestation {
    /// The member.
    pub key: Key,
    /// The block.
    pub block: BlockId,
    /// The newest seal that the member knew. The attestation counts only in a seal with a greater number, so
    /// devices that were all restored from old backups cannot decide an old number again.
    pub after_seal: SealNumber,
    /// The member's signature over the above and the network.
    pub signature: Signature,
}

/// What the devices agree on.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Statement {
    /// Which seal this is.
    pub number: SealNumber,
    /// The block that becomes final.
    pub block: BlockId,
    /// The epoch in office before this seal.
    pub sitting: Epoch,
    /// The epoch in office after it.
    pub office: Epoch,
    /// Every device, once. The first proposed this statement, and leads round 0 of the next number.
    #[borsh(deserialize_with = "codec::bounded::<MAX_DEVICES, _, _>")]
    pub proposer_order: Vec<u8>,
    /// Basalt's height as the proposer saw it. For information: no rule reads it.
    pub basalt_height: BasaltHeight,
}

/// A statement with the proof that both layers stand behind it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seal {
    /// What was agreed.
    pub statement: Statement,
    /// The round in which it was.
    pub round: u32,
    /// Devices by number, each with its signature over the [`precommit_digest`].
    #[borsh(deserialize_with = "codec::bounded::<MAX_DEVICES, _, _>")]
    pub commit: Vec<(u8, Signature)>,
    /// The members' attestations of the block.
    #[borsh(deserialize_with = "codec::bounded::<MAX_ATTESTATIONS, _, _>")]
    pub attestations: Vec<Attestation>,
}

/// A signer set that has taken office.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Office {
    /// Its members and its deadline. The chain never derives its address, which is expensive.
    pub signers: SignerSet,
    /// Basalt's height at the time, as the seal's proposer saw it.
    pub basalt_height: BasaltHeight,
    /// The seal in which it took office: 0 for the set of genesis.
    pub seal: SealNumber,
    /// That seal's block.
    pub block: BlockId,
    /// The epoch that was sitting in that seal. It is the previous office, unless the devices have sealed rival changes.
    pub succeeds: Option<Epoch>,
}

/// A node's offices in brief. Of two nodes whose summaries differ, the one with the greater has an office that the other lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OfficeSummary {
    /// The epoch in office.
    pub newest: Epoch,
    count: u32,
    /// It is short because every status has it. Only a seating changes what is hashed, so nobody can search for a collision.
    digest: [u8; 8],
}

/// Which seals a node has no need of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealsHeld {
    /// The epoch in office.
    pub office: Epoch,
    /// The number of its last seal.
    pub number: SealNumber,
    /// The earlier epochs that it has not seen take office, newest first.
    #[borsh(deserialize_with = "codec::bounded::<MAX_SKIPPED, _, _>")]
    pub skipped: Vec<Epoch>,
}

/// Evidence that both layers have sealed a block which is neither an ancestor nor a descendant of ours.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("seal {} names {}, which conflicts with the sealed {ours}", theirs.number(), theirs.block())]
pub struct Conflict {
    /// The block that was sealed here.
    pub ours: BlockId,
    /// The other seal.
    pub theirs: Seal,
}

/// What a device signs to precommit a statement.
pub fn precommit_digest(
    network: GenesisHash,
    number: SealNumber,
    round: u32,
    statement: StatementId,
) -> Digest {
    Digest::of("precommit", &(network, number, round, statement))
}

impl Attestation {
    /// Attests `block` as the member that holds `secret`.
    pub fn sign(network: GenesisHash, secret: &SecretKey, block: BlockId, after_seal: SealNumber) -> Self {
        let unsigned = Self { key: secret.key(), block, after_seal, signature: Signature([0; 64]) };
        Self { signature: secret.sign(&unsigned.digest(network)), ..unsigned }
    }

    /// Whether the signature is the key's. It says nothing of whether the key is a member's.
    #[must_use]
    pub fn verify(&self, network: GenesisHash) -> bool {
        self.key.verify(&self.digest(network), &self.signature)
    }

    /// Whether it counts in the seal with that `number`.
    pub fn counts_for(&self, number: SealNumber) -> bool {
        self.after_seal < number
    }

    fn digest(&self, network: GenesisHash) -> Digest {
        Digest::of("attestation", &(network, self.block, self.after_seal))
    }
}

impl Statement {
    /// Names this statement in votes.
    pub fn id(&self) -> StatementId {
        StatementId(Digest::of("statement", self).0)
    }

    /// Whether a new signer set takes office in it.
    pub fn changes_office(&self) -> bool {
        self.office != self.sitting
    }

    /// Each seal raises the height or the office, so no honest one has a greater number.
    pub(crate) fn highest_number(&self) -> SealNumber {
        SealNumber(self.block.height.plus(self.office.0.into()).0)
    }

    /// The epoch of that set.
    pub fn incoming(&self) -> Option<Epoch> {
        self.changes_office().then_some(self.office)
    }
}

impl Seal {
    /// Which seal this is.
    pub fn number(&self) -> SealNumber {
        self.statement.number
    }

    /// The block that it makes final.
    pub fn block(&self) -> BlockId {
        self.statement.block
    }

    /// How many signatures it takes to check it.
    pub fn signatures(&self) -> usize {
        self.commit.len() + self.attestations.len()
    }
}

impl OfficeSummary {
    /// `epochs` are those of all the offices, oldest first.
    pub fn of(epochs: impl IntoIterator<Item = Epoch>) -> Self {
        let epochs = Vec::from_iter(epochs);
        let newest = epochs.last().copied().unwrap_or_default();
        let Digest([a, b, c, d, e, f, g, h, ..]) = Digest::of("offices", &epochs);
        Self { newest, count: epochs.len() as u32, digest: [a, b, c, d, e, f, g, h] }
    }
}

impl Office {
    pub(crate) fn seated_by(statement: &Statement, signers: SignerSet) -> Self {
        let Statement { number, block, basalt_height, sitting, .. } = *statement;
        Self { signers, basalt_height, seal: number, block, succeeds: Some(sitting) }
    }

    /// The epoch that the set was elected for.
    pub fn epoch(&self) -> Epoch {
        self.signers.epoch()
    }
}
