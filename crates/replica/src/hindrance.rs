//! What keeps a signer from saving and paying withdrawals. It is for operators, and tells devices when to try a recovery seal. Nothing
//! that is saved rests on it.
//!
//! A hindered signer says so with each status. One of release 0.3.0 cannot, and a faulty one may not, so a device also notes who
//! keeps missing its turns to vote or to attest.

use std::collections::BTreeMap;

use primitives::{Height, Key, Millis, Now, SealNumber};
use vault::SignerSet;

use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{MISSED_TURNS_COUNT_AFTER, SIGNER_SILENCE_TIMEOUT};
use crate::wire::Timestamp;
use crate::{PeerId, SyncState};

/// A sound signer misses a turn when the others decide before it has answered, but hardly this many in a row.
const MISSED_TURNS: u32 = 6;

/// Why a signer cannot sign now. Of two processes with one key, the one whose hindrance comes first here speaks for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hindrance {
    /// It says that it is ready, but has let its last turns to vote or to attest pass.
    NotVoting,
    /// Its operator has paused it.
    Paused,
    /// Its Basalt server does not answer, or is behind.
    NoBasalt,
    /// An alarm has halted it.
    Halted,
    /// It is a device that has yet to learn what it signed before a reboot.
    Cold,
    /// It is catching up, hears too few peers, or has yet to derive the address in office.
    NotReady,
    /// Nothing has come from it lately.
    Unheard,
}

impl Hindrance {
    /// Those that a status does not show. The place of each is its code on the wire, so add new ones at the end.
    const TOLD: [Self; 4] = [Self::Paused, Self::NoBasalt, Self::Halted, Self::Cold];

    pub(crate) fn code(self) -> Option<u8> {
        (0..).zip(Self::TOLD).find(|&(_, it)| it == self).map(|(code, _)| code)
    }

    /// A later build may know more causes.
    fn of_code(code: u8) -> Self {
        Self::TOLD.get(usize::from(code)).copied().unwrap_or(Self::NotReady)
    }

    /// Notes what a peer has told of, along with its status of the time `at`.
    pub(crate) fn note(cx: &mut Context, from: PeerId, at: Timestamp, code: u8) {
        cx.peers.entry(from).and_modify(|peer| peer.hindered = Some((at, code)));
    }

    /// This node's own.
    pub(crate) fn own(cx: &Context, state: SyncState, is_cold: bool, now: Now) -> Option<Self> {
        let basalt = cx.custody.basalt();
        if state == SyncState::Halted {
            Some(Self::Halted)
        } else if cx.keys.signer.is_paused() {
            Some(Self::Paused)
        } else if !basalt.is_followed(now) && (basalt.was_followed() || basalt.is_unreachable()) {
            Some(Self::NoBasalt)
        } else if is_cold {
            Some(Self::Cold)
        } else {
            (state != SyncState::Ready).then_some(Self::NotReady)
        }
    }

    /// The one that a peer has told of itself.
    pub(crate) fn told_by(peer: &Peer) -> Option<Self> {
        let newest = peer.status.map(|it| it.timestamp);
        // A later status that came without it has taken it back.
        let told = peer.hindered.filter(|(at, _)| newest.is_none_or(|it| it.run == at.run && it.at <= at.at));
        told.map(|(_, code)| Self::of_code(code))
    }

    pub(crate) fn of_peer(cx: &Context, peer: &Peer, now: Millis) -> Option<Self> {
        let has_missed_many = |(turns, since): (u32, Millis)| {
            turns >= MISSED_TURNS && now.since(since) >= MISSED_TURNS_COUNT_AFTER
        };
        if now.since(peer.last_received) >= SIGNER_SILENCE_TIMEOUT {
            Some(Self::Unheard)
        } else if let Some(told) = Self::told_by(peer) {
            Some(told)
        } else if peer.sync_state() != SyncState::Ready || peer.derived() < Some(cx.chain.office().epoch()) {
            Some(Self::NotReady)
        } else {
            // An emergency payout needs no votes.
            (peer.missed.is_some_and(has_missed_many) && !cx.is_emergency()).then_some(Self::NotVoting)
        }
    }

    /// Those of the signers of `set` that have one. `own` is this node's.
    pub(crate) fn of_set(
        cx: &Context,
        set: &SignerSet,
        own: Option<Self>,
        now: Millis,
    ) -> BTreeMap<Key, Self> {
        let signers = Vec::from_iter(cx.peers.values().filter(|peer| peer.keys.is_some()));
        let of_key = |key: Key| {
            let peers =
                signers.iter().filter(|peer| peer.holds(&key)).map(|peer| Self::of_peer(cx, peer, now));
            let least = peers.chain(cx.keys.owns(&key).then_some(own)).min();
            Some((key, least.unwrap_or(Some(Self::Unheard))?))
        };
        set.devices()
            .iter()
            .copied()
            .chain(set.members().iter().map(|it| it.key))
            .filter_map(of_key)
            .collect()
    }
}

/// The newest turn of each layer, as a device sees it.
#[derive(Default)]
pub(crate) struct Turns {
    /// The devices have one in each round that had a statement to vote for.
    round: (SealNumber, u32),
    /// The members have one at each block that reaches depth 12.
    deep: Height,
}

impl Turns {
    /// Counts a new turn as missed, until its signer [takes](Self::note) one. `backed` is the last round in which this device voted for a statement.
    pub(crate) fn step(&mut self, cx: &mut Context, backed: (SealNumber, u32), is_ready: bool, now: Millis) {
        let (round, deep) = (backed.max((cx.chain.last_seal_number(), 0)), cx.chain.deep().height);
        let (for_devices, for_members) = (round > self.round, deep > self.deep);
        *self = Self { round, deep };
        if cx.keys.device().is_none() || !(for_devices || for_members) {
            return;
        }
        let members = cx.chain.office().signers.members();
        for peer in cx.peers.values_mut() {
            let is_device = peer.device.is_some();
            let is_seated = is_device || members.iter().any(|it| peer.holds(&it.key));
            if !is_ready || !is_seated || peer.sync_state() != SyncState::Ready {
                peer.missed = None;
            } else if if is_device { for_devices } else { for_members } {
                let (turns, _) = peer.missed.get_or_insert((0, now));
                *turns = turns.saturating_add(1);
            }
        }
    }

    /// An attestation, or a vote that is not nil, shows that its sender takes its turns.
    pub(crate) fn note(cx: &mut Context, from: PeerId, message: &seal::Message) {
        let takes_part = match message {
            seal::Message::Attestation(_) => true,
            seal::Message::Vote(vote) => vote.statement.is_some(),
            seal::Message::Proposal(_) | seal::Message::Lock(_) => false,
        };
        if takes_part {
            cx.peers.entry(from).and_modify(|peer| peer.missed = None);
        }
    }
}
