//! Blocks that lost a race count in the election, so that nobody gains by making them lose.

use std::collections::VecDeque;

use chain::testing::Kept;
use chain::testing::{Network, Setup, producer};
use chain::{Block, BlockError, Body, Chain, Hashrate, InvalidBlock, Params, RigId, SignedHeader, Ticket};
use primitives::{Signature, Slot};
use store::{MemoryStore, Store};

use crate::{last, offer, run};

fn weight_of(chain: &Chain, index: usize) -> u32 {
    let key = producer(index).key();
    chain.tally().iter().find(|member| member.key == key).map_or(0, |member| member.weight.0)
}

/// Producer 1's block on the tip, which producer 0 then buries under a longer branch.
fn lose_a_race(net: &Network, chain: &mut Chain) -> Block {
    let fork = chain.tip_header();
    let loser = net.grow(chain, [1]).remove(0);
    while chain.on_best_chain(loser.id()).found() || chain.tip_header().slot <= loser.header.slot {
        let parent = if chain.on_best_chain(loser.id()).found() { fork } else { chain.tip_header() };
        net.feed(chain, &net.branch(&parent, run(0, 2)));
    }
    loser
}

fn naming(net: &Network, chain: &Chain, orphans: &[SignedHeader]) -> Block {
    net.block(&chain.tip_header(), 2, Body { orphans: orphans.to_vec(), ..Body::default() })
}

#[test]
fn the_next_block_names_a_block_that_lost_a_race_and_it_counts_once_even_after_a_restart() {
    let net = Network::new(&Setup { params: Params::default(), ..Setup::default() });
    let store = MemoryStore::shared();
    let mut chain = net.open(store.clone());
    net.grow(&mut chain, [0]);
    let loser = lose_a_race(&net, &mut chain);
    assert_eq!(weight_of(&chain, 1), 0);

    let later = net.grow(&mut chain, run(2, 13));
    assert_eq!(later[0].body.orphans, [loser.signed_header()]);
    assert_eq!(weight_of(&chain, 1), 1);

    net.seal_deep(&mut chain);
    store.sync().unwrap();
    let mut chain = net.open(store.after_crash());
    let again = naming(&net, &chain, &[loser.signed_header()]);
    assert_eq!(offer(&net, &mut chain, &again), Err(InvalidBlock::UncountableOrphan.into()));
}

#[test]
fn an_orphan_must_have_won_a_ticket_of_this_epoch_that_is_not_counted_yet() {
    let net = Network::default();
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 19));
    let last_epochs = net.block(&net.genesis.header(), 1, Body::default()).signed_header();
    let on_chain = last(&net.grow(&mut chain, run(0, 3))).signed_header();
    let loser = lose_a_race(&net, &mut chain).signed_header();
    let resigned = |header| net.sign(header, Body::default()).signed_header();
    let twin = resigned(chain::Header { producer: producer(3).key(), ..loser.header });
    let own = naming(&net, &chain, &[]).signed_header();
    let future = resigned(chain::Header { slot: net.ticket(1, own.header.slot).slot, ..loser.header });
    let losing_slot = (1..)
        .map(|back| loser.header.slot.minus(back))
        .find(|&slot| !chain.lottery().wins(Ticket { slot, rig: loser.header.rig }, Hashrate::MAX));
    let unlucky = resigned(chain::Header { slot: losing_slot.unwrap(), ..loser.header });
    let for_a_stranger = resigned(chain::Header { producer: producer(9).key(), ..loser.header });

    for (orphans, why) in [
        (vec![last_epochs], InvalidBlock::UncountableOrphan),
        (vec![on_chain], InvalidBlock::UncountableOrphan),
        (vec![loser, twin], InvalidBlock::UncountableOrphan),
        (vec![own], InvalidBlock::UncountableOrphan),
        (vec![future], InvalidBlock::UncountableOrphan),
        (vec![unlucky], InvalidBlock::LosingTicket),
        (vec![SignedHeader { signature: Signature([1; 64]), ..loser }], InvalidBlock::BadSignature),
        (vec![for_a_stranger], InvalidBlock::UnknownProducer(producer(9).key())),
    ] {
        let block = naming(&net, &chain, &orphans);
        assert_eq!(offer(&net, &mut chain, &block), Err(BlockError::Invalid(why)));
    }
    let block = naming(&net, &chain, &[loser]);
    net.feed(&mut chain, [&block]);
}

#[test]
fn the_blocks_that_a_late_seal_cuts_off_still_count() {
    let net = Network::new(&Setup { params: Params::default(), ..Setup::default() });
    let mut chain = net.chain();
    let fork = last(&net.grow(&mut chain, [0])).header;
    let stale = net.branch(&fork, [3]);
    net.grow(&mut chain, run(1, 100));
    net.feed(&mut chain, &stale);
    let present = chain.tip_header().slot;

    chain.add_seal(net.seal(&chain, last(&stale).id())).unwrap();
    assert_eq!(weight_of(&chain, 1), 0);

    let mut slot = present;
    for _ in 0..4 {
        let ticket = net.ticket(2, slot);
        let block = chain.build_block(ticket, producer(2).key(), &producer(2), &net.peg).unwrap();
        net.feed(&mut chain, [&block]);
        slot = ticket.slot;
    }
    assert_eq!(weight_of(&chain, 1), 100);
}

/// Producer 0 keeps its blocks to itself and shows one for each block of producer 1, which then loses the tie or the
/// race. It names no orphans. Returns its shares of the weight, of the blocks on the chain and of the tickets won.
fn withhold_for_an_epoch(hashrate: f64) -> [f64; 3] {
    let net = Network::new(&Setup { weights: vec![1, 1], params: Params::default(), ..Setup::default() });
    let (mut chain, mut held, mut won) = (net.chain(), VecDeque::<Block>::new(), Vec::new());
    let lottery = chain.lottery().clone();
    for slot in (1..).map(Slot) {
        for (rig, share) in [(0, hashrate), (1, 1.0 - hashrate)] {
            let ticket = Ticket { slot, rig: RigId(rig) };
            if !lottery.wins(ticket, Hashrate::from_share(share)) {
                continue;
            }
            won.push(ticket);
            let owner = producer(rig as usize);
            if rig == 0 {
                let parent = held.back().map_or(chain.tip_header(), |block| block.header);
                held.push_back(lottery.mine(&parent, ticket, owner.key(), &owner));
            } else if let Ok(block) = chain.build_block(ticket, owner.key(), &owner, &net.peg) {
                net.feed(&mut chain, [&block].into_iter().chain(held.pop_front().as_ref()));
            }
        }
        if chain.deep().height.0 >= chain.sealed().height.0 + 16 {
            net.seal_deep(&mut chain);
        }
        if chain.office().epoch().0 == 1 {
            break;
        }
    }
    let (set, blocks) = (&chain.office().signers, Vec::from_iter(chain.blocks_from(primitives::Height(1))));
    won.retain(|ticket| ticket.slot <= blocks[2_879].header.slot);
    [
        f64::from(set.weight_of(set.seat_of(&producer(0).key())).0) / f64::from(set.total_weight().0),
        blocks[..2_880].iter().filter(|block| block.header.rig == RigId(0)).count() as f64 / 2_880.0,
        won.iter().filter(|ticket| ticket.rig == RigId(0)).count() as f64 / won.len() as f64,
    ]
}

#[test]
fn a_pool_that_withholds_takes_over_the_chain_and_gains_no_weight() {
    for hashrate in [0.1, 0.25, 0.34, 0.4] {
        let [weight, on_chain, won] = withhold_for_an_epoch(hashrate);
        println!(
            "hashrate {hashrate}: {won:.4} of the tickets, {on_chain:.4} of the chain, {weight:.4} of the weight"
        );
        assert!(on_chain > won * 1.04, "the attack works on the chain");
        assert!(weight < won + 0.005);
    }
}
