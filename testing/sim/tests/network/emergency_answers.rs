//! Roll calls in an emergency, where they meet the devices' locks and Basalt's reorgs.

use chain::testing::Kept;
use chain::testing::{device, producer};
use primitives::{BlockId, Height, Millis};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::MemoryStore;

use crate::loss::{Loss, for_each_loss, let_them_try};
use crate::lost_disks::expect_no_double_payment;
use crate::{answers, busy_network, chain, run_until, seconds};

const SURVIVORS: usize = 8;

/// One of the survivors.
const SHARED: HostId = HostId(1);

fn fifteen_devices() -> Trial {
    network_of(FederationSize::FIFTEEN)
}

fn network_of(federation: FederationSize) -> Trial {
    network_with_deadline(federation, 20)
}

fn network_with_deadline(federation: FederationSize, emergency_delay_blocks: u32) -> Trial {
    let mut trial = busy_network(Topology {
        federation,
        emergency_delay_blocks,
        epoch_blocks: 10_000,
        ..Topology::default()
    });
    trial.takes_deposits = false;
    trial
}

fn is_locked(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().signers().lock().is_some()
}

/// Only a follower's Basalt server sees the block that buries a payout. A reorg then brings all servers to one height.
#[test]
fn a_node_does_not_report_a_settlement_that_a_reorg_has_kept_from_the_devices() {
    let mut trial = fifteen_devices();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    let (witness, other) = (cluster.followers().next().unwrap(), HostId(0));
    let has_unsettled_payout = |cluster: &Cluster| {
        let baton = cluster.replica(other).unwrap().custody().basalt().baton();
        baton.is_some_and(|it| it.by_emergency && it.relies_on.height > chain(cluster, other).sealed().height)
    };
    while !has_unsettled_payout(&trial.cluster) {
        assert!(trial.cluster.now() < seconds(600), "no emergency payout was mined");
        trial.work_for(Millis(100)).unwrap();
    }

    let cluster = &mut trial.cluster;
    let (height, rest) =
        (cluster.ledger().height(), Vec::from_iter(cluster.hosts().filter(|&it| it != witness)));
    rest.iter().for_each(|&host| cluster.hold_server_at(host, Some(height)));
    rest.iter().for_each(|&host| cluster.drop_stale_blocks(host));
    let is_ahead = |it: &Cluster| chain(it, witness).sealed().height > chain(it, other).sealed().height;
    run_until(cluster, is_ahead);
    cluster.reorg_basalt(cluster.ledger().height() - height + 1);
    rest.iter().for_each(|&host| cluster.hold_server_at(host, None));

    let mut calls = 0;
    while is_ahead(cluster) {
        assert!(cluster.now() < seconds(600), "the devices never settled that block");
        let both_answer = answers(cluster, witness) && answers(cluster, other);
        assert!(!(both_answer && is_ahead(cluster)), "a saved withdrawal is called unsaved");
        cluster.run_for(Millis(100));
        calls += 1;
    }
    assert!(calls > 0);
    cluster.run_for(seconds(5));
    assert!(answers(cluster, witness) && answers(cluster, other));
}

/// Eight devices settle a block, and a reorg undoes that. Five others then return, and reach only three of the eight.
#[test]
fn no_node_denies_an_undone_settlement_when_five_devices_return_without_it() {
    let mut trial = fifteen_devices();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    let (witness, other) = (HostId(7), HostId(8));
    let returning = Vec::from_iter(cluster.devices().skip(SURVIVORS).take(5));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    while chain(&trial.cluster, witness).settled_height().is_none() {
        assert!(trial.cluster.now() < seconds(600), "nothing was settled");
        trial.work_for(Millis(100)).unwrap();
    }
    let cluster = &mut trial.cluster;
    let saved = chain(cluster, witness).sealed().height;
    assert!(answers(cluster, witness));

    cluster.keep_back(1.0);
    cluster.set_market_rate(5);
    cluster.reorg_basalt(chain::BURIED_DEPTH + 2);
    cluster.cut_off(&Vec::from_iter(cluster.devices().take(SURVIVORS).skip(3)), true);
    for host in returning {
        cluster.drop_stale_blocks(host);
        cluster.start(host);
    }
    for _ in 0..60 {
        cluster.run_for(seconds(1));
        let denies = answers(cluster, other) && chain(cluster, other).sealed().height < saved;
        assert!(!denies, "a saved withdrawal is called unsaved");
    }
}

/// The first `survivors` devices settle a block while the others are down, and a deep reorg undoes that. Returns the block's height.
fn undo_a_settlement(trial: &mut Trial, survivors: usize) -> Height {
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(survivors).for_each(|host| cluster.crash(host));
    undo_the_next_settlement(trial)
}

fn undo_the_next_settlement(trial: &mut Trial) -> Height {
    while chain(&trial.cluster, SHARED).settled_height().is_none() {
        assert!(trial.cluster.now() < seconds(600), "nothing was settled");
        trial.work_for(Millis(100)).unwrap();
    }
    let cluster = &mut trial.cluster;
    let saved = chain(cluster, SHARED).sealed().height;
    assert!(answers(cluster, SHARED));

    cluster.keep_back(1.0);
    cluster.reorg_basalt(chain::BURIED_DEPTH + 2);
    // A payout in the mempool would give the settlement away.
    cluster.clear_mempool();
    saved
}

/// Starts the devices that are down, with no stale blocks on their Basalt servers. They cannot reach those that run.
fn expect_no_denial_by_those_that_return(cluster: &mut Cluster, saved: Height) {
    let (running, returning): (Vec<_>, Vec<_>) =
        cluster.devices().partition(|&host| cluster.replica(host).is_some());
    cluster.cut_off(&running, true);
    for &host in &returning {
        cluster.drop_stale_blocks(host);
        cluster.start(host);
    }
    expect_no_denial(cluster, *returning.last().unwrap(), saved);
}

fn expect_no_denial(cluster: &mut Cluster, asked: HostId, saved: Height) {
    for _ in 0..60 {
        cluster.run_for(seconds(1));
        let denies = answers(cluster, asked) && chain(cluster, asked).sealed().height < saved;
        assert!(!denies, "a saved withdrawal is called unsaved");
    }
}

fn await_an_answer(cluster: &mut Cluster, host: HostId) {
    while !answers(cluster, host) {
        assert!(cluster.now() < seconds(600), "no node answers");
        cluster.run_for(seconds(1));
    }
}

/// To these eight, the seven that hold the settlement could be dead. So they must answer in the end, and by themselves.
fn no_node_denies_an_undone_settlement_when_seven_devices_return_and_reach_a_wiped_one(loss: Loss) {
    let mut trial = fifteen_devices();
    let saved = undo_a_settlement(&mut trial, SURVIVORS);
    let cluster = &mut trial.cluster;
    loss.strike(cluster, SHARED, &MemoryStore::default());
    expect_no_denial_by_those_that_return(cluster, saved);

    cluster.keep_back(0.0);
    let asked = cluster.devices().last().unwrap();
    await_an_answer(cluster, asked);
    assert!(chain(cluster, asked).sealed().height >= saved);
}
for_each_loss!(no_node_denies_an_undone_settlement_when_seven_devices_return_and_reach_a_wiped_one);

/// The seven were only cut off. Their servers, and that of the wiped device, end just under the deadline until it has rejoined.
///
/// A clock that is behind shows the time of the network's first start, and is put right for the restart.
fn rejoin_under_the_deadline(restarts: bool, clock_is_behind: bool) {
    let mut trial = fifteen_devices();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    let under_the_deadline = Some(chain(cluster, SHARED).office().signers.deadline().0 - 1);
    let mut returning = Vec::from_iter(cluster.devices().skip(SURVIVORS));
    cluster.cut_off(&returning, true);
    returning.iter().for_each(|&host| cluster.hold_server_at(host, under_the_deadline));
    let saved = undo_the_next_settlement(&mut trial);

    let cluster = &mut trial.cluster;
    Loss::Machine.strike(cluster, SHARED, &MemoryStore::default());
    cluster.hold_server_at(SHARED, under_the_deadline);
    returning.insert(0, SHARED);
    returning.iter().for_each(|&host| cluster.drop_stale_blocks(host));
    cluster.heal();
    cluster.cut_off(&Vec::from_iter(cluster.devices().filter(|host| !returning.contains(host))), true);
    if clock_is_behind {
        cluster.skew_clock(SHARED, -(cluster.now().0 as i64));
    }
    cluster.start(SHARED);
    let_them_try(cluster, &[SHARED]);
    if restarts {
        cluster.run_for(seconds(1));
        cluster.crash(SHARED);
        cluster.skew_clock(SHARED, 0);
        cluster.start(SHARED);
    }
    returning.iter().for_each(|&host| cluster.hold_server_at(host, None));
    let asked = *returning.last().unwrap();
    run_until(cluster, |cluster| cluster.replica(asked).unwrap().is_emergency());
    expect_no_denial(cluster, asked, saved);

    cluster.keep_back(0.0);
    await_an_answer(cluster, asked);
    assert!(chain(cluster, asked).sealed().height >= saved);
}

#[test]
fn a_wiped_device_that_rejoined_behind_stalled_servers_denies_no_undone_settlement() {
    rejoin_under_the_deadline(false, false);
}

#[test]
fn a_wiped_device_that_restarts_before_its_server_catches_up_denies_no_undone_settlement() {
    rejoin_under_the_deadline(true, false);
}

#[test]
fn a_wiped_device_whose_clock_was_behind_until_a_restart_denies_no_undone_settlement() {
    rejoin_under_the_deadline(true, true);
}

/// Nobody in their reach has the settled block. Returns that block, and whether the wiped one denies it.
fn show_the_wiped_one_only_a_chain_without_that_block(loss: Loss) -> (Trial, BlockId, bool) {
    let mut trial = fifteen_devices();
    let cluster = &mut trial.cluster;
    let others = Vec::from_iter(cluster.producers().chain(cluster.followers()));
    let old = Vec::from_iter(others.iter().map(|&host| (host, cluster.backup(host))));
    undo_a_settlement(&mut trial, SURVIVORS);
    let cluster = &mut trial.cluster;
    let saved = chain(cluster, SHARED).sealed();
    loss.strike(cluster, SHARED, &MemoryStore::default());
    old.iter().for_each(|(host, disk)| loss.strike(cluster, *host, disk));
    let (running, returning): (Vec<_>, Vec<_>) =
        cluster.hosts().partition(|&host| cluster.replica(host).is_some());
    cluster.cut_off(&running, true);
    for host in returning {
        cluster.drop_stale_blocks(host);
        cluster.start(host);
    }
    cluster.keep_back(0.0);

    let denies = (0..90).any(|_| {
        cluster.run_for(seconds(1));
        answers(cluster, SHARED) && !chain(cluster, SHARED).on_best_chain(saved).found()
    });
    (trial, saved, denies)
}

#[test]
fn a_wiped_device_that_is_shown_only_a_chain_without_an_undone_settlement_does_not_deny_it() {
    let (.., denies) = show_the_wiped_one_only_a_chain_without_that_block(Loss::Disk);
    assert!(!denies, "a saved withdrawal is called unsaved");
}

/// After the deep reorg, they see just what they would if the other seven had died before the deadline.
#[test]
fn survivors_deny_an_undone_settlement_that_none_in_reach_has_kept_but_pay_nothing_twice() {
    let (mut trial, saved, denies) = show_the_wiped_one_only_a_chain_without_that_block(Loss::Machine);
    assert!(denies);

    let cluster = &mut trial.cluster;
    cluster.heal();
    cluster.run_for(seconds(30));
    let holders =
        Vec::from_iter(cluster.hosts().filter(|&host| chain(cluster, host).on_best_chain(saved).found()));
    assert_eq!(holders.len(), SURVIVORS - 1);
    assert!(holders.into_iter().all(|host| cluster.replica(host).unwrap().halt_reason().is_some()));
    expect_no_double_payment(&trial);
}

fn no_node_denies_an_undone_settlement_when_seven_devices_return_and_reach_one_with_an_old_disk(loss: Loss) {
    let mut trial = fifteen_devices();
    let old = trial.cluster.backup(SHARED);
    let saved = undo_a_settlement(&mut trial, SURVIVORS);
    loss.strike(&mut trial.cluster, SHARED, &old);
    expect_no_denial_by_those_that_return(&mut trial.cluster, saved);
}
for_each_loss!(no_node_denies_an_undone_settlement_when_seven_devices_return_and_reach_one_with_an_old_disk);

/// Only the producers and the followers can tell them of it.
#[test]
fn no_node_denies_an_undone_settlement_when_two_devices_of_four_return_without_it() {
    let mut trial = network_of(Topology::default().federation);
    let saved = undo_a_settlement(&mut trial, 2);
    expect_no_denial_by_those_that_return(&mut trial.cluster, saved);

    trial.cluster.keep_back(0.0);
    await_an_answer(&mut trial.cluster, HostId(3));
    assert!(chain(&trial.cluster, HostId(3)).sealed().height >= saved);
}

/// Whether the last two devices answer from a lower Basalt height than the others do, while they are cut off behind stalled servers.
/// Once that is over they must catch up, and the network must have kept every other promise.
fn do_two_lagging_devices_answer(federation: FederationSize) -> bool {
    let mut trial = network_of(federation);
    let cluster = &mut trial.cluster;
    let lagging = Vec::from_iter(cluster.devices().skip(federation.devices - 2));
    cluster.producers().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(2));
    let height = cluster.ledger().height() + 1;
    lagging.iter().for_each(|&host| cluster.hold_server_at(host, Some(height)));
    let follower = cluster.followers().next().unwrap();
    cluster.connect_to_all(follower);
    cluster.cut_off(&[lagging[0], lagging[1], follower], true);
    run_until(cluster, |cluster| cluster.ledger().height() > height + chain::BURIED_DEPTH);
    await_an_answer(cluster, SHARED);
    let do_answer = answers(cluster, lagging[0]);

    lagging.iter().for_each(|&host| cluster.hold_server_at(host, None));
    cluster.heal();
    cluster.producers().for_each(|host| cluster.start(host));
    trial.finish().unwrap();
    do_answer
}

/// Two of four see just what they would if the others had died and Basalt had made no block since.
#[test]
fn devices_that_are_cut_off_answer_from_the_past_only_if_the_emergency_threshold_is_no_majority() {
    assert_eq!(
        [FederationSize::FOUR, FederationSize::FIVE].map(do_two_lagging_devices_answer),
        [true, false]
    );
}

/// Only a higher threshold would cure it, and no amendment can bring one.
#[test]
#[should_panic(expected = "it answers from a lower Basalt height")]
fn two_devices_of_four_that_are_cut_off_behind_stalled_servers_do_not_answer_from_the_past() {
    assert!(!do_two_lagging_devices_answer(FederationSize::FOUR), "it answers from a lower Basalt height");
}

/// Starts the devices that are down, within reach of all that run, and asks them until each has given an answer.
fn expect_no_denial_within_reach(cluster: &mut Cluster, saved: Height) {
    let mut returning = Vec::from_iter(cluster.devices().filter(|&host| cluster.replica(host).is_none()));
    returning.iter().for_each(|&host| cluster.start(host));
    cluster.keep_back(0.0);
    while !returning.is_empty() {
        assert!(cluster.now() < seconds(600), "no node answers");
        cluster.run_for(Millis(20));
        returning.retain(|&host| {
            let answers = answers(cluster, host);
            let denies = answers && chain(cluster, host).sealed().height < saved;
            assert!(!denies, "a saved withdrawal is called unsaved");
            !answers
        });
    }
}

/// A settlement takes some seconds to arrive and to be checked. A device that is ready before that could sign for a rival.
#[test]
fn two_devices_of_four_that_return_are_not_ready_before_they_have_the_settlement_of_those_in_reach() {
    let mut trial = network_of(Topology::default().federation);
    let saved = undo_a_settlement(&mut trial, 2);
    let cluster = &mut trial.cluster;
    let returning = [HostId(2), HostId(3)];
    returning.into_iter().for_each(|host| cluster.start(host));
    run_until(cluster, |cluster| {
        let is_early = |host| cluster.is_ready(host) && chain(cluster, host).sealed().height < saved;
        assert!(!returning.into_iter().any(is_early), "a device could sign for a rival");
        returning.into_iter().all(|host| cluster.is_ready(host))
    });
}

#[test]
fn two_devices_of_four_that_return_deny_no_settlement_in_reach_without_the_stale_blocks() {
    let mut trial = network_of(Topology::default().federation);
    let saved = undo_a_settlement(&mut trial, 2);
    let cluster = &mut trial.cluster;
    cluster.devices().skip(2).for_each(|host| cluster.drop_stale_blocks(host));
    expect_no_denial_within_reach(cluster, saved);
}

#[test]
fn seven_devices_that_return_and_one_with_an_old_disk_deny_no_settlement_in_reach() {
    let mut trial = fifteen_devices();
    let old = trial.cluster.backup(SHARED);
    let saved = undo_a_settlement(&mut trial, SURVIVORS);
    let cluster = &mut trial.cluster;
    Loss::Machine.strike(cluster, SHARED, &old);
    cluster.devices().skip(SURVIVORS).chain([SHARED]).for_each(|host| cluster.drop_stale_blocks(host));
    expect_no_denial_within_reach(cluster, saved);
}

/// Starts `liar`, and waits until each of `others` has its key and its status. Before that they ignore what it shows.
fn start_and_meet(cluster: &mut Cluster, liar: HostId, others: &[HostId]) {
    let knows_it = |cluster: &Cluster, host| {
        let mut peers = cluster.replica(host).unwrap().peers();
        peers.any(|peer| peer.id == liar.peer() && peer.tip.is_some() && !peer.keys.is_empty())
    };
    cluster.start(liar);
    run_until(cluster, |cluster| others.iter().all(|&host| knows_it(cluster, host)));
}

/// The liar says that a block is final, shows a payout for it that was never mined, and does so again for each later block.
#[test]
fn a_device_with_payouts_that_it_kept_back_silences_the_others_only_once_although_nobody_withdraws() {
    let mut trial = network_of(Topology::default().federation);
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    let (liar, honest) = (HostId(0), [HostId(1), HostId(2)]);
    cluster.crash(HostId(3));
    cluster.crash(liar);
    run_until(cluster, |cluster| cluster.replica(SHARED).unwrap().is_emergency());
    cluster.run_for(seconds(5));
    let secrets = Vec::from_iter((0..4).map(device).chain((0..20).map(producer)));
    let lie = |cluster: &mut Cluster| {
        let (block, custody) = (chain(cluster, SHARED).tip(), cluster.replica(SHARED).unwrap().custody());
        let payout = custody::testing::withheld_payout(block, custody.addresses().home().unwrap(), &secrets);
        cluster.claim_final(liar, block);
        start_and_meet(cluster, liar, &honest);
        honest.into_iter().for_each(|host| cluster.show_settlement_from(liar, host, payout.clone()));
        cluster.crash(liar);
    };

    lie(cluster);
    assert!(!answers(cluster, SHARED));
    await_an_answer(cluster, SHARED);
    cluster.run_for(seconds(5));
    lie(cluster);
    assert!(answers(cluster, SHARED));
}

/// The others see no reason for a payout, so the one that waits must have its turn to make it.
#[test]
fn a_payout_that_is_shown_to_only_one_of_the_last_eight_devices_does_not_silence_them_for_good() {
    let mut trial = fifteen_devices();
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(SHARED).unwrap().is_emergency());
    let secrets = Vec::from_iter((0..15).map(device).chain((0..20).map(producer)));
    for (liar, misled) in [(HostId(14), HostId(7)), (HostId(13), HostId(3))] {
        cluster.run_for(seconds(5));
        let (block, custody) = (chain(cluster, misled).tip(), cluster.replica(misled).unwrap().custody());
        let payout = custody::testing::withheld_payout(block, custody.addresses().home().unwrap(), &secrets);
        cluster.claim_final(liar, block);
        start_and_meet(cluster, liar, &[misled]);
        cluster.show_settlement_from(liar, misled, payout);
        cluster.crash(liar);
        assert!(!answers(cluster, SHARED));
        await_an_answer(cluster, SHARED);
    }
}

#[test]
fn a_claim_that_is_never_proved_holds_up_a_restarted_device_only_once() {
    let mut trial = network_of(Topology::default().federation);
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(2).for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(SHARED).unwrap().is_emergency());
    let liar = cluster.followers().next().unwrap();
    cluster.connect_to_all(liar);
    let tip = chain(cluster, liar).tip();
    cluster.claim_final(liar, primitives::BlockId { height: tip.height.plus(1_000_000), ..tip });
    cluster.crash(SHARED);
    cluster.start(SHARED);
    cluster.run_for(seconds(10));
    assert!(!cluster.is_ready(SHARED));

    run_until(cluster, |cluster| cluster.is_ready(SHARED));
    for _ in 0..300 {
        trial.work_for(Millis(200)).unwrap();
        assert!(trial.cluster.is_ready(SHARED) && trial.cluster.is_ready(HostId(0)));
    }
}

#[test]
fn nodes_answer_again_after_one_of_the_last_eight_devices_is_wiped_although_nobody_withdraws() {
    let mut trial = fifteen_devices();
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(SHARED).unwrap().is_emergency());
    Loss::Machine.strike(cluster, SHARED, &MemoryStore::default());
    cluster.start(SHARED);

    await_an_answer(cluster, SHARED);
    await_an_answer(cluster, HostId(0));
}

/// No block is final between the wipe and the deadline, so the new disk cannot tell that its server was right.
#[test]
fn so_they_do_if_it_is_wiped_before_the_deadline_when_seals_have_stopped() {
    let mut trial = network_with_deadline(FederationSize::FIFTEEN, 60);
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    Loss::Machine.strike(cluster, SHARED, &MemoryStore::default());
    cluster.start(SHARED);
    run_until(cluster, |cluster| cluster.replica(SHARED).unwrap().signers().has_rejoined());
    assert!(!cluster.replica(SHARED).unwrap().is_emergency());
    while !cluster.replica(SHARED).unwrap().is_emergency() {
        cluster.run_for(seconds(1));
    }

    await_an_answer(cluster, SHARED);
    await_an_answer(cluster, HostId(0));
}

#[test]
fn a_wipe_that_a_seal_has_followed_costs_no_answers_at_the_deadline() {
    let mut trial = network_with_deadline(FederationSize::FIFTEEN, 40);
    let cluster = &mut trial.cluster;
    Loss::Machine.strike(cluster, SHARED, &MemoryStore::default());
    cluster.start(SHARED);
    let later = chain(cluster, HostId(0)).tip().height.plus(5);
    run_until(cluster, |cluster| cluster.is_ready(SHARED) && chain(cluster, SHARED).sealed().height > later);
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    cluster.crash(SHARED);
    cluster.start(SHARED);
    cluster.keep_back(1.0);
    assert!(!cluster.replica(HostId(0)).unwrap().is_emergency());
    while !cluster.replica(SHARED).unwrap().is_emergency() {
        cluster.run_for(seconds(1));
    }

    await_an_answer(cluster, SHARED);
}

/// Its word on the settlement may have left by then. If a reorg followed, nothing would bring the settlement back.
#[test]
fn a_device_that_crashes_just_after_a_settlement_still_has_it() {
    let mut trial = fifteen_devices();
    let (cluster, device) = (&mut trial.cluster, HostId(7));
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    cluster.devices().skip(SURVIVORS).for_each(|host| cluster.crash(host));
    while !trial.cluster.replica(device).unwrap().custody().basalt().baton().is_some_and(|it| it.by_emergency)
    {
        assert!(trial.cluster.now() < seconds(600), "no emergency payout was mined");
        trial.work_for(Millis(100)).unwrap();
    }
    let cluster = &mut trial.cluster;
    while chain(cluster, device).settled_height().is_none() {
        assert!(cluster.now() < seconds(600), "nothing was settled");
        cluster.run_for(Millis(1));
    }
    let settled = chain(cluster, device).sealed();
    cluster.crash(device);
    cluster.start(device);
    assert_eq!(chain(cluster, device).sealed(), settled);
}

/// The queue is empty, and seven devices die for good as the others precommit a seal. No node can answer until that block is final, and a
/// wallet asks for a quote and a nonce before it signs.
#[test]
fn nodes_answer_after_the_deadline_although_the_survivors_are_locked_and_nobody_withdraws() {
    let mut trial = fifteen_devices();
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    let dying = crate::await_first_precommits(cluster, 15 - SURVIVORS);
    // A crash would take with it the prevotes that are still on their way to the survivors.
    dying.iter().for_each(|&host| cluster.pause(host));
    cluster.run_for(Millis(20));
    dying.iter().for_each(|&host| cluster.crash(host));
    cluster.run_for(seconds(1));
    let locked = cluster.devices().filter(|host| !dying.contains(host) && is_locked(cluster, *host));
    assert_eq!(locked.count(), SURVIVORS);

    let follower = cluster.followers().next().unwrap();
    let payouts =
        |cluster: &Cluster| cluster.replica(follower).unwrap().custody().basalt().baton().unwrap().number;
    let (before, deadline) = (payouts(cluster), chain(cluster, follower).office().signers.deadline());
    while cluster.ledger().height() < deadline.0 + 30 {
        cluster.run_for(seconds(1));
    }
    assert!(answers(cluster, follower), "no node answers");
    assert_eq!(payouts(cluster), before + 1, "one payout is enough to end the locks");
}

/// Every roll call waits for that one lock, so its holder must make the payout that ends it.
#[test]
fn nodes_answer_after_the_deadline_although_one_survivor_alone_is_locked_and_nobody_withdraws() {
    let mut trial = network_of(FederationSize::FIVE);
    trial.finish().unwrap();
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| !is_locked(cluster, host)));
    run_until(cluster, |cluster| cluster.devices().any(|host| is_locked(cluster, host)));
    let mut devices = Vec::from_iter(cluster.devices());
    devices.sort_by_key(|&host| !is_locked(cluster, host));
    devices[1..].iter().for_each(|&host| cluster.crash(host));
    cluster.run_for(seconds(1));
    devices[3..].iter().for_each(|&host| cluster.start(host));
    cluster.keep_back(1.0);
    cluster.run_for(seconds(10));
    run_until(cluster, |cluster| cluster.replica(devices[0]).unwrap().is_emergency());
    assert_eq!([0, 3, 4].map(|place| is_locked(cluster, devices[place])), [true, false, false]);
    let follower = cluster.followers().next().unwrap();
    cluster.run_for(seconds(5));
    assert!(!answers(cluster, follower), "it does not wait for the lock");

    cluster.keep_back(0.0);
    await_an_answer(cluster, follower);
}
