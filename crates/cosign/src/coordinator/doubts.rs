//! The signers that are not counted on for a while, because they seemed to be there and did not deliver.

use std::collections::BTreeMap;

use chain::Millis;
use vault::{Key, Seat, Vault, Way};

use crate::context::Context;
use crate::timer::Timer;

/// How long a signer is not counted on after it first withholds a share. It doubles each time, so one that keeps it up soon costs
/// next to nothing.
const FIRST_DOUBT: Millis = Millis(250);
const MOST_DOUBLINGS: u32 = 8;
const FORGIVEN_AFTER: Millis = Millis(120_000);

#[derive(Default)]
pub(super) struct Doubts {
    doubts: BTreeMap<Key, Doubt>,
}

#[derive(Default)]
struct Doubt {
    doublings: u32,
    lasts: Timer,
    remembered: Timer,
}

impl Doubts {
    pub(super) fn add(&mut self, cx: &Context, absent: impl IntoIterator<Item = Key>) {
        self.doubts.retain(|_, doubt| doubt.remembered.is_running(cx.now));
        for key in absent.into_iter().filter(|key| cx.live.contains(key)) {
            let doubt = self.doubts.entry(key).or_default();
            if !doubt.lasts.is_running(cx.now) {
                doubt.lasts.start(cx.now, FIRST_DOUBT.times(1 << doubt.doublings));
                doubt.remembered.start(cx.now, FORGIVEN_AFTER);
                doubt.doublings = MOST_DOUBLINGS.min(doubt.doublings + 1);
            }
        }
    }

    /// Doubts for `length` those who spoiled a session, unless there is no quorum without them. The fault is then more likely ours: we were
    /// paused or cut off, or our proposal was refused with good reason.
    ///
    /// Being away by now is no excuse: a signer says for itself whether it is ready, and could be back for the next session.
    pub(super) fn blame(&mut self, cx: &Context, vault: &Vault, culprits: Vec<Key>, length: Millis) {
        if vault.cheapest_way(live_seats(cx, vault, |key| !culprits.contains(key))).is_some() {
            self.doubts.retain(|_, doubt| doubt.lasts.is_running(cx.now));
            for key in culprits {
                self.doubts.entry(key).or_default().lasts.start(cx.now, length);
            }
        }
    }

    pub(super) fn contains(&self, cx: &Context, key: &Key) -> bool {
        self.doubts.get(key).is_some_and(|doubt| doubt.lasts.is_running(cx.now))
    }

    /// The cheapest way with aggregated keys that needs nobody who is away or doubted.
    pub(super) fn aggregated_way(&self, cx: &Context, vault: &Vault) -> Option<Way> {
        let way = vault.cheapest_way(live_seats(cx, vault, |key| !self.contains(cx, key)));
        way.filter(|way| !matches!(way, Way::Script { .. }))
    }
}

/// The seats whose holders were heard from lately and are `wanted`.
pub(super) fn live_seats(cx: &Context, vault: &Vault, wanted: impl Fn(&Key) -> bool) -> Vec<Seat> {
    let signers = vault.signers();
    let counts = |key: Key| cx.live.contains(&key) && wanted(&key);
    signers.seats().filter(|&seat| signers.key_at(seat).is_some_and(counts)).collect()
}
