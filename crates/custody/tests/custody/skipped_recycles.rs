//! What holds up every handover for a set's whole term makes the baton skip that set. A late handover would give the vault to signers
//! who have left office, so the funds go straight to the next set.

use chain::{BURIED_DEPTH, Params};
use primitives::{Millis, Sats, VBytes};

use crate::bench::{Bench, COIN, devices};
use crate::recovery::lose_a_deposit;

/// Set 1 takes office, and has three Basalt blocks before set 2 does. Returns whether it ever held the baton.
///
/// Either way set 2 has all the funds in the end, and every withdrawal is paid.
#[track_caller]
fn has_its_recycle(mut bench: Bench, at_the_end_of_its_term: impl FnOnce(&mut Bench)) -> bool {
    bench.elect();
    bench.mine_slowly(3);
    let address = bench.vault(1).output(Sats::ZERO).script_pubkey;
    at_the_end_of_its_term(&mut bench);
    bench.elect();
    bench.run(Millis(2_000));
    bench.mine_slowly(3 * BURIED_DEPTH);

    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(2)));
    assert_eq!((bench.coins_at(0), bench.coins_at(1)), (vec![], vec![]));
    assert!(bench.paid() == bench.requested && bench.held() >= bench.balance().owed.0);
    let mut mined = (1..=bench.ledger.height()).flat_map(|it| &bench.ledger.block_at(it).unwrap().txdata);
    mined.any(|tx| tx.output[0].script_pubkey == address)
}

fn bench() -> Bench {
    Bench::with(&[10 * COIN; 5], 5 * COIN, Params::default())
}

#[test]
fn three_blocks_are_enough_for_a_boundarys_handover() {
    assert!(has_its_recycle(bench(), |_| {}));
}

#[test]
fn a_boundary_has_its_recycle_although_the_market_is_over_the_cap_for_the_whole_term() {
    let mut bench = bench();
    bench.set_market(1_100);
    bench.mine_slowly(1);
    assert!(has_its_recycle(bench, |it| it.set_market(5)));
}

#[test]
fn the_funds_go_straight_to_the_next_set_if_five_devices_are_away_for_a_whole_term() {
    for away in [4, 5] {
        let mut bench = bench();
        bench.down = devices(0..away);
        assert_eq!(has_its_recycle(bench, |it| it.down.clear()), away == 4);
    }
}

#[test]
fn the_funds_go_straight_to_the_next_set_if_five_devices_take_a_whole_term_to_derive_its_address() {
    for slow in [4, 5] {
        let mut bench = bench();
        bench.slow_to_derive = devices(0..slow);
        assert_eq!(has_its_recycle(bench, |it| it.slow_to_derive.clear()), slow == 4);
    }
}

#[test]
fn the_funds_go_straight_to_the_next_set_if_a_reorg_undoes_the_handover_as_the_term_ends() {
    assert!(!has_its_recycle(bench(), |it| _ = it.ledger.reorg(3).unwrap()));
}

#[test]
fn the_funds_go_straight_to_the_next_set_if_an_undone_credit_leaves_the_vault_short_for_a_whole_term() {
    let mut bench = bench();
    lose_a_deposit(&mut bench, 6 * COIN);
    assert!(!has_its_recycle(bench, |it| _ = it.send(&[it.vault(0).output(Sats(6 * COIN))])));
}

#[test]
fn the_funds_go_straight_to_the_next_set_if_withdrawals_are_overdue_for_a_whole_term() {
    let params = Params { emergency_delay_blocks: 10, max_tx_size: VBytes(10_000), ..Params::default() };
    let mut bench = Bench::with(&[10 * COIN; 5], 5 * COIN, params);
    bench.mute = devices(0..15);
    bench.save(&[50_000; 1_500]);
    bench.mine(10);
    bench.mute.clear();
    assert!(!has_its_recycle(bench, |it| {
        assert!(!it.paid().is_empty() && it.witness().payouts().held_for_overdue(&it.chain).is_some());
    }));
}
