//! How a node with an empty disk joins by snapshot, and how its peers serve it. It trusts genesis and Basalt's headers, and no peer.
//!
//! ```text
//! genesis ─ walk of the baton ─ buried payout ─ Larkspur headers ─ commitment ─ manifest ─ chunks
//! ```
//!
//! The node starts as any other does, and replays from genesis. Beside that, `joiner.rs` fills a second store, which then takes the place of
//! the first. It holds up the replay only while checked bytes keep coming. So a network without a snapshot costs no wait, and no peer can
//! make the node hang. `anchor.rs` finds the payout, `proof.rs` the commitment and `transfer.rs` the chunks, and `backfill.rs` later fetches
//! the old blocks. Every node runs `keeper.rs` and `server.rs` for those who come after it, and `other_copies.rs` notices when it
//! alone has the old blocks.
//!
//! [`Join`] has no clock, socket or thread of its own.

mod anchor;
mod backfill;
pub mod basalt;
mod headers;
mod job;
mod joiner;
mod keeper;
pub mod message;
mod other_copies;
mod pace;
mod progress;
mod proof;
#[cfg(feature = "testing")]
mod samples;
mod server;
mod sources;
mod spread;
mod state;
mod timeouts;
mod trail;
mod transfer;

use std::sync::Arc;

use chain::Chain;
use custody::Custody;
use primitives::{Height, Millis, Now, Sender};
use snapshot::{Commitment, SnapshotError};
use store::SharedStore;

use crate::backfill::Backfill;
pub use crate::backfill::decode as decode_old_blocks;
use crate::basalt::{Asker, Query, Reply};
use crate::job::Outcome;
pub use crate::job::{Done, Job};
use crate::joiner::Joiner;
use crate::keeper::Keeper;
use crate::message::{Answer, Message, Question};
use crate::other_copies::OtherCopies;
pub use crate::progress::Progress;
pub use crate::proof::{Ancestors, SnapshotProof};
#[cfg(feature = "testing")]
pub use crate::samples::write_sample_rows;
use crate::server::Server;
use crate::sources::{Asked, Sources};
pub use crate::trail::{kept_steps, last_kept_step};

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// Send a message.
    Send {
        /// A connected peer.
        to: Sender,
        /// The message.
        bytes: Arc<[u8]>,
        /// It should not hold up the messages that follow it.
        bulk: bool,
    },
    /// Ban a peer that has sent a forgery.
    Ban(Sender),
    /// Ask Basalt.
    Basalt(Asker, Query),
    /// Run this on another thread.
    Work(Job),
    /// The second store is no longer in use.
    End(Ending),
}

/// What has become of a join.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The second store holds this snapshot, and is synced. Put it in the place of the first, and start again.
    Joined(Commitment),
    /// The replay got there first. Delete the second store.
    Replayed,
    /// The snapshot could not be loaded, so the replay goes on. Delete the second store, and [begin](Join::begin) again later.
    Failed(SnapshotError),
}

/// The rest of the node, as joining sees it.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    /// Its chain.
    pub chain: &'a Chain,
    /// Its books.
    pub custody: &'a Custody,
    /// Whether it has caught up with its peers and with Basalt.
    pub is_caught_up: bool,
    /// Whether it is a device or a member.
    pub is_signer: bool,
    /// The height that a peer says it has sealed, once it has said so.
    pub sealed_at: &'a dyn Fn(Sender) -> Option<Height>,
    /// The time.
    pub now: Now,
}

/// Both sides of joining, in one node.
pub struct Join {
    store: SharedStore,
    /// The other process of this node, if it has two. What it is sent crosses no network.
    own_node: Sender,
    keeper: Keeper,
    server: Server,
    sources: Sources,
    joiner: Option<Joiner>,
    backfill: Backfill,
    other_copies: OtherCopies,
    /// Whether the store is marked as one that a snapshot may replace.
    is_marked: bool,
}

impl Join {
    /// For the node whose store this is. It only serves, until it is told to [begin](Self::begin).
    pub fn open(chain: &Chain, store: SharedStore, own_node: Sender) -> Self {
        let (keeper, is_marked) = (Keeper::open(chain.genesis(), store.clone()), state::is_marked(&*store));
        let (server, sources, backfill) =
            (Server::default(), Sources::default(), Backfill::open(chain, store.clone()));
        Self {
            store,
            own_node,
            keeper,
            server,
            sources,
            joiner: None,
            backfill,
            other_copies: OtherCopies::default(),
            is_marked,
        }
    }

    /// Whether the node's store is empty, or was so when a join began and has never caught up.
    pub fn may_begin(&self, chain: &Chain, custody: &Custody) -> bool {
        self.is_marked || state::is_empty(chain, custody)
    }

    /// If it [may](Self::may_begin), begins to fill the `second` store, or goes on from where a killed process left that.
    pub fn begin(&mut self, chain: &Chain, custody: &Custody, second: SharedStore) {
        if self.may_begin(chain, custody) {
            self.is_marked = true;
            state::mark(&*self.store);
            let proof = custody.basalt().proof();
            self.joiner = Some(Joiner::open(chain.genesis().clone(), second, proof, &mut self.sources));
        }
    }

    /// Lets a test see a node that lacks its old blocks.
    #[cfg(feature = "testing")]
    pub fn fetch_no_old_blocks(&mut self) {
        self.backfill.is_busy = true;
    }

    /// A node that prunes goes without those of the blocks below its snapshot that are no higher than `last`.
    pub fn forgo_old_blocks(&mut self, last: Height, chain: &Chain) {
        self.backfill.stop_at(last, chain);
    }

    /// Whether the replay should leave the link and the processors to the join for now.
    pub fn holds_replay(&self, now: Millis) -> bool {
        self.joiner.as_ref().is_some_and(|it| it.holds_replay(now))
    }

    /// `None` unless a join is under way, or has left old blocks to fetch.
    pub fn progress(&self, now: Millis) -> Option<Progress> {
        match &self.joiner {
            Some(joiner) => joiner.progress(now),
            None => self.backfill.wanted.map(|it| Progress::Backfilling { missing: it.height }),
        }
    }

    /// How many connections it wants besides those to its peers, because each is slow. Tell it of them as of peers.
    pub fn extra_connections(&self) -> u8 {
        self.joiner.as_ref().map_or(0, Joiner::extra_connections)
    }

    /// Whether it has old blocks left to fetch.
    pub fn is_backfilling(&self) -> bool {
        self.backfill.wanted.is_some()
    }

    /// Whether this node keeps every block, and its peers have said that they do not.
    pub fn holds_the_last_copy(&self) -> bool {
        self.other_copies.are_missing
    }

    /// A peer has connected. It may be this node's own signer, which is its only peer.
    pub fn connect(&mut self, peer: Sender, is_own_signer: bool) {
        self.sources.connect(peer);
        // The signer asks for the two of them, since they share their settings and are wiped together.
        if !is_own_signer && peer != self.own_node {
            self.other_copies.connect(peer);
        }
        if let Some(joiner) = self.joiner.as_mut().filter(|_| is_own_signer) {
            joiner.expect_offer();
        }
    }

    /// A peer is gone.
    pub fn disconnect(&mut self, peer: Sender) {
        self.server.disconnect(peer);
        self.other_copies.disconnect(peer);
        self.sources.disconnect(peer);
    }

    /// Whether `message` answers a question of this node's. No limit on that peer's rate need then apply to it.
    pub fn awaits(&self, from: Sender, message: Message) -> bool {
        matches!(message, Message::Answer(id, _) if self.sources.awaits(from, id))
    }

    /// Takes a peer's message.
    pub fn handle_message(&mut self, node: Node, from: Sender, message: Message) {
        match message {
            Message::Question(id, body) => {
                let answer = match borsh::from_slice(body) {
                    Ok(Question::Offer)
                        if self.keeper.has_steps() && node.chain.commitments().next().is_some() =>
                    {
                        Answer::Offer
                    }
                    Ok(Question::Offer) | Err(_) => Answer::Lacks,
                    Ok(question) => return self.server.add(from, id, question),
                };
                self.sources.actions.push(Action::Send {
                    to: from,
                    bytes: message::answer(id, &answer),
                    bulk: false,
                });
            }
            Message::Answer(id, body) => {
                if let Some(asked) = self.sources.close(from, id) {
                    self.handle_answer(node, asked, borsh::from_slice(body).ok());
                }
            }
        }
    }

    fn handle_answer(&mut self, node: Node, asked: Asked, answer: Option<Answer>) {
        let (sources, now) = (&mut self.sources, node.now.steady);
        match (asked.question, &mut self.joiner) {
            (Question::Offer, _) => sources.note_offer(asked.peer, answer.as_ref()),
            (Question::Prunes, _) => self.other_copies.handle_answer(asked, answer, node, sources),
            (Question::Blocks(_), _) if self.backfill.wanted.is_none() => {
                self.other_copies.handle_answer(asked, answer, node, sources)
            }
            (Question::Blocks(_), _) => self.backfill.handle_answer(asked, answer, node.chain, sources, now),
            (_, Some(joiner)) => joiner.handle_answer(asked, answer, sources, now),
            (_, None) => {}
        }
    }

    /// Takes the reply to an [`Action::Basalt`].
    pub fn handle_basalt(&mut self, asker: Asker, reply: Reply, now: Now) {
        match (asker, &mut self.joiner) {
            (Asker::Keeper, _) => {
                let query = self.keeper.handle(reply, now.steady);
                self.sources.actions.extend(query.map(|it| Action::Basalt(Asker::Keeper, it)));
            }
            (Asker::Joiner, Some(joiner)) => joiner.handle_basalt(reply, &mut self.sources, now),
            (Asker::Joiner, None) => {}
        }
    }

    /// Takes the result of an [`Action::Work`].
    pub fn handle_done(&mut self, node: Node, Done(outcome): Done) {
        let now = node.now.steady;
        match (outcome, &mut self.joiner) {
            (Outcome::Answered(to, bytes), _) => {
                self.server.finish(if to == self.own_node { 0 } else { bytes.len() }, node.is_signer, now);
                self.sources.actions.push(Action::Send { to, bytes, bulk: true });
            }
            (Outcome::Filled(peer, is_good), _) => {
                self.backfill.note_filled(peer, is_good, node.chain, &mut self.sources, now)
            }
            (outcome, Some(joiner)) => joiner.handle_done(outcome, &mut self.sources, now),
            (_, None) => {}
        }
    }

    /// Does all that the events and the time allow, and returns what to do about it. Call it a few times a second during a join.
    pub fn step(&mut self, node: Node) -> Vec<Action> {
        let now = node.now.steady;
        for asked in self.sources.expire(now) {
            self.handle_answer(node, asked, None);
        }
        self.step_joiner(node);
        if node.is_caught_up {
            self.backfill.step(&mut self.sources, now);
            if self.backfill.wanted.is_none() && !node.chain.prunes() {
                self.other_copies.step(node.chain, &mut self.sources, now);
            }
            if let Some((height, baton)) =
                node.custody.basalt().buried_baton().filter(|_| node.chain.rules().commits_to_snapshots())
            {
                let query = self.keeper.step(height, baton.holder, now);
                self.sources.actions.extend(query.map(|it| Action::Basalt(Asker::Keeper, it)));
            }
        }
        self.sources.actions.extend(self.server.step(node.chain, now).map(Action::Work));
        std::mem::take(&mut self.sources.actions)
    }

    fn step_joiner(&mut self, node: Node) {
        let ending = match self.joiner.as_mut().and_then(|it| it.outcome.take()) {
            // From now on the node may promise things that only its store holds.
            _ if node.is_caught_up => Some(Ending::Replayed),
            Some(Ok(commitment)) => {
                self.joiner = None;
                return self.sources.actions.push(Action::End(Ending::Joined(commitment)));
            }
            Some(Err(error)) => Some(Ending::Failed(error)),
            None => None,
        };
        if let Some(ending) = ending {
            if ending == Ending::Replayed && std::mem::take(&mut self.is_marked) {
                state::unmark(&*self.store);
            }
            if self.joiner.take().is_some() {
                self.sources.forget_questions();
                self.sources.actions.push(Action::End(ending));
            }
        } else if let Some(joiner) = &mut self.joiner {
            self.sources.inquire(node.now.steady);
            joiner.step(&mut self.sources, node.now.steady);
        }
    }

    /// When [`step`](Self::step) is due for the sake of a peer that waits for an answer.
    pub fn next_wake(&self, now: Millis) -> Option<Millis> {
        self.server.next_wake(now)
    }
}
