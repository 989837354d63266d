//! What a replica is told when its node has two processes.

use primitives::Key;

use super::Replica;
use crate::PeerId;

impl Replica {
    /// This process, as its peers see it.
    pub fn id(&self) -> PeerId {
        self.presence.id
    }

    /// From now on it proves its keys for `id`. A separate signer learns that from its node, while it has no peers.
    pub fn speak_as(&mut self, id: PeerId) {
        self.presence.rename(id);
    }

    /// The length of the messages that wait for the next [`flush`](Self::flush). Rate limits do not bound it if a node invents peers.
    pub fn unsent_bytes(&self) -> usize {
        self.cx.outbox.bytes()
    }

    /// Says that its only peer will be its own node's signer. It is then ready whenever it is level with that, and that is ready.
    /// The signer's rigs mine for `targets`.
    pub fn follow_signer(&mut self, targets: Vec<Key>) {
        self.relay.requests.signers_targets = targets;
        self.tracker.follow_signer();
    }
}
