//! An operator overrides a cold device, and may name too low a block.

use chain::testing::Kept;
use chain::{Relation, RequestStatus};
use primitives::{BlockHash, BlockId, RequestId, Sats, SealNumber};
use replica::{Contradiction, Order, Override};
use signer::{Newest, Wait};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::loss::{Loss, is_back};
use crate::lost_disks::{expect_another_seal, expect_no_double_payment, hosts, is_saved_at, quiet_network};
use crate::{chain, run_until, seconds};

const LATE: HostId = HostId(4);

/// A withdrawal is saved, and its payout waits in the mempool. Every machine is then restored to before it, except one that stays down.
fn restored_behind_a_payout() -> (Trial, RequestId, SealNumber) {
    restored_once_saved_and(|it| it.replica(LATE).unwrap().custody().payouts().pending().is_some())
}

fn restored_once_saved_and(is_time: fn(&Cluster) -> bool) -> (Trial, RequestId, SealNumber) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    cluster.hosts().for_each(|host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let others = cluster.hosts().filter(|&host| host != LATE);
    let backups = Vec::from_iter(others.map(|host| (host, cluster.backup(host))));
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, LATE, 0, Sats(50_000)).unwrap().id();
    run_until(cluster, |it| is_saved_at(it, LATE, id) && is_time(it));
    cluster.call(LATE, |it, _| it.sync().unwrap());
    let newest = chain(cluster, LATE).last_seal_number();
    cluster.reboot(LATE);
    backups.iter().for_each(|(host, disk)| Loss::Machine.strike(cluster, *host, disk));
    backups.iter().for_each(|(host, _)| cluster.start(*host));
    (trial, id, newest)
}

fn newest_of_the_running(cluster: &Cluster) -> SealNumber {
    cluster.hosts().filter_map(|host| Some(cluster.replica(host)?.chain().last_seal_number())).max().unwrap()
}

fn order(cluster: &mut Cluster, host: HostId, newest: impl Into<Newest>) -> Result<(), Contradiction> {
    give(cluster, host, without_members(newest))
}

/// Members that are restored along with the devices cannot vouch.
fn without_members(newest: impl Into<Newest>) -> Order {
    Order { is_without_members: true, ..Order::naming(newest) }
}

fn give(cluster: &mut Cluster, host: HostId, order: Order) -> Result<(), Contradiction> {
    cluster.call(host, |it, _| it.operator().order_override(order)).unwrap()
}

fn discarding(newest: SealNumber) -> Order {
    Order { discards_record: true, ..Order::naming(newest) }
}

fn without_the_late_device(block: BlockId) -> Order {
    Order { absent: [LATE.0].into(), ..without_members(block) }
}

fn standing(cluster: &Cluster, host: HostId) -> (bool, Override) {
    let signers = cluster.replica(host).unwrap().signers();
    (signers.is_cold(), signers.overriding())
}

#[test]
fn an_override_that_a_payout_in_the_mempool_contradicts_is_refused_however_early_it_comes() {
    let (mut trial, ..) = restored_behind_a_payout();
    let (cluster, [early, later]) = (&mut trial.cluster, [0, 1].map(HostId));
    let named = newest_of_the_running(cluster);
    order(cluster, early, named).unwrap();
    cluster.run_for(seconds(10));

    assert!(matches!(standing(cluster, early), (true, Override::Refused(Contradiction::Payout(_)))));
    assert!(matches!(order(cluster, later, named), Err(Contradiction::Payout(_))));
    assert_eq!(cluster.replica(later).unwrap().signers().unasked(), [LATE.0]);
}

#[test]
fn an_override_that_a_peer_contradicts_is_refused() {
    let (mut trial, _, newest) = restored_behind_a_payout();
    let cluster = &mut trial.cluster;
    let named = newest_of_the_running(cluster);
    cluster.start(LATE);
    cluster.run_for(seconds(5));

    assert_eq!(order(cluster, HostId(0), named), Err(Contradiction::Seal(newest)));
}

#[test]
fn an_override_with_the_true_seal_waits_for_it_and_the_withdrawal_stays_saved() {
    let (mut trial, id, newest) = restored_behind_a_payout();
    let cluster = &mut trial.cluster;
    cluster.run_for(seconds(3));
    hosts(0..3).into_iter().for_each(|host| order(cluster, host, newest).unwrap());
    cluster.run_for(seconds(5));
    assert!(matches!(standing(cluster, HostId(0)), (true, Override::Waiting { .. })));

    cluster.start(LATE);
    expect_another_seal(cluster, &hosts(0..5));
    assert!(is_saved_at(cluster, HostId(0), id));
}

#[test]
fn a_confirmation_that_comes_before_basalt_is_read_is_checked_and_a_refused_override_discards_nothing() {
    let (mut trial, ..) = restored_behind_a_payout();
    let (cluster, [confirmed, overridden]) = (&mut trial.cluster, [0, 1].map(HostId));
    let named = newest_of_the_running(cluster);
    cluster.call(confirmed, |it, _| it.operator().order_confirmation().unwrap());
    cluster.call(overridden, |it, _| it.operator().order_override(discarding(named)).unwrap());
    cluster.run_for(seconds(10));

    for host in [confirmed, overridden] {
        assert!(matches!(standing(cluster, host), (true, Override::Refused(Contradiction::Payout(_)))));
        assert!(cluster.replica(host).unwrap().signers().absence().unwrap().has_record);
    }
}

#[test]
fn a_confirmation_that_a_mined_payout_contradicts_is_refused_although_the_device_never_catches_up() {
    let (mut trial, ..) = restored_behind_a_payout();
    let cluster = &mut trial.cluster;
    cluster.fill_unseen(None);
    run_until(cluster, |it| {
        let replica = it.replica(HostId(0)).unwrap();
        replica
            .custody()
            .basalt()
            .baton()
            .is_some_and(|it| it.relies_on.height > replica.chain().sealed().height)
    });

    cluster.call(HostId(0), |it, _| it.operator().order_confirmation().unwrap());
    cluster.run_for(seconds(10));

    assert!(matches!(standing(cluster, HostId(0)), (true, Override::Refused(Contradiction::Payout(_)))));
}

/// Runs until `host` holds a few seals more than `named`.
fn expect_to_keep_its_record(cluster: &mut Cluster, host: HostId, named: SealNumber) {
    run_until(cluster, |it| {
        assert!(!matches!(standing(it, host), (_, Override::None)), "the override has taken effect");
        chain(it, host).last_seal_number().0 > named.0 + 3
    });
    assert_eq!(standing(cluster, host), (false, Override::Refused(Contradiction::RecordInUse)));
}

#[test]
fn an_order_to_discard_the_record_does_not_stay_armed_at_a_device_that_is_at_work() {
    for has_rebooted in [true, false] {
        let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
        let cluster = &mut trial.cluster;
        let named = SealNumber(newest_of_the_running(cluster).0 + 100);
        if has_rebooted {
            cluster.reboot(LATE);
            cluster.start(LATE);
        }
        cluster.call(LATE, |it, _| it.operator().order_override(discarding(named)).unwrap());
        expect_to_keep_its_record(cluster, LATE, named);
    }
}

#[test]
fn a_device_that_gets_back_to_its_marks_while_the_order_waits_keeps_its_record() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let cluster = &mut trial.cluster;
    cluster.swap_disk(LATE, &store::MemoryStore::default());
    cluster.hide_basalt(&[LATE]);
    cluster.start(LATE);
    cluster.run_for(seconds(3));
    let named = SealNumber(newest_of_the_running(cluster).0 + 30);
    cluster.call(LATE, |it, _| it.operator().order_override(discarding(named)).unwrap());
    cluster.run_for(seconds(5));
    assert!(matches!(standing(cluster, LATE), (false, Override::Waiting { .. })));

    cluster.hide_basalt(&[]);
    expect_to_keep_its_record(cluster, LATE, named);
}

#[test]
fn an_order_to_discard_the_record_that_waits_for_nothing_takes_effect_at_a_warm_device() {
    let cluster =
        &mut quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() }).cluster;
    let named = newest_of_the_running(cluster);
    cluster.call(LATE, |it, _| it.operator().order_override(discarding(named)).unwrap());
    run_until(cluster, |it| standing(it, LATE).0);
    run_until(cluster, |it| standing(it, LATE) == (false, Override::None));
}

#[test]
fn an_override_loses_no_withdrawal_that_only_a_stopped_device_has_saved() {
    let (mut trial, id, _) = restored_once_saved_and(|_| true);
    let cluster = &mut trial.cluster;
    cluster.run_for(seconds(3));
    let (number, block) = (newest_of_the_running(cluster), chain(cluster, HostId(0)).sealed());
    hosts(0..2).into_iter().for_each(|host| _ = order(cluster, host, number));
    hosts(2..4).into_iter().for_each(|host| _ = order(cluster, host, block));
    cluster.run_for(seconds(30));
    assert_eq!(newest_of_the_running(cluster), number, "they seal a history without it");
    assert_eq!(cluster.replica(HostId(0)).unwrap().signers().awaited_by_override().silent, [LATE.0]);

    cluster.start(LATE);
    cluster.run_for(seconds(5));
    assert!(matches!(standing(cluster, HostId(0)), (true, Override::Refused(Contradiction::Seal(_)))));
    let newest = chain(cluster, LATE).sealed();
    assert_eq!(standing(cluster, HostId(2)), (true, Override::Refused(Contradiction::Final(newest))));

    hosts(0..3).into_iter().for_each(|host| order(cluster, host, newest).unwrap());
    expect_another_seal(cluster, &hosts(0..5));
    assert!(is_saved_at(cluster, HostId(0), id));
}

#[test]
fn an_override_that_waits_outlasts_a_restart_but_neither_a_reboot_nor_its_own_effect() {
    let (Trial { cluster, .. }, ..) = &mut restored_with_the_block_but_not_its_seal();
    let host = HostId(0);
    let typo = without_members(BlockId {
        hash: BlockHash([7; 32]),
        height: chain(cluster, host).tip().height.plus(900),
    });
    let order_after = |cluster: &mut Cluster, stop: fn(&mut Cluster, HostId)| {
        cluster.call(host, |it, _| it.sync().unwrap());
        stop(cluster, host);
        cluster.start(host);
        standing(cluster, host).1.order().cloned()
    };
    give(cluster, host, typo.clone()).unwrap();
    assert_eq!(order_after(cluster, Cluster::crash), Some(typo));
    assert_eq!(order_after(cluster, Cluster::reboot), None);

    give(cluster, host, Order { is_forced: true, ..Order::naming(chain(cluster, host).sealed()) }).unwrap();
    run_until(cluster, |it| standing(it, host) == (false, Override::None));
    assert_eq!(order_after(cluster, Cluster::crash), None);
}

#[test]
fn a_mistyped_block_frees_no_device_even_by_force() {
    let (mut trial, ..) = restored_once_saved_and(|_| true);
    let cluster = &mut trial.cluster;
    cluster.run_for(seconds(3));
    let (sealed, number) = (chain(cluster, HostId(0)).sealed(), newest_of_the_running(cluster));
    let forced = |block| Order { is_forced: true, ..Order::naming(block) };

    for typo in
        [BlockId { hash: BlockHash([7; 32]), ..sealed }, BlockId { height: sealed.height.minus(1), ..sealed }]
    {
        assert_eq!(give(cluster, HostId(0), forced(typo)), Err(Contradiction::Rival(sealed)));
    }
    let too_high = BlockId { height: sealed.height.plus(1_000), ..sealed };
    hosts(0..4).into_iter().for_each(|host| give(cluster, host, forced(too_high)).unwrap());
    cluster.run_for(seconds(10));
    assert!(hosts(0..4).into_iter().all(|host| standing(cluster, host).0));
    assert_eq!(newest_of_the_running(cluster), number);
}

/// The others are restored to just before a withdrawal was saved. Only the device that stays down has the seal, and a payout relies on it.
fn restored_with_the_block_but_not_its_seal() -> (Trial, RequestId, BlockId) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, LATE, 0, Sats(50_000)).unwrap().id();
    run_until(
        cluster,
        |it| matches!(chain(it, LATE).request_status(id), Some(RequestStatus::Recorded { block, .. }) if block.height.plus(7) <= chain(it, LATE).tip().height),
    );
    let others = Vec::from_iter(cluster.hosts().filter(|&host| host != LATE));
    others.iter().for_each(|&host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let backups = Vec::from_iter(others.iter().map(|&host| (host, cluster.backup(host))));
    run_until(cluster, |it| {
        is_saved_at(it, LATE, id) && it.replica(LATE).unwrap().custody().payouts().pending().is_some()
    });
    cluster.call(LATE, |it, _| it.sync().unwrap());
    let block = chain(cluster, LATE).sealed();
    cluster.reboot(LATE);
    backups.iter().for_each(|(host, disk)| Loss::Machine.strike(cluster, *host, disk));
    backups.iter().for_each(|(host, _)| cluster.start(*host));
    cluster.run_for(seconds(3));
    assert!(chain(cluster, HostId(0)).on_best_chain(block).found() && !is_saved_at(cluster, HostId(0), id));
    (trial, id, block)
}

#[test]
fn devices_seal_a_named_block_again_and_are_cold_until_then() {
    let (mut trial, id, block) = restored_with_the_block_but_not_its_seal();
    let cluster = &mut trial.cluster;
    hosts(0..3).into_iter().for_each(|host| give(cluster, host, without_the_late_device(block)).unwrap());
    cluster.run_for(seconds(5));
    let absence = cluster.replica(HostId(0)).unwrap().signers().absence().unwrap();
    assert_eq!((absence.wait, absence.is_cold), (Wait::Seal(block), true));

    give(cluster, HostId(3), without_the_late_device(block)).unwrap();
    run_until(cluster, |it| hosts(0..4).into_iter().all(|host| is_back(it, host)));
    assert!(is_saved_at(cluster, HostId(0), id));

    cluster.start(LATE);
    run_until(cluster, |it| is_back(it, LATE));
    expect_another_seal(cluster, &hosts(0..5));
}

#[test]
fn a_refusal_for_a_payout_spells_out_the_block_that_the_override_must_name() {
    let (mut trial, id, _) = restored_with_the_block_but_not_its_seal();
    let cluster = &mut trial.cluster;
    let too_low = without_the_late_device(chain(cluster, HostId(0)).sealed());
    let refusal = give(cluster, HostId(0), too_low).unwrap_err().to_string();
    let payout = cluster.replica(HostId(0)).unwrap().custody().payouts().pending_baton().unwrap();
    assert!(refusal.contains(&Newest::Block(payout.relies_on).to_string()), "{refusal}");

    let order = without_the_late_device(payout.relies_on);
    hosts(0..4).into_iter().for_each(|host| give(cluster, host, order.clone()).unwrap());
    run_until(cluster, |it| hosts(0..4).into_iter().all(|host| is_back(it, host)));
    assert!(is_saved_at(cluster, HostId(0), id));
}

/// Such an answer may hold the only lock on a saved block, which no status shows to an operator.
#[test]
fn an_override_does_not_do_without_an_absent_device_that_answers_with_more_than_this_one_has() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let (cluster, devices, behind) = (&mut trial.cluster, hosts(0..5), HostId(0));
    devices.iter().for_each(|&host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    devices.iter().for_each(|&host| cluster.reboot(host));
    cluster.run_without_vouching(cluster.producers());
    let height = cluster.ledger().height();
    cluster.hold_server_at(behind, Some(height));
    cluster.mine_mempool();
    devices.iter().for_each(|&host| cluster.start(host));
    cluster.run_for(seconds(3));

    let order = Order { absent: [1, 2, 3, 4].into(), ..without_members(chain(cluster, behind).sealed()) };
    give(cluster, behind, order).unwrap();
    cluster.run_for(seconds(10));
    assert!(matches!(standing(cluster, behind), (true, Override::Waiting { .. })));
    assert_eq!(cluster.replica(behind).unwrap().signers().awaited_by_override().ahead, [1, 2, 3, 4]);

    cluster.hold_server_at(behind, None);
    run_until(cluster, |it| standing(it, behind) == (false, Override::None));
}

#[test]
fn devices_seal_no_rival_of_a_named_block() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let (devices, producers) = (hosts(0..5), Vec::from_iter(cluster.producers()));
    let (small, fork) = (producers[producers.len() - 1], chain(cluster, LATE).tip().height);
    cluster.cut_off(&[devices.clone(), vec![small]].concat(), true);
    run_until(cluster, |it| chain(it, LATE).tip().height > fork.plus(3));
    let named = chain(cluster, LATE).tip();
    devices.iter().for_each(|&host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    devices.iter().for_each(|&host| cluster.reboot(host));
    devices.iter().for_each(|&host| cluster.start(host));
    devices.iter().for_each(|&host| order(cluster, host, named).unwrap());
    run_until(cluster, |it| devices.iter().all(|&host| standing(it, host).1 == Override::None));

    cluster.heal();
    run_until(cluster, |it| chain(it, LATE).deep().height > named.height);
    cluster.run_for(seconds(10));
    assert!(!chain(cluster, LATE).on_best_chain(named).found(), "the named block has lost");
    assert_eq!(chain(cluster, LATE).relation(named, chain(cluster, LATE).sealed()), Relation::Compatible);
    assert_eq!(cluster.replica(LATE).unwrap().signers().absence().map(|it| it.wait), Some(Wait::Seal(named)));
}

#[test]
fn an_override_loses_no_withdrawal_although_all_machines_but_a_stopped_followers_are_restored() {
    let (Trial { cluster, .. }, id, number) = &override_after_a_general_restore(Order::naming);
    assert!(
        newest_of_the_running(cluster) == *number || is_saved_at(cluster, HostId(0), *id),
        "they seal a history without it"
    );
    assert!(cluster.replica(HostId(0)).unwrap().signers().does_override_await_members());
}

/// Nothing that runs has seen that seal, so this is the very same to the devices as a restore with no later seal at all.
#[test]
#[should_panic(expected = "they seal a history without it")]
fn an_override_that_waives_the_members_after_such_a_restore_loses_no_withdrawal() {
    let (Trial { cluster, .. }, id, number) = &override_after_a_general_restore(without_members);
    assert!(
        newest_of_the_running(cluster) == *number || is_saved_at(cluster, HostId(0), *id),
        "they seal a history without it"
    );
}

#[test]
fn if_that_seal_then_returns_every_node_halts_and_nothing_is_paid_twice() {
    let (mut trial, id, _) = override_after_a_general_restore(without_members);
    let cluster = &mut trial.cluster;
    let holder = cluster.followers().next().unwrap();
    cluster.start(holder);
    assert!(is_saved_at(cluster, holder, id));
    cluster.fill_unseen(None);
    run_until(cluster, |it| it.hosts().all(|host| it.replica(host).unwrap().halt_reason().is_some()));
    expect_no_double_payment(&trial);
}

/// Also returns a withdrawal that only the stopped follower has saved, and the newest seal's number from before the override.
fn override_after_a_general_restore(order: impl Fn(BlockId) -> Order) -> (Trial, RequestId, SealNumber) {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let Trial { cluster, users, .. } = &mut trial;
    let holder = cluster.followers().next().unwrap();
    cluster.hosts().for_each(|host| cluster.call(host, |it, _| it.sync().unwrap()).unwrap());
    let backups = Vec::from_iter(
        cluster.hosts().filter(|&host| host != holder).map(|host| (host, cluster.backup(host))),
    );
    cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(10_000)));
    let id = users.withdraw(cluster, holder, 0, Sats(50_000)).unwrap().id();
    run_until(cluster, |it| is_saved_at(it, holder, id));
    cluster.call(holder, |it, _| it.sync().unwrap());
    cluster.crash(holder);
    backups.iter().for_each(|(host, disk)| Loss::Machine.strike(cluster, *host, disk));
    // What is on its way to a node or to Basalt would show the seal.
    cluster.run_for(seconds(1));
    cluster.clear_mempool();
    backups.iter().for_each(|(host, _)| cluster.start(*host));
    cluster.run_for(seconds(3));
    let (number, block) = (newest_of_the_running(cluster), chain(cluster, HostId(0)).sealed());
    hosts(0..5).into_iter().for_each(|host| give(cluster, host, order(block)).unwrap());
    cluster.run_for(seconds(30));
    (trial, id, number)
}
