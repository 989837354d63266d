//! What only a test can do.

use primitives::Now;

use super::Replica;
use crate::intruder::{Inside, Intruder, Mining};
use crate::{Action, Event};

impl Replica {
    /// The intruder that has taken this node over, if any has.
    pub fn intruder(&self) -> Option<&dyn Intruder> {
        self.intruder.as_deref()
    }

    /// That intruder, or else the `first`, and what it can see. It stays until the node is restarted.
    pub fn let_in(&mut self, first: Box<dyn Intruder>) -> (&mut dyn Intruder, Inside<'_>) {
        (&mut **self.intruder.get_or_insert(first), Inside::of(&self.cx, &self.miner))
    }

    /// Keeps a node that has joined by snapshot without its old blocks, until it is restarted.
    pub fn fetch_no_old_blocks(&mut self) {
        self.joining.join.fetch_no_old_blocks();
    }

    /// Makes this an older build, which knows no rules after the `newest`.
    pub fn know_rules(&mut self, newest: chain::Rules) {
        self.cx.chain.know_rules(newest);
    }

    pub(super) fn show_intruder(&mut self, event: &Event, now: Now) {
        if let Some(intruder) = &mut self.intruder {
            intruder.observe(&Inside::of(&self.cx, &self.miner), event, now);
        }
    }

    pub(super) fn pass_by_intruder(&mut self, actions: Vec<Action>, now: Now) -> Vec<Action> {
        match &mut self.intruder {
            Some(intruder) => intruder.rewrite(&Inside::of(&self.cx, &self.miner), actions, now),
            None => actions,
        }
    }

    pub(super) fn lets_intruder_mine(&mut self, now: Now) -> bool {
        let mut mining = Mining { cx: &mut self.cx, miner: &mut self.miner };
        self.intruder.as_mut().is_some_and(|intruder| intruder.mine(&mut mining, now))
    }
}
