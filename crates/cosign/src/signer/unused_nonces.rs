//! The secret nonces that a signer has promised to coordinators and not yet used.
//!
//! They are never written to disk, so a restart, an old backup or a second machine with the same key cannot bring one back.
//! Losing them costs a coordinator one session.

use std::collections::{BTreeMap, VecDeque};

use primitives::{Key, Millis, Timer};
use signer::SecretNonces;

use crate::protocol::message::NoncesId;
use crate::timeouts;

/// What one coordinator may hold open with one key. An honest one needs about ten sessions, and enough nonces for the largest
/// payout beside its sweeps. The nonces take about 1 MB.
const MAX_SESSIONS: usize = 32;
const MAX_NONCES: usize = 4_096;

#[derive(Default)]
pub(crate) struct UnusedNonces {
    /// By coordinator and own key, oldest first.
    sessions: BTreeMap<(Key, Key), VecDeque<(SecretNonces, Timer)>>,
}

impl UnusedNonces {
    /// A coordinator that asks for too many loses its own oldest sessions, and nobody else's.
    pub(crate) fn add(&mut self, now: Millis, coordinator: Key, nonces: SecretNonces) {
        let open = self.sessions.entry((coordinator, nonces.key())).or_default();
        let lifetime = Timer::started(now, timeouts::nonces_last(nonces.count()));
        open.push_back((nonces, lifetime));
        while open.len() > MAX_SESSIONS || open.iter().map(|(it, _)| it.count()).sum::<usize>() > MAX_NONCES {
            open.pop_front();
        }
    }

    /// Removes those of `coordinator`'s that `ids` names. Whatever becomes of the proposal, they are not put back.
    pub(crate) fn take(&mut self, now: Millis, coordinator: Key, ids: &[NoncesId]) -> Vec<SecretNonces> {
        self.expire(now);
        let theirs = self.sessions.iter_mut().filter(|((asked_by, _), _)| *asked_by == coordinator);
        let named = theirs.filter_map(|(_, open)| {
            let place = open.iter().position(|(nonces, _)| ids.contains(&nonces.id()))?;
            open.remove(place)
        });
        named.map(|(nonces, _)| nonces).collect()
    }

    pub(crate) fn expire(&mut self, now: Millis) {
        self.sessions.retain(|_, open| {
            open.retain(|(_, lifetime)| lifetime.is_running(now));
            !open.is_empty()
        });
    }
}
