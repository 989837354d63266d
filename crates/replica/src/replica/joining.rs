//! The replica's end of [joining by snapshot](join).

use chain::Chain;
use join::message::Message;
use join::{Join, Node, Progress};
use primitives::{Height, Now, Sender};
use store::SharedStore;

use super::Replica;
use crate::{Action, Misbehaviour, PeerId};

pub(super) struct Joining {
    pub(super) join: Join,
    /// The books' request for their next block, while the join holds up the replay.
    held: Vec<Action>,
}

impl Joining {
    pub(super) fn open(chain: &Chain, store: SharedStore) -> Self {
        Self { join: Join::open(chain, store, Sender(PeerId::own_node().0)), held: Vec::new() }
    }

    /// Keeps the requests for Basalt's blocks back from `actions` while the join holds up the replay, and adds them afterwards.
    pub(super) fn hold_basalt(&mut self, mut actions: Vec<Action>, now: Now) -> Vec<Action> {
        if self.join.holds_replay(now.steady) {
            let is_for_a_block =
                |it: &mut Action| matches!(it, Action::Basalt(books::basalt::Request::Block { .. }));
            self.held.extend(actions.extract_if(.., is_for_a_block));
        } else {
            actions.append(&mut self.held);
        }
        actions
    }
}

impl Replica {
    /// Whether its store holds so little that a snapshot may replace it.
    pub fn may_join(&self) -> bool {
        self.joining.join.may_begin(&self.cx.chain, &self.cx.custody)
    }

    /// If it [may](Self::may_join), has it load a snapshot into the `second` store while it replays. [`Action::EndJoin`] says which came first.
    pub fn join_into(&mut self, second: SharedStore) {
        self.joining.join.begin(&self.cx.chain, &self.cx.custody, second);
    }

    /// How far that has come, while there is reason to expect a snapshot, and afterwards until it has the old blocks.
    pub fn join_progress(&self) -> Option<Progress> {
        self.joining.join.progress(self.stepped_at.steady)
    }

    /// How many connections its join wants besides those to its peers.
    pub fn extra_connections(&self) -> u8 {
        self.joining.join.extra_connections()
    }

    /// The height at which it waits for a block that only an archive may have. It changes whenever such blocks come.
    pub fn awaits_old_block(&self) -> Option<Height> {
        match self.join_progress() {
            Some(Progress::Backfilling { missing }) => self.tracker.is_caught_up().then_some(missing),
            _ => self.have_peers_pruned().then(|| self.cx.chain.tip().height),
        }
    }

    /// Whether it keeps every block, and its peers have said that they do not.
    pub fn holds_the_last_copy(&self) -> bool {
        self.joining.join.holds_the_last_copy()
    }

    /// What this node has asked for counts against no peer's rate limit.
    pub(super) fn handle_join_message(
        &mut self,
        from: PeerId,
        message: Message,
        bytes: &[u8],
        now: Now,
    ) -> Result<(), Misbehaviour> {
        if self.joining.join.awaits(Sender(from.0), message) || self.should_read(from, bytes, now)? {
            self.with_join(now, |join, node| join.handle_message(node, Sender(from.0), message));
        }
        Ok(())
    }

    pub(super) fn with_join<T>(&mut self, now: Now, call: impl FnOnce(&mut Join, Node) -> T) -> T {
        let (is_caught_up, is_signer) = (self.tracker.is_caught_up(), self.presence.is_signer());
        let (chain, custody) = (&self.cx.chain, &self.cx.custody);
        let sealed_at = &|peer: Sender| Some(self.cx.peers.get(&PeerId(peer.0))?.status?.sealed.height);
        let node = Node { chain, custody, is_caught_up, is_signer, sealed_at, now };
        call(&mut self.joining.join, node)
    }

    pub(super) fn step_join(&mut self, now: Now) {
        for action in self.with_join(now, Join::step) {
            let action = match action {
                join::Action::Send { to, bytes, bulk } => {
                    Action::Send { to: vec![PeerId(to.0)], bytes, bulk }
                }
                join::Action::Basalt(asker, query) => Action::JoinBasalt(asker, query),
                join::Action::Work(job) => Action::JoinWork(job),
                join::Action::End(ending) => Action::EndJoin(ending),
                join::Action::Ban(peer) => {
                    self.ban_if(Some(Misbehaviour::Forged), PeerId(peer.0), now);
                    continue;
                }
            };
            self.cx.outbox.push(action);
        }
    }
}
