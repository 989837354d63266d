//! The pool: its order, its tolerance and its bounds.

use chain::testing::{Network, Setup, account, producer};
use chain::{MAX_PENDING, MAX_PENDING_PER_ACCOUNT, Refusal, Request, Submitted};
use vault::{Sats, SecretKey};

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

    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(Refusal::NonceContested));
    let short = Refusal::InsufficientBalance { needed: Sats(11_000), available: Sats(9_000) };
    assert_eq!(chain.submit(net.withdrawal(0, 1, Sats(9_000))), Err(short));

    net.grow(&mut chain, [0]);
    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(Refusal::NonceContested));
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

#[test]
fn requests_that_can_never_be_recorded_give_way_even_if_each_has_an_account_of_its_own() {
    let net = Network::new(&Setup { accounts: MAX_PENDING + 1, ..Setup::default() });
    let mut chain = net.chain();
    for flooder in (1..=MAX_PENDING).map(account) {
        chain.submit(Request::transfer(net.id(), &flooder, 1, flooder.key(), Sats(1))).unwrap();
    }

    let withdrawals = [0, 1, 2].map(|nonce| net.withdrawal(0, nonce, Sats(1_000)));
    for withdrawal in &withdrawals {
        assert_eq!(chain.submit(withdrawal.clone()), Ok(Submitted::New));
    }
    assert_eq!(chain.pending_count(), MAX_PENDING);
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, withdrawals);
}

#[test]
fn a_flood_of_free_transfers_does_not_shut_out_withdrawals() {
    let net = Network::new(&Setup { accounts: MAX_PENDING + 2, ..Setup::default() });
    let mut chain = net.chain();
    let transfer = |from: SecretKey| Request::transfer(net.id(), &from, 0, from.key(), Sats(1));
    for flooder in (2..MAX_PENDING + 2).map(account) {
        chain.submit(transfer(flooder)).unwrap();
    }

    assert_eq!(chain.submit(transfer(account(1))), Err(Refusal::PoolFull));
    for nonce in 0..3 {
        assert_eq!(chain.submit(net.withdrawal(0, nonce, Sats(1_000))), Ok(Submitted::New));
    }
    assert_eq!((chain.pending_count(), chain.next_nonce(account(0).key())), (MAX_PENDING, 3));
}

#[test]
fn advertisements_that_can_never_be_recorded_keep_no_producer_out_of_the_election() {
    let net = Network::default();
    let behind_a_gap = |index| Request::advertise(net.id(), &producer(index), 1, None);
    let for_one_seat = |index| Request::advertise(net.id(), &producer(index), 0, Some(&producer(3)));
    for flood in [&behind_a_gap as &dyn Fn(_) -> _, &for_one_seat] {
        let mut chain = net.chain();
        (10..1_000).for_each(|index| _ = chain.submit(flood(index)));
        net.grow(&mut chain, [0]);
        chain.submit(behind_a_gap(1_000)).ok();

        let newcomer = Request::advertise(net.id(), &producer(9), 0, None);
        assert_eq!(chain.submit(newcomer.clone()), Ok(Submitted::New));
        assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [newcomer]);
    }
}
