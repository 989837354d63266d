//! The HTTP API and the dashboard. `view` reads the replica, `routes` speaks HTTP, and the rest guards the door.

mod bookmark;
mod cookie;
mod failure;
mod limits;
mod monitor;
mod routes;
mod seen;
mod view;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use api::Status;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::{Extension, Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use replica::Replica;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

pub(crate) use self::cookie::Cookie;
use self::failure::Result;
use self::limits::Rates;
use self::monitor::Monitor;
use self::view::View;
use crate::doors::Doors;
use crate::{Handle, config};

/// How long a connection may sit without sending a whole request head.
const IDLE: Duration = Duration::from_secs(120);

/// Even an event stream is hung up on in the end, so that a reader which has stopped reading frees its place.
const LIFETIME: Duration = Duration::from_secs(3600);

/// After a failed `accept`, which usually means that the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// What every route works with.
#[derive(Clone)]
struct App {
    node: Handle,
    monitor: Arc<Monitor>,
}

/// Serves until it is dropped.
pub(crate) async fn serve(listener: TcpListener, node: Handle, config: config::Api, cookie: Cookie) {
    let testing = node.testing;
    let rates = Arc::new(Rates::new((!testing).then_some(config.calls_per_second)));
    let app = App { monitor: Arc::new(Monitor::new(node.genesis())), node };
    let router = routes::all(testing)
        .route_layer(middleware::from_fn_with_state(cookie, cookie::require))
        .layer(DefaultBodyLimit::max(limits::MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(app.node.seen.subscribe(), seen::keep_up))
        .layer(middleware::from_fn_with_state(rates.clone(), limits::admit))
        .layer(middleware::map_response(failure::in_one_format))
        .with_state(app.clone());
    tokio::join!(
        accept(listener, router, limits::doors(testing)),
        app.monitor.watch(&app),
        rates.forget_idle()
    );
}

async fn accept(listener: TcpListener, router: Router, doors: Doors) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((socket, client)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if let Some(place) = doors.enter(client.ip()) {
            let conversation = converse(socket, client, router.clone());
            connections.spawn(async move { drop((conversation.await, place)) });
        }
    }
}

async fn converse(socket: TcpStream, client: SocketAddr, router: Router) {
    _ = socket.set_nodelay(true);
    let service = tower_layer::Layer::layer(&Extension(ConnectInfo(client)), router);
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(limits::MAX_HEAD_BYTES);
    let connection = http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(service));
    // A client that hangs up or talks nonsense is its own problem.
    _ = tokio::time::timeout(LIFETIME, connection).await;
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
        let guarded = |replica: &mut Replica, now| {
            View::new(replica, now).unready_on_larkspur().map_or_else(|| Ok(act(replica, now)), Err)
        };
        Ok(self.node.call(guarded).await??)
    }

    async fn status(&self) -> Result<Status> {
        let identity = self.node.identity();
        let independent = self.node.traffic().independent;
        self.peek(move |view| view.status(identity, independent)).await
    }
}
