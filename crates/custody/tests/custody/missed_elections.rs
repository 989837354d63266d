//! A handover lists every set that the baton goes past. If those are too many, payouts at the old address list them in parts.

use bitcoin::{Amount, TxOut};
use chain::{BURIED_DEPTH, Params};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Height, Millis, Sats, VBytes};
use store::MemoryStore;
use vault::Vault;

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices};
use crate::pins::pin;
use crate::recovery::lose_a_deposit_at;

/// How many sets one payout lists, with the transactions of [`cramped`].
const PART: u64 = 9;

fn cramped() -> Bench {
    Bench::with(&[COIN; 3], COIN / 10, Params { max_tx_size: VBytes(2_400), ..Params::default() })
}

/// Lets elections close with no seal, and then seats the winners of the next.
fn miss(bench: &mut Bench, elections: u64) {
    bench.grow(elections * EPOCH_BLOCKS);
    bench.elect();
    bench.run(Millis(1_000));
}

fn home(bench: &Bench) -> Epoch {
    bench.witness().addresses().home().unwrap().epoch()
}

fn is_named(bench: &Bench, epoch: u64) -> bool {
    bench.witness().addresses().named(&bench.chain, Epoch(epoch as u32)).is_some()
}

fn deposit(bench: &mut Bench, to: &Vault, account: usize, sats: u64) -> bitcoin::OutPoint {
    let memo = chain::deposit_memo(&[(chain::testing::account(account).key(), Sats(sats))]);
    bench.send(&[to.output(Sats(sats)), TxOut { value: Amount::ZERO, script_pubkey: memo }])
}

#[test]
fn the_vault_follows_the_office_after_more_elections_than_a_transaction_could_list() {
    let mut bench = cramped();
    miss(&mut bench, 2_400 / 33);
    bench.save(&[50_000]);
    bench.mine(1);
    assert_eq!(bench.paid().len(), 1, "payments wait for the handover");

    bench.mine_slowly(20);
    assert_eq!(home(&bench), bench.chain.office().epoch());
    assert_eq!((bench.coins_at(0), bench.witness().alarm()), (Vec::new(), None));
}

#[test]
fn a_handover_lists_one_part_and_no_more() {
    for (missed, payouts) in [(PART, 1), (PART + 1, 2)] {
        let mut bench = cramped();
        miss(&mut bench, missed);
        for _ in 1..payouts {
            let early = bench.signed_for(Terms::Payout(bench.payout_terms()));
            assert_eq!(early.err(), Some(Refusal::Overdue));
            assert!(bench.witness().payouts().held_for_overdue(&bench.chain).is_none());
            bench.mine(1);
            assert_eq!(
                (home(&bench), is_named(&bench, PART), is_named(&bench, PART + 1)),
                (Epoch(0), true, false)
            );
        }
        bench.mine(1);
        assert_eq!(home(&bench), bench.chain.office().epoch());
    }
}

/// The set of epoch 1 took office while nobody signed.
fn with_a_skipped_office(missed: u64) -> Bench {
    let mut bench = cramped();
    bench.mute = devices(0..15);
    bench.elect();
    miss(&mut bench, missed);
    bench
}

#[test]
fn a_deposit_to_a_listed_set_waits_for_the_baton_to_pass_and_is_then_credited() {
    let mut bench = with_a_skipped_office(3 * PART);
    let listed = bench.vault(1);
    deposit(&mut bench, &listed, 1, COIN);
    bench.mute.clear();
    while home(&bench) == Epoch(0) {
        assert!(bench.coins_at(1).iter().all(|&it| it == COIN), "a sweep is funded that would go back");
        bench.mine_slowly(1);
    }
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!((bench.witness().basalt().credits(), bench.witness().alarm()), (1, None));
}

#[test]
fn such_a_deposit_repays_an_advance_only_once_while_the_handover_is_not_buried() {
    let mut bench = with_a_skipped_office(PART);
    let listed = bench.vault(1);
    deposit(&mut bench, &listed, 0, COIN);
    let part = PayoutTerms { to: Epoch(0), ..bench.payout_terms() };
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(part)).unwrap()]);
    bench.mine(1);
    let handover = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    lose_a_deposit_at(&mut bench, 0, 3 * COIN);

    bench.ledger.mine_privately([handover]);
    bench.mine(1);
    assert_eq!(home(&bench), bench.chain.office().epoch());
    assert_eq!(bench.witness().reserve().loss(&bench.chain).0.abs_diff(2 * COIN) / 100_000, 0);
}

#[test]
fn the_baton_does_not_go_to_a_listed_set_if_the_later_seating_is_kept_back() {
    let mut bench = cramped();
    bench.mute = devices(0..15);
    bench.elect();
    let mut misled = bench.network.chain();
    bench.network.feed(&mut misled, &Vec::from_iter(bench.chain.blocks_from(Height(1))));
    misled.add_seal(bench.chain.last_seal().unwrap().clone()).unwrap();
    miss(&mut bench, PART);
    let stay = PayoutTerms { to: Epoch(0), ..bench.payout_terms() };
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(stay)).unwrap()]);

    let later = Vec::from_iter(bench.chain.blocks_from(misled.tip().height.plus(1)));
    bench.network.feed(&mut misled, &later);
    bench.chain = misled;
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(1_000));
    assert_eq!(bench.chain.office().epoch(), Epoch(1));
    assert_eq!(custody::testing::destination(bench.witness(), &bench.chain), Some(Epoch(0)));
}

/// The epoch that gets the baton if a handover that has `waiting` withdrawals to pay is still in the mempool when epoch 4 takes office.
fn holder_after_a_late_block(waiting: usize) -> u32 {
    let mut bench = Bench::new(&[100 * COIN; 5]);
    bench.record(&vec![10_000; waiting]);
    for _ in 0..4 {
        bench.elect();
        bench.run(Millis(2_000));
        assert_eq!(bench.mempool_len(), 1);
    }
    assert_eq!(bench.chain.office().epoch().0, 4);
    bench.mine(1);
    assert!(!bench.paid().is_empty());
    let holder = bench.witness().basalt().baton().unwrap().holder.0;
    bench.mine_slowly(3);
    assert_eq!(bench.paid(), bench.requested);
    holder
}

/// Listing the skipped sets leaves room for fewer payments.
#[test]
fn a_full_payout_that_hands_over_is_replaced_once_a_later_set_takes_office() {
    assert_eq!(holder_after_a_late_block(10), 4);
    assert_eq!(holder_after_a_late_block(3_000), 4, "the baton goes to a set that has left office");
}

#[test]
fn a_recipients_pin_does_not_keep_a_handover_to_a_set_that_has_left_office() {
    let mut bench = Bench::new(&[100 * COIN; 5]);
    bench.mine(4);
    bench.elect();
    bench.save(&[COIN]);
    pin(&mut bench, 150_000);
    bench.elect();
    bench.run(Millis(2_000));
    bench.mine(1);

    assert_eq!(bench.witness().basalt().baton().unwrap().holder, Epoch(2));
    assert_eq!(bench.paid(), bench.requested);
}

/// Blocks leave a handover out until it pays all that a coordinator offers. Then come `withdrawals`, and the next set.
///
/// Returns who gets the baton first. One block later the set in office has it, and all is paid.
fn holder_after_a_left_out_handover(withdrawals: &[u64]) -> Epoch {
    let mut bench = Bench::new(&[100 * COIN; 5]);
    bench.elect();
    for _ in 0..10 {
        bench.run(Millis(4_000));
        bench.ledger.mine_privately([]);
    }
    bench.run(Millis(4_000));
    bench.record(withdrawals);
    bench.elect();
    bench.mine_slowly(1);

    let holder = bench.witness().basalt().baton().unwrap().holder;
    bench.mine_slowly(1);
    assert_eq!(bench.witness().basalt().baton().unwrap().holder, Epoch(2));
    assert_eq!(bench.paid(), bench.requested);
    holder
}

#[test]
fn a_handover_at_the_highest_offer_is_replaced_once_a_later_set_takes_office() {
    assert_eq!(holder_after_a_left_out_handover(&[]), Epoch(2));
}

/// A larger payout could beat its fee rate only by paying more than the policy allows.
#[test]
fn a_handover_at_the_highest_offer_that_many_withdrawals_follow_leaves_the_baton_one_set_behind_for_one_block()
 {
    assert_eq!(holder_after_a_left_out_handover(&[50_000; 40]), Epoch(1));
}
