//! Bad luck and bad timing while a device is replaced.

use chain::testing::{account, device};
use primitives::{Millis, Sats};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use sim::{Cluster, FederationSize, HostId, Rigging, Topology, Trial};
use store::MemoryStore;
use vault::AddressTerms;

use crate::loss::Loss;
use crate::replacing::{changes, observer, replace, work_until};
use crate::{busy_network, chain, run_until, seconds};

fn observed(cluster: &Cluster) -> &chain::Chain {
    chain(cluster, observer(cluster))
}

fn approve(trial: &mut Trial, seat: u8) {
    let before = changes(&trial.cluster);
    assert!(trial.cluster.approve_spare(seat, trial.cluster.hosts()));
    work_until(trial, |cluster| changes(cluster) > before);
}

fn paid(cluster: &Cluster) -> primitives::Seq {
    cluster.replica(observer(cluster)).unwrap().custody().basalt().baton().unwrap().paid
}

/// Pays a deposit address of `vault`, and returns whether it is credited within 40 Basalt blocks.
fn is_forwarded(trial: &mut Trial, vault: &vault::Vault, number: usize) -> bool {
    let (cluster, owner, max_fee) = (&mut trial.cluster, account(500 + number).key(), Sats(100_000));
    let watcher = observer(cluster);
    assert_eq!(
        cluster.call(watcher, |it, _| it.watch_deposit_address(vault, AddressTerms::plain(owner, max_fee))),
        Some(true)
    );
    let output = bitcoin::TxOut {
        value: bitcoin::Amount::from_sat(5_000_000),
        script_pubkey: vault.deposit_address(owner, max_fee).script_pubkey().into(),
    };
    let tx = basalt::faucet::Faucet::default().pay(cluster.ledger(), &[output], None).unwrap();
    cluster.broadcast(tx).unwrap();
    (0..60).any(|_| {
        cluster.run_for(seconds(1));
        observed(cluster).account(owner).balance > Sats::ZERO
    })
}

#[test]
fn devices_whose_keys_are_replaced_on_the_same_machines_still_coordinate() {
    let mut trial = Trial::new(Topology { spare_devices: 4, ..Topology::default() }, 0);
    for seat in 0..4 {
        [HostId(seat), HostId(4 + seat)].into_iter().for_each(|host| trial.cluster.crash(host));
        trial.cluster.give_key(HostId(seat), device(4 + usize::from(seat)));
        trial.cluster.start(HostId(seat));
    }
    trial.work_for(seconds(10)).unwrap();
    (0..4).for_each(|seat| replace(&mut trial, seat));
    trial.work_for(seconds(5)).unwrap();

    let before = paid(&trial.cluster);
    trial.work_for(seconds(30)).unwrap();
    assert!(paid(&trial.cluster) > before, "{before} are paid, of {} saved", trial.cluster.saved());
}

#[test]
fn a_new_device_forwards_a_late_deposit_that_needs_the_restarted_retired_one() {
    let mut trial = Trial::new(Topology { spare_devices: 1, epoch_blocks: 100, ..Topology::default() }, 0);
    trial.takes_deposits = false;
    trial.work_for(seconds(10)).unwrap();
    trial.cluster.crash(HostId(1));
    replace(&mut trial, 0);
    trial.finish().unwrap();
    let old = trial.checker.offices().rfind(|it| it.signers().devices().contains(&device(0).key()));
    let old = old.unwrap().clone();

    Loss::Machine.strike(&mut trial.cluster, HostId(0), &MemoryStore::default());
    trial.cluster.start(HostId(0));
    for host in trial.cluster.hosts() {
        trial
            .cluster
            .call(host, |it, _| it.operator().refuse_coordinators(vec![device(2).key(), device(3).key()]));
    }
    assert!(is_forwarded(&mut trial, &old, 0));
    let new = trial.checker.offices().next_back().unwrap().clone();
    assert!(is_forwarded(&mut trial, &new, 1));
}

#[test]
fn an_emergency_right_after_the_seating_pays_everyone_with_or_without_the_retired_device() {
    // The first leaves a quorum in office and none at the baton. In the second, the baton's last four include the retired one.
    for dying in [&[0_u8, 1, 2][..], &[1, 2, 3]] {
        let federation = FederationSize::SEVEN;
        let topology =
            Topology { federation, spare_devices: 1, emergency_delay_blocks: 25, ..Topology::default() };
        let mut trial = busy_network(topology);
        approve(&mut trial, 0);
        run_until(&mut trial.cluster, |cluster| chain(cluster, HostId(6)).incoming_device().is_none());
        dying.iter().for_each(|&host| trial.cluster.crash(HostId(host)));
        // Without seals a credit is final only with a later payout, and the calm has no withdrawals.
        trial.takes_deposits = false;
        trial.work_for(seconds(20)).unwrap();
        let summary = trial.finish().unwrap();
        assert!(summary.emergency_payouts > 0 && summary.new_devices == 1, "{summary:?}");
    }
}

/// One fault, within some milliseconds of the seal that seats the new device. If machines are lost, it is always such a loss.
fn boundary(seed: u64, loss: Loss) -> Result<(), String> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let smallest = if loss == Loss::Machine { FederationSize::FIVE } else { FederationSize::FOUR };
    let federation = if rng.random() { smallest } else { FederationSize::SEVEN };
    let emergency_delay_blocks = if rng.random() { 14 } else { 4_032 };
    let topology = Topology { federation, spare_devices: 2, emergency_delay_blocks, ..Topology::default() };
    let mut trial = Trial::new(topology, seed);
    trial.replays = rng.random();
    trial.work_for(seconds(5)).unwrap();
    let hosts = Vec::from_iter(trial.cluster.hosts());
    let backups = Vec::from_iter(hosts.iter().map(|&host| trial.cluster.backup(host)));
    let (seat, new) = (rng.random_range(0..4), device(federation.devices).key());
    approve(&mut trial, seat);
    work_until(&mut trial, |cluster| observed(cluster).voters().devices().contains(&new));
    let at_the_lock: bool = rng.random();
    let limit = trial.cluster.now() + seconds(100);
    while trial.cluster.now() < limit
        && !trial.cluster.devices().filter_map(|it| trial.cluster.replica(it)).any(|it| {
            let seats =
                |block| it.chain().newest_election(block).is_some_and(|set| set.seat_of(&new).is_some());
            it.chain().federation().index_of(&new).is_some()
                || (at_the_lock && it.signers().lock().is_some_and(seats))
        })
    {
        trial.cluster.run_for(Millis(1));
    }
    trial.cluster.run_for(Millis([0, 0, 2, 5, 30, 1_500][rng.random_range(0..6)]));

    let (kind, count) = (rng.random_range(0..7), rng.random_range(1..hosts.len()));
    let kind = if loss == Loss::Machine { 5 } else { kind };
    let some = hosts.iter().copied().choose_multiple(&mut rng, count);
    let cluster = &mut trial.cluster;
    match kind {
        0 => some.iter().for_each(|&host| cluster.crash(host)),
        1 => cluster.cut_off(&some, true),
        2 => cluster.cut_off(&some, false),
        3 => some.iter().for_each(|&host| cluster.pause(host)),
        4 => hosts.iter().for_each(|&host| cluster.crash(host)),
        5 => {
            let host = [HostId(seat), HostId(federation.devices as u8), some[0]][rng.random_range(0..3)];
            let empty = MemoryStore::shared();
            loss.strike(cluster, host, if rng.random() { &backups[usize::from(host.0)] } else { &empty });
            cluster.start(host);
        }
        _ => {
            cluster.run_for(Millis(rng.random_range(0..6_000)));
            cluster.reorg_basalt(rng.random_range(1..=5));
            cluster.crash(HostId(seat));
        }
    }
    if kind == 4 {
        some.iter().for_each(|&host| cluster.start(host));
    }
    cluster.approve_spare((seat + 1) % 4, hosts.clone());
    let fail = |violation| format!("seed {seed}, fault {kind}: {violation}");
    trial.work_for(seconds(rng.random_range(1..45))).map_err(fail)?;
    trial.cluster.heal();
    for &host in &hosts {
        trial.cluster.resume(host);
        trial.cluster.start(host);
    }
    trial.work_for(seconds(15)).map_err(fail)?;
    assert!(trial.finish().map_err(fail)?.new_devices > 0, "seed {seed} seated nobody");
    Ok(())
}

fn play_boundaries(seeds: u64, loss: Loss) {
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(|seed| boundary(seed, loss).err()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "it takes minutes"]
fn faults_at_the_seal_that_seats_a_device_cost_only_time() {
    play_boundaries(240, Loss::Disk);
}

#[test]
#[ignore = "it takes minutes"]
fn so_does_a_machine_that_is_lost_at_that_seal() {
    play_boundaries(48, Loss::Machine);
}

#[test]
fn the_decoy_still_misleads_after_a_change_of_office() {
    let mut rigging = Rigging::new(FederationSize::FOUR, 3, 100, 19, 0);
    let pool = HostId(rigging.accomplice.0 + 1);
    let mut misled = std::collections::BTreeMap::<_, (u32, u32)>::new();
    for _ in 0..1_500 {
        rigging.trial.cluster.run_for(Millis(100));
        let cluster = &rigging.trial.cluster;
        let count = misled.entry(chain(cluster, pool).office().epoch()).or_default();
        count.0 += u32::from(cluster.sync_state(pool).is_some_and(replica::SyncState::is_catching_up));
        count.1 += 1;
    }
    assert!(misled.len() > 1 && misled.values().all(|&(misled, all)| all < 200 || misled * 4 > all));
}
