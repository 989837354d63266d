//! Splits and outages cost time, and stop only what they must.

mod mid_seal;
mod pausing;

use chain::{BURIED_DEPTH, RequestStatus, SAVED_DEPTH};
use primitives::{Epoch, Sats};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::{busy_network, chain, forwarding_network, run_until, run_while, seconds};

#[test]
fn only_one_side_of_a_split_saves_and_the_others_request_is_recorded_afterwards_unasked() {
    let mut trial = busy_network(Topology { epoch_blocks: 1_000, ..Topology::default() });
    trial.finish().unwrap();
    let (major, minor) = (HostId(4), HostId(7));
    let side: Vec<_> = trial.cluster.followers().chain([minor]).collect();
    trial.cluster.cut_off(&side, true);
    trial.cluster.run_for(seconds(1));

    let mut withdraw =
        |at, from| trial.users.withdraw(&mut trial.cluster, at, from, Sats(50_000)).unwrap().id();
    let (ours, theirs) = (withdraw(major, 0), withdraw(minor, 1));
    let status = |cluster: &Cluster, host, id| match chain(cluster, host).request_status(id) {
        Some(RequestStatus::Recorded { depth, sealed, .. }) => (depth, sealed),
        _ => (0, false),
    };
    while status(&trial.cluster, minor, theirs).0 <= SAVED_DEPTH {
        trial.cluster.run_for(seconds(1));
        assert!(trial.cluster.now() < seconds(300), "the smaller side stopped growing");
    }
    assert!(status(&trial.cluster, major, ours).1);
    assert!(!status(&trial.cluster, minor, theirs).1);

    // Its own side must not mine it again, or nothing would show that it was passed on.
    trial.cluster.steer(minor, Some(chain::Hashrate::ZERO), None);
    trial.cluster.heal();
    run_until(&mut trial.cluster, |cluster| status(cluster, major, theirs).1);
    trial.finish().unwrap();
}

#[test]
fn larkspur_goes_on_answering_and_sealing_while_basalt_is_down() {
    let mut trial = busy_network(Topology::default());
    let hosts: Vec<_> = trial.cluster.hosts().collect();
    trial.cluster.hide_basalt(&hosts);
    let request = trial.users.withdraw(&mut trial.cluster, hosts[0], 0, Sats(50_000)).unwrap();

    run_while(&mut trial.cluster, seconds(15), |cluster| hosts.iter().all(|&host| cluster.is_ready(host)));
    trial.checker.ask(&mut trial.cluster, hosts[0]).unwrap();
    assert!(trial.checker.is_saved(request.id()));

    trial.cluster.hide_basalt(&[]);
    trial.finish().unwrap();
}

#[test]
fn eight_of_fifteen_devices_restart_by_themselves_and_pay_after_the_deadline() {
    let topology =
        Topology { federation: FederationSize::FIFTEEN, emergency_delay_blocks: 20, ..Topology::default() };
    let mut trial = busy_network(topology);
    trial.cluster.hosts().for_each(|host| trial.cluster.crash(host));
    trial.cluster.hosts().skip(7).for_each(|host| trial.cluster.start(host));
    run_until(&mut trial.cluster, |cluster| cluster.hosts().skip(7).all(|host| cluster.is_ready(host)));

    for from in 0..3 {
        trial.users.withdraw(&mut trial.cluster, HostId(7), from, Sats(50_000)).unwrap();
    }
    assert!(trial.finish().unwrap().emergency_payouts > 0);
}

/// Nothing is sealed, so a credit becomes final only when a later emergency payout is buried.
#[test]
fn eight_of_fifteen_devices_forward_deposits_after_the_deadline_and_their_next_payout_makes_the_credits_final()
 {
    let topology =
        Topology { federation: FederationSize::FIFTEEN, emergency_delay_blocks: 20, ..Topology::default() };
    let mut trial = forwarding_network(topology);
    trial.cluster.hosts().take(7).for_each(|host| trial.cluster.crash(host));
    trial.work_for(seconds(5)).unwrap();

    let only_credits_are_left = |Trial { cluster, users, checker, .. }: &Trial| {
        checker.work_left(cluster, users, Epoch::ZERO).is_some_and(|left| left.contains("not credited"))
    };
    while !only_credits_are_left(&trial) {
        assert!(trial.cluster.now() < seconds(120), "the deposits were never forwarded");
        trial.watch_for(seconds(1)).unwrap();
    }
    let buried = trial.cluster.ledger().height() + BURIED_DEPTH;
    run_until(&mut trial.cluster, |cluster| cluster.ledger().height() > buried);
    assert!(only_credits_are_left(&trial));

    trial.users.withdraw(&mut trial.cluster, HostId(7), 0, Sats(50_000)).unwrap();
    assert!(trial.finish().unwrap().forwarded > 0);
}

#[test]
fn a_change_of_office_survives_a_power_cut_in_the_same_millisecond() {
    let mut trial = Trial::new(Topology::default(), 0);
    let (cluster, device) = (&mut trial.cluster, HostId(0));
    run_until(cluster, |cluster| chain(cluster, device).office().epoch() > Epoch::ZERO);

    cluster.crash(device);
    cluster.start(device);

    assert!(chain(cluster, device).office().epoch() > Epoch::ZERO);
}
