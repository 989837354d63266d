//! Who can be counted on to sign, which decides the spend path that is tried first.
//!
//! The script asks everyone in the end, so a wrong guess here costs one more round or a few vB, and never a payment.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use policy::tx::top_ups;
use policy::view::chains::View;
use primitives::{Key, Sats, Timer};
use vault::{Seat, SpendPath, Tier, Vault};

use crate::protocol::context::Context;
use crate::timeouts;

/// A signer with no more failures than this is counted on again if no aggregate key does without it. One pause can spoil four sweeps.
const FEW_FAILURES: u32 = 8;

/// The signers that seemed to be there and did not deliver.
#[derive(Default)]
pub(super) struct Unresponsive(BTreeMap<Key, Record>);

/// The greater of two is the worse: it has more failures, or a later one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    failures: u32,
    left_out: Timer,
}

impl Unresponsive {
    /// Leaves `culprits` out for a while, unless there is no quorum without them. The fault is then more likely ours: we were paused or
    /// cut off, or our proposal was refused with good reason.
    ///
    /// Being away by now is no excuse, since a signer says for itself whether it is ready, and could be back for the next session.
    pub(super) fn blame(&mut self, cx: &Context, vault: &Vault, tiers: &[Tier], culprits: &[Key]) {
        let has_quorum = |seats: Vec<Seat>| script(vault, tiers, &seats).is_some();
        if !culprits.is_empty() && has_quorum(live_seats(cx, vault, |key| !culprits.contains(key))) {
            tracing::info!(?culprits, "leaving out signers that held up a spend");
            self.0.retain(|_, it| it.left_out.is_running(cx.now));
            for &key in culprits {
                let record = self.0.entry(key).or_default();
                record.failures = record.failures.saturating_add(1);
                record.left_out.start(cx.now, timeouts::left_out_for(cx.chain.genesis()));
            }
        }
    }

    /// These signers have completed a session.
    pub(super) fn clear(&mut self, signers: &[Key]) {
        self.0.retain(|key, _| !signers.contains(key));
    }

    /// The cheapest spend path on the first of `tiers` that has a quorum without `absent`, and the script for the same signers.
    ///
    /// If there is no quorum without those who were left out, as few as it takes are counted on again, those with the best records. One
    /// honest signer that was late would otherwise bring every saboteur back. The same goes for a quorum that has an aggregate key, or
    /// that signer would send the rest of a recycle to the script.
    pub(super) fn spend_paths(
        &self,
        cx: &Context,
        vault: &Vault,
        tiers: &[Tier],
        absent: &[Key],
    ) -> Option<SpendPaths> {
        let mut left_out = Vec::from_iter(self.0.iter().filter(|(_, it)| it.left_out.is_running(cx.now)));
        left_out.sort_by_key(|&(_, record)| Reverse(record));
        let mut seats = live_seats(cx, vault, |key| !absent.contains(key));
        if script(vault, tiers, &seats).is_none() {
            seats = live_seats(cx, vault, |_| true);
        }
        let mut best = SpendPaths::of(vault, tiers, &seats)?;
        for (key, record) in left_out {
            let unwanted = vault.signers().seat_of(key);
            let rest = Vec::from_iter(seats.iter().copied().filter(|&seat| Some(seat) != unwanted));
            let will_do = |it: &SpendPaths| {
                it.has_aggregate() || !best.has_aggregate() || record.failures > FEW_FAILURES
            };
            if let Some(without) = SpendPaths::of(vault, tiers, &rest).filter(will_do) {
                (seats, best) = (rest, without);
            }
        }
        Some(best)
    }

    /// Whether all the signers of `spend_path` are there, and none is left out.
    pub(super) fn can_count_on(&self, cx: &Context, vault: &Vault, spend_path: SpendPath) -> bool {
        let willing =
            live_seats(cx, vault, |key| self.0.get(key).is_none_or(|it| !it.left_out.is_running(cx.now)));
        vault.seats_of(spend_path).is_ok_and(|seats| seats.into_iter().all(|seat| willing.contains(&seat)))
    }

    /// What the top-ups at old addresses are worth whose signers are there to sweep them.
    pub(super) fn top_ups_in_reach(&self, cx: &Context, view: &View) -> Sats {
        let in_reach = |from: &Vault| {
            let worth: Sats =
                top_ups::at(view.genesis, view.books, from.into()).iter().map(|&(_, gift)| gift).sum();
            let has_quorum = || self.spend_paths(cx, from, view.open_tiers(from), &[]).is_some();
            if worth > Sats::ZERO && has_quorum() { worth } else { Sats::ZERO }
        };
        let holds_gifts = |from: &&Vault| view.books.at((*from).into()).has_connector();
        view.retired().filter(holds_gifts).map(in_reach).sum()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SpendPaths {
    pub(super) cheapest: SpendPath,
    pub(super) script: SpendPath,
}

impl SpendPaths {
    fn of(vault: &Vault, tiers: &[Tier], seats: &[Seat]) -> Option<Self> {
        let script = script(vault, tiers, seats)?;
        let cheapest =
            (script.tier() == Tier::Normal).then(|| vault.cheapest_spend_path(seats.iter().copied()));
        Some(Self { cheapest: cheapest.flatten().unwrap_or(script), script })
    }

    pub(super) fn has_aggregate(self) -> bool {
        !matches!(self.cheapest, SpendPath::Script { .. })
    }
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
