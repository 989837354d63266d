//! Keys that pay from another key's account, and what a thief can do with one.

use chain::testing::{Network, Setup, account, producer, recipient};
use chain::{
    Action, CHAIN_VERSION, Chain, DAY_SLOTS, Fits, Genesis, HOUR_SLOTS, MAX_PENDING_OTHERS,
    MAX_PENDING_PER_ACCOUNT, MAX_PENDING_PER_SPENDER, Obstacle, Once, Params, Reference, Request,
    RequestError, RequestStatus, Submitted,
};
use primitives::{Height, Key, Sats, SecretKey, Slot};
use store::{MemoryStore, Store};

use crate::references::{NAMED, assert_invalid, mine, seal_tip, sign, transfer, withdraw};
use crate::{body, fee, offer, run};

/// What a transfer or a cancellation costs.
const FEE: u64 = 100;
const LIMIT: u64 = 100_000;
const MAX_PENDING_REVOCATIONS: usize = 5_000;

fn network(max_block_requests: usize) -> Network {
    let setup = Setup::default();
    let params = Params { max_block_requests, ..setup.params };
    Network::with(Genesis { version: CHAIN_VERSION, params, ..Setup::default().genesis() })
}

fn cold() -> Key {
    account(0).key()
}

fn hot(number: usize) -> SecretKey {
    account(100 + number)
}

fn appoint(net: &Network, nonce: u64, spender: usize, limit: u64) -> Request {
    let action = Action::Appoint { spender: hot(spender).key(), daily_limit: Sats(limit) };
    sign(net, Once::Nonce(nonce), "", action)
}

fn revoke(net: &Network, spender: usize) -> Request {
    Request::revocation(net.id(), &account(0), hot(spender).key())
}

fn by(net: &Network, spender: usize, reference: impl ToString, action: Action) -> Request {
    Request::sign_for(net.id(), &hot(spender), cold(), NAMED, action, reference.to_string().parse().unwrap())
}

/// Spenders 0 and 1 each have `limit`.
fn appointed(net: &Network, limit: u64) -> Chain {
    let mut chain = net.chain();
    (0..2).for_each(|it| _ = chain.submit(appoint(net, it, it as usize, limit)).unwrap());
    assert_eq!(mine(net, &mut chain).len(), 2);
    chain
}

/// What the node's first block after `slot` records.
fn mine_after(net: &Network, chain: &mut Chain, slot: u64) -> Vec<Request> {
    let block =
        chain.build_block(net.ticket(0, Slot(slot)), producer(0).key(), &producer(0), &net.peg).unwrap();
    net.feed(chain, [&block]);
    block.body.requests
}

fn over(net: &Network, needed: u64, left: u64, (hour, hours): (u64, u64)) -> RequestError {
    let fits = Fits::Later { at: net.genesis.start_of(Slot(hour * HOUR_SLOTS)), hours };
    RequestError::OverLimit { needed: Sats(needed), left: Sats(left), fits }
}

#[test]
fn a_spender_pays_from_the_accounts_balance_up_to_its_limit_with_every_fee_counted() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let before = chain.account(cold());
    let rest = LIMIT - (50_000 + fee(&chain).0) - FEE - FEE;
    let all = [
        by(&net, 0, "a", withdraw(50_000)),
        by(&net, 0, "b", Action::Cancel),
        by(&net, 0, "c", transfer(rest)),
    ];
    all.iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
    let more = by(&net, 0, "d", Action::Cancel);

    assert_eq!(chain.submit(more.clone()), Err(over(&net, FEE, 0, (25, 25))));
    assert_invalid(
        &net,
        &mut chain,
        &[&all[..], std::slice::from_ref(&more)].concat(),
        over(&net, FEE, 0, (25, 25)),
    );
    assert_eq!(mine(&net, &mut chain), all);
    assert_invalid(&net, &mut chain, &[more], over(&net, FEE, 0, (25, 25)));
    assert_eq!(chain.account(cold()).balance, Sats(before.balance.0 - LIMIT));
    assert_eq!(chain.account(cold()).nonce, before.nonce);
    assert_eq!(chain.spender(cold(), hot(1).key()).unwrap().available, Sats(LIMIT));
}

#[test]
fn a_key_is_known_as_a_spender_from_its_first_signature_on_however_many_strangers_appoint_it() {
    let (net, store) = (network(1_000), MemoryStore::shared());
    let (mut chain, key) = (net.open(store.clone()), hot(0).key());
    chain.submit(appoint(&net, 0, 0, LIMIT)).unwrap();
    mine(&net, &mut chain);
    assert_eq!(chain.spends_for(key), None);

    chain.submit(by(&net, 0, "first", Action::Cancel)).unwrap();
    assert_eq!(chain.spends_for(key), Some(cold()));

    let strangers = || (1..100).map(hot);
    for (number, it) in strangers().enumerate() {
        let gift = Action::Transfer { to: it.key(), amount: Sats(10_000) };
        chain.submit(sign(&net, NAMED, &number.to_string(), gift)).unwrap();
    }
    mine(&net, &mut chain);
    for it in strangers() {
        let appointment = Action::Appoint { spender: key, daily_limit: Sats(LIMIT) };
        chain.submit(Request::sign(net.id(), &it, 0, appointment)).unwrap();
    }
    assert_eq!(mine_after(&net, &mut chain, 3 * DAY_SLOTS).len(), 99);
    seal_tip(&net, &mut chain);
    assert_eq!([chain.spends_for(key), net.open(store).spends_for(key)], [Some(cold()); 2]);
}

#[test]
fn while_the_chains_time_lags_a_spenders_request_waits_and_the_owners_does_not() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let (delegated, own) = (by(&net, 0, "a", transfer(9_000)), sign(&net, NAMED, "b", transfer(9_000)));
    [&delegated, &own].into_iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());

    chain.set_lagging(true);
    assert_eq!([delegated.id(), own.id()].map(|it| chain.obstacle(it)), [Some(Obstacle::Lag), None]);
    assert_eq!(mine(&net, &mut chain), [own]);

    chain.set_lagging(false);
    assert_eq!(mine(&net, &mut chain), [delegated]);
}

#[test]
fn what_was_spent_counts_for_a_whole_day_and_a_new_limit_does_not_forget_it() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    chain.submit(by(&net, 0, "late", transfer(LIMIT - FEE))).unwrap();
    assert_eq!(mine_after(&net, &mut chain, DAY_SLOTS - HOUR_SLOTS / 2).len(), 1);
    chain.submit(appoint(&net, 2, 0, LIMIT + 1)).unwrap();
    assert_eq!(mine_after(&net, &mut chain, 2 * DAY_SLOTS - HOUR_SLOTS / 2).len(), 1);
    let next = by(&net, 0, "next", transfer(LIMIT - FEE));

    assert_eq!(chain.submit(next.clone()), Err(over(&net, LIMIT, 1, (48, 1))));
    mine_after(&net, &mut chain, 2 * DAY_SLOTS);
    let too_large =
        RequestError::OverLimit { needed: Sats(LIMIT + FEE), left: Sats(LIMIT + 1), fits: Fits::Never };
    assert_eq!(chain.submit(by(&net, 0, "large", transfer(LIMIT))), Err(too_large));
    chain.submit(next.clone()).unwrap();
    assert_eq!(mine(&net, &mut chain), [next]);
}

#[test]
fn a_waiting_request_that_a_lower_limit_holds_says_when_it_fits_and_holds_up_no_other() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let [first, large, small] =
        [("a", 30_000), ("b", 40_000), ("c", 9_000)].map(|it| by(&net, 0, it.0, transfer(it.1)));
    [&first, &large].into_iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
    let lowering = net.block(&chain.tip_header(), 1, body([appoint(&net, 2, 0, 50_000)]));
    net.feed(&mut chain, [&lowering]);

    assert_eq!(chain.obstacle(large.id()), Some(Obstacle::Refused(over(&net, 40_100, 19_900, (25, 25)))));
    chain.submit(small.clone()).unwrap();
    assert_eq!(mine(&net, &mut chain), [first, small]);
    assert_eq!(mine_after(&net, &mut chain, 25 * HOUR_SLOTS), [large]);
}

#[test]
fn only_an_appointed_key_signs_and_only_named_payments_and_cancellations() {
    use RequestError::{BadSignature, MisshapenAppointment, NotASpender, NotForSpenders, UnfitSpender};

    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let as_spender =
        |once, action| Request::sign_for(net.id(), &hot(0), cold(), once, action, Reference::default());
    let (raise, end) = (appoint(&net, 2, 0, u64::MAX).action, revoke(&net, 1).action);
    let own = sign(&net, NAMED, "rent", transfer(1));
    let appointing =
        |spender| sign(&net, Once::Nonce(2), "", Action::Appoint { spender, daily_limit: Sats(1) });
    let of_another =
        Request::sign_for(net.id(), &hot(0), account(1).key(), NAMED, transfer(1), own.reference.clone());
    for (request, why) in [
        (by(&net, 2, "rent", transfer(1)), NotASpender(hot(2).key())),
        (of_another, NotASpender(hot(0).key())),
        (revoke(&net, 2), NotASpender(hot(2).key())),
        (as_spender(Once::Nonce(2), transfer(1)), NotForSpenders),
        (as_spender(Once::Nonce(2), raise.clone()), NotForSpenders),
        (as_spender(Once::Revocation, end.clone()), NotForSpenders),
        (by(&net, 0, "raise", raise.clone()), RequestError::CannotBeNamed),
        (Request { spender: Some(hot(1).key()), ..by(&net, 0, "rent", transfer(1)) }, BadSignature),
        (Request { spender: None, ..by(&net, 0, "rent", transfer(1)) }, BadSignature),
        (Request { spender: Some(cold()), ..own }, UnfitSpender),
        (appointing(cold()), UnfitSpender),
        (appointing(Key([u8::MAX; 32])), UnfitSpender),
        (sign(&net, Once::Nonce(2), "raise", raise), MisshapenAppointment),
        (sign(&net, Once::Nonce(2), "", end), MisshapenAppointment),
        (sign(&net, Once::Revocation, "", transfer(1)), MisshapenAppointment),
    ] {
        assert_eq!(borsh::from_slice::<Request>(&borsh::to_vec(&request).unwrap()).unwrap(), request);
        assert_eq!(chain.submit(request.clone()), Err(why));
        assert_invalid(&net, &mut chain, &[request], why);
    }
}

#[test]
fn older_rules_neither_record_a_spenders_request_nor_call_it_known() {
    let net = Network::default();
    let mut chain = net.chain();
    chain.submit(sign(&net, NAMED, "recorded", transfer(1))).unwrap();
    mine(&net, &mut chain);
    chain.submit(sign(&net, NAMED, "waiting", transfer(1))).unwrap();

    let same_ids = ["recorded", "waiting"].map(|it| by(&net, 0, it, transfer(1)));
    for request in same_ids.into_iter().chain([appoint(&net, 0, 0, LIMIT), revoke(&net, 0)]) {
        assert_eq!(chain.submit(request.clone()), Err(RequestError::NeedsNewerRules));
        assert_invalid(&net, &mut chain, &[request], RequestError::NeedsNewerRules);
    }
}

#[test]
fn a_revocation_needs_no_money_and_no_nonce_and_is_for_good() {
    let net = network(1_000);
    let (mut chain, in_advance) = (appointed(&net, u64::MAX), revoke(&net, 0));
    chain.submit(sign(&net, Once::Nonce(2), "", transfer(1))).unwrap();
    mine(&net, &mut chain);
    chain.submit(by(&net, 0, "all", transfer(chain.account(cold()).balance.0 - FEE))).unwrap();
    mine(&net, &mut chain);
    assert_eq!(chain.account(cold()).balance, Sats::ZERO);

    assert_eq!(chain.submit(in_advance.clone()), Ok(Submitted::New));
    assert_eq!(mine(&net, &mut chain), std::slice::from_ref(&in_advance));

    chain.submit(Request::transfer(net.id(), &account(1), 0, cold(), Sats(LIMIT))).unwrap();
    mine(&net, &mut chain);
    let revoked = RequestError::SpenderRevoked(hot(0).key());
    assert_eq!(chain.submit(in_advance.clone()), Ok(Submitted::Known));
    assert_invalid(&net, &mut chain, &[in_advance], revoked);
    for request in [by(&net, 0, "more", transfer(1)), appoint(&net, 3, 0, LIMIT)] {
        assert_eq!(chain.submit(request.clone()), Err(revoked));
        assert_invalid(&net, &mut chain, &[request], revoked);
    }
}

#[test]
fn whichever_keys_sign_a_payment_it_is_one_request() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let [first, second] = [0, 1].map(|it| by(&net, it, "rent", withdraw(9_000)));
    let own = sign(&net, NAMED, "rent", withdraw(9_000));

    let taken = [&first, &second, &own].map(|it| chain.submit(it.clone()).unwrap());

    assert_eq!(taken, [Submitted::New, Submitted::Known, Submitted::Known]);
    assert_eq!(mine(&net, &mut chain), [first]);
    for again in [second, own] {
        assert_eq!(chain.submit(again.clone()), Ok(Submitted::Known));
        assert_invalid(&net, &mut chain, &[again], RequestError::ReferenceContested);
    }
    assert_eq!(chain.spender(cold(), hot(1).key()).unwrap().spent, Sats::ZERO);
}

#[test]
fn a_thiefs_better_signature_does_not_lose_another_keys() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let honest = by(&net, 1, "rent", withdraw(9_000));
    for better in 0..16 {
        let action =
            Action::Withdraw { script: recipient(0), amount: Sats(9_000), max_fee: Sats(9_000 + better) };
        let once = Once::Named { last_height: Height(u64::MAX - better) };
        chain
            .submit(Request::sign_for(net.id(), &hot(0), cold(), once, action, honest.reference.clone()))
            .unwrap();
    }
    chain.submit(honest.clone()).unwrap();
    chain.submit(revoke(&net, 0)).unwrap();

    assert_eq!(mine(&net, &mut chain), [revoke(&net, 0)]);
    assert_eq!(mine(&net, &mut chain), [honest]);
}

#[test]
fn a_thief_cannot_keep_a_reference_with_a_request_that_never_pays() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let cheap = |sats| Action::Withdraw { script: recipient(0), amount: Sats(sats), max_fee: Sats(1) };
    for (reference, action) in [("a", cheap(9_000)), ("b", cheap(1_000)), ("c", Action::Cancel)] {
        chain.submit(by(&net, 0, reference, action)).unwrap();
    }
    // The thief has used up its limit at another node.
    let elsewhere = net.block(&chain.tip_header(), 1, body([by(&net, 0, "loot", transfer(LIMIT - FEE))]));
    net.feed(&mut chain, [&elsewhere]);

    let honest = ["a", "b", "c"].map(|it| by(&net, 1, it, withdraw(9_000)));
    assert_eq!(honest.clone().map(|it| chain.submit(it)), [Ok(Submitted::New); 3]);
    assert!(chain.submit(by(&net, 0, "a", Action::Cancel)).is_err());
    assert_eq!(mine(&net, &mut chain), honest);
}

#[test]
fn a_flood_keeps_neither_the_revocation_nor_another_key_out_of_the_mempool_or_the_next_block() {
    let net = network(30);
    let mut chain = appointed(&net, 100_000_000);
    // One key cannot fill a room, so five more fill that of the cancellations.
    let (stolen, others) = (10..16, MAX_PENDING_OTHERS as u64);
    (2..)
        .zip(stolen.clone())
        .for_each(|(nonce, it)| _ = chain.submit(appoint(&net, nonce, it, 100_000_000)).unwrap());
    mine(&net, &mut chain);
    let flood = |it| match it < others {
        true => by(&net, 10 + it as usize % 5, it, Action::Cancel),
        false => by(&net, 15, it, withdraw(1_000)),
    };
    (0..6 * MAX_PENDING_PER_SPENDER).for_each(|it| _ = chain.submit(flood(it)).unwrap());
    assert_eq!(chain.submit(flood(6 * MAX_PENDING_PER_SPENDER)), Err(RequestError::AccountFull));

    let honest = [
        by(&net, 1, "rent", withdraw(9_000)),
        sign(&net, NAMED, "wages", withdraw(9_000)),
        appoint(&net, 8, 2, LIMIT),
    ];
    honest.iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
    chain.submit(by(&net, 1, "tax", transfer(9_000))).unwrap();
    let block = mine(&net, &mut chain);
    assert!(honest.iter().all(|it| block.contains(it)));
    // It evicts one of the flood, and not the account's newest request.
    let strangers = Request::transfer(net.id(), &account(1), 0, cold(), Sats(1));
    chain.submit(strangers.clone()).unwrap();

    let revocations = Vec::from_iter(stolen.map(|it| revoke(&net, it)));
    revocations.iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
    let block = mine(&net, &mut chain);
    assert!(revocations.iter().all(|it| block[..6].contains(it)));
    assert_eq!(block[6..], [by(&net, 1, "tax", transfer(9_000)), strangers]);
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_revocation_has_room_although_other_accounts_have_filled_the_mempool() {
    let setup = Setup { accounts: MAX_PENDING_OTHERS + 2, ..Setup::default() };
    let net = Network::with(Genesis { version: CHAIN_VERSION, ..setup.genesis() });
    let mut chain = appointed(&net, LIMIT);
    let mut offer = |from| chain.submit(Request::sign(net.id(), &account(from), 0, Action::Cancel));
    (1..=MAX_PENDING_OTHERS).for_each(|from| _ = offer(from).unwrap());
    assert_eq!(offer(MAX_PENDING_OTHERS + 1), Err(RequestError::MempoolFull));

    assert_eq!(chain.submit(revoke(&net, 0)), Ok(Submitted::New));
    assert_eq!(mine(&net, &mut chain)[0], revoke(&net, 0));
}

#[test]
fn bought_revocations_keep_none_that_guards_more_money_out_of_the_mempool_or_the_next_block() {
    let net = network(1_000);
    let mut chain = appointed(&net, 100_000_000);
    // The buyer is as rich as its victim, and gives its keys the highest limit.
    let (buyer, keys) =
        (account(1), Vec::from_iter((10..10 + MAX_PENDING_REVOCATIONS).map(|it| hot(it).key())));
    for (nonce, &spender) in (0..).zip(&keys) {
        let action = Action::Appoint { spender, daily_limit: Sats::MAX };
        chain.submit(Request::sign(net.id(), &buyer, nonce, action)).unwrap();
    }
    while !mine(&net, &mut chain).is_empty() {}
    keys.iter().for_each(|&it| _ = chain.submit(Request::revocation(net.id(), &buyer, it)).unwrap());

    assert_eq!(chain.submit(revoke(&net, 0)), Ok(Submitted::New));
    assert!(mine(&net, &mut chain).contains(&revoke(&net, 0)));
}

#[test]
fn the_payments_that_a_thief_has_pushed_aside_come_back_with_its_revocation() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let honest = [sign(&net, NAMED, "rent", withdraw(9_000)), by(&net, 1, "wages", withdraw(9_000))];
    let own = by(&net, 0, "tax", withdraw(9_000));
    for request in honest.iter().chain([&own]) {
        chain.submit(request.clone()).unwrap();
        chain.submit(by(&net, 0, &request.reference, Action::Cancel)).unwrap();
    }
    chain.submit(revoke(&net, 0)).unwrap();

    assert_eq!(mine(&net, &mut chain), [revoke(&net, 0)]);
    let paid = mine(&net, &mut chain);
    assert!(paid.len() == 2 && honest.iter().all(|it| paid.contains(it)), "{paid:?}");
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_thiefs_signature_that_comes_to_be_held_gives_way_to_another_keys() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let honest = by(&net, 1, "rent", withdraw(9_000));
    chain.submit(by(&net, 0, "rent", withdraw(9_000))).unwrap();
    assert_eq!(chain.submit(honest.clone()), Ok(Submitted::Known));

    let elsewhere = net.block(&chain.tip_header(), 1, body([by(&net, 0, "loot", transfer(LIMIT - FEE))]));
    net.feed(&mut chain, [&elsewhere]);

    assert_eq!(mine(&net, &mut chain), [honest]);
}

#[test]
fn a_payment_that_waits_for_a_lower_fee_and_has_made_way_for_a_thiefs_comes_back_with_the_revocation() {
    let net = network(1_000);
    let offering = |amount, most| Action::Withdraw { script: recipient(0), amount, max_fee: Sats(most) };
    let honest = by(&net, 1, "rent", offering(Sats(9_000), 1));
    let [loot, dearer] = [10_000, 20_000].map(|most| offering(Sats(5_000), most));
    // The thief's later requests under that reference must not make the node forget whose place it was.
    for thefts in [vec![transfer(5_000)], vec![transfer(5_000), Action::Cancel], vec![loot, dearer]] {
        let mut chain = appointed(&net, LIMIT);
        chain.submit(honest.clone()).unwrap();
        thefts.into_iter().for_each(|it| _ = chain.submit(by(&net, 0, "rent", it)).unwrap());
        assert_eq!(chain.request_of(cold(), honest.id()), None);

        chain.submit(revoke(&net, 0)).unwrap();
        assert_eq!(mine(&net, &mut chain), [revoke(&net, 0)]);

        assert_eq!(chain.request_of(cold(), honest.id()), Some(honest.clone()), "the payment stays lost");
    }
}

#[test]
fn a_payment_that_its_own_key_has_cancelled_does_not_come_back_with_a_thiefs_revocation() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let cheap = Action::Withdraw { script: recipient(0), amount: Sats(9_000), max_fee: Sats(1) };
    let cancel = by(&net, 1, "rent", Action::Cancel);
    for request in [by(&net, 1, "rent", cheap), by(&net, 0, "rent", transfer(5_000)), cancel.clone()] {
        chain.submit(request).unwrap();
    }
    chain.submit(revoke(&net, 0)).unwrap();

    assert_eq!(mine(&net, &mut chain), [revoke(&net, 0), cancel]);
    assert_eq!(chain.pending_count(), 0);
}

#[test]
fn a_spender_that_signs_for_itself_has_its_own_references_and_spends_only_its_own_balance() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    chain.submit(by(&net, 0, "rent", transfer(9_000))).unwrap();
    chain.submit(by(&net, 0, "float", Action::Transfer { to: hot(0).key(), amount: Sats(10_000) })).unwrap();
    assert_eq!(mine(&net, &mut chain).len(), 2);
    let before = chain.account(cold());
    let own = |reference: &str| {
        Request::sign_for(net.id(), &hot(0), hot(0).key(), NAMED, transfer(9_000), reference.parse().unwrap())
    };

    assert_eq!(["rent", "wages"].map(|it| chain.submit(own(it)).is_ok()), [true, false]);
    assert_eq!((mine(&net, &mut chain), chain.account(cold())), (vec![own("rent")], before));
}

/// A revocation is free, and drops all that its spender has waiting.
#[test]
fn an_account_pays_for_a_flood_that_it_sends_through_its_own_spender() {
    let net = network(30);
    let mut chain = net.chain();
    let before = chain.account(cold()).balance;
    chain.submit(appoint(&net, 0, 0, 100_000_000)).unwrap();
    mine(&net, &mut chain);
    let flood =
        (0..MAX_PENDING_PER_ACCOUNT).filter(|it| chain.submit(by(&net, 0, it, withdraw(1_000))).is_ok());
    let taken = flood.count() as u64;
    chain.submit(revoke(&net, 0)).unwrap();
    while !mine(&net, &mut chain).is_empty() {}

    let cost = before.0 - chain.account(cold()).balance.0;
    assert_eq!(taken, MAX_PENDING_PER_SPENDER);
    assert!(cost >= taken, "{taken} requests cost {cost} sat");
}

#[test]
#[should_panic(expected = "requests wait for the price of a thousand")]
fn a_spenders_held_requests_count_against_its_room_too() {
    let net = network(30);
    let mut chain = appointed(&net, 100_000_000);
    let cheap = Action::Withdraw { script: recipient(0), amount: Sats(1_000), max_fee: Sats(1) };
    for (kind, action) in [("held", cheap), ("ready", withdraw(1_000))] {
        for number in 0..MAX_PENDING_PER_SPENDER {
            chain.submit(by(&net, 0, format!("{kind}-{number}"), action.clone())).unwrap();
        }
    }

    let waiting = chain.pending_count() as u64;
    assert!(waiting <= MAX_PENDING_PER_SPENDER, "{waiting} requests wait for the price of a thousand");
}

#[test]
fn a_thief_reserves_no_more_of_the_balance_than_its_limit() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let balance = chain.account(cold()).balance.0;
    let taken = (0..10).filter(|it| chain.submit(by(&net, 0, it, transfer(LIMIT / 2 - FEE))).is_ok());

    assert_eq!(taken.count(), 2);
    assert_eq!(chain.available(cold()), Sats(balance - LIMIT));
}

#[test]
fn revocations_leave_half_of_a_block_to_withdrawals() {
    let net = network(4);
    let mut chain = appointed(&net, LIMIT);
    (2..6).for_each(|it| _ = chain.submit(appoint(&net, it, it as usize, LIMIT)).unwrap());
    mine(&net, &mut chain);
    (0..6).for_each(|it| _ = chain.submit(revoke(&net, it)).unwrap());
    (0..6).for_each(|it| _ = chain.submit(net.withdrawal(1, it, Sats(9_000))).unwrap());

    let kinds = Vec::from_iter(mine(&net, &mut chain).iter().map(Request::is_revocation));
    assert_eq!(kinds, [true, true, false, false]);
}

#[test]
fn a_reorg_gives_back_what_was_spent_and_brings_the_revocation_back_first() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    let (fork, theft) = (chain.tip_header(), by(&net, 0, "loot", transfer(9_000)));
    for request in [theft.clone(), revoke(&net, 0)] {
        chain.submit(request).unwrap();
        mine(&net, &mut chain);
    }

    net.feed(&mut chain, &net.branch(&fork, run(1, 3)));

    let spender = chain.spender(cold(), hot(0).key()).unwrap();
    assert_eq!((spender.spent, spender.spender.is_revoked), (Sats::ZERO, false));
    assert_eq!(chain.request_status(theft.id()), Some(RequestStatus::Pending));
    assert_eq!(mine(&net, &mut chain), [revoke(&net, 0)]);
    assert_eq!(chain.request_status(theft.id()), None);
}

#[test]
fn a_restart_keeps_what_is_sealed_and_what_is_not() {
    let (net, store) = (network(1_000), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let steps = [appoint(&net, 0, 0, LIMIT), appoint(&net, 1, 1, LIMIT), by(&net, 0, "a", transfer(900))];
    let unsealed = [by(&net, 0, "b", transfer(900)), revoke(&net, 1)];
    for requests in [&steps[..], &unsealed] {
        if chain.tip().height > Height::ZERO {
            seal_tip(&net, &mut chain);
        }
        let block = net.block(&chain.tip_header(), 0, body(requests.to_vec()));
        offer(&net, &mut chain, &block).unwrap();
    }
    store.sync().unwrap();

    let restarted = net.open(store.after_crash());

    assert_eq!(Vec::from_iter(restarted.spenders(cold())), Vec::from_iter(chain.spenders(cold())));
    let [first, second] = [0, 1].map(|it| restarted.spender(cold(), hot(it).key()).unwrap());
    assert_eq!((first.spent, first.is_saved), (Sats(2_000), true));
    assert_eq!((second.spender.is_revoked, second.is_saved), (true, false));
}

#[test]
fn a_node_that_loads_a_snapshot_knows_each_limit_and_revocation() {
    let net = network(1_000);
    let mut chain = appointed(&net, LIMIT);
    [by(&net, 0, "a", transfer(LIMIT - FEE)), revoke(&net, 1)]
        .into_iter()
        .for_each(|it| _ = chain.submit(it).unwrap());
    net.grow(&mut chain, run(0, 19));
    seal_tip(&net, &mut chain);

    let mut loaded = crate::snapshots::joined(&net, &mut chain, MemoryStore::shared());

    assert_eq!(Vec::from_iter(loaded.spenders(cold())), Vec::from_iter(chain.spenders(cold())));
    assert_eq!(loaded.submit(by(&net, 0, "b", Action::Cancel)), Err(over(&net, FEE, 0, (25, 25))));
    assert_eq!(
        loaded.submit(by(&net, 1, "b", Action::Cancel)),
        Err(RequestError::SpenderRevoked(hot(1).key()))
    );
    assert_eq!(loaded.submit(revoke(&net, 1)), Ok(Submitted::Known));
}
