//! New rules wait until they cost no signer set its quorum.

use chain::{Amended, Amendment, Rules};
use primitives::{Epoch, Height, Sats};
use rayon::prelude::*;
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::amending::{approve, approved, paid};
use crate::replacing::{observer, work_until};
use crate::{busy_network, chain, forwarding_network};

/// It asks for no more than the normal quorums, so only the nodes' own care can hold it up.
const TO_THE_NEWEST: Amendment = Amendment {
    number: 1,
    last_height: Height::MAX,
    devices: 5,
    weight_percent: 50,
    change: Amended::Rules(Rules::NEWEST.version()),
};

fn topology(epoch_blocks: u64) -> Topology {
    Topology {
        federation: FederationSize::SEVEN,
        producers: vec![8, 7, 4, 1],
        epoch_blocks,
        ..Topology::default()
    }
}

fn upgrade_all_but(trial: &mut Trial, laggards: &[HostId]) {
    trial.cluster.run_the_last_release();
    for host in trial.cluster.hosts().filter(|host| !laggards.contains(host)) {
        trial.cluster.upgrade(host);
        work_until(trial, |cluster| cluster.is_ready(host));
    }
}

fn approve_where_upgraded(cluster: &mut Cluster) {
    let signers =
        Vec::from_iter(cluster.devices().chain(cluster.producers()).filter(|&it| cluster.is_upgraded(it)));
    approve(cluster, TO_THE_NEWEST, signers);
}

fn mine_for(cluster: &mut Cluster, rigs: &[HostId], target: HostId) {
    let key = cluster.keys(target)[0];
    rigs.iter().for_each(|&host| cluster.steer(host, None, Some(key)));
}

fn office(cluster: &Cluster) -> Epoch {
    chain(cluster, observer(cluster)).office().epoch()
}

fn is_sealed_under_the_newest_rules(cluster: &Cluster) -> bool {
    let chain = chain(cluster, observer(cluster));
    chain.rules_at(chain.sealed().height) == Rules::NEWEST
}

#[test]
fn approvals_wait_for_an_earlier_set_that_still_forwards_and_devices_say_whom_it_needs() {
    let mut trial = forwarding_network(topology(120));
    let producers = Vec::from_iter(trial.cluster.producers());
    upgrade_all_but(&mut trial, &producers[..2]);
    mine_for(&mut trial.cluster, &producers[..2], producers[2]);
    let laggards = Vec::from_iter(producers[..2].iter().map(|&it| trial.cluster.keys(it)[0]));
    let has_seat = |cluster: &Cluster| {
        laggards.iter().any(|key| chain(cluster, observer(cluster)).office().signers.seat_of(key).is_some())
    };
    work_until(&mut trial, |cluster| !has_seat(cluster));

    approve_where_upgraded(&mut trial.cluster);
    let before = office(&trial.cluster);
    work_until(&mut trial, |cluster| office(cluster) > before.next());

    assert_eq!(approved(&trial.cluster), 0);
    let (_, sets) = trial.cluster.replica(HostId(0)).unwrap().signers().readiness().unwrap();
    let held = sets.iter().find(|it| it.holds_up).unwrap();
    assert!(held.set.epoch() < before && held.devices.ready == 7);
    assert!(laggards.iter().all(|key| held.members.as_ref().unwrap().awaited.contains(key)));

    producers[..2].iter().for_each(|&host| trial.cluster.upgrade(host));
    work_until(&mut trial, is_sealed_under_the_newest_rules);
    trial.finish().unwrap();
}

/// Other earlier sets hold nothing up for signers that nobody has heard from.
#[test]
fn approvals_wait_for_the_absent_majority_of_an_earlier_set_that_still_has_the_baton() {
    expect_a_wait_for_the_sets_up_to(Epoch::ZERO);
}

/// A handover to it may be signed already, and be mined at any time.
#[test]
fn approvals_wait_for_the_absent_majority_of_a_set_that_the_baton_has_yet_to_pass() {
    expect_a_wait_for_the_sets_up_to(Epoch(1));
}

/// No handover is mined, and the two largest pools leave after the term of `last`.
fn expect_a_wait_for_the_sets_up_to(last: Epoch) {
    let mut trial = busy_network(Topology { daily_fee_limit: Sats(400_000), ..topology(60) });
    trial.takes_deposits = false;
    trial.cluster.set_market_rate(900);
    let producers = Vec::from_iter(trial.cluster.producers());
    work_until(&mut trial, |cluster| chain(cluster, observer(cluster)).open_election() > last);
    mine_for(&mut trial.cluster, &producers[..2], producers[2]);
    work_until(&mut trial, |cluster| office(cluster) > last);
    producers[..2].iter().for_each(|&host| trial.cluster.crash(host));
    for host in trial.cluster.devices() {
        trial.cluster.crash(host);
        trial.cluster.start(host);
        crate::run_until(&mut trial.cluster, |cluster| cluster.is_ready(host));
    }

    let present = Vec::from_iter(trial.cluster.devices().chain(producers[2..].iter().copied()));
    approve(&mut trial.cluster, TO_THE_NEWEST, present);
    trial.cluster.run_for(crate::seconds(30));

    let (_, sets) = trial.cluster.replica(HostId(0)).unwrap().signers().readiness().unwrap();
    let held = Vec::from_iter(sets.iter().filter(|it| it.holds_up).map(|it| it.set.epoch()));
    assert_eq!((approved(&trial.cluster), held), (0, Vec::from_iter((0..=last.0).map(Epoch))));
    producers[..2].iter().for_each(|&host| trial.cluster.start(host));
    crate::run_until(&mut trial.cluster, |cluster| approved(cluster) == 1);
}

#[test]
fn laggards_that_win_the_election_before_new_rules_take_office_only_once_they_have_upgraded() {
    let mut trial = busy_network(topology(300));
    let producers = Vec::from_iter(trial.cluster.producers());
    let (winner, old_device) = (producers[3], HostId(6));
    upgrade_all_but(&mut trial, &[winner, old_device]);
    mine_for(&mut trial.cluster, &producers[..3], winner);
    approve_where_upgraded(&mut trial.cluster);
    work_until(&mut trial, |cluster| approved(cluster) == 1);
    assert_eq!(chain(&trial.cluster, HostId(0)).voters().epoch(), Epoch::ZERO);

    work_until(&mut trial, is_sealed_under_the_newest_rules);
    let saved = trial.cluster.saved();
    work_until(&mut trial, |cluster| paid(cluster) > saved);
    assert_eq!(office(&trial.cluster), Epoch::ZERO);

    [winner, old_device].into_iter().for_each(|host| trial.cluster.upgrade(host));
    work_until(&mut trial, |cluster| office(cluster) > Epoch::ZERO);
    trial.finish().unwrap();
}

/// The alarm `election_unseated` and the audit's warning both go by this.
#[test]
fn under_the_newest_rules_a_winner_that_enrols_and_then_stops_its_signer_is_noticed() {
    let mut trial = busy_network(Topology { signs_blocks: true, ..topology(300) });
    let producers = Vec::from_iter(trial.cluster.producers());
    let (winner, seer) = (producers[3], HostId(0));
    mine_for(&mut trial.cluster, &producers[..3], winner);
    work_until(&mut trial, |cluster| chain(cluster, seer).tip().height.0 > 280);
    trial.cluster.crash(winner);

    work_until(&mut trial, |cluster| chain(cluster, seer).sealed().height.0 > 530);
    assert_eq!(chain(&trial.cluster, seer).long_unseated(), None);
    work_until(&mut trial, |cluster| chain(cluster, seer).sealed().height.0 >= 540);
    assert_eq!(chain(&trial.cluster, seer).long_unseated(), Some(Epoch(1)));

    trial.cluster.start(winner);
    work_until(&mut trial, |cluster| office(cluster) > Epoch::ZERO);
    assert_eq!(chain(&trial.cluster, seer).long_unseated(), None);
    trial.finish().unwrap();
}

#[test]
fn every_promise_is_kept_through_faults_while_hosts_upgrade_and_amend_the_rules() {
    let seeds = (0..6).into_par_iter().map(|seed| sim::FIRST_SEED_WITH_REBOOTS + seed);
    assert!(seeds.filter(|&seed| sim::amend_the_rules(seed).unwrap() == Rules::NEWEST).count() >= 3);
}

#[test]
fn so_it_is_in_a_network_that_the_last_release_has_founded() {
    let seeds = (0..6).into_par_iter().map(|seed| sim::FIRST_SEED_FROM_LAST_RELEASE + seed);
    assert!(seeds.filter(|&seed| sim::amend_the_rules(seed).unwrap() == Rules::NEWEST).count() >= 3);
}
