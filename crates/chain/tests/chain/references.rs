//! A chain records each of an account's references once, whatever its producers put in their blocks.

use std::collections::BTreeSet;

use chain::testing::Kept;
use chain::testing::{Network, account, recipient};
use chain::{
    Action, Block, Body, Chain, Ending, Header, InvalidBlock, Obstacle, Once, Request, RequestError,
    Submitted,
};
use primitives::{Epoch, Height, Sats, Seq};
use proptest::prelude::*;
use proptest::sample::Index;
use store::{MemoryStore, Store};

use crate::{body, fee, last, offer, run};

pub(crate) const NAMED: Once = Once::Named { last_height: Height(100_000) };

pub(crate) fn withdraw(sats: u64) -> Action {
    Action::Withdraw { script: recipient(0), amount: Sats(sats), max_fee: Sats(1_000) }
}

pub(crate) fn transfer(sats: u64) -> Action {
    Action::Transfer { to: account(1).key(), amount: Sats(sats) }
}

/// A request of account 0.
pub(crate) fn sign(net: &Network, once: Once, reference: &str, action: Action) -> Request {
    Request::sign_as(net.id(), &account(0), once, action, reference.parse().unwrap())
}

/// What the node's next block records.
pub(crate) fn mine(net: &Network, chain: &mut Chain) -> Vec<Request> {
    last(&net.grow(chain, [0])).body.requests.clone()
}

pub(crate) fn seal_tip(net: &Network, chain: &mut Chain) {
    chain.add_seal(net.seal(chain, chain.tip())).unwrap();
}

#[track_caller]
pub(crate) fn assert_invalid(net: &Network, chain: &mut Chain, requests: &[Request], why: RequestError) {
    let block = net.block(&chain.tip_header(), 1, body(requests.to_vec()));
    assert_eq!(
        offer(net, chain, &block),
        Err(InvalidBlock::Request(requests.last().unwrap().id(), why).into())
    );
}

fn old_block(net: &Network, parent: &Header, requests: impl IntoIterator<Item = Request>) -> Block {
    net.block(parent, 0, Body { extension: None, ..body(requests) })
}

#[test]
fn no_kind_of_request_repeats_a_reference_of_any_kind_in_the_same_block_or_a_later_one() {
    let net = Network::default();
    let kinds = |nonce| {
        let actions = [withdraw(9_000), transfer(9_000), Action::Cancel].into_iter();
        Vec::from_iter(
            actions
                .flat_map(|it| [Once::Nonce(nonce), NAMED].map(|once| sign(&net, once, "rent", it.clone()))),
        )
    };
    for first in kinds(0) {
        for second in kinds(first.nonce().map_or(0, |_| 1)) {
            let (mut chain, both) = (net.chain(), [first.clone(), second]);
            assert_invalid(&net, &mut chain, &both, RequestError::ReferenceContested);

            chain.submit(first.clone()).unwrap();
            assert_eq!(mine(&net, &mut chain), both[..1]);
            assert_invalid(&net, &mut chain, &both[1..], RequestError::ReferenceContested);
        }
    }
}

#[test]
fn another_account_may_use_the_same_reference() {
    let net = Network::default();
    let mut chain = net.chain();
    for from in 0..2 {
        let rent = "rent".parse().unwrap();
        chain.submit(Request::sign_as(net.id(), &account(from), NAMED, withdraw(9_000), rent)).unwrap();
    }
    assert_eq!(mine(&net, &mut chain).len(), 2);
}

#[test]
fn old_blocks_may_repeat_a_reference_which_then_stays_used_after_a_seal_and_a_restart() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let rent = |once| sign(&net, once, "rent", withdraw(9_000));
    net.feed(&mut chain, [&old_block(&net, &net.genesis.header(), [0, 1].map(Once::Nonce).map(rent))]);
    assert_eq!(chain.withdrawals(Seq(0), 9).len(), 2);
    assert_invalid(&net, &mut chain, &[rent(NAMED)], RequestError::ReferenceContested);

    seal_tip(&net, &mut chain);
    store.sync().unwrap();
    let mut chain = net.open(store.after_crash());

    assert_eq!(chain.submit(rent(NAMED)), Err(RequestError::ReferenceUsed));
    for once in [NAMED, Once::Nonce(2)] {
        assert_invalid(&net, &mut chain, &[rent(once)], RequestError::ReferenceContested);
    }
}

/// Release 0.2.0 wrote neither kind of row, so the test takes them out and migrates.
#[test]
fn a_reference_that_old_blocks_cancelled_and_then_paid_names_the_payment_and_a_watch_is_found_at_any_price() {
    let (net, store, key) = (Network::default(), MemoryStore::shared(), account(0).key());
    let mut chain = net.open(store.clone());
    let [cancel_rent, cancel_tax, tax, rent, rent_again] = [
        (0, "rent", Action::Cancel),
        (1, "tax", Action::Cancel),
        (2, "tax", transfer(7_000)),
        (3, "rent", withdraw(8_000)),
        (4, "rent", withdraw(9_000)),
    ]
    .map(|(nonce, reference, action)| sign(&net, Once::Nonce(nonce), reference, action));
    let first = old_block(&net, &net.genesis.header(), [cancel_rent, cancel_tax, tax.clone()]);
    net.feed(&mut chain, [&first, &old_block(&net, &first.header, [rent.clone(), rent_again])]);
    let watch = chain::Watch { epoch: Epoch(0), account: key, max_fee: Sats(4_096), customers: None };
    let bought = sign(&net, Once::Nonce(5), "", Action::Watch { watch, fee: Sats(5_000) });
    chain.submit(bought.clone()).unwrap();
    mine(&net, &mut chain);
    let any_price = Action::Watch { watch, fee: Sats::MAX }.terms(key);
    let found = || {
        let [rent, tax] = [&rent, &tax].map(|it| chain.request_named(key, &it.reference));
        [rent, tax, chain.request_like(key, any_price, u64::MAX)]
    };
    let expected = [&rent, &tax, &bought].map(|it| Some(it.clone()));
    assert_eq!(found(), expected);

    store::rewrite_table(&*store, "chain/later-payments", |_, _| None);
    store::rewrite_table(&*store, "chain/terms", |_, _| None);
    assert_ne!(found(), expected);
    chain::complete_request_index(&*store);

    assert_eq!(found(), expected);
}

#[test]
fn an_old_block_holds_no_named_request_and_no_duplicate() {
    let net = Network::default();
    let rent = |once| sign(&net, once, "rent", withdraw(9_000));
    for new in [rent(NAMED), rent(Once::Nonce(1)).into_duplicate()] {
        let block = old_block(&net, &net.genesis.header(), [rent(Once::Nonce(0)), new.clone()]);
        let refusal = InvalidBlock::Request(new.id(), RequestError::NeedsNewerRules);
        assert_eq!(offer(&net, &mut net.chain(), &block), Err(refusal.into()));
    }
}

/// A client has lost its nonces, and its node has lost the queue that waits elsewhere behind the missing first one.
#[test]
fn a_reference_that_is_signed_again_to_fill_a_gap_is_paid_once_and_the_queue_moves_past_its_twin() {
    let net = Network::default();
    let (mut chain, key) = (net.chain(), account(0).key());
    let order = |(nonce, reference)| sign(&net, Once::Nonce(nonce), reference, withdraw(9_000));
    let [again, before, twin, after] = [(0, "b"), (1, "a"), (2, "b"), (3, "c")].map(order);
    let (opening, each) = (chain.account(key).balance, Sats(9_000) + fee(&chain));
    for request in [&before, &twin, &after, &again] {
        chain.submit(request.clone()).unwrap();
    }

    assert_eq!(mine(&net, &mut chain), [again.clone(), before, twin.clone().into_duplicate(), after]);

    let paid = chain.withdrawals(Seq(0), 9).into_iter().map(|it| it.reference.to_string());
    assert_eq!(Vec::from_iter(paid), ["b", "a", "c"]);
    assert_eq!(chain.account(key).balance + each.saturating_mul(3) + Sats(100), opening);
    assert_eq!((chain.request_status(twin.id()), chain.ending(twin.id())), (None, None));
    assert_eq!(chain.repeats_reference(&twin), Some(RequestError::ReferenceContested));
    seal_tip(&net, &mut chain);
    assert_eq!(chain.ending(twin.id()), Some(Ending::Duplicate));
    assert_eq!(
        [&again, &twin].map(|it| chain.repeats_reference(it)),
        [None, Some(RequestError::ReferenceUsed)]
    );
    assert_eq!(chain.request_named(key, &twin.reference), Some(again));
    assert_eq!(chain.submit(twin), Err(RequestError::NonceUsed));
}

#[test]
fn a_duplicate_needs_neither_its_amount_nor_a_high_enough_maximum_fee() {
    let net = Network::default();
    let mut chain = net.chain();
    chain.submit(sign(&net, NAMED, "rent", withdraw(900_000_000))).unwrap();
    mine(&net, &mut chain);
    let action = Action::Withdraw { script: recipient(0), amount: Sats(900_000_000), max_fee: Sats(1) };
    let twin = sign(&net, Once::Nonce(0), "rent", action);

    assert_eq!(chain.submit(twin.clone()), Ok(Submitted::New));
    assert_eq!((chain.obstacle(twin.id()), chain.hold_on(twin.account)), (Some(Obstacle::Duplicate), None));
    assert_eq!(mine(&net, &mut chain), [twin.into_duplicate()]);
}

#[test]
fn a_producer_can_mark_as_a_duplicate_only_what_was_signed_and_repeats_a_reference() {
    let net = Network::default();
    let mut chain = net.chain();
    chain.submit(sign(&net, NAMED, "rent", Action::Cancel)).unwrap();
    mine(&net, &mut chain);
    let marked = |once, reference| sign(&net, once, reference, withdraw(9_000)).into_duplicate();

    for (request, why) in [
        (marked(Once::Nonce(0), "unused"), RequestError::FalseDuplicate),
        (marked(Once::Nonce(0), ""), RequestError::FalseDuplicate),
        (marked(Once::Nonce(0), "rent").into_duplicate(), RequestError::FalseDuplicate),
        (marked(NAMED, "rent"), RequestError::CannotBeNamed),
        (marked(Once::Nonce(1), "rent"), RequestError::NonceAhead { next: 0 }),
        (Request { once: Once::Nonce(0), ..marked(Once::Nonce(1), "rent") }, RequestError::BadSignature),
    ] {
        assert_invalid(&net, &mut chain, &[request], why);
    }
    assert_eq!(chain.submit(marked(Once::Nonce(0), "rent")), Err(RequestError::FalseDuplicate));
}

#[test]
fn a_duplicate_is_paid_after_all_if_a_reorg_takes_its_rival_away() {
    let net = Network::default();
    let mut chain = net.chain();
    let [rival, twin] = [0, 1].map(|nonce| sign(&net, Once::Nonce(nonce), "rent", withdraw(9_000)));
    let origin = chain.tip_header();
    net.feed(&mut chain, [&net.block(&origin, 0, body([rival, twin.clone().into_duplicate()]))]);

    let other = net.block(&origin, 1, body([sign(&net, Once::Nonce(0), "", Action::Cancel)]));
    net.feed(&mut chain, [&other].into_iter().chain(&net.branch(&other.header, run(1, 1))));

    assert_eq!(mine(&net, &mut chain), [twin]);
}

#[test]
fn both_new_forms_decode_as_they_were_and_neither_nests() {
    let net = Network::default();
    let decoded = |bytes: &[u8]| borsh::from_slice::<Request>(bytes).ok();
    let rent = |once| sign(&net, once, "rent", withdraw(9_000));
    for request in [rent(NAMED), rent(Once::Nonce(7)).into_duplicate()] {
        let mut bytes = borsh::to_vec(&request).unwrap();
        assert_eq!(decoded(&bytes), Some(request));

        bytes.insert(40, bytes[40]);
        assert_eq!(decoded(&bytes), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    /// Each block extends one of the last few, so branches overtake each other and fork off each other.
    #[test]
    fn on_every_branch_a_reference_is_used_exactly_if_an_ancestor_has_it(
        steps in prop::collection::vec((any::<Index>(), 0..8_u8, 0..4_usize, 0..30_u8), 60),
    ) {
        let (net, store) = (Network::default(), MemoryStore::shared());
        let mut chain = net.open(store.clone());
        let mut blocks = vec![(net.genesis.header(), BTreeSet::new())];
        for (parent, number, by, chance) in steps {
            let (parent, mut used) = parent.get(&blocks[blocks.len().saturating_sub(5)..]).clone();
            let request = sign(&net, NAMED, &number.to_string(), Action::Cancel);
            let mut block = net.block(&parent, by, body([request.clone()]));

            let refusal = InvalidBlock::Request(request.id(), RequestError::ReferenceContested).into();
            prop_assert_eq!(offer(&net, &mut chain, &block).err(), used.contains(&number).then_some(refusal));

            if !used.insert(number) {
                block = net.block(&parent, by, body([]));
                net.feed(&mut chain, [&block]);
            }
            blocks.push((block.header, used));
            match chance {
                0 => chain = net.open(store.clone()),
                1 => _ = chain.settle(chain.id_at(chain.tip().height.minus(2)).unwrap()).unwrap(),
                _ => {}
            }
            blocks.retain(|(it, _)| chain.knows(it.id()) && it.height >= chain.sealed().height);
        }
    }
}
