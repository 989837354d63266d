//! Feeding the attester, the voter and custody, and carrying what they say.

use std::collections::VecDeque;

use chain::{BlockId, Now};
use vault::Key;

use crate::seating::Derived;
use crate::wire::Direct;
use crate::{Action, Offence, PeerId, Replica};

impl Replica {
    /// A member tells every device what it has at depth 12.
    ///
    /// It does so only if the baton is at the address of an office that it knows. Otherwise it may be following seals by
    /// retired keys, and its word would put the real committee in office on top of their forgery.
    pub(crate) fn attest(&mut self, now: Now) {
        if self.is_ready()
            && self.presence.is_signer()
            && self.voter.is_none()
            && self.custody.home().is_some()
        {
            for attestation in self.attester.attest(&self.chain, now) {
                self.outbox.send(self.devices(), &Direct::Sealing(seal::Message::Attestation(attestation)));
            }
        }
    }

    pub(crate) fn on_sealing(&mut self, from: PeerId, message: seal::Message) -> Result<(), Offence> {
        let Some(voter) = &mut self.voter else { return Ok(()) };
        let (named, signatures) = (named_block(&message), carried_signatures(&message));
        voter.receive(message, &self.chain).map_err(|_| Offence::Forged)?;
        self.charge(from, signatures);
        if let Some(block) = named {
            self.want(from, block);
        }
        Ok(())
    }

    /// A device steps its voter for as long as that decides seals.
    pub(crate) fn vote(&mut self, now: Now) {
        if self.voter.is_none() {
            return;
        }
        loop {
            let (before, must_agree) = (self.chain.last_seal_number(), self.custody.must_agree(&self.chain));
            let derived = Derived {
                own: self.custody.derived_up_to(&self.chain),
                presence: &self.presence,
                peers: &self.peers,
            };
            let world = seal::World {
                is_derived: &|elected| derived.by_quorums(&self.chain, elected),
                chain: &self.chain,
                now,
                ready: self.is_ready(),
                must_agree: &must_agree,
                basalt_height: self.custody.basalt_height().unwrap_or_default(),
            };
            for action in self.voter.as_mut().map(|voter| voter.step(&world)).unwrap_or_default() {
                match action {
                    seal::Action::Broadcast(message) => {
                        self.outbox.hold_for_sync();
                        self.outbox.send(self.devices(), &Direct::Sealing(message));
                    }
                    seal::Action::Decided(seal) => self.adopt_decision(seal, now),
                }
            }
            if self.chain.last_seal_number() == before {
                return;
            }
        }
    }

    /// Presence may still be on its way, so a message from a key that is not proved is lost, not an offence.
    pub(crate) fn on_cosign(&mut self, peer: PeerId, from: Key, message: cosign::Message, now: Now) {
        // A member hears only devices: even a refusal would tell a stranger which seat it holds.
        let is_heard = self.is_device() || self.genesis.federation.index_of(&from).is_some();
        if is_heard && self.peers.get(&peer).is_some_and(|peer| peer.holds(&from)) {
            self.tell_custody(cosign::Event::Message { from, message }, now);
        }
    }

    pub(crate) fn tell_custody(&mut self, event: cosign::Event, now: Now) {
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            let world = cosign::World {
                chain: &self.chain,
                now,
                ready: self.is_ready(),
                lock: self.lock(),
                live: self.presence.live(),
            };
            for action in self.custody.handle(event, &world) {
                match action {
                    cosign::Action::Sync => self.outbox.hold_for_sync(),
                    cosign::Action::Basalt(request) => self.outbox.push(Action::Basalt(request)),
                    cosign::Action::Work(job) => self.outbox.push(Action::Work(job)),
                    cosign::Action::Send { from, to, message } => {
                        if to.iter().any(|key| self.presence.owns(key)) {
                            events.push_back(cosign::Event::Message { from, message: message.clone() });
                        }
                        self.send_cosign(from, &to, message);
                    }
                }
            }
        }
    }

    fn send_cosign(&mut self, from: Key, to: &[Key], message: cosign::Message) {
        let peers = self.peers_where(|_, peer| to.iter().any(|key| peer.holds(key)));
        // A signer that lacked the seal under a proposal would answer "not yet", and cost a round trip.
        if self.presence.device.is_some() {
            self.push_seal(&peers);
        }
        self.outbox.send(peers, &Direct::Cosign { from, message });
    }
}

/// Those besides the sender's own. Anyone can replay them.
fn carried_signatures(message: &seal::Message) -> usize {
    match message {
        seal::Message::Proposal(proposal) => {
            proposal.candidate.attestations.len() + proposal.polka.as_ref().map_or(0, |it| it.prevotes.len())
        }
        seal::Message::Lock(lock) => lock.signatures(),
        seal::Message::Attestation(_) | seal::Message::Vote(_) => 0,
    }
}

fn named_block(message: &seal::Message) -> Option<BlockId> {
    match message {
        seal::Message::Attestation(attestation) => Some(attestation.block),
        seal::Message::Proposal(proposal) => Some(proposal.candidate.statement.block),
        seal::Message::Lock(lock) => Some(lock.candidate.statement.block),
        seal::Message::Vote(_) => None,
    }
}
