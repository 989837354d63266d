//! Polls the replica once for all clients, so that a thousand event streams cost it no more than one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Event, Sample, Status, SyncState};
use chain::Genesis;
use primitives::Millis;
use tokio::sync::watch;

use super::error::Result;
use super::view::{Outflow, Snapshots, Unchecked, for_the_public, with_doubt_of_the_office};
use crate::Handle;
use crate::timeouts;

const SAMPLES_KEPT: usize = 360;
const SAMPLES_PER_BASALT_BLOCK: u64 = 20;

/// A status, and the data of its event. That is written once for all streams.
pub(crate) struct StatusEvent {
    pub(crate) status: Status,
    pub(crate) json: String,
}

impl StatusEvent {
    pub(crate) fn of(status: Status) -> Arc<Self> {
        let event = Event::Status(with_doubt_of_the_office(status.clone()).into());
        let json = serde_json::to_string(&event).expect("an event has a JSON form");
        Arc::new(Self { status, json })
    }
}

pub(crate) struct Monitor {
    status: watch::Sender<Option<Arc<StatusEvent>>>,
    samples: watch::Sender<VecDeque<Sample>>,
    sample_gap: Duration,
    pub(crate) outflow: Mutex<Outflow>,
}

impl Monitor {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let gap = genesis.real_time(genesis.params.basalt_block_seconds / SAMPLES_PER_BASALT_BLOCK);
        Self {
            status: Default::default(),
            samples: Default::default(),
            outflow: Mutex::default(),
            sample_gap: Duration::from(gap).max(timeouts::MIN_SAMPLE_INTERVAL),
        }
    }

    /// Wakes at each change of the status from now on.
    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<Arc<StatusEvent>>> {
        self.status.subscribe()
    }

    /// The recent past, oldest first. There is no sample from a time when the node was not ready.
    pub(crate) fn samples_after(&self, after: Millis) -> Vec<Sample> {
        self.samples.borrow().iter().filter(|sample| sample.at_ms > after).copied().collect()
    }

    pub(crate) async fn watch(&self, node: &Handle, snapshots: &Snapshots) {
        tokio::join!(self.watch_status(node, snapshots), self.take_samples(node));
    }

    async fn watch_status(&self, node: &Handle, snapshots: &Snapshots) {
        loop {
            tokio::time::sleep(timeouts::STATUS_POLL_INTERVAL).await;
            if self.status.receiver_count() == 0 {
                self.status.send_replace(None);
            } else if let Ok(Some(status)) = self.changed_status(node, snapshots).await {
                self.status.send_replace(Some(StatusEvent::of(status)));
            }
        }
    }

    /// The status, if it has changed. One that says `ready` lacks nothing that any node had said by its `now_ms`.
    async fn changed_status(&self, node: &Handle, snapshots: &Snapshots) -> Result<Option<Status>> {
        let is_news = |fresh: &Status| {
            self.status
                .borrow()
                .as_ref()
                .is_none_or(|old| Status { now_ms: fresh.now_ms, ..old.status.clone() } != *fresh)
        };
        let mut fresh = for_the_public(read_status(node).await?);
        if fresh.sync_state == SyncState::Ready && is_news(&fresh) {
            let current = for_the_public(snapshots.status().await?);
            fresh = Status { now_ms: fresh.now_ms, ..current };
        }
        Ok(Some(fresh).filter(is_news))
    }

    async fn take_samples(&self, node: &Handle) {
        loop {
            let sample = node.read_unsynced(|replica, now| Unchecked::new(replica, now).sample_if_ready());
            let Ok(Some(sample)) = sample.await else {
                tokio::time::sleep(timeouts::MIN_SAMPLE_INTERVAL).await;
                continue;
            };
            self.samples.send_modify(|samples| {
                if samples.len() == SAMPLES_KEPT {
                    samples.pop_front();
                }
                samples.push_back(sample);
            });
            tokio::time::sleep(self.sample_gap).await;
        }
    }
}

/// Reads the node's status, which is available whether or not the node is ready.
pub(crate) async fn read_status(node: &Handle) -> Result<Status> {
    let handle = node.clone();
    Ok(node.call(move |replica, now| Unchecked::new(replica, now).status(&handle)).await?)
}
