//! Catching up over a link that all the peers' answers share.

use super::*;

const STEP: Millis = Millis(100);
const BATCHES: usize = 6;

/// How many batches a node asks its `peers` for until it has their chain, if its link carries one in `batch_time`.
fn batches_asked_for(peers: u8, batch_time: Millis) -> usize {
    let (mut ours, mut theirs) = (Harness::new(vec![]), Harness::new(vec![]));
    theirs.feed(ours.grow(BATCHES * BATCH_BLOCKS));
    friends(peers).for_each(|friend| _ = ours.step(Event::Connected(friend)));
    let (mut on_the_link, mut asked) = (Vec::<(PeerId, Direct, f64)>::new(), 0);
    let give_up_at = ours.now.steady + batch_time.times(10 * BATCHES as u64);
    while ours.replica.chain().tip() != ours.theirs.tip() {
        assert!(ours.now.steady < give_up_at, "it never catches up");
        ours.now.steady += STEP;
        theirs.now = ours.now;
        let share = STEP.0 as f64 / on_the_link.len().max(1) as f64;
        on_the_link.iter_mut().for_each(|(.., left)| *left -= share);
        let arrived = on_the_link.extract_if(.., |(.., left)| *left <= 0.0);
        let mut messages = Vec::from_iter(arrived.map(|(from, batch, _)| (from, batch)));
        messages.extend(friends(peers).map(|friend| (friend, Direct::Status(ours.status()))));
        for (from, message) in messages {
            let actions = ours.direct(from, &message);
            for peer in fetches(&actions) {
                on_the_link.push((peer, theirs.serve(&actions), batch_time.0 as f64));
                asked += 1;
            }
        }
    }
    asked
}

#[test]
fn a_node_learns_that_its_link_is_slow_and_then_fetches_each_batch_once() {
    let asked = batches_asked_for(15, Millis(4_000));

    assert!(asked <= 2 * BATCHES, "it asked for {asked}");
}

#[test]
fn a_batch_counts_although_its_peer_has_been_asked_again() {
    let mut ours = Harness::new(vec![]);
    let (blocks, echo) = (ours.grow(3), ours.replica.cx.timestamp(ours.now));
    let mut asked = 0;
    while asked < 2 {
        asked += fetches(&ours.claim_to_be_ahead()).len();
        ours.now.steady += STEP;
    }

    ours.direct(PEER, &Direct::Batch(Batch { echo, blocks, seals: vec![] }));

    assert_eq!(ours.replica.chain().tip(), ours.theirs.tip());
}

#[test]
fn silent_strangers_hold_up_a_request_to_a_listed_peer_for_only_one_turn() {
    let mut ours = Harness::new(vec![]);
    ours.step(Event::Listed(PEER));
    friends(15).for_each(|friend| _ = ours.step(Event::Connected(friend)));
    for _ in 0..70 {
        ours.now.steady += STEP;
        let claim = Direct::Status(Status { seal: SealNumber(1_000), ..ours.status() });
        friends(15).for_each(|friend| _ = ours.direct(friend, &claim));
    }

    ours.now.steady += crate::timeouts::DOWNLOAD_TURN;

    assert_eq!(fetches(&ours.claim_to_be_ahead()), [PEER]);
}

#[test]
fn a_node_that_is_far_behind_asks_nobody_to_fill_in_a_new_block() {
    let mut ours = Harness::new(vec![]);
    ours.grow(20);
    let compact = crate::compact::fill(ours.equivocation(0), Vec::new());

    let asked = sent(&ours.direct(PEER, &Direct::CompactBlock(compact)));

    assert!(!asked.iter().any(|(_, it)| matches!(it, Direct::WantBlock(_) | Direct::WantFilled { .. })));
    assert!(asked.iter().any(|(_, it)| matches!(it, Direct::GetBlocks(_))));
}
