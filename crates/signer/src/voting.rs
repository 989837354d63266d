//! A device's proposals and votes. Each is in the record before the caller has it.

use std::sync::Arc;

use chain::{Chain, Relation};
use primitives::StatementId;

use crate::meter::Purpose;
use crate::permit::{Act, Wait};
use crate::sign_state::{SignState, next_decision};
use crate::signer::Signer;
use crate::votes::{Candidate, Lock, Phase, Polka, Proposal, Vote};

/// What a device is asked to vote.
pub enum Choice {
    /// For nothing.
    Nil(Phase),
    /// For a statement that is valid, and that its lock allows.
    Prevote(StatementId),
    /// For a statement with a polka in this round, which becomes its lock.
    Precommit(Arc<Lock>),
}

impl Signer {
    /// What this device has signed for the newest seal that it has voted on.
    pub fn votes(&self) -> Option<SignState> {
        self.lock().state.record.votes.clone()
    }

    /// Signs a proposal for the next seal, unless the device has signed anything at or after that point, or may have and has forgotten it.
    pub fn propose(
        &self,
        chain: &Chain,
        round: u32,
        candidate: Candidate,
        polka: Option<Polka>,
    ) -> Option<Arc<Proposal>> {
        match self.permits(chain, Act::Vote(next_decision(chain).1, round)) {
            Ok(()) | Err(Wait::Handover) => {}
            Err(_) => return None,
        }
        let device = self.keys.device(chain.federation())?;
        self.change_votes(chain, |votes| {
            votes.may_propose(round).then_some(())?;
            let sign = || Proposal::sign(chain.network(), device, round, candidate, polka);
            votes.proposal = Some(Arc::new(self.meter.operate(Purpose::Vote, sign)));
            votes.proposal.clone()
        })
    }

    /// Signs a vote on the next seal, unless the device has signed anything at or after that point.
    ///
    /// The vote is nil if the device is not [permitted](Act::Vote) any other. It is nil too in a [pause](Self::pause), unless the
    /// device had already voted for that statement. Others may be locked on that, and no roll call would succeed until it was decided.
    pub fn vote(&self, chain: &Chain, round: u32, choice: Choice) -> Option<Vote> {
        self.permits(chain, Act::TakePart).ok()?;
        let device = self.keys.device(chain.federation())?;
        let (phase, statement) = match &choice {
            Choice::Nil(phase) => (*phase, None),
            Choice::Prevote(id) => (Phase::Prevote, Some(*id)),
            Choice::Precommit(lock) => (Phase::Precommit, Some(lock.candidate.statement.id())),
        };
        let is_permitted = self.permits(chain, Act::Vote(next_decision(chain).1, round)).is_ok()
            && (!self.is_paused() || statement.is_some_and(|id| self.has_backed(id)));
        let statement = statement.filter(|_| is_permitted);
        let vote = self.change_votes(chain, |votes| {
            votes.may_vote(round, phase).then_some(())?;
            let sign = || Vote::sign(chain.network(), device, (votes.number, round, phase), statement);
            let vote = self.meter.operate(Purpose::Vote, sign);
            match phase {
                Phase::Prevote => votes.prevote = Some(vote),
                Phase::Precommit => votes.precommit = Some(vote),
            }
            if is_permitted && let Choice::Precommit(lock) = choice {
                votes.lock = Some(lock);
            }
            Some(vote)
        })?;
        let state = &mut self.lock().state;
        state.last_backed = vote.statement.or(state.last_backed);
        Some(vote)
    }

    fn has_backed(&self, id: StatementId) -> bool {
        let state = &self.lock().state;
        let is_recorded = |votes: &SignState| {
            votes.votes().any(|vote| vote.statement == Some(id))
                || votes.lock.as_ref().is_some_and(|lock| lock.candidate.statement.id() == id)
        };
        state.last_backed == Some(id) || state.record.votes.as_ref().is_some_and(is_recorded)
    }

    /// Releases a lock on a block that Basalt has ruled out, which would otherwise block every seal for ever. Says whether it did.
    ///
    /// A seal of that block would be a conflict whether or not its number were decided again.
    pub fn release_dead_lock(&self, chain: &Chain) -> bool {
        let is_dead = |lock: &mut Arc<Lock>| {
            chain.relation(lock.candidate.statement.block, chain.sealed()) == Relation::Conflicting
        };
        self.change_votes(chain, |votes| votes.lock.take_if(is_dead)).is_some()
    }

    /// Takes a verified polka as this device's lock, unless it is for another seal than the next or its own is as new. Says whether it did.
    pub(crate) fn adopt_lock(&self, chain: &Chain, lock: &Arc<Lock>) -> bool {
        let (round, statement) = (lock.polka.round, &lock.candidate.statement);
        let adopted = self.change_votes(chain, |votes| {
            let is_newer = votes.lock.as_ref().is_none_or(|own| own.polka.round < round);
            (is_newer && votes.decision() == (statement.sitting, statement.number))
                .then(|| votes.lock = Some(lock.clone()))
        });
        // A locked device is past that round's precommit. Nil is the one vote that needs no check.
        adopted.map(|()| self.vote(chain, round, Choice::Nil(Phase::Precommit))).is_some()
    }

    /// Records what `change` does to the votes on the next seal, unless it returns `None` or the device has voted on a later seal.
    fn change_votes<T>(&self, chain: &Chain, change: impl FnOnce(&mut SignState) -> Option<T>) -> Option<T> {
        let next = next_decision(chain);
        self.bind(|state| {
            let mut votes = state
                .record
                .votes
                .clone()
                .filter(|it| it.decision() >= next)
                .unwrap_or(SignState::blank(next));
            let outcome = (votes.decision() == next).then(|| change(&mut votes))??;
            state.record_mut().votes = Some(votes);
            Some(outcome)
        })
    }
}
