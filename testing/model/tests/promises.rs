//! The model at the smallest bounds that can show each failure, with every rule and without each.

#![cfg(test)]

use model::{Bounds, Protocol, Rule};

/// The smallest federation in which locked devices can block a payout while pledged ones block a seal.
const THREE: Bounds =
    Bounds { federation: (3, 3, 2), liars: 0, replaced: 0, payouts: 2, polkas: 1, without: None };

#[track_caller]
fn holds(bounds: Bounds) {
    let findings = Protocol::new(bounds).check();
    println!("{bounds:?}: {} states", findings.states);
    assert!(findings.broken.is_empty() && findings.unseen.is_empty(), "{findings:#?}");
}

#[track_caller]
fn breaks(promise: &'static str, bounds: Bounds) {
    let findings = Protocol::new(bounds).try_to_break(promise);
    println!("{bounds:?}: {:?}", findings.broken.get(promise).expect("the promise breaks"));
}

#[test]
fn honest_devices_keep_every_promise_and_never_get_stuck() {
    holds(THREE);
}

#[test]
fn a_liar_does_no_harm_while_every_seal_and_every_payout_share_an_honest_device() {
    holds(Bounds { liars: 1, ..THREE });
}

#[test]
fn liars_that_fill_the_overlap_of_a_seal_and_a_payout_split_the_history() {
    breaks("one history", Bounds { federation: (4, 3, 2), liars: 1, payouts: 1, ..THREE });
}

#[test]
fn liars_that_fill_the_overlap_of_two_seals_seat_two_sets() {
    breaks("one set an epoch", Bounds { federation: (4, 3, 2), liars: 2, payouts: 0, polkas: 2, ..THREE });
}

/// One polka seats the new devices, and the second is theirs.
const REPLACING: Bounds = Bounds { replaced: 1, payouts: 1, polkas: 2, ..THREE };

#[test]
fn one_new_device_leaves_a_pledged_one_in_every_seal() {
    let findings = Protocol::new(REPLACING).check();
    println!("{REPLACING:?}: {} states", findings.states);
    assert!(findings.broken.is_empty(), "{findings:#?}");
}

#[test]
fn two_new_devices_at_once_seal_against_the_pledges_of_the_retired_ones() {
    breaks("paid as sealed", Bounds { replaced: 2, ..REPLACING });
}

#[test]
fn a_new_device_counts_as_a_liar_until_its_handover_is_buried() {
    breaks("paid as sealed", Bounds { liars: 1, ..REPLACING });
}

#[test]
fn without_the_pledge_a_seal_orphans_a_signed_payout() {
    breaks("paid as sealed", Bounds { without: Some(Rule::Pledge), payouts: 1, ..THREE });
}

#[test]
fn without_the_lock_check_a_payout_orphans_a_seal() {
    breaks("paid as sealed", Bounds { without: Some(Rule::Lock), payouts: 1, ..THREE });
}

#[test]
fn without_the_parents_chain_check_the_funds_freeze() {
    breaks("never stuck", Bounds { without: Some(Rule::ParentsChain), ..THREE });
}

#[test]
fn if_producers_ignore_an_undecided_lock_the_funds_freeze() {
    breaks("never stuck", Bounds { without: Some(Rule::FollowLock), payouts: 0, ..THREE });
}
