//! Signers that go on sealing and refuse to sign, while elections take office. The reduced quorums still get all the work done.

use rayon::prelude::*;
use sim::{FederationSize, HostId, Topology, Trial};

use crate::seconds;

/// Elections close about every 8 Basalt blocks, so several take office before each deadline.
fn assert_all_is_paid_although_refused_by(hosts: impl Fn(&Trial) -> Vec<HostId>) {
    let topology = Topology {
        federation: FederationSize::SEVEN,
        producers: vec![1; 6],
        committee_size: 6,
        emergency_delay_blocks: 24,
        ..Topology::default()
    };
    let mut trial = Trial::new(topology, 0);
    hosts(&trial).into_iter().for_each(|host| trial.cluster.refuse_to_sign(host));

    trial.work_for(seconds(50)).unwrap();

    let summary = trial.finish().unwrap();
    assert!(summary.emergency_payouts > 0 && summary.recycles > 3, "{summary:?}");
}

#[test]
fn the_queue_is_paid_although_three_devices_of_seven_only_seal() {
    assert_all_is_paid_although_refused_by(|trial| trial.cluster.devices().take(3).collect());
}

#[test]
fn the_queue_is_paid_although_half_of_the_members_only_attest() {
    assert_all_is_paid_although_refused_by(|trial| trial.cluster.producers().take(3).collect());
}

#[test]
fn and_so_it_is_among_all_the_usual_faults() {
    let runs: Vec<_> = (0..4).into_par_iter().map(|seed| sim::refuse_to_sign(seed).unwrap()).collect();

    assert!(runs.iter().all(|run| run.emergency_payouts > 0 && run.recycles > 0));
}

/// The simulation once lost this change of mind, so a fault outlasted its repair.
#[test]
fn members_that_agree_to_sign_while_they_are_paused_sign_once_they_resume() {
    let mut trial = Trial::new(Topology::default(), 0);
    let members = Vec::from_iter(trial.cluster.producers());
    members.iter().for_each(|&host| trial.cluster.refuse_to_sign(host));
    trial.work_for(seconds(10)).unwrap();

    for host in members {
        trial.cluster.pause(host);
        trial.cluster.agree_to_sign(host);
        trial.cluster.resume(host);
    }

    assert!(trial.finish().unwrap().withdrawals > 0);
}
