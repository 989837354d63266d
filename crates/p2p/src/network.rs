//! Starts the network's thread, and gives the other threads a handle to it.

use std::sync::Arc;
use std::{io, thread};

use primitives::{GenesisHash, SecretKey};
use tokio::sync::{mpsc, oneshot};

use crate::command::Command;
#[cfg(feature = "faults")]
use crate::command::{Cut, Faults};
use crate::config::Config;
use crate::event_loop::EventLoop;
use crate::inbox::Inbox;
use crate::traffic::{Counters, Traffic};

/// The most batches of commands that may wait. The replica blocks when the queue is full, which cannot deadlock because
/// the network never waits for the replica.
const MAX_BATCHES: usize = 256;

/// The network's thread has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the network has stopped")]
pub struct NetworkStopped;

/// The network's thread.
pub struct NetworkThread {
    stop: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
}

/// A handle to the running network. It is cheap to clone.
#[derive(Clone)]
pub struct Network {
    commands: mpsc::Sender<Vec<Command>>,
    counters: Arc<Counters>,
}

/// Starts to listen and to dial. Everything that arrives from then on is put in `inbox`.
pub fn start(
    identity: &SecretKey,
    genesis: GenesisHash,
    config: &Config,
    #[cfg(feature = "faults")] faults: Faults,
    inbox: Inbox,
) -> io::Result<(Network, NetworkThread)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (commands, commanded) = mpsc::channel(MAX_BATCHES);
    let counters = Arc::<Counters>::default();
    let event_loop = {
        let _context = runtime.enter();
        EventLoop::listen(
            identity,
            genesis,
            config,
            #[cfg(feature = "faults")]
            faults,
            inbox,
            counters.clone(),
        )
    };
    let event_loop = match event_loop {
        Ok(event_loop) => event_loop,
        Err(error) => {
            // Dropping a runtime blocks, which panics if the caller is asynchronous.
            runtime.shutdown_background();
            return Err(error);
        }
    };
    // The event loop runs as a task so that it shares the scheduler's queue with its connections, which is cheaper than
    // being woken from outside.
    runtime.spawn(event_loop.run(commanded));
    let (stop, stopped) = oneshot::channel();
    let thread = thread::Builder::new().name("network".into()).spawn(move || {
        runtime.block_on(stopped).ok();
        runtime.shutdown_background();
    })?;
    Ok((Network { commands, counters }, NetworkThread { stop, thread }))
}

impl NetworkThread {
    /// Stops the network, and returns once the port is free and every connection is closed.
    pub fn stop(self) {
        drop(self.stop);
        drop(self.thread.join());
    }
}

impl Network {
    /// A handle with no network behind it. Its commands come out of the receiver, and it counts no traffic.
    pub fn piped() -> (Self, mpsc::Receiver<Vec<Command>>) {
        let (commands, commanded) = mpsc::channel(MAX_BATCHES);
        (Self { commands, counters: Arc::default() }, commanded)
    }

    /// Like [`command`](Self::command), from a task.
    pub async fn send(&self, batch: Vec<Command>) -> Result<(), NetworkStopped> {
        if batch.is_empty() { Ok(()) } else { self.commands.send(batch).await.map_err(|_| NetworkStopped) }
    }

    /// Sends commands from the replica's thread. It blocks only if the network's own thread is behind, and never waits
    /// for a peer.
    pub fn command(&self, batch: Vec<Command>) -> Result<(), NetworkStopped> {
        if batch.is_empty() { Ok(()) } else { self.commands.blocking_send(batch).map_err(|_| NetworkStopped) }
    }

    /// Puts this partition in the place of any earlier one.
    #[cfg(feature = "faults")]
    pub async fn cut_off(&self, cut: Cut) -> Result<(), NetworkStopped> {
        let (done, in_force) = oneshot::channel();
        let command = Command::CutOff(cut, done);
        self.commands.send(vec![command]).await.map_err(|_| NetworkStopped)?;
        in_force.await.map_err(|_| NetworkStopped)
    }

    /// What has crossed the network since the start.
    pub fn traffic(&self) -> Traffic {
        self.counters.read()
    }
}

#[cfg(test)]
mod tests;
