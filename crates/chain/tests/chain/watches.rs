//! Every node works for each watch and each sighting, so a watch is paid for or else counts against its block's quota.

use std::ops::RangeInclusive;

use bitcoin::OutPoint;
use chain::testing::{Network, Setup, account};
use chain::{
    Action, Body, Chain, Extension, Genesis, Header, InvalidBlock, Request, RequestError, Sighted, Sighting,
    Watch, price_of_addresses,
};
use primitives::{BasaltHeight, Epoch, Height, Sats};
use store::MemoryStore;

use crate::{body, offer, run};

const CHEAP: u32 = 1 << 20;

pub(crate) fn watch(epoch: u32, customers: RangeInclusive<u32>) -> Watch {
    Watch {
        epoch: Epoch(epoch),
        account: account(1).key(),
        max_fee: Sats(256),
        customers: Some(customers.into()),
    }
}

pub(crate) fn sighting(height: u32) -> Sighting {
    let Watch { epoch, account, max_fee, .. } = watch(0, 7..=7);
    let (height, outpoint) = (BasaltHeight(height), OutPoint::null());
    Sighting {
        height,
        event: Sighted::Paid,
        outpoint,
        amount: Sats(1),
        epoch,
        account,
        max_fee,
        customer: Some(7),
    }
}

fn purchase(net: &Network, watch: Watch, fee: Sats) -> Request {
    Request::sign(net.id(), &account(0), 0, Action::Watch { watch, fee })
}

fn price_of_one(chain: &Chain, epoch: u32) -> u64 {
    chain.watch_price(Epoch(epoch), 1).unwrap().0 - chain.genesis().params.transfer_fee.0
}

#[test]
fn the_price_doubles_in_steps_and_never_wraps() {
    let (cheap, step) = (u64::from(CHEAP), 1 << 18);
    assert_eq!(price_of_addresses(0, cheap), Sats(cheap));
    assert_eq!(price_of_addresses(cheap - 1, step + 2), Sats(1 + 2 * step + 4));
    assert_eq!(price_of_addresses(0, 1 << 32), Sats(u64::MAX));
}

#[test]
fn a_watch_pays_its_whole_fee_and_raises_the_price_of_its_epoch_on_its_own_chain_alone() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let (large, fee, before) =
        (watch(7, 1..=CHEAP), Sats(2_000_000), chain.account(account(0).key()).balance);
    chain.submit(purchase(&net, large, fee)).unwrap();
    net.grow(&mut chain, [0]);
    assert_eq!(chain.account(account(0).key()).balance + fee, before);
    assert_eq!([6, 7].map(|epoch| price_of_one(&chain, epoch)), [1, 2]);

    net.feed(&mut chain, &net.branch(&net.genesis.header(), [1, 1]));
    assert_eq!((price_of_one(&chain, 7), chain.next_address_records(Height::ZERO)), (1, None));

    net.grow(&mut chain, [0]);
    chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
    let chain = net.open(store);
    let records = Vec::from_iter(chain.address_records(Height::ZERO).map(|it| (it.height, it.watches)));
    assert_eq!((price_of_one(&chain, 7), records), (2, vec![(Height(3), vec![large])]));
}

#[test]
fn no_block_records_a_watch_that_is_underpaid_empty_or_too_far_ahead() {
    let net = Network::default();
    let mut chain = net.chain();
    let price = net.genesis.params.transfer_fee + Sats(10);
    let less = price.saturating_sub(Sats(1));
    for (watch, fee, refusal) in [
        (watch(0, 1..=10), less, RequestError::WatchUnderpaid { fee: less, price }),
        (watch(0, RangeInclusive::new(2, 1)), price, RequestError::NothingToWatch),
        (watch(8, 1..=10), price, RequestError::WatchTooFarAhead { latest: Epoch(7) }),
        (watch(0, 0..=u32::MAX), Sats(u64::MAX), RequestError::Overflow),
    ] {
        let request = purchase(&net, watch, fee);
        let block = net.block(&chain.tip_header(), 0, body([request.clone()]));
        assert_eq!(offer(&net, &mut chain, &block), Err(InvalidBlock::Request(request.id(), refusal).into()));
        assert_eq!(chain.submit(request), Err(refusal));
    }
    chain.submit(purchase(&net, watch(0, 1..=10), price)).unwrap();
}

#[test]
fn the_old_rules_have_no_watch() {
    let net = Network::with(Genesis { version: chain::OLDEST_CHAIN_VERSION, ..Setup::default().genesis() });
    let request = purchase(&net, watch(0, 1..=1), Sats(10_000));
    let block = net.block(&net.genesis.header(), 0, Body { extension: None, ..body([request.clone()]) });

    let refusal = InvalidBlock::Request(request.id(), RequestError::NeedsNewerRules);
    assert_eq!(offer(&net, &mut net.chain(), &block), Err(refusal.into()));
}

#[test]
fn what_a_block_records_for_free_is_bounded() {
    let net = Network::default().buried_at(10);
    let is_valid = |watches: &[Watch], sightings: &[Sighting]| {
        let body = Body {
            extension: Some(Extension { watches: watches.into(), sightings: sightings.into() }.into()),
            ..Body::default()
        };
        let header = net.block(&net.genesis.header(), 0, body.clone()).header;
        let block = net.sign(Header { basalt_height: BasaltHeight(10), ..header }, body);
        let verdict = offer(&net, &mut net.chain(), &block);
        verdict.inspect_err(|error| assert_eq!(*error, InvalidBlock::OverQuota.into())).is_ok()
    };
    assert!(is_valid(&[watch(0, 7..=7); 32], &[sighting(1); 256]));
    assert!(is_valid(&[], &[1, 2, 3, 10, 11, 15, 1].map(sighting)));

    for watches in [&[watch(0, 7..=7); 33][..], &[watch(0, 7..=8)], &[watch(1, 7..=7)]] {
        assert!(!is_valid(watches, &[]), "{watches:?}");
    }
    let of_no_set = Sighting { epoch: Epoch(1), ..sighting(1) };
    for sightings in [&[sighting(1); 257][..], &[1, 2, 3, 4, 10].map(sighting), &[sighting(16)], &[of_no_set]]
    {
        assert!(!is_valid(&[], sightings), "{sightings:?}");
    }
}

#[test]
fn no_block_sights_a_payment_to_a_set_whose_credits_name_their_payments() {
    let verdicts = [5, chain::CHAIN_VERSION].map(|version| {
        let net = Network::with(Genesis { version, ..Setup::default().genesis() });
        let extension = Extension { watches: vec![watch(0, 7..=7)], sightings: vec![sighting(1)] };
        let body = Body { extension: Some(extension.into()), ..Body::default() };
        offer(&net, &mut net.chain(), &net.block(&net.genesis.header(), 0, body)).map(drop)
    });

    assert_eq!(verdicts, [Ok(()), Err(InvalidBlock::OverQuota.into())]);
}

#[test]
fn a_watch_that_was_outbid_can_be_bought_again_at_the_new_price() {
    let net = Network::default();
    let mut chain = net.chain();
    let buy = |chain: &mut Chain, buyer| {
        let (watch, fee) = (watch(3, 1..=600_000), chain.watch_price(Epoch(3), 600_000).unwrap());
        let nonce = chain.next_nonce(account(buyer).key());
        chain.submit(Request::sign(net.id(), &account(buyer), nonce, Action::Watch { watch, fee })).unwrap();
    };
    let has_none = |chain: &Chain, buyer| chain.account(account(buyer).key()).nonce == 0;
    (0..2).for_each(|buyer| buy(&mut chain, buyer));
    net.grow(&mut chain, run(0, 2));
    let outbid = (0..2).find(|&buyer| has_none(&chain, buyer)).unwrap();

    buy(&mut chain, outbid);
    net.grow(&mut chain, run(0, 2));
    assert!(!has_none(&chain, outbid), "the outbid watch holds up its account");
}
