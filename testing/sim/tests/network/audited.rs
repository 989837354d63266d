//! `larkspur audit` passes whatever honest signers do, and a node that withholds seals cannot make it accuse them.

use std::collections::BTreeSet;
use std::sync::Arc;

use chain::Hashrate;
use primitives::Sats;
use sim::{Topology, Trial};
use store::{MemoryStore, SharedStore};

use crate::{chain, forwarding_network, seconds};

#[track_caller]
fn assert_nobody_is_accused(trial: &Trial) {
    let host = trial.cluster.followers().next().unwrap();
    trial.cluster.audit_at(host, 0).unwrap().unwrap();
    for withheld in 1..=trial.checker.offices().count() {
        let finding = trial.cluster.audit_at(host, withheld).unwrap().err();
        assert_eq!(finding.filter(|it| it.is_conclusive()), None, "with {withheld} seals withheld");
    }
}

#[test]
fn an_audit_passes_forwards_renewals_and_the_sweeps_of_late_deposits_and_dust() {
    audit_a_renewal(false);
}

#[test]
fn an_audit_finds_the_roots_that_the_signers_found_through_a_renewal() {
    let trial = audit_a_renewal(true);

    let host = trial.cluster.followers().next().unwrap();
    let committed = chain(&trial.cluster, host).commitments().count() as u64;
    assert!(committed > 1);
    assert_eq!(trial.cluster.audit_at(host, 0).unwrap().unwrap().snapshots, committed);
}

fn audit_a_renewal(signs_blocks: bool) -> Trial {
    let mut trial = forwarding_network(Topology { epoch_blocks: 100, signs_blocks, ..Topology::default() });
    trial.work_for(seconds(30)).unwrap();
    for host in trial.cluster.producers() {
        trial.cluster.steer(host, Some(Hashrate::from_share(0.08)), None);
    }
    let first = trial.checker.offices().next().unwrap().clone();
    trial.users.top_up(&mut trial.cluster, &first, Sats(370));
    trial.users.deposit(&mut trial.cluster, &first, Sats(50_000_000));
    let observer = trial.cluster.followers().next().unwrap();
    let limit = trial.cluster.now() + seconds(600);
    while chain(&trial.cluster, observer).void_elections().next().is_none() {
        assert!(trial.cluster.now() < limit, "no election was void");
        trial.watch_for(seconds(1)).unwrap();
    }
    trial.watch_for(seconds(20)).unwrap();

    let summary = trial.finish().unwrap();
    assert!(summary.recycles > 1 && summary.forwarded > 0, "{summary:?}");
    assert_nobody_is_accused(&trial);
    trial
}

#[test]
fn an_audit_that_goes_on_from_earlier_ones_says_what_one_from_genesis_says() {
    audit_again_and_again(false);
}

#[test]
fn an_audit_that_goes_on_from_earlier_ones_confirms_the_same_snapshots() {
    let trial = audit_again_and_again(true);

    let report = trial.cluster.audit_at(trial.cluster.followers().next().unwrap(), 0);
    assert!(report.unwrap().unwrap().snapshots > 1);
}

/// Each audit follows one at a node that withheld its newest seal, and so left blocks that were not final.
fn audit_again_and_again(signs_blocks: bool) -> Trial {
    let mut trial = forwarding_network(Topology { epoch_blocks: 100, signs_blocks, ..Topology::default() });
    let (host, mut memory) =
        (trial.cluster.followers().next().unwrap(), MemoryStore::shared() as SharedStore);
    let mut paid = BTreeSet::new();
    for reorg in [0, 0, 2, 0, 4, 0, 0, 3, 0, 0] {
        trial.work_for(seconds(12)).unwrap();
        let before = memory.clone();
        let finding = trial.cluster.audit_from(&mut memory, host, 1).and_then(Result::err);
        assert_eq!(finding.filter(|it| it.is_conclusive()), None);

        let resumed = trial.cluster.audit_from(&mut memory, host, 0);

        assert_eq!(resumed, trial.cluster.audit_at(host, 0));
        assert!(Arc::ptr_eq(&before, &memory), "a shallow reorg made it start again");
        paid.extend(resumed.and_then(Result::ok).map(|report| report.paid));
        if reorg > 0 {
            trial.cluster.reorg_basalt(reorg);
        }
    }
    assert!(paid.len() > 4 && trial.checker.offices().count() > 2, "{paid:?}");
    trial
}
