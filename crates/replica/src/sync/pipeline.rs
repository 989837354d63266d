//! Checking a batch's signatures on other threads, while this one executes the blocks that have been checked.

use std::sync::{Arc, mpsc};

use chain::{Block, Chain, InvalidBlock, Prechecked};

/// With fewer, threads are woken more often. With more, the first block waits longer.
const BLOCKS_PER_TASK: usize = 4;

/// Runs a task on some thread, in about the order of the calls. The replica waits for its tasks, so they change no outcome.
pub type Spawn = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

/// Gives the blocks back in order. Tasks that have not begun when the iterator is dropped do nothing, so a bad batch costs little.
pub(super) fn precheck(
    chain: &Chain,
    blocks: Vec<Block>,
    spawn: &Spawn,
) -> impl Iterator<Item = Result<Prechecked, InvalidBlock>> + use<> {
    let (checker, mut blocks, mut results) = (Arc::new(chain.prechecker()), blocks.into_iter(), Vec::new());
    while blocks.len() > 0 {
        let (part, wanted) =
            (Vec::from_iter(blocks.by_ref().take(BLOCKS_PER_TASK)), Arc::downgrade(&checker));
        let (sender, receiver) = mpsc::sync_channel(1);
        results.push((receiver, checker.clone()));
        spawn(Box::new(move || {
            if let Some(checker) = wanted.upgrade() {
                _ = sender.send(Vec::from_iter(part.into_iter().map(|block| checker.check(block))));
            }
        }));
    }
    results.into_iter().map_while(|(receiver, _checker)| receiver.recv().ok()).flatten()
}
