//! A recovery seal that cannot be finished must not begin, and one that has begun must leave a way on.

use primitives::{Millis, Sats};
use replica::Order;
use signer::Remedy;
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::loss::is_back;
use crate::lost_disks::{expect_another_seal, hosts, quiet_network};
use crate::power_cuts::{absence, await_end_of_doubt, cut_the_power, floor, give, network, start};
use crate::{answers, chain, run_until, run_while, seconds};

const FIRST: HostId = HostId(0);

fn has_no_floors(cluster: &Cluster) -> bool {
    cluster.devices().all(|host| floor(cluster, host).is_none())
}

/// Cuts the power of `lost` while no seal is being decided.
fn lose_between_seals(cluster: &mut Cluster, lost: &[HostId]) {
    cluster.producers().for_each(|host| cluster.pause(host));
    cluster.run_for(seconds(1));
    lost.iter().for_each(|&host| cluster.reboot(host));
    cluster.producers().for_each(|host| cluster.resume(host));
}

/// Runs until the blocks that rest on newer Basalt blocks have left it far behind.
fn take_basalt_from(cluster: &mut Cluster, blind: HostId) {
    cluster.hide_basalt(&[blind]);
    run_until(cluster, |it| chain(it, FIRST).tip().height > chain(it, blind).tip().height.plus(15));
}

#[test]
fn devices_that_can_bring_a_booted_one_back_take_no_floor_and_nodes_answer_although_it_fails_again() {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let (booted, follower) = (HostId(3), cluster.followers().next().unwrap());
    lose_between_seals(cluster, &hosts(3..5));
    cluster.run_for(seconds(30));

    cluster.start(booted);
    run_while(cluster, seconds(7), has_no_floors);
    assert!(absence(cluster, booted).unwrap().is_vouched);
    cluster.reboot(booted);
    assert!(answers(cluster, follower));

    cluster.start(booted);
    run_until(cluster, |it| is_back(it, booted));
    assert!(has_no_floors(cluster));
    expect_another_seal(cluster, &hosts(0..4));
}

fn floors_among_the_first_eight(cluster: &Cluster) -> usize {
    hosts(0..8).into_iter().filter_map(|host| floor(cluster, host)).count()
}

/// Seven devices have rebooted and offer a floor, when the process of one of their eight witnesses stops.
fn stop_a_needed_witness() -> Cluster {
    let mut cluster = network(FederationSize::FIFTEEN).cluster;
    lose_between_seals(&mut cluster, &hosts(8..15));
    cluster.run_for(seconds(10));
    start(&mut cluster, hosts(8..15));
    run_while(&mut cluster, seconds(5), |it| floors_among_the_first_eight(it) == 0);
    assert!(hosts(8..15).into_iter().all(|host| absence(&cluster, host).unwrap().is_vouched));
    cluster.crash(HostId(7));
    cluster
}

/// The seven lose power again, and then everybody returns but the members' vouch.
fn do_seals_resume_after_a_second_cut(cluster: &mut Cluster) -> bool {
    hosts(8..15).into_iter().for_each(|host| cluster.reboot(host));
    cluster.run_for(seconds(3));
    cluster.count_all_recovery_votes();
    cluster.run_without_vouching(cluster.producers());
    let before = chain(cluster, FIRST).last_seal_number();
    start(cluster, hosts(7..15));
    (0..45).any(|_| {
        cluster.run_for(seconds(1));
        chain(cluster, FIRST).last_seal_number() > before
    })
}

/// When the stopped witness is missed, the last answers of the seven are a second old.
#[test]
fn warm_devices_take_no_floor_on_the_offers_of_devices_that_have_died_since() {
    let cluster = &mut stop_a_needed_witness();
    cluster.run_for(seconds(1));

    assert!(do_seals_resume_after_a_second_cut(cluster), "they have floors with no quorum");
    expect_another_seal(cluster, &hosts(0..15));
}

/// The seven fail between their last answers and their votes.
#[test]
#[should_panic(expected = "seals wait for operators")]
fn warm_devices_bring_the_others_back_although_they_have_taken_floors() {
    let cluster = &mut stop_a_needed_witness();
    hosts(8..15).into_iter().for_each(|host| cluster.withhold_recovery_votes(host));
    run_until(cluster, |it| floors_among_the_first_eight(it) == 7);

    assert!(do_seals_resume_after_a_second_cut(cluster), "seals wait for operators");
}

#[test]
fn a_device_without_basalt_makes_up_no_quorum_for_a_recovery_seal_however_long_that_lasts() {
    for lost in [hosts(3..5), hosts([1, 3, 4])] {
        let cluster = &mut network(FederationSize::FIVE).cluster;
        lose_between_seals(cluster, &lost);
        take_basalt_from(cluster, HostId(2));

        start(cluster, hosts(0..4));
        run_while(cluster, seconds(30), has_no_floors);

        cluster.hide_basalt(&[]);
        expect_another_seal(cluster, &hosts(0..4));
    }
}

/// Devices 2 and 3 boot, and all four take floors. Device 3 loses power again before its vote has left.
fn strand_three_floors(cluster: &mut Cluster) {
    cluster.withhold_recovery_votes(HostId(3));
    start(cluster, hosts(0..4));
    run_until(cluster, |it| hosts(0..4).into_iter().all(|host| floor(it, host).is_some()));
    cluster.reboot(HostId(3));
    cluster.run_for(seconds(10));
    cluster.count_all_recovery_votes();
}

#[test]
fn devices_that_have_run_since_the_founding_pay_in_an_emergency_although_they_have_floors() {
    let topology =
        Topology { federation: FederationSize::FIVE, emergency_delay_blocks: 60, ..Topology::default() };
    let mut trial = quiet_network(topology);
    let cluster = &mut trial.cluster;
    await_end_of_doubt(cluster);
    lose_between_seals(cluster, &hosts(2..5));
    let producer = cluster.producers().next().unwrap();
    trial.users.withdraw(cluster, producer, 0, Sats(50_000)).unwrap();
    // Unless the members have attested a block beyond the seal, the two warm devices bring the others back without floors.
    run_until(cluster, |it| chain(it, FIRST).deep().height > chain(it, FIRST).sealed().height.plus(1));
    strand_three_floors(cluster);
    cluster.call(HostId(2), |it, _| it.operator().confirm_disk().unwrap());
    let paid = |it: &Cluster| it.replica(FIRST).unwrap().custody().basalt().baton().unwrap().paid;
    let (before, deadline) = (paid(cluster), chain(cluster, FIRST).office().signers.deadline());

    while cluster.ledger().height() < deadline.0 {
        cluster.run_for(seconds(1));
    }

    assert!(hosts(0..3).into_iter().all(|host| floor(cluster, host).is_some()));
    run_until(cluster, |it| paid(it) > before);
}

#[test]
fn devices_whose_floors_were_dropped_by_force_seal_again_with_whichever_device_returns() {
    for returning in [hosts([3]), hosts([4]), hosts(3..5)] {
        let cluster = &mut network(FederationSize::FIVE).cluster;
        cut_the_power(cluster);
        strand_three_floors(cluster);
        assert_eq!(absence(cluster, FIRST).unwrap().remedy(), Some(Remedy::ConfirmDisk));
        let order = Order { is_forced: true, ..Order::naming(chain(cluster, FIRST).sealed()) };
        hosts(0..3).into_iter().for_each(|host| give(cluster, host, order.clone()).unwrap());
        run_until(cluster, |it| hosts(0..3).into_iter().all(|host| is_back(it, host)));

        start(cluster, returning.clone());

        expect_another_seal(cluster, &[hosts(0..3), returning].concat());
    }
}

/// It has answered by then, but the recovery seal has had no time to come.
#[test]
fn so_do_those_that_were_forced_just_as_it_returned() {
    for (returning, delay, gap) in [(3, 500, 0), (3, 0, 300), (4, 500, 300)] {
        let cluster = &mut network(FederationSize::FIVE).cluster;
        cut_the_power(cluster);
        strand_three_floors(cluster);
        cluster.start(HostId(returning));
        cluster.run_for(Millis(delay));

        for host in hosts(0..3) {
            let order = Order { is_forced: true, ..Order::naming(chain(cluster, host).sealed()) };
            give(cluster, host, order).unwrap();
            cluster.run_for(Millis(gap));
        }

        expect_another_seal(cluster, &hosts([0, 1, 2, returning]));
    }
}

#[test]
fn cold_devices_that_are_vouched_for_do_not_excuse_an_override_that_names_too_low_a_block() {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let low = chain(cluster, FIRST).sealed();
    cluster.run_for(seconds(3));
    cut_the_power(cluster);
    start(cluster, hosts(0..3));
    cluster.run_for(seconds(12));
    assert!(hosts(0..3).into_iter().all(|host| absence(cluster, host).unwrap().is_vouched));

    let refusal = give(cluster, FIRST, Order::naming(low));

    assert_eq!(refusal, Err(replica::Contradiction::Final(chain(cluster, FIRST).sealed())));
}

/// One device of five is dead, so every seal needs the hostile one. The other three are enough for a roll call.
fn answers_beside_a_device_that_withholds_its_votes(span: Millis) -> bool {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    cluster.producers().for_each(|host| cluster.pause(host));
    cluster.run_for(seconds(1));
    cluster.reboot(HostId(4));
    cluster.withhold_all_votes(HostId(3));
    cluster.producers().for_each(|host| cluster.resume(host));
    cluster.run_for(span);
    answers(cluster, cluster.followers().next().unwrap())
}

#[test]
fn nodes_answer_for_half_a_minute_beside_a_needed_device_that_withholds_its_votes() {
    assert!(answers_beside_a_device_that_withholds_its_votes(seconds(30)));
}

/// It offers a block, so the others take floors, which silence them.
#[test]
#[should_panic(expected = "one device has silenced the nodes")]
fn a_needed_device_that_withholds_its_votes_cannot_silence_the_nodes() {
    assert!(
        answers_beside_a_device_that_withholds_its_votes(seconds(60)),
        "one device has silenced the nodes"
    );
}
