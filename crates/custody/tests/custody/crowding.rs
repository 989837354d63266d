//! A node keeps only so many deposits. Those that are not forwarded cost their owner nothing, and must not take the room of those that are.

use bitcoin::OutPoint;
use books::coins::FORWARDING_SETS;
use chain::testing::account;
use chain::{MAX_BLOCK_WATCHES, Params, Watch};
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
    let crowd = crowd(&mut bench, 5);
    assert_forwards_beside(bench, crowd);
}

/// The crowd is more than a node keeps in its pool.
#[test]
fn a_crowd_that_offers_more_goes_first_and_pays_for_every_forward_that_it_fills() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let reserve = bench.balance().reserve;
    give_out(&mut bench, AddressTerms::plain(account(9).key(), HIGH_LIMIT));
    crowd(&mut bench, 5);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &deposit), DepositState::AwaitingForward { .. }));

    while !matches!(state(&bench, &deposit), DepositState::Arrived { .. }) {
        let mined = &bench.ledger.block_at(bench.ledger.height()).unwrap().txdata;
        assert!(mined.iter().any(|tx| tx.input.len() > 1_000), "it waits although a forward had room");
        mine(&mut bench, 1);
    }
    assert!(bench.balance().reserve >= reserve);
}

fn give_out(bench: &mut Bench, terms: AddressTerms) -> Watch {
    let vault = bench.vault(0);
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
    Watch::of(Epoch(0), terms)
}

fn strangers_address(number: u32) -> AddressTerms {
    AddressTerms::plain(SecretKey::from_seed(&number.to_le_bytes()).key(), HIGH_LIMIT)
}

/// A node that has given out 1,000 addresses, and their watches.
fn with_many_addresses() -> (Bench, Vec<Watch>) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let watches = (0..1_000).map(|it| give_out(&mut bench, strangers_address(it))).collect();
    (bench, watches)
}

#[test]
fn a_flood_of_addresses_that_is_over_holds_up_neither_an_earlier_free_watch_nor_a_later_one() {
    let (mut bench, watches) = with_many_addresses();
    let first = offer(&mut bench, shop()).watches;
    assert!(first.contains(&watches[0]) && first.contains(&watches[999]), "the flood goes first");

    (0..watches.len().div_ceil(first.len())).for_each(|_| seal_offers(&mut bench, shop()));
    assert!(watches.iter().all(|it| bench.nodes[&shop()].deposits().is_covered(it)));
    assert_eq!(bench.nodes[&shop()].deposits().given_out(Default::default(), 1).0, []);
}

/// Callers are anonymous, so the client's address looks like the flood's.
#[test]
fn in_a_flood_that_goes_on_a_free_watch_waits_only_for_those_that_came_before_it() {
    let (mut bench, watches) = with_many_addresses();
    let (client, mut strangers) = (watches[500], (1_000..).map(strangers_address));
    assert!(!offer(&mut bench, shop()).watches.contains(&client));

    for _ in 0..=500 / (MAX_BLOCK_WATCHES / 2) {
        strangers.by_ref().take(2 * MAX_BLOCK_WATCHES).for_each(|terms| _ = give_out(&mut bench, terms));
        let offer = offer(&mut bench, shop());
        bench.grow_with(offer);
    }
    bench.save(&[]);

    assert!(bench.nodes[&shop()].deposits().is_covered(&client));
}
