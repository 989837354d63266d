//! Devices that have lost their anchors get back to work, or else call their operators.

use primitives::{Sats, SealNumber};
use signer::Wait;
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

/// The devices have the disks and the memory that a restore of every machine would have left them.
#[test]
fn devices_go_on_by_themselves_after_a_power_cut_at_all_of_them() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let (cluster, devices) = (&mut trial.cluster, hosts(0..5));
    devices.iter().for_each(|&host| cluster.reboot(host));
    devices.iter().for_each(|&host| cluster.start(host));
    let_them_try(cluster, &devices);
    assert!(devices.iter().all(|&host| is_back(cluster, host)), "they wait for their operators");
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

fn reboot_in_turn(cluster: &mut Cluster, devices: &[HostId], at_once: usize) {
    for group in devices.chunks(at_once) {
        group.iter().for_each(|&host| cluster.reboot(host));
        group.iter().for_each(|&host| cluster.start(host));
        run_until(cluster, |cluster| group.iter().all(|&host| is_back(cluster, host)));
    }
}

/// Reboots `absent`, and leaves them down. That is done between two seals, or while some other device is locked.
fn lose_the_quorum(cluster: &mut Cluster, absent: &[HostId], leaves_a_lock: bool) {
    let locks = |cluster: &Cluster| {
        Vec::from_iter(
            cluster
                .devices()
                .filter(|&host| cluster.replica(host).is_some_and(|it| it.signers().lock().is_some())),
        )
    };
    if leaves_a_lock {
        run_until(cluster, |it| {
            locks(it).iter().any(|host| !absent.contains(host))
                && locks(it).iter().all(|host| !absent.contains(host))
        });
    } else {
        cluster.producers().for_each(|host| cluster.pause(host));
        cluster.run_for(seconds(1));
    }
    absent.iter().for_each(|&host| cluster.reboot(host));
    cluster.producers().for_each(|host| cluster.resume(host));
    cluster.run_for(seconds(2));
    assert_eq!(!locks(cluster).is_empty(), leaves_a_lock);
}

#[test]
fn every_device_votes_again_after_the_survivors_of_an_emergency_have_rebooted_in_turn() {
    for (federation, survivors, at_once, leaves_a_lock) in [
        (FederationSize::FIFTEEN, 10, 2, false),
        (FederationSize::FIVE, 3, 1, false),
        (FederationSize::FIVE, 3, 1, true),
    ] {
        let mut trial =
            quiet_network(Topology { federation, emergency_delay_blocks: 40, ..Topology::default() });
        let (cluster, devices) = (&mut trial.cluster, hosts(0..federation.devices as u8));
        let (survivors, absent) = devices.split_at(survivors);
        lose_the_quorum(cluster, absent, leaves_a_lock);
        run_until(cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
        reboot_in_turn(cluster, &survivors.repeat(if at_once == 1 { 3 } else { 1 }), at_once);

        absent.iter().for_each(|&host| cluster.start(host));
        expect_another_seal(cluster, &devices);
    }
}

#[test]
fn devices_that_reboot_in_turn_become_warm_while_seals_wait_for_the_members() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let (cluster, devices) = (&mut trial.cluster, hosts(0..5));
    cluster.producers().for_each(|host| cluster.crash(host));
    reboot_in_turn(cluster, &devices.repeat(3), 1);

    cluster.producers().for_each(|host| cluster.start(host));
    expect_another_seal(cluster, &devices);
}

fn without_handovers() -> Trial {
    let mut trial = Trial::new(
        Topology { federation: FederationSize::FIVE, emergency_delay_blocks: 40, ..Topology::default() },
        0,
    );
    let cluster = &mut trial.cluster;
    cluster.keep_back(1.0);
    run_until(cluster, |it| it.devices().all(|host| is_back(it, host)));
    trial
}

/// Sets take office until the first one's deadline has passed, and Basalt mines no handover.
fn past_the_batons_deadline(has_an_emergency: bool) -> Trial {
    let mut trial = without_handovers();
    pass_the_batons_deadline(&mut trial.cluster, has_an_emergency);
    trial
}

fn pass_the_batons_deadline(cluster: &mut Cluster, has_an_emergency: bool) {
    let deadline = chain(cluster, HostId(0)).office().signers.deadline();
    let absent = if has_an_emergency { hosts(3..5) } else { Vec::new() };
    absent.iter().for_each(|&host| cluster.crash(host));
    cluster.run_for(seconds(40));
    run_until(cluster, |it| it.ledger().height() > deadline.0 + 6);
    absent.iter().for_each(|&host| cluster.start(host));
    run_until(cluster, |it| chain(it, HostId(0)).office().signers.deadline().0 > it.ledger().height() + 20);
}

#[test]
fn new_machines_stop_no_seals_once_the_batons_address_is_past_its_deadline_unless_there_was_an_emergency() {
    for has_an_emergency in [false, true] {
        let (cluster, rebooted) = (&mut past_the_batons_deadline(has_an_emergency).cluster, hosts(0..2));
        rebooted.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
        rebooted.iter().for_each(|&host| cluster.start(host));
        let_them_try(cluster, &rebooted);
        assert_eq!(
            rebooted.iter().map(|&host| is_cold(cluster, host)).collect::<Vec<_>>(),
            [has_an_emergency; 2]
        );
    }
}

fn upgrade_records(cluster: &mut Cluster) {
    cluster.devices().for_each(|host| cluster.upgrade_record(host));
    run_until(cluster, |it| it.devices().all(|host| is_back(it, host)));
}

/// Whether each of two devices stays cold after a reboot.
fn reboot_two(cluster: &mut Cluster) -> [bool; 2] {
    let rebooted = [0, 1].map(HostId);
    rebooted.iter().for_each(|&host| cluster.reboot(host));
    rebooted.iter().for_each(|&host| cluster.start(host));
    let_them_try(cluster, &rebooted);
    rebooted.map(|host| is_cold(cluster, host))
}

/// The same, if they lose their disks too.
fn replace_two(cluster: &mut Cluster) -> [bool; 2] {
    hosts(0..2).into_iter().for_each(|host| cluster.swap_disk(host, &MemoryStore::default()));
    reboot_two(cluster)
}

#[test]
fn reboots_stop_no_seals_if_the_batons_address_passes_its_deadline_after_the_upgrade() {
    let cluster = &mut without_handovers().cluster;
    upgrade_records(cluster);
    pass_the_batons_deadline(cluster, false);
    for strike in [reboot_two, replace_two] {
        assert_eq!(strike(cluster), [false; 2]);
        expect_another_seal(cluster, &hosts(0..5));
    }
}

#[test]
fn an_emergency_from_before_the_upgrade_keeps_new_machines_cold() {
    let cluster = &mut past_the_batons_deadline(true).cluster;
    upgrade_records(cluster);
    assert_eq!(replace_two(cluster), [true; 2]);
}

/// Their disks have been warm under a later set, and so hold every pledge that the baton's deadline allowed.
#[test]
fn reboots_stop_no_seals_if_the_batons_address_passed_its_deadline_before_the_upgrade() {
    for has_an_emergency in [false, true] {
        let cluster = &mut past_the_batons_deadline(has_an_emergency).cluster;
        upgrade_records(cluster);
        expect_another_seal(cluster, &hosts(0..5));
        assert_eq!(reboot_two(cluster), [false; 2], "they stay cold");
        expect_another_seal(cluster, &hosts(0..5));
    }
}

/// The old records look just as they would after an emergency in which only the replaced devices had pledged.
#[test]
fn new_machines_wait_for_one_handover_if_the_batons_address_passed_its_deadline_before_the_upgrade() {
    let cluster = &mut past_the_batons_deadline(false).cluster;
    upgrade_records(cluster);
    assert_eq!(replace_two(cluster), [true; 2]);

    cluster.keep_back(0.0);
    cluster.run_for(seconds(60));
    expect_another_seal(cluster, &hosts(0..5));
}

/// Reboots in an emergency under release 0.2.0 have left so many of five devices warm, but voting nil.
fn upgraded_with_stuck_devices(stuck: u8, do_members_vouch: bool) -> Trial {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let cluster = &mut trial.cluster;
    cluster.run_without_vouching(cluster.producers().filter(|_| !do_members_vouch));
    hosts(0..stuck).into_iter().for_each(|host| cluster.drop_frontier(host));
    cluster.devices().for_each(|host| cluster.upgrade_record(host));
    let_them_try(cluster, &hosts(0..5));
    trial
}

#[test]
fn stuck_devices_vote_again_after_the_upgrade_if_enough_others_know_the_rounds() {
    expect_another_seal(&mut upgraded_with_stuck_devices(3, false).cluster, &hosts(0..5));
}

/// They may have made a seal among themselves, which only a stopped node holds. The members would know of its block.
#[test]
fn a_whole_quorum_of_stuck_devices_votes_again_after_the_upgrade() {
    expect_another_seal(&mut upgraded_with_stuck_devices(4, true).cluster, &hosts(0..5));
}

/// The others cannot tell this from the story above. An override stands in for the buried payouts that made the four warm.
#[test]
fn stuck_devices_do_not_decide_again_a_seal_that_only_a_stopped_node_holds() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let (cluster, stuck) = (&mut trial.cluster, hosts(0..4));
    let holder = cluster.followers().next().unwrap();
    run_until(cluster, |it| it.hosts().all(|host| chain(it, host).sealed() == chain(it, host).deep()));
    cluster.hosts().for_each(|host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let backups = Vec::from_iter(cluster.hosts().map(|host| (host, cluster.backup(host))));
    let number = chain(cluster, holder).last_seal_number().next();
    cluster.crash(HostId(4));
    run_until(cluster, |it| chain(it, holder).last_seal_number() == number);

    cluster.crash(holder);
    cluster.run_without_vouching(cluster.producers());
    for (host, backup) in backups.iter().filter(|(host, _)| ![holder, HostId(4)].contains(host)) {
        Loss::Machine.strike(cluster, *host, backup);
    }
    for &host in &stuck {
        cluster.start(host);
        cluster.call(host, |it, _| it.operator().vouch_for(SealNumber::ZERO));
    }
    run_until(cluster, |it| stuck.iter().all(|&host| is_back(it, host)));
    stuck.iter().for_each(|&host| cluster.drop_frontier(host));
    cluster.hosts().filter(|&host| host != holder).for_each(|host| cluster.upgrade_record(host));
    cluster.run_for(seconds(30));
    assert!(chain(cluster, HostId(0)).last_seal_number() < number, "two seals have one number");
}

#[test]
fn one_override_frees_a_whole_quorum_of_stuck_devices() {
    let cluster = &mut upgraded_with_stuck_devices(4, false).cluster;
    let newest = cluster.hosts().map(|host| chain(cluster, host).last_seal_number()).max().unwrap();
    let order = replica::Order { is_without_members: true, ..replica::Order::naming(newest) };
    cluster.call(HostId(0), |it, _| it.operator().order_override(order).unwrap());
    expect_another_seal(cluster, &hosts(0..5));
}
