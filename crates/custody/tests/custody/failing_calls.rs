//! A call to Basalt that fails holds up nothing else, and is not taken for an answer.

use chain::testing::account;
use primitives::Sats;
use vault::AddressTerms;

use crate::bench::{Bench, COIN};
use crate::forwarding::{GATHERING, pay_to};

#[test]
fn payouts_and_sweeps_go_on_although_every_poll_for_the_sweeps_fails() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.hides_sweeps = true;
    bench.hand_over();
    bench.mine_slowly(4);
    bench.save(&[50_000]);
    bench.mine_slowly(1);
    assert_eq!((bench.paid(), bench.coins_at(0).len()), (bench.requested.clone(), 0));
}

#[test]
fn a_lookup_that_fails_holds_up_no_other_deposit_and_is_made_again_within_the_block() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let terms = |customer| AddressTerms::numbered(account(1).key(), Sats(4_096), customer);
    let deposits = [7, 8].map(|customer| pay_to(&mut bench, 0, terms(customer), COIN).outpoint);
    bench.failing_lookups.insert(deposits[0]);
    let forwarded = |bench: &Bench| deposits.map(|it| bench.ledger.mempool().spender(&it).is_some());
    bench.mine(1);
    bench.run(GATHERING);
    assert_eq!(forwarded(&bench), [false, true]);

    bench.failing_lookups.clear();
    bench.run(GATHERING);
    assert_eq!(forwarded(&bench), [true, true]);
}

#[test]
fn an_estimate_is_dropped_after_two_blocks_in_which_polls_fail() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hides_mempool = true;
    let after_each_block = [1, 2].map(|_| {
        bench.mine(1);
        bench.witness().basalt().market_rate().is_some()
    });
    assert_eq!(after_each_block, [true, false]);
}
