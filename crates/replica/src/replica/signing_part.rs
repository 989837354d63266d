//! What an operator does to a replica's signer, and what a replica is told when its node has two processes.

use primitives::{Key, Millis, Now};

use super::Replica;
use crate::PeerId;

impl Replica {
    /// See [`Signer::pause`](signer::Signer::pause). [Sync](Self::sync) before telling the operator.
    pub fn pause(&mut self, now: Now) {
        self.cx.keys.signer.pause(&self.cx.chain, now.wall);
    }

    /// Ends the pause, if there is one.
    pub fn unpause(&mut self) {
        self.cx.keys.signer.unpause();
    }

    /// The wall time at which the operator's pause expires, while there is one.
    pub fn paused_until(&self) -> Option<Millis> {
        self.cx.keys.signer.paused_until()
    }

    /// This process, as its peers see it.
    pub fn id(&self) -> PeerId {
        self.presence.id
    }

    /// From now on it proves its keys for `id`. A separate signer learns that from its node, while it has no peers.
    pub fn speak_as(&mut self, id: PeerId) {
        self.presence.rename(id);
    }

    /// Says that its only peer will be its own node's signer. It is then ready whenever it is level with that, and that is ready.
    /// The signer's rigs mine for `targets`.
    pub fn follow_signer(&mut self, targets: Vec<Key>) {
        self.relay.requests.signers_targets = targets;
        self.tracker.follow_signer();
    }
}
