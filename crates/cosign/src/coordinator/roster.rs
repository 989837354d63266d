//! Who can be counted on to sign by the script, which decides the leaf and the witness that such a spend is priced for.
//!
//! Everyone is asked in the end. A wrong guess here costs one more round or a few vB, never a payment.

use vault::{Key, Path, Quorum, Vault, Way};

use super::doubts::{Doubts, live_seats};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Roster {
    doubts: Doubts,
}

impl Roster {
    /// Notes signers who seem to be there and did not deliver.
    pub(super) fn doubt(&mut self, cx: &Context, absent: impl IntoIterator<Item = Key>) {
        self.doubts.add(cx, absent);
    }

    /// The smallest witness to expect, on the first of `paths` that has a quorum.
    pub(super) fn script(&self, cx: &Context, vault: &Vault, paths: &[Path]) -> Option<Way> {
        let (path, quorum) = self.quorum(cx, vault, paths)?;
        Some(Way::Script { path, members: quorum.members() as u8 })
    }

    /// The signers of that witness.
    pub(super) fn quorum(&self, cx: &Context, vault: &Vault, paths: &[Path]) -> Option<(Path, Quorum)> {
        [true, false].into_iter().find_map(|strict| {
            let seats = live_seats(cx, vault, |key| !(strict && self.doubts.contains(cx, key)));
            let quorum = |path| vault.leaf(path).smallest_quorum(seats.iter().copied());
            paths.iter().find_map(|&path| Some((path, quorum(path)?)))
        })
    }
}
