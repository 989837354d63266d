//! Every node's feed equals every other's, and all that was said before, through wipes, amendments and reorgs of any depth.

use std::ops::Range;

use rayon::prelude::*;

fn compare(seeds: Range<u64>) {
    let runs: Vec<_> = seeds.into_par_iter().map(sim::compare_feeds).collect();

    let failures = Vec::from_iter(runs.iter().filter_map(|run| run.as_ref().err()).map(ToString::to_string));
    let [named, sighted, repeated] =
        [0, 1, 2].map(|kind| runs.iter().flatten().map(|it| it[kind]).sum::<usize>());
    println!("{named} saved by their credits, {sighted} saved otherwise, {repeated} repeated");
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(named > 0 && sighted > 0 && repeated > 0);
}

#[test]
fn all_feeds_agree_with_all_that_was_said_before() {
    compare(0..4);
}

#[test]
#[ignore = "takes several minutes"]
fn all_feeds_agree_in_many_more_seeds() {
    compare(4..52);
}
