//! The simulation signs with aggregated keys, and would notice a nonce that came up twice.

use std::collections::BTreeSet;

use cosign::coordinator::answers::Response;
use policy::tx::refusal::Refusal;
use primitives::{Millis, Sats};
use signer::NoncesId;
use sim::{Cluster, HostId, Topology, Trial, Violation};

use crate::{run_until, seconds};

fn after_a_session() -> Trial {
    let mut trial = Trial::new(Topology::default(), 0);
    let Trial { cluster, users, .. } = &mut trial;
    run_until(cluster, |cluster| cluster.is_ready(HostId(0)));
    users.withdraw(cluster, HostId(0), 0, Sats(100_000));
    run_until(cluster, |cluster| cluster.partial_signatures() > 0);
    trial
}

fn restart_everyone(Trial { cluster, .. }: &mut Trial) {
    for host in cluster.hosts() {
        cluster.crash(host);
        cluster.start(host);
    }
}

#[test]
fn signers_that_lose_power_in_the_middle_of_a_session_make_new_nonces() {
    let mut trial = after_a_session();
    restart_everyone(&mut trial);
    trial.finish().unwrap();
}

#[test]
fn a_machine_whose_randomness_repeats_after_a_restart_fails_the_run() {
    let mut trial = Trial::new(Topology::default(), 0);
    trial.cluster.break_randomness();
    trial.cluster.run_for(seconds(5));
    restart_everyone(&mut trial);
    let violation = trial.finish().unwrap_err();
    assert!(matches!(&violation, Violation::Incident(it) if it.contains("nonce")), "{violation}");
}

/// Whether a signer refuses to use the nonces that it sent ahead of a payout, if `event` befalls every host in between.
fn old_nonces_are_refused_after(event: fn(&mut Cluster, HostId)) -> bool {
    let mut trial = after_a_session();
    trial.finish().unwrap();
    let Trial { cluster, users, .. } = &mut trial;
    let (saved, signatures) = (cluster.saved(), cluster.partial_signatures());
    users.withdraw(cluster, HostId(0), 0, Sats(100_000));
    run_until(cluster, |cluster| cluster.saved() > saved);
    assert_eq!(cluster.partial_signatures(), signatures);
    cluster.hosts().for_each(|host| event(cluster, host));

    (0..1_000).any(|_| {
        cluster.run_for(Millis(1));
        cluster.devices().any(|host| {
            let was_refused = cluster.call(host, |replica, now| {
                let mut answers = replica.custody().coordination().last_answers(now);
                answers.any(|it| it.response == Response::Refused(Refusal::UnknownNonces))
            });
            was_refused.unwrap()
        })
    })
}

#[test]
fn a_signer_whose_clock_jumps_as_after_a_restored_snapshot_uses_no_nonce_from_before() {
    assert!(!old_nonces_are_refused_after(|_, _| {}));
    assert!(old_nonces_are_refused_after(|cluster, host| cluster.skew_clock(host, 2_000)));
}

/// The nonces that sign a payout of `amount`, if every clock makes this `jump` first. A second run of one seed stands for a snapshot of
/// every machine's memory.
fn used_to_pay(amount: u64, jump: i64) -> BTreeSet<NoncesId> {
    let mut trial = after_a_session();
    trial.finish().unwrap();
    let Trial { cluster, users, .. } = &mut trial;
    let (saved, earlier) = (cluster.saved(), cluster.nonces().used().clone());
    users.withdraw(cluster, HostId(0), 0, Sats(amount));
    run_until(cluster, |cluster| cluster.saved() > saved);
    cluster.hosts().for_each(|host| cluster.skew_clock(host, jump));
    run_until(cluster, |cluster| cluster.partial_signatures() > earlier.len());
    cluster.nonces().used() - &earlier
}

#[test]
fn a_signer_whose_memory_is_restored_uses_a_nonce_twice_only_if_its_clocks_show_nothing() {
    assert!(used_to_pay(100_000, 0).is_disjoint(&used_to_pay(200_000, 2_000)));
}

/// Its nonces are made before the transaction is known.
#[test]
#[should_panic(expected = "a nonce signs two payouts")]
fn a_signer_that_is_restored_with_its_clocks_uses_no_nonce_twice() {
    assert!(used_to_pay(100_000, 0).is_disjoint(&used_to_pay(200_000, 0)), "a nonce signs two payouts");
}
