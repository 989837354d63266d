//! An operator's acceptance of a loss lasts for its recovery, and no longer.

use chain::testing::device;
use custody::Awaits;
use primitives::{Millis, Sats};
use store::Store;

use crate::bench::{Bench, COIN, devices};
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
fn a_loss_of_nothing_is_accepted_with_zero_and_no_disk_holds_that() {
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

/// Otherwise whoever can reorganize Basalt could take the reserve again after each top-up, with nobody asked.
#[test]
fn even_a_loss_that_the_reserve_covers_holds_payments_until_all_of_it_is_accepted() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.save(&[50_000]);
    lose_a_deposit(&mut bench, COIN / 100);
    bench.mute.clear();
    let loss = bench.witness().losses(&bench.chain).loss;
    let mut accept_everywhere = |most| {
        bench.nodes.values_mut().for_each(|node| _ = node.accept_loss(most, &bench.chain));
        bench.run(Millis(60_000));
        bench.mine(1);
        (bench.witness().recovery().unwrap().awaits, bench.paid().len())
    };

    assert_eq!(accept_everywhere(loss.saturating_sub(Sats(1))), (Awaits::Operator, 0));
    assert_eq!(accept_everywhere(loss).0, Awaits::Seal);

    bench.save(&[]);
    bench.mine_slowly(2);
    assert_eq!((bench.witness().recovery(), bench.paid()), (None, bench.requested.clone()));
}
