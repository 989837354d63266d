//! The wait after a start for what neither chain can give back: the peers' [addresses](super::addresses) and [payments](super::payments).
//!
//! A node cannot tell what its disk lacks, so after each start it *refills*: it waits until its peers say that they have sent all. Only the
//! operator waits with it. Both are lost if their next holder is wiped before then, and the one after that, and so on.

use std::collections::BTreeMap;

use primitives::{Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{LIST_PATIENCE_PER_PAYMENT, PAUSE_THRESHOLD, REFILL_PATIENCE, REFILL_SILENCE};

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
        self.is_over = self.unfinished.is_empty() || self.waited >= patience;
    }
}
