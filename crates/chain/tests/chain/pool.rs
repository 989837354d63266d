//! The pool: its order, its tolerance and its bounds.

use chain::testing::{Network, Setup, account, producer};
use chain::{MAX_PENDING, MAX_PENDING_PER_ACCOUNT, Refusal, Request, Submitted};
use vault::Sats;

use crate::{last, run};

#[test]
fn requests_are_recorded_as_they_came_and_a_gap_holds_up_only_its_own_account() {
    let net = Network::default();
    let mut chain = net.chain();
    let request = |from, nonce| net.withdrawal(from, nonce, Sats(9_000));
    for (from, nonce) in [(2, 0), (0, 1), (3, 0), (1, 0), (2, 1)] {
        chain.submit(request(from, nonce)).unwrap();
    }
    assert_eq!([0, 2].map(|index| chain.next_nonce(account(index).key())), [0, 2]);

    let recorded = last(&net.grow(&mut chain, [0])).body.requests.clone();
    assert_eq!(recorded, [request(2, 0), request(3, 0), request(1, 0), request(2, 1)]);

    chain.submit(request(0, 0)).unwrap();
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [request(0, 0), request(0, 1)]);
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn waiting_requests_hold_their_nonce_and_their_money() {
    let net = Network::new(&Setup { balance: Sats(20_000), ..Setup::default() });
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 0, Sats(9_000))).unwrap();

    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(Refusal::NoncePending { next: 1 }));
    let short = Refusal::InsufficientBalance { needed: Sats(11_000), available: Sats(9_000) };
    assert_eq!(chain.submit(net.withdrawal(0, 1, Sats(9_000))), Err(short));

    net.grow(&mut chain, [0]);
    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(Refusal::NonceUsed { next: 1 }));
}

#[test]
fn a_request_that_can_no_longer_be_paid_for_is_left_out_and_can_be_replaced() {
    let net = Network::new(&Setup { balance: Sats(20_000), ..Setup::default() });
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 1, Sats(15_000))).unwrap();
    chain.submit(net.withdrawal(0, 0, Sats(9_000))).unwrap();
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests.len(), 1);

    let affordable = net.withdrawal(0, 1, Sats(1_000));
    assert_eq!(chain.submit(affordable.clone()), Ok(Submitted::New));
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [affordable]);
}

#[test]
fn a_request_behind_a_gap_is_given_up_after_a_day() {
    let net = Network::default();
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 1, Sats(9_000))).unwrap();

    net.grow(&mut chain, run(0, 2_880));
    assert_eq!(chain.pending_count(), 1);
    net.grow(&mut chain, run(0, 64));
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_flood_cannot_overfill_the_pool_or_shut_out_a_newcomer() {
    let net = Network::new(&Setup { accounts: 7, ..Setup::default() });
    let mut chain = net.chain();
    let too_far = net.withdrawal(0, MAX_PENDING_PER_ACCOUNT, Sats(1_000));
    assert_eq!(chain.submit(too_far), Err(Refusal::NonceAhead { next: 0 }));

    for flooder in (0..5).map(account) {
        for nonce in (1..=MAX_PENDING as u64 / 5).rev() {
            chain.submit(Request::transfer(net.id(), &flooder, nonce, flooder.key(), Sats(1))).unwrap();
        }
    }
    assert_eq!(chain.submit(net.withdrawal(5, 1, Sats(1_000))), Err(Refusal::PoolFull));

    let newcomer = net.withdrawal(6, 0, Sats(1_000));
    assert_eq!(chain.submit(newcomer.clone()), Ok(Submitted::New));
    assert_eq!(chain.pending_count(), MAX_PENDING);
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [newcomer]);
}

#[test]
fn free_advertisements_leave_room_for_payments() {
    let net = Network::default();
    let mut chain = net.chain();
    let advertise = |index| Request::advertise(net.id(), &producer(index), 0, None);

    let first_refusal = (10..1_000).find_map(|index| chain.submit(advertise(index)).err());

    assert_eq!(first_refusal, Some(Refusal::PoolFull));
    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Ok(Submitted::New));
}
