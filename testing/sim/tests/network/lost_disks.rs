//! What a client was told stays true when devices come back with empty or old disks.

use std::sync::Arc;

use chain::testing::Kept;
use chain::{BURIED_DEPTH, Chain, Hashrate, RequestStatus};
use primitives::{BlockId, Millis, RequestId, Sats, SealNumber};
use replica::{Needs, Read, Unready};
use sim::{Cluster, FederationSize, HostId, Topology, Trial, Users};
use store::MemoryStore;
use vault::Tier;

use crate::loss::{Loss, for_each_loss, is_back, let_them_try};
use crate::{answers, await_answer, busy_network, chain, may_answer, run_until, run_while, seconds};

const AMOUNT: Sats = Sats(50_000);

pub(crate) fn hosts(numbers: impl IntoIterator<Item = u8>) -> Vec<HostId> {
    numbers.into_iter().map(HostId).collect()
}

fn all_but(cluster: &Cluster, left_out: &[HostId]) -> Vec<HostId> {
    cluster.hosts().filter(|host| !left_out.contains(host)).collect()
}

pub(crate) fn is_saved_at(cluster: &Cluster, host: HostId, id: RequestId) -> bool {
    matches!(chain(cluster, host).request_status(id), Some(RequestStatus::Recorded { sealed: true, .. }))
}

fn lock(cluster: &Cluster, host: HostId) -> Option<BlockId> {
    cluster.replica(host)?.signers().lock()
}

fn has_rejoined(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().signers().has_rejoined()
}

pub(crate) fn expect_another_seal(cluster: &mut Cluster, devices: &[HostId]) {
    let newest = devices.iter().map(|&host| chain(cluster, host).last_seal_number()).max().unwrap();
    run_until(cluster, |it| {
        devices.iter().all(|&host| is_back(it, host) && chain(it, host).last_seal_number() > newest.next())
    });
}

/// The first of `devices` to have precommitted a block that records the request.
fn locked_on(cluster: &Cluster, devices: &[HostId], id: RequestId) -> Option<HostId> {
    devices.iter().copied().find(|&host| match chain(cluster, host).request_status(id) {
        Some(RequestStatus::Recorded { block, .. }) => {
            lock(cluster, host).is_some_and(|lock| lock.height >= block.height)
        }
        _ => false,
    })
}

/// A network with one set in office throughout, which has paid all that was asked of it.
pub(crate) fn quiet_network(topology: Topology) -> Trial {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..topology }, 0);
    trial.takes_deposits = false;
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
    trial.cluster.hosts().for_each(|host| trial.cluster.connect_to_all(host));
    trial.cluster.run_for(seconds(2));
    trial
}

/// `absent` miss a seal. One of those who vote for it is cut off before it sees the others' votes, and another tells a client.
/// Returns those two, and the request.
fn save_without(trial: &mut Trial, absent: &[HostId]) -> (HostId, HostId, RequestId) {
    let Trial { cluster, checker, .. } = trial;
    run_until(cluster, |cluster| absent.iter().all(|&host| lock(cluster, host).is_none()));
    for &host in absent {
        checker.ask(cluster, host).unwrap();
        cluster.crash(host);
    }
    let voters: Vec<_> = cluster.devices().filter(|host| !absent.contains(host)).collect();
    save_behind_one_voters_back(trial, &voters)
}

fn save_behind_one_voters_back(trial: &mut Trial, voters: &[HostId]) -> (HostId, HostId, RequestId) {
    let Trial { cluster, users, checker, .. } = trial;
    let id = users.withdraw(cluster, voters[0], 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| locked_on(cluster, voters, id).is_some());
    let unaware = locked_on(cluster, voters, id).unwrap();
    cluster.cut_off(&all_but(cluster, &[unaware]), false);
    cluster.lose_messages_to(unaware);

    let teller = voters.iter().copied().find(|&host| host != unaware).unwrap();
    run_until(cluster, |cluster| is_saved_at(cluster, teller, id));
    checker.ask(cluster, teller).unwrap();
    assert!(checker.is_saved(id) && !is_saved_at(cluster, unaware, id));
    (unaware, teller, id)
}

/// Restarts `side` out of everyone else's reach. None of them may answer without the seal.
fn expect_no_answer_without(id: RequestId, side: &[HostId], cluster: &mut Cluster) {
    side.iter().for_each(|&host| cluster.crash(host));
    cluster.heal();
    cluster.cut_off(side, true);
    cluster.run_for(seconds(10));
    side.iter().for_each(|&host| cluster.start(host));
    for _ in 0..600 {
        cluster.run_for(Millis(50));
        for &host in side {
            let is_wrong = may_answer(cluster, host) && !is_saved_at(cluster, host, id);
            assert!(
                !is_wrong,
                "{host} answers that a withdrawal is not saved, and a client was told that it is"
            );
        }
    }
}

fn a_device_that_has_lost_its_disk_does_not_take_back_its_own_saved(loss: Loss) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let absent = hosts(11..15);
    let (unaware, teller, id) = save_without(&mut trial, &absent);

    loss.strike(&mut trial.cluster, teller, &MemoryStore::default());
    expect_no_answer_without(id, &[&[teller, unaware], &absent[..]].concat(), &mut trial.cluster);
}
for_each_loss!(a_device_that_has_lost_its_disk_does_not_take_back_its_own_saved);

#[test]
fn two_devices_that_have_lost_their_disks_do_not_vouch_for_the_past() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let absent = hosts(11..15);
    // A payout that is mined would show them that they are behind.
    trial.cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let (unaware, teller, id) = save_without(&mut trial, &absent);
    let other = trial.cluster.devices().find(|host| ![teller, unaware].contains(host)).unwrap();

    for host in [teller, other] {
        Loss::Machine.strike(&mut trial.cluster, host, &MemoryStore::default());
    }
    expect_no_answer_without(id, &[&[teller, other], &absent[..]].concat(), &mut trial.cluster);
}

/// With the four that missed the seal they are enough for a roll call.
fn four_devices_that_have_lost_their_disks_do_not_vouch_for_the_past(loss: Loss) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let absent = hosts(11..15);
    trial.cluster.keep_back(1.0);
    let (_, _, id) = save_without(&mut trial, &absent);

    hosts(0..4).into_iter().for_each(|host| loss.strike(&mut trial.cluster, host, &MemoryStore::default()));
    expect_no_answer_without(id, &[hosts(0..4), absent].concat(), &mut trial.cluster);
}
for_each_loss!(four_devices_that_have_lost_their_disks_do_not_vouch_for_the_past);

/// The federation of `deploy/network.toml`. No disk is lost.
#[test]
fn one_of_four_devices_does_not_answer_while_its_own_precommit_is_open() {
    let mut trial = quiet_network(Topology::default());
    let (absent, follower) = (HostId(3), trial.cluster.followers().next().unwrap());
    trial.cluster.crash(follower);
    let (unaware, _, id) = save_without(&mut trial, &[absent]);

    expect_no_answer_without(id, &[unaware, absent, follower], &mut trial.cluster);
}

/// Nobody restarts here, so the rules of rejoining cannot stand in for those of the roll call.
#[test]
fn one_of_four_devices_denies_no_seal_when_a_split_leaves_it_with_the_device_that_missed_it() {
    let mut trial = quiet_network(Topology::default());
    let absent = HostId(3);
    run_until(&mut trial.cluster, |cluster| lock(cluster, absent).is_none());
    trial.cluster.cut_off(&[absent], true);
    let (unaware, _, id) = save_behind_one_voters_back(&mut trial, &hosts(0..3));

    let cluster = &mut trial.cluster;
    cluster.heal();
    cluster.cut_off(&[unaware, absent], true);
    for _ in 0..3 {
        cluster.run_for(seconds(1));
        assert!(
            !answers(cluster, unaware) || is_saved_at(cluster, unaware, id),
            "it denies a seal that it voted for"
        );
    }
}

/// The one honest signer in the roll call has only its lock to show for that seal.
#[test]
fn in_an_emergency_one_liar_does_not_make_a_node_deny_a_seal() {
    let federation = FederationSize::FIVE;
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks: 20, ..Topology::default() });
    let absent = HostId(4);
    run_until(&mut trial.cluster, |cluster| cluster.replica(absent).unwrap().is_emergency());
    trial.cluster.keep_back(1.0);
    let (unaware, liar, id) = save_without(&mut trial, &[absent]);

    // A restored machine that is vouched for says what a liar would.
    let cluster = &mut trial.cluster;
    Loss::Machine.strike(cluster, liar, &MemoryStore::default());
    cluster.heal();
    cluster.cut_off(&[unaware, liar, absent], true);
    [liar, absent].into_iter().for_each(|host| cluster.start(host));
    cluster.call(liar, |it, _| it.operator().vouch_for(SealNumber::ZERO));
    run_until(cluster, |cluster| is_back(cluster, liar));
    cluster.run_for(seconds(10));
    cluster.call(liar, |it, _| {
        it.operator().discard_record();
        it.operator().vouch_for(SealNumber::ZERO);
    });
    cluster.run_for(seconds(5));
    assert!(!answers(cluster, absent) || is_saved_at(cluster, absent, id), "one liar has hidden a seal");
}

/// Mining stops after an election, so the winners are seated on a block that is sealed already. The last device is cut off before that.
/// Returns the first device to precommit that seal.
fn lock_on_a_seating_of_the_sealed_block(cluster: &mut Cluster) -> HostId {
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    cluster.hosts().for_each(|host| cluster.slow_derivations(host, seconds(15)));
    run_until(cluster, |cluster| {
        let chain = chain(cluster, HostId(0));
        chain.newest_election(chain.sealed()).unwrap().epoch() > chain.office().epoch()
    });
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    cluster.run_for(seconds(3));
    let absent = cluster.devices().last().unwrap();
    cluster.cut_off(&[absent], true);
    let locked =
        |cluster: &Cluster| hosts(0..absent.0).into_iter().find(|&host| lock(cluster, host).is_some());
    run_until(cluster, |cluster| locked(cluster).is_some());
    let first = locked(cluster).unwrap();
    assert_eq!(lock(cluster, first), Some(chain(cluster, absent).sealed()));
    first
}

#[test]
fn no_node_denies_a_seating_on_a_block_that_was_sealed_already() {
    let cluster = &mut busy_network(Topology::default()).cluster;
    let unaware = lock_on_a_seating_of_the_sealed_block(cluster);
    let (teller, absent) = (HostId((unaware.0 + 1) % 3), HostId(3));
    let office = |cluster: &Cluster, host| chain(cluster, host).office().epoch();
    cluster.cut_off(&all_but(cluster, &[unaware]), false);
    run_until(cluster, |cluster| office(cluster, teller) > office(cluster, unaware));

    cluster.heal();
    cluster.cut_off(&[unaware, absent], true);
    for _ in 0..5 {
        cluster.run_for(seconds(1));
        assert!(office(cluster, unaware) < office(cluster, teller));
        assert!(!answers(cluster, unaware), "it denies a change of office that it voted for");
    }
}

/// Two of four are no majority. To the two that go on, this is an emergency in which that seal was never decided.
fn two_of_four_go_round_a_seating() -> (Trial, HostId) {
    let mut trial = busy_network(Topology { emergency_delay_blocks: 50, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let unaware = lock_on_a_seating_of_the_sealed_block(cluster);
    let tellers = Vec::from_iter(hosts(0..3).into_iter().filter(|&host| host != unaware));
    let office = |cluster: &Cluster, host| chain(cluster, host).office().epoch();
    cluster.cut_off(&tellers, false);
    run_until(cluster, |cluster| office(cluster, tellers[0]) > office(cluster, unaware));

    cluster.heal();
    cluster.cut_off(&tellers, true);
    await_a_settlement(cluster, unaware);
    let is_behind = office(cluster, unaware) < office(cluster, tellers[0]);
    assert!(is_behind);
    (trial, unaware)
}

#[test]
fn two_of_four_devices_that_go_round_a_seating_call_it_undecided() {
    let (mut trial, unaware) = two_of_four_go_round_a_seating();
    expect_answers_but_none_about_the_office(&mut trial.cluster, unaware);
}

fn expect_answers_but_none_about_the_office(cluster: &mut Cluster, host: HostId) {
    assert!(answers(cluster, host));
    let read = Read::of(Needs::BOTH_CHAINS.and_the_office(), |_, _| ());
    assert_eq!(
        await_answer(cluster, host, read),
        Err(Unready::SeatingUndecided),
        "it denies a change of office"
    );
}

/// Of five devices, four decide a seating, and only `holders` of those learn that. Returns these, and one of the others.
fn seat_behind_the_backs_of_all_but(holders: usize) -> (Trial, Vec<HostId>, HostId) {
    let mut trial = busy_network(Topology {
        federation: FederationSize::FIVE,
        emergency_delay_blocks: 50,
        ..Topology::default()
    });
    let cluster = &mut trial.cluster;
    let unaware = lock_on_a_seating_of_the_sealed_block(cluster);
    let mut tellers = hosts(0..4);
    while tellers.len() > holders {
        let first_locked = |it: &Cluster| tellers.iter().position(|&host| lock(it, host).is_some());
        run_until(cluster, |cluster| first_locked(cluster).is_some());
        let deaf = tellers.remove(first_locked(cluster).unwrap());
        cluster.cut_off(&all_but(cluster, &[deaf]), false);
        cluster.lose_messages_to(deaf);
    }
    cluster.cut_off(&tellers, false);
    run_until(cluster, |it| tellers.iter().all(|&host| has_a_later_office(it, host, unaware)));
    cluster.run_for(Millis(100));
    tellers.iter().for_each(|&host| cluster.hold_back_seals(host));
    cluster.heal();
    cluster.run_for(seconds(2));
    (trial, tellers, unaware)
}

fn has_a_later_office(cluster: &Cluster, host: HostId, than: HostId) -> bool {
    chain(cluster, host).office().epoch() > chain(cluster, than).office().epoch()
}

#[test]
fn a_seating_that_a_majority_can_go_round_is_shown_to_nobody() {
    let (mut trial, tellers, unaware) = seat_behind_the_backs_of_all_but(2);
    let cluster = &mut trial.cluster;
    assert!(!answers(cluster, tellers[0]), "it shows a change of office that the others will deny");

    cluster.cut_off(&tellers, true);
    await_a_settlement(cluster, unaware);
    assert!(has_a_later_office(cluster, tellers[0], unaware) && answers(cluster, unaware));
}

/// These three see just what they would if the other two had died before that seal was decided, and must then free the funds.
fn the_one_survivor_with_a_seating_is_replaced() -> (Trial, [HostId; 3]) {
    let (mut trial, tellers, unaware) = seat_behind_the_backs_of_all_but(3);
    let cluster = &mut trial.cluster;
    assert_eq!(
        await_answer(cluster, tellers[0], Read::of(Needs::BOTH_CHAINS.and_the_office(), |_, _| ())),
        Ok(())
    );

    cluster.cut_off(&tellers[..2], true);
    Loss::Machine.strike(cluster, tellers[2], &MemoryStore::default());
    cluster.start(tellers[2]);
    await_a_settlement(cluster, unaware);
    run_until(cluster, |cluster| cluster.is_ready(tellers[2]));
    cluster.run_for(seconds(5));
    assert!(has_a_later_office(cluster, tellers[0], unaware));
    let follower = cluster.followers().next().unwrap();
    (trial, [unaware, tellers[2], follower])
}

#[test]
fn survivors_that_lack_a_seating_and_their_followers_call_it_undecided() {
    let (mut trial, hosts) = the_one_survivor_with_a_seating_is_replaced();
    for host in hosts {
        expect_answers_but_none_about_the_office(&mut trial.cluster, host);
    }
}

/// Mining resumes, the deadline passes, and nobody withdraws.
fn await_a_settlement(cluster: &mut Cluster, host: HostId) {
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::from_share(0.25)), None));
    cluster.run_for(seconds(30));
    run_until(cluster, |cluster| cluster.replica(host).unwrap().is_emergency());
    run_until(cluster, |cluster| chain(cluster, host).settled_height().is_some());
    cluster.run_for(seconds(5));
}

/// No seal can end their lock, and nobody can withdraw until they answer. So they must make a payout that settles a later block.
#[test]
fn survivors_that_are_locked_on_such_a_seating_answer_again_after_the_deadline() {
    let mut trial = busy_network(Topology { emergency_delay_blocks: 50, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let locked = lock_on_a_seating_of_the_sealed_block(cluster);
    hosts(0..3).into_iter().filter(|&host| host != locked).for_each(|host| cluster.crash(host));
    cluster.heal();

    await_a_settlement(cluster, locked);
    assert!(answers(cluster, locked));
}

/// Devices 0 to 10 seal a withdrawal just as a split cuts them off, and a client is told. The members then go over to the longer
/// chain of a producer that had been cut off before. Also returns those devices' disks from before the seal.
fn with_a_seal_that_only_its_devices_know(emergency_delay_blocks: u32) -> (Trial, Vec<Arc<MemoryStore>>) {
    let federation = FederationSize::FIFTEEN;
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks, ..Topology::default() });
    let Trial { cluster, users, checker, .. } = &mut trial;
    let (voters, loner) = (hosts(0..11), cluster.producers().last().unwrap());
    hosts(10..15).into_iter().for_each(|host| cluster.crash(host));
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, loner, 1, AMOUNT).unwrap();
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    cluster.run_for(seconds(8));
    let backups = voters.iter().map(|&host| cluster.backup(host)).collect();

    cluster.start(HostId(10));
    run_until(cluster, |cluster| locked_on(cluster, &voters, id).is_some());
    cluster.cut_off(&voters, true);
    run_until(cluster, |cluster| is_saved_at(cluster, HostId(0), id));
    checker.ask(cluster, HostId(0)).unwrap();
    assert!(checker.is_saved(id));

    let sealed = chain(cluster, HostId(0)).sealed();
    let members: Vec<_> = cluster.producers().filter(|&host| host != loner).collect();
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.cut_off(&voters, true);
    run_until(cluster, |cluster| {
        members.iter().all(|&host| !chain(cluster, host).on_best_chain(sealed).found())
    });
    (trial, backups)
}

/// The last of the voters come back with these `disks`, and the devices that were down start too. The others stay cut off for `span`.
fn expect_saved_to_survive(loss: Loss, mut trial: Trial, disks: &[Arc<MemoryStore>], span: Millis) {
    let (cluster, mut intact) = (&mut trial.cluster, hosts(0..11));
    let swapped = intact.split_off(intact.len() - disks.len());
    swapped.into_iter().zip(disks).for_each(|(host, disk)| loss.strike(cluster, host, disk));
    cluster.heal();
    cluster.cut_off(&intact, true);
    cluster.hosts().for_each(|host| cluster.start(host));
    cluster.run_for(span);

    expect_one_history(trial);
}

/// Ends the split. Only once the histories have been compared do operators see to any device that still needs them.
fn expect_one_history(mut trial: Trial) {
    let cluster = &mut trial.cluster;
    cluster.heal();
    cluster.run_for(seconds(5));
    let final_at = |host| chain(cluster, host).sealed();
    let told = final_at(HostId(0));
    let is_off = |&host: &HostId| {
        let height = told.height.min(final_at(host).height);
        chain(cluster, host).id_at(height).kept() != chain(cluster, HostId(0)).id_at(height).kept()
    };
    let off = cluster.hosts().filter(is_off).count();
    let halted = cluster.hosts().filter_map(|host| cluster.replica(host)?.halt_reason()).collect::<Vec<_>>();
    assert!(
        off == 0 && halted.is_empty(),
        "{off} nodes have finalized another history than the one that a client was told, and {} have halted: {:?}",
        halted.len(),
        halted.first(),
    );
    trial.has_reboots = true;
    trial.finish().unwrap();
}

#[test]
fn seven_empty_disks_do_not_undo_a_seal() {
    let (trial, _) = with_a_seal_that_only_its_devices_know(4_032);
    expect_saved_to_survive(Loss::Machine, trial, &vec![MemoryStore::shared(); 7], seconds(12));
}

#[test]
fn seven_old_disks_do_not_undo_a_seal() {
    let (trial, backups) = with_a_seal_that_only_its_devices_know(4_032);
    expect_saved_to_survive(Loss::Machine, trial, &backups[4..], seconds(12));
}

fn ten_old_disks_do_not_undo_a_seal(loss: Loss) {
    let (trial, backups) = with_a_seal_that_only_its_devices_know(4_032);
    expect_saved_to_survive(loss, trial, &backups[1..], seconds(12));
}
for_each_loss!(ten_old_disks_do_not_undo_a_seal);

#[test]
fn four_empty_disks_do_not_undo_a_seal_after_the_deadline() {
    let (trial, _) = with_a_seal_that_only_its_devices_know(50);
    expect_saved_to_survive(Loss::Machine, trial, &vec![MemoryStore::shared(); 4], seconds(80));
}

/// Seven signers of a seal meet the four devices that missed it. `liars` of the seven deny it, and the rest have empty disks.
fn with_liars_in_the_overlap(loss: Loss, liars: usize) -> Trial {
    let (mut trial, backups) = with_a_seal_that_only_its_devices_know(4_032);
    let cluster = &mut trial.cluster;
    for (place, host) in hosts(4..11).into_iter().enumerate() {
        let disk = if place < liars { backups[4 + place].clone() } else { MemoryStore::shared() };
        if place < liars { Loss::Machine } else { loss }.strike(cluster, host, &disk);
    }
    cluster.heal();
    cluster.cut_off(&hosts(0..4), true);
    cluster.hosts().for_each(|host| cluster.start(host));
    // A restored machine that is vouched for says what a liar would.
    for host in hosts(4..11).into_iter().take(liars) {
        cluster.call(host, |replica, _| replica.operator().vouch_for(SealNumber(0)));
    }
    cluster.run_for(seconds(12));
    trial
}

#[test]
fn one_liar_and_six_empty_disks_do_not_undo_a_seal() {
    expect_one_history(with_liars_in_the_overlap(Loss::Machine, 1));
}

#[test]
fn two_liars_and_five_empty_disks_do_not_undo_a_seal() {
    expect_one_history(with_liars_in_the_overlap(Loss::Machine, 2));
}

#[test]
fn three_liars_and_four_empty_disks_do_not_undo_a_seal() {
    expect_one_history(with_liars_in_the_overlap(Loss::Machine, 3));
}

#[test]
fn four_liars_and_three_empty_disks_do_not_undo_a_seal() {
    expect_one_history(with_liars_in_the_overlap(Loss::Disk, 4));
}

/// Whichever history it follows, Basalt has paid some withdrawals, and none twice.
pub(crate) fn expect_no_double_payment(Trial { cluster, users, .. }: &Trial) {
    let blocks = (0..=cluster.ledger().height()).map(|it| cluster.ledger().block_at(it).unwrap());
    let outputs = Vec::from_iter(blocks.flat_map(|it| &it.txdata).flat_map(|tx| &tx.output));
    let times = users.payments().map(|asked| outputs.iter().filter(|&&it| it == asked).count());
    assert_eq!(times.max(), Some(1));
}

/// Ends the split, after which two histories are final.
fn expect_a_halt_and_no_double_payment(mut trial: Trial) {
    let cluster = &mut trial.cluster;
    let told = chain(cluster, HostId(0)).sealed();
    cluster.heal();
    cluster.run_for(seconds(30));

    let (kept, lost): (Vec<_>, Vec<_>) =
        cluster.hosts().partition(|&host| chain(cluster, host).on_best_chain(told).found());
    assert!(kept.contains(&HostId(0)) && !lost.is_empty());
    let silent =
        Vec::from_iter(cluster.hosts().filter(|&it| cluster.replica(it).unwrap().halt_reason().is_none()));
    assert!(silent.is_empty(), "{silent:?} raise no alarm");
    assert!(kept.into_iter().all(|host| !answers(cluster, host)));
    expect_no_double_payment(&trial);
}

/// Liars and lost machines together fill the overlap of two seals, which is the threat model's bound.
#[test]
fn four_liars_and_three_replaced_machines_halt_the_nodes_but_have_nothing_paid_twice() {
    expect_a_halt_and_no_double_payment(with_liars_in_the_overlap(Loss::Machine, 4));
}

/// The members attest both forks. `journal/members-second-round.md` says what it would cost to stop that.
#[test]
#[should_panic(expected = "have finalized another history than the one that a client was told")]
fn four_liars_and_three_replaced_machines_do_not_undo_a_seal() {
    expect_one_history(with_liars_in_the_overlap(Loss::Machine, 4));
}

/// So many signers of a seal deny it, and meet the four devices that missed it until the deadline has passed.
fn with_liars_after_the_deadline(liars: u8) -> Trial {
    let (mut trial, backups) = with_a_seal_that_only_its_devices_know(50);
    let (cluster, honest) = (&mut trial.cluster, 11 - liars);
    let liars = hosts(honest..11);
    liars
        .iter()
        .zip(&backups[honest.into()..])
        .for_each(|(&host, disk)| Loss::Machine.strike(cluster, host, disk));
    cluster.heal();
    cluster.cut_off(&hosts(0..honest), true);
    cluster.hosts().for_each(|host| cluster.start(host));
    for host in liars {
        cluster.call(host, |replica, _| replica.operator().vouch_for(SealNumber(0)));
    }
    cluster.run_for(seconds(80));
    trial
}

#[test]
fn three_liars_do_not_undo_a_seal_after_the_deadline() {
    expect_one_history(with_liars_after_the_deadline(3));
}

/// With the four that missed the seal they are an emergency quorum.
#[test]
fn four_liars_after_the_deadline_halt_the_nodes_but_have_nothing_paid_twice() {
    expect_a_halt_and_no_double_payment(with_liars_after_the_deadline(4));
}

#[test]
#[should_panic(expected = "have finalized another history than the one that a client was told")]
fn nor_do_four_liars_after_the_deadline() {
    expect_one_history(with_liars_after_the_deadline(4));
}

fn all_disks_or_three_machines_rejoin_by_themselves_while_four_other_devices_are_dead(loss: Loss) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    hosts(11..15).into_iter().for_each(|host| cluster.crash(host));
    for host in hosts(if loss == Loss::Disk { 0..11 } else { 1..4 }) {
        loss.strike(cluster, host, &MemoryStore::default());
        cluster.start(host);
    }

    run_until(cluster, |cluster| hosts(0..11).into_iter().all(|host| cluster.is_ready(host)));
}
for_each_loss!(all_disks_or_three_machines_rejoin_by_themselves_while_four_other_devices_are_dead);

#[test]
fn without_members_four_replaced_machines_wait_for_one_operator_while_four_other_devices_are_dead() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    cluster.run_without_vouching(cluster.producers());
    hosts(11..15).into_iter().for_each(|host| cluster.crash(host));
    for host in hosts(0..4) {
        Loss::Machine.strike(cluster, host, &MemoryStore::default());
        cluster.start(host);
    }
    cluster.run_for(seconds(10));
    assert_eq!(cluster.replica(HostId(0)).unwrap().signers().absence().unwrap().new_disks, [0, 1, 2, 3]);

    let newest = cluster
        .hosts()
        .filter_map(|host| Some(cluster.replica(host)?.chain().last_seal_number()))
        .max()
        .unwrap();
    cluster.call(HostId(0), |replica, _| replica.operator().vouch_for(newest));
    run_until(cluster, |cluster| {
        hosts(0..11).into_iter().all(|host| chain(cluster, host).last_seal_number() > newest)
    });
}

/// Each that has rejoined counts as a disk for the next, so none of them may count before it holds the seal.
#[test]
fn two_liars_and_five_empty_disks_that_come_back_one_by_one_do_not_undo_a_seal() {
    let (mut trial, backups) = with_a_seal_that_only_its_devices_know(4_032);
    let cluster = &mut trial.cluster;
    hosts(4..6)
        .into_iter()
        .zip(&backups[4..])
        .for_each(|(host, disk)| Loss::Machine.strike(cluster, host, disk));
    hosts(6..11).into_iter().for_each(|host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
    cluster.heal();
    cluster.cut_off(&hosts(0..4), true);
    for host in hosts((4..6).chain(11..15)) {
        cluster.start(host);
        cluster.call(host, |replica, _| replica.operator().vouch_for(SealNumber(0)));
    }
    // At its second start a disk is no longer empty, and must still count as new.
    for host in hosts((6..11).chain(6..11)) {
        cluster.crash(host);
        cluster.start(host);
        cluster.run_for(seconds(2));
    }
    let_them_try(cluster, &hosts(6..11));
    assert!(hosts(6..11).into_iter().all(|host| !cluster.is_ready(host)));

    expect_one_history(trial);
}

/// Only their founding marks set the network's real first start apart from this.
fn empty_devices_do_not_take_a_network_that_has_mined_no_payout_for_a_new_one(loss: Loss) {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..Topology::default() }, 0);
    let Trial { cluster, users, .. } = &mut trial;
    // A payout would give the seal away, even in the mempool.
    cluster.keep_back(1.0);
    run_until(cluster, |cluster| cluster.hosts().all(|host| cluster.is_ready(host)));
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| is_saved_at(cluster, HostId(0), id));

    hosts(1..4).into_iter().for_each(|host| loss.strike(cluster, host, &MemoryStore::default()));
    expect_no_answer_without(id, &hosts(1..4), cluster);
}
for_each_loss!(empty_devices_do_not_take_a_network_that_has_mined_no_payout_for_a_new_one);

fn old_disks_from_before_the_first_seal_do_not_found_the_network_again(loss: Loss) {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..Topology::default() }, 0);
    let Trial { cluster, users, .. } = &mut trial;
    cluster.keep_back(1.0);
    run_until(cluster, |cluster| cluster.devices().all(|host| cluster.is_ready(host)));
    assert!(cluster.devices().all(|host| chain(cluster, host).last_seal().is_none()));
    let backups: Vec<_> = hosts(1..4).into_iter().map(|host| (host, cluster.backup(host))).collect();
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| is_saved_at(cluster, HostId(0), id));

    backups.iter().for_each(|(host, disk)| loss.strike(cluster, *host, disk));
    expect_no_answer_without(id, &hosts(1..4), cluster);
}
for_each_loss!(old_disks_from_before_the_first_seal_do_not_found_the_network_again);

/// A network whose devices have met, and lose these disks before they have sealed anything.
fn wiped_before_the_first_seal(loss: Loss, wiped: &[HostId]) -> Trial {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.devices().all(|host| cluster.is_ready(host)));
    assert!(cluster.devices().all(|host| chain(cluster, host).last_seal().is_none()));
    wiped.iter().for_each(|&host| loss.strike(cluster, host, &MemoryStore::default()));
    wiped.iter().for_each(|&host| cluster.start(host));
    trial
}

#[test]
fn two_of_four_devices_that_are_wiped_before_the_first_seal_rejoin_by_themselves() {
    let cluster = &mut wiped_before_the_first_seal(Loss::Disk, &hosts(0..2)).cluster;
    run_until(cluster, |cluster| cluster.hosts().all(|host| chain(cluster, host).last_seal().is_some()));
}

#[test]
fn devices_that_are_all_wiped_before_the_first_seal_found_the_network_on_the_members_word() {
    let cluster = &mut wiped_before_the_first_seal(Loss::Machine, &hosts(0..4)).cluster;
    expect_another_seal(cluster, &hosts(0..4));
}

#[test]
fn without_members_devices_that_are_all_wiped_before_the_first_seal_say_what_their_operators_must_do() {
    let cluster = &mut wiped_before_the_first_seal(Loss::Machine, &hosts(0..4)).cluster;
    cluster.run_without_vouching(cluster.producers());
    cluster.run_for(seconds(10));
    let absence = cluster.replica(HostId(0)).unwrap().signers().absence().unwrap().to_string();
    assert!(absence.contains("larkspur device override --new-network"), "{absence}");

    hosts(0..3)
        .into_iter()
        .for_each(|host| _ = cluster.call(host, |it, _| it.operator().vouch_for(SealNumber(0))));
    run_until(cluster, |cluster| cluster.hosts().all(|host| chain(cluster, host).last_seal().is_some()));
}

/// Devices 0 to 2 have made seals, and device 3 has never run.
fn founded_without_one_device() -> Trial {
    let mut trial = Trial::new(Topology { epoch_blocks: 10_000, ..Topology::default() }, 0);
    trial.cluster.crash(HostId(3));
    expect_another_seal(&mut trial.cluster, &hosts(0..3));
    trial
}

fn expect_all_to_go_on_after_two_are_wiped(cluster: &mut Cluster) {
    hosts(1..3).into_iter().for_each(|host| cluster.swap_disk(host, &MemoryStore::default()));
    hosts(0..4).into_iter().for_each(|host| cluster.start(host));
    expect_another_seal(cluster, &hosts(0..4));
}

#[test]
fn a_device_that_has_never_begun_does_not_count_as_a_lost_disk() {
    expect_all_to_go_on_after_two_are_wiped(&mut founded_without_one_device().cluster);
}

/// Its mark is gone by then, so its record must have begun.
#[test]
fn a_device_that_crashes_just_after_it_has_first_joined_does_not_count_as_a_lost_disk() {
    let (cluster, late) = (&mut founded_without_one_device().cluster, HostId(3));
    cluster.crash(HostId(2));
    cluster.run_for(seconds(5));
    cluster.start(late);
    run_until(cluster, |cluster| has_rejoined(cluster, late));
    cluster.crash(late);
    expect_all_to_go_on_after_two_are_wiped(cluster);
}

/// Too few have a record to tell them of pledges, so theirs must begin without.
#[test]
fn devices_that_first_meet_after_the_deadline_and_then_lose_power_do_not_count_as_lost_disks() {
    let topology = Topology { emergency_delay_blocks: 12, epoch_blocks: 10_000, ..Topology::default() };
    let cluster = &mut Trial::new(topology, 0).cluster;
    cluster.devices().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.ledger().height() > 12);
    hosts(0..3).into_iter().for_each(|host| cluster.start(host));
    run_until(cluster, |cluster| hosts(0..3).into_iter().all(|host| has_rejoined(cluster, host)));

    cluster.devices().for_each(|host| cluster.reboot(host));
    cluster.devices().for_each(|host| cluster.start(host));
    hosts(0..3)
        .into_iter()
        .for_each(|host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    expect_another_seal(cluster, &hosts(0..4));
}

#[test]
fn three_devices_that_first_meet_after_the_deadline_seal_without_the_fourth() {
    let topology = Topology { emergency_delay_blocks: 12, epoch_blocks: 10_000, ..Topology::default() };
    let cluster = &mut Trial::new(topology, 0).cluster;
    cluster.devices().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.ledger().height() > 12);
    hosts(0..3).into_iter().for_each(|host| cluster.start(host));
    expect_another_seal(cluster, &hosts(0..3));
}

#[test]
fn a_replaced_machine_is_not_ready_before_it_can_vouch_for_the_next() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let (cluster, wiped) = (&mut trial.cluster, HostId(0));
    cluster.crash(HostId(3));
    Loss::Machine.strike(cluster, wiped, &MemoryStore::default());
    cluster.run_for(seconds(5));
    cluster.start(wiped);
    run_until(cluster, |cluster| cluster.is_ready(wiped));
    cluster.crash(wiped);
    hosts(1..3).into_iter().for_each(|host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
    cluster.devices().for_each(|host| cluster.start(host));
    expect_another_seal(cluster, &hosts(0..5));
}

/// Every vote is needed, so each restart comes in the middle of a round that cannot end without it.
#[test]
fn three_devices_of_four_restart_in_turn_as_soon_as_the_last_is_back() {
    let mut trial = busy_network(Topology::default());
    trial.cluster.crash(HostId(3));
    for (turn, host) in (0..12).zip(hosts(0..3).into_iter().cycle()) {
        trial.cluster.crash(host);
        trial.work_for(Millis(turn * 150)).unwrap();
        trial.cluster.start(host);
        run_until(&mut trial.cluster, |cluster| is_back(cluster, host));
    }
    expect_another_seal(&mut trial.cluster, &hosts(0..3));
}

/// The same, and each must have the others give up that round.
#[test]
fn four_devices_of_five_reboot_in_turn_as_soon_as_the_last_is_back() {
    let mut trial = busy_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    trial.cluster.crash(HostId(4));
    for (turn, host) in (0..8).zip(hosts(0..4).into_iter().cycle()) {
        trial.cluster.reboot(host);
        trial.work_for(Millis(turn * 150)).unwrap();
        trial.cluster.start(host);
        run_until(&mut trial.cluster, |cluster| is_back(cluster, host));
    }
    expect_another_seal(&mut trial.cluster, &hosts(0..4));
}

/// Only four keep running throughout, so the others must be able to vouch for a round that has no quorum.
#[test]
fn devices_that_restart_in_turn_while_the_quorum_is_lost_go_on_when_the_eleventh_returns() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    hosts(10..15).into_iter().for_each(|host| cluster.crash(host));
    for host in hosts(0..6) {
        cluster.run_for(seconds(8));
        cluster.crash(host);
        cluster.start(host);
    }
    cluster.run_for(seconds(8));
    cluster.start(HostId(10));
    expect_another_seal(cluster, &hosts(0..11));
}

/// No disk is old, but these eleven devices cannot tell that from seven old disks and four that missed a seal.
#[test]
fn without_members_eleven_rebooted_devices_say_what_they_wait_for_and_go_on_when_eight_operators_have_spoken()
{
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    cluster.run_without_vouching(cluster.producers());
    let newest = cluster.hosts().map(|host| chain(cluster, host).last_seal_number()).max().unwrap();
    cluster.devices().for_each(|host| cluster.reboot(host));
    hosts(0..11).into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(20));
    let absence = cluster.replica(HostId(0)).unwrap().signers().absence().unwrap();
    assert!(
        absence.needs_operator && absence.to_string().contains("larkspur device confirm-disk"),
        "{absence}"
    );
    assert_eq!((absence.unheard, absence.new_disks), (vec![11, 12, 13, 14], vec![]));

    hosts(0..7)
        .into_iter()
        .for_each(|host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    let vouch = |cluster: &mut Cluster, seal| {
        cluster.call(HostId(7), |it, _| it.operator().vouch_for(seal));
        cluster.run_for(seconds(5));
    };
    vouch(cluster, newest.plus(2));
    assert!(
        hosts(0..11)
            .into_iter()
            .all(|host| cluster.is_ready(host) == (host.0 < 7) && !answers(cluster, host))
    );
    vouch(cluster, newest);
    expect_another_seal(cluster, &hosts(0..11));
    cluster.run_for(seconds(1));
    assert!(hosts(0..11).into_iter().all(|host| answers(cluster, host)));
    trial.work_for(seconds(3)).unwrap();
    trial.finish().unwrap();
}

/// Only a follower that is cut off holds the seal.
fn with_every_signer_of_a_seal_on(loss: Loss, disk: impl Fn(&Arc<MemoryStore>) -> Arc<MemoryStore>) -> Trial {
    let (mut trial, backups) = with_a_seal_that_only_its_devices_know(4_032);
    let cluster = &mut trial.cluster;
    let follower = cluster.followers().next().unwrap();
    cluster.call(HostId(0), |replica, _| replica.sync().unwrap());
    loss.strike(cluster, follower, &cluster.backup(HostId(0)));
    hosts(0..11)
        .into_iter()
        .zip(&backups)
        .for_each(|(host, backup)| loss.strike(cluster, host, &disk(backup)));
    cluster.heal();
    cluster.cut_off(&[follower], true);
    cluster.hosts().for_each(|host| cluster.start(host));
    let told = chain(cluster, follower).sealed();
    cluster.run_for(seconds(20));

    let is_undone = |host| {
        chain(cluster, host).sealed().height >= told.height
            && !chain(cluster, host).on_best_chain(told).found()
    };
    assert!(!cluster.devices().any(is_undone), "the devices have sealed another history");
    trial
}

#[test]
fn the_empty_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds() {
    let mut trial = with_every_signer_of_a_seal_on(Loss::Machine, |_| MemoryStore::shared());
    let cluster = &mut trial.cluster;
    assert_eq!(
        cluster.replica(HostId(0)).unwrap().signers().absence().unwrap().new_disks,
        Vec::from_iter(0..11)
    );

    cluster.heal();
    let newest = cluster.hosts().map(|host| chain(cluster, host).last_seal_number()).max().unwrap();
    cluster.devices().for_each(|host| _ = cluster.call(host, |it, _| it.operator().vouch_for(newest)));
    cluster.run_for(seconds(10));
    expect_one_history(trial);
}

fn the_old_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds(loss: Loss) {
    with_every_signer_of_a_seal_on(loss, Arc::clone);
}
for_each_loss!(the_old_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds);

fn four_old_disks_do_not_undo_a_seal_after_the_deadline(loss: Loss) {
    let (trial, backups) = with_a_seal_that_only_its_devices_know(50);
    expect_saved_to_survive(loss, trial, &backups[7..], seconds(80));
}
for_each_loss!(four_old_disks_do_not_undo_a_seal_after_the_deadline);

/// Device 0 is locked, device 2 has died without a lock, and device 1 is down with a new machine.
fn lock_one_device_and_wipe_another() -> Trial {
    let federation = FederationSize { devices: 3, threshold: 3, emergency_threshold: 2 };
    let mut trial = quiet_network(Topology { federation, ..Topology::default() });
    let (cluster, [intact, wiped, dead]) = (&mut trial.cluster, [0, 1, 2].map(HostId));
    // A device that has already decided has no lock either, and its seal would then release the others'.
    let is_undecided =
        |it: &Cluster| chain(it, dead).last_seal_number() <= chain(it, intact).last_seal_number();
    run_until(cluster, |it| lock(it, intact).is_some() && lock(it, dead).is_none() && is_undecided(it));
    cluster.crash(dead);
    Loss::Machine.strike(cluster, wiped, &MemoryStore::default());
    trial
}

#[test]
fn a_device_with_a_new_disk_takes_on_the_lock_of_the_others() {
    let mut trial = lock_one_device_and_wipe_another();
    let (cluster, [intact, wiped, dead]) = (&mut trial.cluster, [0, 1, 2].map(HostId));
    cluster.start(wiped);

    // The members may vouch for it first, which binds it to a descendant of the locked block and tells it of no lock.
    let has_heard_the_other = |it: &Cluster| {
        let absence = it.replica(wiped).unwrap().signers().absence();
        absence.is_none_or(|it| !it.unheard.contains(&intact.0))
    };
    run_until(cluster, |cluster| has_rejoined(cluster, wiped) && has_heard_the_other(cluster));
    assert!(lock(cluster, wiped).is_some() && lock(cluster, wiped) == lock(cluster, intact));

    cluster.start(dead);
    trial.work_for(seconds(3)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn while_only_the_members_have_vouched_for_it_it_is_on_the_locked_branch_and_answers_nobody() {
    let mut trial = lock_one_device_and_wipe_another();
    let (cluster, [intact, wiped, dead]) = (&mut trial.cluster, [0, 1, 2].map(HostId));
    let (locked, sealed) = (lock(cluster, intact).unwrap(), chain(cluster, intact).last_seal_number());
    cluster.cut_off(&[intact], true);
    [wiped, dead].into_iter().for_each(|host| cluster.start(host));

    let is_vouched = |it: &Cluster| {
        it.replica(wiped).unwrap().signers().absence().is_some_and(|it| it.is_vouched && it.is_cold)
    };
    run_until(cluster, is_vouched);
    run_while(cluster, seconds(5), |it| {
        let is_on_the_branch = chain(it, wiped).on_best_chain(locked).at_hand().is_some();
        let has_cast_nothing = lock(it, wiped).is_none() && chain(it, wiped).last_seal_number() <= sealed;
        is_vouched(it) && is_on_the_branch && has_cast_nothing && !it.is_ready(wiped)
    });

    cluster.heal();
    trial.work_for(seconds(3)).unwrap();
    trial.finish().unwrap();
    assert!(chain(&trial.cluster, wiped).on_best_chain(locked).at_hand().is_some());
}

#[test]
fn a_device_with_a_new_disk_keeps_its_pledges() {
    expect_pledges_to_be_kept(false);
}

#[test]
fn it_keeps_them_though_its_basalt_server_has_yet_to_reach_the_deadline() {
    expect_pledges_to_be_kept(true);
}

fn expect_pledges_to_be_kept(is_server_behind: bool) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (intact, wiped) = (HostId(0), HostId(1));
    let pledges = |cluster: &Cluster, host| {
        cluster.replica(host).unwrap().custody().finality().must_agree(chain(cluster, host))
    };
    hosts(2..4).into_iter().for_each(|host| cluster.crash(host));
    let before_the_deadline = chain(cluster, intact).office().signers.deadline().0 - 1;
    // Basalt never sees the payout, so only the pledges show that it exists.
    cluster.keep_back(1.0);
    cluster.run_for(seconds(1));
    users.withdraw(cluster, intact, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| !pledges(cluster, intact).is_empty());
    // With no attestations, no seal can release them.
    cluster.producers().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(1));
    cluster.crash(intact);

    cluster.swap_disk(wiped, &MemoryStore::default());
    cluster.hold_server_at(wiped, is_server_behind.then_some(before_the_deadline));
    cluster.devices().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(10));
    assert!(
        !cluster.is_ready(wiped) || !pledges(cluster, wiped).is_empty(),
        "it is ready without the pledges"
    );
    cluster.hold_server_at(wiped, None);
    cluster.run_for(seconds(3));
    assert!(!pledges(cluster, wiped).is_empty() && pledges(cluster, wiped) == pledges(cluster, intact));
}

#[test]
fn after_all_were_killed_three_of_four_devices_go_on_by_themselves() {
    let cluster = &mut quiet_network(Topology::default()).cluster;
    cluster.devices().for_each(|host| cluster.crash(host));
    hosts(0..3).into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(HostId(0)), "they wait for their operators");
}

/// Old disks leave the newest seals and their blocks with device 0 alone.
fn expect_to_go_on_from_one_devices_seal(is_hostile: bool) {
    let cluster = &mut quiet_network(Topology::default()).cluster;
    let others = all_but(cluster, &[HostId(0)]);
    let disks = Vec::from_iter(others.iter().map(|&host| cluster.backup(host)));
    expect_another_seal(cluster, &hosts(0..4));
    cluster.run_for(seconds(8));
    assert!(answers(cluster, HostId(1)));
    cluster.crash(HostId(0));
    others.iter().zip(&disks).for_each(|(&host, disk)| cluster.swap_disk(host, disk));
    cluster.start(HostId(0));
    if is_hostile {
        cluster.compromise(HostId(0));
        cluster.hold_back_seals(HostId(0));
    }
    others.iter().for_each(|&host| cluster.start(host));
    cluster.run_for(seconds(20));
    assert_eq!(cluster.is_ready(HostId(1)), !is_hostile);
    if is_hostile {
        assert!(matches!(
            cluster.replica(HostId(1)).unwrap().signers().absence().unwrap().wait,
            signer::Wait::BelowMarks(_)
        ));
        cluster.crash(HostId(0));
        for host in hosts(1..4) {
            cluster.call(host, |it, _| {
                it.operator().discard_record();
                it.operator().vouch_for(SealNumber::ZERO);
            });
        }
        expect_another_seal(cluster, &hosts(1..4));
    }
}

#[test]
fn after_a_power_cut_the_devices_go_on_from_a_seal_that_only_one_has_kept() {
    expect_to_go_on_from_one_devices_seal(false);
}

/// Going on loses what they have called saved, so only their operators can decide that.
#[test]
fn devices_wait_until_their_records_are_discarded_if_the_only_one_with_a_seal_holds_it_back() {
    expect_to_go_on_from_one_devices_seal(true);
}

/// Stalls `devices` until they are shown Basalt again. They keep the votes that reach them, and tell others what they have signed so far.
fn stall(cluster: &mut Cluster, hidden_from: &[HostId], devices: &[HostId]) {
    cluster.hide_basalt(hidden_from);
    devices.iter().for_each(|&host| cluster.pause(host));
    cluster.run_for(seconds(6));
    devices.iter().for_each(|&host| cluster.resume(host));
    cluster.run_for(seconds(3));
}

/// As many devices vote as two seals share, the leader first. Their votes wait at stalled devices, which would make up the quorum. The
/// rest are down, and the members stop. Returns those three groups, and the seal's number.
fn leave_votes_on_their_way(
    cluster: &mut Cluster,
    have_precommitted: bool,
) -> ([Vec<HostId>; 3], SealNumber) {
    let is_idle = |cluster: &Cluster, host| chain(cluster, host).sealed() == chain(cluster, host).deep();
    run_until(cluster, |cluster| cluster.hosts().all(|host| is_idle(cluster, host)));
    let status = cluster.replica(HostId(0)).unwrap().signers().bft_status().unwrap();
    let FederationSize { devices, threshold, .. } = cluster.topology().federation;
    let mut voters = Vec::from_iter(cluster.devices());
    voters.rotate_left(status.leader.into());
    let (absent, stalled) = (voters.split_off(threshold), voters.split_off(2 * threshold - devices));
    absent.iter().for_each(|&host| cluster.crash(host));
    if have_precommitted {
        stall(cluster, &voters[1..], &voters[1..]);
        stall(cluster, &[&voters[1..], &stalled].concat(), &stalled);
        cluster.hide_basalt(&stalled);
        run_until(cluster, |cluster| voters.iter().all(|&host| lock(cluster, host).is_some()));
        // After 100 ms they would pass the polka on.
        cluster.run_for(Millis(20));
    } else {
        stall(cluster, &stalled, &stalled);
    }
    assert!(
        stalled
            .iter()
            .all(|&it| lock(cluster, it).is_none() && chain(cluster, it).last_seal_number() < status.number)
    );
    cluster.producers().for_each(|host| cluster.crash(host));
    ([voters, stalled, absent], status.number)
}

/// The stalled devices act on those votes just as they are cut off.
fn go_on_unheard(cluster: &mut Cluster, stalled: &[HostId]) {
    cluster.cut_off(stalled, false);
    cluster.hide_basalt(&[]);
    run_until(cluster, |cluster| stalled.iter().all(|&host| cluster.is_ready(host)));
    cluster.cut_off(stalled, true);
    cluster.producers().for_each(|host| cluster.start(host));
}

/// The voters' machines come back with another `disk` before the stalled devices go on. Returns one of those, the leader and the seal's number.
fn with_votes_on_their_way(
    mut trial: Trial,
    have_precommitted: bool,
    disk: fn(&Arc<MemoryStore>) -> Arc<MemoryStore>,
    have_marks: bool,
    may_abstain: bool,
) -> (Trial, HostId, HostId, SealNumber) {
    let cluster = &mut trial.cluster;
    let disks = Vec::from_iter(cluster.devices().map(|host| disk(&cluster.backup(host))));
    let ([voters, stalled, _], number) = leave_votes_on_their_way(cluster, have_precommitted);

    voters.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &disks[usize::from(host.0)]));
    cluster.devices().for_each(|host| cluster.start(host));
    for &host in voters.iter().filter(|_| have_marks) {
        cluster.call(host, |replica, _| replica.operator().allow_founding()).unwrap();
    }
    run_until(cluster, |cluster| voters.iter().all(|&host| has_rejoined(cluster, host)));
    if may_abstain {
        let_them_try(cluster, &voters);
    } else {
        // A device asks the others to abstain once it has waited for seven seconds.
        cluster.run_for(seconds(4));
    }
    go_on_unheard(cluster, &stalled);
    (trial, stalled[0], voters[0], number)
}

/// Returns the wiped device, and the number of the seal that has come of its precommit out of its reach.
fn wiped_after_the_deadline_with_its_precommit_on_the_way() -> (Trial, HostId, SealNumber) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    let (groups, number) = leave_votes_on_their_way(cluster, true);
    let [leader, other, stalled, absent] = groups.concat().try_into().unwrap();

    cluster.crash(other);
    Loss::Machine.strike(cluster, leader, &MemoryStore::default());
    [leader, absent].into_iter().for_each(|host| cluster.start(host));
    run_until(cluster, |cluster| has_rejoined(cluster, leader) && cluster.is_ready(absent));
    go_on_unheard(cluster, &[stalled]);
    cluster.run_for(seconds(3));
    assert_eq!(chain(cluster, stalled).last_seal_number(), number);
    (trial, leader, number)
}

#[test]
fn after_the_deadline_a_device_that_is_wiped_while_its_precommit_is_on_the_way_does_not_deny_that_seal() {
    let (mut trial, leader, number) = wiped_after_the_deadline_with_its_precommit_on_the_way();
    let cluster = &mut trial.cluster;
    // It is not ready, which alone keeps it from answering. But other nodes would rely on its word too.
    let ticket = cluster.call(leader, |replica, now| replica.call_roll(now)).unwrap();
    cluster.run_for(replica::ROLL_CALL_PATIENCE);
    assert!(chain(cluster, leader).last_seal_number() < number);
    let is_confirmed = cluster.replica(leader).unwrap().confirmed() >= ticket;
    assert!(!is_confirmed, "its roll call succeeds without a seal that it helped to make");
}

/// An operator who took it for ready would wipe the next device, and too few disks would be left.
#[test]
fn a_wiped_device_is_not_ready_while_its_disk_counts_as_lost() {
    let (trial, leader, _) = wiped_after_the_deadline_with_its_precommit_on_the_way();
    assert!(!trial.cluster.is_ready(leader));
}

#[test]
fn a_wiped_device_signs_no_emergency_payout_that_could_contradict_a_seal_that_it_voted_for() {
    let (mut trial, leader, number) = wiped_after_the_deadline_with_its_precommit_on_the_way();
    let Trial { cluster, users, .. } = &mut trial;
    cluster.keep_back(1.0);
    users.withdraw(cluster, leader, 0, AMOUNT).unwrap();
    cluster.run_for(seconds(15));
    assert!(chain(cluster, leader).last_seal_number() < number);
    assert_eq!(cluster.replica(leader).unwrap().custody().finality().must_agree(chain(cluster, leader)), []);
}

/// Eight devices can end no round, so the other seven must give theirs up.
fn after_the_deadline_one_of_the_last_eight_devices_is_wiped_and_they_pay_with_no_operator(loss: Loss) {
    let federation = FederationSize::FIFTEEN;
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks: 20, ..Topology::default() });
    let (Trial { cluster, users, .. }, wiped) = (&mut trial, HostId(1));
    hosts(8..15).into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(5));
    run_until(cluster, |cluster| cluster.replica(wiped).unwrap().is_emergency());
    loss.strike(cluster, wiped, &MemoryStore::default());
    cluster.start(wiped);

    run_until(cluster, |cluster| is_back(cluster, wiped));
    // The frontier assumes that no device gets more than one round ahead of every quorum.
    let round = |cluster: &Cluster| cluster.replica(HostId(0)).unwrap().signers().bft_status().unwrap().round;
    let given_up = round(cluster);
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    cluster.run_for(seconds(15));
    run_until(cluster, |cluster| is_saved_at(cluster, wiped, id));
    assert_eq!(round(cluster), given_up, "rounds go on without a quorum");
}
for_each_loss!(after_the_deadline_one_of_the_last_eight_devices_is_wiped_and_they_pay_with_no_operator);

/// If `/readyz` passed, its operator would replace the next machine, and too few witnesses would be left.
#[test]
fn that_one_says_that_it_is_cold_until_a_later_payout_is_buried() {
    let federation = FederationSize::FIFTEEN;
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks: 20, ..Topology::default() });
    let (Trial { cluster, .. }, wiped) = (&mut trial, HostId(1));
    hosts(8..15).into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(5));
    run_until(cluster, |cluster| cluster.replica(wiped).unwrap().is_emergency());
    Loss::Machine.strike(cluster, wiped, &MemoryStore::default());
    cluster.start(wiped);
    cluster.keep_back(1.0);

    let_them_try(cluster, &[wiped]);
    assert_eq!(cluster.replica(wiped).unwrap().signers().absence().unwrap().wait, signer::Wait::BuriedPayout);
    cluster.keep_back(0.0);
    run_until(cluster, |cluster| is_back(cluster, wiped));
}

/// The seal with this number, if the host comes to hold it within ten seconds.
fn await_seal(cluster: &mut Cluster, host: HostId, number: SealNumber) -> Option<chain::Seal> {
    (0..10_000).find_map(|_| {
        cluster.run_for(Millis(1));
        chain(cluster, host).last_seal().filter(|seal| seal.number() == number).cloned()
    })
}

#[test]
fn devices_that_are_wiped_while_their_precommits_are_on_the_way_make_no_second_seal() {
    expect_no_second_seal(
        || quiet_network(Topology { federation: FederationSize::SEVEN, ..Topology::default() }),
        |_| MemoryStore::shared(),
        false,
    );
}

#[test]
fn devices_that_get_old_disks_while_their_precommits_are_on_the_way_make_no_second_seal() {
    expect_no_second_seal(
        || quiet_network(Topology { federation: FederationSize::SEVEN, ..Topology::default() }),
        Arc::clone,
        false,
    );
}

/// Only a snapshot of the machine's memory brings the founding mark back.
#[test]
fn devices_that_go_back_to_before_their_first_start_make_no_second_seal() {
    expect_no_second_seal(
        || quiet_network(Topology { federation: FederationSize::SEVEN, ..Topology::default() }),
        |_| MemoryStore::shared(),
        true,
    );
}

/// No disk holds a founding mark, so they cannot take this for the first start.
#[test]
fn devices_that_lose_their_disks_while_the_first_seal_is_being_decided_make_no_second_seal() {
    expect_no_second_seal(|| before_the_first_seal(FederationSize::SEVEN), |_| MemoryStore::shared(), false);
}

/// With the device that missed the round they would be a quorum, and none of the three has seen a vote.
fn two_of_four_devices_that_forget_their_first_precommits_make_no_second_seal(loss: Loss) {
    forget_the_first_precommits(loss, false);
}
for_each_loss!(two_of_four_devices_that_forget_their_first_precommits_make_no_second_seal);

/// Only a snapshot of a machine's memory does that. The third voter shows them their own votes.
#[test]
fn two_of_four_devices_whose_founding_marks_come_back_make_no_second_seal() {
    forget_the_first_precommits(Loss::Machine, true);
}

/// They see just what three new devices would, whose fourth has yet to start.
#[test]
fn restored_founders_that_are_cut_off_from_the_only_other_voter_make_a_second_seal_but_no_second_history() {
    let mut trial = before_the_first_seal(FederationSize::FOUR);
    let cluster = &mut trial.cluster;
    let (restored, third) = (hosts(0..2), HostId(2));
    cluster.keep_back(1.0);
    cluster.crash(HostId(3));
    run_until(cluster, |it| it.devices().any(|host| lock(it, host).is_some()));
    cluster.cut_off(&hosts(0..3), true);
    let first = await_seal(cluster, third, SealNumber(1)).unwrap();

    restored.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
    cluster.heal();
    cluster.cut_off(&[third], true);
    cluster.run_for(seconds(5));
    cluster.devices().for_each(|host| cluster.start(host));
    restored.iter().for_each(|&host| cluster.call(host, |it, _| it.operator().allow_founding()).unwrap());
    let second = await_seal(cluster, restored[0], SealNumber(1));
    assert_ne!(second.unwrap().statement, first.statement);

    // Another history would take a fork 12 deep as well.
    cluster.heal();
    cluster.keep_back(0.0);
    expect_another_seal(cluster, &hosts(0..4));
    assert!(cluster.hosts().all(|host| chain(cluster, host).on_best_chain(first.block()).found()));
}

fn forget_the_first_precommits(loss: Loss, have_marks: bool) {
    [false, true]
        .into_iter()
        .for_each(|do_members_vouch| go_on_without_them(loss, have_marks, do_members_vouch));
}

fn go_on_without_them(loss: Loss, have_marks: bool, do_members_vouch: bool) {
    let mut trial = before_the_first_seal(Topology::default().federation);
    let cluster = &mut trial.cluster;
    cluster.run_without_vouching(cluster.producers().filter(|_| !do_members_vouch));
    let ([voters, stalled, _], number) = leave_votes_on_their_way(cluster, true);
    assert_eq!((voters.len(), cluster.devices().count()), (2, 4));

    voters.iter().for_each(|&host| loss.strike(cluster, host, &MemoryStore::default()));
    cluster.devices().for_each(|host| cluster.start(host));
    for &host in voters.iter().filter(|_| have_marks) {
        cluster.call(host, |replica, _| replica.operator().allow_founding()).unwrap();
    }
    let_them_try(cluster, &voters);
    go_on_unheard(cluster, &stalled);

    match await_seal(cluster, voters[0], number) {
        Some(second) => {
            let first = chain(cluster, stalled[0]).last_seal().unwrap();
            assert_eq!(first.number(), number);
            assert!(first.statement == second.statement, "two seals have one number");
        }
        // A recovery seal has skipped that number.
        None if do_members_vouch && chain(cluster, voters[0]).last_seal_number() > number => {}
        None => assert!(!voters.iter().any(|&host| is_back(cluster, host)), "warm devices make no seal"),
    }
    expect_one_history(trial);
}

fn before_the_first_seal(federation: FederationSize) -> Trial {
    let mut trial = Trial::new(Topology { federation, epoch_blocks: 10_000, ..Topology::default() }, 0);
    let cluster = &mut trial.cluster;
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    cluster.producers().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.devices().all(|host| is_back(cluster, host)));
    cluster.producers().for_each(|host| cluster.start(host));
    run_until(cluster, |cluster| cluster.producers().all(|host| cluster.is_ready(host)));
    assert!(cluster.devices().all(|host| chain(cluster, host).last_seal().is_none()));
    cluster.wait_for_paused_hosts();
    trial
}

/// Plays it twice. The stalled devices go on before they are asked to abstain, so that they surely seal, or only afterwards.
fn expect_no_second_seal(
    network: fn() -> Trial,
    disk: fn(&Arc<MemoryStore>) -> Arc<MemoryStore>,
    have_marks: bool,
) {
    for may_abstain in [false, true] {
        let (mut trial, stalled, leader, number) =
            with_votes_on_their_way(network(), true, disk, have_marks, may_abstain);
        let cluster = &mut trial.cluster;
        let second = await_seal(cluster, leader, number).map(|seal| seal.statement);
        let first = chain(cluster, stalled).last_seal().map(|seal| seal.statement.clone());
        match first.filter(|first| first.number == number) {
            Some(first) => assert!(second.is_none_or(|second| second == first), "two seals have one number"),
            // The stalled devices have abstained from that round, so that the others could vote again.
            None if may_abstain => assert!(second.is_some() && lock(cluster, stalled).is_none()),
            None => panic!("the stalled devices have made no seal"),
        }

        expect_one_history(trial);
    }
}

/// Of two polkas in one round, either could later take the place of a lock on the other.
#[test]
fn devices_that_are_wiped_after_their_prevotes_make_no_second_polka_in_that_round() {
    let (mut trial, stalled, leader, number) = with_votes_on_their_way(
        quiet_network(Topology { federation: FederationSize::SEVEN, ..Topology::default() }),
        false,
        |_| MemoryStore::shared(),
        false,
        true,
    );
    let cluster = &mut trial.cluster;
    let seal = await_seal(cluster, leader, number).unwrap();
    assert!(lock(cluster, stalled).is_some_and(|block| block != seal.block()));
    assert!(seal.round > 0, "round 0 has two polkas");

    expect_one_history(trial);
}

fn is_in_pending_payout(cluster: &Cluster, host: HostId, id: RequestId) -> bool {
    let Some(RequestStatus::Recorded { seq: Some(seq), .. }) = chain(cluster, host).request_status(id) else {
        return false;
    };
    cluster.replica(host).unwrap().custody().payouts().pending_baton().is_some_and(|baton| baton.paid > seq)
}

fn has_pending_payout(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).unwrap().custody().payouts().pending_baton().is_some()
}

fn the_old_disks_of_both_layers_do_not_undo_a_seal_whose_payout_is_pending(loss: Loss) {
    let mut trial = quiet_network(Topology::default());
    let Trial { cluster, users, .. } = &mut trial;
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let backups = Vec::from_iter(cluster.hosts().map(|host| cluster.backup(host)));
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| cluster.devices().any(|host| has_pending_payout(cluster, host)));
    let follower = cluster.followers().next().unwrap();
    // Operators vouch for the newest seal that any host has held, so the one disk that stays must have it.
    let seal = |cluster: &Cluster, host| chain(cluster, host).last_seal_number();
    run_until(cluster, |it| {
        is_saved_at(it, follower, id) && it.hosts().all(|host| seal(it, host) <= seal(it, follower))
    });
    let side = all_but(cluster, &[follower]);
    side.iter().for_each(|&host| loss.strike(cluster, host, &backups[usize::from(host.0)]));
    expect_no_answer_without(id, &side, cluster);
    assert_eq!(
        cluster.replica(HostId(0)).unwrap().signers().absence().is_some_and(|it| it.needs_operator),
        loss == Loss::Machine
    );

    cluster.fill_unseen(None);
    expect_one_history(trial);
}
for_each_loss!(the_old_disks_of_both_layers_do_not_undo_a_seal_whose_payout_is_pending);

/// After the deadline, two devices seal but sign no payouts. A client is told of a seal whose withdrawal the other two pay, and then every
/// device gets an old disk, out of the other nodes' reach.
fn expect_no_answer_without_a_seal_that_the_emergency_leaf_has_paid(loss: Loss, is_mined: bool) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    run_until(cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    hosts(2..4).into_iter().for_each(|host| cluster.refuse_to_sign(host));
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    // The disks have the payout's block, so only its seal is missing.
    let height = chain(cluster, HostId(0)).tip().height;
    run_until(cluster, |cluster| chain(cluster, HostId(0)).tip().height >= height.plus(10));
    cluster.devices().for_each(|host| cluster.call(host, |replica, _| replica.sync().unwrap()).unwrap());
    let backups = Vec::from_iter(cluster.devices().map(|host| cluster.backup(host)));
    let follower = cluster.followers().next().unwrap();
    run_until(cluster, |it| is_saved_at(it, follower, id) && has_pending_payout(it, HostId(0)));
    assert!(cluster.replica(HostId(0)).unwrap().custody().payouts().pending_baton().unwrap().by_emergency);
    if is_mined {
        cluster.mine_mempool();
        let height = cluster.ledger().height();
        cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
    }

    let side = hosts(0..4);
    side.iter().for_each(|&host| loss.strike(cluster, host, &backups[usize::from(host.0)]));
    expect_no_answer_without(id, &side, cluster);
    // Restarts in turn must not make them forget why they wait.
    for &host in &side {
        cluster.crash(host);
        cluster.start(host);
        cluster.run_for(seconds(3));
    }
    assert!(
        side.iter().all(|&host| !answers(cluster, host) || is_saved_at(cluster, host, id)),
        "they answer after a restart"
    );

    cluster.hosts().for_each(|host| cluster.hold_server_at(host, None));
    hosts(2..4).into_iter().for_each(|host| cluster.agree_to_sign(host));
    cluster.fill_unseen(None);
    expect_one_history(trial);
}

fn the_old_disks_of_both_layers_deny_no_seal_whose_emergency_payout_is_pending(loss: Loss) {
    expect_no_answer_without_a_seal_that_the_emergency_leaf_has_paid(loss, false);
}
for_each_loss!(the_old_disks_of_both_layers_deny_no_seal_whose_emergency_payout_is_pending);

fn the_old_disks_of_both_layers_deny_no_seal_whose_emergency_payout_waits_to_be_buried(loss: Loss) {
    expect_no_answer_without_a_seal_that_the_emergency_leaf_has_paid(loss, true);
}
for_each_loss!(the_old_disks_of_both_layers_deny_no_seal_whose_emergency_payout_waits_to_be_buried);

/// Every device gets an old disk, out of the other nodes' reach, and rejoins behind a server that does not yet show the seal's payout.
fn rejoin_before_the_payout_shows(trial: Trial, by_emergency: bool) -> Trial {
    rejoin_with_clocks_behind(trial, by_emergency, Millis::ZERO)
}

/// The same, and their clocks are behind by `lag` until they have rejoined.
fn rejoin_with_clocks_behind(mut trial: Trial, by_emergency: bool, lag: Millis) -> Trial {
    let (Trial { cluster, users, .. }, side) = (&mut trial, hosts(0..4));
    if by_emergency {
        run_until(cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
        hosts(2..4).into_iter().for_each(|host| cluster.refuse_to_sign(host));
    }
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    let height = chain(cluster, HostId(0)).tip().height;
    run_until(cluster, |cluster| chain(cluster, HostId(0)).tip().height >= height.plus(10));
    side.iter().for_each(|&host| cluster.call(host, |replica, _| replica.sync().unwrap()).unwrap());
    let backups = Vec::from_iter(side.iter().map(|&host| cluster.backup(host)));
    let follower = cluster.followers().next().unwrap();
    run_until(cluster, |it| is_saved_at(it, follower, id) && is_in_pending_payout(it, HostId(0), id));

    let before = cluster.ledger().height();
    cluster.mine_mempool();
    cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(before)));
    side.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &backups[usize::from(host.0)]));
    cluster.cut_off(&side, true);
    cluster.run_for(seconds(10));
    for &host in &side {
        cluster.skew_clock(host, -(lag.0 as i64));
        cluster.start(host);
        cluster.run_for(Millis(300));
    }
    let_them_try(cluster, &side);
    side.iter().for_each(|&host| cluster.skew_clock(host, 0));

    cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(before + 1)));
    cluster.run_for(seconds(6));
    for &host in &side {
        assert!(!is_saved_at(cluster, host, id));
        assert!(!answers(cluster, host), "{host} denies a seal whose payout it can see");
    }
    cluster.hosts().for_each(|host| cluster.hold_server_at(host, None));
    hosts(2..4).into_iter().for_each(|host| cluster.agree_to_sign(host));
    cluster.fill_unseen(None);
    trial
}

#[test]
fn old_disks_keep_one_history_once_a_lagging_server_has_shown_them_an_emergency_payout() {
    let topology = Topology { emergency_delay_blocks: 20, ..Topology::default() };
    expect_one_history(rejoin_before_the_payout_shows(quiet_network(topology), true));
}

#[test]
fn old_disks_keep_one_history_once_a_lagging_server_has_shown_them_a_payout_by_both_layers() {
    expect_one_history(rejoin_before_the_payout_shows(quiet_network(Topology::default()), false));
}

#[test]
fn old_disks_keep_one_history_if_their_clocks_were_behind_a_paid_seals_block_when_they_rejoined() {
    expect_one_history(rejoin_with_clocks_behind(quiet_network(Topology::default()), false, seconds(20)));
}

/// Their operators confirm their disks, so they need not wait for Basalt to bury that payout.
#[test]
fn survivors_go_on_after_a_power_cut_although_their_emergency_payout_is_stuck() {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let (Trial { cluster, users, .. }, survivors) = (&mut trial, hosts(0..2));
    hosts(2..4).into_iter().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| has_pending_payout(cluster, HostId(0)));

    survivors.iter().for_each(|&host| cluster.reboot(host));
    survivors.iter().for_each(|&host| cluster.start(host));
    survivors
        .iter()
        .for_each(|&host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    run_until(cluster, |cluster| survivors.iter().all(|&host| is_back(cluster, host)));
    cluster.run_for(seconds(3));
    assert!(has_pending_payout(cluster, HostId(0)) && answers(cluster, HostId(0)));
}

/// The devices must decide that seal again from their locks, so they cannot wait for it.
#[test]
fn devices_go_on_after_a_power_cut_has_taken_the_seal_of_a_pending_payout_from_every_node() {
    let Trial { cluster, users, .. } = &mut quiet_network(Topology::default());
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, HostId(0), 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| locked_on(cluster, &hosts(0..4), id).is_some());
    // A device syncs its precommit, but need not have synced the seal when it signs the payout.
    let disks = Vec::from_iter(cluster.devices().map(|host| (host, cluster.backup(host))));
    run_until(cluster, |cluster| cluster.devices().any(|host| has_pending_payout(cluster, host)));
    cluster.hosts().for_each(|host| cluster.crash(host));
    disks.iter().for_each(|(host, disk)| Loss::Machine.strike(cluster, *host, disk));
    cluster.devices().for_each(|host| cluster.start(host));
    cluster
        .devices()
        .for_each(|host| cluster.call(host, |it, _| it.operator().confirm_disk().unwrap()).unwrap());
    assert!(!cluster.devices().any(|host| is_saved_at(cluster, host, id)));

    run_until(cluster, |cluster| cluster.devices().all(|host| is_saved_at(cluster, host, id)));
}

/// Runs until one of the first three devices has precommitted a block at which a set that `is_wanted` can take office.
fn lock_on_a_change_of_office(
    cluster: &mut Cluster,
    is_wanted: fn(&vault::SignerSet, &Chain) -> bool,
) -> HostId {
    let locked = |cluster: &Cluster| {
        hosts(0..3).into_iter().find(|&host| {
            let chain = chain(cluster, host);
            let elected = lock(cluster, host).and_then(|block| chain.newest_election(block));
            elected.is_some_and(|set| set.epoch() > chain.office().epoch() && is_wanted(set, chain))
        })
    };
    run_until(cluster, |cluster| locked(cluster).is_some());
    locked(cluster).unwrap()
}

fn a_pledge_that_has_outlasted_the_emergency_binds_a_new_disk(loss: Loss) {
    let mut trial = busy_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let pledges = |cluster: &Cluster, host| {
        cluster.replica(host).unwrap().custody().finality().must_agree(chain(cluster, host))
    };
    // The next deadline follows from Basalt's height at the election, and must come well after this one.
    while cluster.ledger().height() < 12 {
        cluster.mine_mempool();
    }
    let intact = lock_on_a_change_of_office(cluster, |_, _| true);
    // The precommit of one that goes away would complete the seal.
    let mut others = [1, 2, 3].map(|place| HostId((intact.0 + place) % 4));
    others.sort_by_key(|&host| lock(cluster, host).is_none());
    let [wiped, away @ ..] = others;
    away.into_iter().for_each(|host| cluster.crash(host));
    cluster.keep_back(1.0);
    users.withdraw(cluster, intact, 0, AMOUNT).unwrap();
    // A pledge for the locked block itself would end with its seal.
    let locked = lock(cluster, intact).unwrap().height;
    run_until(cluster, |cluster| {
        [intact, wiped].iter().all(|&host| pledges(cluster, host).iter().any(|it| it.height > locked))
    });
    // The seal that they had begun ends the emergency. With no attestations, none follows it.
    cluster.producers().for_each(|host| cluster.crash(host));
    // The two that stayed still hold some in memory.
    [intact, wiped].into_iter().for_each(|host| cluster.crash(host));
    cluster.devices().for_each(|host| cluster.start(host));
    run_until(cluster, |it| it.is_ready(intact) && !it.replica(intact).unwrap().is_emergency());

    loss.strike(cluster, wiped, &MemoryStore::default());
    cluster.start(wiped);
    let_them_try(cluster, &[wiped]);
    cluster.run_for(seconds(3));
    assert!(!pledges(cluster, intact).is_empty());
    match loss {
        Loss::Disk => assert_eq!(pledges(cluster, wiped), pledges(cluster, intact)),
        Loss::Machine => assert!(cluster.replica(wiped).unwrap().signers().is_cold()),
    }
}
for_each_loss!(a_pledge_that_has_outlasted_the_emergency_binds_a_new_disk);

/// With 3 and 2 of 4, the retired device and one other can pay from the old address, while the new device and the other two seal.
#[test]
fn a_new_device_seals_nothing_against_an_emergency_payout_from_the_address_before_it() {
    split_at_a_change_of_device(|_, _| {});
}

#[test]
fn a_new_device_seals_nothing_against_an_old_emergency_payout_during_a_recovery() {
    split_at_a_change_of_device(|cluster, users| {
        let credited_at = chain(cluster, HostId(0)).last_sealed_credit().unwrap().basalt_height;
        cluster.reorg_basalt(cluster.ledger().height() - credited_at.0 + 1);
        users.double_spend(cluster, 1);
        accept_the_loss(cluster);
    });
}

fn split_at_a_change_of_device(after_the_split: fn(&mut Cluster, &mut Users)) {
    let (producers, committee_size) = (vec![1; 8], 8);
    let mut trial = busy_network(Topology {
        spare_devices: 1,
        emergency_delay_blocks: 35,
        producers,
        committee_size,
        ..Topology::default()
    });
    trial.takes_deposits = false;
    let (Trial { cluster, users, .. }, retired) = (&mut trial, HostId(3));
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    cluster.crash(retired);
    cluster.approve_spare(retired.0, cluster.hosts());
    let unaware = lock_on_a_change_of_office(cluster, |set, chain| set.federation() != chain.federation());
    let old = chain(cluster, unaware).office().signers.clone();
    let new = chain(cluster, unaware).newest_election(lock(cluster, unaware).unwrap()).unwrap().clone();
    let has_weight = |hosts: &[HostId], set: &vault::SignerSet, tier| {
        let members = hosts.iter().filter(|&&host| cluster.producers().any(|it| it == host));
        let seats = members.flat_map(|&host| cluster.keys(host)).filter_map(|key| set.seat_of(&key));
        set.weight_of(seats) >= set.weight_needed(tier)
    };
    // Enough members to pay in an emergency go with those two, and enough to seal stay.
    let pick =
        |bits: u8| cluster.producers().zip(0..).filter(move |(_, bit)| bits >> bit & 1 == 1).map(|it| it.0);
    let side = (0..=u8::MAX).map(|bits| Vec::from_iter(pick(bits).chain([unaware, retired]))).find(|side| {
        has_weight(side, &old, Tier::Emergency) && has_weight(&all_but(cluster, side), &new, Tier::Normal)
    });
    let side = side.unwrap();
    cluster.cut_off(&all_but(cluster, &side), false);
    let others = Vec::from_iter(hosts(0..3).into_iter().filter(|&host| host != unaware));
    run_until(cluster, |cluster| chain(cluster, others[0]).office().epoch() > old.epoch());
    cluster.cut_off(&side, true);
    cluster.start(retired);
    let id = users.withdraw(cluster, unaware, 0, AMOUNT).unwrap().id();
    after_the_split(cluster, users);
    cluster.run_for(seconds(8));

    // They would hand the baton over at the deadline, and might be first.
    others.iter().for_each(|&host| cluster.crash(host));
    // Left to chance, Basalt may take most of the wait below to get there.
    (cluster.ledger().height()..old.deadline().0).for_each(|_| cluster.mine_mempool());
    // Only this side has that request, so its block is a rival of any that the other side could seal next.
    run_until(cluster, |cluster| is_saved_at(cluster, unaware, id));
    others.iter().for_each(|&host| cluster.start(host));
    expect_one_history(trial);
}

/// Two devices sign an emergency payout that is kept back, and the members then go over to another fork. One of the two is wiped.
///
/// A signature does not show when it was made. So the other signer is set back to before it signed while the wiped one asks it,
/// which is just what it would say if the proposal had yet to reach it.
#[test]
fn a_wiped_device_seals_nothing_against_a_payout_that_it_signed_before_the_other_signers_did() {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (late, wiped, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    let pledges = |cluster: &Cluster, host| {
        cluster.replica(host).unwrap().custody().finality().must_agree(chain(cluster, host))
    };
    run_until(cluster, |cluster| cluster.devices().all(|host| lock(cluster, host).is_none()));
    hosts(2..4).into_iter().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(wiped).unwrap().is_emergency());
    cluster.keep_back(1.0);
    let before_it_signed = cluster.backup(late);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, loner, 1, AMOUNT).unwrap();
    let id = users.withdraw(cluster, wiped, 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| [late, wiped].iter().all(|&host| has_pending_payout(cluster, host)));
    let (block, after_it_signed) = (pledges(cluster, wiped)[0], cluster.backup(late));
    assert!(chain(cluster, wiped).request_status(id).is_some());

    Loss::Machine.strike(cluster, late, &before_it_signed);
    Loss::Machine.strike(cluster, wiped, &MemoryStore::default());
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    run_until(cluster, |cluster| {
        members.iter().all(|&host| !chain(cluster, host).on_best_chain(block).found())
    });
    cluster.producers().for_each(|host| cluster.crash(host));
    cluster.devices().for_each(|host| cluster.start(host));
    cluster.call(late, |it, _| it.operator().confirm_disk().unwrap());
    let_them_try(cluster, &hosts(0..4));
    cluster.run_for(seconds(3));
    assert_eq!(pledges(cluster, wiped), []);

    // What it has yet to wait for must outlast a restart.
    cluster.crash(wiped);
    cluster.start(wiped);
    let_them_try(cluster, &[wiped]);
    Loss::Machine.strike(cluster, late, &after_it_signed);
    cluster.hosts().for_each(|host| cluster.start(host));
    cluster.call(late, |it, _| it.operator().confirm_disk().unwrap());
    cluster.run_for(seconds(10));
    let sealed = chain(cluster, wiped).sealed();
    assert!(sealed.height < block.height, "a rival is sealed while Basalt could still mine the payout");

    cluster.keep_back(0.0);
    cluster.replay_all();
    cluster.run_for(seconds(20));
    expect_one_history(trial);
}

/// Nobody withdraws, so it must make the payout that it waits for.
fn after_the_deadline_seals_go_on_although_they_need_a_wiped_device(loss: Loss) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let (cluster, wiped) = (&mut trial.cluster, HostId(1));
    run_until(cluster, |cluster| cluster.replica(wiped).unwrap().is_emergency());
    loss.strike(cluster, wiped, &MemoryStore::default());
    cluster.start(wiped);
    run_until(cluster, |cluster| is_back(cluster, wiped));
    cluster.run_for(seconds(3));

    cluster.crash(HostId(3));
    expect_another_seal(cluster, &hosts(0..3));
}
for_each_loss!(after_the_deadline_seals_go_on_although_they_need_a_wiped_device);

fn even_if_the_fourth_device_was_dead_before_the_wipe(loss: Loss) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let (cluster, wiped) = (&mut trial.cluster, HostId(1));
    run_until(cluster, |cluster| cluster.replica(wiped).unwrap().is_emergency());
    cluster.crash(HostId(3));
    cluster.run_for(seconds(3));
    loss.strike(cluster, wiped, &MemoryStore::default());
    cluster.start(wiped);
    expect_another_seal(cluster, &hosts(0..3));
}
for_each_loss!(even_if_the_fourth_device_was_dead_before_the_wipe);

/// What the devices that come back can learn of the payout.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    OtherSigner,
    Mempool,
    Nobody,
}

/// Two devices sign an emergency payout that is not mined, and the members then go over to another fork. One of the two comes back with
/// a disk from before that payout, and the dead devices come back too.
fn restore_a_signer_of_an_emergency_payout(loss: Loss, witness: Witness) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (other, old, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    run_until(cluster, |cluster| cluster.devices().all(|host| lock(cluster, host).is_none()));
    hosts(2..4).into_iter().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    match witness {
        Witness::Mempool => cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000))),
        _ => cluster.keep_back(1.0),
    }
    let before = [other, old].map(|host| cluster.backup(host));
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, loner, 1, AMOUNT).unwrap();
    users.withdraw(cluster, old, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    cluster.crash(other);
    if witness == Witness::Mempool {
        loss.strike(cluster, other, &before[0]);
    }
    loss.strike(cluster, old, &before[1]);
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    run_until(cluster, |cluster| {
        members.iter().all(|&host| !chain(cluster, host).on_best_chain(block).found())
    });
    hosts(u8::from(witness == Witness::Nobody)..4).into_iter().for_each(|host| cluster.start(host));
    let_them_try(cluster, &hosts(1..4));
    cluster.run_for(seconds(10));
    let sealed = chain(cluster, old).sealed();
    assert!(sealed.height < block.height, "a rival is sealed while Basalt could still mine the payout");

    cluster.fill_unseen(None);
    cluster.keep_back(0.0);
    cluster.replay_all();
    expect_another_seal(cluster, &hosts(1..4));
    cluster.start(other);
    expect_one_history(trial);
}

#[test]
fn an_old_disk_seals_no_rival_of_an_emergency_payout_that_another_signer_remembers() {
    restore_a_signer_of_an_emergency_payout(Loss::Machine, Witness::OtherSigner);
}

#[test]
fn an_old_disk_seals_no_rival_of_an_emergency_payout_that_only_the_mempool_remembers() {
    restore_a_signer_of_an_emergency_payout(Loss::Machine, Witness::Mempool);
}

fn an_old_disk_seals_no_rival_of_an_emergency_payout_that_is_kept_back_while_its_other_signer_is_down(
    loss: Loss,
) {
    restore_a_signer_of_an_emergency_payout(loss, Witness::Nobody);
}
for_each_loss!(
    an_old_disk_seals_no_rival_of_an_emergency_payout_that_is_kept_back_while_its_other_signer_is_down
);

/// When the devices whose Basalt servers have stalled could first learn of the payout.
#[derive(Clone, Copy, PartialEq)]
enum Learns {
    WhenTheServersGoOn,
    FromTheOtherSigner,
    FromTheOtherSignerAsTheServerCreeps,
    FromADeviceWhoseServerGoesOn,
    TooLate,
}

/// Two devices are cut off, and their Basalt servers stall short of the deadline. The other two sign an emergency payout, and one of those
/// comes back with an old disk behind such a server. The members have gone over to another fork.
fn restore_a_signer_behind_a_stalled_server(loss: Loss, learns: Learns) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 40, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (other, old, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    run_until(cluster, |cluster| cluster.devices().all(|host| lock(cluster, host).is_none()));
    cluster.cut_off(&hosts(2..4), true);
    run_until(cluster, |cluster| cluster.ledger().height() == 38);
    let (stalled_at, before) = (cluster.ledger().height(), cluster.backup(old));
    cluster.hold_server_at(loner, Some(stalled_at));
    hosts(2..4).into_iter().for_each(|host| cluster.hold_server_at(host, Some(stalled_at)));
    cluster.keep_back(1.0);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    users.withdraw(cluster, old, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    loss.strike(cluster, old, &before);
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().chain([&old]).for_each(|&host| cluster.hold_server_at(host, Some(stalled_at)));
    members.iter().for_each(|&host| loss.strike(cluster, host, &MemoryStore::default()));
    cluster.run_for(seconds(15));
    cluster.followers().for_each(|host| cluster.crash(host));
    cluster.heal();
    if matches!(learns, Learns::WhenTheServersGoOn | Learns::FromADeviceWhoseServerGoesOn | Learns::TooLate) {
        cluster.cut_off(&[other], true);
    }
    cluster.start(old);
    let_them_try(cluster, &[old]);
    if matches!(learns, Learns::FromTheOtherSigner | Learns::FromTheOtherSignerAsTheServerCreeps) {
        // A dial can fail many times, and until one succeeds the other signer is out of reach.
        run_until(cluster, |it| it.replica(old).unwrap().peers().any(|peer| peer.id == other.peer()));
    }
    if learns == Learns::FromTheOtherSignerAsTheServerCreeps {
        cluster.hold_server_at(old, Some(stalled_at + 1));
    }
    if learns == Learns::FromADeviceWhoseServerGoesOn {
        cluster.run_for(seconds(5));
        cluster.hold_server_at(HostId(2), None);
        run_until(cluster, |cluster| cluster.replica(HostId(2)).unwrap().is_emergency());
    }
    if learns == Learns::WhenTheServersGoOn {
        cluster.hosts().for_each(|host| cluster.hold_server_at(host, None));
        run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    }
    members.iter().for_each(|&host| cluster.start(host));
    cluster.run_for(seconds(15));

    let chain = chain(cluster, old);
    assert!(chain.tip().height > block.height && !chain.on_best_chain(block).found());
    assert!(
        chain.sealed().height < block.height,
        "a rival is sealed while Basalt could still mine the payout"
    );
}

#[test]
fn an_old_disk_that_started_behind_a_stalled_server_seals_no_rival_once_it_sees_the_deadline() {
    restore_a_signer_behind_a_stalled_server(Loss::Machine, Learns::WhenTheServersGoOn);
}

#[test]
fn it_seals_no_rival_before_that_if_another_device_has_seen_the_deadline() {
    restore_a_signer_behind_a_stalled_server(Loss::Machine, Learns::FromTheOtherSigner);
}

#[test]
fn an_old_disk_seals_no_rival_if_its_stalled_server_gains_a_block_after_another_saw_the_deadline() {
    restore_a_signer_behind_a_stalled_server(Loss::Machine, Learns::FromTheOtherSignerAsTheServerCreeps);
}

#[test]
fn an_old_disk_seals_no_rival_if_a_device_sees_the_deadline_only_after_it_has_answered() {
    restore_a_signer_behind_a_stalled_server(Loss::Machine, Learns::FromADeviceWhoseServerGoesOn);
}

fn an_old_disk_seals_no_rival_if_every_device_that_has_seen_the_deadline_is_out_of_reach(loss: Loss) {
    restore_a_signer_behind_a_stalled_server(loss, Learns::TooLate);
}
for_each_loss!(an_old_disk_seals_no_rival_if_every_device_that_has_seen_the_deadline_is_out_of_reach);

/// The old disk rejoins far behind on both chains, and then reads a buried payout that it had signed before the one that is kept back.
#[test]
fn a_payout_from_before_its_start_ends_no_doubt() {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 40, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (other, old, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    run_until(cluster, |cluster| cluster.devices().all(|host| lock(cluster, host).is_none()));
    cluster.cut_off(&hosts(2..4), true);
    run_until(cluster, |cluster| cluster.ledger().height() == 38);
    let before = cluster.backup(old);
    hosts(2..4).into_iter().for_each(|host| cluster.hold_server_at(host, Some(38)));
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    let first = users.withdraw(cluster, old, 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| [old, loner].iter().all(|&host| is_saved_at(cluster, host, first)));
    cluster.keep_back(1.0);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, old, 1, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    cluster.crash(other);
    Loss::Machine.strike(cluster, old, &before);
    cluster.hold_server_at(old, Some(38));
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.cut_off(&hosts(1..4), true);
    cluster.start(old);
    let_them_try(cluster, &[old]);
    run_until(cluster, |it| {
        has_rejoined(it, old) && members.iter().all(|&host| !chain(it, host).on_best_chain(block).found())
    });
    cluster.devices().for_each(|host| cluster.hold_server_at(host, None));
    cluster.run_for(seconds(5));
    cluster.heal();
    cluster.run_for(seconds(15));

    let chain = chain(cluster, old);
    assert!(chain.tip().height > block.height && !chain.on_best_chain(block).found());
    assert!(
        chain.sealed().height < block.height,
        "a rival is sealed while Basalt could still mine the payout"
    );
}

/// When a clock that was far behind at the start is put right.
#[derive(Clone, Copy, PartialEq)]
enum PutRight {
    BeforeThePayoutIsRead,
    Afterwards,
    /// The producers pause for as long as it is behind.
    Never,
    /// The same, and the clocks of the other two devices are as far behind.
    NorAreTheOthers,
}

/// As above, but the old disk starts with its clock at the time of the backup, and has the earlier payout's block when it reads that payout.
fn restore_a_signer_with_its_clock_behind(put_right: PutRight) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 40, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let (other, old, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    run_until(cluster, |cluster| cluster.devices().all(|host| lock(cluster, host).is_none()));
    cluster.cut_off(&hosts(2..4), true);
    run_until(cluster, |cluster| cluster.ledger().height() == 38);
    let (before, backed_up_at) = (cluster.backup(old), cluster.now());
    hosts(2..4).into_iter().for_each(|host| cluster.hold_server_at(host, Some(38)));
    run_until(cluster, |cluster| cluster.ledger().height() == 50);
    let first = users.withdraw(cluster, old, 0, AMOUNT).unwrap().id();
    run_until(cluster, |cluster| [old, loner].iter().all(|&host| is_saved_at(cluster, host, first)));
    let earlier = chain(cluster, old).sealed();
    cluster.keep_back(1.0);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, old, 1, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    cluster.crash(other);
    Loss::Machine.strike(cluster, old, &before);
    cluster.hold_server_at(old, Some(38));
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.cut_off(&hosts(1..4), true);
    let lag = cluster.now().since(backed_up_at);
    let behind = if put_right == PutRight::NorAreTheOthers { hosts(1..4) } else { vec![old] };
    behind.into_iter().for_each(|host| cluster.skew_clock(host, -(lag.0 as i64)));
    cluster.start(old);
    let_them_try(cluster, &[old]);
    run_until(cluster, |it| {
        has_rejoined(it, old) && members.iter().all(|&host| !chain(it, host).on_best_chain(block).found())
    });
    match put_right {
        PutRight::BeforeThePayoutIsRead => cluster.skew_clock(old, 0),
        PutRight::Afterwards => {}
        PutRight::Never | PutRight::NorAreTheOthers => {
            cluster.run_for(seconds(5));
            cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::from_share(0.0)), None));
        }
    }
    cluster.heal();
    run_until(cluster, |cluster| chain(cluster, old).header(earlier).kept().is_some());
    cluster.devices().for_each(|host| cluster.hold_server_at(host, None));
    run_until(cluster, |cluster| chain(cluster, old).sealed() == earlier);
    if put_right == PutRight::Afterwards {
        cluster.run_for(seconds(1));
        cluster.skew_clock(old, 0);
    }
    cluster.run_for(lag + seconds(15));

    let is_sealed = |cluster: &Cluster| chain(cluster, old).sealed().height >= block.height;
    assert!(
        chain(cluster, old).tip().height > block.height && !chain(cluster, old).on_best_chain(block).found()
    );
    assert!(!is_sealed(cluster), "a rival is sealed while Basalt could still mine the payout");
    let seal = chain(cluster, old).last_seal_number();
    if matches!(put_right, PutRight::Never | PutRight::NorAreTheOthers) {
        cluster.devices().for_each(|host| cluster.skew_clock(host, 0));
        members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.3)), None));
    }
    cluster.keep_back(0.0);
    run_until(cluster, |cluster| chain(cluster, old).last_seal_number() > seal);
}

#[test]
fn an_earlier_payout_ends_no_doubt_if_the_devices_clock_was_behind_at_its_start() {
    restore_a_signer_with_its_clock_behind(PutRight::BeforeThePayoutIsRead);
}

#[test]
fn an_earlier_payout_ends_no_doubt_if_a_slow_clock_is_put_right_only_after_it_has_been_read() {
    restore_a_signer_with_its_clock_behind(PutRight::Afterwards);
}

#[test]
fn a_device_whose_clock_stays_behind_seals_no_rival_while_the_producers_pause() {
    restore_a_signer_with_its_clock_behind(PutRight::Never);
}

#[test]
fn devices_whose_clocks_stay_behind_seal_no_rival_while_the_producers_pause() {
    restore_a_signer_with_its_clock_behind(PutRight::NorAreTheOthers);
}

/// Deposits, and once the credit is sealed returns the Basalt height from which a reorg would undo it.
fn seal_a_credit(trial: &mut Trial) -> u32 {
    let Trial { cluster, users, checker, .. } = trial;
    let fork = cluster.ledger().height();
    users.deposit(cluster, checker.offices().next_back().unwrap(), Sats(5_000_000));
    run_until(cluster, |it| it.hosts().all(|host| chain(it, host).last_sealed_credit().is_some()));
    fork
}

fn undo_the_credit(trial: &mut Trial, fork: u32) {
    trial.cluster.reorg_basalt(trial.cluster.ledger().height() - fork);
    trial.users.double_spend(&mut trial.cluster, 1);
}

/// The operators of all running hosts agree to go on.
fn accept_the_loss(cluster: &mut Cluster) {
    for host in cluster.hosts() {
        run_until(cluster, |it| it.replica(host).is_none_or(|it| it.custody().recovery().is_some()));
        cluster.call(host, |replica, _| replica.operator().accept_loss(Sats::MAX));
    }
}

/// A recovery lasts until a block is final. During one, two devices sign an emergency payout that is kept back, and the members then go
/// over to another fork. One of the two comes back with a disk from before that payout, and the dead devices come back too.
fn during_a_recovery_an_old_disk_seals_no_rival_of_a_payout_that_it_has_forgotten(loss: Loss) {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let fork = seal_a_credit(&mut trial);
    let (other, forgetful, loner) = (HostId(0), HostId(1), trial.cluster.producers().last().unwrap());
    run_until(&mut trial.cluster, |cluster| {
        cluster.replica(other).unwrap().is_emergency()
            && cluster.devices().all(|it| lock(cluster, it).is_none())
    });
    hosts(2..4).into_iter().for_each(|host| trial.cluster.crash(host));
    trial.cluster.keep_back(1.0);
    let before = trial.cluster.backup(forgetful);
    trial.cluster.cut_off(&[loner], true);
    trial.cluster.steer(loner, Some(Hashrate::NETWORK), None);
    trial.users.withdraw(&mut trial.cluster, loner, 1, AMOUNT).unwrap();
    trial.users.withdraw(&mut trial.cluster, other, 0, AMOUNT).unwrap();
    undo_the_credit(&mut trial, fork);
    let cluster = &mut trial.cluster;
    accept_the_loss(cluster);
    // They may have signed an earlier payout too, for a block from before the fork.
    let pledged = |cluster: &Cluster, host| {
        let blocks = cluster.replica(host).unwrap().custody().finality().must_agree(chain(cluster, host));
        blocks.into_iter().find(|&block| !chain(cluster, loner).on_best_chain(block).found())
    };
    let has_signed =
        |cluster: &Cluster, host| has_pending_payout(cluster, host) && pledged(cluster, host).is_some();
    run_until(cluster, |cluster| [other, forgetful].iter().all(|&host| has_signed(cluster, host)));
    let block = pledged(cluster, other).unwrap();
    assert!(cluster.replica(other).unwrap().custody().recovery().is_some());

    cluster.crash(other);
    loss.strike(cluster, forgetful, &before);
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    run_until(cluster, |cluster| {
        members.iter().all(|&host| !chain(cluster, host).on_best_chain(block).found())
    });
    hosts(1..4).into_iter().for_each(|host| cluster.start(host));
    accept_the_loss(cluster);
    cluster.run_for(seconds(15));
    let sealed = chain(cluster, forgetful).sealed();
    assert!(sealed.height < block.height, "a rival is sealed while Basalt could still mine the payout");

    cluster.keep_back(0.0);
    cluster.replay_all();
    expect_another_seal(cluster, &hosts(1..4));
    cluster.start(other);
    expect_one_history(trial);
}
for_each_loss!(during_a_recovery_an_old_disk_seals_no_rival_of_a_payout_that_it_has_forgotten);

/// Every seal needs a device that is cold, and nobody withdraws.
fn expect_a_recovery_although_a_needed_device_restarts(mut trial: Trial, fork: u32) {
    let dead = trial.cluster.devices().last().unwrap();
    trial.cluster.crash(dead);
    trial.cluster.set_market_rate(5);
    undo_the_credit(&mut trial, fork);
    let (cluster, restarted) = (&mut trial.cluster, HostId(1));
    cluster.run_for(seconds(2));
    cluster.reboot(restarted);
    cluster.start(restarted);
    run_until(cluster, |cluster| has_rejoined(cluster, restarted));
    accept_the_loss(cluster);

    run_until(cluster, |cluster| cluster.replica(restarted).unwrap().custody().recovery().is_none());
    expect_another_seal(cluster, &hosts(0..dead.0));
    cluster.start(dead);
    expect_one_history(trial);
}

#[test]
fn a_recovery_in_an_emergency_ends_although_seals_need_a_device_that_has_restarted() {
    let mut trial = quiet_network(Topology { emergency_delay_blocks: 20, ..Topology::default() });
    let fork = seal_a_credit(&mut trial);
    run_until(&mut trial.cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    expect_a_recovery_although_a_needed_device_restarts(trial, fork);
}

/// The set in office has no emergency, so only a new handover can make it warm, and that must rely on the seal from before the reorg.
#[test]
fn so_does_a_recovery_whose_reorg_has_taken_the_baton_back_to_an_address_past_its_deadline() {
    let topology = Topology {
        federation: FederationSize::FIVE,
        emergency_delay_blocks: 60,
        epoch_blocks: 250,
        ..Topology::default()
    };
    let mut trial = Trial::new(topology, 0);
    trial.takes_deposits = false;
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
    let fork = seal_a_credit(&mut trial);
    let first = chain(&trial.cluster, HostId(0)).office().signers.clone();
    while trial.cluster.ledger().height() < first.deadline().0 + BURIED_DEPTH {
        trial.watch_for(seconds(1)).unwrap();
    }
    assert!(!trial.cluster.replica(HostId(0)).unwrap().is_emergency());
    expect_a_recovery_although_a_needed_device_restarts(trial, fork);
}

/// The old disk rejoins behind a server that stalled after one deadline, and the baton has since reached the next set and its deadline.
#[test]
fn a_device_is_still_cold_at_the_deadline_of_a_set_that_was_seated_before_its_start() {
    let mut trial = busy_network(Topology { emergency_delay_blocks: 40, ..Topology::default() });
    let (cluster, old) = (&mut trial.cluster, HostId(1));
    fn custody(cluster: &Cluster) -> &custody::Custody {
        cluster.replica(HostId(1)).unwrap().custody()
    }
    let buried =
        |cluster: &Cluster| custody(cluster).addresses().buried_office(chain(cluster, old)).unwrap().clone();
    cluster.keep_back(1.0);
    // Forty Basalt blocks take as long on average as one wait may.
    run_until(cluster, |it| it.ledger().height() >= 20);
    run_until(cluster, |it| Some(buried(it).signers.deadline()) < custody(it).basalt().height());
    run_until(cluster, |it| chain(it, old).office().epoch() > buried(it).epoch());
    let first = buried(cluster).epoch();
    cluster.crash(HostId(3));
    cluster.reboot(old);
    cluster.start(old);
    run_until(cluster, |it| has_rejoined(it, old));

    // With no more seals, the set that is seated now stays in office until its own deadline.
    cluster.crash(HostId(2));
    cluster.keep_back(0.0);
    cluster.replay_all();
    run_until(cluster, |it| buried(it).epoch() > first);
    run_until(cluster, |it| Some(buried(it).signers.deadline()) <= custody(it).basalt().height());
    cluster.run_for(seconds(1));

    assert!(cluster.replica(old).unwrap().signers().is_cold());
}

/// A device and a follower are cut off after the first deadline, and their Basalt servers stall. The others seat the next set, and two of them sign a payout
/// after its deadline. One of those rejoins beside the first device, with a disk that knows nothing of that set.
#[test]
fn a_handover_from_before_its_start_ends_no_doubt_although_the_device_had_not_seen_that_set_seated() {
    let mut trial =
        Trial::new(Topology { emergency_delay_blocks: 25, epoch_blocks: 250, ..Topology::default() }, 0);
    trial.takes_deposits = false;
    trial.work_for(seconds(10)).unwrap();
    let Trial { cluster, users, .. } = &mut trial;
    let (other, old, far, loner) = (HostId(0), HostId(1), HostId(3), cluster.producers().last().unwrap());
    let buried = |it: &Cluster| {
        it.replica(old).unwrap().custody().addresses().buried_office(chain(it, old)).unwrap().epoch()
    };
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    run_until(cluster, |it| it.devices().all(|host| it.replica(host).unwrap().is_emergency()));
    // A node that already waits for the next block gets it, even from a server that is held.
    let (first, stalled_at, before) = (buried(cluster), cluster.ledger().height() + 1, cluster.backup(old));
    assert_eq!(chain(cluster, far).office().epoch(), first);
    let follower = cluster.followers().last().unwrap();
    [far, follower].into_iter().for_each(|host| cluster.hold_server_at(host, Some(stalled_at)));
    cluster.cut_off(&[far, follower], true);
    // The rest of the epoch and the burial of its handover are too long for one wait.
    run_until(cluster, |cluster| chain(cluster, old).tip().height.0 >= 200);
    run_until(cluster, |cluster| buried(cluster) > first);
    run_until(cluster, |cluster| hosts(0..3).into_iter().all(|host| lock(cluster, host).is_none()));
    cluster.cut_off(&[HostId(2)], true);
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    cluster.run_for(seconds(10));
    cluster.keep_back(1.0);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, old, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    cluster.crash(other);
    Loss::Machine.strike(cluster, old, &before);
    cluster.hold_server_at(old, Some(stalled_at));
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.cut_off(&[old, far, follower], true);
    cluster.start(old);
    let_them_try(cluster, &[old]);
    run_until(cluster, |it| members.iter().all(|&host| !chain(it, host).on_best_chain(block).found()));
    assert_eq!(chain(cluster, old).office().epoch(), first);
    cluster.hosts().for_each(|host| cluster.hold_server_at(host, None));
    cluster.heal();
    cluster.run_for(seconds(15));
    assert!(
        chain(cluster, old).tip().height > block.height && !chain(cluster, old).on_best_chain(block).found()
    );
    let sealed = chain(cluster, old).sealed();
    assert!(sealed.height < block.height, "a rival is sealed while Basalt could still mine the payout");

    cluster.keep_back(0.0);
    cluster.replay_all();
    expect_another_seal(cluster, &hosts(1..4));
    cluster.start(other);
    expect_one_history(trial);
}

#[test]
fn the_founders_of_a_network_that_is_really_new_reach_its_first_deadline_without_a_doubt() {
    let topology = Topology { emergency_delay_blocks: 20, epoch_blocks: 10_000, ..Topology::default() };
    let cluster = &mut Trial::new(topology, 0).cluster;
    cluster.producers().for_each(|host| cluster.crash(host));
    run_until(cluster, |cluster| cluster.devices().all(|host| is_back(cluster, host)));
    cluster.run_for(seconds(1));
    cluster.crash(HostId(3));
    cluster.producers().for_each(|host| cluster.start(host));

    run_until(cluster, |cluster| {
        let mut left = hosts(0..3).into_iter().map(|host| cluster.replica(host).unwrap());
        assert!(!left.clone().any(|it| it.signers().is_cold()), "a founder is cold");
        left.all(|it| it.is_emergency())
    });
    expect_another_seal(cluster, &hosts(0..3));
}

/// One device is cut off before the first seal. Two others come back beside it from snapshots from before the first start, with the clocks of that
/// time, and behind Basalt servers that have stalled as early. One of them has signed an emergency payout. They read the old seals before the deadline.
#[test]
fn restored_founders_whose_clocks_stay_behind_take_no_old_seal_for_a_young_one() {
    let topology = Topology { emergency_delay_blocks: 40, epoch_blocks: 10_000, ..Topology::default() };
    let Trial { cluster, users, .. } = &mut Trial::new(topology, 0);
    let (devices, loner) = ([0, 1, 2, 3].map(HostId), cluster.producers().last().unwrap());
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    let [other, old, second, far] = devices;
    let (restored, three) = ([old, second], [old, second, far]);
    run_until(cluster, |cluster| is_back(cluster, far));
    let stalled_at = cluster.ledger().height() + 1;
    cluster.hold_server_at(far, Some(stalled_at));
    cluster.cut_off(&[far], true);
    run_until(cluster, |cluster| chain(cluster, loner).sealed().height.0 >= 30);
    cluster.crash(second);
    cluster.keep_back(1.0);
    // Basalt's blocks come at random, and forty can take longer than one wait may.
    for height in 0..=chain(cluster, old).office().signers.deadline().0 {
        run_until(cluster, |cluster| cluster.ledger().height() >= height);
    }
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    let old_seal = chain(cluster, old).last_seal_number();
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    users.withdraw(cluster, old, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    cluster.crash(other);
    restored.into_iter().for_each(|host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.1)), None));
    cluster.run_for(seconds(15));
    cluster.heal();
    cluster.cut_off(&three, true);
    let lag = cluster.now();
    for host in restored {
        cluster.skew_clock(host, -(lag.0 as i64));
        cluster.hold_server_at(host, Some(stalled_at));
        cluster.start(host);
    }
    let_them_try(cluster, &restored);
    run_until(cluster, |it| members.iter().all(|&host| !chain(it, host).on_best_chain(block).found()));
    assert!(chain(cluster, old).last_seal().is_none());
    cluster.run_for(seconds(5));
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    cluster.heal();
    run_until(cluster, |it| three.into_iter().all(|host| chain(it, host).last_seal_number() >= old_seal));
    cluster.devices().for_each(|host| cluster.hold_server_at(host, None));
    cluster.run_for(lag);
    run_until(cluster, |cluster| chain(cluster, old).tip() == chain(cluster, loner).tip());
    cluster.run_for(seconds(15));

    assert!(
        chain(cluster, old).tip().height > block.height && !chain(cluster, old).on_best_chain(block).found()
    );
    let sealed = chain(cluster, old).sealed();
    assert!(sealed.height < block.height, "a rival is sealed while Basalt could still mine the payout");

    cluster.devices().for_each(|host| cluster.skew_clock(host, 0));
    members.iter().for_each(|&host| cluster.steer(host, Some(Hashrate::from_share(0.3)), None));
    cluster.keep_back(0.0);
    // A node is slow to believe a jump of its clock.
    cluster.run_for(seconds(30));
    cluster.start(other);
    expect_another_seal(cluster, &three);
}

/// Two devices are cut off before the first seal, and their Basalt servers stall. The other two sign an emergency payout, and come back from
/// snapshots from before the first start, behind such servers. One of those goes on once all four have answered each other.
#[test]
fn founders_seal_no_rival_if_a_device_sees_the_deadline_only_after_it_has_answered() {
    let topology = Topology { emergency_delay_blocks: 40, epoch_blocks: 10_000, ..Topology::default() };
    let Trial { cluster, users, .. } = &mut Trial::new(topology, 0);
    let (other, old, loner) = (HostId(0), HostId(1), cluster.producers().last().unwrap());
    let members = Vec::from_iter(cluster.producers().filter(|&host| host != loner));
    cluster.producers().for_each(|host| cluster.crash(host));
    cluster.hosts().for_each(|host| cluster.connect_to_all(host));
    run_until(cluster, |cluster| cluster.devices().all(|host| is_back(cluster, host)));
    cluster.cut_off(&hosts(2..4), true);
    cluster.producers().for_each(|host| cluster.start(host));
    let stalled_at = 38;
    [HostId(2), HostId(3), loner].into_iter().for_each(|host| cluster.hold_server_at(host, Some(stalled_at)));
    run_until(cluster, |cluster| cluster.ledger().height() >= 20);
    cluster.keep_back(1.0);
    cluster.cut_off(&[loner], true);
    cluster.steer(loner, Some(Hashrate::NETWORK), None);
    run_until(cluster, |cluster| cluster.replica(old).unwrap().is_emergency());
    users.withdraw(cluster, old, 0, AMOUNT).unwrap();
    run_until(cluster, |cluster| [other, old].iter().all(|&host| has_pending_payout(cluster, host)));
    let block = cluster.replica(old).unwrap().custody().finality().must_agree(chain(cluster, old))[0];

    for &host in members.iter().chain(&[other, old]) {
        Loss::Machine.strike(cluster, host, &MemoryStore::default());
        cluster.hold_server_at(host, Some(stalled_at));
    }
    cluster.run_for(seconds(15));
    cluster.followers().for_each(|host| cluster.crash(host));
    cluster.heal();
    for host in [other, old] {
        cluster.start(host);
    }
    let_them_try(cluster, &[other, old]);
    let reaches_other =
        |it: &Cluster, host| it.replica(host).unwrap().peers().any(|peer| peer.id == other.peer());
    run_until(cluster, |it| it.devices().all(|host| host == other || reaches_other(it, host)));
    cluster.run_for(seconds(5));
    cluster.hold_server_at(other, None);
    run_until(cluster, |cluster| cluster.replica(other).unwrap().is_emergency());
    members.iter().for_each(|&host| cluster.start(host));
    cluster.run_for(seconds(15));

    let chain = chain(cluster, old);
    assert!(chain.tip().height > block.height && !chain.on_best_chain(block).found());
    assert!(
        chain.sealed().height < block.height,
        "a rival is sealed while Basalt could still mine the payout"
    );
}

/// The failures land in validating, attesting, voting, signing, serving and keeping the books.
#[test]
fn a_node_stops_at_whichever_read_fails_and_no_promise_rests_on_the_missing_row() {
    let mut trial = crate::forwarding_network(Topology::default());
    let hosts = Vec::from_iter(trial.cluster.hosts());
    for (round, &host) in (0..120).zip(hosts.iter().cycle()) {
        trial.work_for(Millis(300)).unwrap();
        let cluster = &mut trial.cluster;
        cluster.spoil_reads(host, round * 7);
        run_until(cluster, |cluster| cluster.replica(host).is_none());
        cluster.start(host);
    }
    trial.finish().unwrap();
}
