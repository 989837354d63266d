//! The state that all routes share. `view/reads.rs` has the ways in which they may read or change the replica.

use std::sync::{Arc, OnceLock};

use api::Status;
use axum::body::Bytes;
use p2p::connection_limiter::ConnectionLimiter;
use tokio::sync::Semaphore;

use super::error::Result;
use super::index::Index;
use super::limits::ClientRateLimits;
use super::monitor::{self, Monitor};
use super::queue_feed::QueueFeed;
use super::signatures::Checker;
use super::view::{Snapshots, for_the_public};
use crate::Handle;

/// The port at which a call arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Port {
    /// The API and the dashboard, for anyone.
    Public,
    /// All of that, and also the health checks, the metrics and the routes that need the cookie.
    Operator,
}

/// The state that every route shares.
pub(crate) type App = Arc<Shared>;

#[derive(Clone)]
pub(crate) struct Shared {
    pub(crate) port: Port,
    pub(crate) rates: Arc<ClientRateLimits>,
    pub(crate) checker: Checker,
    pub(crate) node: Handle,
    pub(crate) index: Option<Index>,
    pub(crate) snapshots: Arc<Snapshots>,
    /// The places of the streams for single accounts, if this port keeps those apart.
    pub(crate) streams: Option<ConnectionLimiter>,
    /// Bounds the pages of streams that have been read and are not yet charged to their connections.
    pub(crate) uncharged_pages: Arc<Semaphore>,
    pub(crate) queue_feed: Arc<QueueFeed>,
    pub(crate) monitor: Arc<Monitor>,
    /// The genesis file can run to megabytes, so it is written out once and every answer shares it.
    pub(crate) genesis_json: Arc<OnceLock<Bytes>>,
}

impl Shared {
    /// The status, which says `ready` only if it is as new as any that another node has given.
    pub(crate) async fn current_status(&self) -> Result<Status> {
        Ok(self.show(self.snapshots.status().await?))
    }

    pub(crate) async fn status(&self) -> Result<Status> {
        monitor::read_status(&self.node).await.map(|it| self.show(it))
    }

    fn show(&self, status: Status) -> Status {
        if self.port == Port::Public { for_the_public(status) } else { status }
    }
}
