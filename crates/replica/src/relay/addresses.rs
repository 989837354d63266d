//! Copying the watched deposit addresses from node to node.
//!
//! An address looks like any other until it is spent, so neither chain can give it back to a node that has lost its disk. Every node
//! therefore watches all that its peers do. It goes through its lists for each peer, one acknowledged batch at a time, and starts over with
//! each connection. An address that a client is waiting for goes ahead of those, and is synced before it is acknowledged.
//!
//! A stranger can fill the room for such copies. Two nodes that list each other keep each other's own addresses in a room apart.

use std::collections::VecDeque;

use cosign::{Address, Copied, Sender, WatchBatch, WatchCursor};
use primitives::{Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{ADDRESS_BATCH_INTERVAL, ADDRESS_BATCH_TIMEOUT};
use crate::wire::{Addresses, Direct, MAX_ADDRESSES};

/// How many of the addresses that clients have asked for are followed. The oldest give way.
const MAX_AWAITED: usize = 1_024;
/// What a peer is charged for a sync, in signature checks.
const SYNC_COST: usize = 20;

/// What this node's peers have said to an address that a client is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copies {
    /// None has answered.
    Awaited,
    /// Those that have answered have no room, or are strangers while others could answer.
    Refused,
    /// One has it on its disk.
    Stored,
}

/// What a peer is being sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Connected,
    /// What we had when it connected, which ends here. Newer addresses wait, or a steady flow of them would keep it from ever getting there.
    Backlog(WatchCursor),
    /// The word that it has been sent the backlog.
    AllSent,
    /// What has been added since, and what it had no room for.
    News,
}

/// How far we and one peer have got through each other's addresses.
#[derive(Debug, Default)]
pub(crate) struct PeerAddresses {
    stage: Stage,
    acknowledged: WatchCursor,
    /// The number of the batch that is out, and the cursor after it.
    sent: Option<(u64, WatchCursor)>,
    next_batch_at: Millis,
}

#[derive(Default)]
pub(crate) struct AddressRelay {
    /// Numbers the batches.
    batches: u64,
    /// By the number of their batch, oldest first.
    awaited: VecDeque<(u64, Copies)>,
}

impl AddressRelay {
    /// Asks every peer to store a watched address now, and returns the number by which to ask for its [`copies`](Self::copies).
    pub(crate) fn copy(&mut self, cx: &mut Context, address: Address) -> Option<u64> {
        let addresses = vec![(address, cx.custody.watched(address)?)];
        self.batches += 1;
        if self.awaited.len() >= MAX_AWAITED {
            self.awaited.pop_front();
        }
        self.awaited.push_back((self.batches, Copies::Awaited));
        let batch = Addresses::Watch { number: self.batches, is_awaited: true, is_shared: true, addresses };
        cx.outbox.send(cx.peers.keys().copied(), &Direct::Addresses(batch));
        Some(self.batches)
    }

    pub(crate) fn copies(&self, number: u64) -> Copies {
        self.awaited.iter().find(|it| it.0 == number).map_or(Copies::Awaited, |it| it.1)
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: PeerId, message: Addresses, now: Now) {
        let knows_a_peer = cx.peers.values().any(Peer::is_known);
        let Some(peer) = cx.peers.get_mut(&from) else { return };
        if matches!(message, Addresses::Watch { is_awaited: false, .. }) {
            peer.refill.has_just_sent = true;
        }
        match message {
            // Addresses must never use up a peer's room for votes. Only one that a client awaits goes ahead of requests.
            Addresses::Watch { .. } if !peer.rate_limit.has_room_for_download(now.steady) => {}
            Addresses::Watch { is_awaited: false, .. }
                if !peer.rate_limit.has_room_for_requests(now.steady) => {}
            Addresses::Watch { number, is_awaited, is_shared, addresses } => {
                peer.rate_limit.charge(addresses.len() + usize::from(is_awaited) * SYNC_COST, now.steady);
                let outcome = if is_shared && peer.is_listed {
                    cx.custody.watch_shared(&cx.chain, Sender(from.0), &addresses)
                } else {
                    cx.custody.watch_copies(&cx.chain, &addresses)
                };
                if outcome != Copied::NotYet {
                    if is_awaited {
                        cx.outbox.hold_for_sync();
                    }
                    let answer = Addresses::Answer { number, is_stored: outcome == Copied::All };
                    cx.outbox.send([from], &Direct::Addresses(answer));
                }
            }
            Addresses::AllSent { number } => {
                peer.refill.has_sent_addresses = true;
                cx.outbox.send([from], &Direct::Addresses(Addresses::Answer { number, is_stored: true }));
            }
            Addresses::Answer { number, is_stored } => {
                if let Some((_, copies)) = self.awaited.iter_mut().find(|it| it.0 == number) {
                    // Anyone can say that it has stored an address. A node takes a stranger's word only if it has no better.
                    let counts = is_stored && (peer.is_known() || !knows_a_peer);
                    *copies = (*copies).max(if counts { Copies::Stored } else { Copies::Refused });
                }
                peer.addresses.take_answer(number, is_stored, now);
            }
        }
    }

    /// Sends the next batch to each peer that is due for one.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        let Context { peers, custody, chain, outbox, .. } = cx;
        for (&id, peer) in peers.iter_mut().filter(|(_, peer)| now.steady >= peer.addresses.next_batch_at) {
            let (state, mut end) = (&mut peer.addresses, custody.end_of_watched(Sender(id.0)));
            if state.stage == Stage::Connected {
                state.stage = Stage::Backlog(end);
            }
            if state.stage == Stage::Backlog(state.acknowledged) {
                state.stage = Stage::AllSent;
            }
            if let Stage::Backlog(end_of_backlog) = state.stage {
                end = end_of_backlog;
            }
            let number = self.batches + 1;
            let (message, after) = if state.stage == Stage::AllSent {
                (Addresses::AllSent { number }, state.acknowledged)
            } else {
                let WatchBatch { addresses, is_shared, next } =
                    custody.watched_after(chain, Sender(id.0), state.acknowledged, end, MAX_ADDRESSES);
                // In the backlog, a batch whose addresses are all too old still shows the peer that more is to come.
                if addresses.is_empty() && (state.stage == Stage::News || next == state.acknowledged) {
                    (state.acknowledged, state.sent) = (next, None);
                    state.next_batch_at = now.steady + ADDRESS_BATCH_INTERVAL;
                    continue;
                }
                (Addresses::Watch { number, is_awaited: false, is_shared, addresses }, next)
            };
            self.batches = number;
            outbox.send([id], &Direct::Addresses(message));
            (state.sent, state.next_batch_at) = (Some((number, after)), now.steady + ADDRESS_BATCH_TIMEOUT);
        }
    }
}

impl PeerAddresses {
    fn take_answer(&mut self, number: u64, is_stored: bool, now: Now) {
        let Some((_, after)) = self.sent.take_if(|it| it.0 == number) else { return };
        // A batch that was refused is sent again after its timeout, since room may have come free.
        if is_stored {
            (self.acknowledged, self.next_batch_at) = (after, now.steady + ADDRESS_BATCH_INTERVAL);
        }
        self.stage = match self.stage {
            Stage::Backlog(_) if !is_stored => Stage::AllSent,
            Stage::AllSent => Stage::News,
            stage => stage,
        };
    }
}
