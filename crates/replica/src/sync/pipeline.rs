//! Checking a batch's signatures and reading its accounts on other threads, while this one executes the blocks that have been checked.

use std::sync::{Arc, mpsc};

use chain::{Block, Chain, InvalidBlock, Prechecked};

/// With fewer, threads are woken more often. With more, the first block waits longer.
const BLOCKS_PER_TASK: usize = 4;

/// Runs a task on some thread, in about the order of the calls. The replica waits for its tasks, so they change no outcome.
pub type Spawn = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

/// The blocks of a batch, in order. Tasks that have not begun when this is dropped do nothing, so a bad batch costs little.
pub(super) type Checks = Box<dyn Iterator<Item = Result<Prechecked, InvalidBlock>> + Send>;

pub(super) fn precheck(chain: &Chain, blocks: Vec<Block>, spawn: &Spawn) -> Checks {
    let checker = chain.prechecker();
    let check = Arc::new(move |block| checker.check(block));
    let (mut blocks, mut results) = (blocks.into_iter(), Vec::new());
    while blocks.len() > 0 {
        let (part, wanted) = (Vec::from_iter(blocks.by_ref().take(BLOCKS_PER_TASK)), Arc::downgrade(&check));
        let (sender, receiver) = mpsc::sync_channel(1);
        results.push((receiver, check.clone()));
        spawn(Box::new(move || {
            if let Some(check) = wanted.upgrade() {
                _ = sender.send(Vec::from_iter(part.into_iter().map(&*check)));
            }
        }));
    }
    Box::new(results.into_iter().map_while(|(receiver, _check)| receiver.recv().ok()).flatten())
}
