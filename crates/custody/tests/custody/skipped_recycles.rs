//! Each boundary should have its recycle. What holds up every handover for a set's whole term makes the baton skip that set.

use chain::Params;
use primitives::{Millis, Sats, VBytes};

use crate::bench::{Bench, COIN, devices};
use crate::recovery::lose_a_deposit;

/// Set 1 takes office, and has three Basalt blocks before set 2 does.
#[track_caller]
fn assert_the_next_set_gets_the_baton(mut bench: Bench, at_the_end_of_its_term: impl FnOnce(&mut Bench)) {
    bench.elect();
    bench.mine_slowly(3);
    let address = bench.vault(1).output(Sats::ZERO).script_pubkey;
    at_the_end_of_its_term(&mut bench);
    bench.elect();
    bench.run(Millis(2_000));
    bench.mine_slowly(3);

    let mut mined = (1..=bench.ledger.height()).flat_map(|it| &bench.ledger.block_at(it).unwrap().txdata);
    assert!(mined.any(|tx| tx.output[0].script_pubkey == address), "that boundary had no recycle");
}

fn bench() -> Bench {
    Bench::with(&[10 * COIN; 5], 5 * COIN, Params::default())
}

#[test]
fn three_blocks_are_enough_for_a_boundarys_handover() {
    assert_the_next_set_gets_the_baton(bench(), |_| {});
}

#[test]
#[should_panic(expected = "that boundary had no recycle")]
fn a_boundary_has_its_recycle_although_five_devices_are_away_for_the_whole_term() {
    let mut bench = bench();
    bench.down = devices(0..5);
    assert_the_next_set_gets_the_baton(bench, |it| it.down.clear());
}

#[test]
#[should_panic(expected = "that boundary had no recycle")]
fn a_boundary_has_its_recycle_although_deriving_the_address_takes_the_whole_term() {
    let mut bench = bench();
    bench.slow_to_derive = devices(0..5);
    assert_the_next_set_gets_the_baton(bench, |it| it.slow_to_derive.clear());
}

#[test]
fn a_boundary_has_its_recycle_although_the_market_is_over_the_cap_for_the_whole_term() {
    let mut bench = bench();
    bench.set_market(1_100);
    bench.mine_slowly(1);
    assert_the_next_set_gets_the_baton(bench, |it| it.set_market(5));
}

#[test]
#[should_panic(expected = "that boundary had no recycle")]
fn a_boundary_has_its_recycle_although_a_reorg_undoes_the_handover_as_the_term_ends() {
    assert_the_next_set_gets_the_baton(bench(), |bench| {
        bench.ledger.reorg(3).unwrap();
    });
}

#[test]
#[should_panic(expected = "that boundary had no recycle")]
fn a_boundary_has_its_recycle_although_an_undone_credit_leaves_the_vault_short_for_the_whole_term() {
    let mut bench = bench();
    lose_a_deposit(&mut bench, 6 * COIN);
    assert_the_next_set_gets_the_baton(bench, |_| {});
}

#[test]
#[should_panic(expected = "that boundary had no recycle")]
fn a_boundary_has_its_recycle_although_withdrawals_are_overdue_for_the_whole_term() {
    let params = Params { emergency_delay_blocks: 10, max_tx_size: VBytes(10_000), ..Params::default() };
    let mut bench = Bench::with(&[10 * COIN; 5], 5 * COIN, params);
    bench.mute = devices(0..15);
    bench.save(&[50_000; 1_500]);
    bench.mine(10);
    bench.mute.clear();
    assert_the_next_set_gets_the_baton(bench, |it| {
        assert!(!it.paid().is_empty() && it.witness().payouts().held_for_overdue(&it.chain).is_some());
    });
}
