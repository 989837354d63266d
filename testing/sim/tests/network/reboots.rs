//! Devices that have lost their anchors get back to work, or else call their operators.

use primitives::Sats;
use replica::Wait;
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::MemoryStore;

use crate::loss::{Loss, is_back, let_them_try};
use crate::lost_disks::{expect_another_seal, hosts, is_saved_at, quiet_network};
use crate::{chain, run_until, seconds};

fn is_cold(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().signers().is_cold()
}

fn in_an_emergency(federation: FederationSize, survivors: usize) -> Trial {
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks: 20, ..Topology::default() });
    trial.cluster.devices().skip(survivors).for_each(|host| trial.cluster.crash(host));
    run_until(&mut trial.cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    trial
}

/// No more than six machines are ever down at once, and no disk is touched.
#[test]
fn devices_that_reboot_in_turn_while_the_quorum_is_lost_go_on_when_the_eleventh_returns() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    hosts(10..15).into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(8));
    for host in hosts(0..6) {
        cluster.reboot(host);
        cluster.start(host);
        let_them_try(cluster, &[host]);
    }
    cluster.start(HostId(10));
    expect_another_seal(cluster, &hosts(0..11));
}

#[test]
fn seven_machines_that_reboot_at_once_need_no_operator_and_nor_do_the_next_seven() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    for group in [hosts(0..7), hosts(7..14)] {
        group.iter().for_each(|&host| cluster.reboot(host));
        group.iter().for_each(|&host| cluster.start(host));
        run_until(cluster, |cluster| group.iter().all(|&host| is_back(cluster, host)));
    }
    expect_another_seal(cluster, &hosts(0..15));
}

/// Five witnesses are left each time, and those of the second time include the first three.
#[test]
fn three_of_the_last_eight_machines_are_replaced_and_then_three_more_and_they_pay_with_no_operator() {
    let Trial { cluster, users, .. } = &mut in_an_emergency(FederationSize::FIFTEEN, 8);
    for group in [hosts(0..3), hosts(3..6)] {
        group.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
        group.iter().for_each(|&host| cluster.start(host));
        run_until(cluster, |cluster| group.iter().all(|&host| cluster.is_ready(host)));
    }
    let id = users.withdraw(cluster, HostId(0), 0, Sats(50_000)).unwrap().id();
    run_until(cluster, |cluster| is_saved_at(cluster, HostId(5), id));
}

/// A buried payout makes three of five warm, but one of their two witnesses has died by then.
#[test]
fn devices_that_a_payout_has_made_warm_vote_again_or_call_their_operators() {
    let cluster = &mut in_an_emergency(FederationSize::FIVE, 5).cluster;
    let (rebooted, dying) = (hosts(0..3), HostId(4));
    rebooted.iter().for_each(|&host| cluster.reboot(host));
    rebooted.iter().for_each(|&host| cluster.start(host));
    cluster.keep_back(1.0);
    cluster.run_for(seconds(20));
    cluster.keep_back(0.0);
    run_until(cluster, |it| {
        it.replica(dying).unwrap().custody().basalt().baton().unwrap().relies_on.height
            > chain(it, dying).sealed().height
    });
    cluster.crash(dying);
    run_until(cluster, |cluster| rebooted.iter().all(|&host| !is_cold(cluster, host)));

    cluster.run_for(seconds(90));
    for host in rebooted {
        let absence = cluster.replica(host).unwrap().signers().absence();
        assert!(absence.as_ref().is_none_or(|it| it.needs_operator), "{host} waits for ever: {absence:?}");
    }
}

/// Otherwise a recovery that hangs would pass the random seeds.
#[test]
fn the_simulated_operators_override_no_device_whose_witnesses_could_sign_its_payout() {
    let (mut trial, replaced) = (in_an_emergency(FederationSize::FIVE, 3), HostId(0));
    trial.has_reboots = true;
    trial.cluster.keep_back(1.0);
    Loss::Machine.strike(&mut trial.cluster, replaced, &MemoryStore::default());
    trial.cluster.start(replaced);

    trial.watch_for(seconds(90)).unwrap();

    let absence = trial.cluster.replica(replaced).unwrap().signers().absence().expect("it was overridden");
    assert_eq!((absence.wait, absence.needs_operator), (Wait::BuriedPayout, true));
    trial.cluster.keep_back(0.0);
    run_until(&mut trial.cluster, |cluster| !is_cold(cluster, replaced));
}
