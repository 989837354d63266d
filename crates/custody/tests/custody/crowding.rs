//! A node keeps only so many deposits. Those that are not forwarded cost their owner nothing, and must not take the room of those that are.

use bitcoin::OutPoint;
use books::coins::FORWARDING_SETS;
use chain::testing::account;
use chain::{Params, Watch};
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use primitives::{Epoch, Sats, SecretKey};
use vault::AddressTerms;

use crate::bench::{Bench, COIN};
use crate::deposit_log::{offer, seal_offers};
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

#[test]
#[should_panic(expected = "the crowd goes first")]
fn a_crowd_that_offers_more_holds_up_no_payment_to_its_own_set() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    give_out(&mut bench, AddressTerms::plain(account(9).key(), HIGH_LIMIT));
    crowd(&mut bench, 8);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2);

    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }), "the crowd goes first");
}

fn give_out(bench: &mut Bench, terms: AddressTerms) -> Watch {
    let vault = bench.vault(0);
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
    Watch::of(Epoch(0), terms)
}

/// A node that has given out 1,000 addresses, and their watches.
fn with_many_addresses() -> (Bench, Vec<Watch>) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let terms = |it| AddressTerms::plain(SecretKey::from_seed(&u32::to_le_bytes(it)).key(), HIGH_LIMIT);
    let watches = (0..1_000).map(|it| give_out(&mut bench, terms(it))).collect();
    (bench, watches)
}

#[test]
#[should_panic(expected = "the flood goes first")]
fn a_flood_of_addresses_that_is_over_holds_up_neither_an_earlier_free_watch_nor_a_later_one() {
    let (mut bench, watches) = with_many_addresses();
    let first = offer(&mut bench, shop()).watches;
    assert!(first.contains(&watches[0]) && first.contains(&watches[999]), "the flood goes first");

    (0..watches.len().div_ceil(first.len())).for_each(|_| seal_offers(&mut bench, shop()));
    assert!(watches.iter().all(|it| bench.nodes[&shop()].deposits().is_covered(it)));
}

#[test]
#[should_panic(expected = "the flood goes first")]
fn a_flood_of_addresses_that_goes_on_holds_up_no_free_watch() {
    let (mut bench, watches) = with_many_addresses();
    assert!(offer(&mut bench, shop()).watches.contains(&watches[500]), "the flood goes first");
}
