//! A node that has lost only Basalt goes on serving Larkspur, and nothing else.

use replica::{Needs, Read};
use sim::{Cluster, HostId, Topology};

use crate::loss::{Loss, for_each_loss};
use crate::{await_answer, busy_network, chain, seconds};

fn answers(cluster: &mut Cluster, host: HostId, needs: Needs) -> bool {
    await_answer(cluster, host, Read::of(needs, |_, _| ())).is_ok()
}

/// Whether a follower and a device without Basalt answer about Larkspur again, half a minute after `fault`.
fn answer_after(fault: impl Fn(&mut Cluster, HostId)) -> [bool; 2] {
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let hosts = [cluster.followers().next().unwrap(), cluster.devices().last().unwrap()];
    cluster.hide_basalt(&hosts);
    cluster.run_for(seconds(10));
    assert_eq!(hosts.map(|host| answers(cluster, host, Needs::LARKSPUR)), [true; 2]);

    hosts.into_iter().for_each(|host| fault(cluster, host));
    cluster.run_for(seconds(30));
    assert_eq!(hosts.map(|host| answers(cluster, host, Needs::BOTH_CHAINS)), [false; 2]);
    hosts.map(|host| answers(cluster, host, Needs::LARKSPUR))
}

#[test]
fn a_node_without_basalt_answers_about_larkspur_after_a_restart() {
    let restart = |cluster: &mut Cluster, host| {
        cluster.crash(host);
        cluster.start(host);
    };
    assert_eq!(answer_after(restart), [true; 2], "it refuses until Basalt is back");
}

#[test]
fn a_node_without_basalt_answers_about_larkspur_after_a_short_pause() {
    let pause = |cluster: &mut Cluster, host| {
        cluster.pause(host);
        cluster.run_for(seconds(3));
        cluster.resume(host);
    };
    assert_eq!(answer_after(pause), [true; 2], "it refuses until Basalt is back");
}

#[test]
fn nodes_answer_about_larkspur_after_the_devices_have_restarted_in_turn_without_basalt() {
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let follower = cluster.followers().next().unwrap();
    cluster.hide_basalt(&Vec::from_iter(cluster.hosts()));
    cluster.run_for(seconds(10));
    assert!(answers(cluster, follower, Needs::LARKSPUR));

    for device in Vec::from_iter(cluster.devices()) {
        cluster.crash(device);
        cluster.start(device);
        cluster.run_for(seconds(5));
    }
    cluster.run_for(seconds(30));

    assert!(answers(cluster, follower, Needs::LARKSPUR), "it refuses until Basalt is back");
}

/// No payout can show them the seals that they have lost, so their records must.
fn devices_with_old_disks_and_no_basalt_deny_no_seal(loss: Loss) {
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let backups = Vec::from_iter(cluster.hosts().map(|host| (host, cluster.backup(host))));
    cluster.run_for(seconds(10));
    let saved = chain(cluster, HostId(0)).sealed().height;
    assert!(answers(cluster, HostId(0), Needs::LARKSPUR));

    cluster.hide_basalt(&Vec::from_iter(cluster.hosts()));
    backups.iter().for_each(|(host, disk)| loss.strike(cluster, *host, disk));
    cluster.hosts().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(30));

    for host in cluster.hosts() {
        assert!(chain(cluster, host).sealed().height < saved);
        assert!(!answers(cluster, host, Needs::LARKSPUR), "{host} denies a seal");
    }
}
for_each_loss!(devices_with_old_disks_and_no_basalt_deny_no_seal);
