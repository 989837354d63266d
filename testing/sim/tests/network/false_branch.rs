//! A halt for a branch that only a faulty Basalt server showed ends with its repair, and a true halt does not.

use sim::{Cluster, HostId, Topology, Trial};

use crate::{chain, run_until, run_while, seconds};

fn is_halted(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().custody().alarm().is_some()
}

/// The servers of `hosts` show a branch that lacks a sealed deposit, and that Basalt will not pass. Then they show the first branch again.
fn halt_and_repair(hosts: &[HostId]) -> Trial {
    let topology = Topology { epoch_blocks: 10_000, emergency_delay_blocks: 4_032, ..Topology::default() };
    let mut trial = Trial::new(topology, 0);
    let mut branch = trial.cluster.ledger().clone();
    (0..500).for_each(|_| drop(branch.mine()));
    while hosts.iter().any(|&host| chain(&trial.cluster, host).last_sealed_credit().is_none()) {
        trial.work_for(seconds(5)).unwrap();
    }
    let cluster = &mut trial.cluster;
    hosts.iter().for_each(|&host| cluster.falsify_server(host, Some(branch.clone())));
    let tip = |cluster: &Cluster, host| cluster.replica(host).unwrap().custody().basalt().block();
    run_until(cluster, |it| {
        hosts.iter().all(|&host| is_halted(it, host) && tip(it, host) == Some(branch.tip()))
    });
    hosts.iter().for_each(|&host| cluster.falsify_server(host, None));
    trial
}

#[test]
fn a_false_halt_ends_with_the_repair_of_the_server_while_the_others_go_on_sealing() {
    let [device, member, follower] = [0, 7, 8].map(HostId);
    for (host, restarts) in [(device, true), (member, false), (follower, true)] {
        let mut trial = halt_and_repair(&[host]);
        let cluster = &mut trial.cluster;
        if restarts {
            cluster.call(host, |it, _| it.sync().unwrap());
            cluster.crash(host);
            cluster.start(host);
            run_until(cluster, |it| is_halted(it, host));
        }

        run_until(cluster, |it| !is_halted(it, host));
        if host == device {
            // It may have stated the false height in a roll call, and only its operator can take that back.
            cluster.call(host, |it, _| {
                it.operator().discard_record();
                it.operator().vouch_for_seal(primitives::SealNumber::ZERO);
            });
        }
        run_until(cluster, |it| it.is_ready(host));

        trial.work_for(seconds(10)).unwrap();
        trial.finish().unwrap();
    }
}

/// To the signers this is a true reorg, and then servers with disks from before it.
#[test]
fn servers_that_go_back_to_the_shorter_branch_lift_no_halt_of_either_layer() {
    for halted in [0..2, 4..6, 0..9] {
        let halted = Vec::from_iter(halted.map(HostId));
        let mut trial = halt_and_repair(&halted);

        run_while(&mut trial.cluster, seconds(20), |it| halted.iter().all(|&host| is_halted(it, host)));
    }
}

#[test]
#[should_panic(expected = "it waits for the false height")]
fn a_device_that_has_stated_the_false_height_rejoins_without_its_operator() {
    let device = HostId(0);
    let cluster = &mut halt_and_repair(&[device]).cluster;
    // With another device away, roll calls ask this one too.
    cluster.pause(HostId(1));
    cluster.hosts().filter(|&host| host != HostId(1)).for_each(|host| _ = crate::answers(cluster, host));
    cluster.resume(HostId(1));
    run_until(cluster, |it| !is_halted(it, device));

    cluster.call(device, |it, _| it.sync().unwrap());
    cluster.crash(device);
    cluster.start(device);
    cluster.run_for(seconds(30));

    let wait = cluster.replica(device).unwrap().signers().absence().map(|it| it.wait);
    assert!(!matches!(wait, Some(replica::Wait::BelowMarks(_))), "it waits for the false height");
}

#[test]
#[should_panic(expected = "it stays on the false branch")]
fn a_node_leaves_a_longer_false_branch_that_undid_no_credit() {
    let member = HostId(7);
    let cluster = &mut Trial::new(Topology { epoch_blocks: 10_000, ..Topology::default() }, 0).cluster;
    run_until(cluster, |it| it.is_ready(member));
    let mut branch = cluster.ledger().clone();
    (0..500).for_each(|_| drop(branch.mine()));
    let false_tip = Some(branch.tip());
    let is_misled = |it: &Cluster| it.replica(member).unwrap().custody().basalt().block() == false_tip;
    cluster.falsify_server(member, Some(branch));
    run_until(cluster, is_misled);

    cluster.falsify_server(member, None);
    cluster.call(member, |it, _| it.sync().unwrap());
    cluster.crash(member);
    cluster.start(member);
    let tip = chain(cluster, HostId(0)).tip();
    cluster.run_for(seconds(30));

    assert!(chain(cluster, HostId(0)).sealed().height > tip.height, "the others made no new seal");
    assert!(!is_misled(cluster), "it stays on the false branch");
}
