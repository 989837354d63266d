//! A halt for a branch that only a faulty Basalt server showed ends with its repair, and a true halt does not.

use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::loss::Loss;
use crate::{chain, run_until, run_while, seconds};

fn is_halted(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().custody().alarm().is_some()
}

fn basalt_tip(cluster: &Cluster, host: HostId) -> Option<bitcoin::BlockHash> {
    cluster.replica(host).unwrap().custody().basalt().block()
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
    run_until(cluster, |it| {
        hosts.iter().all(|&host| is_halted(it, host) && basalt_tip(it, host) == Some(branch.tip()))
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
                it.operator().vouch_for(primitives::SealNumber::ZERO);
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
fn a_device_that_has_stated_the_false_height_rejoins_without_its_operator() {
    rejoin_below_a_false_height(Cluster::crash);
}

#[test]
fn so_does_one_whose_machine_reboots_with_the_repair() {
    rejoin_below_a_false_height(Cluster::reboot);
}

fn rejoin_below_a_false_height(stop: fn(&mut Cluster, HostId)) {
    let device = HostId(0);
    let cluster = &mut halt_and_repair(&[device]).cluster;
    // With another device away, roll calls ask this one too.
    cluster.pause(HostId(1));
    cluster.hosts().filter(|&host| host != HostId(1)).for_each(|host| _ = crate::answers(cluster, host));
    cluster.resume(HostId(1));
    run_until(cluster, |it| !is_halted(it, device));

    cluster.call(device, |it, _| it.sync().unwrap());
    stop(cluster, device);
    cluster.start(device);
    cluster.run_for(seconds(30));

    let wait = cluster.replica(device).unwrap().signers().absence().map(|it| it.wait);
    assert!(!matches!(wait, Some(signer::Wait::BelowMarks(_))), "it waits for the false height");
}

/// The servers of `hosts` show a longer branch that undoes nothing, and then the true one again. Returns the false tip too.
fn mislead_and_repair(hosts: &[HostId]) -> (Trial, Option<bitcoin::BlockHash>) {
    mislead_and_repair_on(Topology::default(), hosts)
}

fn mislead_and_repair_on(topology: Topology, hosts: &[HostId]) -> (Trial, Option<bitcoin::BlockHash>) {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..topology }, 0);
    let cluster = &mut trial.cluster;
    run_until(cluster, |it| hosts.iter().all(|&host| it.is_ready(host)));
    let mut branch = cluster.ledger().clone();
    (0..500).for_each(|_| drop(branch.mine()));
    let false_tip = Some(branch.tip());
    hosts.iter().for_each(|&host| cluster.falsify_server(host, Some(branch.clone())));
    run_until(cluster, |it| hosts.iter().all(|&host| basalt_tip(it, host) == false_tip));
    hosts.iter().for_each(|&host| cluster.falsify_server(host, None));
    (trial, false_tip)
}

#[test]
fn a_node_leaves_a_longer_false_branch_that_undid_no_credit() {
    let [device, member, follower] = [0, 7, 8].map(HostId);
    for (host, restarts) in [(member, true), (device, true), (device, false), (follower, false)] {
        let (mut trial, false_tip) = mislead_and_repair(&[host]);
        let cluster = &mut trial.cluster;
        if restarts {
            cluster.call(host, |it, _| it.sync().unwrap());
            cluster.crash(host);
            cluster.start(host);
        }
        let tip = chain(cluster, HostId(1)).tip();
        cluster.run_for(seconds(30));

        assert!(chain(cluster, HostId(1)).sealed().height > tip.height, "the others made no new seal");
        assert!(basalt_tip(cluster, host) != false_tip, "it stays on the false branch");
        run_until(cluster, |it| it.is_ready(host) && it.replica(host).unwrap().signers().absence().is_none());
        trial.work_for(seconds(10)).unwrap();
        trial.finish().unwrap();
    }
}

#[test]
fn a_node_leaves_a_branch_with_signed_blocks_too_if_that_is_far_ahead() {
    let (device, topology) = (HostId(0), Topology { signs_blocks: true, ..Topology::default() });
    let (Trial { cluster, .. }, false_tip) = &mut mislead_and_repair_on(topology, &[device]);
    run_until(cluster, |it| basalt_tip(it, device) != *false_tip && crate::loss::is_back(it, device));
}

#[test]
fn a_node_keeps_its_books_while_its_server_is_only_behind() {
    let follower = HostId(8);
    let cluster = &mut crate::busy_network(Topology::default()).cluster;
    let height = cluster.ledger().height();
    cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
    cluster.run_for(seconds(2));
    let tip = basalt_tip(cluster, follower);

    cluster.hold_server_at(follower, Some(height - 1));

    run_while(cluster, seconds(40), |it| basalt_tip(it, follower) == tip);
}

/// Three of five devices have told a client of a block. One of them loses it, and reaches only the two that never had it.
#[test]
fn a_device_does_not_take_back_a_height_that_a_roll_call_has_counted() {
    let topology = Topology { federation: FederationSize::FIVE, epoch_blocks: 10_000, ..Topology::default() };
    let cluster = &mut crate::busy_network(topology).cluster;
    let (device, height) = (HostId(2), cluster.ledger().height());
    cluster.hosts().skip(3).for_each(|host| cluster.hold_server_at(host, Some(height)));
    let read = |it: &Cluster| it.replica(device).unwrap().custody().basalt().height().unwrap().0;
    run_until(cluster, |it| read(it) > height);
    assert!(crate::answers(cluster, device));

    cluster.cut_off(&[HostId(0), HostId(1)], true);
    cluster.hold_server_at(device, Some(height));
    Loss::Disk.strike(cluster, device, &store::MemoryStore::default());
    cluster.start(device);
    cluster.run_for(seconds(40));

    assert_eq!(read(cluster), height);
    let wait = cluster.replica(device).unwrap().signers().absence().map(|it| it.wait);
    assert!(matches!(wait, Some(signer::Wait::BelowMarks(marks)) if marks.basalt.0 > height), "{wait:?}");
}
