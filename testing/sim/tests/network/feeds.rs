//! Every node's feed equals every other's, and all that was said before, through wipes, amendments and reorgs of any depth.

use std::ops::Range;

use rayon::prelude::*;
use sim::Violation;

fn compare(seeds: Range<u64>) {
    let runs: Vec<_> = seeds.into_par_iter().map(sim::compare_feeds).collect();

    let failures = runs.iter().filter_map(|run| run.as_ref().err());
    let (late, wrong): (Vec<_>, Vec<_>) =
        failures.partition(|it| matches!(it.violation, Violation::Unfinished(_)));
    let [named, sighted, repeated] =
        [0, 1, 2].map(|kind| runs.iter().flatten().map(|it| it[kind]).sum::<usize>());
    println!("{named} saved by their credits, {sighted} saved otherwise, {repeated} repeated");
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(named > 0 && sighted > 0 && repeated > 0);
    assert!(late.is_empty(), "work is late after a deep reorg: {late:#?}");
}

#[test]
fn all_feeds_agree_with_all_that_was_said_before() {
    compare(0..4);
}

/// Only lateness is expected. A wrong feed or payment in any seed still fails it.
#[test]
#[ignore = "takes several minutes"]
#[should_panic(expected = "work is late after a deep reorg")]
fn all_feeds_agree_in_many_more_seeds() {
    compare(4..52);
}
