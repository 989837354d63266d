//! A Basalt reorg can put a cheap transaction back in the mempool, and what descends from it may then not be mined.

use books::follower::Follower;
use books::ledger::Books;
use books::rescan::Reorganized;
use books::undone::UndonePayouts;
use chain::Params;
use chain::testing::{account, device};
use primitives::{Millis, Sats};

use crate::bench::{Bench, COIN, members};
use crate::deposits::credited;
use crate::recycling::finish;
use crate::strangers::{memo, output, wallet};

/// The old address holds `coins` and `cheap` deposits, which a reorg undoes once a sweep of them all is pending.
fn undo_deposits_under_a_sweep(coins: usize, cheap: usize) -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    bench.mine_slowly(10);
    let old = bench.vault(0);
    bench.unsweepable = Some(old.epoch());
    bench.send(&vec![old.output(Sats(COIN)); coins]);
    bench.mine(2);
    bench.set_market(3);
    bench.send(&vec![old.output(Sats(COIN / 2)); cheap]);
    bench.mine(1);
    bench.set_market(5);
    bench.unsweepable = None;
    bench.run(Millis(4_000));
    assert_eq!(bench.signed.last().unwrap().input.len(), coins + cheap + 1);
    bench.ledger.reorg(1).unwrap();
    bench
}

fn mined_coins_at(bench: &Bench, epoch: usize) -> usize {
    bench.witness().addresses().coins(&bench.vault(epoch)).count()
}

#[test]
fn a_sweep_that_waits_for_an_undone_deposit_gives_up_its_other_coins() {
    let mut bench = undo_deposits_under_a_sweep(50, 1);
    bench.mine_slowly(10);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn it_gives_them_up_even_if_they_are_the_smaller_part_of_it() {
    let mut bench = undo_deposits_under_a_sweep(2, 20);
    bench.mine_slowly(10);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn an_undone_sweep_under_the_market_is_replaced_although_another_spends_its_output() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    bench.mine_slowly(10);
    bench.send(&vec![bench.vault(1).output(Sats(COIN)); 60]);
    bench.set_market(1);
    bench.deposit(0, &account(1), 300_000);
    bench.mine(1);
    bench.run(Millis(4_000));
    bench.elect();
    bench.run(Millis(600));
    bench.mine(1);
    bench.set_market(5);
    bench.run(Millis(4_000));
    bench.ledger.reorg(1).unwrap();
    bench.mine_slowly(10);
    assert_eq!((mined_coins_at(&bench, 0), mined_coins_at(&bench, 1)), (0, 0));
}

#[test]
fn a_payout_that_waits_for_an_undone_deposit_is_replaced() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(1);
    bench.deposit(0, &account(1), 10 * COIN);
    bench.mine(1);
    bench.set_market(5);
    bench.save(&[2 * COIN]);
    bench.ledger.reorg(1).unwrap();
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_handover_that_is_undone_and_outbid_is_replaced_although_sweeps_hold_the_coins_that_it_now_needs() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.hand_over();
    bench.run(Millis(600));
    bench.save(&[5 * COIN]);
    bench.ledger.reorg(1).unwrap();
    bench.set_market(6);
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

/// A reorg has undone the handover, the market has left it behind, and no member is there to replace it.
fn handover_undone_and_outbid() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hand_over();
    bench.down = members(0..4);
    bench.ledger.reorg(1).unwrap();
    bench.set_market(10);
    bench
}

#[test]
fn a_top_up_that_a_reorg_puts_ahead_of_the_handover_is_not_lost() {
    let mut bench = handover_undone_and_outbid();
    let top_up = bench.send(&[bench.vault(1).output(Sats(7 * COIN))]);
    bench.mine(30);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));

    bench.down.clear();
    bench.run(Millis(600));
    bench.mine(1);
    let is_listed =
        |bench: &Bench| bench.witness().addresses().coins(&bench.vault(1)).any(|(coin, _)| coin == top_up);
    assert!(is_listed(&bench));
    bench.ledger.reorg(1).unwrap();
    bench.mine_slowly(10);
    assert!(is_listed(&bench), "also when the handover is undone once more");
}

/// The handover was mined and the sweeps signed at `market`. Now all are pending, and the baton is back.
fn undo_a_handover(bench: &mut Bench, market: u64) {
    bench.set_market(market);
    bench.hand_over();
    bench.run(Millis(600));
    bench.ledger.reorg(1).unwrap();
}

#[test]
fn sweeps_that_a_reorg_has_left_in_a_handovers_way_are_not_taken_for_a_pin() {
    let mut bench = Bench::new(&[COIN; 200]);
    undo_a_handover(&mut bench, 100);
    bench.record(&[25 * COIN]);
    bench.network.seal_deep(&mut bench.chain);
    bench.set_market(110);
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn an_undone_handover_with_as_many_stuck_sweeps_as_its_cluster_holds_is_replaced_within_five_blocks() {
    let mut bench = Bench::new(&[COIN; 2_500]);
    undo_a_handover(&mut bench, 100);
    assert!(bench.ledger.mempool().vbytes() > 95_000);

    bench.record(&[400 * COIN]);
    bench.network.seal_deep(&mut bench.chain);
    bench.set_market(110);
    for _ in 0..5 {
        bench.run(Millis(1_200));
        bench.mine(1);
    }
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn a_dear_payout_that_waits_for_an_undone_deposit_holds_up_no_withdrawal_once_the_market_has_fallen() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.set_market(1);
    bench.deposit(0, &account(1), 10 * COIN);
    bench.mine(1);
    bench.set_market(300);
    bench.save(&[60 * COIN]);
    bench.ledger.reorg(1).unwrap();
    bench.set_market(5);
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn planning_ends_when_a_withdrawal_can_be_funded_only_without_paying_for_the_sweep_that_holds_its_coins() {
    let coins = [vec![COIN; 100], vec![1_500; 3_000]].concat();
    let mut bench = Bench::with(&coins, 4_000_000, Params::default());
    undo_a_handover(&mut bench, 5);
    bench.save(&[100 * COIN - 240_000]);
    bench.run(Millis(2_000));
    bench.mine(1);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
}

#[test]
fn a_top_up_is_swept_from_an_address_that_a_reorg_made_the_baton_skip() {
    let mut bench = handover_undone_and_outbid();
    bench.send(&[bench.vault(1).output(Sats(7 * COIN))]);
    bench.mine(1);

    bench.elect();
    bench.down.clear();
    bench.mine_slowly(10);
    assert_eq!(bench.coins_at(1), [0; 0]);
}

/// Two blocks full of a stranger's deposits to itself.
fn flood(bench: &mut Bench) {
    for _ in 0..2 {
        for _ in 0..8 {
            bench.send(&[vec![output(&wallet(9).0, 6_000); 2_000], vec![memo(&[(9, 6_000)])]].concat());
        }
        bench.mine(1);
    }
}

#[test]
fn no_flood_takes_the_credit_from_a_deposit_that_a_reorg_puts_ahead_of_the_handover() {
    let mut bench = handover_undone_and_outbid();
    bench.deposit(1, &account(1), 300_000);
    bench.mine(1);
    flood(&mut bench);
    bench.mine(40);
    bench.down.clear();
    bench.mine_slowly(10);
    assert_eq!(credited(&bench), [295_000]);

    bench.restart_all(|_| store::MemoryStore::shared());
    assert_eq!(credited(&bench), [295_000], "a node that never saw the reorg agrees");
}

#[test]
fn a_deposit_to_an_address_that_a_reorg_made_the_baton_skip_is_credited_with_its_sweep() {
    let mut bench = handover_undone_and_outbid();
    bench.deposit(1, &account(1), 300_000);
    bench.send(&[bench.vault(1).output(Sats(COIN))]);
    bench.mine(1);

    bench.elect();
    bench.down.clear();
    bench.mine_slowly(10);
    assert_eq!(credited(&bench), [295_000]);
}

#[test]
fn deposits_keep_their_credit_when_a_reorg_undoes_two_handovers_and_their_sweeps() {
    let mut bench = Bench::new(&[COIN; 5]);
    let start = bench.ledger.height();
    bench.hand_over();
    bench.set_market(20);
    bench.deposit(0, &account(1), 300_000);
    bench.deposit(1, &account(1), 400_000);
    bench.send(&[bench.vault(0).output(Sats(COIN)), bench.vault(1).output(Sats(COIN))]);
    finish(&mut bench);
    bench.set_market(5);
    bench.hand_over();
    bench.set_market(20);
    finish(&mut bench);

    // Only the handovers are under the market now.
    bench.down = members(0..4);
    bench.ledger.reorg(bench.ledger.height() - start).unwrap();
    bench.mine(2);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));
    bench.down.clear();
    bench.mine_slowly(10);
    bench.mine_slowly(10);
    let mut credits = credited(&bench);
    credits.sort_unstable();
    assert_eq!(credits, [295_000, 395_000]);
    let held = bench.balance().held;
    assert_eq!(held.0, bench.held());
}

#[test]
fn a_rescan_takes_no_block_from_another_branch() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mine(3);
    bench.hand_over();
    let genesis = bench.network.genesis.clone();
    let block = |bench: &Bench, height| (&**bench.ledger.block_at(height).unwrap()).into();
    let mut books = Books::open(&genesis, &block(&bench, 0)).unwrap();
    for next in (1..=3).map(|height| block(&bench, height)) {
        books
            .connect_block(
                &custody::testing::assume_checked(next.clone()),
                &books.rescan_for(&genesis, &next),
            )
            .unwrap();
    }
    let mut rescan = books.rescan_for(&genesis, &block(&bench, 4));
    bench.ledger.reorg(3).unwrap();
    let outcomes = [0, 1, 2, 3].map(|height| rescan.read(&block(&bench, height)));
    assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Err(Reorganized)]);
}

/// Two withdrawals are paid in successive blocks, and `later` blocks follow. While the nodes are away, Basalt replaces `depth` blocks and mines on.
///
/// Returns the withdrawals that a node then takes for undone, and whether it takes each for one that was confirmed.
fn undone_while_away(later: usize, depth: u8) -> Vec<(u64, bool)> {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..2 {
        bench.save(&[50_000]);
        bench.mine(1);
    }
    assert_eq!(bench.paid().len(), 2);
    for _ in 0..later {
        bench.mine(1);
    }
    bench.ledger.reorg(depth.into()).unwrap();
    for _ in 0..8 {
        bench.ledger.mine_privately([]);
    }
    bench.run(Millis(10_000));
    bench.mine(2);

    let undone = UndonePayouts::since(&*bench.stores[&device(7).key()], 0);
    undone.iter().flat_map(|it| (it.first.0..it.end.0).map(|seq| (seq, it.was_buried))).collect()
}

#[test]
fn an_undone_payout_counts_as_confirmed_by_its_own_branch_and_not_by_the_winner() {
    assert_eq!(undone_while_away(0, 1), [(1, false)]);
    assert_eq!(undone_while_away(4, 6), [(1, false), (0, true)]);
}

#[test]
fn a_reorg_that_makes_the_books_start_again_undoes_no_payout_below_its_fork() {
    assert_eq!(undone_while_away(30, 30), []);
}

#[test]
fn a_reorg_that_makes_the_books_start_again_undoes_the_payouts_above_its_fork() {
    assert_eq!(undone_while_away(30, 31), [(1, true)]);
    assert_eq!(undone_while_away(30, 32), [(0, true), (1, true)]);
}

#[test]
fn books_that_leave_a_false_branch_note_its_payouts_as_undone() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..2 {
        bench.save(&[50_000]);
        bench.mine(1);
    }
    let key = device(7).key();
    store::Store::sync(&*bench.stores[&key]).unwrap();
    let disk = bench.stores[&key].after_crash();
    bench.ledger.reorg(1).unwrap();
    Follower::open(bench.network.genesis.clone(), disk.clone()).start_over();
    bench.restart(device(7), disk);
    bench.mine(2);

    let undone = UndonePayouts::since(&*bench.stores[&key], 0);
    assert_eq!(Vec::from_iter(undone.iter().flat_map(|it| it.first.0..it.end.0)), [1]);
}
