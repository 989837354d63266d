//! A handle to a running node, through which the HTTP API reaches the replica, the network and Basalt.

mod block_metrics;
mod clock;
#[cfg(feature = "faults")]
mod injected;
mod signer;

use std::sync::Arc;

use api::Seen;
use chain::Genesis;
#[cfg(feature = "faults")]
use chain::{Hashrate, RigId};
use p2p::inbox::{Call, Inbox, Input, Priority};
use p2p::queue_limit::{Capacity, QueueLimit};
use p2p::{Identity, Network, Traffic};
use primitives::Now;
use replica::{Answer, Awaited, Confirmations, Progress, Read, Replica, Report};
use tokio::sync::{Semaphore, SemaphorePermit, broadcast, oneshot, watch};

pub use self::block_metrics::BlockMetrics;
pub use self::clock::Clock;
#[cfg(feature = "faults")]
pub use self::injected::Injected;
pub use self::signer::SeparateSigner;
use crate::role::Roles;

const MAX_CALLS: u32 = 256;

/// A handle to a running node. It is cheap to clone.
#[derive(Clone)]
pub struct Handle {
    /// The network's genesis.
    pub genesis: Arc<Genesis>,
    /// A separate signer has none of its own.
    pub identity: Option<Identity>,
    /// Who is who.
    pub roles: Arc<Roles>,
    /// Whether the fault controls are open and the limits lifted.
    pub testing: bool,
    /// What those controls have been told.
    #[cfg(feature = "faults")]
    pub injected: Injected,
    /// The limit on the calls that wait for the replica's thread.
    pub calls: QueueLimit,
    /// The queues of the replica's thread.
    pub inbox: Inbox,
    /// Changes of the tip, the seal and the sync state.
    pub reports: broadcast::Sender<Report>,
    /// The node's progress on both chains, which is at least as far as any answer that it has given.
    pub seen: watch::Sender<Seen>,
    /// How far the roll calls of the devices have come.
    pub confirmed: watch::Sender<Confirmations>,
    /// The peer-to-peer network.
    pub network: Network,
    /// Only a node whose signer is separate has one.
    pub gateway: Option<Arc<dyn SeparateSigner>>,
    /// The node's Basalt servers.
    pub basalt: Arc<basalt_client::Client>,
    /// The node's clocks.
    pub clock: Clock,
    /// The metrics on arriving blocks.
    pub block_metrics: BlockMetrics,
}

/// The node is shutting down, or its disk has failed. The call may or may not have taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is stopping")]
pub struct Stopped;

/// The fault controls. Only a node with `testing = true` hands them out.
#[cfg(feature = "faults")]
pub(crate) struct Controls<'a>(&'a Handle);

impl Handle {
    /// A new limit on the calls that wait for the replica's thread.
    pub fn call_limit() -> QueueLimit {
        QueueLimit::new(Capacity { bytes: MAX_CALLS, messages: MAX_CALLS })
    }

    /// Runs `call` on the replica's thread, and answers once everything that it saw is on disk.
    ///
    /// Signing waits while it runs, so it should copy out what it needs and leave formatting to the caller.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call_at(Priority::Client, call).await
    }

    /// Like `call`, but through the queue for `priority`.
    pub async fn call_at<T: Send + 'static>(
        &self,
        priority: Priority,
        call: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        // The value waits for the disk with its caller, and so is dropped if the client disconnects. Its memory could not be charged to
        // anyone after that.
        let ((reply, answer), (release, is_on_disk)) = (oneshot::channel(), oneshot::channel());
        let call: Call = Box::new(move |replica, now| {
            if reply.is_closed() {
                return None;
            }
            reply.send(call(replica, now)).ok()?;
            Some(Box::new(move || _ = release.send(())))
        });
        self.ask(priority, call, is_on_disk).await?;
        answer.await.map_err(|_| Stopped)
    }

    /// Reads the replica without waiting for the disk. What it saw may leave the process only after a later
    /// [`call`](Self::call) has succeeded.
    pub(crate) async fn read_unsynced<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Replica, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = oneshot::channel();
        let call: Call = Box::new(move |replica, now| {
            drop(reply.send(read(replica, now)));
            None
        });
        self.ask(Priority::Client, call, answer).await
    }

    /// Takes `read` through its roll calls, and answers once everything that it saw is on disk.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        priority: Priority,
        read: Read<T>,
    ) -> Result<Answer<T>, Stopped> {
        self.finish(priority, self.call_at(priority, |replica, now| read.advance(replica, now)).await?).await
    }

    /// The same, for a read whose answer is made only under one of `permits`. The first roll call takes none.
    pub(crate) async fn read_with_permit<'a, T: Send + 'static>(
        &self,
        permits: &'a Semaphore,
        read: Read<T>,
    ) -> Result<(Answer<T>, SemaphorePermit<'a>), Stopped> {
        let begun = self.call(|replica, now| read.advance(replica, now)).await?;
        if let Progress::Waits(_, awaited) = begun {
            self.wait_for(awaited).await;
        }
        let permit = permits.acquire().await.map_err(|_| Stopped)?;
        Ok((self.finish(Priority::Client, begun).await?, permit))
    }

    /// The same, for a read that a [`call`](Self::call) has begun.
    pub(crate) async fn finish<T: Send + 'static>(
        &self,
        priority: Priority,
        mut progress: Progress<T>,
    ) -> Result<Answer<T>, Stopped> {
        loop {
            match progress {
                Progress::Done(answer) => return Ok(answer),
                Progress::Waits(rest, awaited) => {
                    self.wait_for(awaited).await;
                    progress = self.call_at(priority, |replica, now| rest.advance(replica, now)).await?;
                }
            }
        }
    }

    /// Returns when the roll call has an outcome, or its time is up.
    async fn wait_for(&self, awaited: Awaited) {
        let mut confirmed = self.confirmed.subscribe();
        let outcome = confirmed.wait_for(|&so_far| awaited.has_ended(so_far));
        _ = tokio::time::timeout(self.clock.until(awaited.until), outcome).await;
    }

    async fn ask<T>(
        &self,
        priority: Priority,
        call: Call,
        answer: oneshot::Receiver<T>,
    ) -> Result<T, Stopped> {
        self.inbox.push(priority, Input::Call(call), Some(self.calls.acquire(1).await));
        answer.await.map_err(|_| Stopped)
    }

    /// Subscribes to changes of the tip, the seal and the sync state. A receiver that falls behind is told how many it
    /// missed.
    pub(crate) fn subscribe(&self) -> broadcast::Receiver<Report> {
        self.reports.subscribe()
    }

    /// The network's genesis.
    pub(crate) fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// The node's clock.
    pub fn now(&self) -> Now {
        self.clock.now()
    }

    /// What has crossed the peer-to-peer network since the start.
    pub(crate) fn traffic(&self) -> Traffic {
        self.gateway.as_ref().map_or_else(|| self.network.traffic(), |it| it.traffic())
    }

    /// The fault controls, on a test node.
    #[cfg(feature = "faults")]
    pub(crate) fn controls(&self) -> Option<Controls<'_>> {
        self.testing.then_some(Controls(self))
    }
}

#[cfg(feature = "faults")]
impl Controls<'_> {
    /// Puts this partition in the place of any earlier one.
    pub(crate) async fn cut_off(&self, cut: p2p::Cut) -> Result<(), Stopped> {
        let Some(gateway) = &self.0.gateway else {
            return self.0.network.cut_off(cut).await.map_err(|_| Stopped);
        };
        gateway.cut_off(cut).await;
        Ok(())
    }

    /// Changes a rig's hashrate, its target or both. False if this node does not run that rig.
    pub(crate) async fn steer(
        &self,
        rig: u32,
        hashrate: Option<u64>,
        target: Option<primitives::Key>,
    ) -> Result<bool, Stopped> {
        self.0.call(move |replica, _| replica.steer(RigId(rig), hashrate.map(Hashrate), target)).await
    }

    /// Puts the wall clock this far ahead of the machine's, or behind if negative.
    pub(crate) async fn set_clock_offset(&self, millis: i64) -> Result<(), Stopped> {
        let clock = self.0.clock.clone();
        self.0.call(move |_, _| clock.set_offset(millis)).await
    }

    /// Makes the node hostile until it is restarted.
    pub(crate) async fn compromise(&self) -> Result<(), Stopped> {
        self.0.call(|replica, _| adversary::Hostile::compromise(replica)).await
    }

    /// Makes the node hold its blocks back until it is restarted.
    pub(crate) async fn withhold(&self) -> Result<(), Stopped> {
        self.0.call(|replica, _| adversary::Hostile::withhold(replica)).await
    }
}
