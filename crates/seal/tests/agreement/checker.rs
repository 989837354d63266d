//! Checks every message that an honest device sends, and knows nothing of how they work.

use std::collections::{BTreeMap, BTreeSet};

use chain::Seal;
use primitives::{SealNumber, StatementId};
use seal::Message;
use signer::{Phase, Vote};

#[derive(Default)]
pub(crate) struct SafetyChecker {
    /// How many honest prevotes could make a polka, with every hostile device's help.
    pub(crate) honest_in_a_polka: usize,
    pub(crate) seals: BTreeMap<SealNumber, Seal>,
    votes: BTreeMap<(SealNumber, u8, u32, Phase), Option<StatementId>>,
    prevoters: BTreeMap<(SealNumber, u32, StatementId), BTreeSet<u8>>,
    proposals: BTreeMap<(SealNumber, u32), StatementId>,
}

impl SafetyChecker {
    pub(crate) fn decided(&mut self, seal: &Seal) {
        let first = self.seals.entry(seal.number()).or_insert_with(|| seal.clone());
        assert_eq!(first.statement, seal.statement, "one number was decided twice");
    }

    pub(crate) fn honest_device_sent(&mut self, message: &Message) {
        match message {
            Message::Vote(vote) => self.voted(vote),
            Message::Proposal(proposal) => {
                let statement = &proposal.candidate.statement;
                let first =
                    self.proposals.entry((statement.number, proposal.round)).or_insert(statement.id());
                assert_eq!(*first, statement.id(), "device {} made two proposals", proposal.device);
            }
            Message::Attestation(_) | Message::Lock(_) => {}
        }
    }

    fn voted(&mut self, vote: &Vote) {
        let Vote { number, round, phase, statement, device, .. } = *vote;
        let first = self.votes.entry((number, device, round, phase)).or_insert(statement);
        assert_eq!(*first, statement, "device {device} voted twice");
        let Some(id) = statement else { return };
        if phase == Phase::Precommit {
            return assert!(self.may_have_polka(number, round, id), "{vote:?} has no polka");
        }
        self.prevoters.entry((number, round, id)).or_default().insert(device);
        let precommit_in =
            |earlier| Some((earlier, (*self.votes.get(&(number, device, earlier, Phase::Precommit))?)?));
        if let Some((locked_in, locked)) = (0..round).rev().find_map(precommit_in) {
            let released = (locked_in..round).any(|between| self.may_have_polka(number, between, id));
            assert!(locked == id || released, "{vote:?} breaks a lock from round {locked_in}");
        }
    }

    fn may_have_polka(&self, number: SealNumber, round: u32, id: StatementId) -> bool {
        self.prevoters.get(&(number, round, id)).map_or(0, BTreeSet::len) >= self.honest_in_a_polka
    }
}
