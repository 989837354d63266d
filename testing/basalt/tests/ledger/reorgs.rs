//! Undoing blocks: the coins come back, and so do the transactions.

use basalt::ChainError;
use bitcoin::Sequence;

use crate::kit::{World, first_output, mined};

#[test]
fn a_reorg_restores_the_coins_and_returns_the_transactions_under_their_waiting_children() {
    let mut world = World::new();
    let untouched = world.money();
    let first = world.send(world.coin(0), 1, 1);
    let second = world.send(first_output(first), 1, 1);
    let stale = world.ledger.mine().block_hash();
    let third = world.send(first_output(second), 1, 1);
    world.ledger.mine();
    let waiting = world.send(first_output(third), 1, 1);

    let branch = world.ledger.reorg(2).unwrap();

    assert_eq!(world.ledger.height(), 3);
    assert!(branch.iter().all(|block| mined(block).is_empty()));
    assert_eq!(world.money(), untouched);
    assert_eq!(world.ledger.locate(&first), None);
    assert_eq!(world.ledger.confirmations(&stale), Some(-1));
    assert_eq!(mined(world.ledger.block(&stale).unwrap()), [first, second]);
    assert_eq!(mined(&world.ledger.mine()), [first, second, third, waiting]);
}

#[test]
fn a_reorg_returns_only_as_much_of_a_chain_as_a_cluster_holds() {
    let mut world = World::new();
    let (mut coin, mut chain) = (world.coin(0), Vec::new());
    for _ in 0..2 {
        for _ in 0..40 {
            coin = first_output(world.send(coin, 1, 1));
            chain.push(coin.txid);
        }
        world.ledger.mine();
    }
    world.ledger.reorg(2).unwrap();
    assert_eq!(mined(&world.ledger.mine()), chain[..64]);
    assert_eq!(world.pending(), []);
}

#[test]
fn a_reorg_drops_a_spend_whose_relative_lock_no_longer_holds() {
    let mut world = World::new();
    let parent = world.send(world.coin(0), 1, 1);
    world.ledger.mine();
    let mut child = world.at_rate(first_output(parent), 1, 1);
    child.input[0].sequence = Sequence::from_height(1);
    world.ledger.submit(child).unwrap();
    world.ledger.reorg(1).unwrap();
    assert_eq!(world.pending(), [parent]);
}

#[test]
fn an_empty_block_is_replaced_by_a_different_one() {
    let mut world = World::new();
    let old = world.ledger.mine().block_hash();
    world.ledger.reorg(1).unwrap();
    assert_eq!(world.ledger.confirmations(&old), Some(-1));
}

#[test]
fn no_reorg_reaches_genesis_a_grant_or_a_forgotten_block() {
    let mut ledger = World::new().ledger;
    assert_eq!(ledger.reorg(1), Err(ChainError::TooDeep { most: 0 }));
    ledger.adopt(&ledger.plan_grant(basalt::faucet::endowment())).unwrap();
    assert_eq!(ledger.reorg(1), Err(ChainError::TooDeep { most: 0 }));

    (0..5).for_each(|_| drop(ledger.mine()));
    ledger.forget_bodies(2, &[]);
    assert!(ledger.block_at(4).is_none() && ledger.block_at(5).is_some());
    assert_eq!(ledger.reorg(3), Err(ChainError::TooDeep { most: 2 }));
    ledger.reorg(2).unwrap();
}

impl World {
    /// The coins that hold money; an empty block's coinbase holds none.
    fn money(&self) -> Vec<(bitcoin::OutPoint, basalt::Coin)> {
        let coins = self.ledger.coins().into_iter().filter(|(_, coin)| coin.output.value.to_sat() > 0);
        coins.map(|(outpoint, coin)| (outpoint, coin.clone())).collect()
    }
}
