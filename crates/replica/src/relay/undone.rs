//! Getting the transactions of undone credits from the peers. After a deep reorg they are on neither chain.

use std::ops::Bound;

use bitcoin::Txid;
use primitives::{Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::{PAUSE_THRESHOLD, WANT_GAP, WANT_INTERVAL, WANT_PATIENCE, WANT_SILENCE};
use crate::wire::{Direct, MAX_WANTED, Undone, Wanted};

/// A peer is charged a signature check for this many bytes of a transaction that it asks for.
const BYTES_PER_UNIT: usize = 256;

#[derive(Default)]
pub(crate) struct UndoneRelay {
    next_want_at: Millis,
    /// The transactions that the peers were last asked for, and until when they hold up the next request.
    last_wanted: Vec<Txid>,
    wanted_until: Millis,
    /// How long this node has been able to ask. Time in which it was behind, paused or without Basalt does not count.
    waited: Millis,
    last_step: Millis,
    /// How many transactions it lacks, and when that last changed on the same clock.
    lacking: (usize, Millis),
}

impl UndoneRelay {
    pub(crate) fn handle(cx: &mut Context, from: PeerId, message: Undone, now: Now) {
        let Some(peer) = cx.peers.get_mut(&from) else { return };
        match message {
            // These must never use up a peer's room for votes.
            _ if !peer.rate_limit.has_room_for_download(now.steady) => {}
            Undone::Want(txids) => {
                peer.rate_limit.charge(txids.len(), now.steady);
                for tx in txids.into_iter().filter_map(|it| cx.custody.deposits().undone_transaction(it.0)) {
                    peer.rate_limit.charge(tx.total_size() / BYTES_PER_UNIT, now.steady);
                    cx.outbox.send([from], &Direct::Undone(Undone::Transaction(tx)));
                    if !peer.rate_limit.has_room_for_requests(now.steady) {
                        break;
                    }
                }
            }
            Undone::Transaction(tx) => cx.custody.add_undone_transaction(&tx),
            Undone::WantPayments(txids) => {
                for Wanted(txid) in txids {
                    let payments = cx.custody.vouch_for(txid);
                    peer.rate_limit.charge(1 + payments.len(), now.steady);
                    for part in payments.chunks(MAX_WANTED) {
                        cx.outbox.send([from], &Direct::Undone(Undone::Payments(part.to_vec())));
                    }
                    if !peer.rate_limit.has_room_for_requests(now.steady) {
                        break;
                    }
                }
            }
            Undone::Payments(payments) => {
                if let Some(&device) = cx.chain.federation().devices().iter().find(|key| peer.holds(key)) {
                    cx.custody.hear_vouching(&cx.chain, device, payments);
                }
            }
        }
    }

    /// Whether the peers may yet send some. They are lost if their next holder is wiped before then, and the one after that, and so on.
    ///
    /// No peer says that it lacks a transaction, so the node stops expecting them once it has asked for all and none has come.
    pub(crate) fn expects_more(&self) -> bool {
        self.lacking.0 > 0 && self.waited < WANT_PATIENCE && !self.has_asked_in_vain()
    }

    fn has_asked_in_vain(&self) -> bool {
        let (lacking, since) = self.lacking;
        let time_to_ask = WANT_INTERVAL.times(lacking.div_ceil(MAX_WANTED) as u64);
        self.waited >= since + time_to_ask + WANT_SILENCE
    }

    pub(crate) fn step(&mut self, cx: &mut Context, is_caught_up: bool, now: Now) {
        let elapsed = now.steady.since(std::mem::replace(&mut self.last_step, now.steady));
        if !cx.custody.basalt().is_followed(now) {
            return;
        }
        let wanted = cx.custody.deposits().wanted_transactions();
        self.wait(if is_caught_up { elapsed.min(PAUSE_THRESHOLD) } else { Millis::ZERO }, wanted.len());
        let awaits_last =
            now.steady < self.wanted_until && self.last_wanted.iter().any(|it| wanted.contains(it));
        if now.steady < self.next_want_at || awaits_last {
            return;
        }
        // It asks for them in turn, so that those which nobody has hold up no others.
        let after = self.last_wanted.last().copied().map_or(Bound::Unbounded, Bound::Excluded);
        self.last_wanted = Vec::from_iter(wanted.range((after, Bound::Unbounded)).take(MAX_WANTED).copied());
        if !self.last_wanted.is_empty() {
            (self.next_want_at, self.wanted_until) = (now.steady + WANT_GAP, now.steady + WANT_INTERVAL);
            let txids = Vec::from_iter(self.last_wanted.iter().copied().map(Wanted));
            cx.outbox.send(cx.peers.keys().copied(), &Direct::Undone(Undone::Want(txids)));
            if self.has_asked_in_vain() {
                self.ask_the_devices(cx);
            }
        }
    }

    fn ask_the_devices(&self, cx: &mut Context) {
        let lost = self.last_wanted.iter().filter(|&&it| cx.custody.do_without_transaction(&cx.chain, it));
        let txids = Vec::from_iter(lost.copied().map(Wanted));
        if !txids.is_empty() {
            let devices = cx.peers.iter().filter(|(_, peer)| peer.device.is_some()).map(|(&id, _)| id);
            cx.outbox.send(devices, &Direct::Undone(Undone::WantPayments(txids)));
        }
    }

    fn wait(&mut self, time: Millis, lacking: usize) {
        self.waited += time;
        if self.lacking.0 != lacking {
            self.lacking = (lacking, self.waited);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the wait lasts at a node that lacks so many transactions in each second.
    fn wait(lacking: impl Fn(usize) -> usize) -> Millis {
        let mut relay = UndoneRelay::default();
        let ends = (0..100_000).any(|second| {
            relay.wait(Millis(1_000).times(second.min(1) as u64), lacking(second));
            !relay.expects_more()
        });
        assert!(ends);
        relay.waited
    }

    #[test]
    fn the_wait_ends_with_the_last_transaction() {
        assert_eq!(wait(|_| 0), Millis::ZERO);
        assert_eq!(wait(|second| 100 - second), Millis(100_000));
    }

    #[test]
    fn transactions_that_nobody_has_are_given_up_once_all_have_been_asked_for() {
        assert_eq!(wait(|_| 50 * MAX_WANTED), WANT_INTERVAL.times(50) + WANT_SILENCE);
    }

    #[test]
    fn a_trickle_of_transactions_is_given_up() {
        assert_eq!(wait(|second| 1_000_000 - second / 20), WANT_PATIENCE);
    }
}
