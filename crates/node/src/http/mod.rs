//! The HTTP API and the dashboard. `view` reads the replica, `routes` speaks HTTP, and the rest guards the door.

mod bookmark;
mod cookie;
mod failure;
mod limits;
mod listener;
mod memory;
mod monitor;
mod routes;
mod seen;
mod view;

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use api::{ErrorCode, Status};
use axum::body::Bytes;
use axum::middleware;
use replica::Replica;
use tokio::net::TcpListener;

pub(crate) use self::cookie::Cookie;
use self::failure::{Failure, Result};
use self::limits::Rates;
pub(crate) use self::listener::listen;
use self::monitor::Monitor;
use self::view::View;
use crate::{Handle, config};
use p2p::connection_limiter::ConnectionLimiter;
use p2p::inbox::Priority;

/// What every route works with.
#[derive(Clone)]
struct App {
    node: Handle,
    monitor: Arc<Monitor>,
    /// The genesis file can run to megabytes, so it is written out once and every answer shares it.
    genesis_json: Arc<OnceLock<Bytes>>,
}

/// Serves until it is dropped.
pub(crate) async fn serve(listener: TcpListener, node: Handle, config: config::Api, cookie: Cookie) {
    let testing = node.testing;
    let rates = Arc::new(Rates::new((!testing).then_some(config.calls_per_second)));
    let app = App { monitor: Arc::new(Monitor::new(node.genesis())), genesis_json: Arc::default(), node };
    let router = routes::all(testing)
        .route_layer(middleware::from_fn_with_state(cookie, cookie::require))
        .layer(middleware::from_fn_with_state(app.node.seen.subscribe(), seen::keep_up))
        .layer(middleware::from_fn(memory::charge))
        .layer(middleware::from_fn_with_state(rates.clone(), limits::admit))
        .layer(middleware::map_response(failure::in_one_format))
        .with_state(app.clone());
    tokio::join!(
        listener::accept(listener, router, ConnectionLimiter::new(limits::limits(testing))),
        app.monitor.watch(&app),
        rates.forget_idle()
    );
}

impl App {
    /// Reads the replica whatever its standing. Only an answer that states the standing may come from here.
    async fn peek<T: Send + 'static>(&self, read: impl FnOnce(&View) -> T + Send + 'static) -> Result<T> {
        Ok(self.node.call(|replica, now| read(&View::new(replica, now))).await?)
    }

    /// Reads the replica, unless that would be answering from the past. The standing is judged in the same step,
    /// so a node that was just paused cannot slip through.
    async fn read<T: Send + 'static>(&self, read: impl FnOnce(&View) -> T + Send + 'static) -> Result<T> {
        self.peek(|view| view.unready().map_or_else(|| Ok(read(view)), Err)).await?.map_err(Into::into)
    }

    /// The same for what does not depend on Basalt's newest block, and so outlasts an outage of Basalt.
    async fn read_sealed<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T> {
        Ok(self.read_larkspur(|view| view.out_of_touch().map_or_else(|| Ok(read(view)), Err)).await??)
    }

    /// The same for the node's own best chain, which claims nothing about the newest seal.
    async fn read_larkspur<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T> {
        self.act(|replica, now| read(&View::new(replica, now))).await
    }

    /// Changes the replica, unless it is behind on Larkspur: it could refuse for a reason that no longer holds.
    async fn act<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Replica, chain::Now) -> T + Send + 'static,
    ) -> Result<T> {
        self.act_at(Priority::Client, act).await
    }

    /// The same, by way of the queue for `priority`, unless that is too far behind.
    async fn act_at<T: Send + 'static>(
        &self,
        priority: Priority,
        act: impl FnOnce(&mut Replica, chain::Now) -> T + Send + 'static,
    ) -> Result<T> {
        if !self.node.inbox.accepts(priority, Instant::now()) {
            return Err(Failure::new(ErrorCode::Busy, "more requests are coming than this node can check"));
        }
        let guarded = |replica: &mut Replica, now| {
            View::new(replica, now).unready_on_larkspur().map_or_else(|| Ok(act(replica, now)), Err)
        };
        Ok(self.node.call_at(priority, guarded).await??)
    }

    async fn status(&self) -> Result<Status> {
        let identity = self.node.identity();
        let independent = self.node.traffic().independent;
        self.peek(move |view| view.status(identity, independent)).await
    }
}
