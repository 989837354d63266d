//! Making honest producers believe that they are behind, in the hope that they stop mining.
//!
//! One device shows them a seal, with no attestations, of a block that does not exist. The others claim to have that
//! chain, and take the claim back just long enough to answer each download, so that it is never found out.

use std::collections::BTreeMap;

use chain::{BlockHash, BlockId, Height, Millis, SAVED_DEPTH, Seal, Statement};

use super::Scene;
use super::forgery::{self, Endorsement, Forgery};
use crate::wire::{Batch, Direct, Footing, Stamp, Status};
use crate::{Action, PeerId};

const NOWHERE: BlockId = BlockId { height: Height(1 << 40), hash: BlockHash([0xee; 32]) };
const REPEAT_EVERY: Millis = Millis(500);

/// How long before its winning slot a pool is muted.
const LEAD: Millis = Millis(100);

#[derive(Default)]
pub(super) struct Decoy {
    is_on: bool,
    repeat_at: Millis,
    forgery: Option<Forgery>,
    /// The last true status that was meant for each honest peer.
    statuses: BTreeMap<PeerId, Status>,
    /// The downloads that have yet to be answered.
    fetches: BTreeMap<PeerId, Stamp>,
}

impl Decoy {
    /// The status that an honest peer is really sent.
    pub(super) fn censor(&mut self, to: &[PeerId], status: Status) -> Status {
        self.statuses.extend(to.iter().map(|&peer| (peer, status)));
        if self.is_on { boast(status) } else { status }
    }

    pub(super) fn overhear_fetch(&mut self, from: PeerId, stamp: Stamp) {
        self.fetches.insert(from, stamp);
    }

    pub(super) fn add(&mut self, endorsement: &Endorsement) {
        self.forgery.iter_mut().for_each(|forgery| forgery.add(endorsement));
    }

    pub(super) fn step(&mut self, scene: &mut Scene) {
        let was_on = std::mem::replace(&mut self.is_on, is_time(scene));
        if self.is_on == was_on && scene.now.steady < self.repeat_at {
            return;
        }
        self.repeat_at = scene.now.steady + REPEAT_EVERY;
        self.statuses.retain(|peer, _| scene.node.peers.contains_key(peer));
        for (&peer, &status) in &self.statuses {
            let empty = |echo| Direct::Batch(Batch { echo, blocks: Vec::new(), seals: Vec::new() });
            let messages = [Direct::Status(status)].into_iter().chain(self.fetches.remove(&peer).map(empty));
            for message in messages.chain(self.is_on.then(|| Direct::Status(boast(status)))) {
                // All on one stream, so that they arrive in this order.
                scene.outbox.push(Action::Send { to: vec![peer], bytes: message.encode(), bulk: false });
            }
        }
        if self.is_on && scene.is_ringleader() {
            let signed = self.forgery.as_ref().and_then(|forgery| forgery.finish(scene));
            match signed {
                Some((seal, _)) => self.show(scene, seal),
                None => self.forgery = Some(start_forgery(scene)),
            }
        }
    }

    fn show(&self, scene: &mut Scene, seal: Seal) {
        scene.outbox.send(self.statuses.keys().copied(), &Direct::Seal(seal));
    }
}

fn start_forgery(scene: &mut Scene) -> Forgery {
    let next = forgery::statement(scene, NOWHERE);
    tracing::warn!("hostile: made a decoy seal");
    // No real seal overtakes this number or this epoch, so it is never found to be stale.
    let (number, epoch) = (next.number.plus(1 << 30), vault::Epoch(u32::MAX));
    Forgery::start(scene, Statement { number, sitting: epoch, office: epoch, ..next }, &[])
}

/// Members are left in peace early in each epoch, so that they attest the last one's election. For the rest of an odd
/// epoch the decoy is always on. In an even one it is on only when a pool is about to win, which anyone can foresee.
fn is_time(scene: &Scene) -> bool {
    let (chain, genesis) = (&scene.node.chain, &scene.node.genesis);
    let tip = chain.tip().height;
    if tip.0 % genesis.params.epoch_blocks < 2 * SAVED_DEPTH {
        return false;
    }
    let soon = genesis.slot_at(scene.now.wall)..=genesis.slot_at(scene.now.wall + LEAD);
    let mut pools =
        (0..SAVED_DEPTH).filter_map(|back| chain.header_at(tip.minus(back))).map(|header| header.rig);
    chain.open_election().0 % 2 == 1
        || pools.any(|rig| chain.lottery().next_win(rig, chain::Hashrate::MAX, soon.clone()).is_some())
}

/// An honest status, made out to be far ahead.
pub(super) fn boast(status: Status) -> Status {
    let tip = BlockId { height: status.tip.height.plus(1_000), ..NOWHERE };
    Status { tip, seal: status.seal.plus(1_000), footing: Footing::Firm, ..status }
}
