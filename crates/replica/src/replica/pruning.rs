//! When a node deletes old blocks. The store does the work, on a thread of its own.

use primitives::Height;

use super::Replica;
use crate::PeerId;
use crate::context::Context;

/// The state of a node that prunes.
pub(super) struct Pruning {
    depth: u32,
    /// The sealed block at the last look.
    looked_at: Height,
    /// The newest block that this process has had deleted. After a kill the next one asks again.
    asked_for: Option<Height>,
}

impl Replica {
    /// From now on it keeps only what lies above the newest snapshot with `depth` Basalt blocks on top, and fetches no older block.
    pub fn prune(&mut self, depth: u32) {
        self.cx.chain.allow_pruning();
        self.cx.custody.keep_checkpoints(depth);
        self.joining.join.forgo_old_blocks(Height::MAX, &self.cx.chain);
        self.pruning = Some(Pruning { depth, looked_at: Height::ZERO, asked_for: None });
    }

    pub(super) fn step_pruning(&mut self) {
        let Context { chain, custody, peers, .. } = &mut self.cx;
        if !self.tracker.is_caught_up() {
            return;
        }
        custody.note_caught_up();
        let Some(pruning) = &mut self.pruning else { return };
        // A node with a separate signer has no other peer to get blocks from. One that has sealed none will join by snapshot.
        let own_node = peers.get(&PeerId::own_node()).map(|it| it.status.as_ref().map(|it| it.sealed.height));
        // The store may still be deleting what this process has given up, and would leave holes among the fetched blocks.
        let left_at = own_node.flatten().filter(|&it| it > Height::ZERO && pruning.asked_for.is_none());
        self.joining.join.forgo_old_blocks(left_at.unwrap_or(Height::MAX), chain);
        let (sealed, epoch) = (chain.sealed().height, chain.genesis().params.epoch_blocks);
        // The first half of an epoch has the snapshot and the recycle.
        let is_quiet = pruning.asked_for.is_none() || sealed.0 % epoch >= epoch / 2;
        if !is_quiet || std::mem::replace(&mut pruning.looked_at, sealed) == sealed {
            return;
        }
        let Some(horizon) = custody.horizon(chain, pruning.depth) else { return };
        let height = horizon.header.height;
        let is_needed = own_node.is_some_and(|sealed| sealed < Some(height));
        if Some(height) > pruning.asked_for && !is_needed {
            tracing::info!(%height, "deleting the blocks up to this one");
            pruning.asked_for = Some(height);
            self.store.prune(custody.give_up(chain, horizon));
        }
    }
}
