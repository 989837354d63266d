//! A node that prunes holds only recent blocks, and in all else is like one that holds them all.

use std::collections::BTreeMap;

use basalt::Rate;
use basalt::faucet::Faucet;
use chain::{Chain, Lookup};
use primitives::{BasaltHeight, Height, Millis, Sats, Seq};
use replica::{Needs, Unready};
use sim::{Cluster, HostId, Operators, Trial};
use store::{MemoryStore, Store};

use crate::joining::{age, expect_whole_history, follower, join, old_network, topology, wipe};
use crate::lost_disks::{expect_another_seal, hosts};
use crate::power_cuts::{cut_the_power, start};
use crate::{busy, chain, run_until, seconds};

const DEVICE: HostId = HostId(0);
const ARCHIVE: HostId = HostId(1);
const DEPTH: u32 = 12;

/// With references and deposits by address.
fn full_network() -> Trial {
    let mut trial = Trial::new(topology(), 0);
    trial.takes_address_deposits = true;
    trial.use_references(0);
    age(busy(trial))
}

#[track_caller]
fn work_until(trial: &mut Trial, holds: impl Fn(&Cluster) -> bool) {
    let limit = trial.cluster.now() + seconds(300);
    while !holds(&trial.cluster) {
        assert!(trial.cluster.now() < limit, "it has not happened");
        trial.work_for(seconds(1)).unwrap();
    }
}

fn has_pruned(cluster: &Cluster, host: HostId, epochs: u64) -> bool {
    chain(cluster, host).pruned_height() >= Some(Height(epochs * cluster.topology().epoch_blocks))
}

fn rows(chain: &Chain) -> BTreeMap<&'static str, usize> {
    let tables = [
        "chain/best",
        "chain/blocks",
        "chain/requests",
        "chain/seal-at-height",
        "chain/seals",
        "chain/withdrawals",
        "credits",
        "deposits/arrivals",
        "deposits/by-account",
        "deposits/changed",
        "deposits/credit-numbers",
        "deposits/first-credits",
        "deposits/payments",
        "deposits/saved",
    ];
    tables.map(|table| (table, chain.store().scan(table, &[], usize::MAX).len())).into()
}

#[test]
fn a_device_that_prunes_holds_a_fraction_of_the_rows_and_signs_the_same_snapshots_and_payouts() {
    let mut trial = full_network();
    trial.cluster.prune(DEVICE, Some(DEPTH));
    work_until(&mut trial, |it| has_pruned(it, DEVICE, 8));

    let (own, all) = (chain(&trial.cluster, DEVICE), chain(&trial.cluster, ARCHIVE));
    for ((table, kept), all) in rows(own).into_iter().zip(rows(all).into_values()) {
        assert!(3 * kept < 2 * all, "{table} has {kept} of {all} rows");
    }
    let deep = BasaltHeight(trial.cluster.ledger().height() - DEPTH);
    let (_, base) = all.commitments().find(|(_, it)| it.basalt_height <= deep).unwrap();
    let first = own.first_height().next();
    assert!(first <= base.block.height && matches!(own.block_at(first.minus(1)), Lookup::NotKept));
    assert_eq!(own.blocks_from(first).count() as u64, own.tip().height.next().since(first));
    assert_eq!(own.seatings_at(Height(1)..=first).len(), all.seatings_at(Height(1)..=first).len());

    // Every seal, payout and snapshot now needs it.
    trial.cluster.crash(HostId(2));
    let committed = chain(&trial.cluster, DEVICE).commitments().count();
    work_until(&mut trial, |it| chain(it, DEVICE).commitments().count() >= committed + 2);
    trial.finish().unwrap();
}

#[test]
fn it_answers_an_old_request_with_a_reference_as_an_archive_does() {
    let mut trial = full_network();
    let host = follower(&trial.cluster);
    trial.cluster.prune(host, Some(DEPTH));
    work_until(&mut trial, |it| has_pruned(it, host, 2));

    let (own, all) = (chain(&trial.cluster, host), chain(&trial.cluster, ARCHIVE));
    let old = all.blocks_from(Height(1)).take(own.first_height().0 as usize).flat_map(|it| it.body.requests);
    let old = Vec::from_iter(old.filter(|it| it.action.is_payment() && !it.reference.is_empty()));
    assert!(!old.is_empty() && own.withdrawals(Seq::ZERO, 1).is_empty());
    for request in old {
        let rival = chain::Request { action: chain::Action::Cancel, ..request.clone() };
        assert!(own.request_status(request.id()).is_none());
        assert_eq!(own.sealed_refusal(&request), None);
        assert!(
            own.sealed_refusal(&rival).is_some() && own.sealed_refusal(&rival) == all.sealed_refusal(&rival)
        );
        assert!(own.use_without_block(request.account, &request.reference).is_some());
    }
}

#[test]
fn devices_that_prune_follow_a_reorg_that_their_books_cannot_undo_although_their_servers_prune_too() {
    const REORG: u32 = 30;
    let mut trial = old_network();
    (trial.takes_deposits, trial.operators) = (false, Some(Operators::default()));
    let pruners = [DEVICE, HostId(2)];
    pruners.into_iter().for_each(|host| trial.cluster.prune(host, Some(REORG + 5)));
    let first_kept = trial.cluster.ledger().height();
    work_until(&mut trial, |it| it.ledger().height() > first_kept + 3 * REORG && has_pruned(it, DEVICE, 2));
    pruners.into_iter().for_each(|host| trial.cluster.prune_server(host, BasaltHeight(first_kept)));

    trial.cluster.reorg_basalt(REORG);

    let has_followed =
        |it: &Cluster, host| it.replica(host).unwrap().custody().basalt().block() == Some(it.ledger().tip());
    run_until(&mut trial.cluster, |it| pruners.into_iter().all(|host| has_followed(it, host)));
    // One of the two must sign each payout that makes up for the undone ones.
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn a_node_that_is_killed_whenever_it_has_just_pruned_goes_on() {
    let mut trial = full_network();
    trial.cluster.prune(DEVICE, Some(DEPTH));
    for epochs in 1..=4 {
        work_until(&mut trial, |it| has_pruned(it, DEVICE, epochs - 1));
        let pruned = chain(&trial.cluster, DEVICE).first_height();
        run_until(&mut trial.cluster, |it| chain(it, DEVICE).first_height() > pruned);
        trial.cluster.crash(DEVICE);
        trial.cluster.start(DEVICE);
    }
    trial.finish().unwrap();
}

#[test]
fn a_node_that_joins_to_prune_fetches_no_old_block_until_its_operator_changes_that() {
    let mut trial = old_network();
    trial.cluster.prune(DEVICE, Some(DEPTH));
    join(&mut trial.cluster, DEVICE);
    let snapshot = chain(&trial.cluster, DEVICE).first_height();

    work_until(&mut trial, |it| {
        assert!(chain(it, DEVICE).first_height() >= snapshot);
        chain(it, DEVICE).first_height() > snapshot
    });

    assert_eq!(trial.cluster.replica(DEVICE).unwrap().join_progress(), None);
    trial.cluster.prune(DEVICE, None);
    expect_whole_history(&mut trial.cluster, DEVICE);
    trial.finish().unwrap();
}

#[test]
fn one_archive_among_peers_that_prune_serves_a_replay_and_a_join() {
    let mut trial = old_network();
    let host = follower(&trial.cluster);
    // The other archive is no peer of the host.
    let neighbour = HostId(host.0 - 1);
    let pruners = Vec::from_iter(trial.cluster.hosts().filter(|it| ![host, neighbour, ARCHIVE].contains(it)));
    for &peer in &pruners {
        trial.cluster.prune(peer, Some(DEPTH));
        run_until(&mut trial.cluster, |it| it.is_ready(peer));
    }
    work_until(&mut trial, |it| pruners.iter().all(|&peer| has_pruned(it, peer, 1)));

    wipe(&mut trial.cluster, host);
    trial.cluster.crash(host);
    trial.cluster.forbid_joining(host);
    trial.cluster.start(host);
    expect_whole_history(&mut trial.cluster, host);
    assert_eq!(trial.cluster.joins(host), 0);

    join(&mut trial.cluster, host);
    expect_whole_history(&mut trial.cluster, host);
    trial.finish().unwrap();
}

#[test]
fn a_node_that_was_away_says_why_it_cannot_catch_up_with_peers_that_all_prune() {
    let mut trial = old_network();
    let host = DEVICE;
    let peers = Vec::from_iter(trial.cluster.hosts().filter(|&it| it != host));
    for &peer in &peers {
        trial.cluster.prune(peer, Some(DEPTH));
        run_until(&mut trial.cluster, |it| it.is_ready(peer));
    }
    let left_at = chain(&trial.cluster, host).tip().height;
    trial.cluster.crash(host);
    work_until(&mut trial, |it| peers.iter().all(|&peer| chain(it, peer).first_height() > left_at.plus(2)));

    trial.cluster.start(host);
    let needs = Needs::BOTH_CHAINS.without_a_roll_call();
    let mut reasons = (0..60).map(|_| {
        trial.work_for(seconds(1)).unwrap();
        trial.cluster.call(host, |it, now| it.standing(now).check(needs)).unwrap().unwrap_err()
    });
    assert!(reasons.any(|it| it == Unready::PeersHavePruned));
    assert_eq!(reasons.take(10).find(|it| *it != Unready::PeersHavePruned), None);

    join(&mut trial.cluster, host);
    run_until(&mut trial.cluster, |it| it.is_ready(host));
}

/// Basalt mines no handover for three times the depth that nodes keep, and a stranger pays the incoming address at the start of that.
/// Returns the height of the payment.
fn hold_up_a_handover(trial: &mut Trial) -> BasaltHeight {
    let home = |it: &Cluster| it.replica(ARCHIVE).unwrap().custody().addresses().home().unwrap().epoch();
    work_until(trial, |it| home(it) == chain(it, ARCHIVE).office().epoch());
    trial.cluster.fill_unseen(Some(Rate::from_sat_per_vb(50_000)));
    work_until(trial, |it| home(it) < chain(it, ARCHIVE).office().epoch());
    let incoming = vault::testing::derived(&chain(&trial.cluster, ARCHIVE).office().signers);
    let rate = Some(Rate::from_sat_per_vb(60_000));
    let gift = Faucet::default().pay(trial.cluster.ledger(), &[incoming.output(Sats(330))], rate).unwrap();
    let txid = trial.cluster.broadcast(gift).unwrap();
    work_until(trial, |it| it.ledger().locate(&txid).is_some());
    let paid_at = trial.cluster.ledger().locate(&txid).unwrap().height;
    work_until(trial, |it| it.ledger().height() > paid_at + 3 * DEPTH);
    BasaltHeight(paid_at)
}

#[test]
fn a_late_handover_needs_no_block_that_the_server_has_pruned_and_its_copies_go_in_the_end() {
    let mut trial = old_network();
    trial.cluster.prune(DEVICE, Some(DEPTH));
    let paid_at = hold_up_a_handover(&mut trial);
    trial.cluster.prune_server(DEVICE, paid_at.plus(1));
    trial.cluster.crash(DEVICE);
    trial.cluster.start(DEVICE);

    trial.cluster.fill_unseen(None);

    let baton = |it: &Cluster, host| Some(it.replica(host)?.custody().basalt().buried_baton()?.1.holder);
    let held_by = baton(&trial.cluster, ARCHIVE);
    work_until(&mut trial, |it| baton(it, DEVICE) > held_by);
    let key = u64::from(paid_at.0).to_be_bytes();
    let has_copy = |it: &Cluster| chain(it, DEVICE).store().get("books/copies", &key).is_some();
    assert!(has_copy(&trial.cluster), "a reorg can still undo the handover");
    work_until(&mut trial, |it| !has_copy(it));
    trial.finish().unwrap();
}

#[test]
fn a_node_with_the_last_copy_of_the_old_blocks_says_so_until_another_has_them() {
    let mut trial = old_network();
    let is_last = |it: &Cluster| it.replica(ARCHIVE).unwrap().holds_the_last_copy();
    for host in trial.cluster.hosts().filter(|&it| it != ARCHIVE) {
        trial.cluster.prune(host, Some(1_000));
        join(&mut trial.cluster, host);
        run_until(&mut trial.cluster, |it| it.is_ready(host));
        assert!(host != DEVICE || !is_last(&trial.cluster));
    }
    run_until(&mut trial.cluster, is_last);

    trial.cluster.prune(DEVICE, None);

    work_until(&mut trial, |it| !is_last(it));
    assert_eq!(chain(&trial.cluster, DEVICE).first_height(), Height::ZERO);
}

#[test]
fn a_peer_that_prunes_is_no_second_copy_although_it_has_deleted_nothing_yet() {
    let mut trial = old_network();
    for host in trial.cluster.hosts().filter(|&it| it != ARCHIVE) {
        trial.cluster.prune(host, Some(1_000));
        run_until(&mut trial.cluster, |it| it.is_ready(host));
    }

    run_until(&mut trial.cluster, |it| it.replica(ARCHIVE).unwrap().holds_the_last_copy());

    assert_eq!(chain(&trial.cluster, DEVICE).first_height(), Height::ZERO);
}

#[test]
fn a_peer_that_is_stuck_below_the_newest_snapshot_is_no_second_copy() {
    let mut trial = old_network();
    let (stuck, is_last) =
        (follower(&trial.cluster), |it: &Cluster| it.replica(ARCHIVE).unwrap().holds_the_last_copy());
    trial.cluster.connect_to_all(stuck);
    for host in trial.cluster.hosts().filter(|it| ![ARCHIVE, stuck].contains(it)) {
        trial.cluster.prune(host, Some(1_000));
        run_until(&mut trial.cluster, |it| it.is_ready(host));
    }
    let left_at = chain(&trial.cluster, stuck).tip().height;
    trial.cluster.crash(stuck);
    let has_moved_on =
        |it: &Cluster| chain(it, ARCHIVE).commitments().any(|(_, it)| it.block.height > left_at);
    work_until(&mut trial, |it| has_moved_on(it) && is_last(it));

    trial.cluster.hold_back_batches(Some(stuck));
    trial.cluster.start(stuck);
    trial.work_for(seconds(20)).unwrap();

    assert!(chain(&trial.cluster, stuck).sealed().height <= left_at && is_last(&trial.cluster));
    trial.cluster.hold_back_batches(None);
    work_until(&mut trial, |it| !is_last(it));
}

#[test]
fn a_pruning_node_whose_server_loses_a_signed_block_keeps_its_books() {
    let mut trial = old_network();
    let host = follower(&trial.cluster);
    trial.cluster.prune(host, Some(DEPTH));
    let height = |it: &Cluster| it.replica(host).unwrap().custody().basalt().height();
    let others = Vec::from_iter(trial.cluster.hosts().filter(|&it| it != host));
    let lost_after = trial.cluster.ledger().height();
    others.iter().for_each(|&it| trial.cluster.hold_server_at(it, Some(lost_after)));
    run_until(&mut trial.cluster, |it| height(it) > Some(BasaltHeight(lost_after)));
    trial.cluster.hold_server_at(host, Some(lost_after));

    for _ in 0..300 {
        trial.work_for(Millis(100)).unwrap();
        assert!(height(&trial.cluster) > Some(BasaltHeight(lost_after)));
    }

    trial.cluster.hosts().for_each(|it| trial.cluster.hold_server_at(it, None));
    trial.finish().unwrap();
}

#[test]
fn a_device_whose_record_names_a_block_that_it_will_never_fetch_is_vouched_for_after_a_power_cut() {
    const RECORD: &str = "signer/record";
    let trial = busy(Trial::new(topology(), 0));
    let disk = MemoryStore::default();
    disk.put(RECORD, Vec::new(), trial.cluster.backup(DEVICE).get(RECORD, &[]));
    disk.sync().unwrap();
    let mut trial = age(trial);
    trial.work_for(seconds(20)).unwrap();
    let (cluster, quorum) = (&mut trial.cluster, hosts(0..3));

    cut_the_power(cluster);
    cluster.prune(DEVICE, Some(DEPTH));
    cluster.hold_back_batches(Some(DEVICE));
    cluster.swap_disk(DEVICE, &disk);
    start(cluster, quorum.clone());
    run_until(cluster, |it| it.joins(DEVICE) == 1);
    cluster.hold_back_batches(None);

    expect_another_seal(cluster, &quorum);
}
