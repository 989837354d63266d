//! When a node sends its status.

use super::*;

/// Steps the replica only when it asks to be, for this long. Returns when it sent `to` a status.
fn statuses_while_asleep(harness: &mut Harness, to: PeerId, span: Millis) -> Vec<Millis> {
    let (began, mut times) = (harness.now.steady, Vec::new());
    while harness.replica.next_wake() <= began + span {
        harness.now = harness.now + harness.replica.next_wake().since(harness.now.steady).max(Millis(1));
        let messages = sent(&harness.replica.flush(harness.now).unwrap());
        let is_sent = messages.iter().any(|(ids, it)| ids == &[to] && matches!(it, Direct::Status(_)));
        times.extend(is_sent.then(|| harness.now.steady.since(began)));
    }
    times
}

#[test]
fn a_device_that_claims_an_older_seal_is_told_sooner_than_one_that_has_the_newest() {
    let mut harness = Harness::new(vec![device(0)]);
    let blocks = harness.grow(13);
    harness.feed(blocks);
    harness.meet_devices(1..=14);
    assert_eq!(harness.replica.sync_state(harness.now), SyncState::Ready);
    let [lagging, level, ..] = harness.replica.cx.peers.devices()[..] else { panic!() };
    let seal = harness.network.seal_deep(&mut harness.theirs);
    harness.replica.add_seal(seal).unwrap();
    harness.direct(level, &Direct::Status(harness.status()));

    assert_eq!(statuses_while_asleep(&mut harness, lagging, Millis(900)), [Millis(400), Millis(800)]);
    assert_eq!(statuses_while_asleep(&mut harness, level, Millis(1_500)).len(), 2);
}
