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
