//! The proposals and votes of Tendermint. Each is signed, so it does not matter who delivers it.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Attestation, MAX_ATTESTATIONS, Statement, precommit_digest};
use primitives::{Digest, GenesisHash, SealNumber, SecretKey, Signature, StatementId, codec};
use vault::{Federation, MAX_DEVICES};

/// Why no honest node would have sent a message. Drop the peer that did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    /// The signer's number is not in the federation.
    #[error("there is no such device")]
    NoSuchDevice,
    /// The signature does not verify.
    #[error("a signature is wrong")]
    Signature,
    /// Not exactly a quorum of distinct prevotes, or not from an earlier round.
    #[error("a polka is malformed")]
    Polka,
}

/// A seal without its commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Candidate {
    /// What the devices vote on.
    pub statement: Statement,
    /// The members' attestations of its block.
    #[borsh(deserialize_with = "codec::bounded::<MAX_ATTESTATIONS, _, _>")]
    pub attestations: Vec<Attestation>,
}

/// The two votes of a round, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// "This statement is valid, and my lock allows it."
    Prevote,
    /// "A quorum prevoted it, and I am now locked on it."
    Precommit,
}

/// One device's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// Which seal is being decided.
    pub number: SealNumber,
    /// Which attempt at it, from 0.
    pub round: u32,
    /// Which of the round's two votes.
    pub phase: Phase,
    /// The id of the statement, or `None` for nil.
    pub statement: Option<StatementId>,
    /// The voter's number in the federation.
    pub device: u8,
    /// By the device key. A precommit's goes into the seal as it is.
    pub signature: Signature,
}

impl Vote {
    /// A vote by `device`, whose key is `secret`, on the network with this genesis hash.
    pub fn sign(
        network: GenesisHash,
        (device, secret): (u8, &SecretKey),
        (number, round, phase): (SealNumber, u32, Phase),
        statement: Option<StatementId>,
    ) -> Self {
        let signature = secret.sign(&vote_digest(network, number, round, phase, statement));
        Self { number, round, phase, statement, device, signature }
    }

    /// Checks its signatures against the devices of `federation`.
    pub fn verify(&self, network: GenesisHash, federation: &Federation) -> Result<(), Forged> {
        let digest = vote_digest(network, self.number, self.round, self.phase, self.statement);
        verify_device(federation, self.device, &digest, &self.signature)
    }
}

fn vote_digest(
    network: GenesisHash,
    number: SealNumber,
    round: u32,
    phase: Phase,
    id: Option<StatementId>,
) -> Digest {
    match (phase, id) {
        (Phase::Precommit, Some(id)) => precommit_digest(network, number, round, id),
        _ => Digest::of("seal/vote", &(network, number, round, phase, id)),
    }
}

/// Tendermint's word for a quorum of prevotes for one statement in one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Polka {
    /// The round of the prevotes.
    pub round: u32,
    /// Exactly a quorum of them, by ascending device.
    #[borsh(deserialize_with = "codec::bounded::<MAX_DEVICES, _, _>")]
    pub prevotes: Vec<(u8, Signature)>,
}

impl Polka {
    fn verify(
        &self,
        statement: &Statement,
        network: GenesisHash,
        federation: &Federation,
    ) -> Result<(), Forged> {
        if self.prevotes.len() != federation.threshold() || !self.prevotes.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Forged::Polka);
        }
        let id = Some(statement.id());
        let digest = vote_digest(network, statement.number, self.round, Phase::Prevote, id);
        self.prevotes
            .iter()
            .try_for_each(|(device, signature)| verify_device(federation, *device, &digest, signature))
    }
}

/// A candidate and its polka: what a device locks on, and the proof that lets the others follow it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    /// What was prevoted.
    pub candidate: Candidate,
    /// By whom, and when.
    pub polka: Polka,
}

impl Lock {
    /// How many signatures it takes to check it.
    pub fn signatures(&self) -> usize {
        self.polka.prevotes.len() + self.candidate.attestations.len()
    }

    /// Checks its signatures against the devices of `federation`.
    pub fn verify(&self, network: GenesisHash, federation: &Federation) -> Result<(), Forged> {
        self.polka.verify(&self.candidate.statement, network, federation)
    }
}

/// A leader's candidate for its round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Which attempt, from 0. The seal's number is in the statement.
    pub round: u32,
    /// What is proposed.
    pub candidate: Candidate,
    /// Present when the candidate comes from an earlier round. Votes are not gossiped, so the proof must come along.
    pub polka: Option<Polka>,
    /// The leader's number in the federation.
    pub device: u8,
    /// By the device key, over all of the above, so that nobody else can spoil the attestations.
    pub signature: Signature,
}

impl Proposal {
    /// A proposal by `device`, whose key is `secret`, on the network with this genesis hash.
    pub fn sign(
        network: GenesisHash,
        (device, secret): (u8, &SecretKey),
        round: u32,
        candidate: Candidate,
        polka: Option<Polka>,
    ) -> Self {
        let unsigned = Self { round, candidate, polka, device, signature: Signature([0; 64]) };
        Self { signature: secret.sign(&unsigned.digest(network)), ..unsigned }
    }

    /// The seal that it is for.
    pub fn number(&self) -> SealNumber {
        self.candidate.statement.number
    }

    /// Checks its signatures against the devices of `federation`.
    pub fn verify(&self, network: GenesisHash, federation: &Federation) -> Result<(), Forged> {
        verify_device(federation, self.device, &self.digest(network), &self.signature)?;
        match &self.polka {
            Some(polka) if polka.round >= self.round => Err(Forged::Polka),
            Some(polka) => polka.verify(&self.candidate.statement, network, federation),
            None => Ok(()),
        }
    }

    fn digest(&self, network: GenesisHash) -> Digest {
        Digest::of("seal/proposal", &(network, self.round, &self.candidate, &self.polka))
    }
}

fn verify_device(
    federation: &Federation,
    device: u8,
    digest: &Digest,
    signature: &Signature,
) -> Result<(), Forged> {
    let key = federation.devices().get(usize::from(device)).ok_or(Forged::NoSuchDevice)?;
    key.verify(digest, signature).then_some(()).ok_or(Forged::Signature)
}
