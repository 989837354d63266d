//! A bug that makes or destroys money gets no block accepted, and stops no other request.

use chain::testing::{Bug, Network, account, plant};
use chain::{Action, BlockError, Body, Chain, Imbalance, Request, RequestStatus};
use primitives::{Height, Sats};

use crate::{body, offer, run};

fn to_oneself(net: &Network, amount: u64) -> Request {
    let transfer = Action::Transfer { to: account(0).key(), amount: Sats(amount) };
    Request::sign(net.id(), &account(0), 0, transfer)
}

fn excess(chain: &Chain) -> Option<i64> {
    chain.imbalance().map(|it| it.excess)
}

#[test]
fn a_block_that_mints_is_refused_and_neither_a_seal_nor_a_payout_makes_it_final() {
    let net = Network::default();
    let (mut sound, mut buggy) = (net.chain(), net.chain());
    let block = net.block(&sound.tip_header(), 0, body([to_oneself(&net, 5_000)]));
    net.feed(&mut sound, [&block]);
    let seal = net.seal(&sound, block.id());

    plant(Some(Bug::SelfTransferMints));
    let imbalance = Imbalance { height: Height(1), excess: 5_100 };
    assert_eq!(offer(&net, &mut buggy, &block), Err(BlockError::Unbalanced(imbalance)));
    assert!(buggy.add_seal(seal.clone()).is_err() && buggy.settle(block.id()).is_err());
    buggy.endorse(block.id(), Network::LATE);
    assert_eq!(
        (buggy.tip().height, buggy.imbalance(), sound.imbalance()),
        (Height::ZERO, Some(imbalance), None)
    );

    // Nothing of it was kept, so a mended build goes on.
    plant(None);
    net.feed(&mut buggy, [&block]);
    buggy.add_seal(seal).unwrap();
    assert_eq!(buggy.sealed_account(account(0).key()), sound.account(account(0).key()));
}

#[test]
fn one_satoshi_more_or_less_is_found_in_a_withdrawal_a_transfer_a_fee_and_a_credit() {
    let (mut net, key) = (Network::default(), account(1).key());
    let credit = net.peg.deposit(key, Sats(7_000));
    let bodies = [
        body([net.withdrawal(1, 0, Sats(7_000))]),
        body([Request::sign(net.id(), &account(0), 0, Action::Transfer { to: key, amount: Sats(7_000) })]),
        body([Request::sign(net.id(), &account(1), 0, Action::Cancel)]),
        Body { credits: vec![credit], ..Body::default() },
    ];
    for body in bodies {
        for by in [-1, 0, 1] {
            plant(Some(Bug::BalanceIsOff(key, by)));
            let mut chain = net.chain();
            let block = net.block(&chain.tip_header(), 0, body.clone());
            assert_eq!(offer(&net, &mut chain, &block).is_ok(), by == 0);
            assert_eq!(excess(&chain), (by != 0).then_some(by));
        }
    }
}

#[test]
fn a_producer_leaves_out_the_request_that_would_mint_and_records_the_others() {
    let net = Network::default();
    let mut chain = net.chain();
    let (minting, honest) = (to_oneself(&net, 5_000), net.withdrawal(1, 0, Sats(7_000)));
    plant(Some(Bug::SelfTransferMints));
    chain.submit(minting.clone()).unwrap();
    chain.submit(honest.clone()).unwrap();

    net.grow(&mut chain, run(0, 12));
    net.seal_deep(&mut chain);
    assert!(chain.is_saved(honest.id()));
    assert_eq!(
        (chain.request_status(minting.id()), excess(&chain)),
        (Some(RequestStatus::Pending), Some(5_100))
    );
}

/// The balance and the advance would both be too large by the deposit, so the two sides of the sum would still agree.
#[test]
fn a_deposit_that_is_mined_again_is_not_paid_twice_by_a_build_that_forgets_its_advance() {
    let (mut net, key) = (Network::default(), account(10).key());
    let mut chain = net.chain();
    net.peg.deposit(key, Sats(7_000));
    net.grow(&mut chain, run(0, 12));
    net.seal_deep(&mut chain);
    net.peg.credits.clear();
    net.peg.deposit(key, Sats(7_000));

    plant(Some(Bug::AdvanceIsForgotten));
    net.grow(&mut chain, run(0, 2));
    assert_eq!(
        (chain.account(key).balance, chain.advance(key), excess(&chain)),
        (Sats(7_000), Sats(7_000), Some(7_000))
    );
}

#[test]
fn a_reorg_mints_nothing_in_a_build_that_keeps_a_wrong_balance_for_undoing_a_block() {
    let (net, key) = (Network::default(), account(1).key());
    for by in [-1, 1] {
        let (mut chain, mut rival) = (net.chain(), net.chain());
        plant(Some(Bug::UndoIsOff(key, by)));
        let block = net.block(&chain.tip_header(), 0, body([net.withdrawal(1, 0, Sats(7_000))]));
        _ = offer(&net, &mut chain, &block);
        net.grow(&mut chain, [0]);
        net.feed(&mut chain, &net.grow(&mut rival, run(1, 3)));

        assert_eq!((chain.tip(), chain.account(key)), (rival.tip(), rival.account(key)));
        assert_eq!(excess(&chain), Some(by));
    }
}
