//! How long a node says that things have waited.

use super::*;

#[test]
fn a_block_whose_time_lags_is_new_only_to_a_node_that_was_in_sync_when_it_came() {
    for is_in_sync in [false, true] {
        let mut harness = Harness::new(vec![]);
        if is_in_sync {
            harness.meet_devices(0..2);
        }
        let blocks = harness.grow(1);
        harness.feed(blocks);

        let (chain, later) = (harness.replica.chain(), harness.now + Millis(5));
        let wait = harness.replica.waits().since_made(chain, &chain.tip_header(), later);
        assert_eq!(wait == Millis(5), is_in_sync, "{wait:?}");
    }
}

#[test]
fn a_block_has_waited_since_its_own_seal_whatever_comes_later() {
    let (network, mut waits) = (Network::default(), crate::Waits::default());
    let mut chain = network.chain();
    let [first, second] = [0, 4_000].map(|after| {
        network.grow(&mut chain, vec![0; 12]);
        network.seal_deep(&mut chain);
        waits.note(&chain, true, Network::LATE + Millis(after));
        chain.sealed().height
    });

    let waited =
        [first, second, second.next()].map(|it| waits.since_sealed(it, Network::LATE + Millis(5_000)));
    assert_eq!(waited, [5_000, 1_000, 0].map(Millis));
}
