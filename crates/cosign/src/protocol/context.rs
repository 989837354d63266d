//! What the signer and the coordinator are handed for the length of one event.

use std::collections::BTreeSet;

use books::basalt::Request;
use chain::Chain;
use policy::priority::Priority;
use policy::view::announcement::Announcement;
use policy::view::poller::Poller;
use primitives::{BlockId, Height, Key, Millis};

use super::job::Job;
use super::message::Message;
use crate::timeouts;

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// Deliver a message to whoever holds these keys, this node included. It may be lost.
    Send {
        /// Which of this node's keys is speaking.
        from: Key,
        /// The addressees.
        to: Vec<Key>,
        /// What to say.
        message: Message,
    },
    /// Tell every node of these deposits. It may be lost.
    Announce(Vec<Announcement>),
    /// Ask Basalt, and bring back the reply.
    Basalt(Request),
    /// Run this, and bring back the result.
    Work(Job),
    /// Sync the store before any later action is carried out.
    ///
    /// Only a pledge, a recovery and a forward of unknown payments ask for this.
    /// A signature that rests on a seal needs no disk: a quorum of devices has synced its
    /// votes for that seal, so it would be decided again even if every node lost power.
    Sync,
}

pub struct Context<'a> {
    /// On the steady clock.
    pub now: Millis,
    /// How long a nonce or a signature takes this node or a quorum of the devices, whichever is slower.
    pub operation: Millis,
    pub chain: &'a Chain,
    pub lock: Option<BlockId>,
    /// This device is cold until the block at this height is final.
    pub stamped: Option<Height>,
    /// This device backs no answer until a block at this height is final.
    pub awaited_settlement: Option<Height>,
    /// This device signs no seal, or other nodes stay halted, until some new block is final. Any payout that settles one will do.
    pub needs_a_settlement: bool,
    pub live: &'a BTreeSet<Key>,
    /// The devices whose proposals this node's operator refuses.
    pub refused: &'a [Key],
    pub poller: &'a mut Poller,
    pub actions: Vec<Action>,
}

impl Context<'_> {
    pub(crate) fn has_slow_keys(&self) -> bool {
        self.operation > Millis::ZERO
    }

    /// What a timeout allows the devices' keys for one round of signing.
    pub(crate) fn for_keys(&self, priority: Priority, inputs: usize) -> Millis {
        timeouts::for_keys(self.operation, priority, inputs)
    }

    pub(crate) fn send(&mut self, from: Key, to: Vec<Key>, message: Message) {
        self.actions.push(Action::Send { from, to, message });
    }
}
