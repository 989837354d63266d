//! The mempool: its order, its tolerance and its bounds.

use chain::testing::{Network, Setup, account, producer};
use chain::{
    Action, Chain, MAX_PENDING_OTHERS, MAX_PENDING_PER_ACCOUNT, MAX_PENDING_WITHDRAWALS, Obstacle, Once,
    Params, Request, RequestError, Submitted,
};
use primitives::{Height, Sats};

use crate::{body, fee, last, run};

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

    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(RequestError::NonceContested));
    let (needed, available) = (Sats(11_000) + fee(&chain), Sats(11_000 - fee(&chain).0));
    let short = RequestError::InsufficientBalance { needed, available };
    assert_eq!(chain.submit(net.withdrawal(0, 1, Sats(11_000))), Err(short));

    net.grow(&mut chain, [0]);
    assert_eq!(chain.submit(net.withdrawal(0, 0, Sats(1_000))), Err(RequestError::NonceContested));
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
    // The mempool is searched only at every 64th block.
    net.grow(&mut chain, run(0, 63));
    assert_eq!(chain.pending_count(), 1);
    net.grow(&mut chain, [0]);
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_flood_behind_gaps_cannot_overfill_the_mempool_or_shut_out_a_newcomer() {
    let net = Network::new(&Setup { accounts: 7, ..Setup::default() });
    let mut chain = net.chain();
    let request = |from, nonce| net.withdrawal(from, nonce, Sats(1_000));
    assert_eq!(chain.submit(request(0, MAX_PENDING_PER_ACCOUNT)), Err(RequestError::NonceAhead { next: 0 }));

    let deepest = MAX_PENDING_WITHDRAWALS as u64 / 5;
    for flooder in 0..5 {
        (1..=deepest).rev().for_each(|nonce| _ = chain.submit(request(flooder, nonce)).unwrap());
    }
    assert_eq!(chain.submit(request(5, deepest)), Err(RequestError::MempoolFull));

    // Gossip has reordered an exchange's requests.
    for nonce in [2, 1, 0] {
        assert_eq!(chain.submit(request(6, nonce)), Ok(Submitted::New));
    }
    assert_eq!(chain.pending_count(), MAX_PENDING_WITHDRAWALS);
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [0, 1, 2].map(|nonce| request(6, nonce)));
}

#[test]
fn requests_that_can_never_be_recorded_give_way_even_if_each_has_an_account_of_its_own() {
    let net = Network::new(&Setup { accounts: MAX_PENDING_WITHDRAWALS + 1, ..Setup::default() });
    let mut chain = net.chain();
    for flooder in 1..=MAX_PENDING_WITHDRAWALS {
        chain.submit(crate::fees::offering(&net, flooder, 0, Sats(1))).unwrap();
    }

    let withdrawals = [0, 1, 2].map(|nonce| net.withdrawal(0, nonce, Sats(1_000)));
    for withdrawal in &withdrawals {
        assert_eq!(chain.submit(withdrawal.clone()), Ok(Submitted::New));
    }
    assert_eq!(chain.pending_count(), MAX_PENDING_WITHDRAWALS);
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, withdrawals);
}

fn transfer(net: &Network, from: usize, nonce: u64) -> Request {
    Request::transfer(net.id(), &account(from), nonce, account(0).key(), Sats(1))
}

/// Fills the room for transfers and advertisements from accounts 2 and up, so that no newcomer has a better claim.
fn flooded() -> (Network, Chain) {
    let net = Network::new(&Setup { accounts: MAX_PENDING_OTHERS + 2, ..Setup::default() });
    let mut chain = net.chain();
    for flooder in 2..MAX_PENDING_OTHERS + 2 {
        let advertisement = || Request::advertise(net.id(), &account(flooder), 0, None);
        chain.submit(if flooder % 2 == 0 { transfer(&net, flooder, 0) } else { advertisement() }).unwrap();
    }
    assert_eq!(chain.submit(transfer(&net, 1, 0)), Err(RequestError::MempoolFull));
    (net, chain)
}

#[test]
fn withdrawals_go_before_a_flood_that_came_first_even_if_they_come_out_of_order() {
    let (net, mut chain) = flooded();
    let withdrawals = Vec::from_iter((0..50).map(|nonce| net.withdrawal(0, nonce, Sats(1_000))));
    for withdrawal in withdrawals.iter().rev() {
        assert_eq!(chain.submit(withdrawal.clone()), Ok(Submitted::New));
    }

    let recorded = last(&net.grow(&mut chain, [0])).body.requests.clone();
    assert_eq!((&recorded[..50], recorded.len()), (&withdrawals[..], net.genesis.params.max_block_requests));
}

#[test]
fn a_request_for_which_there_is_no_room_is_refused_before_its_signature_is_checked() {
    let (net, mut chain) = flooded();
    let forged = Request { account: account(1).key(), ..transfer(&net, 0, 0) };
    assert_eq!(chain.submit(forged), Err(RequestError::MempoolFull));
}

#[test]
fn a_producer_with_no_funds_advertises_itself_in_its_own_block_under_a_flood() {
    let (net, mut chain) = flooded();
    let newcomer = producer(9).key();
    let advertisement = Request::advertise(net.id(), &producer(9), 0, None);
    assert!(matches!(chain.submit(advertisement.clone()), Err(RequestError::InsufficientBalance { .. })));

    chain.submit_for_own_block(newcomer, advertisement.clone()).unwrap();
    assert!(!last(&net.grow(&mut chain, [0])).body.requests.contains(&advertisement));
    assert_eq!(chain.obstacle(advertisement.id()), Some(Obstacle::OwnBlock(newcomer)));

    // Its first block loses a reorg, and its second carries the advertisement again.
    for _ in 0..2 {
        let parent = chain.tip_header();
        let block = chain.build_block(net.ticket(1, parent.slot), newcomer, &producer(1), &net.peg).unwrap();
        net.feed(&mut chain, [&block]);
        assert_eq!((&block.body.requests[0], chain.tip()), (&advertisement, block.id()));
        net.feed(&mut chain, &net.branch(&parent, run(0, 2)));
    }
}

#[test]
fn an_advertisement_that_has_lost_its_nonce_is_not_relied_on_for_a_block() {
    let net = Network::default();
    let mut chain = net.chain();
    let key = account(1).key();
    chain.submit_for_own_block(key, Request::advertise(net.id(), &account(1), 0, None)).unwrap();
    assert!(chain.can_produce_for(key));

    chain.submit(transfer(&net, 1, 0)).unwrap();
    net.grow(&mut chain, [0]);
    assert!(!chain.can_produce_for(key));
}

#[test]
fn accounts_take_turns_so_a_few_flooders_do_not_delay_anyone_elses_transfer() {
    let net = Network::default();
    let mut chain = net.chain();
    for nonce in 0..MAX_PENDING_OTHERS as u64 / 2 {
        [2, 3].into_iter().for_each(|flooder| _ = chain.submit(transfer(&net, flooder, nonce)).unwrap());
    }

    assert_eq!(chain.submit(transfer(&net, 1, 0)), Ok(Submitted::New));
    assert_eq!(last(&net.grow(&mut chain, [0])).body.requests[2], transfer(&net, 1, 0));
}

#[test]
fn the_mempool_holds_one_successor_for_a_key_since_the_others_would_never_pay() {
    let net = Network::default();
    let mut chain = net.chain();
    let successor = |index| Request::advertise(net.id(), &account(index), 0, Some(&producer(3)));
    chain.submit(successor(0)).unwrap();
    assert_eq!(chain.submit(successor(1)), Err(RequestError::SuccessorPending(producer(3).key())));

    chain.submit(Request::sign(net.id(), &account(0), 0, Action::Cancel)).unwrap();
    assert_eq!(chain.submit(successor(1)), Ok(Submitted::New));
}

/// Requires that account 0, which has used its first nonce, gets a burst into a full mempool.
fn assert_takes_a_burst(net: &Network, chain: &mut Chain) {
    assert!(chain.pending().filter(|request| request.is_withdrawal()).count() >= MAX_PENDING_WITHDRAWALS);
    for nonce in 1..50 {
        assert_eq!(chain.submit(net.withdrawal(0, nonce, Sats(1_000))), Ok(Submitted::New));
    }
}

#[test]
fn withdrawals_that_wait_behind_a_flood_of_transfers_give_way_to_those_that_need_not() {
    let net = Network::new(&Setup { accounts: 2_001, ..Setup::default() });
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 0, Sats(1_000))).unwrap();
    net.grow(&mut chain, [0]);
    for flooder in 1..=2_000 {
        chain.submit(transfer(&net, flooder, 0)).unwrap();
        (1..=10).for_each(|nonce| _ = chain.submit(net.withdrawal(flooder, nonce, Sats(1_000))).unwrap());
    }

    assert_takes_a_burst(&net, &mut chain);
}

#[test]
fn withdrawals_that_the_first_of_them_would_price_out_give_way() {
    let params = Params { free_backlog: 0, ..Params::default() };
    let net = Network::new(&Setup { accounts: 2_001, params, ..Setup::default() });
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 0, Sats(1_000))).unwrap();
    net.grow(&mut chain, [0]);
    for (flooder, nonce) in (1..=2_000).flat_map(|flooder| (0..10).map(move |nonce| (flooder, nonce))) {
        chain.submit(crate::fees::offering(&net, flooder, nonce, fee(&chain))).unwrap();
    }

    assert_takes_a_burst(&net, &mut chain);
}

#[test]
fn one_accounts_6000_withdrawals_take_seven_blocks_and_hold_no_other_back() {
    let net = Network::default();
    let mut chain = net.chain();
    (0..6_000).for_each(|nonce| _ = chain.submit(net.withdrawal(0, nonce, Sats(1_000))).unwrap());

    for nonce in 0..7 {
        let other = net.withdrawal(1, nonce, Sats(1_000));
        chain.submit(other.clone()).unwrap();
        assert!(last(&net.grow(&mut chain, [0])).body.requests.contains(&other));
    }
    assert_eq!(chain.account(account(0).key()).nonce, 6_000);
}

#[test]
fn a_snapshot_goes_on_showing_a_request_as_it_was_while_blocks_record_it() {
    let net = Network::default();
    let (mut chain, request) = (net.chain(), net.withdrawal(0, 0, Sats(9_000)));
    let unknown = chain.snapshot();
    chain.submit(request.clone()).unwrap();
    let waiting = chain.snapshot();
    net.grow(&mut chain, [0]);
    let (recorded, at_the_tip) = (chain.snapshot(), chain.request_status(request.id()));
    net.grow(&mut chain, [0]);

    let shown = [unknown, waiting, recorded]
        .map(|it| (it.request_status(request.id()), it.account(request.account).nonce));
    assert_eq!(shown, [(None, 0), (Some(chain::RequestStatus::Pending), 0), (at_the_tip, 1)]);
}

/// Has blocks record `requests`, and a longer branch undo them.
fn undo(net: &Network, chain: &mut Chain, requests: &[Request]) {
    let (origin, blocks) = (chain.tip_header(), requests.chunks(net.genesis.params.max_block_requests));
    let longer = net.branch(&origin, run(1, blocks.len() + 1));
    for requests in blocks {
        let block = net.block(&chain.tip_header(), 0, body(requests.to_vec()));
        net.feed(chain, [&block]);
    }
    net.feed(chain, &longer);
    assert_eq!(chain.tip(), last(&longer).id());
}

fn assert_all_get_recorded(net: &Network, chain: &mut Chain, requests: &[Request]) {
    while !last(&net.grow(chain, [0])).body.requests.is_empty() {}
    assert_eq!(requests.iter().filter(|it| chain.request_status(it.id()).is_none()).count(), 0);
}

#[test]
fn newcomers_evict_nothing_that_a_reorg_has_undone_and_find_room_beside_it() {
    let net = Network::default();
    let mut chain = net.chain();
    let undone = Vec::from_iter((0..MAX_PENDING_OTHERS as u64 + 1).map(|nonce| transfer(&net, 1, nonce)));
    undo(&net, &mut chain, &undone);

    for nonce in 0..10 {
        assert_eq!(chain.submit(transfer(&net, 2, nonce)), Ok(Submitted::New));
    }

    assert_all_get_recorded(&net, &mut chain, &undone);
}

#[test]
fn a_full_mempool_keeps_a_named_withdrawal_from_one_undone_block_even_once_it_is_signed_again() {
    let net = Network::new(&Setup { accounts: 6, ..Setup::default() });
    let mut chain = net.chain();
    let named = |once| {
        let action = net.withdrawal(0, 0, Sats(1_000)).action;
        Request::sign_as(net.id(), &account(0), once, action, "rent".parse().unwrap())
    };
    // It lasts so briefly that it ranks behind all the others.
    let [undone, again] = [9, 10].map(|last| named(Once::Named { last_height: Height(last) }));
    for (from, nonce) in
        (1..5).flat_map(|from| (0..MAX_PENDING_WITHDRAWALS as u64 / 4).map(move |it| (from, it)))
    {
        chain.submit(net.withdrawal(from, nonce, Sats(1_000))).unwrap();
    }
    undo(&net, &mut chain, std::slice::from_ref(&undone));

    assert_eq!(chain.submit(net.withdrawal(5, 0, Sats(1_000))), Ok(Submitted::New));
    assert!(chain.is_pending(&undone));
    chain.submit(again).unwrap();
    assert_eq!(chain.submit(net.withdrawal(5, 1, Sats(1_000))), Ok(Submitted::New));

    assert!(last(&net.grow(&mut chain, [0])).body.requests.iter().any(|it| it.id() == undone.id()));
}

#[test]
fn a_miner_cannot_keep_the_room_for_undone_requests_full_with_some_that_never_pay() {
    let net = Network::new(&Setup { accounts: 10, ..Setup::default() });
    let (mut chain, full) = (net.chain(), net.genesis.params.max_block_requests);
    let pay = |from, nonce, to, btc: u64| {
        Request::transfer(net.id(), &account(from), nonce, account(to).key(), Sats(btc * 100_000_000))
    };
    for from in 2..10 {
        // The winning branch takes the first nonce, and the money.
        let origin = chain.tip_header();
        let requests =
            Vec::from_iter((0..=MAX_PENDING_WITHDRAWALS as u64 / 2).map(|it| pay(from, it, from, 5)));
        for requests in requests.chunks(full) {
            let block = net.block(&chain.tip_header(), 0, body(requests.to_vec()));
            net.feed(&mut chain, [&block]);
        }
        let rival = net.block(&origin, 1, body([pay(from, 0, 0, 9)]));
        let longer = net.branch(&rival.header, run(1, 11));
        net.feed(&mut chain, [&rival].into_iter().chain(&longer));
    }
    assert_eq!(chain.pending_count(), 4 * MAX_PENDING_WITHDRAWALS);

    let honest = [transfer(&net, 1, 0)];
    undo(&net, &mut chain, &honest);

    assert_eq!(chain.pending_count(), 4 * MAX_PENDING_WITHDRAWALS);
    assert_all_get_recorded(&net, &mut chain, &honest);
}

/// The room for withdrawals is full of some that offer too little, each from an account of its own.
fn full_of_held_withdrawals() -> (Network, Chain) {
    let net = Network::new(&Setup { accounts: MAX_PENDING_WITHDRAWALS + 1, ..Setup::default() });
    let mut chain = net.chain();
    for flooder in 1..=MAX_PENDING_WITHDRAWALS {
        assert!(chain.submit(crate::fees::offering(&net, flooder, 0, Sats(1))).is_ok());
    }
    (net, chain)
}

#[test]
#[should_panic(expected = "requests that pay nothing keep it out")]
fn held_withdrawals_do_not_keep_out_one_that_has_overtaken_its_predecessor() {
    let (net, mut chain) = full_of_held_withdrawals();

    let outcome = chain.submit(net.withdrawal(0, 1, Sats(1_000)));

    assert!(outcome.is_ok(), "requests that pay nothing keep it out");
}

#[test]
fn held_withdrawals_that_each_have_an_account_keep_out_only_one_that_comes_out_of_order() {
    let (net, mut chain) = full_of_held_withdrawals();

    let in_order = [0, 1].map(|nonce| net.withdrawal(0, nonce, Sats(1_000)));
    assert_eq!(chain.submit(in_order[1].clone()), Err(RequestError::MempoolFull));

    in_order.iter().for_each(|it| assert_eq!(chain.submit(it.clone()), Ok(Submitted::New)));
    assert_all_get_recorded(&net, &mut chain, &in_order);
}
