//! Replacement by fee, as a payout that grows at each seal meets it.

use bitcoin::OutPoint;

use crate::kit::{COIN, World, first_output, mined, output, spend};

#[test]
fn a_replacement_pays_the_old_fee_and_a_tenth_of_a_satoshi_for_each_of_its_own_vbytes() {
    let mut world = World::new();
    world.ledger.submit(world.paying(world.coin(0), 2, 1000)).unwrap();
    assert_eq!(world.refusal(world.paying(world.coin(0), 1, 1009)), "insufficient fee");
    let replacement = world.ledger.submit(world.paying(world.coin(0), 1, 1010)).unwrap();
    assert_eq!(world.pending(), [replacement]);
}

#[test]
fn a_longer_replacement_needs_a_higher_rate_as_well_as_a_higher_fee() {
    let mut world = World::new();
    world.send(world.coin(0), 10, 5);
    let same_rate = world.at_rate(world.coin(0), 100, 5);
    let one_sat_more = world.paying(world.coin(0), 100, 5 * same_rate.vsize() as u64 + 1);
    assert_eq!(world.refusal(same_rate), "insufficient fee");
    world.ledger.submit(one_sat_more).unwrap();
}

#[test]
fn a_pinned_transaction_is_replaced_only_by_paying_for_the_pin_too() {
    let mut world = World::new();
    let payout = world.ledger.submit(world.paying(world.coin(0), 1, 500)).unwrap();
    world.ledger.submit(world.paying(first_output(payout), 2300, 20_000)).unwrap();

    assert_eq!(world.refusal(world.paying(world.coin(0), 1, 20_509)), "insufficient fee");
    let replacement = world.ledger.submit(world.paying(world.coin(0), 1, 20_510)).unwrap();
    assert_eq!(world.pending(), [replacement]);
}

#[test]
fn cluster_limits_are_checked_after_the_eviction() {
    let mut world = World::new();
    let parent = first_output(world.send(world.coin(0), 1, 1));
    world.send(parent, 2300, 1);
    world.send(parent, 2300, 2);
    assert_eq!(world.pending().len(), 2);
}

#[test]
fn a_replacement_cannot_spend_what_it_evicts() {
    let mut world = World::new();
    let old = world.send(world.coin(0), 2, 1);
    let circular = spend(&[world.coin(0), OutPoint::new(old, 1)], vec![output(COIN / 2)]);
    assert_eq!(world.refusal(circular), "bad-txns-spends-conflicting-tx");
}

#[test]
fn a_rich_replacement_with_a_bad_script_evicts_nothing() {
    let mut world = World::new();
    world.send(world.coin(0), 1, 1);
    let mut forged = world.at_rate(world.coin(0), 1, 100);
    forged.input[0].witness.clear();
    assert_eq!(world.refusal(forged), "mandatory-script-verify-flag-failed");
}

#[test]
fn an_earlier_version_can_still_be_mined_and_then_evicts_the_later_one_with_its_children() {
    let mut world = World::new();
    let earlier = world.send(world.coin(0), 1, 1);
    let block = world.ledger.plan_block(0);
    let later = world.send(world.coin(0), 1, 2);
    world.send(first_output(later), 1, 2);

    world.ledger.adopt(&block).unwrap();
    assert_eq!(mined(world.ledger.block_at(1).unwrap()), [earlier]);
    assert_eq!(world.pending(), []);
    assert_eq!(world.ledger.adopt(&block), Err(basalt::ChainError::WrongTip));
}

#[test]
fn the_rate_to_beat_is_that_of_the_conflict_s_chunk() {
    let mut world = World::new();
    let parent = world.send(world.coin(0), 1_000, 1);
    let child = spend(&[first_output(parent), world.coin(1)], vec![output(199_000_000 - 100_000)]);
    let child = world.ledger.submit(child).unwrap();
    assert!(world.ledger.mempool().get(&child).unwrap().rate() > basalt::Rate::from_sat_per_vb(400));

    world.send(world.coin(1), 500, 3);
    assert!(!world.pending().contains(&child));
}
