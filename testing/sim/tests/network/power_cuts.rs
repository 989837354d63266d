//! The power fails at every device, and the members bring them back. No operator acts in these stories unless one is shown to.

use chain::Relation;
use chain::testing::Kept;
use primitives::{BlockId, Millis, RequestId, Sats};
use rayon::prelude::*;
use replica::{Contradiction, Order};
use signer::{Absence, Objection, Obstacle, Wait};
use sim::{Cluster, FederationSize, HostId, LinkConditions, Topology, Trial};
use store::MemoryStore;

use crate::loss::{Loss, is_back};
use crate::lost_disks::{expect_another_seal, hosts, is_saved_at, quiet_network};
use crate::{chain, run_until, run_while, seconds};

const FIRST: HostId = HostId(0);

/// A quiet network whose members can all vouch.
pub(crate) fn network(federation: FederationSize) -> Trial {
    let mut trial = quiet_network(Topology { federation, ..Topology::default() });
    await_end_of_doubt(&mut trial.cluster);
    trial
}

pub(crate) fn await_end_of_doubt(cluster: &mut Cluster) {
    run_until(cluster, |it| it.producers().all(|host| !it.replica(host).unwrap().signers().is_in_doubt()));
}

pub(crate) fn cut_the_power(cluster: &mut Cluster) {
    cluster.devices().for_each(|host| cluster.reboot(host));
}

fn replace_every_device(cluster: &mut Cluster) {
    cluster.devices().for_each(|host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
}

pub(crate) fn start(cluster: &mut Cluster, hosts: impl IntoIterator<Item = HostId>) {
    hosts.into_iter().for_each(|host| cluster.start(host));
}

pub(crate) fn absence(cluster: &Cluster, host: HostId) -> Option<Absence> {
    cluster.replica(host)?.signers().absence()
}

pub(crate) fn floor(cluster: &Cluster, host: HostId) -> Option<BlockId> {
    let Wait::Floor(floor) = absence(cluster, host)?.wait else { return None };
    Some(floor)
}

fn objects(cluster: &Cluster, objection: Objection) -> bool {
    absence(cluster, FIRST).and_then(|it| it.members).is_some_and(|it| it.objecting.contains_key(&objection))
}

pub(crate) fn give(cluster: &mut Cluster, host: HostId, order: Order) -> Result<(), Contradiction> {
    cluster.call(host, |it, _| it.operator().order_override(order)).unwrap()
}

/// Sends a withdrawal to a producer.
fn withdraw(Trial { cluster, users, .. }: &mut Trial) -> RequestId {
    let producer = cluster.producers().next().unwrap();
    users.withdraw(cluster, producer, 0, Sats(50_000)).unwrap().id()
}

fn expect_to_stay_cold(cluster: &mut Cluster) {
    cluster.run_for(seconds(1));
    let last = cluster.devices().map(|host| chain(cluster, host).last_seal_number()).max().unwrap();
    cluster.run_for(seconds(20));
    for host in cluster.devices() {
        assert!(
            !cluster.is_ready(host) && chain(cluster, host).last_seal_number() <= last,
            "{host} has gone on"
        );
    }
}

fn finish(mut trial: Trial) {
    trial.work_for(seconds(3)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn a_held_payment_is_sent_within_four_seconds_of_the_eleventh_start_although_three_disks_are_bad() {
    let mut trial = network(FederationSize::FIFTEEN);
    let old = trial.cluster.backup(FIRST);
    trial.cluster.run_for(seconds(3));
    cut_the_power(&mut trial.cluster);
    withdraw(&mut trial);
    let cluster = &mut trial.cluster;
    cluster.swap_disk(FIRST, &old);
    hosts(1..3).into_iter().for_each(|host| cluster.swap_disk(host, &MemoryStore::default()));
    start(cluster, hosts(0..10));
    cluster.run_for(seconds(12));
    let waiting = absence(cluster, FIRST).unwrap();
    assert_eq!(waiting.obstacle, Some(Obstacle::TooFew { able: 10, needed: 11 }), "{waiting}");

    cluster.start(HostId(10));
    let started = cluster.now();
    run_until(cluster, |it| it.replica(FIRST).unwrap().custody().payouts().pending().is_some());
    assert!(cluster.now().since(started) < seconds(4), "it took {}", cluster.now().since(started));

    start(cluster, hosts(11..15));
    expect_another_seal(cluster, &hosts(0..15));
    finish(trial);
}

#[test]
fn no_device_gives_its_word_until_the_roll_calls_from_before_the_cut_have_ended() {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let before = chain(cluster, FIRST).sealed();
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    cluster.run_for(Millis(1));
    run_while(cluster, seconds(8), |it| {
        it.devices().all(|host| it.replica(host).unwrap().signers().is_cold())
    });

    assert!(chain(cluster, FIRST).sealed().height > before.height.plus(12), "seals have waited too");
    cluster.run_for(Millis(400));
    assert!(cluster.devices().all(|host| is_back(cluster, host)));
}

#[test]
fn a_seal_that_only_a_stopped_follower_holds_is_kept_and_its_number_is_not_decided_again() {
    let mut trial = network(FederationSize::FIVE);
    let id = withdraw(&mut trial);
    let cluster = &mut trial.cluster;
    let (holder, producers) = (cluster.followers().next().unwrap(), Vec::from_iter(cluster.producers()));
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    cluster.hosts().for_each(|host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let others = Vec::from_iter(cluster.hosts().filter(|&host| host != holder));
    let backups = Vec::from_iter(others.iter().map(|&host| (host, cluster.backup(host))));
    run_until(cluster, |it| is_saved_at(it, holder, id));
    cluster.call(holder, |it, _| it.sync().unwrap());
    let hidden = chain(cluster, holder).last_seal().unwrap().statement.clone();
    let blocks = Vec::from_iter(chain(cluster, producers[0]).blocks_from(hidden.block.height.minus(20)));
    cluster.crash(holder);

    // The members lose their disks too, but not their anchors.
    for (host, backup) in &backups {
        let loss = if producers.contains(host) { Loss::Disk } else { Loss::Machine };
        loss.strike(cluster, *host, backup);
    }
    cluster.run_for(seconds(1));
    cluster.clear_mempool();
    start(cluster, others);
    cluster
        .call(producers[0], |it, now| blocks.into_iter().for_each(|block| _ = it.submit_block(block, now)));
    run_until(cluster, |it| is_saved_at(it, FIRST, id));
    assert!(chain(cluster, FIRST).seal(hidden.number).is_none());

    cluster.start(holder);
    cluster.fill_unseen(None);
    expect_another_seal(cluster, &hosts(0..5));
    finish(trial);
}

#[test]
fn members_whose_disks_lack_a_saved_block_vouch_for_no_fork_of_it_and_vouch_again_once_it_returns() {
    let mut trial = network(FederationSize::FIVE);
    let id = withdraw(&mut trial);
    let cluster = &mut trial.cluster;
    let (holder, producers) = (cluster.followers().next().unwrap(), Vec::from_iter(cluster.producers()));
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let others = Vec::from_iter(cluster.hosts().filter(|&host| host != holder));
    let backups = Vec::from_iter(others.iter().map(|&host| (host, cluster.backup(host))));
    run_until(cluster, |it| is_saved_at(it, holder, id));
    cluster.call(holder, |it, _| it.sync().unwrap());
    cluster.crash(holder);

    for (host, backup) in &backups {
        let loss = if producers.contains(host) { Loss::Disk } else { Loss::Machine };
        loss.strike(cluster, *host, backup);
    }
    cluster.run_for(seconds(1));
    cluster.clear_mempool();
    start(cluster, others);
    expect_to_stay_cold(cluster);
    assert!(objects(cluster, Objection::Rival));

    cluster.start(holder);
    cluster.fill_unseen(None);
    expect_another_seal(cluster, &hosts(0..5));
    assert!(is_saved_at(cluster, FIRST, id));
}

/// The devices are down while the heaviest producer and the others mine rival forks, which both get 12 deep.
fn with_rival_tips() -> Trial {
    let mut trial = network(FederationSize::FIVE);
    let cluster = &mut trial.cluster;
    let [heaviest, next] = [0, 1].map(|rank| cluster.producers().nth(rank).unwrap());
    cut_the_power(cluster);
    cluster.run_for(seconds(1));
    cluster.cut_off(&Vec::from_iter(cluster.followers().chain([heaviest])), true);
    run_until(cluster, |it| {
        let deep = chain(it, heaviest).deep();
        deep.height.plus(4) < chain(it, next).deep().height && !chain(it, next).on_best_chain(deep).found()
    });
    cluster.run_for(seconds(1));
    cluster.heal();
    start(cluster, cluster.devices());
    trial
}

#[test]
fn devices_wait_while_over_a_third_has_attested_a_rival_and_the_command_in_the_alarm_frees_them() {
    let mut trial = with_rival_tips();
    let cluster = &mut trial.cluster;
    expect_to_stay_cold(cluster);
    let alarm = absence(cluster, FIRST).unwrap().to_string();
    assert!(alarm.contains("4 have attested a rival") && alarm.contains("confirm-disk"), "{alarm}");
    assert!(!alarm.contains("--without-members"), "{alarm}");

    cluster
        .devices()
        .for_each(|host| cluster.call(host, |it, _| it.operator().order_confirmation().unwrap()).unwrap());
    expect_another_seal(cluster, &hosts(0..5));
    finish(trial);
}

#[test]
fn an_override_waits_for_members_that_have_attested_a_rival_unless_it_waives_their_word() {
    let mut trial = with_rival_tips();
    let cluster = &mut trial.cluster;
    expect_to_stay_cold(cluster);
    let order = Order::naming(chain(cluster, FIRST).sealed());
    cluster.devices().for_each(|host| give(cluster, host, order.clone()).unwrap());
    expect_to_stay_cold(cluster);
    let order = Order { is_without_members: true, ..order };
    cluster.devices().for_each(|host| give(cluster, host, order.clone()).unwrap());
    expect_another_seal(cluster, &hosts(0..5));
    finish(trial);
}

#[test]
fn rebooted_members_do_not_vouch_until_a_block_that_they_have_mined_since_is_final() {
    let mut trial = network(FederationSize::FIVE);
    let cluster = &mut trial.cluster;
    cluster.hosts().for_each(|host| cluster.reboot(host));
    start(cluster, cluster.hosts());
    expect_to_stay_cold(cluster);
    assert!(objects(cluster, Objection::Doubt));
    assert!(absence(cluster, FIRST).unwrap().needs_operator);

    cluster
        .devices()
        .for_each(|host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    await_end_of_doubt(cluster);
    replace_every_device(cluster);
    start(cluster, cluster.devices());
    expect_another_seal(cluster, &hosts(0..5));
    finish(trial);
}

#[test]
fn a_rebooted_member_that_mines_nothing_has_another_producer_end_its_doubt() {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let member = cluster.producers().next().unwrap();
    cluster.reboot(member);
    cluster.start(member);
    cluster.steer(member, Some(chain::Hashrate(0)), None);
    assert!(cluster.replica(member).unwrap().signers().is_in_doubt());
    await_end_of_doubt(cluster);

    replace_every_device(cluster);
    start(cluster, cluster.devices());
    expect_another_seal(cluster, &hosts(0..5));
}

/// The weights are 4, 3 and 2.
#[test]
fn two_thirds_of_the_weight_are_enough_and_less_is_not() {
    for (away, is_enough) in [(1, true), (0, false)] {
        let cluster = &mut network(FederationSize::FIVE).cluster;
        cluster.run_without_vouching(cluster.producers().nth(away));
        cut_the_power(cluster);
        start(cluster, cluster.devices());
        if is_enough { expect_another_seal(cluster, &hosts(0..5)) } else { expect_to_stay_cold(cluster) }
    }
}

/// Every member lies, and every node but the devices is back at a time before a withdrawal was saved.
#[test]
fn lying_members_gain_nothing_from_a_power_cut_that_leaves_the_disks_alone() {
    let mut trial = network(FederationSize::FIVE);
    let cluster = &mut trial.cluster;
    let others = Vec::from_iter(cluster.producers().chain(cluster.followers()));
    let backups = Vec::from_iter(others.iter().map(|&host| (host, cluster.backup(host))));
    let id = withdraw(&mut trial);
    let cluster = &mut trial.cluster;
    run_until(cluster, |it| it.devices().all(|host| is_saved_at(it, host, id)));
    cluster.run_for(seconds(1));
    cut_the_power(cluster);
    backups.iter().for_each(|(host, backup)| Loss::Machine.strike(cluster, *host, backup));
    cluster.producers().for_each(|host| cluster.vouch_blindly(host));
    start(cluster, others);
    cluster.run_for(seconds(20));

    start(cluster, cluster.devices());
    expect_another_seal(cluster, &hosts(0..5));
    assert!(cluster.hosts().all(|host| is_saved_at(cluster, host, id)));
}

#[test]
fn a_liar_does_not_make_up_for_the_members_that_have_attested_a_rival() {
    let mut trial = with_rival_tips();
    let cluster = &mut trial.cluster;
    cluster.vouch_blindly(cluster.producers().nth(2).unwrap());
    expect_to_stay_cold(cluster);
}

#[test]
fn the_recovery_seal_seats_a_set_whose_seating_every_node_has_lost() {
    let mut trial = Trial::new(Topology { federation: FederationSize::FIVE, ..Topology::default() }, 0);
    trial.work_for(seconds(20)).unwrap();
    let cluster = &mut trial.cluster;
    await_end_of_doubt(cluster);
    let sitting = chain(cluster, FIRST).office().epoch();
    run_until(cluster, |it| it.devices().any(|host| chain(it, host).office().epoch() > sitting));
    replace_every_device(cluster);
    cluster.run_for(seconds(1));
    assert!(cluster.producers().all(|host| chain(cluster, host).office().epoch() == sitting));

    start(cluster, cluster.devices());
    run_until(cluster, |it| chain(it, FIRST).office().epoch() > sitting);
    let chain = chain(cluster, FIRST);
    assert_eq!(chain.seal(chain.office().seal).unwrap().round, u32::MAX);
    finish(trial);
}

#[test]
fn the_power_may_fail_again_at_any_step_of_the_recovery() {
    let mut trial = network(FederationSize::FIVE);
    let steps: [fn(&Cluster) -> bool; 4] = [
        |it| it.devices().any(|host| absence(it, host).is_some_and(|it| it.is_vouched)),
        |it| it.devices().any(|host| floor(it, host).is_some()),
        |it| it.devices().all(|host| floor(it, host).is_some()),
        |it| it.devices().any(|host| absence(it, host).is_some_and(|it| it.wait == Wait::OldWords)),
    ];
    for strike in [cut_the_power, replace_every_device] {
        for has_come in steps {
            withdraw(&mut trial);
            strike(&mut trial.cluster);
            start(&mut trial.cluster, hosts(0..5));
            run_until(&mut trial.cluster, has_come);
        }
    }
    expect_another_seal(&mut trial.cluster, &hosts(0..5));
    finish(trial);
}

#[test]
fn devices_of_the_last_release_follow_a_recovery_seal_and_cannot_help_to_make_one() {
    let mut trial = network(FederationSize::SEVEN);
    let cluster = &mut trial.cluster;
    cluster.run_without_vouching(hosts(5..7));
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    expect_another_seal(cluster, &hosts(0..7));

    cluster.run_without_vouching(hosts(4..7));
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    run_while(cluster, seconds(12), |it| it.devices().all(|host| floor(it, host).is_none()));
    let waiting = absence(cluster, FIRST).unwrap();
    assert!(
        waiting.needs_operator && waiting.obstacle == Some(Obstacle::TooFew { able: 4, needed: 5 }),
        "{waiting}"
    );

    // The members vouch, so the override needs nothing more.
    let order = Order::naming(chain(cluster, FIRST).sealed());
    hosts(0..4).into_iter().for_each(|host| give(cluster, host, order.clone()).unwrap());
    expect_another_seal(cluster, &hosts(0..7));
    finish(trial);
}

#[test]
fn a_floor_outlasts_a_reboot_and_a_confirmed_disk_and_only_force_drops_it() {
    let mut trial = network(FederationSize::FIVE);
    let (cluster, dying) = (&mut trial.cluster, HostId(3));
    cluster.run_without_vouching([HostId(4)]);
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    run_until(cluster, |it| floor(it, FIRST).is_some());
    let taken = floor(cluster, FIRST).unwrap();
    [dying, FIRST].into_iter().for_each(|host| cluster.reboot(host));
    cluster.start(FIRST);
    cluster.run_for(seconds(10));
    let survivors = hosts([0, 1, 2, 4]);
    survivors
        .iter()
        .for_each(|&host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    cluster.run_for(seconds(5));
    let alarm = absence(cluster, FIRST).unwrap();
    assert!(
        alarm.wait == Wait::Floor(taken) && alarm.needs_operator && alarm.to_string().contains("--force"),
        "{alarm}"
    );

    let order = Order { absent: [dying.0].into(), ..Order::naming(chain(cluster, FIRST).sealed()) };
    assert_eq!(give(cluster, FIRST, order.clone()), Err(Contradiction::Floor(taken)));
    survivors
        .iter()
        .for_each(|&host| give(cluster, host, Order { is_forced: true, ..order.clone() }).unwrap());
    expect_another_seal(cluster, &survivors);
    assert_eq!(chain(cluster, FIRST).relation(taken, chain(cluster, FIRST).sealed()), Relation::Compatible);
}

/// Two of seven run `without_vouching` or not, and every seal takes long enough for the devices to ask for floors.
fn reboot_one_device_far_from_the_others(without_vouching: Vec<HostId>) {
    let cluster = &mut network(FederationSize::SEVEN).cluster;
    cluster.run_without_vouching(without_vouching);
    cluster.set_conditions(LinkConditions { delay: Millis(250), ..LinkConditions::FAIR });
    for _ in 0..5 {
        cluster.reboot(FIRST);
        cluster.start(FIRST);
        run_until(cluster, |it| {
            assert_eq!(it.devices().find_map(|host| floor(it, host)), None, "six devices can vote");
            is_back(it, FIRST)
        });
    }
}

#[test]
fn one_device_that_cannot_vote_makes_nobody_take_a_floor_by_answering_first() {
    reboot_one_device_far_from_the_others(Vec::new());
}

#[test]
fn nobody_takes_a_floor_while_devices_of_the_last_release_complete_a_quorum() {
    reboot_one_device_far_from_the_others(hosts(5..7));
}

#[test]
fn if_a_device_withholds_its_recovery_vote_the_alarm_comes_and_its_command_works_at_one_device_after_another()
{
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let (deserter, old) = (HostId(3), HostId(4));
    cluster.run_without_vouching([old]);
    cluster.withhold_recovery_votes(deserter);
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    cluster.run_for(seconds(30));
    assert!(floor(cluster, FIRST).is_some() && !absence(cluster, FIRST).unwrap().needs_operator);
    run_until(cluster, |it| absence(it, FIRST).unwrap().needs_operator);
    let alarm = absence(cluster, FIRST).unwrap().to_string();
    assert!(alarm.contains("withholds its vote") && alarm.contains("confirm-disk"), "{alarm}");
    cluster.call(FIRST, |it, _| it.operator().confirm_disk().unwrap());
    let alarm = absence(cluster, FIRST).unwrap().to_string();
    assert!(alarm.contains("--force") && alarm.contains("can lose saved withdrawals"), "{alarm}");

    cluster.call(old, |it, _| it.operator().confirm_disk().unwrap());
    let order = Order { is_forced: true, ..Order::naming(chain(cluster, FIRST).sealed()) };
    for host in hosts(0..3) {
        give(cluster, host, order.clone()).unwrap();
        cluster.run_for(seconds(2));
    }
    expect_another_seal(cluster, &hosts([0, 1, 2, 4]));
}

#[test]
fn an_override_of_a_cold_device_keeps_its_floor_and_the_alarm_names_no_force() {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    cut_the_power(cluster);
    start(cluster, cluster.devices());
    run_until(cluster, |it| floor(it, FIRST).is_some());
    let taken = floor(cluster, FIRST).unwrap();
    cut_the_power(cluster);
    cluster.run_without_vouching(cluster.producers());
    start(cluster, cluster.devices());
    cluster.run_for(seconds(10));
    let alarm = absence(cluster, FIRST).unwrap().to_string();
    assert!(alarm.contains("confirm-disk") && !alarm.contains("--force"), "{alarm}");

    let order = Order { is_without_members: true, ..Order::naming(chain(cluster, FIRST).sealed()) };
    give(cluster, FIRST, order.clone()).unwrap();
    run_until(cluster, |it| !it.replica(FIRST).unwrap().signers().is_cold());
    assert_eq!(floor(cluster, FIRST), Some(taken));
    hosts(1..5).into_iter().for_each(|host| give(cluster, host, order.clone()).unwrap());
    expect_another_seal(cluster, &hosts(0..5));
}

#[test]
fn nobody_vouches_once_a_deadline_has_come() {
    let topology =
        Topology { federation: FederationSize::FIVE, emergency_delay_blocks: 40, ..Topology::default() };
    let cluster = &mut quiet_network(topology).cluster;
    await_end_of_doubt(cluster);
    let (deadline, height) = (chain(cluster, FIRST).office().signers.deadline(), cluster.ledger().height());
    assert!(height < deadline.0);
    cut_the_power(cluster);
    run_until(cluster, |it| it.ledger().height() > deadline.0);
    start(cluster, cluster.devices());
    expect_to_stay_cold(cluster);
    assert!(objects(cluster, Objection::Deadline));
    assert_eq!(absence(cluster, FIRST).unwrap().obstacle, Some(Obstacle::Deadline));
}

/// The last seed once left two cold devices with floors, and the members in doubt.
#[test]
fn power_cuts_among_all_the_other_faults_break_no_promise() {
    [0, 1, 2, 3, 4, 5, 2_000_289].into_par_iter().for_each(|seed| _ = sim::cut_the_power(seed).unwrap());
}

/// Whether a member is in doubt after a restart. Its anchor is still good, and lacks what a spare has attested if its key `has_moved`.
fn is_in_doubt_on_its_return(has_moved: bool, do_devices_restart: bool) -> bool {
    let cluster = &mut network(FederationSize::FIVE).cluster;
    let (member, spare) = (cluster.producers().next().unwrap(), cluster.producers().last().unwrap());
    cluster.crash(member);
    if has_moved {
        cluster.crash(spare);
        cluster.give_key(spare, chain::testing::producer(0));
        cluster.start(spare);
        assert!(cluster.keys(spare).contains(&cluster.keys(member)[0]));
    }
    cluster.run_for(seconds(10));
    cluster.crash(spare);
    if do_devices_restart {
        cluster.devices().for_each(|host| cluster.crash(host));
        start(cluster, cluster.devices());
    }
    cluster.run_for(seconds(10));

    cluster.start(member);
    run_until(cluster, |it| it.is_ready(member));
    cluster.run_for(seconds(1));
    let is_in_doubt = |it: &Cluster| it.replica(member).unwrap().signers().is_in_doubt();
    let at_first = is_in_doubt(cluster);
    run_until(cluster, |it| !is_in_doubt(it));
    at_first
}

#[test]
fn a_member_whose_key_comes_back_from_another_machine_is_in_doubt_and_one_that_restarts_is_not() {
    assert_eq!([true, false].map(|has_moved| is_in_doubt_on_its_return(has_moved, false)), [true, false]);
}

/// Devices remember who has held a key only while they run.
#[test]
#[should_panic(expected = "it vouches from old tips")]
fn so_is_one_that_comes_back_while_the_devices_restart() {
    assert!(is_in_doubt_on_its_return(true, true), "it vouches from old tips");
}
