//! The threat model's bound on liars and restored machines, and what breaks without each rule of the recovery.

#![cfg(test)]

use model::Clash::{HeightDenied, SealAndPayout, SealDenied, TwoSeals};
use model::{
    FounderPromise, MarkPromise, PledgePromise, RecoveryRule, Restores, StallPromise, StallRule,
    WitnessPromise,
};

const FIVE: Restores = Restores { federation: (5, 4, 3), liars: 0, restores: None, without: None };

#[test]
fn with_no_liar_any_number_of_restored_machines_does_no_harm() {
    for clash in [TwoSeals, SealAndPayout, SealDenied, HeightDenied] {
        assert!(!FIVE.can_cause(clash), "{clash:?}");
    }
}

#[test]
fn liars_and_restored_machines_do_harm_only_if_they_fill_the_overlap_of_two_quorums() {
    for (clash, overlap) in [(TwoSeals, 3), (SealAndPayout, 2), (SealDenied, 2)] {
        for liars in 1..overlap {
            let below = Restores { liars: liars.into(), restores: Some(overlap - liars - 1), ..FIVE };
            assert!(!below.can_cause(clash), "{clash:?} with {below:?}");
        }
    }
    assert!(Restores { liars: 2, restores: Some(1), ..FIVE }.can_cause(TwoSeals));
    assert!(Restores { liars: 1, restores: Some(1), ..FIVE }.can_cause(SealAndPayout));
    assert!(Restores { liars: 2, restores: Some(0), ..FIVE }.can_cause(SealDenied));
    assert!(Restores { liars: 1, restores: Some(0), ..FIVE }.can_cause(HeightDenied));
}

#[test]
fn each_rule_is_needed() {
    for (rule, clash) in [
        (RecoveryRule::Anchor, TwoSeals),
        (RecoveryRule::Anchor, HeightDenied),
        (RecoveryRule::Frontier, SealDenied),
        (RecoveryRule::Deadline, SealAndPayout),
        (RecoveryRule::Agreement, SealAndPayout),
    ] {
        assert!(Restores { without: Some(rule), ..FIVE }.can_cause(clash), "{rule:?}");
    }
}

#[test]
fn while_no_round_ends_every_device_that_returns_ends_up_voting_because_witnesses_abstain() {
    assert!(StallPromise::AllVoteAgain.holds(None));
    assert!(!StallPromise::AllVoteAgain.holds(Some(StallRule::Abstaining)));
}

#[test]
fn reboots_in_such_a_stall_undo_no_seal_because_an_abstention_is_kept() {
    assert!(StallPromise::OneSeal.holds(None));
    assert!(!StallPromise::OneSeal.holds(Some(StallRule::KeepingItsWord)));
}

#[test]
fn an_upgraded_witness_hides_no_emergency() {
    assert!(WitnessPromise::HidesNoEmergency.holds());
}

#[test]
fn an_upgraded_witness_invents_no_emergency() {
    assert!(WitnessPromise::InventsNoEmergency.holds());
}

#[test]
fn its_own_vote_stops_a_founder_that_has_forgotten_it_and_no_other() {
    assert!(FounderPromise::StopsAtAForgottenVote.holds());
    assert!(FounderPromise::StillFounds.holds());
}

#[test]
fn a_disk_that_was_warm_under_a_later_set_needs_no_stamp() {
    assert!(PledgePromise::AnIntactDiskIsEnough.holds());
}

#[test]
fn no_old_disk_makes_a_device_warm_without_its_pledge() {
    assert!(PledgePromise::NoneIsForgotten.holds());
}

#[test]
fn a_device_that_lowers_its_mark_keeps_a_deadline_that_a_roll_call_has_counted() {
    assert!(MarkPromise::KeepsACountedHeight.holds());
}

#[test]
fn a_device_lowers_a_mark_that_no_witness_has_reached() {
    assert!(MarkPromise::LeavesAFalseHeight.holds());
}
