//! Threads for signing and checking signatures.
//!
//! Payouts and sweeps have a pool each, so a payout never waits behind a sweep. Threads start on first use: a
//! plain producer has none.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::{io, thread};

type Task = Box<dyn FnOnce() + Send>;

/// Runs tasks in the order given. Its queue is as long as the jobs that the replica has open, which that bounds.
pub(crate) struct Pool {
    name: &'static str,
    threads: usize,
    most_threads: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    wake: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    idle_threads: usize,
    closed: bool,
}

impl Pool {
    /// A pool of up to `most_threads`, and no more than the machine has cores.
    pub(crate) fn new(name: &'static str, most_threads: usize) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Self { name, threads: 0, most_threads: most_threads.min(cores), shared: Arc::default() }
    }

    /// Fails only if the system refuses the pool its first thread.
    pub(crate) fn run(&mut self, task: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut queue = self.shared.lock();
        queue.tasks.push_back(Box::new(task));
        let short_of_threads = queue.tasks.len() > queue.idle_threads;
        drop(queue);
        self.shared.wake.notify_one();
        if short_of_threads && self.threads < self.most_threads {
            let shared = self.shared.clone();
            match thread::Builder::new().name(self.name.into()).spawn(move || shared.work()) {
                Ok(_) => self.threads += 1,
                Err(error) if self.threads == 0 => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.lock().closed = true;
        self.shared.wake.notify_all();
    }
}

impl Shared {
    fn work(&self) {
        while let Some(task) = self.next() {
            task();
        }
    }

    fn next(&self) -> Option<Task> {
        let mut queue = self.lock();
        queue.idle_threads += 1;
        let woken = self.wake.wait_while(queue, |queue| queue.tasks.is_empty() && !queue.closed);
        let mut queue = woken.unwrap_or_else(PoisonError::into_inner);
        queue.idle_threads -= 1;
        if queue.closed { None } else { queue.tasks.pop_front() }
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
