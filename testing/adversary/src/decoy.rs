//! Making honest producers believe that they are behind, in the hope that they stop mining.
//!
//! One device shows them a seal, with no attestations, of a block that does not exist. The others claim to have that
//! chain, and take the claim back just long enough to answer each download, so that it is never found out.

use std::collections::BTreeMap;

use chain::testing::Kept;
use chain::{SAVED_DEPTH, Seal, Statement};
use primitives::{BlockHash, BlockId, Height, Millis};
use replica::wire::{Batch, Direct, Status, Timestamp};
use replica::{Action, PeerId, SyncState};

use crate::context::AttackContext;
use crate::forgery::{self, Forgery};
use crate::message::Endorsement;

const NOWHERE: BlockId = BlockId { height: Height(1 << 40), hash: BlockHash([0xee; 32]) };
const REPEAT_INTERVAL: Millis = Millis(500);

/// How long before its winning slot a pool is muted.
const LEAD: Millis = Millis(100);

#[derive(Default)]
pub(crate) struct Decoy {
    is_on: bool,
    repeat_at: Millis,
    forgery: Option<Forgery>,
    /// The last true status that was meant for each honest peer.
    statuses: BTreeMap<PeerId, Status>,
    /// The downloads that have yet to be answered.
    fetches: BTreeMap<PeerId, Timestamp>,
}

impl Decoy {
    /// The status that an honest peer is really sent.
    pub(crate) fn censor(&mut self, to: &[PeerId], status: Status) -> Status {
        self.statuses.extend(to.iter().map(|&peer| (peer, status)));
        if self.is_on { claim_to_be_ahead(status) } else { status }
    }

    pub(crate) fn observe_get_blocks(&mut self, from: PeerId, timestamp: Timestamp) {
        self.fetches.insert(from, timestamp);
    }

    pub(crate) fn add(&mut self, endorsement: &Endorsement) {
        self.forgery.iter_mut().for_each(|forgery| forgery.add(endorsement));
    }

    pub(crate) fn step(&mut self, cx: &mut AttackContext) {
        let was_on = std::mem::replace(&mut self.is_on, is_time(cx));
        if self.is_on == was_on && cx.now.steady < self.repeat_at {
            return;
        }
        self.repeat_at = cx.now.steady + REPEAT_INTERVAL;
        self.statuses.retain(|peer, _| cx.node.peers().any(|it| it == *peer));
        for (&peer, &status) in &self.statuses {
            let empty = |echo| Direct::Batch(Batch { echo, blocks: Vec::new(), seals: Vec::new() });
            let messages = [Direct::Status(status)].into_iter().chain(self.fetches.remove(&peer).map(empty));
            for message in messages.chain(self.is_on.then(|| Direct::Status(claim_to_be_ahead(status)))) {
                // All on one stream, so that they arrive in this order.
                cx.outbox.push(Action::Send { to: vec![peer], bytes: message.encode(), bulk: false });
            }
        }
        if self.is_on && cx.is_leader() {
            let is_current = |it: &&Forgery| it.statement.sitting == cx.node.chain.office().epoch();
            let signed = self.forgery.as_ref().filter(is_current).and_then(|forgery| forgery.finish(cx));
            match signed {
                Some((seal, _)) => self.show(cx, seal),
                None => self.forgery = Some(start_forgery(cx)),
            }
        }
    }

    fn show(&self, cx: &mut AttackContext, seal: Seal) {
        cx.outbox.send(self.statuses.keys().copied(), &Direct::Seal(seal));
    }
}

fn start_forgery(cx: &mut AttackContext) -> Forgery {
    let next = forgery::statement(cx, NOWHERE);
    tracing::warn!("hostile: made a decoy seal");
    // No real seal overtakes this number. Only the devices in office are believed, so each office needs a new decoy.
    Forgery::start(cx, Statement { number: next.number.plus(1 << 30), ..next }, &[])
}

/// Members are left in peace early in each epoch, so that they attest the last one's election. For the rest of an odd
/// epoch the decoy is always on. In an even one it is on only when a pool is about to win, which anyone can foresee.
fn is_time(cx: &AttackContext) -> bool {
    let (chain, genesis) = (cx.node.chain, cx.node.chain.genesis());
    let tip = chain.tip().height;
    if tip.0 % genesis.params.epoch_blocks < 2 * SAVED_DEPTH {
        return false;
    }
    let soon = genesis.slot_at(cx.now.wall)..=genesis.slot_at(cx.now.wall + LEAD);
    let mut pools = (0..SAVED_DEPTH)
        .filter_map(|back| chain.header_at(tip.minus(back)).at_hand())
        .map(|header| header.rig);
    chain.open_election().0 % 2 == 1
        || pools.any(|rig| chain.lottery().next_win(rig, chain::Hashrate::MAX, soon.clone()).is_some())
}

/// An honest status, made out to be far ahead.
pub(crate) fn claim_to_be_ahead(status: Status) -> Status {
    let tip = BlockId { height: status.tip.height.plus(1_000), ..NOWHERE };
    Status { tip, seal: status.seal.plus(1_000), sync_state: SyncState::Ready, ..status }
}
