//! A reader that only follows `next` gets each of an account's deposits once, or is told that it cannot.

use bitcoin::OutPoint;
use chain::testing::{account, device};
use primitives::Millis;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::{Bench, COIN, devices};
use crate::forwarding::{LIMIT, pay, shop};

/// Undoes the blocks above `fork`, and mines their `deposits` again, higher and in any order.
fn shuffle(bench: &mut Bench, fork: u32, deposits: &[OutPoint], rng: &mut ChaCha8Rng) {
    let depth = bench.ledger.height() - fork;
    let undone = deposits.iter().filter(|it| bench.ledger.locate(&it.txid).unwrap().height > fork);
    let mut payments = Vec::from_iter(undone.map(|it| bench.ledger.transaction(&it.txid).unwrap().clone()));
    payments.shuffle(rng);
    bench.ledger.reorg(depth).unwrap();
    payments.chunks(3).for_each(|it| _ = bench.ledger.mine_privately(it.to_vec()));
    bench.run(Millis(500));
}

#[test]
fn each_deposit_is_listed_once_however_reorgs_move_them_between_the_pages() {
    for seed in 0..8 {
        let (mut rng, mut bench) = (ChaCha8Rng::seed_from_u64(seed), Bench::with_connector(&[COIN; 5]));
        bench.mute = devices(0..15);
        let (start, mut lower, mut deposits) = (bench.ledger.height(), bench.ledger.clone(), Vec::new());
        for _ in 0..4 {
            deposits
                .extend([bench.deposit(0, &account(1), COIN), pay(&mut bench, 0, 1, COIN, LIMIT).outpoint]);
            bench.mine(1);
        }
        // This branch has them all in its first block.
        lower.mine_privately(deposits.iter().map(|it| bench.ledger.transaction(&it.txid).unwrap().clone()));

        let (mut listed, mut from) = (Vec::new(), None);
        loop {
            let node = bench.nodes[&shop()].deposits();
            let place = from.map(|cursor| node.place_of(&bench.chain, cursor).unwrap());
            let (page, next) = node.of_account(&bench.chain, account(1).key(), place, 2);
            listed.extend(page.iter().map(|it| it.outpoint));
            let Some(next) = next else { break };
            assert!(from.replace(next).is_none_or(|from| next < from), "release 0.2.0 would stop here");
            if rng.random() {
                while lower.height() <= bench.ledger.height() {
                    lower.mine_privately([]);
                }
                bench.ledger = lower.clone();
                bench.run(Millis(500));
            } else {
                shuffle(&mut bench, start + rng.random_range(0..3), &deposits, &mut rng);
            }
        }

        listed.sort();
        deposits.sort();
        assert_eq!(listed, deposits, "seed {seed}");
    }
}

#[test]
fn a_node_that_never_read_the_cursors_branch_refuses_it() {
    let mut bench = Bench::new(&[COIN; 5]);
    for sats in [300_000, 400_000] {
        bench.deposit(0, &account(1), sats);
        bench.mine(1);
    }
    let next = bench.witness().deposits().of_account(&bench.chain, account(1).key(), None, 1).1.unwrap();

    bench.ledger.reorg(2).unwrap();
    bench.restart(device(7), store::MemoryStore::shared());
    bench.mine(2);

    let goes_on = |node| bench.nodes[&node].deposits().place_of(&bench.chain, next).is_some();
    assert_eq!([device(7).key(), shop()].map(goes_on), [false, true]);
}
