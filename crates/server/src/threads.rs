//! Threads apart, for the public port and the link to a signer. The node's own runtime makes the calls to Basalt, which must not wait behind clients.

use std::num::NonZero;
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

/// A runtime with threads of its own.
pub struct Threads(Option<Runtime>);

impl Threads {
    /// One for each core. A node that `signs` has only one, so that no flood can take the cores that its signing needs.
    pub fn new(signs: bool) -> io::Result<Self> {
        let count = if signs { 1 } else { thread::available_parallelism().map_or(1, NonZero::get) };
        Self::named("api", count)
    }

    /// Starts `count` threads with this name.
    pub fn named(name: &str, count: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()?,
        )))
    }

    pub(crate) fn count(&self) -> usize {
        self.0.as_ref().map_or(0, |runtime| runtime.metrics().num_workers())
    }

    /// Returns when `task` has ended, or with `None` if it has panicked.
    pub async fn run<T: Send + 'static>(self, task: impl Future<Output = T> + Send + 'static) -> Option<T> {
        self.0.as_ref()?.spawn(task).await.ok()
    }
}

/// It waits until the port is closed, since a node that starts over opens it again. Tokio allows that wait only outside a runtime.
impl Drop for Threads {
    fn drop(&mut self) {
        let runtime = self.0.take();
        _ = thread::spawn(|| drop(runtime)).join();
    }
}
