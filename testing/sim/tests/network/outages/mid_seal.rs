//! The devices lose their quorum in the middle of a seal.

use primitives::Millis;
use replica::{Needs, Read};
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::lost_disks::quiet_network;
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
        let height = cluster.ledger().height() + 1;
        cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
        run_until(&mut cluster, |it| it.ledger().height() > height);
        cluster.run_for(seconds(2));
        assert!(tells_of_payments(&mut cluster, follower));

        let released = cluster.hosts().filter(|&it| (it == follower) == is_ahead);
        released.for_each(|host| cluster.hold_server_at(host, Some(height + 1)));
        cluster.run_for(seconds(2));
        assert!(!tells_of_payments(&mut cluster, follower));
    }
}

#[test]
fn a_node_that_loses_its_server_in_the_middle_of_a_seal_tells_of_no_payment() {
    let (mut cluster, _, follower) = lose_two_after_their_prevotes(false);
    cluster.hide_basalt(&[follower]);
    cluster.run_for(seconds(10));
    let of_larkspur = Read::of(Needs::LARKSPUR.despite_an_open_seal(), |_, _| ());
    assert_eq!(await_answer(&mut cluster, follower, of_larkspur), Ok(()));
    assert!(!tells_of_payments(&mut cluster, follower));
}

/// The others cannot tell this from the death of those two.
#[test]
fn no_node_answers_without_a_seal_that_only_the_silent_devices_have() {
    let (mut cluster, silent, follower) = lose_two_after_their_prevotes(true);
    assert!(chain(&cluster, silent).sealed().height > chain(&cluster, follower).sealed().height);
    assert!(!answers(&mut cluster, follower), "it denies a seal");
}
