//! The wait after a start for what neither chain can give back: the peers' [addresses](super::addresses) and [payments](super::payments),
//! and the transactions of undone credits.
//!
//! A node cannot tell what its disk lacks, so after each start it *refills*: it waits until its peers say that they have sent all. Only the
//! operator waits with it. All are lost if their next holder is wiped before then, and the one after that, and so on.

use std::collections::BTreeMap;

use primitives::{Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{
    LIST_PATIENCE_PER_PAYMENT, PAUSE_THRESHOLD, REFILL_PATIENCE, REFILL_SILENCE, WANT_INTERVAL,
};
use crate::wire::MAX_WANTED;

/// How far one peer has got with its two lists.
#[derive(Debug, Default)]
pub(crate) struct PeerRefill {
    pub(super) has_sent_addresses: bool,
    pub(super) has_sent_payments: bool,
    /// Whether a batch of either has come since the last step.
    pub(super) has_just_sent: bool,
    /// When the last one came, on the clock of the [`Refill`].
    heard_at: Option<Millis>,
}

#[derive(Default)]
pub(crate) struct Refill {
    /// Time in which this node was behind, paused or without Basalt does not count, since it could take nothing then.
    waited: Millis,
    last_step: Millis,
    /// The peers that have more to send, and when each was last heard. One that has lost its connection may be back soon.
    unfinished: BTreeMap<PeerId, Millis>,
    /// How many transactions of undone credits this node lacks, and when that last changed.
    wanted: usize,
    wanted_since: Millis,
    /// For good, so that no peer can make a running node unready.
    is_over: bool,
}

impl Refill {
    pub(crate) fn is_over(&self) -> bool {
        self.is_over
    }

    pub(crate) fn step(&mut self, cx: &mut Context, follows_both_chains: bool, now: Now) {
        let elapsed = now.steady.since(std::mem::replace(&mut self.last_step, now.steady));
        if self.is_over || !follows_both_chains {
            return;
        }
        self.waited += elapsed.min(PAUSE_THRESHOLD);
        // The peers that count are those whose word makes an address `copied`.
        let knows_a_peer = cx.peers.values().any(Peer::is_known);
        for (&id, peer) in cx.peers.iter_mut() {
            let (counts, lists) = (peer.is_known() || !knows_a_peer, &mut peer.refill);
            if std::mem::take(&mut lists.has_just_sent) {
                lists.heard_at = Some(self.waited);
            }
            if counts && !(lists.has_sent_addresses && lists.has_sent_payments) {
                self.unfinished.insert(id, *lists.heard_at.get_or_insert(self.waited));
            } else {
                self.unfinished.remove(&id);
            }
        }
        self.unfinished.retain(|_, heard_at| self.waited < *heard_at + REFILL_SILENCE);
        let patience = REFILL_PATIENCE + LIST_PATIENCE_PER_PAYMENT.times(cx.custody.sightings_len());
        self.end_if_due(cx.custody.wanted_transactions().len(), patience);
    }

    /// No peer says that it lacks a transaction, so the node gives up on the `wanted` ones once it has asked for them all and none has come.
    ///
    /// A stranger's delivery counts too, or it could end the wait by answering ahead of the known peers. Only `patience` ends a trickle.
    fn end_if_due(&mut self, wanted: usize, patience: Millis) {
        if std::mem::replace(&mut self.wanted, wanted) != wanted {
            self.wanted_since = self.waited;
        }
        let time_to_ask = WANT_INTERVAL.times(wanted.div_ceil(MAX_WANTED) as u64);
        let expects_more = wanted > 0 && self.waited < self.wanted_since + time_to_ask + REFILL_SILENCE;
        self.is_over = (self.unfinished.is_empty() && !expects_more) || self.waited >= patience;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the wait lasts at a node that lacks so many transactions in each second.
    fn wait(wanted: impl Fn(usize) -> usize) -> Millis {
        let mut refill = Refill::default();
        let ends = (0..100_000).any(|second| {
            refill.waited = Millis(1_000).times(second as u64);
            refill.end_if_due(wanted(second), REFILL_PATIENCE);
            refill.is_over()
        });
        assert!(ends);
        refill.waited
    }

    #[test]
    fn the_wait_ends_with_the_last_transaction() {
        assert_eq!(wait(|_| 0), Millis::ZERO);
        assert_eq!(wait(|second| 100 - second), Millis(100_000));
    }

    #[test]
    fn transactions_that_nobody_has_are_given_up_once_all_have_been_asked_for() {
        assert_eq!(wait(|_| 50 * MAX_WANTED), WANT_INTERVAL.times(50) + REFILL_SILENCE);
    }

    #[test]
    fn a_trickle_of_transactions_is_given_up() {
        assert_eq!(wait(|second| 1_000_000 - second / 20), REFILL_PATIENCE);
    }
}
