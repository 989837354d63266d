//! Payments to deposit addresses, when their node loses its disk and when devices turn on them.

use adversary::Hostile;
use attacks::Attack;
use policy::tx::refusal::Refusal;
use primitives::Sats;
use rayon::prelude::*;
use sim::{Cluster, HostId, Topology, Trial};
use store::MemoryStore;

use crate::{run_until, seconds};

#[test]
fn a_payment_whose_node_was_wiped_is_credited_once_it_is_announced_to_another() {
    let mut trial = Trial::new(Topology::default(), 0);
    let (cluster, depositors) = (&mut trial.cluster, &mut trial.users.depositors);
    let host = cluster.followers().next().unwrap();
    run_until(cluster, |cluster| {
        cluster.replica(host).is_some_and(|it| it.custody().addresses().home().is_some())
            && cluster.is_ready(host)
    });
    depositors.pay(cluster, host, 0, Sats(1_000_000), Sats(50_000));
    cluster.swap_disk(host, &MemoryStore::default());
    cluster.start(host);
    let height = cluster.ledger().height();
    run_until(cluster, |cluster| cluster.ledger().height() > height + 1);
    // A node that is a block behind takes only the address, and the payment is then found without the announcement.
    let other = cluster.followers().last().unwrap();
    let height_read = |cluster: &Cluster| Some(cluster.replica(other)?.custody().basalt().height()?.0);
    run_until(cluster, |it| it.is_ready(other) && height_read(it) == Some(it.ledger().height()));
    depositors.announce(cluster, other);

    assert_eq!(trial.finish().unwrap().forwarded, 1);
    assert_eq!(trial.users.depositors.announced, 1);
}

#[test]
fn forwards_that_were_kept_back_for_a_week_race_with_reclaims_and_credit_nobody_twice() {
    let mut trial = Trial::new(Topology::default(), 0);

    assert!(trial.outlast_deposits().unwrap().reclaimed > 0);
}

#[test]
fn a_forward_that_was_kept_back_is_dead_by_the_time_that_its_set_is_safe_to_forget() {
    let mut trial = Trial::new(Topology { epoch_blocks: 25, ..Topology::default() }, 0);

    assert!(trial.outlast_set().unwrap().forgotten > 0);
}

#[test]
fn a_hostile_coordinator_can_hog_the_connector_and_steal_no_deposit() {
    attack_the_deposits(Topology::default());
}

#[test]
fn a_hostile_coordinator_misnames_no_customer_under_the_third_rules() {
    attack_the_deposits(Topology { signs_blocks: true, ..Topology::default() });
}

fn attack_the_deposits(topology: Topology) {
    let (mut trial, host) = (Trial::new(topology, 0), HostId(0));
    trial.takes_address_deposits = true;
    trial.cluster.compromise(host);
    let shop = trial.cluster.followers().next().unwrap();
    for _ in 0..20 {
        trial.work_for(seconds(2)).unwrap();
        // One of the two has a customer number, and so a higher limit to burn.
        for _ in 0..2 {
            trial.users.depositors.pay(&mut trial.cluster, shop, 0, Sats(300_000_000), Sats(32_768));
        }
    }

    assert!(trial.finish().unwrap().forwarded > 10);
    let scores = trial.cluster.replica(host).unwrap().attack_scores().unwrap();
    for attack in Attack::DEPOSIT_THEFTS {
        assert!(scores[&attack].tried > 0 && scores[&attack].succeeded == 0, "{attack:?}: {scores:?}");
    }
    assert!(scores[&Attack::Overcharge].was_refused(Refusal::OverBudget));
    assert!(scores[&Attack::BurnLimit].was_refused(Refusal::FeeTooHigh));
    assert!(scores[&Attack::Redirect].was_refused(Refusal::DifferentTransaction));
    assert!(scores[&Attack::ForgeMemo].was_refused(Refusal::DifferentTransaction));
    assert!(scores[&Attack::HogConnector].succeeded > 0);
    let ledger = trial.cluster.ledger();
    let mined = (1..=ledger.height()).flat_map(|it| &ledger.block_at(it).unwrap().txdata);
    let mut inputs = mined.flat_map(|tx| &tx.input);
    assert!(inputs.all(|it| it.sequence.0 != 6), "a higher limit has paid for the script");
}

/// The closing audit must accept a connector at an address that never had the baton.
#[test]
fn a_payment_to_a_set_that_the_baton_skipped_is_forwarded() {
    let mut trial = Trial::new(Topology { epoch_blocks: 40, ..Topology::default() }, 0);
    let (cluster, depositors) = (&mut trial.cluster, &mut trial.users.depositors);
    let host = cluster.followers().next().unwrap();
    let home = |cluster: &Cluster| Some(cluster.replica(host)?.custody().addresses().home()?.epoch().0);
    cluster.keep_back(1.0);
    run_until(cluster, |cluster| cluster.replica(host).is_some_and(|it| it.chain().office().epoch().0 >= 2));
    let height = cluster.ledger().height();
    run_until(cluster, |cluster| cluster.ledger().height() > height + 1);
    cluster.keep_back(0.0);
    run_until(cluster, |cluster| home(cluster) > Some(0) && cluster.is_ready(host));
    let forwarding = |cluster: &Cluster| {
        let replica = cluster.replica(host).unwrap();
        replica.custody().deposits().forwarding(replica.chain()).count()
    };
    run_until(cluster, |cluster| forwarding(cluster) >= 3);
    let mined = (1..=cluster.ledger().height()).flat_map(|it| &cluster.ledger().block_at(it).unwrap().txdata);
    let replica = cluster.replica(host).unwrap();
    let skipped = replica.custody().deposits().forwarding(replica.chain()).nth(1).unwrap();
    assert!(mined.flat_map(|tx| &tx.output).all(|it| *it.script_pubkey != *skipped.script_pubkey()));

    let lag = forwarding(cluster) - 2;
    depositors.pay(cluster, host, lag, Sats(1_000_000), Sats(50_000));
    let height = cluster.ledger().height();
    while trial.cluster.ledger().height() == height {
        trial.watch_for(seconds(1)).unwrap();
    }

    assert_eq!(trial.finish().unwrap().forwarded, 1);
}

#[test]
fn a_handover_that_blocks_leave_out_is_replaced_once_a_later_set_takes_office() {
    for seed in 0..20 {
        let cluster = &mut Trial::new(Topology::default(), seed).cluster;
        cluster.fill_unseen(Some(basalt::Rate::from_sat_per_vb(100_000)));
        run_until(cluster, |it| it.replica(HostId(0)).is_some_and(|it| it.chain().office().epoch().0 >= 2));
        cluster.run_for(seconds(15));

        let pending = cluster.replica(HostId(0)).unwrap().custody().payouts().pending_baton().unwrap();
        assert!(pending.holder.0 >= 2, "the baton goes to a set that has left office");
    }
}

#[test]
fn every_promise_is_kept_through_faults_while_pools_deposit_from_their_coinbases() {
    (0..4).into_par_iter().for_each(|seed| assert!(sim::deposit_from_coinbases(seed).unwrap().deposits > 0));
}
