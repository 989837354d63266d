//! What requests pay, and what a sender can do when the fee is too high.

use chain::testing::{Network, Setup, account, producer, recipient};
use chain::{
    Action, Chain, Header, InvalidBlock, Obstacle, Params, Request, RequestError, Submitted, Tariff,
};
use primitives::{FeeRate, Sats, Seq};

use crate::{body, last, offer};

/// A P2WPKH output of 31 vB and a share of 8, at 5 sat/vB.
const FEE: Sats = Sats(195);

/// The price doubles with every second withdrawal after the first three.
fn congested() -> Network {
    Network::new(&Setup {
        params: Params { free_backlog: 2, backlog_per_doubling: 2, ..Setup::default().params },
        ..Setup::default()
    })
}

pub(crate) fn offering(net: &Network, from: usize, nonce: u64, max_fee: Sats) -> Request {
    let action = Action::Withdraw { script: recipient(from), amount: Sats(9_000), max_fee };
    Request::sign(net.id(), &account(from), nonce, action)
}

fn cancellation(net: &Network, nonce: u64) -> Request {
    Request::sign(net.id(), &account(0), nonce, Action::Cancel)
}

fn record(net: &Network, chain: &mut Chain) -> Vec<Request> {
    last(&net.grow(chain, [0])).body.requests.clone()
}

#[test]
fn a_withdrawal_pays_the_price_for_its_place_in_the_queue_whatever_it_offered() {
    let net = congested();
    let mut chain = net.chain();
    for nonce in 0..7 {
        chain.submit(offering(&net, 0, nonce, Sats(10_000))).unwrap();
        if nonce % 3 == 0 {
            record(&net, &mut chain);
        }
    }

    let fees = Vec::from_iter(chain.withdrawals(Seq(0), 9).into_iter().map(|withdrawal| withdrawal.fee.0));
    assert_eq!(fees, [195, 195, 195, 293, 390, 585, 780]);
    let total: u64 = fees.iter().sum();
    assert_eq!(chain.tip_header().fees, Sats(total));
    assert_eq!(chain.account(account(0).key()).balance, Sats(1_000_000_000 - 7 * 9_000 - total));
}

#[test]
fn a_larger_output_pays_more_and_none_pays_less_than_a_transfer() {
    let at = |sat_per_vb| Tariff { price: FeeRate::from_sat_per_vb(sat_per_vb), backlog: 0 };
    assert_eq!(at(10).withdrawal_fee(&Params::default(), &recipient(0)), Sats(390));
    assert_eq!(at(10).withdrawal_fee(&Params::default(), &recipient(0).to_p2wsh()), Sats(510));
    assert_eq!(at(1).withdrawal_fee(&Params::default(), &recipient(0)), Params::default().transfer_fee);
    assert!(
        Tariff { backlog: u64::MAX, ..at(1) }.withdrawal_fee(&Params::default(), &recipient(0))
            > Sats(21 * 10_u64.pow(14))
    );
}

#[test]
fn a_flood_at_a_stale_price_takes_no_more_than_the_stated_bound() {
    let (params, script) = (Params::default(), recipient(0).to_p2wsh());
    let stale = Tariff { price: FeeRate::from_sat_per_vb(5), backlog: 0 };
    let cost = Tariff { price: FeeRate::from_sat_per_vb(500), backlog: 0 }.withdrawal_fee(&params, &script);

    let fees = std::iter::successors(Some(stale), |it| Some(it.next()))
        .map(|it| it.withdrawal_fee(&params, &script));
    let losses = Vec::from_iter(fees.map_while(|fee| cost.checked_sub(fee)).take(1_000_000));

    let bound = params.free_backlog as f64 + params.backlog_per_doubling as f64 * 100_f64.log2();
    assert!(losses.len() as f64 <= bound);
    assert!(losses.iter().sum::<Sats>() < Sats(740_000_000));
}

#[test]
fn a_block_cannot_charge_more_than_was_offered_or_misstate_its_fees() {
    let net = congested();
    let mut chain = net.chain();
    let origin = chain.tip_header();
    let mean = offering(&net, 0, 0, Sats(194));
    let too_low = RequestError::FeeTooLow { fee: FEE, max_fee: Sats(194) };
    let block = net.block(&origin, 0, body([mean.clone()]));
    assert_eq!(offer(&net, &mut chain, &block), Err(InvalidBlock::Request(mean.id(), too_low).into()));

    // The maximum is no part of the id, yet a producer cannot raise it.
    let raised = Request { action: offering(&net, 0, 0, FEE).action, ..mean };
    let block = net.block(&origin, 0, body([raised.clone()]));
    assert_eq!(
        offer(&net, &mut chain, &block),
        Err(InvalidBlock::Request(raised.id(), RequestError::BadSignature).into())
    );

    let good = net.block(&origin, 0, body([offering(&net, 0, 0, FEE)]));
    let inflated = net.sign(Header { fees: FEE + Sats(1), ..good.header }, good.body);
    assert_eq!(offer(&net, &mut chain, &inflated), Err(InvalidBlock::WrongFees.into()));
}

#[test]
fn a_withdrawal_that_offers_too_little_waits_says_why_and_is_recorded_once_when_repriced() {
    let net = Network::default();
    let mut chain = net.chain();
    let (mean, later) = (offering(&net, 0, 0, Sats(100)), offering(&net, 0, 1, FEE));
    chain.submit(mean.clone()).unwrap();
    chain.submit(later.clone()).unwrap();
    assert_eq!(record(&net, &mut chain), []);
    let too_low = RequestError::FeeTooLow { fee: FEE, max_fee: Sats(100) };
    assert_eq!(chain.obstacle(mean.id()), Some(Obstacle::Refused(too_low)));
    assert_eq!(chain.obstacle(later.id()), Some(Obstacle::Behind(0, too_low)));

    let repriced = offering(&net, 0, 0, FEE);
    assert_eq!((repriced.id(), chain.submit(repriced.clone())), (mean.id(), Ok(Submitted::New)));
    assert_eq!(record(&net, &mut chain), [repriced, later]);

    // The first version is not called dead, which would have its sender pay again.
    net.grow(&mut chain, [0; 12]);
    net.seal_deep(&mut chain);
    assert_eq!(chain.submit(mean), Ok(Submitted::Known));
}

#[test]
fn withdrawals_can_be_repriced_in_any_order() {
    let net = Network::default();
    let mut chain = net.chain();
    for (nonce, max_fee) in [(0, Sats(1)), (1, Sats(1)), (1, FEE), (1, Sats(2)), (0, FEE)] {
        chain.submit(offering(&net, 0, nonce, max_fee)).unwrap();
    }

    assert_eq!(record(&net, &mut chain), [0, 1].map(|nonce| offering(&net, 0, nonce, FEE)));
}

#[test]
fn signing_a_nonce_again_and_again_gets_nothing_relayed_for_free() {
    let net = Network::default();
    let mut chain = net.chain();
    let mut relayed = |requests: Vec<Request>| {
        requests.into_iter().filter(|request| chain.submit(request.clone()) == Ok(Submitted::New)).count()
    };
    let raises = |from, nonce| Vec::from_iter((1..400).map(|sats| offering(&net, from, nonce, Sats(sats))));

    // The first is taken, and then the first that pays.
    assert_eq!(relayed(raises(1, 0)), 2);
    // Behind a gap none would ever pay.
    assert_eq!(relayed(raises(2, 1)), 1);
    let back_and_forth =
        (1..50).flat_map(|sats| [offering(&net, 0, 1, Sats(sats * 10)), cancellation(&net, 1)]);
    assert_eq!(relayed(back_and_forth.collect()), 2);
}

#[test]
fn a_cancellation_uses_up_the_nonce_and_frees_the_requests_behind_it() {
    let net = congested();
    let mut chain = net.chain();
    let (mean, later) = (offering(&net, 0, 0, Sats(100)), offering(&net, 0, 1, FEE));
    for request in [&mean, &later, &cancellation(&net, 0)] {
        assert_eq!(chain.submit(request.clone()), Ok(Submitted::New));
    }
    assert_eq!(record(&net, &mut chain), [cancellation(&net, 0), later]);
    assert_eq!(chain.tip_header().fees, Params::default().transfer_fee + FEE);
    assert_eq!(chain.submit(mean.clone()), Err(RequestError::NonceContested));

    net.grow(&mut chain, [0; 12]);
    net.seal_deep(&mut chain);
    assert_eq!(chain.submit(mean), Err(RequestError::NonceUsed));
}

#[test]
fn a_request_is_called_cancelled_only_once_its_cancellation_has_won_and_is_sealed() {
    let net = congested();
    let (mean, other) = (offering(&net, 0, 0, Sats(100)), net.withdrawal(0, 0, Sats(7_000)));
    let (cancellation, paying) = (cancellation(&net, 0), offering(&net, 0, 0, FEE));
    for (is_relayed, winner) in
        [(true, &cancellation), (false, &cancellation), (true, &paying), (true, &other)]
    {
        let (mut chain, mut miner) = (net.chain(), net.chain());
        chain.submit(mean.clone()).unwrap();
        if is_relayed {
            chain.submit(cancellation.clone()).unwrap();
        }
        miner.submit(winner.clone()).unwrap();
        net.feed(&mut chain, &net.grow(&mut miner, [0; 13]));
        assert_eq!(chain.ending(mean.id()), None);

        net.seal_deep(&mut chain);
        assert_eq!(
            chain.ending(mean.id()),
            (*winner == cancellation).then_some(chain::Ending::NonceCancelled)
        );
    }
}

#[test]
fn only_a_blocks_first_request_can_be_a_free_advertisement_and_only_its_producers() {
    let net = congested();
    let mut chain = net.chain();
    let origin = chain.tip_header();
    let successor = Request::advertise(net.id(), &producer(9), 0, Some(&producer(0)));
    let stranger = Request::advertise(net.id(), &producer(9), 0, None);
    let unpaid =
        RequestError::InsufficientBalance { needed: Params::default().account_fee, available: Sats::ZERO };

    for requests in [vec![stranger], vec![offering(&net, 0, 0, FEE), successor.clone()]] {
        let refused = InvalidBlock::Request(requests.last().unwrap().id(), unpaid);
        assert_eq!(offer(&net, &mut chain, &net.block(&origin, 0, body(requests))), Err(refused.into()));
    }
    let funded = Request::advertise(net.id(), &account(0), 0, None);
    net.feed(&mut chain, [&net.block(&origin, 0, body([successor, funded]))]);
    assert_eq!(chain.tip_header().fees, Params::default().account_fee);
}

#[test]
fn a_deposit_that_is_credited_nothing_opens_no_account() {
    let mut net = congested();
    let mut chain = net.chain();
    let [free, paid] = [8, 9].map(|index| account(index).key());
    net.peg.deposit(free, Sats::ZERO);
    net.peg.deposit(paid, Sats(1));
    for (nonce, to) in [(0, free), (1, paid)] {
        chain.submit(Request::transfer(net.id(), &account(0), nonce, to, Sats(1))).unwrap();
    }

    assert_eq!(record(&net, &mut chain).len(), 2);
    assert_eq!(
        chain.tip_header().fees,
        Params::default().transfer_fee.saturating_mul(2) + Params::default().account_fee
    );
}
