//! Threads for signing and checking signatures.
//!
//! Payouts and sweeps have a pool each, so a payout never waits behind a sweep. Threads start on first use: a
//! plain producer has none.

use std::num::NonZero;
use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

/// Runs tasks in the order given. Its queue is as long as the jobs that the replica has open, which that bounds.
///
/// It is a Tokio runtime of which only the blocking threads are used, so it must not be dropped in async code.
pub(crate) struct Pool(Runtime);

impl Pool {
    /// A pool of up to `most_threads`, and no more than the machine has cores.
    pub(crate) fn new(name: &'static str, most_threads: usize) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(most_threads.min(cores))
            .thread_keep_alive(Duration::MAX)
            .build()
            .map(Self)
    }

    pub(crate) fn run(&self, task: impl FnOnce() + Send + 'static) {
        self.0.spawn_blocking(task);
    }
}
