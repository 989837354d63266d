//! What must always hold, and what must sometimes happen for that to mean anything.

use std::collections::BTreeSet;

use stateright::Property;

use crate::Protocol;
use crate::state::{Block, Set, State};

pub(crate) fn all() -> Vec<Property<Protocol>> {
    vec![
        Property::always("paid once", |model: &Protocol, state| {
            let paid = model.paid(state);
            BTreeSet::from_iter(&paid).len() == paid.len()
        }),
        Property::always("paid in order", |model: &Protocol, state| {
            let paid = model.paid(state);
            Block::FORKS.iter().any(|fork| fork.queue().starts_with(&paid))
        }),
        // Payments can be ahead of a device, and `never stuck` shows that it catches up.
        Property::always("paid as sealed", |model: &Protocol, state| {
            let paid = model.paid(state);
            finals(state).all(|block| block.queue().starts_with(&paid) || paid.starts_with(block.queue()))
        }),
        Property::always("one history", |_, state| {
            finals(state).all(|a| finals(state).all(|b| a.agrees_with(b)))
        }),
        Property::always("one set an epoch", |_, state: &State| {
            let has_sat = |set| state.decided.iter().any(|seal| seal.office == set);
            !(has_sat(Set::ElectedOnA) && has_sat(Set::ElectedOnB))
        }),
        // Liars can always keep a bare quorum short. The calm run does not know which devices have been replaced.
        Property::always("never stuck", |model: &Protocol, state| {
            model.bounds.liars > 0 || model.bounds.replaced > 0 || model.can_recover(state)
        }),
        Property::sometimes("a normal payout is buried", |_, state: &State| {
            state.basalt.mined[..state.basalt.buried].iter().any(|payout| !payout.by_emergency)
        }),
        Property::sometimes("Basalt settles a block", |_, state: &State| {
            state.decided.is_empty() && state.devices.iter().all(|device| device.disk.sealed.is_some())
        }),
        Property::sometimes(
            "a handover ends an emergency",
            |_, state: &State| matches!(state.basalt.mined[..], [first, second] if first.by_emergency && first.to == Set::First && second.to != Set::First),
        ),
        Property::sometimes("payouts on rival forks are both signed", |_, state: &State| {
            let signed =
                || state.payouts.iter().filter(|(_, signed)| **signed).filter_map(|(baton, _)| baton.last());
            signed().any(|a| signed().any(|b| !a.relies_on.agrees_with(b.relies_on)))
        }),
        Property::sometimes("a payout is signed against a polka", |_, state: &State| {
            let relied_on = || state.payouts.keys().flatten().map(|payout| payout.relies_on);
            state
                .devices
                .iter()
                .filter_map(|device| device.lock)
                .any(|lock| relied_on().any(|block| !block.agrees_with(lock.block)))
        }),
    ]
}

/// Every block that has a commit, or that an honest device holds to be final.
fn finals(state: &State) -> impl Iterator<Item = Block> {
    let held = state.devices.iter().filter_map(|device| device.disk.sealed);
    state.decided.iter().map(|seal| seal.block).chain(held)
}
