//! Operators pause their signers.

use chain::DAY_SLOTS;
use chain::testing::Kept;
use cosign::coordinator::answers::Response;
use policy::tx::refusal::Refusal;
use primitives::{BlockId, Millis, Sats};
use replica::Replica;
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::{answers, busy_network, chain, run_until, seconds};

const WATCHER: HostId = HostId(4);

/// Two of five devices are too many for a seal, and too few to stop an emergency payout.
fn network(emergency_delay_blocks: u32) -> Trial {
    let topology =
        Topology { federation: FederationSize::FIVE, emergency_delay_blocks, ..Topology::default() };
    let mut trial = busy_network(topology);
    trial.finish().unwrap();
    trial
}

fn pause(cluster: &mut Cluster, hosts: impl IntoIterator<Item = HostId>) {
    hosts.into_iter().for_each(|host| cluster.call(host, |it, now| it.operator().pause(now)).unwrap());
}

fn withdraw(trial: &mut Trial) {
    trial.users.withdraw(&mut trial.cluster, WATCHER, 0, Sats(50_000)).unwrap();
}

fn paid(cluster: &Cluster) -> u64 {
    cluster.replica(WATCHER).unwrap().custody().payouts().newest_baton().map_or(0, |baton| baton.paid.0)
}

#[test]
fn a_blocking_share_of_either_layer_keeps_a_withdrawal_unsaved_through_a_restart_until_it_resumes() {
    for is_devices in [true, false] {
        let mut trial = network(100_000);
        let hosts = if is_devices { vec![HostId(0), HostId(1)] } else { trial.cluster.producers().collect() };
        let saved = trial.cluster.saved();
        pause(&mut trial.cluster, hosts.clone());
        withdraw(&mut trial);
        trial.watch_for(seconds(5)).unwrap();
        hosts.iter().for_each(|&host| trial.cluster.crash(host));
        hosts.iter().for_each(|&host| trial.cluster.start(host));
        trial.watch_for(seconds(20)).unwrap();

        let chain = chain(&trial.cluster, WATCHER);
        assert!(chain.recorded_at(chain.deep()).unwrap() > saved && trial.cluster.saved() == saved);
        assert!(answers(&mut trial.cluster, WATCHER), "{is_devices} {:?}", locks(&trial.cluster));

        hosts.iter().for_each(|&host| trial.cluster.call(host, |it, _| it.operator().unpause()).unwrap());
        assert_eq!(trial.finish().unwrap().emergency_payouts, 0);
    }
}

fn locks(cluster: &Cluster) -> Vec<BlockId> {
    cluster.devices().filter_map(|host| cluster.replica(host)?.signers().lock()).collect()
}

/// The first device's lock shows a polka, and the others' precommits are then still to come.
#[test]
fn a_pause_in_the_middle_of_a_seal_leaves_no_lock_behind_to_silence_the_nodes() {
    let mut trial = network(100_000);
    run_until(&mut trial.cluster, |cluster| locks(cluster).is_empty());
    run_until(&mut trial.cluster, |cluster| locks(cluster).len() == 1);
    let is_unlocked = |host: &HostId| trial.cluster.replica(*host).unwrap().signers().lock().is_none();
    let hosts = Vec::from_iter(trial.cluster.devices().filter(is_unlocked).take(2));
    pause(&mut trial.cluster, hosts);
    trial.watch_for(seconds(5)).unwrap();

    assert!(locks(&trial.cluster).is_empty() && answers(&mut trial.cluster, WATCHER));
}

#[test]
fn one_paused_device_stops_nothing() {
    let mut trial = network(100_000);
    pause(&mut trial.cluster, [HostId(0)]);
    trial.work_for(seconds(10)).unwrap();
    assert_eq!(trial.finish().unwrap().emergency_payouts, 0);
}

#[test]
fn paused_devices_refuse_the_payout_of_a_withdrawal_that_is_already_saved() {
    let mut trial = network(100_000);
    let (saved, hosts) = (trial.cluster.saved(), Vec::from_iter(trial.cluster.hosts()));
    trial.cluster.hide_basalt(&hosts);
    withdraw(&mut trial);
    run_until(&mut trial.cluster, |cluster| cluster.saved() > saved);
    pause(&mut trial.cluster, [HostId(0), HostId(1)]);
    trial.cluster.hide_basalt(&[]);

    trial.watch_for(seconds(10)).unwrap();
    let has_heard_why = |it: &mut Replica, now| {
        it.custody()
            .coordination()
            .last_answers(now)
            .any(|answer| answer.response == Response::Refused(Refusal::Paused))
    };
    assert!(hosts.iter().any(|&host| trial.cluster.call(host, has_heard_why).unwrap()));
    run_until(&mut trial.cluster, |cluster| paid(cluster) > 0);
    assert_eq!(paid(&trial.cluster), saved.0);
}

#[test]
fn a_pause_that_is_never_lifted_cannot_keep_the_emergency_leaf_shut() {
    let mut trial = network(60);
    pause(&mut trial.cluster, [HostId(0), HostId(1)]);
    withdraw(&mut trial);

    assert!(trial.finish().unwrap().emergency_payouts > 0);
    assert!(trial.cluster.replica(HostId(0)).unwrap().signers().pause_expiry().is_some());
}

#[test]
fn a_pause_that_is_not_renewed_ends_by_itself() {
    let mut trial = network(100_000);
    let almost = trial.cluster.genesis().real_time(3 * DAY_SLOTS).since(seconds(10));
    pause(&mut trial.cluster, [HostId(0), HostId(1)]);
    // The processes are frozen for most of that time, which is quicker to play.
    let (hosts, to_catch_up) = (Vec::from_iter(trial.cluster.hosts()), seconds(30));
    hosts.iter().for_each(|&host| trial.cluster.pause(host));
    trial.cluster.run_for(almost.since(to_catch_up));
    hosts.iter().for_each(|&host| trial.cluster.resume(host));
    trial.cluster.run_for(to_catch_up);
    let saved = trial.cluster.saved();
    withdraw(&mut trial);
    trial.watch_for(seconds(10).since(Millis(100))).unwrap();

    assert_eq!(trial.cluster.saved(), saved);
    assert_eq!(trial.finish().unwrap().emergency_payouts, 0);
}

#[test]
fn a_pause_outlasts_a_wrong_clock_before_or_after_the_order_with_or_without_a_restart() {
    for (days_before, days_after, restarts) in [(0, 4, false), (0, 4, true), (-4, 0, false), (-4, 0, true)] {
        let mut trial = network(100_000);
        let day = trial.cluster.genesis().real_time(DAY_SLOTS).0.cast_signed();
        trial.cluster.skew_clock(HostId(1), days_before * day);
        pause(&mut trial.cluster, [HostId(0), HostId(1)]);
        let saved = trial.cluster.saved();
        withdraw(&mut trial);
        trial.cluster.run_for(seconds(10));

        if restarts {
            trial.cluster.crash(HostId(1));
        }
        trial.cluster.skew_clock(HostId(1), days_after * day);
        trial.cluster.start(HostId(1));
        trial.cluster.run_for(seconds(20));
        assert_eq!(trial.cluster.saved(), saved, "{days_before} {days_after} {restarts}");
    }
}

/// Rounds spin only if a whole quorum prevotes nil. With fewer, each round waits for the timeout on its split prevotes.
#[test]
fn devices_rest_between_the_rounds_that_paused_ones_veto() {
    let mut trial = network(100_000);
    let round = |it: &Trial| it.cluster.replica(WATCHER).unwrap().signers().bft_status().unwrap().round;
    pause(&mut trial.cluster, (0..4).map(HostId));
    trial.watch_for(seconds(60)).unwrap();
    let before = round(&trial);
    trial.watch_for(seconds(20)).unwrap();

    let rounds = round(&trial) - before;
    assert!((1..=20).contains(&rounds), "{rounds} rounds in 20 s");
}
