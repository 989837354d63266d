//! An operator's acceptance of a loss lasts for its recovery, and no longer.

use chain::testing::device;
use custody::Awaits;
use primitives::{Millis, Sats};
use store::Store;

use crate::bench::{Bench, COIN};
use crate::deposit_answers::peer;
use crate::recovery::lose_a_deposit;

fn accept(bench: &mut Bench, most: u64) {
    assert!(bench.nodes.get_mut(&peer()).unwrap().accept_loss(Sats(most), &bench.chain));
    bench.stores[&peer()].sync().unwrap();
}

fn awaits_after_a_restart(bench: &mut Bench) -> Awaits {
    bench.restart(device(7), bench.stores[&peer()].after_crash());
    bench.run(Millis(1_000));
    bench.witness().recovery().unwrap().awaits
}

#[test]
#[should_panic(expected = "its operator must accept again")]
fn an_acceptance_outlasts_a_restart() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);

    accept(&mut bench, COIN / 100);
    assert_eq!(awaits_after_a_restart(&mut bench), Awaits::Seal, "its operator must accept again");
}

#[test]
fn an_old_disk_brings_back_no_acceptance_that_was_taken_back() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);
    accept(&mut bench, COIN / 100);
    let backup = bench.stores[&peer()].after_crash();
    accept(&mut bench, 0);

    bench.restart(device(7), backup);

    assert_eq!(awaits_after_a_restart(&mut bench), Awaits::Operator);
}

#[test]
fn a_loss_of_nothing_is_accepted_with_zero_and_a_restart_takes_that_back() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.deposit(0, &chain::testing::account(0), COIN / 100);
    bench.mine(8);
    bench.save(&[]);
    bench.ledger.reorg(8).unwrap();
    bench.mine(8);
    bench.record(&[]);
    bench.run(Millis(200));

    accept(&mut bench, 0);
    assert_eq!(bench.witness().recovery().unwrap().awaits, Awaits::Seal);
    assert_eq!(awaits_after_a_restart(&mut bench), Awaits::Operator);
}

#[test]
fn a_disk_from_an_earlier_recovery_accepts_no_later_loss() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);
    accept(&mut bench, COIN);
    let backup = bench.stores[&peer()].after_crash();
    bench.save(&[]);
    assert_eq!(bench.witness().recovery(), None);

    lose_a_deposit(&mut bench, COIN / 50);
    bench.restart(device(7), backup);

    assert_eq!(awaits_after_a_restart(&mut bench), Awaits::Operator);
}

#[test]
fn a_node_that_slept_from_one_recovery_into_the_next_accepts_no_later_loss() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);
    accept(&mut bench, COIN);
    let (sleeper, old_chain) = (bench.nodes.remove(&peer()).unwrap(), bench.chain.snapshot());
    // Another process stands in for it meanwhile.
    bench.restart(device(7), bench.stores[&peer()].after_crash());
    bench.run(Millis(1_000));
    bench.save(&[]);
    assert_eq!(bench.witness().recovery(), None);
    lose_a_deposit(&mut bench, COIN / 50);

    // It wakes alone, and reads Basalt before it gets the seals.
    bench.down = bench.nodes.keys().copied().filter(|&it| it != peer()).collect();
    bench.nodes.insert(peer(), sleeper);
    let chain = std::mem::replace(&mut bench.chain, std::sync::Arc::into_inner(old_chain).unwrap());
    bench.run(Millis(1_000));
    bench.chain = chain;
    bench.run(Millis(1_000));

    assert_eq!(bench.witness().recovery().unwrap().awaits, Awaits::Operator);
}

/// Whoever can reorganize Basalt could then take the reserve again after each top-up.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn a_loss_that_the_reserve_covers_needs_no_operator() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);
    bench.run(Millis(60_000));

    let awaits = bench.witness().recovery().map(|it| it.awaits);
    assert_ne!(awaits, Some(Awaits::Operator), "it waits for its operator");
}
