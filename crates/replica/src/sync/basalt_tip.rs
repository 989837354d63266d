//! Checks that a node has read all that its Basalt server had when a client called.
//!
//! A read needs that in an emergency, since in a small federation two emergency quorums need not have a device in common.

use std::collections::BTreeMap;

use primitives::BasaltHeight;

use crate::Action;
use crate::context::Context;

/// The checks are numbered from 1. One that succeeds serves all those before it.
#[derive(Default)]
pub(crate) struct TipChecks {
    issued: u64,
    pub(crate) asked: u64,
    /// The heights that the server has named and the node has yet to reach, each with its newest check.
    ahead: BTreeMap<BasaltHeight, u64>,
    pub(crate) passed: u64,
    pub(crate) failed: u64,
}

impl TipChecks {
    /// The number of a check that has yet to begin.
    pub(crate) fn issue(&mut self) -> u64 {
        self.issued = self.asked + 1;
        self.issued
    }

    pub(crate) fn handle(&mut self, check: u64, height: Option<BasaltHeight>) {
        let newest = height.map_or(&mut self.failed, |height| self.ahead.entry(height).or_default());
        *newest = check.max(*newest);
    }

    pub(crate) fn step(&mut self, cx: &mut Context) {
        while let Some(reached) =
            self.ahead.first_entry().filter(|it| Some(*it.key()) <= cx.custody.basalt().height())
        {
            self.passed = self.passed.max(reached.remove());
        }
        if std::mem::replace(&mut self.asked, self.issued) < self.issued {
            cx.outbox.push(Action::AskBasaltHeight(self.issued));
        }
    }
}
