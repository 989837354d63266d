//! A block in the making. It takes only the entries that pass the [check of the supply](super::supply).
//!
//! One request that set off a bug would otherwise be in every block, and no node would accept any of them.

use std::slice::from_ref;
use std::sync::OnceLock;

use primitives::{BasaltHeight, Sats};

use super::execute::Executor;
use super::supply::{self, Flows, Imbalance};
use crate::types::{CheckedRequest, Credit, Request, Rewind};

pub(crate) struct Draft<'a> {
    pub(crate) executor: Executor<'a>,
    /// Where it reports an entry that it has left out.
    pub(crate) imbalance: &'a OnceLock<Imbalance>,
    /// See [`Chain::set_lagging`](crate::Chain::set_lagging).
    pub(crate) is_lagging: bool,
}

impl<'a> Draft<'a> {
    pub(crate) fn rewind(&mut self, rewind: &Rewind) -> bool {
        let mut next = self.executor.fork();
        next.rewind(rewind).is_ok() && self.adopt(next, Flows { undone: &rewind.undone, ..Flows::default() })
    }

    pub(crate) fn credit(&mut self, credit: &Credit, recorded: BasaltHeight) -> bool {
        let mut next = self.executor.fork();
        next.credit(credit, recorded).is_ok()
            && self.adopt(next, Flows { credits: from_ref(credit), ..Flows::default() })
    }

    /// See [`Executor::take`].
    pub(crate) fn take(&mut self, waiting: &CheckedRequest) -> Option<Request> {
        if self.is_lagging && waiting.request().starts_a_delay() {
            return None;
        }
        let mut next = self.executor.fork();
        let recorded = next.take(waiting)?;
        let fees: Sats = next.fees().saturating_sub(self.executor.fees());
        self.adopt(next, Flows { requests: from_ref(&recorded), fees, ..Flows::default() })
            .then_some(recorded)
    }

    fn adopt(&mut self, next: Executor<'a>, flows: Flows) -> bool {
        let outcome = supply::check(self.executor.state(), flows, next.delta(), next.height());
        match outcome {
            Ok(()) => self.executor = next,
            Err(imbalance) => _ = self.imbalance.set(imbalance),
        }
        outcome.is_ok()
    }
}
