//! Malachite's Tendermint driver for one seal number, behind an interface in our own types.
//!
//! The engine counts the votes, holds the lock, and says what to vote and when a statement is decided: all
//! that safety rests on. It is told when a round starts, who leads it and when a timeout expires, and Tendermint
//! is safe whatever those answers are.

mod context;

use std::collections::VecDeque;

use malachite_driver::{Driver, Input, Output, ThresholdParams};
use malachite_types::{
    NilOrVal, PolkaCertificate, PolkaSignature, Round, SignedMessage, ThresholdParam, Timeout, Validity,
    VoteType,
};
use primitives::{SealNumber, Signature, StatementId};
use signer::{Phase, Polka, Vote};

use self::context::{Context, Device, Devices, Number, Value};
use crate::bft::validators::Validators;
pub(crate) use malachite_driver::Step;

/// What the engine asks for.
pub(crate) enum Effect {
    /// Sign and send this vote, for a statement or for nil.
    Vote { round: u32, phase: Phase, statement: Option<StatementId> },
    /// A quorum precommitted this statement in this round.
    Decide { round: u32, statement: StatementId },
}

pub(crate) struct Engine {
    driver: Driver<Context>,
    effects: VecDeque<Effect>,
}

impl Engine {
    /// An engine that has received nothing, in the first step of `round`.
    pub(crate) fn new(validators: &Validators, number: SealNumber, round: u32, leader: u8) -> Self {
        // Malachite's thresholds are strict: more than (m - 1) / n of n votes is exactly m.
        let at_least = |count: usize| ThresholdParam::new(count as u64 - 1, validators.len() as u64);
        let thresholds =
            ThresholdParams { quorum: at_least(validators.quorum()), honest: at_least(validators.veto()) };
        let devices = Devices(validators.devices().map(Device).collect());
        let driver = Driver::new(Context, Number(number.0), devices, Device(validators.me()), thresholds);
        let mut engine = Self { driver, effects: VecDeque::new() };
        engine.feed(Input::NewRound(Number(number.0), round.into(), Device(leader)));
        engine
    }

    pub(crate) fn round(&self) -> u32 {
        debug_assert!(self.driver.round().is_defined(), "`new` starts a round");
        self.driver.round().as_u32().unwrap_or(0)
    }

    pub(crate) fn step(&self) -> Step {
        self.driver.step()
    }

    pub(crate) fn next_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Leaves the current round for a later one, keeping the lock and the votes of the round before it.
    pub(crate) fn enter(&mut self, round: u32, leader: u8) {
        self.feed(Input::TimeoutElapsed(Timeout::precommit(self.driver.round())));
        self.driver.prune_votes_and_certificates(round.saturating_sub(1).into());
        self.feed(Input::NewRound(self.driver.height(), round.into(), Device(leader)));
    }

    /// Stops waiting to cast the vote of `phase`, which makes it nil unless it has been cast.
    pub(crate) fn give_up(&mut self, phase: Phase) {
        let round = self.driver.round();
        self.feed(Input::TimeoutElapsed(match phase {
            Phase::Prevote => Timeout::propose(round),
            Phase::Precommit => Timeout::prevote(round),
        }));
    }

    /// `leader` must be the one that leads `round`, and `polka_round` must lie before it: the driver asserts both.
    pub(crate) fn add_proposal(
        &mut self,
        round: u32,
        leader: u8,
        statement: StatementId,
        polka_round: Option<u32>,
    ) {
        let proposal = context::Proposal {
            number: self.driver.height(),
            round: round.into(),
            value: Value(statement),
            polka_round: polka_round.into(),
            leader: Device(leader),
        };
        // The driver keeps a proposal's signature only as evidence, which we never ask it for.
        self.feed(Input::Proposal(SignedMessage::new(proposal, Signature([0; 64])), Validity::Valid));
    }

    /// The polka must not be from a round that the engine has yet to enter.
    pub(crate) fn add_polka(&mut self, statement: StatementId, polka: &Polka) {
        let signatures =
            polka.prevotes.iter().map(|&(device, signature)| PolkaSignature::new(Device(device), signature));
        self.feed(Input::PolkaCertificate(PolkaCertificate {
            height: self.driver.height(),
            round: polka.round.into(),
            value_id: statement,
            polka_signatures: signatures.collect(),
        }));
    }

    /// The vote must not be from a round that the engine has yet to enter.
    pub(crate) fn add_vote(&mut self, vote: &Vote) {
        let message = context::Vote {
            kind: vote_type(vote.phase),
            number: self.driver.height(),
            round: vote.round.into(),
            value: vote.statement.map_or(NilOrVal::Nil, NilOrVal::Val),
            device: Device(vote.device),
        };
        self.feed(Input::Vote(SignedMessage::new(message, vote.signature)));
    }

    /// The votes counted in `round` and `phase` for `statement`, or for nil, by ascending device.
    pub(crate) fn votes(
        &self,
        round: u32,
        phase: Phase,
        statement: Option<StatementId>,
    ) -> Vec<(u8, Signature)> {
        let value = statement.map_or(NilOrVal::Nil, NilOrVal::Val);
        let counted =
            self.driver.votes().per_round(round.into()).into_iter().flat_map(|r| r.received_votes());
        let matching = counted.filter(|vote| vote.kind == vote_type(phase) && vote.value == value);
        let mut votes: Vec<_> = matching.map(|vote| (vote.device.0, vote.signature)).collect();
        votes.sort_unstable();
        votes
    }

    /// The newest statement that the engine saw both proposed and prevoted by a quorum, and in which round.
    pub(crate) fn valid(&self) -> Option<(u32, StatementId)> {
        let valid = self.driver.valid_value()?;
        Some((valid.round.as_u32()?, valid.value.0))
    }

    fn feed(&mut self, input: Input<Context>) {
        match self.driver.process(input) {
            Ok(outputs) => self.effects.extend(outputs.into_iter().filter_map(effect)),
            Err(error) => tracing::error!(%error, "the BFT engine refused an input"),
        }
    }
}

fn effect(output: Output<Context>) -> Option<Effect> {
    match output {
        Output::Vote(context::Vote { kind, round: Round::Some(round), value, .. }) => {
            let phase = if kind == VoteType::Prevote { Phase::Prevote } else { Phase::Precommit };
            let statement = if let NilOrVal::Val(id) = value { Some(id) } else { None };
            Some(Effect::Vote { round, phase, statement })
        }
        Output::Decide(_, proposal) => {
            Some(Effect::Decide { round: proposal.round.as_u32()?, statement: proposal.value.0 })
        }
        // The pacemaker runs the timers and the voter makes the proposals, because an idle network must have neither.
        _ => None,
    }
}

fn vote_type(phase: Phase) -> VoteType {
    match phase {
        Phase::Prevote => VoteType::Prevote,
        Phase::Precommit => VoteType::Precommit,
    }
}
