//! A node with an empty disk joins by snapshot, whatever its peers tell it, and is then like one that has replayed every block.

use adversary::Lie;
use chain::Chain;
use chain::testing::Kept;
use deposits::status::deposits::DepositState;
use join::Progress;
use primitives::{BasaltHeight, Height, Millis, Sats, Seq};
use rayon::prelude::*;
use sim::{Cluster, HostId, Operators, Topology, Trial};
use store::{MemoryStore, Store};

use crate::{busy, busy_network, chain, forwarding_network, run_until, seconds};

const DEVICE: HostId = HostId(0);
const WITNESS: HostId = HostId(1);

/// Under the newest rules.
pub(crate) fn topology() -> Topology {
    Topology { signs_blocks: true, ..Topology::default() }
}

/// Works until a buried payout vouches for the third snapshot or a later one.
pub(crate) fn age(mut trial: Trial) -> Trial {
    let is_old = |cluster: &Cluster| {
        let replica = cluster.replica(WITNESS).unwrap();
        let anchor = replica.custody().basalt().buried_baton().map(|(_, baton)| baton.relies_on.height);
        replica.chain().commitments().filter(|(carrier, _)| Some(carrier.height) <= anchor).count() >= 3
    };
    while !is_old(&trial.cluster) {
        assert!(trial.cluster.now() < seconds(200), "no snapshot has been committed to");
        trial.work_for(seconds(1)).unwrap();
    }
    trial
}

pub(crate) fn old_network() -> Trial {
    age(busy_network(topology()))
}

/// The same, once no handover that is still to be read makes the books look at Basalt's first blocks.
fn network_for_pruning() -> (Trial, BasaltHeight) {
    let mut trial = old_network();
    trial.work_for(seconds(30)).unwrap();
    (trial, BasaltHeight(6))
}

pub(crate) fn wipe(cluster: &mut Cluster, host: HostId) {
    cluster.swap_disk(host, &MemoryStore::default());
    cluster.start(host);
}

/// Wipes `host`, and keeps its replay from winning the race.
#[track_caller]
pub(crate) fn join(cluster: &mut Cluster, host: HostId) {
    let joins = cluster.joins(host);
    cluster.hold_back_batches(Some(host));
    wipe(cluster, host);
    run_until(cluster, |it| it.joins(host) > joins);
    cluster.hold_back_batches(None);
}

pub(crate) fn follower(cluster: &Cluster) -> HostId {
    cluster.followers().next().unwrap()
}

fn progress(cluster: &Cluster, host: HostId) -> Option<Progress> {
    cluster.replica(host)?.join_progress()
}

fn has_every_block(cluster: &Cluster, host: HostId) -> bool {
    cluster.is_ready(host) && chain(cluster, host).first_height() == Height::ZERO
}

/// Waits for the old blocks, and holds all that clients can ask about the past against a node that has seen it happen.
#[track_caller]
pub(crate) fn expect_whole_history(cluster: &mut Cluster, host: HostId) {
    run_until(cluster, |it| has_every_block(it, host));
    let (own, other) = (chain(cluster, host), chain(cluster, WITNESS));
    let sealed = own.sealed().min(other.sealed());
    let blocks = |chain: &Chain| Vec::from_iter(chain.blocks_from(Height(1)).take(sealed.height.0 as usize));
    let queue = |chain: &Chain| chain.withdrawals(Seq::ZERO, chain.recorded_at(sealed).unwrap().0 as usize);
    let seated = |chain: &Chain| {
        Vec::from_iter(
            chain.seatings_at(Height(1)..=sealed.height.minus(1)).into_iter().map(|it| it.statement),
        )
    };
    assert!(blocks(own) == blocks(other) && queue(own) == queue(other) && seated(own) == seated(other));
    assert!(!queue(own).is_empty() && !seated(own).is_empty());
    assert!(queue(own).iter().all(|it| own.is_saved(it.request)));
}

#[test]
fn a_wiped_device_joins_by_snapshot_and_the_network_then_needs_its_signatures() {
    let mut trial = age(forwarding_network(topology()));

    join(&mut trial.cluster, DEVICE);

    assert!(
        chain(&trial.cluster, DEVICE).first_height() >= Height(3 * trial.cluster.topology().epoch_blocks)
    );
    run_until(&mut trial.cluster, |it| it.is_ready(DEVICE));
    trial.cluster.crash(HostId(2));
    let committed = chain(&trial.cluster, DEVICE).commitments().count();
    trial.work_for(seconds(40)).unwrap();

    // A snapshot takes the signatures of all three devices that are left, so this one's state is the others'.
    assert!(chain(&trial.cluster, DEVICE).commitments().count() >= committed + 2);
    expect_whole_history(&mut trial.cluster, DEVICE);
    trial.finish().unwrap();
}

#[test]
fn a_node_joins_although_its_server_has_pruned_the_old_blocks() {
    let (mut trial, first_kept) = network_for_pruning();
    let host = follower(&trial.cluster);
    trial.cluster.prune_server(host, first_kept);
    wipe(&mut trial.cluster, host);

    run_until(&mut trial.cluster, |it| it.is_ready(host));

    assert_eq!(trial.cluster.joins(host), 1);
    trial.finish().unwrap();
}

#[test]
fn one_honest_peer_is_enough_whatever_the_others_say() {
    let mut trial = old_network();
    let (host, honest) = (follower(&trial.cluster), HostId(7));
    for lie in Lie::ALL {
        let cluster = &mut trial.cluster;
        cluster.hosts().filter(|&it| it != honest).for_each(|it| cluster.lie_to_joiners(it, Some(lie)));

        join(cluster, host);

        expect_whole_history(cluster, host);
        trial.work_for(seconds(2)).unwrap();
    }
    trial.finish().unwrap();
}

#[test]
fn liars_alone_give_a_node_no_state_and_delay_its_replay_for_seconds() {
    let mut trial = old_network();
    let host = follower(&trial.cluster);
    for lie in Lie::ALL.into_iter().filter(|&it| it != Lie::ShortWalk) {
        let cluster = &mut trial.cluster;
        cluster.hosts().for_each(|it| cluster.lie_to_joiners(it, Some(lie)));
        wipe(cluster, host);
        let began = cluster.now();

        run_until(cluster, |it| it.is_ready(host));

        assert!(cluster.joins(host) == 0 && cluster.now() < began + seconds(20), "{lie:?}");
    }
    trial.finish().unwrap();
}

#[test]
fn a_network_without_a_snapshot_costs_a_new_node_no_wait() {
    let time_to_replay = |may_join: bool| {
        let mut trial = busy(Trial::new(Topology { epoch_blocks: 10_000, ..topology() }, 0));
        let (host, began) = (follower(&trial.cluster), trial.cluster.now());
        trial.cluster.swap_disk(host, &MemoryStore::default());
        if !may_join {
            trial.cluster.forbid_joining(host);
        }
        trial.cluster.start(host);
        run_until(&mut trial.cluster, |it| it.is_ready(host));
        trial.cluster.now().since(began)
    };

    assert!(time_to_replay(true) <= time_to_replay(false) + Millis(500));
}

#[test]
fn a_replay_waits_no_longer_once_every_peer_has_failed() {
    let mut trial = old_network();
    let (host, cluster) = (follower(&trial.cluster), &mut trial.cluster);
    cluster.hosts().for_each(|it| cluster.lie_to_joiners(it, Some(Lie::NoChunks)));
    cluster.hold_back_batches(Some(host));
    wipe(cluster, host);
    run_until(cluster, |it| progress(it, host).is_some());
    cluster.hold_back_batches(None);
    let began = cluster.now();

    run_until(cluster, |it| it.is_ready(host));

    assert!(cluster.now() < began + seconds(3));
}

#[test]
fn a_network_goes_on_after_every_node_has_joined_by_snapshot() {
    let mut trial = age(forwarding_network(topology()));
    for host in trial.cluster.hosts() {
        join(&mut trial.cluster, host);
        run_until(&mut trial.cluster, |it| it.is_ready(host));
        trial.work_for(seconds(2)).unwrap();
    }
    let committed = chain(&trial.cluster, DEVICE).commitments().count();

    trial.work_for(seconds(40)).unwrap();

    assert!(chain(&trial.cluster, DEVICE).commitments().count() >= committed + 2);
    assert!(trial.cluster.hosts().all(|it| has_every_block(&trial.cluster, it)));
    trial.finish().unwrap();
}

#[test]
fn a_signer_whose_record_is_older_than_the_snapshot_joins() {
    const RECORD: &str = "signer/record";
    let mut trial = busy_network(topology());
    let hosts = [DEVICE, trial.cluster.producers().last().unwrap()];
    let records = hosts.map(|host| trial.cluster.backup(host).get(RECORD, &[]));
    assert!(records[0].is_some());
    trial.cluster.crash(DEVICE);
    let mut trial = age(trial);
    trial.work_for(seconds(20)).unwrap();

    for (host, record) in hosts.into_iter().zip(records) {
        let disk = MemoryStore::default();
        disk.put(RECORD, Vec::new(), record);
        disk.sync().unwrap();
        trial.cluster.hold_back_batches(Some(host));
        trial.cluster.swap_disk(host, &disk);
        trial.cluster.start(host);
        run_until(&mut trial.cluster, |it| it.joins(host) == 1);
        trial.cluster.hold_back_batches(None);
        expect_whole_history(&mut trial.cluster, host);
    }

    trial.cluster.crash(HostId(2));
    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn a_reorg_that_undoes_the_anchor_and_the_snapshots_books_in_the_middle_of_a_join_is_followed() {
    let mut trial = old_network();
    trial.cluster.hold_back_batches(Some(DEVICE));
    wipe(&mut trial.cluster, DEVICE);
    run_until(&mut trial.cluster, |it| matches!(progress(it, DEVICE), Some(Progress::Fetching { .. })));
    let Some(Progress::Fetching { snapshot, .. }) = progress(&trial.cluster, DEVICE) else { unreachable!() };
    let books = chain(&trial.cluster, WITNESS).commitment_at(snapshot).unwrap().basalt_height;

    trial.cluster.reorg_basalt(trial.cluster.ledger().height() - books.0 + 1);
    trial.operators = Some(Operators::default());

    run_until(&mut trial.cluster, |it| it.joins(DEVICE) == 1);
    assert_eq!(chain(&trial.cluster, DEVICE).first_height(), snapshot);
    trial.cluster.hold_back_batches(None);
    trial.work_for(seconds(40)).unwrap();
    expect_whole_history(&mut trial.cluster, DEVICE);
    trial.finish().unwrap();
}

#[test]
fn a_node_that_is_killed_at_every_stage_still_joins() {
    let mut trial = old_network();
    let (cluster, host) = (&mut trial.cluster, DEVICE);
    let stages: [fn(Progress) -> bool; 5] = [
        |it| matches!(it, Progress::Anchoring { walked, .. } if walked.0 > 0),
        |it| matches!(it, Progress::Fetching { bytes: 1.., .. }),
        |it| matches!(it, Progress::Fetching { bytes, total, .. } if bytes > total / 2),
        |it| matches!(it, Progress::Loading { .. }),
        |it| matches!(it, Progress::Backfilling { .. }),
    ];
    cluster.hold_back_batches(Some(host));
    wipe(cluster, host);

    for stage in stages {
        run_until(cluster, |it| progress(it, host).is_some_and(stage));
        cluster.crash(host);
        cluster.start(host);
    }

    cluster.hold_back_batches(None);
    expect_whole_history(cluster, host);
    assert_eq!(cluster.joins(host), 1);
    trial.finish().unwrap();
}

#[test]
fn a_node_whose_snapshot_is_dropped_in_the_middle_turns_to_a_newer_one() {
    let mut trial = old_network();
    let host = follower(&trial.cluster);
    trial.cluster.hold_back_batches(Some(host));
    wipe(&mut trial.cluster, host);
    run_until(&mut trial.cluster, |it| {
        matches!(progress(it, host), Some(Progress::Fetching { bytes: 1.., .. }))
    });
    let Some(Progress::Fetching { snapshot, .. }) = progress(&trial.cluster, host) else { unreachable!() };
    trial.cluster.pause(host);
    let is_kept = |it: &Cluster, peer| {
        custody::snapshots::kept(chain(it, peer).store()).iter().any(|it| it.block.height == snapshot)
    };
    while trial.cluster.hosts().any(|peer| peer != host && is_kept(&trial.cluster, peer)) {
        trial.work_for(seconds(2)).unwrap();
    }
    trial.work_for(seconds(1)).unwrap();

    trial.cluster.resume(host);
    run_until(&mut trial.cluster, |it| it.joins(host) == 1);

    assert!(chain(&trial.cluster, host).first_height() > snapshot);
    trial.cluster.hold_back_batches(None);
    trial.finish().unwrap();
}

#[test]
fn a_node_joins_although_no_payout_has_been_mined_for_eight_epochs() {
    let mut trial = old_network();
    trial.cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(50_000)));
    let committed = chain(&trial.cluster, WITNESS).commitments().count();
    while chain(&trial.cluster, WITNESS).commitments().count() < committed + 8 {
        assert!(trial.cluster.now() < seconds(600), "snapshots have stopped");
        trial.work_for(seconds(1)).unwrap();
    }
    let host = follower(&trial.cluster);

    join(&mut trial.cluster, host);

    run_until(&mut trial.cluster, |it| it.is_ready(host));
    assert!(custody::snapshots::kept(chain(&trial.cluster, WITNESS).store()).len() <= 6);
}

#[test]
fn a_node_that_has_joined_serves_the_next() {
    let (mut trial, first_kept) = network_for_pruning();
    let cluster = &mut trial.cluster;
    let [first, second] = Vec::from_iter(cluster.followers())[..] else { unreachable!() };
    cluster.prune_server(first, first_kept);
    wipe(cluster, first);
    run_until(cluster, |it| it.is_ready(first));
    trial.work_for(seconds(30)).unwrap();
    let cluster = &mut trial.cluster;
    cluster.hosts().filter(|&it| it != first).for_each(|it| cluster.lie_to_joiners(it, Some(Lie::Silence)));

    join(cluster, second);

    expect_whole_history(cluster, second);
}

#[test]
fn a_node_that_has_joined_finds_an_older_payment_that_waits_and_takes_no_forward_for_a_theft() {
    let mut trial = busy_network(topology());
    // No peer announces the first, which cannot pay for a forward.
    for max_fee in [Sats(1), Sats(50_000)] {
        trial.users.depositors.pay(&mut trial.cluster, WITNESS, 0, Sats(1_000_000), max_fee);
    }
    let mut trial = age(trial);
    trial.work_for(seconds(20)).unwrap();
    let host = follower(&trial.cluster);
    let payments = Vec::from_iter(trial.users.depositors.outpoints());

    join(&mut trial.cluster, host);
    run_until(&mut trial.cluster, |it| has_every_block(it, host));
    trial.watch_for(seconds(10)).unwrap();

    let replica = trial.cluster.replica(host).unwrap();
    let reader = replica.custody().deposits().reader(replica.chain()).unwrap();
    let states =
        Vec::from_iter(payments.iter().flat_map(|it| reader.of_transaction(it.txid)).map(|it| it.state));
    assert!(
        matches!(
            states[..],
            [
                DepositState::AwaitingForward { .. } | DepositState::NotForwarded { .. },
                DepositState::Saved { .. }
            ]
        ),
        "{states:?}"
    );
}

#[test]
fn a_node_with_an_old_disk_keeps_it() {
    let trial = busy_network(topology());
    let backup = trial.cluster.backup(DEVICE);
    let mut trial = age(trial);

    trial.cluster.swap_disk(DEVICE, &backup);
    trial.cluster.start(DEVICE);
    run_until(&mut trial.cluster, |it| it.is_ready(DEVICE));

    assert_eq!(trial.cluster.joins(DEVICE), 0);
}

#[test]
fn wiped_nodes_join_among_all_the_other_faults() {
    let joins = (0..6).into_par_iter().map(|seed| sim::join_by_snapshot(seed).unwrap());
    assert!(joins.sum::<u32>() >= 6);
}
