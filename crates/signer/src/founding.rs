//! A founding mark says that a key has never signed. A snapshot of the machine's memory can bring a mark back, and the key's own
//! vote is then the proof that it is false. Nobody else can make that proof, so it never holds up a true founding.

use chain::Chain;

use crate::sign_state::SignState;
use crate::signer::Signer;
use crate::stage::{Past, Stage};
use crate::votes::Vote;

impl Signer {
    /// Takes a vote that a peer has sent. A founder is cold from then on, if that is a vote of its own which it has forgotten.
    pub fn hear_vote(&self, chain: &Chain, vote: &Vote) {
        if chain.last_seal().is_some() || self.seat_in(chain.federation()) != Some(vote.device) {
            return;
        }
        self.bind(|state| {
            if state.past == Past::Blank
                && state.record.votes.as_ref().is_none_or(|votes| lacks(votes, vote))
                && vote.verify(chain.network(), chain.federation()).is_ok()
            {
                tracing::warn!(
                    "this device has voted before, so its founding mark is from a snapshot of its memory"
                );
                (state.past, state.stage) = (Past::Disproved, Stage::Cold);
                state.record_mut().identity = None;
                state.forget_members();
            }
        });
    }
}

fn lacks(votes: &SignState, vote: &Vote) -> bool {
    let conflicts =
        |it: Vote| (it.round, it.phase) == (vote.round, vote.phase) && it.statement != vote.statement;
    votes.may_vote(vote.round, vote.phase) || votes.votes().any(conflicts)
}
