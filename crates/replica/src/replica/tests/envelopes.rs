//! How the blocks and requests of new rules travel, so that no older build bans anyone for them.

use chain::testing::Setup;
use chain::{Genesis, Rules};

use super::*;
use crate::envelope::{open, wrap};
use crate::timeouts::REQUEST_BATCH_INTERVAL;

const MALFORMED: (Verdict, Option<Misbehaviour>) = (Verdict::Reject, Some(Misbehaviour::Malformed));

fn under_the_third_rules() -> Harness {
    Harness::on(Network::with(Genesis { version: 6, ..Setup::default().genesis() }), vec![])
}

fn batch(harness: &Harness, client: usize) -> Gossip {
    let requests = vec![harness.network.withdrawal(client, 0, Sats(1_000))];
    Gossip::Requests { salt: harness.status().timestamp, requests }
}

fn envelopes_published_next(harness: &mut Harness) -> Vec<Option<Rules>> {
    harness.now = harness.now + REQUEST_BATCH_INTERVAL;
    envelopes_published(&harness.replica.flush(harness.now).unwrap())
}

fn envelopes_published(actions: &[Action]) -> Vec<Option<Rules>> {
    actions
        .iter()
        .filter_map(|it| if let Action::Publish(bytes) = it { Some(open(bytes).0) } else { None })
        .collect()
}

/// Gossip in rounds often comes after the block. Only a forged signature can show that none was checked.
#[test]
fn a_named_request_that_a_block_has_recorded_is_neither_checked_again_nor_passed_on() {
    let mut harness = under_the_third_rules();
    let (action, reference) = (harness.network.withdrawal(3, 0, Sats(1_000)).action, "rent".parse().unwrap());
    let named = Request::named(
        harness.network.id(),
        &chain::testing::account(3),
        reference,
        action,
        primitives::Height::MAX,
    );
    let body = Body { requests: vec![named.clone()], ..Body::default() };
    let block = harness.network.block(&harness.theirs.tip_header(), 3, body);
    harness.replica.submit_block(block, harness.now).unwrap();
    let requests = vec![Request { signature: Signature([7; 64]), ..named }];
    let gossip = Gossip::Requests { salt: harness.status().timestamp, requests };

    assert_eq!(harness.gossip_bytes(gossip.encode_under(Rules::THIRD)), IGNORE);
    assert_eq!(harness.replica.chain().pending_count(), 0);
}

#[test]
fn a_block_is_taken_only_in_the_envelope_of_its_own_rules() {
    let (third, future) = (Some(Rules::THIRD), Some(Rules::of_version(Rules::NEWEST.version() + 1)));
    for (mut harness, right, wrong) in
        [(under_the_third_rules(), third, None), (Harness::new(vec![]), None, third)]
    {
        let block = Gossip::Block(harness.grow(1).remove(0));

        assert_eq!(harness.gossip_bytes(wrap(wrong, &block)), MALFORMED);
        assert_eq!(harness.gossip_bytes(wrap(future, &block)), IGNORE);
        assert_eq!(harness.gossip_bytes(wrap(future, &"no message at all")), IGNORE);
        assert_eq!(harness.replica.chain().tip().height, Height::ZERO);
        assert_eq!(harness.gossip_bytes(wrap(right, &block)), ACCEPT);
    }
}

#[test]
fn requests_that_came_in_another_envelope_are_passed_on_only_in_the_nodes_own() {
    let third = Some(Rules::THIRD);
    for (mut harness, own, other) in
        [(under_the_third_rules(), third, None), (Harness::new(vec![]), None, third)]
    {
        assert_eq!(harness.gossip_bytes(wrap(own, &batch(&harness, 0))), ACCEPT);

        let bytes = wrap(other, &batch(&harness, 1));
        let actions = harness.step(Event::Gossip { from: PEER, id: GossipId(1), bytes });

        assert!(actions.iter().any(|it| matches!(it, Action::Verdict(_, Verdict::Ignore))), "{actions:?}");
        assert_eq!([envelopes_published(&actions), envelopes_published_next(&mut harness)].concat(), [own]);
    }
}

#[test]
fn a_batch_of_new_blocks_is_served_in_their_envelope() {
    let (mut server, mut empty) = (under_the_third_rules(), under_the_third_rules());
    let blocks = server.grow(3);
    server.feed(blocks);

    let Direct::Batch(batch) = server.serve(&empty.claim_to_be_ahead()) else { panic!("no batch") };

    assert_eq!(batch.blocks.len(), 3);
    assert_eq!(open(&Direct::Batch(batch).encode()).0, Some(Rules::THIRD));
}
