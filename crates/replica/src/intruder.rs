//! What an adversary can see and do inside a replica. The attacks themselves are in `testing/adversary`.
//!
//! The honest replica goes on running, and knows nothing of it. An [`Intruder`] sits between it and the driver.

use std::any::Any;

use chain::{Block, BlockError, Chain, Enrolment, Ticket};
use cosign::protocol::message::Message;
use custody::Custody;
use primitives::{Key, Now};
use signer::Signer;

use crate::context::Context;
use crate::mining::{Miner, enrol};
use crate::signing::with_origin;
use crate::wire::{Direct, Gossip, Timestamp};
use crate::{Action, Event, PeerId, Rig, outbox};

/// Whatever has [taken a replica over](crate::Replica::let_in).
pub trait Intruder: Any + Send {
    /// Sees an event before the replica does.
    fn observe(&mut self, node: &Inside, event: &Event, now: Now);

    /// What really leaves the process at the end of a step.
    fn rewrite(&mut self, node: &Inside, actions: Vec<Action>, now: Now) -> Vec<Action>;

    /// Returns whether it has taken the honest miner's place.
    fn mine(&mut self, node: &mut Mining, now: Now) -> bool;
}

/// What an intruder can read.
pub struct Inside<'a> {
    /// The node's chain.
    pub chain: &'a Chain,
    /// Its view of the vault.
    pub custody: &'a Custody,
    /// The holder of its keys.
    pub signer: &'a Signer,
    /// Its rigs.
    pub rigs: &'a [Rig],
    /// A number that differs at every start of the process.
    pub run: u64,
    cx: &'a Context,
}

impl<'a> Inside<'a> {
    pub(crate) fn of(cx: &'a Context, miner: &'a Miner) -> Self {
        Self {
            chain: &cx.chain,
            custody: &cx.custody,
            signer: &cx.keys.signer,
            rigs: miner.rigs(),
            run: cx.run,
            cx,
        }
    }

    /// This node's number in the federation, if it is a device in office.
    pub fn device(&self) -> Option<u8> {
        self.cx.keys.device()
    }

    /// The same for a peer.
    pub fn device_of(&self, peer: &PeerId) -> Option<u8> {
        self.cx.peers.get(peer)?.device
    }

    /// The connected peers.
    pub fn peers(&self) -> impl Iterator<Item = PeerId> + use<'a> {
        self.cx.peers.keys().copied()
    }

    /// Those that have proved a device's key.
    pub fn devices(&self) -> Vec<PeerId> {
        self.cx.peers.devices()
    }

    /// Those that have proved any of these keys.
    pub fn holders_of(&self, keys: &[Key]) -> Vec<PeerId> {
        self.cx.peers.holders_of(keys)
    }

    /// This moment, as messages name it.
    pub fn timestamp(&self, now: Now) -> Timestamp {
        self.cx.timestamp(now)
    }

    /// `message` as it travels, with the proof of its origin that this node can give.
    pub fn with_origin(&self, from: Key, message: Message) -> Direct {
        with_origin(self.cx, from, message)
    }
}

/// What an intruder mines with.
pub struct Mining<'a> {
    pub(crate) cx: &'a mut Context,
    pub(crate) miner: &'a mut Miner,
}

impl Mining<'_> {
    /// What it can read meanwhile.
    pub fn inside(&self) -> Inside<'_> {
        Inside::of(self.cx, self.miner)
    }

    /// The winning tickets whose slots have begun since the last call, oldest first.
    pub fn due(&mut self, now: Now) -> Vec<Ticket> {
        self.miner.due(now.wall)
    }

    /// The enrolment of `key`, if the tip lacks it and this node can have it.
    pub fn enrol(&mut self, key: Key) -> Option<Enrolment> {
        enrol(self.cx, key)
    }

    /// Adds a block to the node's chain, and sends it out.
    pub fn submit(&mut self, block: Block, now: Now) -> Result<(), BlockError> {
        self.cx.submit_block(block, now)
    }
}

/// An intruder's actions. It encodes messages as the replica does.
#[derive(Default)]
pub struct Outbox(outbox::Outbox);

impl Outbox {
    /// Adds an action as it is.
    pub fn push(&mut self, action: Action) {
        self.0.push(action);
    }

    /// Gossips a message.
    pub fn publish(&mut self, gossip: &Gossip) {
        self.0.publish(gossip);
    }

    /// Sends one to these peers.
    pub fn send(&mut self, to: impl IntoIterator<Item = PeerId>, message: &Direct) {
        self.0.send(to, message);
    }

    /// All the actions since the last call.
    pub fn take(&mut self) -> Vec<Action> {
        self.0.take()
    }
}
