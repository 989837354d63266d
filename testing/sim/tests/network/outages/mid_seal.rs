//! The devices lose their quorum in the middle of a seal.

use primitives::{BasaltHeight, Millis};
use replica::{Needs, Read, Unready};
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::lost_disks::quiet_network;
use crate::reads::{basalt_height, begin, hold_all_servers};
use crate::{answers, await_answer, await_first_precommits, chain, run_until, seconds};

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

/// Whether the host would tell of a saved withdrawal and its payment.
fn tells_of_payments(cluster: &mut Cluster, host: HostId) -> bool {
    await_answer(cluster, host, Read::of(Needs::BOTH_CHAINS.despite_an_open_seal(), |_, _| ())).is_ok()
}

#[test]
fn nodes_tell_of_saved_payments_although_the_quorum_has_died_in_the_middle_of_a_seal() {
    for do_they_listen in [false, true] {
        let (mut cluster, _, follower) = lose_two_after_their_prevotes(do_they_listen);
        assert!(tells_of_payments(&mut cluster, follower), "no node answers");
        assert!(!answers(&mut cluster, follower), "it would show a balance");
    }
}

/// Otherwise one node could call a payout buried, and another then deny it.
#[test]
fn in_the_middle_of_a_seal_a_node_tells_of_payments_only_at_the_devices_height_on_basalt() {
    for is_ahead in [false, true] {
        let (mut cluster, _, follower) = lose_two_after_their_prevotes(false);
        let height = hold_all_servers(&mut cluster);
        assert!(tells_of_payments(&mut cluster, follower));

        let released = cluster.hosts().filter(|&it| (it == follower) == is_ahead);
        released.for_each(|host| cluster.hold_server_at(host, Some(height + 1)));
        cluster.run_for(seconds(2));
        assert!(!tells_of_payments(&mut cluster, follower));
    }
}

#[test]
fn a_node_that_loses_its_server_during_such_a_call_tells_of_no_block_that_the_devices_lack() {
    let (mut cluster, _, follower) = lose_two_after_their_prevotes(false);
    let cluster = &mut cluster;
    let height = hold_all_servers(cluster);
    let [of_basalt, of_larkspur] = [Needs::BOTH_CHAINS, Needs::LARKSPUR]
        .map(|needs| begin(cluster, follower, Read::of(needs.despite_an_open_seal(), |_, _| ())));
    cluster.run_for(seconds(1));
    cluster.hold_server_at(follower, Some(height + 1));
    run_until(cluster, |it| basalt_height(it, follower) == Some(BasaltHeight(height + 1)));

    // Both answers are made now, and wait for a second roll call.
    let [of_basalt, of_larkspur] = [of_basalt, of_larkspur].map(|read| begin(cluster, follower, read));
    cluster.hide_basalt(&[follower]);

    assert_eq!(await_answer(cluster, follower, of_larkspur), Ok(()));
    assert_eq!(await_answer(cluster, follower, of_basalt), Err(Unready::NoWord));
}

/// The others cannot tell this from the death of those two.
#[test]
fn no_node_answers_without_a_seal_that_only_the_silent_devices_have() {
    let (mut cluster, silent, follower) = lose_two_after_their_prevotes(true);
    assert!(chain(&cluster, silent).sealed().height > chain(&cluster, follower).sealed().height);
    assert!(!answers(&mut cluster, follower), "it denies a seal");
}
