//! Passing on the payments to deposit addresses that Basalt's best chain does not explain.
//!
//! A node that has lost its disk gets its [addresses](super::addresses) back, but by then it has read the blocks that paid them, and
//! nobody passes on an address that is too old. So each node also goes through its sightings for each peer, one acknowledged batch at a
//! time, and starts over with each connection. The receiver acknowledges a batch once its own Basalt has borne all of it out.

use std::collections::BTreeSet;
use std::ops::Bound;

use bitcoin::{BlockHash, Txid};
use cosign::{Deposit, Sighting};
use primitives::{Millis, Now};

use super::comparisons;
use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::sync;
use crate::timeouts::{
    ADDRESS_BATCH_INTERVAL, ADDRESS_BATCH_TIMEOUT, FALSE_BATCH_PAUSE, LIST_PATIENCE,
    LIST_PATIENCE_PER_PAYMENT, TICK, WANT_INTERVAL,
};
use crate::wire::{Direct, MAX_SIGHTINGS, MAX_WANTED, Payments, Progress, Wanted};

/// A peer is charged a signature check for this many bytes of a transaction that it asks for.
const BYTES_PER_UNIT: usize = 256;

/// A device has hundreds of peers, which all want its whole list when it starts. Signing waits while a batch is read.
const BATCHES_PER_STEP: usize = 8;

/// A peer that was told that it has all payments is told otherwise once more than this many wait for it. They take 2 s to send.
const SHORT_BACKLOG: u64 = 8 * MAX_SIGHTINGS as u64;

/// How far we and one peer have got through each other's lists.
#[derive(Debug, Default)]
pub(crate) struct PeerPayments {
    /// The place in our list up to which it has all, and what we have told it with that.
    acknowledged: (u64, Progress),
    /// The number of the batch that is out, and what its acknowledgement will mean.
    sent: Option<(u64, (u64, Progress))>,
    /// When that batch was read, if it ends our list and we had caught up.
    sent_all_at: Option<Millis>,
    /// It has every payment that we had at this time.
    pub(super) has_all_as_of: Option<Millis>,
    next_batch_at: Millis,
    /// Its newest batch, while that waits to be checked.
    unchecked: Option<Batch>,
    /// Its newest batch, if that failed its check. The peer may have been a block ahead, so it is checked again at the next one.
    refuted: Option<Batch>,
    /// What it said with the last batch that we have all of.
    heard: Progress,
    /// Whether it has sent any batch.
    has_begun: bool,
    /// Whether the last batch that had to be checked was true.
    was_right: bool,
    /// If it was, when the next one is overdue.
    next_due_at: Millis,
}

#[derive(Debug)]
struct Batch {
    number: u64,
    sightings: Vec<Sighting>,
    progress: Progress,
    /// When the peer began to wait for its turn.
    since: Millis,
}

#[derive(Default)]
pub(crate) struct PaymentRelay {
    /// Numbers the batches.
    batches: u64,
    /// The peer and the batch that custody is checking.
    checking: Option<(PeerId, Batch)>,
    /// Whether this node knows that peer, which may be gone by the end of the check.
    checks_known_peer: bool,
    /// The pause after a false batch is for all peers but those that were right. Liars could otherwise take turns, or connect anew, and
    /// keep a check running at all times.
    paused_until: Millis,
    /// Whether the last false batch came from a peer that this node knows.
    known_peer_was_wrong: bool,
    /// After such a batch, their unchecked ones hold up no account's list until then. A liar could otherwise withhold it for ever.
    known_peers_doubted_until: Millis,
    /// How long this node has had [a word](word) that it has all payments. Time in which it was behind, or checking, does not count.
    waited: Millis,
    last_step: Millis,
    /// Basalt's tip when the refuted batches were last put back in the queue.
    tip: Option<BlockHash>,
    /// The peer at which the last step ran out of room.
    next_to_serve: Option<PeerId>,
    /// The end of this node's list at the last step.
    saved_up_to: u64,
    next_want_at: Millis,
    /// The transactions that the peers were last asked for, and until when they hold up the next request.
    last_wanted: Vec<Txid>,
    wanted_until: Millis,
}

/// Who has told this node that it has all payments.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    OfKnownPeers,
    OfStranger,
}

/// A device needs the whole lists of as many devices as a roll call needs. Any other node needs that of a peer that has caught up itself.
/// It takes a stranger's word for that only after it has heard from all the peers that it knows.
fn word(cx: &Context) -> Option<Word> {
    let has_told_all = |peer: &&Peer| peer.payments.heard >= Progress::AllOfMine;
    if cx.keys.is_device() {
        let devices = cx.peers.values().filter(has_told_all).filter_map(|peer| peer.device);
        let devices = BTreeSet::from_iter(devices.chain(cx.keys.device()));
        return (devices.len() >= sync::words_needed(cx)).then_some(Word::OfKnownPeers);
    }
    let known = || cx.peers.values().filter(|peer| peer.is_known());
    let has_caught_up = |peer: &Peer| peer.payments.heard == Progress::All;
    if known().any(has_caught_up) {
        return Some(Word::OfKnownPeers);
    }
    (known().all(|peer| has_told_all(&peer)) && cx.peers.values().any(has_caught_up))
        .then_some(Word::OfStranger)
}

/// The peers that are in the middle of their lists, and as good as those that gave the `word`.
fn unfinished_lists(cx: &Context, word: Word) -> impl Iterator<Item = &PeerPayments> {
    let rivals = cx.peers.values().filter(move |peer| peer.is_known() || word == Word::OfStranger);
    rivals.map(|peer| &peer.payments).filter(|it| it.has_begun && it.heard == Progress::Some)
}

impl PaymentRelay {
    /// Whether this node has the payments that other nodes know. Until then it must not say that there is no such deposit.
    ///
    /// An empty list ends first, so a [`word`] is not enough while a peer that is as good is in the middle of its list. That peer may be the
    /// liar, so the wait has an end.
    pub(crate) fn has_caught_up(&self, cx: &Context) -> bool {
        let patience = LIST_PATIENCE + LIST_PATIENCE_PER_PAYMENT.times(cx.custody.sightings_len());
        word(cx).is_some_and(|word| self.waited >= patience || unfinished_lists(cx, word).next().is_none())
    }

    /// Whether such a peer has just brought new payments, and has more. This wait needs no end, since a liar must pay for it on Basalt.
    pub(crate) fn awaits_more(&self, cx: &Context) -> bool {
        word(cx).is_some_and(|word| unfinished_lists(cx, word).any(|it| self.last_step < it.next_due_at))
    }

    /// The batch of `peer` that has yet to be checked at Basalt's present tip.
    fn waiting<'a>(&self, cx: &Context, peer: &'a Peer) -> Option<&'a Batch> {
        let outdated = peer.payments.refuted.as_ref().filter(|_| self.tip != cx.custody.basalt_block());
        peer.payments.unchecked.as_ref().or(outdated)
    }

    /// Whether a batch that has yet to be checked names this transaction.
    pub(crate) fn has_yet_to_check(&self, cx: &Context, txid: Txid) -> bool {
        let waiting = cx.peers.values().filter_map(|peer| self.waiting(cx, peer));
        let mut sightings = waiting.chain(self.checking.iter().map(|it| &it.1)).flat_map(|it| &it.sightings);
        sightings.any(|it| it.announcement.deposit.outpoint.txid == txid)
    }

    /// Whether such a batch, from a peer that this node knows, names a new payment that `is_asked_for`.
    pub(crate) fn has_yet_to_check_for(&self, cx: &Context, is_asked_for: impl Fn(Deposit) -> bool) -> bool {
        let known = cx.peers.values().filter(|peer| peer.is_known());
        let checking = self.checking.iter().filter(|_| self.checks_known_peer).map(|it| &it.1);
        let batches = known.filter_map(|peer| self.waiting(cx, peer)).chain(checking);
        let mut sightings = batches.flat_map(|it| &it.sightings);
        self.last_step >= self.known_peers_doubted_until
            && sightings.any(|it| is_asked_for(it.announcement.deposit) && !cx.custody.has_seen(it))
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: PeerId, message: Payments, now: Now) {
        let Some(peer) = cx.peers.get_mut(&from) else { return };
        if matches!(message, Payments::Seen { .. }) {
            (peer.payments.has_begun, peer.refill.has_just_sent) = (true, true);
        }
        match message {
            Payments::Checked { number } => {
                if let Some((_, acknowledged)) = peer.payments.sent.take_if(|it| it.0 == number) {
                    let pause = if acknowledged.0 > peer.payments.acknowledged.0 {
                        ADDRESS_BATCH_INTERVAL
                    } else {
                        Millis::ZERO
                    };
                    (peer.payments.acknowledged, peer.payments.next_batch_at) =
                        (acknowledged, now.steady + pause);
                    peer.payments.has_all_as_of = peer.payments.has_all_as_of.max(peer.payments.sent_all_at);
                }
            }
            Payments::Compare(message) => comparisons::handle(peer, message, now),
            // Payments must never use up a peer's room for votes.
            _ if !peer.rate_limit.has_room_for_download(now.steady) => {}
            Payments::Seen { number, sightings, progress } => {
                peer.rate_limit.charge(2 * sightings.len(), now.steady);
                peer.payments.refuted = None;
                let since = peer.payments.unchecked.take().map_or(now.steady, |it| it.since);
                let batch = Batch { number, sightings, progress, since };
                if let Err(batch) = acknowledge(cx, from, batch) {
                    cx.peers.entry(from).and_modify(|peer| peer.payments.unchecked = Some(batch));
                }
            }
            Payments::Want(txids) => {
                peer.rate_limit.charge(txids.len(), now.steady);
                for tx in txids.into_iter().filter_map(|it| cx.custody.undone_transaction(it.0)) {
                    peer.rate_limit.charge(tx.total_size() / BYTES_PER_UNIT, now.steady);
                    cx.outbox.send([from], &Direct::Payments(Payments::Undone(tx)));
                    if !peer.rate_limit.has_room_for_requests(now.steady) {
                        break;
                    }
                }
            }
            Payments::Undone(tx) => cx.custody.add_undone_transaction(&tx),
        }
    }

    pub(crate) fn step(&mut self, cx: &mut Context, has_read_both_chains: bool, now: Now) {
        let elapsed = now.steady.since(std::mem::replace(&mut self.last_step, now.steady)).min(TICK);
        if word(cx).is_none() {
            self.waited = Millis::ZERO;
        } else if has_read_both_chains && cx.custody.follows_basalt(now) && self.checking.is_none() {
            self.waited += elapsed;
        }
        if cx.custody.follows_basalt(now) {
            self.check(cx, now);
            self.send(cx, now);
            self.want(cx, now);
            comparisons::step(cx, now);
        }
    }

    /// A report counts on the devices that have acknowledged a payment, so a crash must not take it from them. Call it before anything is sent.
    pub(crate) fn save_new_payments(&mut self, cx: &mut Context) {
        let end = cx.custody.sightings_end();
        if std::mem::replace(&mut self.saved_up_to, end) != end && cx.keys.is_device() {
            cx.outbox.hold_for_sync();
        }
    }

    /// Peers that this node knows go first, and then whoever has waited longest. After a false batch of theirs they queue like the rest, or
    /// a stranger would never get a turn.
    fn check(&mut self, cx: &mut Context, now: Now) {
        if cx.custody.is_checking() {
            return;
        }
        // A batch that fails is sent again after its timeout. One of the two nodes may only have been a block behind.
        if let Some((id, batch)) = self.checking.take() {
            let refuted = acknowledge(cx, id, batch).err();
            let was_right = refuted.is_none();
            if let Some(Peer { payments, .. }) = cx.peers.get_mut(&id) {
                payments.was_right = was_right;
                payments.next_due_at =
                    if was_right { now.steady + ADDRESS_BATCH_TIMEOUT } else { Millis::ZERO };
                payments.refuted = refuted.filter(|_| payments.unchecked.is_none());
            }
            if was_right {
                acknowledge_copies(cx);
            } else {
                self.paused_until = now.steady + FALSE_BATCH_PAUSE;
                self.known_peer_was_wrong = self.checks_known_peer;
                if self.checks_known_peer {
                    self.known_peers_doubted_until = now.steady + LIST_PATIENCE;
                }
            }
        }
        if std::mem::replace(&mut self.tip, cx.custody.basalt_block()) != self.tip {
            for Peer { payments, .. } in cx.peers.values_mut() {
                let again = payments.refuted.take().map(|batch| Batch { since: now.steady, ..batch });
                payments.unchecked = payments.unchecked.take().or(again);
            }
        }
        let waiting = cx.peers.iter_mut().filter(|(_, peer)| {
            peer.payments.unchecked.is_some() && (peer.payments.was_right || now.steady >= self.paused_until)
        });
        let next = waiting.min_by_key(|(_, peer)| {
            let goes_first = peer.is_known() && (peer.payments.was_right || !self.known_peer_was_wrong);
            (!goes_first, peer.payments.unchecked.as_ref().map(|it| it.since))
        });
        self.checks_known_peer = next.as_ref().is_some_and(|(_, peer)| peer.is_known());
        self.checking = next.and_then(|(&id, peer)| Some((id, peer.payments.unchecked.take()?)));
        if let Some((_, batch)) = &self.checking {
            cx.custody.check(&cx.chain, &batch.sightings);
        }
    }

    /// Sends the next batch to the peers that are due for one, in turn.
    fn send(&mut self, cx: &mut Context, now: Now) {
        let at_the_end = if self.has_caught_up(cx) { Progress::All } else { Progress::AllOfMine };
        let Context { peers, custody, outbox, .. } = cx;
        let mut due = Vec::from_iter(peers.iter_mut().filter(|it| now.steady >= it.1.payments.next_batch_at));
        let first = self.next_to_serve.take();
        due.sort_by_key(|&(&id, _)| Some(id) < first);
        let mut room = BATCHES_PER_STEP * MAX_SIGHTINGS;
        for (&id, peer) in due {
            if room == 0 {
                self.next_to_serve = Some(id);
                break;
            }
            let (from, told) = peer.payments.acknowledged;
            let (sightings, next, is_end) = custody.sightings(from, MAX_SIGHTINGS);
            room = room.saturating_sub(sightings.len());
            // The peer has as a rule seen a backlog in the same block. But it would deny any other payment that waits behind a long one.
            let is_close = told == Progress::All && custody.sightings_end() <= next + SHORT_BACKLOG;
            let progress = if is_end || is_close { at_the_end } else { Progress::Some };
            peer.payments.sent_all_at = (is_end && progress == Progress::All).then_some(now.steady);
            if sightings.is_empty() && progress == told {
                peer.payments.has_all_as_of = peer.payments.has_all_as_of.max(peer.payments.sent_all_at);
                (peer.payments.acknowledged.0, peer.payments.sent) = (next, None);
                continue;
            }
            self.batches += 1;
            outbox
                .send([id], &Direct::Payments(Payments::Seen { number: self.batches, sightings, progress }));
            peer.payments.sent = Some((self.batches, (next, progress)));
            peer.payments.next_batch_at = now.steady + ADDRESS_BATCH_TIMEOUT;
        }
    }

    /// Asks for the transactions of undone credits in turn, so that those which nobody has hold up no others.
    fn want(&mut self, cx: &mut Context, now: Now) {
        if now.steady < self.next_want_at {
            return;
        }
        let wanted = cx.custody.wanted_transactions();
        if now.steady < self.wanted_until && self.last_wanted.iter().any(|it| wanted.contains(it)) {
            self.next_want_at = self.wanted_until.min(now.steady + ADDRESS_BATCH_INTERVAL);
            return;
        }
        let after = self.last_wanted.last().copied().map_or(Bound::Unbounded, Bound::Excluded);
        self.last_wanted = Vec::from_iter(wanted.range((after, Bound::Unbounded)).take(MAX_WANTED).copied());
        if !self.last_wanted.is_empty() {
            self.next_want_at = now.steady + ADDRESS_BATCH_INTERVAL;
            self.wanted_until = now.steady + WANT_INTERVAL;
            let txids = Vec::from_iter(self.last_wanted.iter().copied().map(Wanted));
            cx.outbox.send(cx.peers.keys().copied(), &Direct::Payments(Payments::Want(txids)));
        }
    }
}

/// Gives the batch back unless this node has every payment in it.
fn acknowledge(cx: &mut Context, from: PeerId, batch: Batch) -> Result<(), Batch> {
    if !batch.sightings.iter().all(|it| cx.custody.has_seen(it)) {
        return Err(batch);
    }
    if let Some(peer) = cx.peers.get_mut(&from) {
        peer.payments.heard = batch.progress;
        peer.refill.has_sent_payments |= batch.progress >= Progress::AllOfMine;
        cx.outbox.send([from], &Direct::Payments(Payments::Checked { number: batch.number }));
    }
    Ok(())
}

/// Peers send the same payments at about the same time. If each copy took a turn of its own, more peers would make the list slower.
fn acknowledge_copies(cx: &mut Context) {
    for id in cx.peers.ids_where(|_, peer| peer.payments.unchecked.is_some()) {
        let batch = cx.peers.get_mut(&id).and_then(|peer| peer.payments.unchecked.take());
        let unchecked = batch.and_then(|batch| acknowledge(cx, id, batch).err());
        cx.peers.entry(id).and_modify(|peer| peer.payments.unchecked = unchecked);
    }
}
