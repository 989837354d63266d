//! A Basalt reorg can put a cheap transaction back in the mempool, and nothing that descends from it is mined.

use chain::testing::account;
use chain::{Millis, Params};
use vault::Sats;

use crate::bench::{Bench, COIN, members};

/// Gives the signers ten blocks, with time for a pass of sweeps before each.
fn wait(bench: &mut Bench) {
    for _ in 0..10 {
        bench.run(Millis(4_000));
        bench.mine(1);
    }
}

/// The old address holds `coins` and `cheap` deposits, which a reorg undoes once a sweep of them all is pending.
fn undo_deposits_under_a_sweep(coins: usize, cheap: usize) -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    wait(&mut bench);
    let old = bench.vault(0);
    bench.down = members(0..4);
    bench.send(&vec![old.output(Sats(COIN)); coins]);
    bench.mine(1);
    bench.set_market(1);
    bench.send(&vec![old.output(Sats(COIN / 2)); cheap]);
    bench.mine(1);
    bench.set_market(5);
    bench.down.clear();
    bench.run(Millis(4_000));
    assert_eq!(bench.signed.last().unwrap().input.len(), coins + cheap);
    bench.ledger.reorg(1).unwrap();
    bench
}

fn mined_coins_at(bench: &Bench, epoch: usize) -> usize {
    bench.witness().coins(&bench.vault(epoch)).count()
}

#[test]
fn a_sweep_that_waits_for_an_undone_deposit_gives_up_its_other_coins() {
    let mut bench = undo_deposits_under_a_sweep(50, 1);
    wait(&mut bench);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn it_gives_them_up_even_if_they_are_the_smaller_part_of_it() {
    let mut bench = undo_deposits_under_a_sweep(2, 20);
    wait(&mut bench);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn an_undone_sweep_under_the_market_is_replaced_although_another_spends_its_output() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    wait(&mut bench);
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
    wait(&mut bench);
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
    wait(&mut bench);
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
    wait(&mut bench);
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
    assert_eq!(bench.witness().home(&bench.chain), Some(&bench.vault(0)));

    bench.down.clear();
    bench.run(Millis(600));
    bench.mine(1);
    let is_listed = |bench: &Bench| bench.witness().coins(&bench.vault(1)).any(|(coin, _)| coin == top_up);
    assert!(is_listed(&bench));
    bench.ledger.reorg(1).unwrap();
    wait(&mut bench);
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
    wait(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(mined_coins_at(&bench, 0), 0);
}

#[test]
fn nor_is_a_dear_payout_that_waits_for_an_undone_deposit_once_the_market_has_fallen() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.set_market(1);
    bench.deposit(0, &account(1), 10 * COIN);
    bench.mine(1);
    bench.set_market(300);
    bench.save(&[60 * COIN]);
    bench.ledger.reorg(1).unwrap();
    bench.set_market(5);
    wait(&mut bench);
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
    assert_eq!(bench.witness().home(&bench.chain), Some(&bench.vault(1)));
}

#[test]
fn a_top_up_is_swept_from_an_address_that_a_reorg_made_the_baton_skip() {
    let mut bench = handover_undone_and_outbid();
    bench.send(&[bench.vault(1).output(Sats(7 * COIN))]);
    bench.mine(1);

    bench.elect();
    bench.down.clear();
    wait(&mut bench);
    assert_eq!(bench.coins_at(1), [0; 0]);
}

#[test]
fn only_the_newest_payments_to_unknown_addresses_are_remembered_and_the_vault_s_own_for_good() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.down = members(0..4);
    bench.elect();
    let (home, next) = (bench.vault(0), bench.vault(1));
    let top_up = bench.send(&[home.output(Sats(COIN))]);
    let oldest = bench.send(&[next.output(Sats(COIN))]);
    for _ in 0..9 {
        bench.mine(1);
        bench.send(&vec![next.output(Sats(400)); 2_000]);
    }
    bench.mine(1);

    let coins = |vault| bench.witness().coins(vault).map(|(coin, _)| coin).collect::<Vec<_>>();
    assert_eq!(coins(&next).len(), 16_384);
    assert!(coins(&home).contains(&top_up) && !coins(&next).contains(&oldest));
}
