//! This node's rigs, and their votes to lower the usual rate.

use chain::{Hashrate, Objection, Request, RigId};
use primitives::{Epoch, Key};

use super::Replica;
use crate::Rig;
use crate::context::Context;
use crate::mining::VoteError;

impl Replica {
    /// The rigs that this node mines with.
    pub fn rigs(&self) -> &[Rig] {
        self.miner.rigs()
    }

    /// Throttles a rig, points it at another key, or both. Returns false if this node does not run that rig.
    pub fn steer(&mut self, rig: RigId, throttle: Option<Hashrate>, target: Option<Key>) -> bool {
        self.self_vote.recount();
        self.miner.steer(rig, throttle, target)
    }

    /// How long elections must have been void before this node votes by itself. `None` if it never will.
    pub fn self_vote_seconds(&self) -> Option<u64> {
        self.self_vote.after_seconds(&self.cx)
    }

    /// Why this node did not vote at the last close, although elections had been void for long enough.
    pub fn self_vote_objection(&self) -> Option<Objection> {
        self.self_vote.objection(&self.cx.chain)
    }

    /// Votes with each of this node's voters to drop the elections before `keep`. Unless it is forced, the vote must
    /// pass [the same test](chain::Chain::check_own_vote) as the node's own. Voting again is harmless.
    pub fn vote_to_keep(&mut self, keep: Epoch, force: bool) -> Result<(), VoteError> {
        let submit = |cx: &mut Context, vote: Request| {
            self.relay.requests.submit(cx, self.miner.rigs(), vote.check(cx.chain.network())?).map(drop)
        };
        self.self_vote.cast(&mut self.cx, keep, force, submit)
    }
}
