//! Who can be counted on to sign, which decides the leaf and the witness that a spend is priced for.
//!
//! Everyone is asked in the end. A wrong guess here costs one more round or a few vB, never a payment.

use std::collections::BTreeMap;

use chain::Millis;
use vault::{Key, Path, Quorum, Vault};

use crate::context::Context;
use crate::spend::Shape;
use crate::timer::Timer;

/// How long a signer is not counted on after it first lets us down. It doubles each time, so one that says it is
/// there and withholds its share soon costs next to nothing.
const FIRST_DOUBT: Millis = Millis(250);
const MOST_DOUBLINGS: u32 = 8;
const FORGIVEN_AFTER: Millis = Millis(120_000);

#[derive(Default)]
pub(super) struct Roster {
    doubts: BTreeMap<Key, Doubt>,
}

#[derive(Default)]
struct Doubt {
    doublings: u32,
    lasts: Timer,
    remembered: Timer,
}

impl Roster {
    /// Notes signers who seem to be there and did not deliver.
    pub(super) fn doubt(&mut self, cx: &Context, absent: impl IntoIterator<Item = Key>) {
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

    /// The smallest witness to expect, on the first of `paths` that has a quorum.
    pub(super) fn shape(&self, cx: &Context, vault: &Vault, paths: &[Path]) -> Option<Shape> {
        let (path, quorum) = self.quorum(cx, vault, paths)?;
        Some(Shape { path, members: quorum.members() as u8 })
    }

    /// The signers of that witness.
    pub(super) fn quorum(&self, cx: &Context, vault: &Vault, paths: &[Path]) -> Option<(Path, Quorum)> {
        let doubted = |key: &Key| self.doubts.get(key).is_some_and(|doubt| doubt.lasts.is_running(cx.now));
        let signers = vault.signers();
        [true, false].into_iter().find_map(|strict| {
            let counts = |key: Key| cx.live.contains(&key) && !(strict && doubted(&key));
            let seats = signers.seats().filter(|&seat| signers.key_at(seat).is_some_and(counts));
            paths.iter().find_map(|&path| Some((path, vault.leaf(path).smallest_quorum(seats.clone())?)))
        })
    }
}
