//! A member's votes to lower the usual rate: the one that its node casts by itself, and its operator's.

use chain::{BlockId, Millis, Now, Objection, RequestError, Slot, Ticket};
use vault::{Epoch, SecretKey};

use crate::Replica;

/// A week has 604,800 slots for each rig. This many draws take about two milliseconds, so counting delays no payout.
const DRAWS_PER_TICK: u64 = 20_000;

/// How often a vote is offered to the pool until a block records it.
const RETRY: Millis = Millis(1_000);

pub(crate) struct SelfVote {
    after_seconds: Option<u64>,
    tickets: Option<OwnTickets>,
    /// The newest closing block that the node has considered, and the election that it then chose to keep.
    decision: Option<(BlockId, Result<Epoch, Objection>)>,
    retry_at: Millis,
}

/// What the lottery gave this node's rigs, at their present hashrates, since elections became void.
struct OwnTickets {
    since: Slot,
    /// The first slot that has not been drawn.
    next: Slot,
    won: Vec<Ticket>,
    has_caught_up: bool,
}

/// Why an operator's vote was not cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoteError {
    /// Try again in a moment.
    #[error("this node is still counting the tickets that its rigs have won")]
    Counting,
    /// Find out why before forcing the vote.
    #[error("{0}")]
    Objection(#[from] Objection),
    /// Forcing the vote does not help.
    #[error("{0}")]
    Refused(#[from] RequestError),
}

impl SelfVote {
    pub(crate) fn new(after_seconds: Option<u64>) -> Self {
        Self { after_seconds, tickets: None, decision: None, retry_at: Millis::ZERO }
    }

    /// Call it when a rig's hashrate changes.
    pub(crate) fn recount(&mut self) {
        self.tickets = None;
    }

    fn own_tickets(&self) -> Option<&[Ticket]> {
        self.tickets.as_ref().filter(|tickets| tickets.has_caught_up).map(|tickets| tickets.won.as_slice())
    }
}

impl Replica {
    /// Votes with each of this node's voters to drop the elections before `keep`. Unless it is forced, the vote must
    /// pass [the same test](chain::Chain::check_own_vote) as the node's own. Voting again is harmless.
    pub fn vote_to_keep(&mut self, keep: Epoch, force: bool) -> Result<(), VoteError> {
        let voters: Vec<_> = self.own_voters().cloned().collect();
        if voters.is_empty() {
            return Err(RequestError::NotAVoter.into());
        }
        if !force {
            self.chain.void_elections().next().ok_or(Objection::NotVoid(keep))?;
            self.chain.check_own_vote(keep, self.self_vote.own_tickets().ok_or(VoteError::Counting)?)?;
        }
        // One key's waiting request must not keep the others from voting.
        let mut outcome = Ok(());
        for voter in &voters {
            if self.chain.vote_of(voter.key()) < Some(keep) {
                let vote = self.chain.sign_vote(voter, keep).ok_or(RequestError::UnknownElection)?;
                outcome = outcome.and(self.submit(vote).map(drop));
            }
        }
        Ok(outcome?)
    }

    /// How long elections must have been void before this node votes by itself. `None` if it never will.
    pub fn self_vote_seconds(&self) -> Option<u64> {
        self.self_vote.after_seconds.filter(|_| self.own_voters().next().is_some())
    }

    /// Why this node did not vote at the last close, although elections had been void for long enough.
    pub fn self_vote_objection(&self) -> Option<Objection> {
        let newest = self.chain.void_elections().next()?.closing;
        self.self_vote.decision.filter(|&(closing, _)| closing == newest)?.1.err()
    }

    /// Call it at every tick.
    pub(crate) fn consider_voting(&mut self, now: Now) {
        let since = self.chain.void_elections().last().map(|first| first.opened);
        let Some(since) = since.filter(|_| self.own_voters().next().is_some()) else {
            self.self_vote.tickets = None;
            return;
        };
        self.draw_own_tickets(since, self.genesis.slot_at(now.wall));
        if self.is_ready()
            && now.steady >= self.self_vote.retry_at
            && let Some(keep) = self.decide()
        {
            self.self_vote.retry_at = now.steady + RETRY;
            // It is refused while another request of that key waits for a block.
            _ = self.vote_to_keep(keep, true);
        }
    }

    /// The test is made once for each close. If it were repeated, later blocks could make up for a week of silencing.
    fn decide(&mut self) -> Option<Epoch> {
        let keep = self.chain.void_for(self.self_vote.after_seconds?)?;
        let newest = self.chain.void_elections().next()?.closing;
        if self.self_vote.decision.is_none_or(|(closing, _)| closing != newest) {
            let verdict = self.chain.check_own_vote(keep, self.self_vote.own_tickets()?);
            self.self_vote.decision = Some((newest, verdict.map(|()| keep)));
        }
        self.self_vote.decision?.1.ok()
    }

    fn draw_own_tickets(&mut self, since: Slot, present: Slot) {
        self.self_vote.tickets.take_if(|tickets| tickets.since != since);
        let fresh = || OwnTickets { since, next: since, won: Vec::new(), has_caught_up: false };
        let (tickets, rigs) = (self.self_vote.tickets.get_or_insert_with(fresh), self.miner.rigs());
        let last = tickets.next.plus(DRAWS_PER_TICK / rigs.len().max(1) as u64).min(present);
        for rig in rigs {
            tickets.won.extend(self.chain.lottery().all_wins(rig.id, rig.throttle, tickets.next..=last));
        }
        (tickets.next, tickets.has_caught_up) = (tickets.next.max(last.next()), last == present);
    }

    fn own_voters(&self) -> impl Iterator<Item = &SecretKey> {
        self.presence.secrets().iter().filter(|secret| self.chain.is_voter(secret.key()))
    }
}
