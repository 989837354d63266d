//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::testing::{Network, account, recipient};
use chain::{Action, Ending, Once, Request};
use primitives::{Epoch, Height, Sats};
use store::MemoryStore;

use crate::references::{NAMED, mine, seal_tip, sign};
use crate::watches::watch;
use crate::{body, fee, offer, run};

fn offering(max_fee: Sats) -> Action {
    Action::Withdraw { script: recipient(0), amount: Sats(50_000), max_fee }
}

#[test]
#[should_panic(expected = "its owner loses it to the reserve")]
fn a_block_cannot_record_a_withdrawal_to_the_vault() {
    let net = Network::default();
    let mut chain = net.chain();
    let vault = net.genesis.first_vault().unwrap().script_pubkey().to_owned();
    let request = Request::withdraw(net.id(), &account(0), 0, vault, Sats(50_000));
    let block = net.block(&net.genesis.header(), 0, body([request]));

    assert!(offer(&net, &mut chain, &block).is_err(), "its owner loses it to the reserve");
}

#[test]
#[should_panic(expected = "the outbid watch holds up its account")]
fn a_watch_that_was_outbid_can_be_bought_again_at_the_new_price() {
    let net = Network::default();
    let mut chain = net.chain();
    let buy = |chain: &mut chain::Chain, buyer| {
        let (watch, fee) = (watch(3, 1..=600_000), chain.watch_price(Epoch(3), 600_000).unwrap());
        let nonce = chain.next_nonce(account(buyer).key());
        chain.submit(Request::sign(net.id(), &account(buyer), nonce, Action::Watch { watch, fee })).unwrap();
    };
    let has_none = |chain: &chain::Chain, buyer| chain.account(account(buyer).key()).nonce == 0;
    (0..2).for_each(|buyer| buy(&mut chain, buyer));
    net.grow(&mut chain, run(0, 2));
    let outbid = (0..2).find(|&buyer| has_none(&chain, buyer)).unwrap();

    buy(&mut chain, outbid);
    net.grow(&mut chain, run(0, 2));
    assert!(!has_none(&chain, outbid), "the outbid watch holds up its account");
}

#[test]
#[should_panic(expected = "a signature that was accepted is gone")]
fn the_highest_offer_that_has_not_expired_is_the_one_that_waits() {
    let net = Network::default();
    let mut chain = net.chain();
    let offers = [(1, 2_000), (fee(&chain).0 - 1, 3), (fee(&chain).0 - 2, 1_000)].map(|(max_fee, last)| {
        sign(&net, Once::Named { last_height: Height(last) }, "rent", offering(Sats(max_fee)))
    });
    offers.iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
    net.grow(&mut chain, run(0, 5));

    assert_eq!(chain.pending_count(), 1);
    assert!(chain.pending().eq([&offers[2]]), "a signature that was accepted is gone");
}

#[test]
#[should_panic(expected = "the restart forgot the cancellation")]
fn a_cancelled_request_is_still_called_cancelled_after_a_restart() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let [held, cancellation] = [offering(Sats(1)), Action::Cancel].map(|it| sign(&net, NAMED, "rent", it));
    for request in [&held, &cancellation] {
        chain.submit(request.clone()).unwrap();
    }
    mine(&net, &mut chain);
    seal_tip(&net, &mut chain);
    let cancelled = Some(Ending::ReferenceCancelled);
    assert_eq!(chain.ending(held.id()), cancelled);

    assert_eq!(net.open(store).ending(held.id()), cancelled, "the restart forgot the cancellation");
}
