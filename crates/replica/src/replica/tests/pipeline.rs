//! Threads change how soon a batch is taken in, and nothing else.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;

/// The height, the nonce and the blame after a full batch, whose hundredth block holds the requests that `spoil` leaves.
fn outcome(
    has_threads: bool,
    spoil: fn(&mut Vec<Request>),
    is_signed: bool,
) -> (u64, u64, Option<Misbehaviour>) {
    let (mut harness, tasks) = (Harness::new(vec![]), Arc::new(AtomicUsize::new(0)));
    let (network, counter) = (harness.network.clone(), tasks.clone());
    if has_threads {
        harness.replica.lend_threads(Box::new(move |task| {
            counter.fetch_add(1, Relaxed);
            std::thread::spawn(task);
        }));
    }
    let mut blocks = harness.grow(99);
    let mut requests = Vec::from_iter((0..3).map(|nonce| network.withdrawal(3, nonce, Sats(1_000))));
    spoil(&mut requests);
    let mut block = network.block(&harness.theirs.tip_header(), 0, Body { requests, ..Body::default() });
    block.signature.0[0] ^= u8::from(!is_signed);
    let rest = network.branch(&block.header, vec![0; BATCH_BLOCKS - 100]);
    blocks.extend([block].into_iter().chain(rest));
    harness.claim_to_be_ahead();

    let blame = misbehaviour(&harness.deliver(blocks));

    assert_eq!(tasks.load(Relaxed) > 1, has_threads);
    let chain = harness.replica.chain();
    (chain.tip().height.0, chain.account(account(3).key()).nonce, blame)
}

#[test]
fn a_batch_is_taken_up_to_its_first_forgery_with_threads_as_without() {
    for has_threads in [false, true] {
        let refused = (99, 0, Some(Misbehaviour::Forged));
        assert_eq!(outcome(has_threads, |_| (), true), (BATCH_BLOCKS as u64, 3, None));
        assert_eq!(outcome(has_threads, |requests| requests[1].signature.0[0] ^= 1, true), refused);
        assert_eq!(outcome(has_threads, |requests| requests[2].signature.0[0] ^= 1, true), refused);
        assert_eq!(outcome(has_threads, |_| (), false), refused);
    }
}

/// A replica with threads that has taken in one full batch and holds a second, and the three batches of the peers' chain.
fn holding_a_batch(spoil: fn(&mut Block)) -> (Harness, Vec<Vec<Block>>) {
    let mut harness = Harness::new(vec![]);
    harness.replica.lend_threads(Box::new(|task| drop(std::thread::spawn(task))));
    let batches = Vec::from_iter([BATCH_BLOCKS, BATCH_BLOCKS, 5].map(|count| harness.grow(count)));
    harness.claim_to_be_ahead();
    harness.deliver(batches[0].clone());
    let mut second = batches[1].clone();
    spoil(&mut second[9]);

    let asked = sent(&harness.deliver(second));

    let end = batches[1].last().unwrap().id();
    assert!(asked.iter().any(|(_, it)| matches!(it, Direct::GetBlocks(it) if it.locator[0] == end)));
    assert_eq!(harness.replica.chain().tip().height.0, BATCH_BLOCKS as u64);
    (harness, batches)
}

#[test]
fn a_held_batch_is_taken_in_with_the_next_even_if_that_is_empty() {
    let (mut harness, batches) = holding_a_batch(|_| ());
    harness.deliver(batches[2].clone());
    assert_eq!(harness.replica.chain().tip(), harness.theirs.tip());

    let (mut harness, batches) = holding_a_batch(|_| ());
    harness.deliver(vec![]);
    assert_eq!(harness.replica.chain().tip(), batches[1].last().unwrap().id());
}

#[test]
fn a_forgery_in_a_held_batch_is_blamed_on_its_peer() {
    let (mut harness, batches) = holding_a_batch(|block| block.signature.0[0] ^= 1);
    assert_eq!(misbehaviour(&harness.deliver(batches[2].clone())), Some(Misbehaviour::Forged));
    assert_eq!(harness.replica.chain().tip(), batches[1][8].id());
}

#[test]
fn a_peer_that_hangs_after_a_held_batch_holds_nothing_up() {
    let (mut harness, batches) = holding_a_batch(|_| ());
    harness.now.steady += crate::timeouts::DOWNLOAD_TURN;

    assert_eq!(fetches(&harness.direct(OTHER_PEER, &Direct::Status(harness.status()))), [OTHER_PEER]);
    let (echo, blocks) = (harness.replica.cx.timestamp(harness.now), batches[1].clone());
    harness.direct(OTHER_PEER, &Direct::Batch(Batch { echo, blocks, seals: vec![] }));

    assert_eq!(harness.replica.chain().tip(), batches[1].last().unwrap().id());
}
