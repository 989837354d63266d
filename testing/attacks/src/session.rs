//! A signing session as a hostile coordinator runs it. It signs for its accomplices, whose keys it has been given, and it sends
//! the second round three times, in the hope that an honest signer will use its nonces twice.

use std::collections::BTreeMap;

use bitcoin::Transaction;
use cosign::protocol::message::{
    Message, NonceRequest, Nonces, PartialSignatures, SessionId, SessionProposal,
};
use cosign::protocol::rounds::Transcript;
use policy::tx::proposal::Proposal;
use policy::tx::spend::Spend;
use primitives::{Digest, Key, SecretKey};
use signer::SecretNonces;
use vault::musig::{AggregateNonce, NonceSource};

pub(crate) struct Session {
    id: SessionId,
    nonces: BTreeMap<Key, Nonces>,
    transcript: Option<Transcript>,
    partials: BTreeMap<Key, PartialSignatures>,
}

impl Session {
    /// The session, and its first message.
    pub(crate) fn start(id: SessionId, spend: &Spend) -> (Self, Message) {
        let (signers, count) = (spend.aggregated_signers(), spend.tx.input.len() as u16);
        let session = Self { id, nonces: BTreeMap::new(), transcript: None, partials: BTreeMap::new() };
        (session, Message::NonceRequest(NonceRequest { session: id, signers, count }))
    }

    pub(crate) fn overhear(&mut self, from: Key, message: &Message) {
        match message {
            Message::Nonces { session, nonces } if *session == self.id && self.transcript.is_none() => {
                self.nonces.insert(from, nonces.clone());
            }
            Message::PartialSignatures { nonces, signatures }
                if self.nonces.get(&from).is_some_and(|given| given.id() == *nonces) =>
            {
                self.partials.entry(from).or_insert_with(|| signatures.clone());
            }
            _ => {}
        }
    }

    /// The messages of the second round, once the honest signers' nonces are in.
    pub(crate) fn propose(
        &mut self,
        spend: &Spend,
        proposal: &Proposal,
        gang: &BTreeMap<Key, SecretKey>,
    ) -> Option<Vec<(Vec<Key>, Message)>> {
        if self.transcript.is_some() {
            return None;
        }
        let signers = spend.aggregated_signers();
        if !signers.iter().all(|key| gang.contains_key(key) || self.nonces.contains_key(key)) {
            return None;
        }
        let (mut source, mut secrets) = (NonceSource::new(Digest::of("gang", &self.id).0), Vec::new());
        for key in signers.iter().filter_map(|key| gang.get(key)) {
            let (secret, public) = SecretNonces::new(&mut source, key, spend.tx.input.len());
            self.nonces.insert(key.key(), public);
            secrets.push(secret);
        }
        let Ok(transcript) = Transcript::new(spend.clone(), self.nonces.clone()) else {
            self.nonces.clear();
            return None;
        };
        let mut messages = Vec::new();
        for (keys, proposal) in transcript.proposals(proposal) {
            for secret in secrets.extract_if(.., |secret| keys.contains(&secret.key())) {
                let key = secret.key();
                self.partials
                    .extend(secret.sign_unapproved(spend, &proposal.sums).map(|partials| (key, partials)));
            }
            let other =
                SessionProposal { sums: proposal.sums.iter().map(swapped).collect(), ..proposal.clone() };
            let all = [proposal.clone(), other, proposal];
            messages.extend(all.map(|it| (keys.clone(), Message::SessionProposal(it))));
        }
        self.transcript = Some(transcript);
        Some(messages)
    }

    pub(crate) fn finish(&mut self) -> Option<Transaction> {
        let transcript = self.transcript.as_ref().filter(|_| self.partials.len() == self.nonces.len())?;
        transcript.combine(&std::mem::take(&mut self.partials)).ok()
    }
}

/// Another valid sum, which gives another challenge.
fn swapped(sum: &AggregateNonce) -> AggregateNonce {
    let mut bytes = sum.0;
    bytes.rotate_left(33);
    AggregateNonce(bytes)
}
