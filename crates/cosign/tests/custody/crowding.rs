//! A node keeps only so many deposits. Those that are not forwarded cost their owner nothing, and must not take the room of those that are.

use bitcoin::OutPoint;
use chain::Params;
use chain::testing::account;
use cosign::{Deposit, DepositState, FORWARDING_SETS};
use primitives::{Epoch, Sats};
use vault::AddressTerms;

use crate::bench::{Bench, COIN};
use crate::forwarding::{LIMIT, mine, pay, shop, state};
use crate::recycling::finish;

/// More than the limit of an ordinary deposit.
const HIGH_LIMIT: Sats = Sats(40_000);
/// They fit in one transaction.
const OUTPUTS: usize = 2_100;

/// A vault whose first set has given a rich user an address.
fn with_old_address(mut bench: Bench) -> Bench {
    let vault = bench.vault(0);
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(
        &bench.chain,
        &vault,
        AddressTerms::plain(account(9).key(), HIGH_LIMIT)
    ));
    bench.elect();
    finish(&mut bench);
    bench
}

/// The user pays that address many times, and can reclaim it all in a week.
fn crowd(bench: &mut Bench, transactions: usize) -> Deposit {
    let (outpoint, amount) = (OutPoint::null(), HIGH_LIMIT.saturating_mul(2));
    let deposit =
        Deposit { outpoint, amount, account: account(9).key(), max_fee: HIGH_LIMIT, customer: None };
    let outputs = vec![deposit.address(&bench.vault(0)).output(amount); OUTPUTS];
    let outpoint = (0..transactions).map(|_| bench.send(&outputs)).max().unwrap();
    Deposit { outpoint, ..deposit }
}

/// An ordinary deposit to the set in office is mined beside the crowd, and forwarded in the next block.
fn assert_forwards_beside(mut bench: Bench, crowd: Deposit) {
    let newest = bench.chain.offices().len() - 1;
    let deposit = pay(&mut bench, newest, 1, 400_000, LIMIT);
    mine(&mut bench, 2);
    assert!(bench.ledger.coin(&crowd.outpoint).is_some_and(|coin| coin.height.is_some()));
    let state = state(&bench, &deposit);
    assert!(matches!(state, DepositState::Arrived { .. }), "{state:?}");
}

#[test]
fn payments_to_a_set_that_has_stopped_forwarding_hold_up_no_other_sets() {
    let mut bench = with_old_address(Bench::with_connector(&[COIN; 5]));
    for _ in 1..FORWARDING_SETS {
        bench.elect();
        finish(&mut bench);
    }
    assert_eq!(bench.connector(0), None);
    let crowd = crowd(&mut bench, 8);
    assert_forwards_beside(bench, crowd);
}

#[test]
fn payments_to_a_set_whose_signers_are_gone_hold_up_no_other_sets() {
    let mut bench = with_old_address(Bench::with_connector(&[COIN; 5]));
    bench.unsweepable = Some(Epoch(0));
    let crowd = crowd(&mut bench, 8);
    assert_forwards_beside(bench, crowd);
}

#[test]
fn late_payments_that_wait_for_the_reserve_hold_up_no_new_ones() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = with_old_address(Bench::with(&[5 * COIN], COIN / 5, params));
    let crowd = crowd(&mut bench, 2);
    assert_forwards_beside(bench, crowd);
}
