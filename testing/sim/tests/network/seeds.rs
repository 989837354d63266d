//! A few seeds. `larkspur sim` runs as many as there is time for.

use rayon::prelude::*;

#[test]
fn the_first_seeds_keep_every_promise() {
    let runs: Vec<_> = (0..24).into_par_iter().map(|seed| sim::run(seed).unwrap()).collect();

    assert!(runs.iter().all(|run| run.withdrawals > 0 && run.faults > 0));
    assert!(runs.iter().all(|run| run.named > 0 && run.duplicates > 0));
    assert!(runs.iter().any(|run| run.forwarded > 0));
    assert!(runs.iter().any(|run| run.recycles > 0));
    assert!(runs.iter().any(|run| run.emergency_payouts > 0));
}

#[test]
fn so_do_the_first_seeds_with_reboots() {
    (0..8).into_par_iter().for_each(|seed| _ = sim::run(sim::FIRST_SEED_WITH_REBOOTS + seed).unwrap());
}

#[test]
fn a_seed_replays_message_for_message() {
    let [first, again, other] = [7, 7, 8].map(|seed| sim::run(seed).unwrap());

    assert_eq!(first, again);
    assert_ne!(first.fingerprint, other.fingerprint);
}
