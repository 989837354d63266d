//! Joins the replica of a node that answers clients to that node's signer, as one more peer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use p2p::inbox::{Inbox, Input, Priority};
use p2p::queue_limit::{Capacity, QueueLimit};
use p2p::{Command, StreamKind};
use replica::{Bytes, Event, GossipId, PeerId, Verdict};
use tokio::sync::mpsc;

use super::lock;

/// What one replica may have waiting for the other. More is dropped, as on any link.
const QUEUE: Capacity = Capacity { bytes: 32 << 20, messages: 8_192 };
/// The network numbers its gossip from zero.
const FIRST_OWN_GOSSIP: u64 = 1 << 63;

/// The node's own replica.
pub(crate) struct OwnReplica {
    pub(crate) inbox: Inbox,
    pub(crate) commands: mpsc::Receiver<Vec<Command>>,
}

/// The gossip that awaits the signer's verdict.
pub(super) type Unjudged = Mutex<BTreeMap<GossipId, Bytes>>;

/// The ways between the two replicas, for the life of one link.
pub(super) struct Lanes {
    signer: Lane,
    follower: Lane,
    pub(super) unjudged: Arc<Unjudged>,
}

/// The way to one of the two replicas from the other.
struct Lane {
    inbox: Inbox,
    from: PeerId,
    limit: QueueLimit,
}

impl Lanes {
    /// `id` is the signer's name among peers.
    pub(super) fn open(signer: &Inbox, id: PeerId, follower: &OwnReplica) -> Self {
        let lane = |inbox: &Inbox, from| Lane { inbox: inbox.clone(), from, limit: QueueLimit::new(QUEUE) };
        let (signer, follower) = (lane(signer, PeerId::own_node()), lane(&follower.inbox, id));
        let lanes = Self { signer, follower, unjudged: Arc::default() };
        lanes.introduce();
        lanes
    }

    /// Has each replica meet the other afresh.
    fn introduce(&self) {
        for lane in [&self.signer, &self.follower] {
            [Event::Connected, Event::Neighbour, Event::Listed]
                .into_iter()
                .for_each(|it| lane.tell(it(lane.from)));
        }
    }

    /// Gives the node's replica its share of what the signer says, and returns the network's.
    pub(super) fn route(&self, command: Command) -> Option<Command> {
        let follower = self.signer.from;
        match command {
            Command::Publish(ref bytes) => self.follower.gossip(GossipId(0), bytes.clone()),
            Command::Verdict(id, verdict) => {
                let accepted = lock(&self.unjudged).remove(&id).filter(|_| verdict == Verdict::Accept);
                if id.0 >= FIRST_OWN_GOSSIP {
                    return accepted.map(Command::Publish);
                }
                accepted.into_iter().for_each(|bytes| self.follower.gossip(id, bytes));
            }
            Command::Send { ref to, kind, ref bytes } if to.contains(&follower) => {
                self.follower.direct(kind, bytes.clone());
            }
            Command::Ban(peer, _) if peer == follower.into() => {
                self.introduce();
                return None;
            }
            _ => {}
        }
        Some(command)
    }

    pub(super) async fn hear_follower(
        &self,
        commands: &mut mpsc::Receiver<Vec<Command>>,
    ) -> io::Result<Infallible> {
        let mut next_gossip = FIRST_OWN_GOSSIP;
        loop {
            for command in commands.recv().await.ok_or_else(|| io::Error::other("the node is stopping"))? {
                match command {
                    Command::Publish(bytes) => {
                        self.signer.gossip(GossipId(next_gossip), bytes);
                        next_gossip += 1;
                    }
                    Command::Send { kind, bytes, .. } => self.signer.direct(kind, bytes),
                    Command::Ban(..) => self.introduce(),
                    _ => {}
                }
            }
        }
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.follower.tell(Event::Disconnected(self.follower.from));
    }
}

impl Lane {
    fn tell(&self, event: Event) {
        self.inbox.push(Priority::Urgent, Input::Event(event), None);
    }

    fn gossip(&self, id: GossipId, bytes: Bytes) {
        let priority =
            if replica::is_gossip_of_requests(&bytes) { Priority::Requests } else { Priority::Gossip };
        self.offer(priority, bytes.len(), Event::Gossip { from: self.from, id, bytes });
    }

    fn direct(&self, kind: StreamKind, bytes: Bytes) {
        let priority = match kind {
            _ if replica::is_rebroadcast_of_requests(&bytes) => Priority::Requests,
            StreamKind::Urgent => Priority::Urgent,
            StreamKind::Bulk => Priority::Bulk,
        };
        self.offer(priority, bytes.len(), Event::Direct { from: self.from, bytes });
    }

    fn offer(&self, priority: Priority, length: usize, event: Event) {
        if self.inbox.accepts(priority, Instant::now())
            && let Some(permit) = self.limit.try_acquire(length)
        {
            self.inbox.push(priority, Input::Event(event), Some(permit));
        }
    }
}
