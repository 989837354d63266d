//! A node's own Basalt server can be behind, and yet answer as if it were at the tip.

use primitives::Millis;
use sim::{Cluster, HostId, Topology};
use store::MemoryStore;

use crate::loss::{Loss, for_each_loss, let_them_try};
use crate::{answers, busy_network, chain, run_until, seconds};

/// Whether the node takes its books to be current, so that it may answer from them and sign on them.
fn trusts_its_books(cluster: &mut Cluster, host: HostId) -> bool {
    cluster.is_ready(host)
        && cluster.call(host, |replica, now| replica.custody().basalt().is_followed(now)).unwrap()
}

#[test]
fn a_wiped_node_whose_basalt_server_is_still_syncing_gives_out_no_address_that_is_safe_to_forget() {
    let mut trial = busy_network(Topology::default());
    let (host, early) = (trial.cluster.followers().next().unwrap(), trial.cluster.ledger().height());
    while trial.checker.forgotten().count() < 2 {
        assert!(trial.cluster.now() < seconds(600), "no set became safe to forget");
        trial.watch_for(seconds(1)).unwrap();
    }

    // The machine has lost its disk, and its Basalt server has got only this far.
    trial.cluster.swap_disk(host, &MemoryStore::default());
    trial.cluster.hold_server_at(host, Some(early));
    trial.cluster.start(host);
    for _ in 0..600 {
        trial.cluster.run_for(Millis(50));
        let shown =
            trial.cluster.replica(host).unwrap().custody().addresses().home().map(vault::Vault::epoch);
        if let Some(shown) = shown.filter(|_| trusts_its_books(&mut trial.cluster, host)) {
            assert!(
                trial.checker.forgotten().all(|epoch| epoch != shown),
                "{host} is ready at Basalt height {early} of {}, and sends deposits to {shown}, which is safe to forget; {} is in office",
                trial.cluster.ledger().height(),
                chain(&trial.cluster, host).office().epoch(),
            );
        }
    }

    trial.cluster.hold_server_at(host, None);
    trial.finish().unwrap();
}

/// The host's server stops where it is. It must answer nothing from two blocks later on, and answer again when the server goes on.
fn expect_silence_while_stalled(cluster: &mut Cluster, host: HostId) {
    assert!(answers(cluster, host));
    let stalled_at = cluster.ledger().height();
    cluster.hold_server_at(host, Some(stalled_at));
    for blocks in 2..5 {
        run_until(cluster, |cluster| cluster.ledger().height() >= stalled_at + blocks);
        cluster.run_for(seconds(1));
        assert!(!answers(cluster, host), "{host} answers at {stalled_at} of {}", cluster.ledger().height());
    }

    cluster.hold_server_at(host, None);
    cluster.run_for(seconds(10));
    assert!(answers(cluster, host));
}

#[test]
fn a_node_whose_basalt_server_has_stalled_answers_nothing_be_it_a_device_or_not() {
    let mut trial = busy_network(Topology::default());
    for host in [trial.cluster.followers().next().unwrap(), HostId(0)] {
        expect_silence_while_stalled(&mut trial.cluster, host);
    }
    trial.finish().unwrap();
}

#[test]
fn a_node_whose_basalt_server_has_stalled_answers_nothing_in_an_emergency_with_an_old_seal() {
    let topology = Topology { emergency_delay_blocks: 20, epoch_blocks: 10_000, ..Topology::default() };
    let mut trial = busy_network(topology);
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| {
        cluster.devices().all(|host| cluster.replica(host).unwrap().signers().lock().is_none())
    });
    cluster.devices().skip(2).for_each(|host| cluster.crash(host));
    while cluster.ledger().height() < 30 {
        cluster.run_for(seconds(1));
    }

    let host = cluster.followers().next().unwrap();
    expect_silence_while_stalled(cluster, host);
}

/// Eight devices have survived, and the Basalt servers of the first `stalled` of them stop with that of a follower. The last device then
/// reads a block that settles a payout. Returns whether it answers, and whether the follower does afterwards.
fn answers_after_a_settlement(stalled: usize) -> [bool; 2] {
    let federation = sim::FederationSize::FIFTEEN;
    let topology =
        Topology { federation, emergency_delay_blocks: 20, epoch_blocks: 10_000, ..Topology::default() };
    let mut trial = busy_network(topology);
    let cluster = &mut trial.cluster;
    run_until(cluster, |cluster| {
        cluster.devices().all(|host| cluster.replica(host).unwrap().signers().lock().is_none())
    });
    cluster.devices().skip(8).for_each(|host| cluster.crash(host));
    let (ahead, behind) = (HostId(7), cluster.followers().next().unwrap());
    let has_unsettled_payout = |cluster: &Cluster| {
        let baton = cluster.replica(behind).unwrap().custody().basalt().baton();
        baton.is_some_and(|it| it.relies_on.height > chain(cluster, behind).sealed().height)
    };
    while !has_unsettled_payout(&trial.cluster) {
        assert!(trial.cluster.now() < seconds(600), "no emergency payout was mined");
        trial.work_for(Millis(100)).unwrap();
    }

    let cluster = &mut trial.cluster;
    let height = cluster.ledger().height();
    cluster.devices().take(stalled).chain([behind]).for_each(|it| cluster.hold_server_at(it, Some(height)));
    cluster.run_for(Millis(500));
    run_until(cluster, |it| chain(it, ahead).sealed().height > chain(it, behind).sealed().height);
    [ahead, behind].map(|host| answers(cluster, host))
}

#[test]
fn no_node_denies_a_settlement_that_another_has_reported_however_many_basalt_servers_lag() {
    assert_eq!(answers_after_a_settlement(0), [true, false]);
    for stalled in [5, 7] {
        assert_ne!(answers_after_a_settlement(stalled), [true, true], "with {stalled} devices behind");
    }
}

/// Basalt's blocks come 1.5 s apart on average, and hosts take up to 300 ms to fetch each. The servers of seven devices have stopped for good.
#[test]
fn a_minority_of_devices_that_lag_on_basalt_keeps_no_node_from_answering() {
    let mut trial =
        busy_network(Topology { federation: sim::FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let (stalled_at, asked) = (cluster.ledger().height(), [HostId(14), cluster.followers().next().unwrap()]);
    cluster.devices().take(7).for_each(|host| cluster.hold_server_at(host, Some(stalled_at)));
    cluster.slow_blocks(&Vec::from_iter(cluster.hosts().map(|host| Millis(u64::from(host.0) * 3 % 7 * 50))));

    let mut calls = 0;
    while cluster.ledger().height() < stalled_at + 20 {
        for host in asked {
            assert!(
                answers(cluster, host),
                "{host} gives no answer at {}, after {calls} calls",
                cluster.now()
            );
            cluster.run_for(Millis(50));
            calls += 1;
        }
    }
}

/// After the deadline, the Basalt servers of a follower and of the first `stalled` devices stop, and the last device then answers that more payments are
/// confirmed. If it `goes_back`, it next states their height to them, here because its machine is restored from a backup.
fn expect_no_confirmation_to_be_denied(
    federation: sim::FederationSize,
    stalled: usize,
    goes_back: Option<Loss>,
) {
    let topology =
        Topology { federation, emergency_delay_blocks: 8, epoch_blocks: 10_000, ..Topology::default() };
    let mut trial = busy_network(topology);
    while trial.cluster.ledger().height() <= 8 {
        trial.work_for(seconds(1)).unwrap();
    }
    trial.work_for(seconds(2)).unwrap();
    let cluster = &mut trial.cluster;
    let (ahead, behind) = (cluster.devices().last().unwrap(), cluster.followers().next().unwrap());
    // A poll that is already open still brings the next block, so only there do they all stop at one height.
    let (height, backup) = (cluster.ledger().height() + 1, cluster.backup(ahead));
    let lagging = Vec::from_iter(cluster.devices().take(stalled).chain([behind]));
    lagging.iter().for_each(|&host| cluster.hold_server_at(host, Some(height)));
    let read = |cluster: &Cluster, host| cluster.replica(host).unwrap().custody().basalt().height();
    run_until(cluster, |cluster| {
        lagging.iter().all(|&host| read(cluster, host).is_some_and(|it| it.0 == height))
    });
    cluster.run_for(Millis(500));
    let confirmed =
        |cluster: &Cluster, host| cluster.replica(host).unwrap().custody().payouts().buried_payments();
    run_until(cluster, |cluster| confirmed(cluster, ahead) > confirmed(cluster, behind));
    assert!(answers(cluster, ahead));

    if let Some(loss) = goes_back {
        loss.strike(cluster, ahead, &backup);
        cluster.hold_server_at(ahead, Some(height));
        cluster.start(ahead);
        let_them_try(cluster, &[ahead]);
    }
    for _ in 0..10 {
        assert!(!answers(cluster, behind), "a confirmed payment is called unconfirmed");
        cluster.run_for(seconds(1));
    }
}

#[test]
fn seven_lagging_devices_do_not_make_a_lagging_node_deny_a_confirmation() {
    expect_no_confirmation_to_be_denied(sim::FederationSize::FIFTEEN, 7, None);
}

fn seven_lagging_devices_and_one_that_takes_back_its_height_make_no_node_deny_a_confirmation(loss: Loss) {
    expect_no_confirmation_to_be_denied(sim::FederationSize::FIFTEEN, 7, Some(loss));
}
for_each_loss!(seven_lagging_devices_and_one_that_takes_back_its_height_make_no_node_deny_a_confirmation);

#[test]
fn two_lagging_devices_of_four_do_not_make_a_lagging_node_deny_a_confirmation() {
    expect_no_confirmation_to_be_denied(sim::FederationSize::FOUR, 2, None);
}

/// A server that says it is syncing counts as out of reach, and roll calls then ignore Basalt's height. What is final at the devices still counts.
#[test]
fn a_node_without_basalt_denies_no_settlement_although_seven_devices_lag() {
    let federation = sim::FederationSize::FIFTEEN;
    let topology =
        Topology { federation, emergency_delay_blocks: 20, epoch_blocks: 10_000, ..Topology::default() };
    let mut trial = busy_network(topology);
    let cluster = &mut trial.cluster;
    run_until(cluster, |it| it.devices().all(|host| it.replica(host).unwrap().signers().lock().is_none()));
    // A device gathers the words itself. Any other node gets only those that have satisfied a device.
    let (ahead, behind) = (HostId(0), HostId(14));
    let lagging = Vec::from_iter(cluster.devices().skip(8));
    cluster.cut_off(&lagging, true);
    run_until(cluster, |cluster| cluster.replica(behind).unwrap().is_emergency());
    let height = cluster.ledger().height();
    for &host in &lagging {
        cluster.hold_server_at(host, Some(height));
        cluster.drop_stale_blocks(host);
    }
    cluster.hide_basalt(&[behind]);
    while chain(&trial.cluster, ahead).settled_height().is_none() {
        assert!(trial.cluster.now() < seconds(600), "nothing was settled");
        trial.work_for(Millis(100)).unwrap();
    }

    let cluster = &mut trial.cluster;
    assert!(answers(cluster, ahead));
    // With no attestations, no seal can bring the node up to date.
    cluster.producers().for_each(|host| cluster.crash(host));
    cluster.heal();
    cluster.run_for(seconds(5));
    let ticket = cluster.call(behind, |replica, now| replica.call_roll(now)).unwrap();
    cluster.run_for(replica::ROLL_CALL_PATIENCE);
    assert!(chain(cluster, behind).sealed().height < chain(cluster, ahead).sealed().height);
    assert!(cluster.replica(behind).unwrap().confirmed() < ticket, "it would deny a settlement");
}
