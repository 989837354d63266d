//! A reader that only follows `next` gets each of an account's deposits. After a reorg, the list may start over.

use bitcoin::OutPoint;
use chain::testing::{account, device};
use primitives::{BasaltHeight, Key, Millis};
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
fn no_deposit_is_left_out_however_reorgs_move_them_between_the_pages() {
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
        for reorgs in 0.. {
            let node = bench.nodes[&shop()].deposits();
            let (page, next) = node.of_account(&bench.chain, account(1).key(), from, 2);
            listed.extend(page.iter().map(|it| it.outpoint));
            let Some(next) = next else { break };
            assert_ne!(from.replace(next), Some(next), "a client stops at a page that leads to itself");
            if reorgs >= 3 {
                continue;
            }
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
        listed.dedup();
        deposits.sort();
        assert_eq!(listed, deposits, "seed {seed}");
    }
}

/// Two deposits in two blocks, and the cursor that follows the newer.
fn with_a_list_half_read() -> (Bench, [OutPoint; 2], u64) {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposits = [300_000, 400_000].map(|sats| {
        let deposit = bench.deposit(0, &account(1), sats);
        bench.mine(1);
        deposit
    });
    let next = bench.witness().deposits().of_account(&bench.chain, account(1).key(), None, 1).1.unwrap();
    (bench, deposits, next)
}

fn rest_of_list(bench: &Bench, node: Key, mut from: u64) -> Vec<OutPoint> {
    let (node, mut listed) = (bench.nodes[&node].deposits(), Vec::new());
    loop {
        let (page, next) = node.of_account(&bench.chain, account(1).key(), Some(from), 1);
        listed.extend(page.iter().map(|it| it.outpoint));
        let Some(next) = next else { return listed };
        assert_ne!(std::mem::replace(&mut from, next), next, "a client stops at a page that leads to itself");
    }
}

#[test]
fn a_list_starts_over_at_any_node_if_its_cursors_block_is_undone() {
    let (mut bench, [older, newer], next) = with_a_list_half_read();
    let swapped = [newer, older].map(|it| bench.ledger.transaction(&it.txid).unwrap().clone());

    bench.ledger.reorg(2).unwrap();
    swapped.into_iter().for_each(|it| _ = bench.ledger.mine_privately([it]));
    bench.restart(device(7), store::MemoryStore::shared());
    bench.mine(1);

    assert_eq!(rest_of_list(&bench, shop(), next), [older, newer]);
    assert_eq!(rest_of_list(&bench, device(7).key(), next), [older, newer]);
}

#[test]
fn a_list_goes_on_where_it_stopped_however_long_its_reader_waits() {
    let (mut bench, [older, _], next) = with_a_list_half_read();
    for _ in 0..3 {
        (0..200).for_each(|_| _ = bench.ledger.mine_privately([]));
        bench.mine(1);
        assert_eq!(bench.nodes[&shop()].basalt().height(), Some(BasaltHeight(bench.ledger.height())));
        assert_eq!(rest_of_list(&bench, shop(), next), [older]);
    }
}
