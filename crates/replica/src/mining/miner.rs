//! When this node's rigs win, and the blocks that they make.
//!
//! Tickets are drawn a little ahead, so that the driver can sleep until the very moment of the next win.

use std::collections::BTreeSet;
use std::sync::Arc;

use chain::{Genesis, Hashrate, Lottery, RigId, Ticket};
use primitives::{Key, Millis, Now, Slot};

use crate::context::Context;
use crate::signing::youth_watch;
use crate::timeouts::{MINING_LOOK_AHEAD, TICKET_MAX_AGE};
use crate::{Report, Rig};

/// The node's rigs, and their wins in the near future. All times here are wall times.
pub(crate) struct Miner {
    genesis: Arc<Genesis>,
    lottery: Lottery,
    rigs: Vec<Rig>,
    wins: BTreeSet<Ticket>,
    /// Every ticket up to this slot has been drawn.
    drawn: Slot,
    /// The slot of the last call to [`due`](Self::due).
    present: Slot,
}

impl Miner {
    pub(crate) fn new(genesis: Arc<Genesis>, rigs: Vec<Rig>, wall: Millis) -> Self {
        let present = genesis.slot_at(wall);
        Self {
            lottery: Lottery::new(&genesis),
            genesis,
            rigs,
            wins: BTreeSet::new(),
            drawn: present,
            present,
        }
    }

    pub(crate) fn rigs(&self) -> &[Rig] {
        &self.rigs
    }

    pub(crate) fn rig(&self, id: RigId) -> Option<&Rig> {
        self.rigs.iter().find(|rig| rig.id == id)
    }

    /// Changes a rig from the next slot on. Returns false if it is not ours.
    pub(crate) fn steer(&mut self, id: RigId, throttle: Option<Hashrate>, target: Option<Key>) -> bool {
        let Some(rig) = self.rigs.iter_mut().find(|rig| rig.id == id) else { return false };
        rig.throttle = throttle.unwrap_or(rig.throttle);
        rig.target = target.unwrap_or(rig.target);
        self.wins.clear();
        self.drawn = self.present;
        true
    }

    /// Discards every ticket up to now, since the process was paused.
    pub(crate) fn skip_to(&mut self, wall: Millis) {
        self.wins.clear();
        self.present = self.genesis.slot_at(wall);
        self.drawn = self.present;
    }

    /// Makes a block for each ticket that has just won, on the best chain that the node holds.
    ///
    /// Funds are lost if this ever depends on the node's sync state. Peers and devices can make a node believe that it is
    /// behind, and could then choose who mines and so who is elected. A block on a stale tip is only an orphan.
    pub(crate) fn mine(&mut self, cx: &mut Context, now: Now) {
        for ticket in self.due(now.wall) {
            let Some(rig) = self.rig(ticket.rig) else { continue };
            // An advertisement needs a block. If every rig waited for its new key's, there would never be one.
            let keys = || [rig.target].into_iter().chain(cx.keys.signer.keys());
            let Some(producer) = keys().find(|&key| cx.chain.can_produce_for(key)) else { continue };
            super::enrol(cx, producer);
            // A ticket is lost if its slot is taken.
            if let Ok(block) = cx.chain.build_block(ticket, producer, &rig.owner, cx.custody.peg()) {
                let offer = cx.custody.offer(&cx.chain);
                let youth = youth_watch(cx);
                let watches = youth.into_iter().chain(offer.watches);
                let block = cx.chain.with_address_records(block, &rig.owner, watches, offer.sightings);
                let id = block.id();
                if youth.is_some_and(|youth| block.body.watches().any(|it| it == youth)) {
                    cx.keys.signer.note_young_block(id);
                }
                // `now` is the believed time already. If the chain took its doubt off again, it would park the node's own block.
                if cx.submit_block(block, Now { wall: now.wall + cx.chain.clock_doubt(), ..now }).is_ok() {
                    cx.outbox.report(Report::Mined(id));
                }
            }
        }
    }

    /// The winning tickets whose slots have begun since the last call, oldest first.
    pub(crate) fn due(&mut self, wall: Millis) -> Vec<Ticket> {
        let present = self.genesis.slot_at(wall);
        if present < self.present {
            // The clock was put back. Waiting for it could take hours.
            self.wins.clear();
            self.drawn = present;
        }
        self.present = present;
        let oldest = self.genesis.slot_at(wall.since(TICKET_MAX_AGE));
        if self.drawn <= present {
            let first = self.drawn.next().max(oldest);
            self.draw(first, self.genesis.slot_at(wall + MINING_LOOK_AHEAD).next());
        }
        let later = self.wins.split_off(&Ticket { slot: present.next(), rig: RigId(0) });
        std::mem::replace(&mut self.wins, later).into_iter().filter(|ticket| ticket.slot >= oldest).collect()
    }

    /// When [`due`](Self::due) next has something to do.
    pub(crate) fn next_wake(&self) -> Option<Millis> {
        let slot = self.wins.first().map_or(self.drawn, |ticket| ticket.slot);
        (!self.rigs.is_empty()).then(|| self.genesis.start_of(slot))
    }

    fn draw(&mut self, first: Slot, last: Slot) {
        for rig in &self.rigs {
            self.wins.extend(self.lottery.all_wins(rig.id, rig.throttle, first..=last));
        }
        self.drawn = last;
    }
}
