//! Who can be counted on to sign, which decides the spend path that is tried first.
//!
//! The script asks everyone in the end, so a wrong guess here costs one more round or a few vB, and never a payment.

use std::collections::BTreeMap;

use ledger::timer::Timer;
use primitives::Key;
use vault::{Seat, SpendPath, Tier, Vault};

use crate::protocol::context::Context;

/// A payout follows each Larkspur block, so ten signers that take turns to stall slow down one payout in twelve.
const LEFT_OUT_FOR_BLOCKS: u64 = 120;

/// The signers that seemed to be there and did not deliver.
#[derive(Default)]
pub(super) struct Unresponsive(BTreeMap<Key, Timer>);

impl Unresponsive {
    /// Leaves `culprits` out for a while, unless there is no quorum without them. The fault is then more likely ours: we were paused or
    /// cut off, or our proposal was refused with good reason.
    ///
    /// Being away by now is no excuse, since a signer says for itself whether it is ready, and could be back for the next session.
    pub(super) fn blame(&mut self, cx: &Context, vault: &Vault, tiers: &[Tier], culprits: &[Key]) {
        let has_quorum = |seats: Vec<Seat>| script(vault, tiers, &seats).is_some();
        if !culprits.is_empty() && has_quorum(live_seats(cx, vault, |key| !culprits.contains(key))) {
            tracing::info!(?culprits, "leaving out signers that held up a spend");
            let genesis = cx.chain.genesis();
            let length = genesis.real_time(genesis.params.block_seconds).times(LEFT_OUT_FOR_BLOCKS);
            self.0.retain(|_, left_out| left_out.is_running(cx.now));
            self.0.extend(culprits.iter().map(|&key| (key, Timer::started(cx.now, length))));
        }
    }

    /// The cheapest spend path on the first of `tiers` that has a quorum without `absent`, and the script for the same signers.
    ///
    /// Those who were left out are counted on again if there is no quorum without them.
    pub(super) fn spend_paths(
        &self,
        cx: &Context,
        vault: &Vault,
        tiers: &[Tier],
        absent: &[Key],
    ) -> Option<SpendPaths> {
        let is_left_out = |key: &Key| self.0.get(key).is_some_and(|it| it.is_running(cx.now));
        let spend_paths = |wanted: &dyn Fn(&Key) -> bool| {
            let seats = live_seats(cx, vault, wanted);
            let script = script(vault, tiers, &seats)?;
            let cheapest =
                (script.tier() == Tier::Normal).then(|| vault.cheapest_spend_path(seats)).flatten();
            Some(SpendPaths { cheapest: cheapest.unwrap_or(script), script })
        };
        spend_paths(&|key| !absent.contains(key) && !is_left_out(key))
            .or_else(|| spend_paths(&|key| !absent.contains(key)))
            .or_else(|| spend_paths(&|_| true))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SpendPaths {
    pub(super) cheapest: SpendPath,
    pub(super) script: SpendPath,
}

/// The smallest witness that `seats` can make, on the first of `tiers` where they have a quorum.
fn script(vault: &Vault, tiers: &[Tier], seats: &[Seat]) -> Option<SpendPath> {
    tiers.iter().find_map(|&tier| {
        let quorum = vault.leaf(tier).smallest_quorum(seats.iter().copied())?;
        Some(SpendPath::Script { tier, members: quorum.members() as u8 })
    })
}

/// The seats whose holders were heard from lately and are `wanted`.
pub(super) fn live_seats(cx: &Context, vault: &Vault, wanted: impl Fn(&Key) -> bool) -> Vec<Seat> {
    let signers = vault.signers();
    let counts = |key: Key| cx.live.contains(&key) && wanted(&key);
    signers.seats().filter(|&seat| signers.key_at(seat).is_some_and(counts)).collect()
}
