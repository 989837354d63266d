//! Signers commit to a snapshot in each epoch, and a node that starts from one does all that the others do.

use std::sync::{Arc, Mutex};

use chain::{Amended, Amendment, Chain, Lookup, OpenError, RequestError, Rules};
use custody::snapshots;
use primitives::{Height, Sats};
use sim::{Cluster, HostId, Operators, Topology, Trial, Violation};
use snapshot::{Commitment, SnapshotError};
use store::{MemoryStore, SharedStore, Store};

use crate::amending::{approve, paid};
use crate::{busy_network, chain, forwarding_network, seconds};

fn topology() -> Topology {
    Topology { signs_blocks: true, ..Topology::default() }
}

fn network() -> Trial {
    let mut trial = forwarding_network(topology());
    trial.use_references(0);
    trial
}

/// No reorg halts it, since it has no credit to undo.
fn network_without_deposits() -> Trial {
    let mut trial = Trial::new(topology(), 0);
    trial.takes_deposits = false;
    trial
}

/// It has replayed everything, and no test touches it.
fn archive(cluster: &Cluster) -> HostId {
    cluster.followers().last().unwrap()
}

fn newest(cluster: &Cluster) -> Option<Commitment> {
    chain(cluster, archive(cluster)).commitments().next().map(|(_, commitment)| commitment)
}

#[track_caller]
pub(crate) fn work_until(trial: &mut Trial, done: impl Fn(&Cluster) -> bool) {
    let limit = trial.cluster.now() + seconds(120);
    while !done(&trial.cluster) {
        assert!(trial.cluster.now() < limit, "it never happened");
        trial.work_for(primitives::Millis(100)).unwrap();
    }
}

/// Works until a sealed block commits to a snapshot above `height`.
#[track_caller]
pub(crate) fn await_snapshot(trial: &mut Trial, height: Height) -> Commitment {
    work_until(trial, |cluster| newest(cluster).is_some_and(|it| it.block.height > height));
    newest(&trial.cluster).unwrap()
}

pub(crate) fn await_next_snapshot(trial: &mut Trial) -> Commitment {
    await_snapshot(trial, chain(&trial.cluster, archive(&trial.cluster)).tip().height)
}

/// A disk with nothing but the archive's copy of that snapshot.
fn loaded(cluster: &Cluster, commitment: &Commitment) -> Arc<MemoryStore> {
    let (source, disk) = (chain(cluster, archive(cluster)).store(), MemoryStore::shared());
    let manifest = snapshots::manifest(source, commitment.root).unwrap();
    for chunk in manifest.chunks() {
        disk.shelf().put(chunk.digest, &snapshots::chunk(source, chunk.digest).unwrap()).unwrap();
    }
    snapshots::load(cluster.genesis(), &(disk.clone() as SharedStore), commitment, &manifest, None).unwrap();
    disk
}

/// Gives `host` that disk, and works until it takes part again.
fn start_from(trial: &mut Trial, host: HostId, commitment: &Commitment) {
    let disk = loaded(&trial.cluster, commitment);
    trial.cluster.swap_disk(host, &disk);
    trial.cluster.start(host);
    trial.cluster.call(host, |replica, _| replica.fetch_no_old_blocks());
    work_until(trial, |it| it.is_ready(host) && !it.replica(host).unwrap().signers().is_cold());
    assert!(matches!(chain(&trial.cluster, host).block_at(commitment.block.height), Lookup::NotKept));
}

fn start_all_signers_from(trial: &mut Trial, commitment: &Commitment) {
    for host in Vec::from_iter(trial.cluster.devices().chain(trial.cluster.producers())) {
        start_from(trial, host, commitment);
    }
}

#[track_caller]
pub(crate) fn assert_all_made(cluster: &Cluster, commitment: &Commitment) {
    for host in cluster.hosts() {
        assert!(snapshots::kept(chain(cluster, host).store()).contains(commitment), "{host}");
        assert_eq!(snapshots::disputed(chain(cluster, host)), None);
    }
}

#[test]
fn every_epoch_gets_a_snapshot_and_a_node_keeps_only_the_last_few() {
    let mut trial = network();
    let last = await_snapshot(&mut trial, Height(7 * 40));
    assert_all_made(&trial.cluster, &last);

    let chain = chain(&trial.cluster, archive(&trial.cluster));
    let heights = Vec::from_iter(chain.commitments().map(|(_, it)| it.block.height.0));
    assert_eq!(heights, Vec::from_iter((1..=8).rev().map(|epoch| epoch * 40)));
    let (store, kept) = (chain.store(), snapshots::kept(chain.store()));
    assert!((2..=6).contains(&kept.len()));
    let manifests = Vec::from_iter(kept.iter().map(|it| snapshots::manifest(store, it.root).unwrap()));
    let chunks = manifests.iter().flat_map(|it| it.chunks()).map(|chunk| chunk.digest);
    let needed = std::collections::BTreeSet::from_iter(chunks.chain(kept.iter().map(|it| it.root)));
    assert_eq!(store.shelf().names(), Vec::from_iter(needed));
}

#[test]
fn a_snapshot_keeps_its_chunks_while_its_manifest_cannot_be_read() {
    let mut trial = network();
    let kept = await_snapshot(&mut trial, Height(2 * 40));
    let shelf = chain(&trial.cluster, archive(&trial.cluster)).store().shelf();
    let names = shelf.names();
    shelf.put(kept.root, b"what a failing disk returns").unwrap();
    let manifest = snapshots::manifest(chain(&trial.cluster, HostId(0)).store(), kept.root).unwrap();

    await_next_snapshot(&mut trial);

    assert!(snapshots::kept(chain(&trial.cluster, archive(&trial.cluster)).store()).contains(&kept));
    let own = manifest.chunks().map(|it| it.digest).filter(|it| names.contains(it));
    assert_eq!(Vec::from_iter(own.filter(|&it| shelf.get(it).is_none())), []);
}

#[test]
fn signers_that_all_start_from_a_snapshot_pay_forward_credit_elect_and_make_the_same_next_one() {
    let mut trial = network();
    let first = await_snapshot(&mut trial, Height(2 * 40));
    start_all_signers_from(&mut trial, &first);

    let second = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &second);
    start_all_signers_from(&mut trial, &second);
    trial.cluster.reorg_basalt(3);
    let third = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &third);

    let summary = trial.finish().unwrap();
    assert!(summary.forwarded > 0 && summary.named > 0 && summary.recycles > 3, "{summary:?}");
}

#[test]
fn a_loaded_node_refuses_every_old_reference_and_takes_no_old_seal_for_a_rival() {
    let mut trial = network();
    let commitment = await_snapshot(&mut trial, Height(4 * 40));
    let replayed = chain(&trial.cluster, archive(&trial.cluster));
    let mut loaded = Chain::open(replayed.genesis().clone(), loaded(&trial.cluster, &commitment)).unwrap();

    let old = replayed.blocks_from(Height(1)).take_while(|it| it.header.height <= commitment.block.height);
    let named = Vec::from_iter(old.flat_map(|it| it.body.requests).filter(|it| it.nonce().is_none()));
    assert!(named.len() > 10);
    for request in &named {
        assert_eq!(loaded.ruled_out(request), Some(RequestError::ReferenceUsed));
    }

    assert!(matches!(loaded.header_at(Height(40)), Lookup::NotKept));
    for number in 1..replayed.office_of(loaded.office().epoch()).unwrap().seal.0 + 1 {
        replayed.seal(primitives::SealNumber(number)).into_iter().for_each(|seal| _ = loaded.add_seal(seal));
    }
    assert_eq!((loaded.conflict(), loaded.sealed()), (None, commitment.block));
    assert!(
        loaded.seals_for_audit().into_iter().all(|(office, number)| loaded.seal_of(office, number).is_some())
    );
}

#[test]
fn a_load_that_is_cut_short_at_any_chunk_opens_no_chain_and_can_be_finished() {
    let mut trial = network();
    let commitment = await_snapshot(&mut trial, Height(40));
    let (genesis, whole) = (trial.cluster.genesis(), loaded(&trial.cluster, &commitment));
    let manifest = snapshots::manifest(&*whole, commitment.root).unwrap();
    let load = |disk: &Arc<MemoryStore>| {
        snapshots::load(genesis, &(disk.clone() as SharedStore), &commitment, &manifest, None)
    };
    let copy = |disk: &MemoryStore, name| disk.shelf().put(name, &whole.shelf().get(name).unwrap()).unwrap();

    for missing in manifest.chunks().map(|chunk| chunk.digest) {
        let disk = MemoryStore::shared();
        whole.shelf().names().into_iter().filter(|&name| name != missing).for_each(|name| copy(&disk, name));
        assert_eq!(load(&disk), Err(SnapshotError::MissingChunk(missing)));
        disk.sync().unwrap();
        let disk = disk.after_crash();
        assert_eq!(Chain::open(genesis.clone(), disk.clone()).err(), Some(OpenError::HalfLoaded));

        copy(&disk, missing);
        assert_eq!((load(&disk), load(&disk)), (Ok(()), Ok(())));
        assert!(disk.after_crash().rows() == whole.rows());
    }
    let in_use = trial.cluster.backup(archive(&trial.cluster));
    assert!(matches!(load(&in_use), Err(SnapshotError::Unusable(_))));
}

#[test]
fn upgraded_and_loaded_nodes_make_the_same_snapshots_across_amendments() {
    let mut trial = busy_network(Topology::default());
    trial.takes_address_deposits = true;
    trial.work_for(seconds(20)).unwrap();
    assert_eq!(newest(&trial.cluster), None);
    assert_eq!(snapshots::kept(chain(&trial.cluster, archive(&trial.cluster)).store()), []);
    // Release 0.3.0 wrote neither of these tables.
    for host in Vec::from_iter(trial.cluster.producers()) {
        trial.cluster.call(host, |replica, _| {
            for table in ["chain/watches", "books/coinbases"] {
                store::rewrite_table(replica.chain().store(), table, |_, _| None);
            }
            replica.sync().unwrap();
        });
        trial.cluster.upgrade(host);
    }
    let change = Amended::Rules(Rules::NEWEST.version());
    let amendment = Amendment { number: 1, last_height: Height::MAX, devices: 3, weight_percent: 50, change };
    let signers = Vec::from_iter(trial.cluster.devices().chain(trial.cluster.producers()));
    work_until(&mut trial, |cluster| cluster.hosts().all(|host| cluster.is_ready(host)));
    approve(&mut trial.cluster, amendment, signers.clone());
    let first = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &first);

    start_from(&mut trial, HostId(0), &first);
    let chain::Params { fee_cap, daily_fee_limit, .. } = trial.cluster.genesis().params;
    let change = Amended::Fees(chain::FeeSettings { fee_cap, daily_fee_limit, reserve_target: Sats(1_000) });
    approve(&mut trial.cluster, Amendment { number: 2, change, ..amendment }, signers);
    work_until(&mut trial, |it| chain(it, HostId(0)).params_at(Height::MAX).reserve_target == Sats(1_000));
    let later = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &later);
    trial.finish().unwrap();
}

/// A network of the first rules that has taken deposits, and then the newest rules.
fn amended_network() -> Trial {
    let mut trial = forwarding_network(Topology::default());
    trial.work_for(seconds(10)).unwrap();
    let change = Amended::Rules(Rules::NEWEST.version());
    let amendment = Amendment { number: 1, last_height: Height::MAX, devices: 3, weight_percent: 50, change };
    let signers = Vec::from_iter(trial.cluster.devices().chain(trial.cluster.producers()));
    approve(&mut trial.cluster, amendment, signers);
    trial
}

#[test]
fn a_node_that_has_joined_says_for_good_that_it_cannot_list_an_older_sets_deposits() {
    let (mut trial, host) = (crate::joining::age(amended_network()), HostId(0));
    crate::joining::join(&mut trial.cluster, host);

    let mut credits =
        chain(&trial.cluster, archive(&trial.cluster)).blocks_from(Height(1)).flat_map(|it| it.body.credits);
    let account = credits.find(|it| it.payment.is_none()).unwrap().account;
    drop(credits);
    work_until(&mut trial, |cluster| {
        let replica = cluster.replica(host).unwrap();
        let reader = replica.custody().deposits().reader(replica.chain()).unwrap();
        let doubts = [reader.check_account(account), reader.check_feed(account, Height::ZERO)];
        replica.chain().first_height() == Height::ZERO
            && doubts.iter().all(|it| it.is_err_and(|it| it.is_for_good))
    });
    trial.finish().unwrap();
}

#[test]
fn an_upgraded_node_that_prunes_keeps_the_watches_that_lie_only_in_its_blocks() {
    let (mut trial, host) = (amended_network(), HostId(0));
    trial.cluster.call(host, |replica, _| {
        store::rewrite_table(replica.chain().store(), "chain/watches", |_, _| None);
        replica.sync().unwrap();
    });
    trial.cluster.prune(host, Some(6));
    await_snapshot(&mut trial, Height(10 * 40));

    let last = await_next_snapshot(&mut trial);

    assert_all_made(&trial.cluster, &last);
    trial.finish().unwrap();
}

type Task = Box<dyn FnOnce() + Send>;

/// From now on the first so many `devices` leave their work on a snapshot here.
fn hold_snapshots(trial: &mut Trial, devices: usize) -> Arc<Mutex<Vec<Task>>> {
    let held = Arc::new(Mutex::new(Vec::new()));
    for host in trial.cluster.devices().take(devices) {
        let held = held.clone();
        let spawn = Box::new(move |task| held.lock().unwrap().push(task));
        trial.cluster.call(host, |replica, _| replica.lend_thread_for_snapshots(spawn));
    }
    held
}

#[test]
fn nothing_waits_for_a_snapshot_and_a_late_one_is_still_committed_to() {
    let mut trial = network();
    let first = await_next_snapshot(&mut trial);
    let held = hold_snapshots(&mut trial, 2);
    work_until(&mut trial, |_| held.lock().unwrap().len() == 2);
    let (before, next) = (paid(&trial.cluster), first.block.height.plus(40));
    work_until(&mut trial, |it| chain(it, archive(it)).sealed().height > next.plus(30) && paid(it) > before);
    assert_eq!(newest(&trial.cluster), Some(first));

    held.lock().unwrap().drain(..).for_each(|task| task());

    let late = await_snapshot(&mut trial, first.block.height);
    assert_eq!(late.block.height, next);
    assert_all_made(&trial.cluster, &late);
}

#[test]
fn a_node_whose_state_has_strayed_raises_its_alarm_and_goes_on() {
    let mut trial = network();
    let stray = trial.cluster.devices().next().unwrap();
    trial.cluster.call(stray, |replica, _| {
        let row = [[7; 32].as_slice(), &[1; 16]].concat();
        replica.chain().store().put("chain/accounts", vec![7; 32], Some(row));
    });
    let signed = await_next_snapshot(&mut trial);

    assert_eq!(snapshots::disputed(chain(&trial.cluster, stray)), Some(signed));
    assert_eq!(snapshots::disputed(chain(&trial.cluster, archive(&trial.cluster))), None);
    // Every seal and every payout now needs it.
    let (other, before) = (trial.cluster.devices().last().unwrap(), paid(&trial.cluster));
    trial.cluster.crash(other);
    work_until(&mut trial, |cluster| paid(cluster) > before.plus(20));
    trial.cluster.start(other);
    assert!(matches!(trial.finish(), Err(Violation::SplitSnapshot(..))));
}

/// Replaces Basalt's blocks from `height` on, and so the payouts in them.
fn reorganize_from(trial: &mut Trial, height: u32) {
    trial.cluster.reorg_basalt(trial.cluster.ledger().height() - height + 1);
    trial.cluster.clear_mempool();
}

#[test]
fn loaded_signers_pay_again_after_a_reorg_below_their_snapshot() {
    let mut trial = network_without_deposits();
    let commitment = await_snapshot(&mut trial, Height(2 * 40));
    start_all_signers_from(&mut trial, &commitment);

    reorganize_from(&mut trial, commitment.basalt_height.0 - 2);

    let later = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &later);
    trial.finish().unwrap();
}

#[test]
fn a_loaded_signer_pays_nothing_in_place_of_the_withdrawals_that_it_lacks() {
    let mut trial = network_without_deposits();
    let commitment = await_snapshot(&mut trial, Height(3 * 40));
    let host = trial.cluster.devices().next().unwrap();
    start_from(&mut trial, host, &commitment);
    let first = trial.cluster.genesis().basalt.height.0;

    reorganize_from(&mut trial, first + 2);

    work_until(&mut trial, |it| {
        it.replica(host).unwrap().custody().basalt().baton().is_some_and(|it| it.paid.0 < 20)
    });
    let unpaid = trial.cluster.replica(host).unwrap().custody().basalt().baton().unwrap().paid;
    assert_eq!(chain(&trial.cluster, host).withdrawals(unpaid, 100), []);
    trial.finish().unwrap();
}

#[test]
fn loaded_nodes_recover_from_undone_credits_and_hand_the_advances_on_in_the_next_snapshot() {
    let mut trial = network();
    let first = await_snapshot(&mut trial, Height(2 * 40));
    let hosts = Vec::from_iter(trial.cluster.devices().take(3).chain(trial.cluster.producers().skip(1)));
    hosts.iter().for_each(|&host| start_from(&mut trial, host, &first));

    trial.cluster.reorg_basalt(trial.cluster.ledger().height() - first.basalt_height.0 + 4);
    assert!(!trial.users.double_spend(&mut trial.cluster, 2).is_empty());
    trial.operators = Some(Operators::default());
    work_until(&mut trial, |cluster| chain(cluster, archive(cluster)).has_undone_any_credit());
    let second = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &second);

    start_from(&mut trial, hosts[0], &second);
    let undone = |host| Vec::from_iter(chain(&trial.cluster, host).all_undone_credits());
    assert_eq!(undone(hosts[0]), undone(archive(&trial.cluster)));
    let third = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &third);
    trial.finish().unwrap();
}

#[test]
fn a_crash_while_every_device_makes_a_snapshot_costs_only_that_one() {
    let mut trial = network();
    let first = await_next_snapshot(&mut trial);
    let (devices, begun) = (Vec::from_iter(trial.cluster.devices()), hold_snapshots(&mut trial, 4));
    work_until(&mut trial, |_| begun.lock().unwrap().len() == 4);
    for &host in &devices {
        trial.cluster.call(host, |replica, _| replica.sync().unwrap());
        trial.cluster.crash(host);
        trial.cluster.start(host);
    }

    let next = await_snapshot(&mut trial, first.block.height);
    assert_eq!(next.block.height, first.block.height.plus(2 * 40));
    assert_all_made(&trial.cluster, &next);
    trial.finish().unwrap();
}
