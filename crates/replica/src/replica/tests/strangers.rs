//! A crowd of strangers that asks for blocks again and again.

use super::*;

/// The recipient and the size of each batch.
fn batches(actions: &[Action]) -> Vec<(PeerId, usize)> {
    let batches = sent(actions).into_iter().filter(|(_, it)| matches!(it, Direct::Batch(_)));
    batches.map(|(to, it)| (to[0], it.encode().len())).collect()
}

#[test]
fn all_strangers_share_one_rate_of_blocks_in_turns_and_a_listed_peer_does_not_wait_for_them() {
    let (mut server, mut empty) = (Harness::new(vec![]), Harness::new(vec![]));
    let blocks = server.grow(BATCH_BLOCKS);
    server.feed(blocks);
    let asked = sent(&empty.claim_to_be_ahead());
    let (_, request) = asked.into_iter().find(|(_, it)| matches!(it, Direct::GetBlocks(_))).unwrap();
    let crowd = Vec::from_iter((100..140).map(|it| PeerId([it; 32])));
    crowd.iter().for_each(|&it| _ = server.step(Event::Connected(it)));
    server.step(Event::Listed(PEER));

    let mut bytes = 0;
    for &stranger in crowd.iter().cycle().take(1_000) {
        bytes += batches(&server.direct(stranger, &request)).iter().map(|it| it.1).sum::<usize>();
    }

    assert!((16_000_000..19_000_000).contains(&bytes), "strangers drew {bytes} bytes at once");
    assert!(matches!(batches(&server.direct(PEER, &request))[..], [(PEER, _)]));
    assert_eq!(batches(&server.direct(OTHER_PEER, &request)), []);
    let mut served = Vec::new();
    while !served.contains(&OTHER_PEER) {
        assert!(served.len() <= crowd.len(), "a newcomer waits for more than one turn of the crowd");
        server.now.steady = server.replica.next_wake();
        served.extend(batches(&server.replica.flush(server.now).unwrap()).iter().map(|it| it.0));
        for &stranger in &crowd {
            served.extend(batches(&server.direct(stranger, &request)).iter().map(|it| it.0));
        }
    }
}
