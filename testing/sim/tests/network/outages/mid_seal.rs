//! The devices lose their quorum in the middle of a seal.

use primitives::Millis;
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::lost_disks::quiet_network;
use crate::{answers, await_first_precommits, chain, seconds};

fn is_locked(cluster: &Cluster, host: HostId) -> bool {
    cluster.replica(host).is_some_and(|it| it.signers().lock().is_some())
}

/// The last that anyone hears of two of five devices is their prevotes. They have died, or else they still listen.
/// Returns one of them, and a follower.
fn lose_two_after_their_prevotes(do_they_listen: bool) -> (Cluster, HostId, HostId) {
    let mut cluster =
        quiet_network(Topology { federation: FederationSize::FIVE, ..Topology::default() }).cluster;
    let lost = await_first_precommits(&mut cluster, 2);
    cluster.cut_off(&lost, false);
    lost.iter().filter(|_| !do_they_listen).for_each(|&host| cluster.pause(host));
    cluster.run_for(Millis(20));
    assert!(cluster.devices().all(|host| lost.contains(&host) || is_locked(&cluster, host)));
    cluster.run_for(seconds(10));
    let follower = cluster.followers().next().unwrap();
    (cluster, lost[0], follower)
}

#[test]
#[should_panic(expected = "no node answers")]
fn nodes_answer_although_the_quorum_has_died_in_the_middle_of_a_seal() {
    let (mut cluster, _, follower) = lose_two_after_their_prevotes(false);
    assert!(answers(&mut cluster, follower), "no node answers");
}

/// The others cannot tell this from the story above.
#[test]
fn no_node_answers_without_a_seal_that_only_the_silent_devices_have() {
    let (mut cluster, silent, follower) = lose_two_after_their_prevotes(true);
    assert!(chain(&cluster, silent).sealed().height > chain(&cluster, follower).sealed().height);
    assert!(!answers(&mut cluster, follower), "it denies a seal");
}
