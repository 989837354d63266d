//! Requests that have a reference and a last height in place of a nonce.

use chain::testing::{Network, Setup, account, recipient};
use chain::{
    Action, DEFAULT_LIFETIME_BLOCKS, Ending, MAX_PENDING_PER_ACCOUNT, MAX_PENDING_WITHDRAWALS, Obstacle,
    Once, Params, Request, RequestError, RequestStatus, Submitted,
};
use primitives::{Height, Sats};
use store::MemoryStore;

use crate::references::{NAMED, assert_invalid, mine, seal_tip, sign, transfer, withdraw};
use crate::{body, fee, run};

/// Each account has ten.
const COIN: u64 = 100_000_000;

fn until(last_height: u64) -> Once {
    Once::Named { last_height: Height(last_height) }
}

fn underpriced(sats: u64) -> Action {
    Action::Withdraw { script: recipient(0), amount: Sats(sats), max_fee: Sats(1) }
}

fn offering(net: &Network, max_fee: u64, last_height: u64) -> Request {
    let action = Action::Withdraw { script: recipient(0), amount: Sats(50_000), max_fee: Sats(max_fee) };
    sign(net, until(last_height), "rent", action)
}

fn numbered(net: &Network, from: usize, once: Once, number: usize, action: Action) -> Request {
    Request::sign_as(net.id(), &account(from), once, action, number.to_string().parse().unwrap())
}

#[test]
fn however_often_it_is_signed_it_is_one_request_which_keeps_its_turn_and_uses_no_nonce() {
    let net = Network::default();
    let mut chain = net.chain();
    let [first, longer, shorter] =
        [50, 60, 40].map(|last| sign(&net, until(last), "rent", withdraw(9 * COIN)));
    let later = sign(&net, NAMED, "wages", withdraw(9_000));

    let taken = [&first, &later, &longer, &shorter].map(|it| chain.submit(it.clone()).unwrap());

    assert_eq!(taken, [Submitted::New, Submitted::New, Submitted::Known, Submitted::Known]);
    assert_eq!(mine(&net, &mut chain), [longer, later]);
    assert_eq!(chain.submit(first.clone()), Ok(Submitted::Known));
    assert_eq!(mine(&net, &mut chain), []);
    assert_eq!(chain.account(first.account).nonce, 0);
}

#[test]
fn it_needs_a_reference_and_nobody_else_can_change_its_last_height_or_give_it_a_nonce() {
    let net = Network::default();
    let (mut chain, rent) = (net.chain(), sign(&net, until(0), "rent", withdraw(9_000)));
    for (request, why) in [
        (sign(&net, NAMED, "", withdraw(9_000)), RequestError::CannotBeNamed),
        (sign(&net, NAMED, "key", Action::Advertise { replaces: None }), RequestError::CannotBeNamed),
        (Request { once: NAMED, ..rent.clone() }, RequestError::BadSignature),
        (Request { once: Once::Nonce(0), ..rent }, RequestError::BadSignature),
    ] {
        assert_eq!(chain.submit(request.clone()), Err(why));
        assert_invalid(&net, &mut chain, &[request], why);
    }
}

#[test]
fn a_rival_contests_the_reference_until_it_is_sealed() {
    let net = Network::default();
    let mut chain = net.chain();
    let [winner, loser] = [9_000, 8_000].map(|sats| sign(&net, NAMED, "rent", withdraw(sats)));
    chain.submit(winner).unwrap();

    assert_eq!(chain.submit(loser.clone()), Err(RequestError::ReferenceContested));
    mine(&net, &mut chain);
    assert_eq!(chain.submit(loser.clone()), Err(RequestError::ReferenceContested));
    seal_tip(&net, &mut chain);
    assert_eq!(chain.submit(loser), Err(RequestError::ReferenceUsed));
}

#[test]
fn it_leaves_the_mempool_when_a_request_with_a_nonce_takes_its_reference() {
    let net = Network::default();
    let (mut chain, winner) = (net.chain(), sign(&net, Once::Nonce(0), "rent", withdraw(9 * COIN)));
    chain.submit(winner.clone()).unwrap();
    chain.submit(sign(&net, NAMED, "rent", withdraw(9 * COIN))).unwrap();

    assert_eq!(mine(&net, &mut chain), [winner]);
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn held_requests_of_either_kind_block_no_named_one_and_a_held_one_can_be_repriced() {
    let net = Network::default();
    let mut chain = net.chain();
    let held =
        [(NAMED, "rent"), (Once::Nonce(0), "")].map(|(once, it)| sign(&net, once, it, underpriced(6 * COIN)));
    let [large, small] =
        [("a", 5 * COIN), ("b", COIN)].map(|(name, sats)| sign(&net, NAMED, name, transfer(sats)));
    for request in held.iter().chain([&net.withdrawal(0, 1, Sats(COIN)), &large, &small]) {
        assert_eq!(chain.submit(request.clone()), Ok(Submitted::New));
    }
    let too_low = RequestError::FeeTooLow { fee: fee(&chain), max_fee: Sats(1) };
    assert_eq!(chain.obstacle(held[0].id()), Some(Obstacle::Refused(too_low)));
    assert_eq!(chain.obstacle(large.id()), None);
    assert_eq!(chain.available(large.account), Sats(4 * COIN - 200));
    assert_eq!(mine(&net, &mut chain), [large, small]);

    chain.submit(Request::transfer(net.id(), &account(1), 0, account(0).key(), Sats(6 * COIN))).unwrap();
    mine(&net, &mut chain);
    let repriced = sign(&net, NAMED, "rent", withdraw(6 * COIN));
    assert_eq!((repriced.id(), chain.submit(repriced.clone())), (held[0].id(), Ok(Submitted::New)));
    assert_eq!(mine(&net, &mut chain), [repriced]);
}

#[test]
fn one_that_its_account_can_no_longer_pay_reserves_nothing_and_is_forgotten_after_a_day() {
    let net = Network::default();
    let mut chain = net.chain();
    chain.submit(sign(&net, NAMED, "large", withdraw(8 * COIN))).unwrap();
    let elsewhere = net.block(&chain.tip_header(), 1, body([sign(&net, NAMED, "other", transfer(5 * COIN))]));
    net.feed(&mut chain, [&elsewhere]);

    let small = [sign(&net, NAMED, "small", withdraw(COIN)), net.withdrawal(0, 0, Sats(COIN))];
    small.iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());

    assert_eq!((mine(&net, &mut chain), chain.pending_count()), (small.into(), 1));
    net.grow(&mut chain, run(0, 3_000));
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_cancellation_uses_the_reference_up_for_every_signature() {
    let net = Network::default();
    let mut chain = net.chain();
    let [held, repriced, cancellation] =
        [underpriced(9_000), withdraw(9_000), Action::Cancel].map(|it| sign(&net, NAMED, "rent", it));
    chain.submit(held.clone()).unwrap();

    assert_eq!(chain.submit(sign(&net, until(50), "rent", Action::Cancel)), Ok(Submitted::New));
    assert_eq!(chain.submit(cancellation.clone()), Ok(Submitted::Known));
    assert_eq!(chain.submit(repriced.clone()), Err(RequestError::ReferenceContested));
    assert_eq!(mine(&net, &mut chain), [cancellation]);
    assert_eq!(chain.ending(held.id()), None);

    seal_tip(&net, &mut chain);
    assert_eq!(chain.ending(held.id()), Some(Ending::ReferenceCancelled));
    assert_eq!(chain.submit(repriced), Err(RequestError::ReferenceUsed));
}

#[test]
fn a_refused_one_does_not_come_back_when_money_arrives_after_its_last_height() {
    let mut net = Network::default();
    let mut chain = net.chain();
    let refused = sign(&net, until(1), "rent", withdraw(15 * COIN));
    assert!(matches!(chain.submit(refused.clone()), Err(RequestError::InsufficientBalance { .. })));
    net.peg.deposit(refused.account, Sats(10 * COIN));
    mine(&net, &mut chain);

    assert_eq!(chain.submit(refused.clone()), Err(RequestError::Expiring(Height(1))));
    assert_invalid(&net, &mut chain, std::slice::from_ref(&refused), RequestError::Expiring(Height(1)));
    seal_tip(&net, &mut chain);
    assert_eq!(chain.submit(refused), Err(RequestError::Expired(Height(1))));

    let just_in_time = sign(&net, until(2), "rent", withdraw(15 * COIN));
    chain.submit(just_in_time.clone()).unwrap();
    assert_eq!(mine(&net, &mut chain), [just_in_time]);
}

#[test]
fn the_mempool_holds_it_up_to_its_last_height() {
    let net = Network::default();
    let (mut chain, held) = (net.chain(), sign(&net, until(2), "rent", underpriced(9_000)));
    chain.submit(held.clone()).unwrap();

    for status in [Some(RequestStatus::Pending), None] {
        mine(&net, &mut chain);
        assert_eq!(chain.request_status(held.id()), status);
    }
}

#[test]
fn a_higher_offer_that_expires_sooner_leaves_the_one_that_lasts_longer_whichever_came_first() {
    let net = Network::default();
    let offer =
        |max_fee| Action::Withdraw { script: recipient(0), amount: Sats(9_000), max_fee: Sats(max_fee) };
    let [lasting, middle, brief] =
        [(50, 1), (3, 2), (2, 3)].map(|(last, max_fee)| sign(&net, until(last), "rent", offer(max_fee)));
    for order in [[&lasting, &middle, &brief], [&brief, &lasting, &middle]] {
        let mut chain = net.chain();
        order.into_iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
        assert_eq!(Vec::from_iter(chain.pending()), [&brief]);

        net.grow(&mut chain, [0; 4]);
        assert_eq!(Vec::from_iter(chain.pending()), [&lasting]);
    }
}

/// Those that a block has no room for would expire, and so would have been gossiped for nothing.
#[test]
fn one_that_expires_before_the_mempool_has_drained_is_kept_but_not_relayed() {
    let params = Params { max_block_requests: 4, ..Params::default() };
    let net = Network::new(&Setup { params, ..Setup::default() });
    let mut chain = net.chain();
    let mut relayed = |numbers: std::ops::Range<usize>, last| {
        let flood = numbers.map(|number| numbered(&net, 0, until(last), number, transfer(1_000)));
        flood.filter(|request| chain.submit(request.clone()).unwrap() == Submitted::New).count()
    };

    assert_eq!([relayed(0..100, 1), relayed(100..110, 26)], [4, 4]);
    assert_eq!(chain.pending_count(), 110);
}

#[test]
fn a_reorg_returns_it_to_the_mempool_unless_the_new_chain_has_its_reference_or_has_passed_it() {
    let net = Network::default();
    let mut chain = net.chain();
    let [lost, shared, beaten, late] = [(NAMED, "a"), (NAMED, "b"), (NAMED, "c"), (until(2), "d")]
        .map(|(once, reference)| sign(&net, once, reference, withdraw(9_000)));
    let origin = chain.tip_header();
    net.feed(&mut chain, [&net.block(&origin, 0, body([lost.clone(), shared.clone(), beaten, late]))]);

    let other = net.block(&origin, 1, body([shared, sign(&net, NAMED, "c", transfer(1))]));
    net.feed(&mut chain, [&other].into_iter().chain(&net.branch(&other.header, [1])));

    assert_eq!(Vec::from_iter(chain.pending()), [&lost]);
}

#[test]
fn one_balance_backs_only_as_many_as_it_can_pay_whether_they_are_held_or_ready_or_have_nonces() {
    let net = Network::new(&Setup { balance: Sats(100_000), ..Setup::default() });
    let mut chain = net.chain();
    let mut taken = |first: usize, once: fn(u64) -> Once, action: Action| {
        let flood = (0..100).map(|it| numbered(&net, 0, once(it as u64), first + it, action.clone()));
        flood.take_while(|request| chain.submit(request.clone()).is_ok()).count()
    };

    assert_eq!(taken(0, |_| NAMED, underpriced(9_000)), 11);
    assert_eq!(taken(100, |_| NAMED, withdraw(40_000)), 2);
    assert_eq!(taken(200, Once::Nonce, withdraw(7_000)), 2);
    assert_eq!(taken(300, |_| NAMED, withdraw(2_000)), 2);
}

/// It never pays, and its expiry frees the balance for the next.
#[test]
fn one_that_is_held_and_soon_expires_is_kept_but_not_relayed() {
    let net = Network::default();
    let mut chain = net.chain();
    for (number, (once, action, outcome)) in [
        (until(100), underpriced(9_000), Submitted::Known),
        (until(100), withdraw(9_000), Submitted::New),
        (until(DEFAULT_LIFETIME_BLOCKS), underpriced(9_000), Submitted::New),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(chain.submit(numbered(&net, 0, once, number, action)), Ok(outcome));
    }
    assert_eq!(chain.pending_count(), 3);
}

#[test]
fn a_rich_account_has_a_limit_too_at_which_it_can_still_cancel() {
    let net = Network::default();
    let (mut chain, most) = (net.chain(), MAX_PENDING_PER_ACCOUNT as usize);
    let mut submit = |number, action| chain.submit(numbered(&net, 0, NAMED, number, action));
    (0..most).for_each(|number| _ = submit(number, withdraw(1_000)).unwrap());

    assert_eq!(submit(most, withdraw(1_000)), Err(RequestError::AccountFull));
    assert_eq!(submit(0, Action::Cancel), Ok(Submitted::New));
}

/// The newcomers end up further back in their own account's line than any of the flood is.
#[test]
fn a_flood_that_is_held_or_about_to_expire_gives_way_in_a_full_mempool() {
    let net = Network::new(&Setup { accounts: 1 + MAX_PENDING_WITHDRAWALS / 20, ..Setup::default() });
    for (once, action) in [(NAMED, underpriced(1_000)), (until(3), withdraw(1_000))] {
        let mut chain = net.chain();
        for number in 0..MAX_PENDING_WITHDRAWALS {
            chain.submit(numbered(&net, 1 + number / 20, once, number, action.clone())).unwrap();
        }

        for number in 0..30 {
            assert_eq!(chain.submit(numbered(&net, 0, NAMED, number, withdraw(1_000))), Ok(Submitted::New));
        }
        assert_eq!(chain.submit(numbered(&net, 0, once, 30, action)), Err(RequestError::MempoolFull));
        assert_eq!(chain.pending_count(), MAX_PENDING_WITHDRAWALS);
    }
}

#[test]
fn withdrawals_are_recorded_as_they_came_and_accounts_take_turns_at_transfers() {
    let params = Params { max_block_requests: 22, ..Setup::default().params };
    let net = Network::new(&Setup { params, ..Setup::default() });
    let mut chain = net.chain();
    let transfers =
        Vec::from_iter((0..6).map(|number| numbered(&net, 2 + number / 5, NAMED, number, transfer(1))));
    let withdrawals = Vec::from_iter((0..20).map(|number| numbered(&net, 0, NAMED, number, withdraw(1_000))));
    transfers.iter().chain(&withdrawals).for_each(|it| _ = chain.submit(it.clone()).unwrap());

    let firsts = [0, 5].map(|number| transfers[number].clone());
    assert_eq!(mine(&net, &mut chain), [withdrawals, firsts.into()].concat());
}

#[test]
fn an_account_says_which_nonce_holds_it_up_also_if_that_is_missing() {
    let net = Network::default();
    let (mut chain, key) = (net.chain(), account(0).key());
    chain.submit(sign(&net, NAMED, "rent", underpriced(9_000))).unwrap();
    assert_eq!(chain.hold_on(key), None);

    chain.submit(net.withdrawal(0, 1, Sats(9_000))).unwrap();
    assert_eq!(chain.hold_on(key), Some((Obstacle::Gap(0), None)));

    let held = sign(&net, Once::Nonce(0), "", underpriced(9_000));
    chain.submit(held.clone()).unwrap();
    let too_low = RequestError::FeeTooLow { fee: fee(&chain), max_fee: Sats(1) };
    assert_eq!(chain.hold_on(key), Some((Obstacle::Behind(0, too_low), Some(held.id()))));

    chain.submit(net.withdrawal(0, 0, Sats(9_000))).unwrap();
    assert_eq!(chain.hold_on(key), None);
}

#[test]
fn the_highest_offer_that_has_not_expired_is_the_one_that_waits_in_whatever_order_they_came() {
    let net = Network::default();
    let offers = [(4, 2), (3, 4), (2, 6), (1, 8)].map(|(max_fee, last)| offering(&net, max_fee, last));
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [3, 0, 1, 2], [1, 3, 0, 2]] {
        let mut chain = net.chain();
        order.into_iter().for_each(|it| _ = chain.submit(offers[it].clone()).unwrap());

        for offer in &offers {
            assert_eq!(Vec::from_iter(chain.pending()), [offer]);
            net.grow(&mut chain, run(0, 2));
        }
        assert_eq!(chain.pending_count(), 0);
    }
}

#[test]
fn a_signature_for_which_there_is_no_room_is_refused_but_not_one_that_beats_them_all() {
    let net = Network::default();
    let mut chain = net.chain();
    (0..16).for_each(|step| _ = chain.submit(offering(&net, 50 - step, 100 + step)).unwrap());

    assert_eq!(chain.submit(offering(&net, 1, 200)), Err(RequestError::TooManySignatures));
    assert_eq!(chain.submit(offering(&net, 51, 99)), Err(RequestError::TooManySignatures));
    chain.submit(offering(&net, 40, 110)).unwrap();
    chain.submit(offering(&net, 50, 115)).unwrap();
    chain.submit(offering(&net, 1, 200)).unwrap();
}

#[test]
fn a_renewal_from_before_or_after_its_block_takes_over_when_a_reorg_undoes_an_expired_signature() {
    let net = Network::default();
    let (short, renewal) = (offering(&net, 1_000, 1), offering(&net, 999, 100));
    for is_renewed_first in [true, false] {
        let mut chain = net.chain();
        chain.submit(short.clone()).unwrap();
        if is_renewed_first {
            chain.submit(renewal.clone()).unwrap();
        }
        assert_eq!(mine(&net, &mut chain), std::slice::from_ref(&short));
        if !is_renewed_first {
            chain.submit(renewal.clone()).unwrap();
        }

        net.feed(&mut chain, &net.branch(&net.genesis.header(), run(1, 2)));

        assert_eq!(mine(&net, &mut chain), std::slice::from_ref(&renewal));
    }
}

#[test]
fn a_better_signature_outlives_the_block_that_records_a_worse_one() {
    let net = Network::default();
    for (worse, better) in [((1_000, 1), (1_000, 100)), ((1_000, 100), (2_000, 100))] {
        let [worse, better] = [worse, better].map(|(fee, last)| offering(&net, fee, last));
        for arrivals in [vec![&worse, &better], vec![&better]] {
            let mut chain = net.chain();
            arrivals.into_iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
            net.feed(&mut chain, [&net.block(&net.genesis.header(), 0, body([worse.clone()]))]);

            net.feed(&mut chain, &net.branch(&net.genesis.header(), run(1, 2)));

            assert_eq!(mine(&net, &mut chain), std::slice::from_ref(&better));
        }
    }
}

#[test]
fn a_recorded_renewal_outlives_a_branch_that_records_the_first_signature() {
    let net = Network::default();
    let (mut chain, short, renewal) = (net.chain(), offering(&net, 1_000, 1), offering(&net, 1_000, 100));
    chain.submit(renewal.clone()).unwrap();
    mine(&net, &mut chain);
    let rival = net.block(&net.genesis.header(), 1, body([short]));
    net.feed(&mut chain, [&rival, &net.block(&rival.header, 1, body([]))]);

    net.feed(&mut chain, &net.branch(&net.genesis.header(), run(2, 3)));

    assert_eq!(mine(&net, &mut chain), [renewal]);
}

#[test]
fn a_renewal_outlives_a_seal_at_the_height_from_which_a_reorg_has_moved_its_request() {
    let net = Network::default();
    let (mut chain, short, renewal) = (net.chain(), offering(&net, 1_000, 2), offering(&net, 1_000, 100));
    chain.submit(short.clone()).unwrap();
    mine(&net, &mut chain);
    chain.submit(renewal.clone()).unwrap();
    let empty = net.block(&net.genesis.header(), 1, body([]));
    net.feed(&mut chain, [&empty, &net.block(&empty.header, 1, body([short]))]);
    chain.add_seal(net.seal(&chain, empty.id())).unwrap();
    mine(&net, &mut chain);

    net.feed(&mut chain, &net.branch(&empty.header, run(2, 3)));

    assert_eq!(mine(&net, &mut chain), [renewal]);
}

#[test]
fn a_cancelled_request_is_still_called_cancelled_after_a_restart() {
    let net = Network::default();
    for (once, reference, ending) in
        [(NAMED, "rent", Ending::ReferenceCancelled), (Once::Nonce(0), "", Ending::NonceCancelled)]
    {
        let store = MemoryStore::shared();
        let mut chain = net.open(store.clone());
        let [held, cancellation] =
            [underpriced(9_000), Action::Cancel].map(|it| sign(&net, once, reference, it));
        for request in [&held, &cancellation] {
            chain.submit(request.clone()).unwrap();
        }
        mine(&net, &mut chain);
        assert_eq!(chain.ending(held.id()), None);
        seal_tip(&net, &mut chain);

        assert_eq!(net.open(store).ending(held.id()), Some(ending));
    }
}

#[test]
fn a_recorded_request_that_loses_a_reorg_to_its_cancellation_is_called_cancelled() {
    let net = Network::default();
    let mut chain = net.chain();
    let [payment, cancellation] = [withdraw(9_000), Action::Cancel].map(|it| sign(&net, NAMED, "rent", it));
    chain.submit(payment.clone()).unwrap();
    mine(&net, &mut chain);

    let rival = net.block(&net.genesis.header(), 1, body([cancellation]));
    net.feed(&mut chain, [&rival, &net.block(&rival.header, 1, body([]))]);
    seal_tip(&net, &mut chain);

    assert_eq!(chain.ending(payment.id()), Some(Ending::ReferenceCancelled));
}

#[test]
fn a_request_whose_reference_was_cancelled_under_a_nonce_is_called_cancelled() {
    let net = Network::default();
    let mut chain = net.chain();
    let held = sign(&net, NAMED, "rent", underpriced(9_000));
    chain.submit(held.clone()).unwrap();
    chain.submit(sign(&net, Once::Nonce(0), "rent", Action::Cancel)).unwrap();
    assert_eq!(mine(&net, &mut chain).len(), 1);
    seal_tip(&net, &mut chain);

    assert_eq!(chain.ending(held.id()), Some(Ending::ReferenceCancelled), "it is called unknown");
    assert!(chain.is_cancelled(&sign(&net, NAMED, "rent", withdraw(8_000))), "a node need not have held it");
}

#[test]
fn a_cancellation_of_its_nonce_cancels_a_request_whatever_reference_it_has() {
    for reference in ["", "rent", "other"] {
        let net = Network::default();
        let mut chain = net.chain();
        let held = sign(&net, Once::Nonce(0), "rent", underpriced(9_000));
        chain.submit(held.clone()).unwrap();
        chain.submit(sign(&net, Once::Nonce(0), reference, Action::Cancel)).unwrap();
        mine(&net, &mut chain);
        assert!(!chain.is_cancelled(&held));
        seal_tip(&net, &mut chain);

        assert!(chain.is_cancelled(&held), "{reference:?}");
        assert_eq!(chain.ending(held.id()), Some(Ending::NonceCancelled));
    }
}

#[test]
fn a_request_that_waits_only_to_use_up_its_nonce_is_not_open() {
    let net = Network::default();
    let mut chain = net.chain();
    let held = sign(&net, Once::Nonce(1), "rent", withdraw(9_000));
    chain.submit(held.clone()).unwrap();
    assert!(chain.is_open(&held));

    let cancellation = sign(&net, NAMED, "rent", Action::Cancel);
    net.feed(&mut chain, [&net.block(&net.genesis.header(), 1, body([cancellation]))]);
    assert!(chain.is_pending(&held) && !chain.is_open(&held));
    assert_eq!(chain.sealed_refusal(&held), None);

    seal_tip(&net, &mut chain);
    assert_eq!(chain.sealed_refusal(&held), Some(RequestError::ReferenceUsed));
}
