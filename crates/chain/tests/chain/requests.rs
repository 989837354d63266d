//! What requests do, and that whatever the mempool refuses also makes a block invalid.

use bitcoin::hashes::Hash;
use bitcoin::{PubkeyHash, ScriptBuf, ScriptHash, WScriptHash};
use chain::testing::Kept;
use chain::testing::{Network, Setup, account, device, producer, recipient};
use chain::{Account, Action, Chain, InvalidBlock, Request, RequestError, RequestStatus, Submitted};
use primitives::{Sats, SecretKey, Seq};

use crate::{body, fee, last, offer, run};

#[track_caller]
fn assert_refused(net: &Network, chain: &mut Chain, request: &Request, why: RequestError) {
    assert_eq!(chain.submit(request.clone()), Err(why));
    let block = net.block(&chain.tip_header(), 0, body([request.clone()]));
    assert_eq!(offer(net, chain, &block), Err(InvalidBlock::Request(request.id(), why).into()));
}

fn withdrawal_to(net: &Network, nonce: u64, script: ScriptBuf, sats: u64) -> Request {
    Request::withdraw(net.id(), &account(0), nonce, script, Sats(sats))
}

fn script(hex: &str) -> ScriptBuf {
    ScriptBuf::from_hex(hex).unwrap()
}

#[test]
fn a_reference_finds_the_accounts_first_request_with_it_in_the_mempool_and_through_reorgs() {
    let net = Network::default();
    let (mut chain, rent) = (net.chain(), "rent".parse::<chain::Reference>().unwrap());
    let named = |nonce, sats| {
        let action = Action::Withdraw { script: recipient(0), amount: Sats(sats), max_fee: Sats::MAX };
        Request::sign_with_reference(net.id(), &account(0), nonce, action, rent.clone())
    };
    let (origin, first, key) = (chain.tip_header(), named(0, 9_000), account(0).key());
    let found = |chain: &Chain| [chain.request_named(key, &rent), chain.request_of(key, first.id())];
    let both = [Some(first.clone()), Some(first.clone())];
    chain.submit(first.clone()).unwrap();
    assert_eq!(found(&chain), both);

    net.grow(&mut chain, [0]);
    let parent = chain.tip_header();
    chain.submit(named(1, 8_000)).unwrap();
    net.grow(&mut chain, [0]);
    assert_eq!(found(&chain), both);
    assert_eq!(chain.request_named(account(1).key(), &rent), None);
    net.feed(&mut chain, &net.branch(&parent, run(1, 2)));
    assert_eq!(found(&chain), both, "only the second was undone");

    let rivals = net.block(&origin, 2, body([0, 1].map(|nonce| net.withdrawal(0, nonce, Sats(7_000)))));
    net.feed(&mut chain, [&rivals].into_iter().chain(&net.branch(&rivals.header, run(2, 4))));
    assert_eq!(found(&chain), [None, None]);
}

#[test]
fn terms_find_the_accounts_newest_request_with_them_in_the_mempool_and_through_reorgs() {
    let net = Network::default();
    let (mut chain, key) = (net.chain(), account(0).key());
    let origin = chain.tip_header();
    let [first, other, last] =
        [(0, 9_000), (1, 8_000), (2, 9_000)].map(|(nonce, sats)| net.withdrawal(0, nonce, Sats(sats)));
    let named =
        Request::sign_with_reference(net.id(), &account(0), 3, first.action.clone(), "rent".parse().unwrap());
    let (same, any) = (first.action.terms(key), first.action.terms_of_any_amount(key).unwrap());
    let found = |chain: &Chain| {
        [(same, u64::MAX), (same, 1), (any, u64::MAX), (any, 1), (other.action.terms(key), 0)]
            .map(|(terms, last_nonce)| chain.request_like(key, terms, last_nonce).and_then(|it| it.nonce()))
    };
    for request in [&first, &other, &last, &named] {
        chain.submit(request.clone()).unwrap();
    }
    assert_eq!(found(&chain), [Some(2), Some(0), Some(2), Some(1), None]);

    net.grow(&mut chain, [0]);
    assert_eq!((chain.pending_count(), found(&chain)), (0, [Some(2), Some(0), Some(2), Some(1), None]));
    assert_eq!(chain.request_like(account(1).key(), same, u64::MAX), None);

    let cancel = |nonce| Request::sign(net.id(), &account(0), nonce, Action::Cancel);
    let rivals = net.block(&origin, 2, body([first.clone(), cancel(1), cancel(2)]));
    net.feed(&mut chain, [&rivals].into_iter().chain(&net.branch(&rivals.header, run(2, 2))));
    assert_eq!(found(&chain), [Some(0), Some(0), Some(0), Some(0), None]);
}

#[test]
fn a_withdrawal_goes_from_pending_to_recorded_to_sealed() {
    let net = Network::default();
    let mut chain = net.chain();
    let (request, key) = (net.withdrawal(0, 0, Sats(50_000)), account(0).key());
    assert_eq!(chain.request_status(request.id()), None);

    chain.submit(request.clone()).unwrap();
    assert_eq!(chain.request_status(request.id()), Some(RequestStatus::Pending));

    let block = last(&net.grow(&mut chain, [0])).id();
    net.grow(&mut chain, run(0, 11));
    let at_depth_12 = |sealed| Some(RequestStatus::Recorded { block, seq: Some(Seq(0)), depth: 12, sealed });
    assert_eq!(chain.deep(), block);
    assert_eq!(chain.request_status(request.id()), at_depth_12(false));
    assert_eq!(
        chain.account(key),
        Account { balance: Sats(1_000_000_000 - 50_000 - fee(&chain).0), nonce: 1 }
    );
    assert_eq!(chain.sealed_account(key).nonce, 0);

    net.seal_deep(&mut chain);
    assert_eq!(chain.request_status(request.id()), at_depth_12(true));
    assert_eq!(chain.sealed_account(key), chain.account(key));
    let queue = chain.withdrawals(Seq(0), 9);
    assert_eq!((queue.len(), &queue[0].script, queue[0].amount), (1, &recipient(0), Sats(50_000)));
}

#[test]
fn the_same_request_twice_is_one_withdrawal_and_two_alike_are_two() {
    let net = Network::default();
    let mut chain = net.chain();
    let [first, second] = [0, 1].map(|nonce| net.withdrawal(0, nonce, Sats(9_000)));

    assert_eq!(chain.submit(first.clone()), Ok(Submitted::New));
    assert_eq!(chain.submit(first.clone()), Ok(Submitted::Known));
    assert_eq!(chain.submit(second), Ok(Submitted::New));
    net.grow(&mut chain, [0]);
    assert_eq!(chain.submit(first), Ok(Submitted::Known));
    net.grow(&mut chain, [0]);

    assert_eq!(chain.recorded_at(chain.tip()).kept(), Some(Seq(2)));
}

#[test]
fn a_block_cannot_replay_a_request_or_jump_a_nonce() {
    let net = Network::default();
    let mut chain = net.chain();
    let [first, third] = [0, 2].map(|nonce| net.withdrawal(0, nonce, Sats(9_000)));

    for (second, why) in
        [(&first, RequestError::NonceContested), (&third, RequestError::NonceAhead { next: 1 })]
    {
        let block = net.block(&chain.tip_header(), 0, body([first.clone(), second.clone()]));
        assert_eq!(offer(&net, &mut chain, &block), Err(InvalidBlock::Request(second.id(), why).into()));
    }
}

#[test]
fn a_request_is_dead_only_once_a_sealed_block_has_used_its_nonce() {
    let net = Network::default();
    let mut chain = net.chain();
    let origin = chain.tip_header();
    let [first, second] = [9_000, 8_000].map(|sats| net.withdrawal(0, 0, Sats(sats)));

    chain.submit(first.clone()).unwrap();
    assert_eq!(chain.submit(second.clone()), Err(RequestError::NonceContested));
    net.grow(&mut chain, run(0, 12));
    assert_eq!(chain.submit(second.clone()), Err(RequestError::NonceContested));

    // The request that was refused twice wins after all.
    let fork = net.block(&origin, 1, body([second.clone()]));
    net.feed(&mut chain, [&fork]);
    net.feed(&mut chain, &net.branch(&fork.header, run(1, 13)));
    assert_eq!(chain.submit(first.clone()), Err(RequestError::NonceContested));

    net.seal_deep(&mut chain);
    assert_eq!(chain.submit(first), Err(RequestError::NonceUsed));
    assert_eq!(chain.submit(second), Ok(Submitted::Known));
}

#[test]
fn a_request_that_was_changed_or_signed_for_another_network_is_refused() {
    let net = Network::default();
    let mut chain = net.chain();
    let action = Action::Withdraw { script: recipient(7), amount: Sats(9_000), max_fee: Sats::MAX };
    let redirected = Request { action, ..net.withdrawal(0, 0, Sats(9_000)) };
    let foreign = Network::new(&Setup { accounts: 5, ..Setup::default() }).withdrawal(0, 0, Sats(9_000));

    assert_refused(&net, &mut chain, &redirected, RequestError::BadSignature);
    // Not even when the mempool holds the same request with a good signature.
    chain.submit(net.withdrawal(0, 0, Sats(9_000))).unwrap();
    assert_refused(&net, &mut chain, &foreign, RequestError::BadSignature);
}

#[test]
fn an_account_must_cover_the_amount_and_the_fee() {
    let net = Network::new(&Setup { balance: Sats(10_000), ..Setup::default() });
    let mut chain = net.chain();

    let short = RequestError::InsufficientBalance { needed: Sats(10_001), available: Sats(10_000) };
    let most = Sats(10_000 - fee(&chain).0);
    assert_refused(&net, &mut chain, &net.withdrawal(0, 0, most + Sats(1)), short);
    assert_refused(&net, &mut chain, &net.withdrawal(0, 0, Sats::MAX), RequestError::Overflow);
    assert_eq!(chain.submit(net.withdrawal(0, 0, most)), Ok(Submitted::New));
}

#[test]
fn each_kind_of_recipient_has_bitcoin_cores_dust_limit() {
    let net = Network::default();
    let mut chain = net.chain();
    let limits = [
        (ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()), 546),
        (ScriptBuf::new_p2sh(&ScriptHash::all_zeros()), 540),
        (recipient(0), 294),
        (ScriptBuf::new_p2wsh(&WScriptHash::all_zeros()), 330),
        (script(&format!("5120{}", account(1).key())), 330),
    ];
    for (nonce, (script, least)) in (0..).zip(limits) {
        let dust = RequestError::Dust { amount: Sats(least - 1), least: Sats(least) };
        assert_refused(&net, &mut chain, &withdrawal_to(&net, nonce, script.clone(), least - 1), dust);
        assert_eq!(chain.submit(withdrawal_to(&net, nonce, script, least)), Ok(Submitted::New));
    }
}

#[test]
fn a_recipient_of_any_other_kind_is_refused() {
    let net = Network::default();
    let mut chain = net.chain();
    let key = account(1).key();
    // Empty, OP_TRUE, OP_RETURN, an anchor, a bare key, and a witness version from the future.
    for hex in ["", "51", "6a0100", "51024e73", &format!("2102{key}ac"), &format!("5220{key}")] {
        let request = withdrawal_to(&net, 0, script(hex), 9_000);
        assert_refused(&net, &mut chain, &request, RequestError::NonStandardRecipient);
    }
}

#[test]
fn the_vault_can_be_a_recipient_since_no_block_rule_reads_an_address() {
    let net = Network::default();
    let mut chain = net.chain();
    let vault = vault::Vault::new(chain.office().signers.clone()).script_pubkey().to_owned();
    assert_eq!(chain.submit(withdrawal_to(&net, 0, vault, 9_000)), Ok(Submitted::New));
}

#[test]
fn a_transfer_pays_a_fee_and_more_if_it_opens_an_account() {
    let net = Network::new(&Setup { balance: Sats(10_000), ..Setup::default() });
    let mut chain = net.chain();
    let (payer, payee) = (account(0), account(9).key());
    let transfer = |nonce, to, sats| Request::transfer(net.id(), &payer, nonce, to, Sats(sats));

    assert_refused(&net, &mut chain, &transfer(0, payee, 0), RequestError::NothingToTransfer);
    assert_refused(
        &net,
        &mut chain,
        &transfer(0, primitives::Key([0xff; 32]), 1),
        RequestError::RecipientIsNoKey,
    );
    chain.submit(transfer(0, payer.key(), 4_000)).unwrap();
    chain.submit(transfer(1, payee, 2_000)).unwrap();
    chain.submit(transfer(2, payee, 1_000)).unwrap();
    net.grow(&mut chain, [0]);

    assert_eq!(chain.account(payer.key()), Account { balance: Sats(7_000 - 1_300), nonce: 3 });
    assert_eq!(chain.tip_header().fees, Sats(3 * 100 + 1_000));
    assert_eq!(chain.account(payee), Account { balance: Sats(3_000), nonce: 0 });
}

#[test]
fn only_its_holder_can_advertise_a_key_and_only_once() {
    let net = Network::default();
    let mut chain = net.chain();
    let advertise = |secret: &SecretKey| Request::advertise(net.id(), secret, 0, None);

    let unproven = Request { account: producer(8).key(), ..advertise(&producer(9)) };
    assert_refused(&net, &mut chain, &unproven, RequestError::BadSignature);
    assert_refused(&net, &mut chain, &advertise(&producer(0)), RequestError::AlreadyAdvertised);
    assert_refused(&net, &mut chain, &advertise(&device(0)), RequestError::DeviceKey);
}

#[test]
fn a_key_is_replaced_only_with_its_consent_to_that_very_successor() {
    let net = Network::default();
    let mut chain = net.chain();
    let proper = Request::advertise(net.id(), &producer(8), 0, Some(&producer(0)));

    let usurper = Request::sign(net.id(), &producer(9), 0, proper.action.clone());
    assert_refused(&net, &mut chain, &usurper, RequestError::BadSignature);

    chain.submit_for_own_block(producer(0).key(), proper).unwrap();
    net.grow(&mut chain, [0]);
    let again = Request::advertise(net.id(), &producer(9), 0, Some(&producer(0)));
    assert_refused(&net, &mut chain, &again, RequestError::NothingToReplace(producer(0).key()));
}

#[test]
fn requests_that_differ_only_in_their_references_are_rivals_and_nobody_else_can_change_a_reference() {
    let net = Network::default();
    for action in [net.withdrawal(0, 0, Sats(9_000)).action, Action::Cancel] {
        let [first, second] = ["order-1", "order-2"].map(|reference| {
            Request::sign_with_reference(net.id(), &account(0), 0, action.clone(), reference.parse().unwrap())
        });
        let mut chain = net.chain();
        for reference in [second.reference.clone(), chain::Reference::default()] {
            assert_eq!(chain.submit(Request { reference, ..first.clone() }), Err(RequestError::BadSignature));
        }
        chain.submit(first).unwrap();
        assert_eq!(chain.submit(second), Err(RequestError::NonceContested));
    }
}
