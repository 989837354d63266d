//! Who hears first of what a payout waits for.

use super::*;

#[test]
fn a_vote_goes_to_the_devices_in_the_order_in_which_they_would_lead() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.replica.operator().vouch_for(SealNumber::ZERO);
    harness.meet_devices([4, 1, 5, 3, 2]);
    let blocks = harness.grow(12);
    harness.feed(blocks);

    let (network, block) = (harness.network.id(), harness.theirs.deep());
    let attestations = [0, 1].map(|it| Attestation::sign(network, &producer(it), block, SealNumber::ZERO));
    let answer = |it| sent(&harness.direct(PEER, &Direct::Sealing(seal::Message::Attestation(it))));
    let mut messages = attestations.map(answer).into_iter().flatten();

    let (to, _) = messages.find(|(_, it)| matches!(it, Direct::Sealing(seal::Message::Vote(_)))).unwrap();
    let seats = Vec::from_iter(to.iter().filter_map(|id| harness.replica.cx.peers[id].device));
    assert_eq!(seats, [1, 2, 3, 4, 5]);
}
