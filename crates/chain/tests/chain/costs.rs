//! A block costs only what it holds, however many requests wait and however many blocks are unsealed.

use chain::testing::{FixedPeg, Network, Setup, account, looks_of, producer, recipient};
use chain::{Action, Block, Chain, Once, Params, Request};
use primitives::{BasaltHeight, FeeRate, Height, Sats, Seq};
use store::MemoryStore;

use crate::references::{NAMED, withdraw};
use crate::{body, last, offer, run};

/// No election closes, so that nothing but a block's own requests adds to its cost.
fn network() -> Network {
    Network::new(&Setup { params: Params::default(), ..Setup::default() })
}

fn named(net: &Network, from: usize, number: usize) -> Request {
    Request::sign_as(net.id(), &account(from), NAMED, withdraw(1_000), number.to_string().parse().unwrap())
}

/// Lets Basalt bury one more block, whose baton has a new price.
fn bury_one(peg: &mut FixedPeg) {
    let height = peg.buried.unwrap_or_default().plus(1);
    peg.prices.insert(height, (FeeRate::from_sat_per_vb(1 + u64::from(height.0 % 40)), Seq::ZERO));
    peg.buried = Some(height);
}

/// Mines four blocks for each of `basalt_blocks`. Each has a withdrawal of account 0, unless that is too dear.
fn mine_beside_basalt(net: &mut Network, miner: &mut Chain, basalt_blocks: usize) -> Vec<Block> {
    let mut blocks = Vec::new();
    for number in 0..4 * basalt_blocks {
        if number % 4 == 0 {
            bury_one(&mut net.peg);
        }
        let action = Action::Withdraw { script: recipient(0), amount: Sats(1_000), max_fee: Sats(9_000) };
        let reference = format!("mined-{}", miner.tip().height.0).parse().unwrap();
        miner.submit(Request::sign_as(net.id(), &account(0), NAMED, action, reference)).unwrap();
        blocks.extend(net.grow(miner, [0]));
    }
    blocks
}

#[test]
fn a_block_looks_at_no_waiting_request_although_it_changes_their_price_and_their_accounts_balance() {
    let mut net = network();
    let mut miner = net.chain();
    let blocks = mine_beside_basalt(&mut net, &mut miner, 40);
    let looks_with = |waiting: usize| {
        let mut chain = net.chain();
        for number in 0..waiting {
            chain.submit(named(&net, 0, number)).unwrap();
            chain.submit(net.withdrawal(1, number as u64, Sats(1_000))).unwrap();
        }
        let looks = looks_of(|| blocks.iter().for_each(|block| _ = offer(&net, &mut chain, block).unwrap()));
        assert_eq!((chain.tip(), chain.pending_count()), (miner.tip(), 2 * waiting));
        looks
    };

    assert_eq!(looks_with(200), looks_with(0));
}

#[test]
fn a_block_that_ends_some_requests_looks_at_no_others() {
    let net = network();
    let block = net.branch(&net.genesis.header(), [0]).remove(0);
    let looks_with = |others: usize| {
        let mut chain = net.chain();
        let ending = Once::Named { last_height: Height(1) };
        chain.submit(crate::references::sign(&net, ending, "rent", withdraw(1_000))).unwrap();
        (0..others).for_each(|number| _ = chain.submit(named(&net, 0, number)).unwrap());
        let looks = looks_of(|| _ = offer(&net, &mut chain, &block).unwrap());
        assert_eq!(chain.pending_count(), others);
        looks
    };

    assert_eq!(looks_with(200), looks_with(0));
}

#[test]
fn blocks_read_no_kept_request_until_the_node_tidies_up() {
    let (net, store) = (network(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    let first = net.block(&net.genesis.header(), 0, body((0..50).map(|number| named(&net, 0, number))));
    net.feed(&mut chain, [&first].into_iter().chain(&net.branch(&first.header, run(0, 12))));
    let winners = net.branch(&net.genesis.header(), run(1, 60));
    net.feed(&mut chain, &winners[..20]);
    let before = store.rows_scanned();

    winners[20..].iter().for_each(|block| _ = offer(&net, &mut chain, block).unwrap());

    assert_eq!(store.rows_scanned(), before);
    assert!(chain.tidy() && !chain.tidy());
    assert_eq!(store.rows_scanned(), before + 50);
}

#[test]
fn a_basalt_block_costs_the_same_however_long_seals_have_stopped() {
    let cost_after = |basalt_blocks: usize| {
        let (mut net, store) = (network(), MemoryStore::shared());
        let (mut chain, mut rival) = (net.open(store.clone()), net.chain());
        let losers = mine_beside_basalt(&mut net, &mut rival, basalt_blocks / 2);
        mine_beside_basalt(&mut net, &mut chain, basalt_blocks);
        net.feed(&mut chain, &losers);
        chain.retry(Network::LATE, &net.peg);
        bury_one(&mut net.peg);
        let before = store.bytes_got();
        (looks_of(|| _ = chain.retry(Network::LATE, &net.peg)), store.bytes_got() - before)
    };

    assert_eq!(cost_after(60), cost_after(6));
}

/// A node that returns fetches blocks faster than it reads Basalt, so it parks ever more of them.
#[test]
fn catching_up_on_both_chains_at_once_costs_in_proportion_to_their_length() {
    let cost_of = |basalt_blocks: usize| {
        let (mut net, store) = (network(), MemoryStore::shared());
        let mut miner = net.chain();
        let blocks = mine_beside_basalt(&mut net, &mut miner, basalt_blocks);
        let (mut chain, mut batches) = (net.open(store.clone()), blocks.chunks(8));
        let looks = looks_of(|| {
            for buried in 0..=basalt_blocks as u32 {
                let behind = net.buried_at(buried);
                batches
                    .next()
                    .into_iter()
                    .flatten()
                    .for_each(|it| _ = offer(&behind, &mut chain, it).unwrap());
                chain.retry(Network::LATE, &behind.peg);
            }
        });
        assert_eq!(chain.tip(), last(&blocks).id());
        [looks, store.bytes_got() as u64]
    };

    let (short, long) = (cost_of(50), cost_of(100));

    assert!(short.into_iter().zip(long).all(|(short, long)| long * 10 <= short * 21), "{short:?}, {long:?}");
}

#[test]
fn a_node_that_mines_while_it_fetches_a_long_rival_branch_walks_neither_again() {
    let (net, store) = (network(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    net.grow(&mut chain, run(0, 120));
    let rival = net.branch(&net.genesis.header(), run(1, 100));
    net.feed(&mut chain, &rival[..98]);
    let mut bytes_of = |block: &Block, mines_first: bool| {
        net.grow(&mut chain, run(0, mines_first.into()));
        let before = store.bytes_got();
        offer(&net, &mut chain, block).unwrap();
        store.bytes_got() - before
    };

    assert_eq!(bytes_of(&rival[98], true), bytes_of(&rival[99], false));
}

#[test]
fn a_miner_looks_for_orphans_only_in_the_open_election() {
    let net = Network::default();
    let looks_after = |blocks: usize| {
        let mut chain = net.chain();
        net.grow(&mut chain, run(0, blocks));
        let ticket = net.ticket(0, chain.tip_header().slot);
        looks_of(|| _ = chain.build_block(ticket, producer(0).key(), &producer(0), &net.peg).unwrap())
    };

    assert_eq!(looks_after(205), looks_after(65));
}

#[test]
fn a_price_is_judged_again_if_its_basalt_block_loses_long_after_it_was_checked() {
    let mut net = network();
    let mut chain = net.chain();
    let mut blocks = Vec::new();
    for _ in 0..10 {
        blocks.extend(mine_beside_basalt(&mut net, &mut chain, 1));
        chain.retry(Network::LATE, &net.peg);
    }
    net.peg.prices.insert(BasaltHeight(3), (FeeRate::from_sat_per_vb(99), Seq::ZERO));
    bury_one(&mut net.peg);

    chain.retry(Network::LATE, &net.peg);

    assert_eq!(chain.tip(), blocks[7].id());
}
