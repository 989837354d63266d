//! Signs a mutated message again, with every secret of the test network, so that it gets past the signature checks.
//!
//! This attacker holds far more keys than the promises allow for. It may well get a wrong answer, but never a panic.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use chain::testing::{account, device, producer};
use chain::{Attestation, Block, Request, Seal, Statement, precommit_digest};
use primitives::{GenesisHash, Key, SecretKey};
use seal::Message;
use signer::{Candidate, Phase, Polka, Proposal, Vote};

use crate::encode;

static SECRETS: LazyLock<Vec<SecretKey>> =
    LazyLock::new(|| (0..4).flat_map(|index| [account(index), producer(index), device(index)]).collect());

/// The stamp that opens a batch or an announcement.
pub(crate) type Stamp = [u8; 16];

/// Mends whatever follows the message's tag. The tags are the replica's own business, so each shape is tried.
pub(crate) fn message(network: GenesisHash, bytes: &[u8]) -> Vec<u8> {
    let Some((&tag, body)) = bytes.split_first() else { return Vec::new() };
    let mender = Mender(network);
    let mended = try_as(body, |block| mender.block(block))
        .or_else(|| try_as(body, |compact| mender.compact(compact)))
        .or_else(|| try_as(body, |(_, compact): &mut (Stamp, _)| mender.compact(compact)))
        .or_else(|| try_as(body, |seal| mender.seal(seal)))
        .or_else(|| try_as(body, |message| mender.sealing(message)))
        .or_else(|| {
            try_as(body, |(_, lock): &mut (Stamp, signer::Lock)| {
                mender.candidate(&mut lock.candidate, Some(&mut lock.polka))
            })
        })
        .or_else(|| try_as(body, |requests: &mut Vec<_>| mender.requests(requests)))
        .or_else(|| try_as(body, |(_, requests): &mut (Stamp, Vec<_>)| mender.requests(requests)))
        .or_else(|| {
            try_as(body, |(_, blocks, seals): &mut (Stamp, Vec<_>, Vec<_>)| {
                blocks.iter_mut().for_each(|block| mender.block(block));
                seals.iter_mut().for_each(|seal| mender.seal(seal));
            })
        });
    [&[tag], mended.as_deref().unwrap_or(body)].concat()
}

fn try_as<T: BorshDeserialize + BorshSerialize>(body: &[u8], mend: impl FnOnce(&mut T)) -> Option<Vec<u8>> {
    let mut value = borsh::from_slice(body).ok()?;
    mend(&mut value);
    Some(encode(&value))
}

fn secret_of(key: Key) -> &'static SecretKey {
    SECRETS.iter().find(|secret| secret.key() == key).unwrap_or(&SECRETS[0])
}

struct Mender(GenesisHash);

impl Mender {
    fn requests(&self, requests: &mut [Request]) {
        for request in requests {
            *request = request.signed_again(self.0, secret_of(request.account), request.action.clone());
        }
    }

    fn block(&self, Block { header, signature, body }: &mut Block) {
        self.requests(&mut body.requests);
        header.body = body.digest();
        *signature = producer(header.rig.0 as usize).sign(&header.digest(self.0));
    }

    /// Tags stand for requests that are not at hand, so a block that has any must stay as it is.
    fn compact(&self, (rest, tags): &mut (Block, Vec<Option<u64>>)) {
        if tags.iter().all(Option::is_none) {
            self.block(rest);
        }
    }

    fn seal(&self, seal: &mut Seal) {
        self.attestations(&mut seal.attestations);
        let digest = precommit_digest(self.0, seal.number(), seal.round, seal.statement.id());
        for (number, signature) in &mut seal.commit {
            *signature = device(usize::from(*number)).sign(&digest);
        }
    }

    fn attestations(&self, attestations: &mut [Attestation]) {
        for word in attestations {
            *word = Attestation::sign(self.0, secret_of(word.key), word.block, word.after_seal);
        }
    }

    fn sealing(&self, message: &mut Message) {
        match message {
            Message::Attestation(word) => self.attestations(std::slice::from_mut(word)),
            Message::Vote(vote) => {
                let place = (vote.number, vote.round, vote.phase);
                *vote = Vote::sign(self.0, (vote.device, &device(vote.device.into())), place, vote.statement);
            }
            Message::Lock(lock) => {
                let signer::Lock { candidate, polka } = Arc::make_mut(lock);
                self.candidate(candidate, Some(polka));
            }
            Message::Proposal(proposal) => {
                let Proposal { round, mut candidate, mut polka, device: leader, .. } =
                    Proposal::clone(proposal);
                self.candidate(&mut candidate, polka.as_mut());
                *proposal =
                    Proposal::sign(self.0, (leader, &device(leader.into())), round, candidate, polka).into();
            }
        }
    }

    fn candidate(&self, candidate: &mut Candidate, polka: Option<&mut Polka>) {
        self.attestations(&mut candidate.attestations);
        if let Some(polka) = polka {
            self.polka(&candidate.statement, polka);
        }
    }

    fn polka(&self, statement: &Statement, polka: &mut Polka) {
        let (place, id) = ((statement.number, polka.round, Phase::Prevote), Some(statement.id()));
        for (number, signature) in &mut polka.prevotes {
            *signature = Vote::sign(self.0, (*number, &device(usize::from(*number))), place, id).signature;
        }
    }
}
