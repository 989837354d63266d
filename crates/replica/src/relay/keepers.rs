//! Having a peer keep the watch of an address before a client gets that address, so that it outlasts this node's disk.
//!
//! One batch is out at a time. It goes to two peers, and to two more whenever none has answered. The peers do not wait for their disks,
//! which would hold up a device's votes, so the address is lost only if this disk and both their machines fail within seconds.

use std::collections::BTreeSet;

use chain::Watch;
use primitives::{Digest, Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::KEEPER_PATIENCE;
use crate::wire::{Direct, MAX_KEPT_WATCHES};

const KEEPERS: usize = 2;

#[derive(Default)]
pub(crate) struct Keepers {
    /// What no peer has confirmed yet.
    unkept: BTreeSet<Watch>,
    out: Option<Batch>,
    /// How many peers have been passed over for their silence.
    passed_over: usize,
    /// What a separate signer's own node has sent last. The two share a machine, so the signer answers only once a peer has.
    of_own_node: Vec<Watch>,
    /// Whether an answer waits to leave. The rows must reach the operating system first, or a kill would lose them.
    pub(crate) needs_write: bool,
}

struct Batch {
    watches: Vec<Watch>,
    asked: BTreeSet<PeerId>,
    again_at: Millis,
}

fn digest(watches: &[Watch]) -> Digest {
    Digest::of("kept watches", &watches)
}

impl Keepers {
    pub(crate) fn add(&mut self, watch: Watch) {
        self.unkept.insert(watch);
    }

    pub(crate) fn have_all(&self, watches: &[Watch]) -> bool {
        !watches.iter().any(|it| self.unkept.contains(it))
    }

    pub(crate) fn handle_watches(&mut self, cx: &mut Context, from: PeerId, watches: Vec<Watch>, now: Now) {
        if from == PeerId::own_node() {
            self.unkept.extend(&watches);
            self.of_own_node = watches;
        } else if let Some(peer) =
            cx.peers.get_mut(&from).filter(|it| it.rate_limit.has_room_for_download(now.steady))
        {
            peer.rate_limit.charge(watches.len(), now.steady);
            if cx.custody.keep_watches(&cx.chain, peer.is_known(), &watches) {
                self.needs_write = true;
                cx.outbox.send([from], &Direct::KeptWatches(digest(&watches)));
            }
        }
    }

    pub(crate) fn handle_answer(&mut self, cx: &Context, from: PeerId, kept: Digest) {
        let Some(batch) = &self.out else { return };
        if batch.asked.contains(&from) && digest(&batch.watches) == kept {
            batch.watches.iter().for_each(|it| _ = self.unkept.remove(it));
            self.out = None;
            // A stranger may lie, so it gets only what the known peers have left unanswered.
            if !cx.peers.get(&from).is_some_and(|it| it.is_known()) {
                self.passed_over = 0;
            }
        }
    }

    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        if !self.unkept.is_empty() && self.out.as_ref().is_none_or(|it| now.steady >= it.again_at) {
            self.ask(cx, now);
        }
        if !self.of_own_node.is_empty() && self.have_all(&self.of_own_node) {
            let kept = digest(&std::mem::take(&mut self.of_own_node));
            cx.outbox.send([PeerId::own_node()], &Direct::KeptWatches(kept));
        }
    }

    fn ask(&mut self, cx: &mut Context, now: Now) {
        let own_node = PeerId::own_node();
        let mut peers = Vec::from_iter(cx.peers.iter().filter(|&(&id, _)| id != own_node));
        // Such a network may have no second machine.
        if peers.is_empty() && cx.chain.federation().devices().len() == 1 {
            (self.unkept, self.out) = Default::default();
            return;
        }
        peers.sort_by_cached_key(|&(id, peer)| (!peer.is_known(), Digest::of("keeper", &(cx.run, id)).0));
        self.passed_over += if self.out.is_some() { KEEPERS } else { 0 };
        let turn = peers.iter().cycle().skip(self.passed_over % peers.len().max(1));
        let to = BTreeSet::from_iter(turn.take(KEEPERS).map(|&(&id, _)| id));
        let watches = || self.unkept.iter().take(MAX_KEPT_WATCHES).copied().collect();
        let (watches, mut asked) =
            self.out.take().map_or_else(|| (watches(), BTreeSet::new()), |it| (it.watches, it.asked));
        asked.extend(&to);
        cx.outbox.send(to, &Direct::KeepWatches(watches.clone()));
        self.out = Some(Batch { watches, asked, again_at: now.steady + KEEPER_PATIENCE });
    }
}
