//! Compact blocks.

use super::*;
use crate::wire::{CompactBlock, encoded_len};

const OLD: usize = 200;

fn holding(requests: &[Request]) -> Harness {
    let mut harness = Harness::new(vec![]);
    requests.iter().for_each(|request| _ = harness.replica.submit(request.clone()).unwrap());
    harness.step(Event::Neighbour(OTHER_PEER));
    harness
}

fn compact_among(actions: &[Action]) -> Option<CompactBlock> {
    sent(actions)
        .into_iter()
        .find_map(|(_, it)| if let Direct::CompactBlock(it) = it { Some(it) } else { None })
}

/// A producer mines [`OLD`] requests that it has had for some seconds, and then one that is new.
fn mine() -> (Harness, Block, CompactBlock) {
    let network = Network::default();
    let requests = Vec::from_iter((0..=OLD as u64).map(|nonce| network.withdrawal(0, nonce, Sats(1_000))));
    let mut producer = holding(&requests[..OLD]);
    for _ in 0..3 {
        producer.now = producer.now + Millis(1_000);
        producer.replica.flush(producer.now).unwrap();
    }
    producer.replica.submit(requests[OLD].clone()).unwrap();
    let block = network.block(&network.genesis.header(), 0, Body { requests, ..Body::default() });
    producer.replica.submit_block(block.clone(), producer.now).unwrap();
    let compact = compact_among(&producer.replica.flush(producer.now).unwrap()).unwrap();
    (producer, block, compact)
}

#[test]
fn a_node_that_has_the_old_requests_rebuilds_the_block_and_passes_it_on_once() {
    let (_, block, compact) = mine();
    assert!(encoded_len(&compact) < encoded_len(&block) / 10);
    let (mut node, message) = (holding(&block.body.requests[..OLD]), Direct::CompactBlock(compact));

    assert!(compact_among(&node.direct(PEER, &message)).is_some());
    assert_eq!(node.replica.chain().tip(), block.id());
    assert!(compact_among(&node.direct(PEER, &message)).is_none());
    assert_eq!(node.gossip(Gossip::Block(block)), IGNORE);
}

#[test]
fn rebuilding_a_block_looks_at_no_other_waiting_request() {
    let (_, block, compact) = mine();
    let looks_with = |others: u64| {
        let mut node = holding(&block.body.requests);
        (0..others)
            .for_each(|it| _ = node.replica.submit(node.network.withdrawal(1, it, Sats(1_000))).unwrap());
        let event = Event::Direct { from: PEER, bytes: Direct::CompactBlock(compact.clone()).encode() };
        let looks = chain::testing::looks_of(|| node.replica.handle(event, node.now));
        assert_eq!(node.replica.chain().tip(), block.id());
        looks
    };

    assert_eq!(looks_with(100), looks_with(0));
}

/// The first thing that `node` says to a message.
fn answer(node: &mut Harness, message: &Direct) -> Direct {
    sent(&node.direct(PEER, message)).remove(0).1
}

#[test]
fn a_node_that_lacks_a_request_asks_every_sender_for_it_and_passes_the_block_on_with_it() {
    let (mut producer, block, compact) = mine();
    let requests = &block.body.requests;
    let mut node = holding(&requests[1..OLD]);
    let gossip = Gossip::CompactBlock { salt: node.status().timestamp, block: compact }.encode();
    let [_, want] = [OTHER_PEER, PEER].map(|from| {
        let mut asked = sent(&node.step(Event::Gossip { from, id: GossipId(0), bytes: gossip.clone() }));
        assert!(matches!(&asked[..], [(to, Direct::WantFilled { .. })] if *to == [from]));
        asked.remove(0).1
    });

    let passed_on = compact_among(&node.direct(PEER, &answer(&mut producer, &want))).unwrap();
    assert_eq!(node.replica.chain().tip(), block.id());
    assert_eq!(passed_on.rest.body.requests, [requests[0].clone(), requests[OLD].clone()]);
}

/// A stranger can draw a long question again and again, and never read it.
#[test]
fn the_question_is_charged_in_full_to_the_peer_that_it_waits_for() {
    let (_, block, compact) = mine();
    let actions = holding(&block.body.requests[1..OLD]).direct(PEER, &Direct::CompactBlock(compact));
    assert!(matches!(&sent(&actions)[..], [(_, Direct::WantFilled { .. })]));
    assert!(actions.iter().any(|it| matches!(it, Action::Send { bulk: true, .. })));
}

#[test]
fn a_node_asks_for_the_whole_block_and_passes_that_on_if_filling_it_would_not_help() {
    let (mut producer, block, compact) = mine();
    let mut mistaken = compact.clone();
    mistaken.tags.swap(0, 1);
    let cases = [
        (OLD - 1, Direct::CompactBlock(compact.clone())),
        (0, Direct::CompactBlock(mistaken)),
        (1, Direct::FilledBlock(compact)),
    ];
    for (lacking, message) in cases {
        let mut node = holding(&block.body.requests[lacking..]);
        let want = answer(&mut node, &message);
        assert!(matches!(want, Direct::WantBlock(id) if id == block.id()));

        let passed_on = sent(&node.direct(PEER, &answer(&mut producer, &want)));
        assert!(matches!(&passed_on[..], [(to, Direct::Block(it))] if *to == [OTHER_PEER] && *it == block));
    }
}

#[test]
fn a_compact_block_that_is_padded_reordered_or_forged_is_not_passed_on_and_the_real_one_still_is() {
    let (_, block, real) = mine();
    let [mut padded, mut reordered, mut forged] = [(); 3].map(|()| real.clone());
    padded.rest.body.requests.push(block.body.requests[0].clone());
    reordered.tags.swap(0, 1);
    forged.rest.signature = Signature([7; 64]);
    for is_downloaded in [false, true] {
        let mut node = holding(&block.body.requests);
        if is_downloaded {
            node.replica.cx.add_block(block.clone(), node.now).unwrap();
        }
        let passed_on = [&padded, &reordered, &forged, &real].map(|compact| {
            node.step(Event::Connected(PEER));
            compact_among(&node.direct(PEER, &Direct::CompactBlock(compact.clone()))).is_some()
        });
        assert_eq!(passed_on, [false, false, false, true]);
    }
}

#[test]
fn a_short_message_that_names_a_long_block_is_charged_for_that_blocks_bytes() {
    let (_, block, _) = mine();
    let bare = Block { body: Body::default(), ..block.clone() };
    let compact = CompactBlock { rest: bare.clone(), tags: Vec::new() };
    for message in [Direct::CompactBlock(compact), Direct::Block(bare)] {
        let mut node = holding(&[]);
        node.replica.cx.add_block(block.clone(), node.now).unwrap();
        for _ in 0..1_000 {
            node.replica.handle(Event::Direct { from: PEER, bytes: message.encode() }, node.now);
        }
        assert!(!node.replica.cx.peers[&PEER].rate_limit.has_room_for_requests(node.now.steady));
    }
}
