//! What the signer and the coordinator are handed for the length of one event.

use std::collections::BTreeSet;

use chain::{BlockId, Chain, Millis};
use vault::Key;

use crate::custody::Action;
use crate::message::Message;
use crate::surveyor::Surveyor;

pub(crate) struct Context<'a> {
    /// On the steady clock.
    pub(crate) now: Millis,
    pub(crate) chain: &'a Chain,
    pub(crate) lock: Option<BlockId>,
    pub(crate) live: &'a BTreeSet<Key>,
    pub(crate) surveyor: &'a mut Surveyor,
    pub(crate) actions: Vec<Action>,
}

impl Context<'_> {
    pub(crate) fn send(&mut self, from: Key, to: Vec<Key>, message: Message) {
        self.actions.push(Action::Send { from, to, message });
    }
}
