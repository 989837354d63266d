//! Threads for signing, checking signatures and deriving addresses.
//!
//! Each priority has a pool, so a payout never waits behind a sweep. Threads start on first use.

use std::num::NonZero;
use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

/// How much of a busy processor a pool's threads get, beside the node's other threads.
#[derive(Clone, Copy)]
pub(crate) enum CpuShare {
    Equal,
    /// They run only when no other thread wants the processor.
    Idle,
}

impl CpuShare {
    /// Only Linux has a niceness for each thread.
    fn apply(self) {
        #[cfg(target_os = "linux")]
        if let Self::Idle = self
            && let Err(error) = rustix::process::nice(19)
        {
            tracing::warn!(%error, "could not lower a background thread's priority");
        }
    }
}

/// Runs tasks in the order given. Its queue holds only the jobs that the replica has open, and the replica bounds
/// those.
///
/// It is a Tokio runtime of which only the blocking threads are used.
pub(crate) struct WorkerPool(Option<Runtime>);

impl WorkerPool {
    /// A pool of up to `most_threads`, and no more than the machine has cores.
    pub(crate) fn new(name: &'static str, most_threads: usize, share: CpuShare) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(most_threads.min(cores))
            .thread_keep_alive(Duration::MAX)
            .on_thread_start(move || share.apply())
            .build()
            .map(|runtime| Self(Some(runtime)))
    }

    pub(crate) fn run(&self, task: impl FnOnce() + Send + 'static) {
        if let Some(runtime) = &self.0 {
            runtime.spawn_blocking(task);
        }
    }
}

/// A node that stops does not wait for its jobs, since an idle one can take any time on a busy machine.
impl Drop for WorkerPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
