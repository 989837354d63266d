//! An honest quorum can seal from every state, and a lost one leaves the answers and the emergency path.
//!
//! With `--nocapture` each test prints its state counts and counterexamples.

#![cfg(test)]

use model::vouching::Promise::{FinishesWhatItBegins, GoesOn, KeepsAnswering, KeepsEmergencyPath};
use model::vouching::{Progress, ProgressRule};

/// As with 15, fewer devices than a quorum are enough to be witnesses.
const FIVE: Progress =
    Progress { federation: (5, 4, 3), faults: 3, blocks: 2, has_election: false, without: None };

const ELECTION: Progress = Progress { has_election: true, ..FIVE };

#[test]
fn no_faults_or_forced_overrides_leave_an_honest_network_stuck() {
    for model in [FIVE, ELECTION] {
        let outcome = model.check(&[GoesOn, KeepsAnswering, KeepsEmergencyPath, FinishesWhatItBegins]);
        println!("{model:?}: {outcome}");
        assert!(outcome.counterexample.is_none());
    }
}

#[test]
fn each_rule_that_the_last_release_lacked_is_needed() {
    for (rule, model, promise) in [
        (ProgressRule::AwaitWitnesses, FIVE, KeepsAnswering),
        (ProgressRule::SameOffer, FIVE, FinishesWhatItBegins),
        (ProgressRule::ForcedRejoin, FIVE, GoesOn),
        (ProgressRule::LaterTwin, ELECTION, GoesOn),
        (ProgressRule::SameBlock, FIVE, GoesOn),
        (ProgressRule::LastResort, FIVE, GoesOn),
        (ProgressRule::NotKeptIsNoRival, FIVE, GoesOn),
        (ProgressRule::SpentMark, FIVE, KeepsEmergencyPath),
    ] {
        let outcome = Progress { without: Some(rule), ..model }.check(&[promise]);
        println!("without {rule:?}: {outcome}");
        assert!(outcome.counterexample.is_some(), "{rule:?}");
    }
}
