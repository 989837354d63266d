//! Offering the requests that linger in the mempool.

use super::*;
use crate::wire::{Inventory, MAX_TAGS, Tag};

fn holding(count: usize) -> Harness {
    let mut harness = Harness::new(vec![]);
    harness.step(Event::Disconnected(OTHER_PEER));
    for nonce in 0..count as u64 {
        harness.replica.submit(harness.network.withdrawal(0, nonce, Sats(1_000))).unwrap();
    }
    harness
}

fn about_requests(actions: &[Action]) -> Vec<Direct> {
    let messages = sent(actions).into_iter().map(|(_, message)| message);
    messages.filter(|it| crate::is_rebroadcast_of_requests(&it.encode())).collect()
}

/// Lets a second pass, and passes messages both ways until none is left. Returns how many offers and whole requests crossed.
fn exchange(ours: &mut Harness, theirs: &mut Harness) -> (usize, usize) {
    ours.now = ours.now + Millis(1_000);
    let offers = about_requests(&ours.replica.flush(ours.now).unwrap());
    theirs.now = ours.now;
    theirs.replica.flush(theirs.now).unwrap();
    let wants = Vec::from_iter(offers.iter().flat_map(|it| about_requests(&theirs.direct(PEER, it))));
    let batches = Vec::from_iter(wants.iter().flat_map(|it| about_requests(&ours.direct(PEER, it))));
    batches.iter().for_each(|it| _ = theirs.direct(PEER, it));
    (offers.len(), batches.iter().map(|it| if let Direct::Requests(all) = it { all.len() } else { 0 }).sum())
}

#[test]
fn only_the_requests_that_a_peer_lacks_are_sent_whole() {
    let (mut ours, mut theirs) = (holding(100), holding(30));
    assert_eq!([(); 3].map(|()| exchange(&mut ours, &mut theirs)), [(0, 0), (1, 70), (1, 0)]);
    assert_eq!(theirs.replica.chain().pending_count(), 100);
}

#[test]
fn a_full_offer_that_a_peer_has_no_use_for_comes_more_seldom_until_it_has() {
    let (mut ours, mut theirs) = (holding(MAX_TAGS), holding(MAX_TAGS));
    let seconds = Vec::from_iter((0..24).filter(|_| exchange(&mut ours, &mut theirs).0 > 0));
    assert_eq!(seconds, [1, 3, 7, 15, 23]);

    let mut wiped = holding(0);
    assert_eq!((0..8).map(|_| exchange(&mut ours, &mut wiped).1).sum::<usize>(), MAX_TAGS);
    assert_eq!(exchange(&mut ours, &mut wiped), (1, 0));
}

#[test]
fn every_part_of_a_large_mempool_is_offered_to_a_peer_that_connects() {
    let (mut ours, mut theirs) = (holding(2 * MAX_TAGS + 1), holding(0));
    (0..4).for_each(|_| _ = exchange(&mut ours, &mut theirs));
    assert_eq!(theirs.replica.chain().pending_count(), 2 * MAX_TAGS + 1);
}

#[test]
fn a_peer_gets_one_answer_for_each_offer_and_none_without() {
    let mut ours = holding(1);
    let want = Direct::Inventory(Inventory::Want(ours.replica.chain().pending().map(Tag::of).collect()));
    assert!(about_requests(&ours.direct(PEER, &want)).is_empty());
    (0..2).for_each(|_| _ = exchange(&mut ours, &mut holding(1)));
    assert_eq!([(); 2].map(|()| about_requests(&ours.direct(PEER, &want)).len()), [1, 0]);
}

#[test]
fn an_offer_costs_neither_node_more_in_a_large_mempool() {
    let looks_with = |count| {
        let (mut ours, mut theirs) = (holding(count), holding(count));
        exchange(&mut ours, &mut theirs);
        chain::testing::looks_of(|| assert_eq!(exchange(&mut ours, &mut theirs), (1, 0)))
    };

    assert_eq!(looks_with(2 * MAX_TAGS), looks_with(MAX_TAGS));
}
