//! A header repeats the price of the buried baton, and a reorg of that baton splits nobody for good.

use chain::testing::Kept;
use chain::testing::{FixedPeg, Network};
use chain::{Added, BlockError, Body, Header, InvalidBlock};
use primitives::{BasaltHeight, FeeRate, Sats, Seq};
use store::{MemoryStore, Store};

use crate::{last, offer, run};

/// A network whose Basalt is buried up to `buried`, with a baton at height 1 that posts `sat_per_vb`.
fn posting(sat_per_vb: u64, buried: u32) -> Network {
    let prices = [(BasaltHeight(1), (FeeRate::from_sat_per_vb(sat_per_vb), Seq::ZERO))].into();
    let mut net = Network::default();
    net.peg = FixedPeg { prices, ..FixedPeg::at(buried) };
    net
}

#[test]
fn the_block_that_first_repeats_a_price_charges_it() {
    let net = posting(50, 1);
    let mut chain = net.chain();
    chain.submit(net.withdrawal(0, 0, Sats(9_000))).unwrap();
    net.grow(&mut chain, [0]);

    let withdrawal = chain.withdrawals(Seq::ZERO, 1).remove(0);
    assert_eq!(withdrawal.fee, Sats(50 * (17 + withdrawal.script.len() as u64)));
}

#[test]
fn a_block_with_a_price_of_its_own_counts_for_nothing() {
    let net = posting(50, 1);
    let mut chain = net.chain();
    let stale = net.block(&chain.tip_header(), 0, Body::default()).header;
    let with = |basalt_height, price, paid| {
        let price = FeeRate::from_sat_per_vb(price);
        let header = Header { basalt_height: BasaltHeight(basalt_height), price, paid: Seq(paid), ..stale };
        net.sign(header, Body::default())
    };

    assert_eq!(offer(&net, &mut chain, &with(0, 50, 0)), Err(BlockError::Invalid(InvalidBlock::WrongPrice)));
    for wrong in [with(1, 5, 0), with(1, 49, 0), with(1, 50, 1)] {
        assert_eq!(offer(&net, &mut chain, &wrong), Ok(Added::Parked));
    }
    assert!(chain.retry(Network::LATE, &posting(50, 2).peg).is_empty());
    assert!(matches!(offer(&net, &mut chain, &with(1, 50, 0)), Ok(Added::Accepted(_))));
}

#[test]
fn nodes_that_saw_a_price_before_and_after_its_reorg_agree_without_a_seal() {
    let (before, after) = (posting(50, 1), posting(80, 2));
    let (mut early, mut late) = (before.chain(), after.chain());
    early.submit(before.withdrawal(0, 0, Sats(9_000))).unwrap();
    let longer = before.grow(&mut early, run(0, 20));
    after.feed(&mut late, &longer);
    let shorter = after.grow(&mut late, run(1, 3));
    after.feed(&mut early, &shorter);

    let update = early.retry(Network::LATE, &after.peg);

    assert_eq!((early.tip(), late.tip()), (last(&shorter).id(), last(&shorter).id()));
    assert_eq!((update.disconnected.len(), update.requeued.len()), (20, 1));
    after.grow(&mut early, [0]);
    assert_eq!(early.withdrawals(Seq::ZERO, 9).len(), 1, "the withdrawal is recorded again");
}

#[test]
fn a_node_that_is_reading_a_reorg_drops_no_block_until_it_sees_another_price() {
    let net = posting(50, 1);
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 5));
    for peg in [FixedPeg::at(0), FixedPeg::default(), posting(50, 2).peg] {
        assert!(chain.retry(Network::LATE, &peg).is_empty());
    }
}

#[test]
fn blocks_return_if_their_price_does() {
    let net = posting(50, 1);
    let mut chain = net.chain();
    let blocks = net.grow(&mut chain, run(0, 5));
    assert_eq!(chain.retry(Network::LATE, &posting(80, 2).peg).disconnected.len(), 5);
    chain.retry(Network::LATE, &posting(50, 3).peg);
    assert_eq!(chain.tip(), last(&blocks).id());
}

#[test]
fn blocks_whose_price_was_undone_stay_parked_after_a_restart() {
    let (net, store) = (posting(50, 1), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let blocks = net.grow(&mut chain, run(0, 5));
    chain.retry(Network::LATE, &posting(80, 2).peg);
    store.sync().unwrap();

    let reopened = net.open(store.after_crash());
    assert!(blocks.iter().all(|block| reopened.is_parked(block.id())));
}

#[test]
fn a_sealed_price_stands_and_mining_goes_on_at_the_new_one() {
    let (before, after) = (posting(50, 1), posting(80, 2));
    let (mut early, mut late) = (before.chain(), after.chain());
    let blocks = before.grow(&mut early, run(0, 15));
    let seal = before.seal_deep(&mut early);
    after.feed(&mut late, &blocks);
    late.add_seal(seal).unwrap();

    for chain in [&mut early, &mut late] {
        chain.retry(Network::LATE, &after.peg);
        assert_eq!(chain.tip(), last(&blocks).id());
        assert_eq!(after.grow(chain, [0])[0].header.price, FeeRate::from_sat_per_vb(80));
    }
}

#[test]
fn the_fee_of_a_withdrawal_is_earned_only_when_it_is_paid() {
    let net = Network::default();
    let mut chain = net.chain();
    for nonces in [0..2, 2..4] {
        nonces.for_each(|nonce| _ = chain.submit(net.withdrawal(0, nonce, Sats(9_000))).unwrap());
        net.grow(&mut chain, [0]);
    }
    let fee = chain.withdrawals(Seq::ZERO, 1)[0].fee;
    for paid in 0..=4 {
        assert_eq!(chain.fees_earned(chain.tip(), Seq(paid)).kept(), Some(fee.saturating_mul(paid)));
    }
}
