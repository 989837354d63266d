//! Blocks that come a little before their slot, as those of a producer whose clock is ahead do.

use super::*;

#[test]
fn a_block_that_came_early_is_followed_as_soon_as_its_slot_begins() {
    let network = Network::default();
    let block = network.grow(&mut network.chain(), [0]).remove(0);
    let (id, early) = (block.id(), Millis(3));
    let now = Now { wall: network.genesis.start_of(block.header.slot).since(early), steady: Millis::ZERO };
    let mut harness = Harness::at(network, vec![], now);

    harness.feed(vec![block]);
    assert!(harness.replica.chain().is_parked(id));
    assert_eq!(harness.replica.next_wake(), now.steady + early);

    harness.replica.flush(now + early).unwrap();
    assert_eq!(harness.replica.chain().tip(), id);
}
