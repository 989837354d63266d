//! A member's votes to lower the usual rate: the one that its node casts by itself, and its operator's.

use chain::{Chain, Objection, Request, RequestError, Ticket};
use primitives::{BlockId, Epoch, Key, Millis, Now, Slot};

use crate::Rig;
use crate::context::Context;
use crate::sync::SyncTracker;
use crate::timeouts::SELF_VOTE_RETRY_INTERVAL;

/// A week has 604,800 slots for each rig. This many draws take about two milliseconds, so counting delays no payout.
const DRAWS_PER_TICK: u64 = 20_000;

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
    /// Whether the node has any rigs. A pool's signer usually has none.
    has_rigs: bool,
}

/// Why an operator's vote was not cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoteError {
    /// Try again in a moment.
    #[error("this node is still counting the blocks that its rigs have won")]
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

    /// Whether this node should vote to `keep` that election, once it has drawn its tickets.
    fn check(&self, cx: &Context, keep: Epoch) -> Option<Result<(), Objection>> {
        let tickets = self.tickets.as_ref().filter(|tickets| tickets.has_caught_up)?;
        Some(if tickets.has_rigs {
            cx.chain.check_own_vote(keep, &tickets.won)
        } else {
            cx.chain.check_vote_without_rigs(keep, &own_voters(cx).collect())
        })
    }

    /// Signs a vote with each of this node's voters, and passes it to `submit`. Unless it is forced, the vote must
    /// first pass [`Chain::check_own_vote`].
    pub(crate) fn cast(
        &self,
        cx: &mut Context,
        keep: Epoch,
        force: bool,
        mut submit: impl FnMut(&mut Context, Request) -> Result<(), RequestError>,
    ) -> Result<(), VoteError> {
        let voters: Vec<_> = own_voters(cx).collect();
        if voters.is_empty() {
            return Err(RequestError::NotAVoter.into());
        }
        if !force {
            cx.chain.void_elections().next().ok_or(Objection::NotVoid(keep))?;
            self.check(cx, keep).ok_or(VoteError::Counting)??;
        }
        // One key's waiting request must not keep the others from voting.
        let mut outcome = Ok(());
        for voter in voters {
            if cx.chain.vote_of(voter) < Some(keep) {
                let vote = cx
                    .keys
                    .signer
                    .vote_to_keep(&cx.chain, voter, keep)
                    .ok_or(RequestError::UnknownElection)?;
                outcome = outcome.and(submit(cx, vote));
            }
        }
        Ok(outcome?)
    }

    /// How long elections must have been void before this node votes by itself. `None` if it never will.
    pub(crate) fn after_seconds(&self, cx: &Context) -> Option<u64> {
        self.after_seconds.filter(|_| own_voters(cx).next().is_some())
    }

    /// Why this node did not vote at the last close, although elections had been void for long enough.
    pub(crate) fn objection(&self, chain: &Chain) -> Option<Objection> {
        let newest = chain.void_elections().next()?.closing;
        self.decision.filter(|&(closing, _)| closing == newest)?.1.err()
    }

    /// Returns the election to vote for now, if there is one. Call it at every tick, with the time that the rigs mine by.
    ///
    /// While the chain's time lags, the wall clock would count tickets that nobody has played yet as missing blocks.
    pub(crate) fn tick(
        &mut self,
        cx: &Context,
        rigs: &[Rig],
        tracker: &SyncTracker,
        now: Now,
    ) -> Option<Epoch> {
        let since = cx.chain.void_elections().last().map(|first| first.opened);
        let Some(since) = since.filter(|_| own_voters(cx).next().is_some()) else {
            self.tickets = None;
            return None;
        };
        self.draw_own_tickets(cx, rigs, since, cx.genesis.slot_at(now.wall));
        if !tracker.is_ready(cx) || now.steady < self.retry_at {
            return None;
        }
        let keep = self.decide(cx)?;
        self.retry_at = now.steady + SELF_VOTE_RETRY_INTERVAL;
        Some(keep)
    }

    /// The test is made once for each close. If it were repeated, later blocks could make up for a week of silencing.
    fn decide(&mut self, cx: &Context) -> Option<Epoch> {
        let keep = cx.chain.void_for(self.after_seconds?)?;
        let newest = cx.chain.void_elections().next()?.closing;
        if self.decision.is_none_or(|(closing, _)| closing != newest) {
            let verdict = self.check(cx, keep)?;
            self.decision = Some((newest, verdict.map(|()| keep)));
        }
        self.decision?.1.ok()
    }

    fn draw_own_tickets(&mut self, cx: &Context, rigs: &[Rig], since: Slot, present: Slot) {
        self.tickets.take_if(|tickets| tickets.since != since);
        let fresh = || OwnTickets {
            since,
            next: since,
            won: Vec::new(),
            has_caught_up: false,
            has_rigs: !rigs.is_empty(),
        };
        let tickets = self.tickets.get_or_insert_with(fresh);
        let last = tickets.next.plus(DRAWS_PER_TICK / rigs.len().max(1) as u64).min(present);
        for rig in rigs {
            tickets.won.extend(cx.chain.lottery().all_wins(rig.id, rig.throttle, tickets.next..=last));
        }
        (tickets.next, tickets.has_caught_up) = (tickets.next.max(last.next()), last == present);
    }
}

fn own_voters(cx: &Context) -> impl Iterator<Item = Key> {
    cx.keys.signer.keys().filter(|&key| cx.chain.is_voter(key))
}
