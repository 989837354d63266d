//! The simulation signs with aggregated keys, and would notice a nonce that came up twice.

use primitives::Sats;
use sim::{HostId, Topology, Trial, Violation};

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
