//! A node that has lost only Basalt should go on serving Larkspur. Each test asserts that, and is expected to fail.

use replica::{Read, Scope};
use sim::{Cluster, HostId, Topology};

use crate::{await_answer, busy_network, seconds};

/// Whether a follower without Basalt answers about Larkspur again, half a minute after `fault`.
fn answers_after(fault: impl Fn(&mut Cluster, HostId)) -> bool {
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let host = cluster.followers().next().unwrap();
    let answers =
        |cluster: &mut Cluster| await_answer(cluster, host, Read::of(Scope::Larkspur, |_, _| ())).is_ok();
    cluster.hide_basalt(&[host]);
    cluster.run_for(seconds(10));
    assert!(answers(cluster));

    fault(cluster, host);
    cluster.run_for(seconds(30));
    answers(cluster)
}

#[test]
#[should_panic(expected = "it refuses until Basalt is back")]
fn a_node_without_basalt_answers_about_larkspur_after_a_restart() {
    let restart = |cluster: &mut Cluster, host| {
        cluster.crash(host);
        cluster.start(host);
    };
    assert!(answers_after(restart), "it refuses until Basalt is back");
}

#[test]
#[should_panic(expected = "it refuses until Basalt is back")]
fn a_node_without_basalt_answers_about_larkspur_after_a_short_pause() {
    let pause = |cluster: &mut Cluster, host| {
        cluster.pause(host);
        cluster.run_for(seconds(3));
        cluster.resume(host);
    };
    assert!(answers_after(pause), "it refuses until Basalt is back");
}
