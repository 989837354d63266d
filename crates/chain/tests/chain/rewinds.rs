//! Credits that a deep reorg of Basalt undoes: no account loses one, and none gets one twice.

use chain::testing::{Network, account};
use chain::{Added, Body, Chain, Credit, InvalidBlock, MAX_UNDONE_CREDITS, Rewind};
use primitives::Sats;

use crate::{offer, run};

/// A chain that has sealed a credit for each of `deposits`, which are account numbers and amounts.
fn sealed_with(deposits: &[(usize, u64)]) -> (Network, Chain) {
    let mut net = Network::default();
    let mut chain = net.chain();
    deposit(&mut net, deposits);
    grow_and_seal(&net, &mut chain);
    (net, chain)
}

fn deposit(net: &mut Network, deposits: &[(usize, u64)]) {
    for &(to, amount) in deposits {
        net.peg.deposit(account(to).key(), Sats(amount));
    }
}

fn grow_and_seal(net: &Network, chain: &mut Chain) {
    net.grow(chain, run(0, 3));
    chain.add_seal(net.seal(chain, chain.tip())).unwrap();
}

/// Basalt keeps only its first `kept` credits, and then mines `deposits`.
fn reorg(net: &mut Network, kept: usize, deposits: &[(usize, u64)]) {
    net.peg.credits.truncate(kept);
    net.peg.buried = net.peg.buried.map(|height| height.plus(1));
    deposit(net, deposits);
}

fn balance_and_advance(chain: &Chain, of: usize) -> (u64, u64) {
    (chain.account(account(of).key()).balance.0, chain.advance(account(of).key()).0)
}

fn rewinding(undone: &[&Credit], kept: Option<&Credit>) -> Body {
    let rewind = Rewind { undone: undone.iter().copied().cloned().collect(), kept: kept.cloned() };
    Body { rewind: Some(rewind.into()), ..Body::default() }
}

#[test]
fn deposits_that_are_mined_again_in_another_order_and_at_another_fee_are_credited_once() {
    let (mut net, mut chain) = sealed_with(&[(10, 100), (11, 200), (12, 300), (13, 400), (14, 500)]);
    reorg(&mut net, 1, &[(14, 510), (15, 600), (12, 290), (11, 200)]);
    grow_and_seal(&net, &mut chain);

    let accounts = [10, 11, 12, 13, 14, 15].map(|it| balance_and_advance(&chain, it));
    assert_eq!(accounts, [(100, 0), (200, 0), (300, 10), (400, 400), (510, 0), (600, 0)]);
    assert_eq!((chain.advanced(), chain.last_credit()), (Sats(410), net.peg.credits.last()));
}

#[test]
fn a_deposit_that_comes_back_long_after_and_through_a_second_reorg_is_credited_once() {
    let (mut net, mut chain) = sealed_with(&[(10, 100), (11, 200)]);
    for deposits in [&[(11, 200)][..], &[(10, 60)], &[], &[(11, 200), (10, 100), (10, 7)]] {
        reorg(&mut net, 0, deposits);
        grow_and_seal(&net, &mut chain);
    }
    assert_eq!([10, 11].map(|it| balance_and_advance(&chain, it)), [(107, 0), (200, 0)]);
}

#[test]
fn a_long_rewind_takes_several_blocks() {
    let (mut net, mut chain) = sealed_with(&[(10, 1); 2 * MAX_UNDONE_CREDITS + 2]);
    reorg(&mut net, 1, &[(11, 5)]);
    let blocks = net.grow(&mut chain, run(0, 4));

    let undone = blocks.iter().map(|block| block.body.rewind.as_ref().map(|it| it.undone.len()));
    assert_eq!(Vec::from_iter(undone), [Some(MAX_UNDONE_CREDITS), Some(MAX_UNDONE_CREDITS), Some(1), None]);
    assert_eq!([10, 11].map(|it| balance_and_advance(&chain, it)), [(202, 201), (5, 0)]);
}

#[test]
fn a_rewind_names_exactly_the_newest_credits() {
    let (mut net, mut chain) = sealed_with(&[(10, 100), (11, 200), (12, 300)]);
    let [first, second, third] = net.peg.credits.clone().try_into().unwrap();
    let smaller = Credit { amount: Sats(1), ..third.clone() };
    reorg(&mut net, 0, &[]);

    for body in [
        rewinding(&[&second], Some(&first)),
        rewinding(&[&third, &first], None),
        rewinding(&[&third], Some(&first)),
        rewinding(&[&third], None),
        rewinding(&[], None),
        rewinding(&[], Some(&third)),
        rewinding(&[&smaller], Some(&second)),
    ] {
        let block = net.block(&chain.tip_header(), 0, body);
        assert_eq!(offer(&net, &mut chain, &block), Err(InvalidBlock::WrongRewind.into()));
    }
}

#[test]
fn a_rewind_of_a_credit_that_basalt_still_shows_is_parked() {
    let (mut net, mut chain) = sealed_with(&[(10, 100), (11, 200)]);
    let [first, second] = net.peg.credits.clone().try_into().unwrap();
    reorg(&mut net, 1, &[]);

    let too_far = net.block(&chain.tip_header(), 0, rewinding(&[&second, &first], None));
    assert_eq!(offer(&net, &mut chain, &too_far), Ok(Added::Parked));
}

#[test]
fn an_unsealed_credit_is_parked_and_never_rewound() {
    let (mut net, mut chain) = sealed_with(&[]);
    deposit(&mut net, &[(10, 100)]);
    net.grow(&mut chain, run(0, 2));
    chain.retry(Network::LATE, &net.peg);
    let credit = net.peg.credits[0].clone();
    reorg(&mut net, 0, &[]);

    let rewind = net.block(&chain.tip_header(), 0, rewinding(&[&credit], None));
    assert_eq!(offer(&net, &mut chain, &rewind), Ok(Added::Parked));
    chain.retry(Network::LATE, &net.peg);
    assert_eq!((chain.tip(), balance_and_advance(&chain, 10)), (chain.sealed(), (0, 0)));
}

#[test]
fn an_undone_credit_on_a_losing_branch_does_not_come_back_when_that_branch_grows() {
    let (mut net, mut chain) = sealed_with(&[]);
    let (fork, credit) = (chain.tip_header(), net.peg.deposit(account(10).key(), Sats(100)));
    let crediting = net.block(&fork, 1, Body { credits: vec![credit], ..Body::default() });
    net.feed(&mut chain, net.branch(&fork, run(0, 2)).iter().chain([&crediting]));
    chain.retry(Network::LATE, &net.peg);
    reorg(&mut net, 0, &[]);
    chain.retry(Network::LATE, &net.peg);

    net.feed(&mut chain, &net.branch(&crediting.header, run(1, 12)));
    chain.retry(Network::LATE, &net.peg);

    assert!(chain.is_parked(crediting.id()));
    assert_eq!(balance_and_advance(&chain, 10), (0, 0));
}

#[test]
fn an_unsealed_rewind_is_parked_when_basalt_returns_to_its_first_branch() {
    let (mut net, mut chain) = sealed_with(&[(10, 100)]);
    let first_branch = net.peg.credits.clone();
    reorg(&mut net, 0, &[]);
    chain.retry(Network::LATE, &net.peg);
    net.grow(&mut chain, run(0, 2));
    assert_eq!(balance_and_advance(&chain, 10), (100, 100));

    reorg(&mut net, 0, &[]);
    net.peg.credits = first_branch;
    chain.retry(Network::LATE, &net.peg);
    assert_eq!((chain.tip(), balance_and_advance(&chain, 10)), (chain.sealed(), (100, 0)));
}

#[test]
fn advances_outlive_a_restart() {
    let (mut net, store) = (Network::default(), store::MemoryStore::shared());
    let mut chain = Chain::open(net.genesis.clone(), store.clone()).unwrap();
    deposit(&mut net, &[(10, 100)]);
    grow_and_seal(&net, &mut chain);
    reorg(&mut net, 0, &[]);
    grow_and_seal(&net, &mut chain);

    let chain = Chain::open(net.genesis, store).unwrap();
    assert_eq!((balance_and_advance(&chain, 10), chain.last_credit()), ((100, 100), None));
}
