//! The HTTP API and the dashboard. `view` turns the replica's state into the API's types, `routes` serves them, and the
//! other modules authenticate and limit clients.

mod app;
mod bulletin;
mod charges;
mod cookie;
mod cors;
mod deposit_feed;
mod error;
mod host;
mod index;
mod limits;
mod listener;
mod memory;
mod monitor;
mod monotonic_reads;
mod owners;
mod parameters;
mod queue_feed;
mod routes;
mod signatures;
mod socket;
mod sponsor;
mod stream_position;
mod stream_writer;
mod subscriber;
mod view;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use primitives::{Sats, SecretKey};
use store::SharedStore;
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::Semaphore;

use self::app::{App, Port, Shared};
pub(crate) use self::cookie::Cookie;
pub use self::index::Index;
use self::limits::ClientRateLimits;
pub(crate) use self::listener::listen;
use self::monitor::Monitor;
use self::signatures::Checker;
use self::sponsor::Sponsor;
use crate::threads::Threads;
use crate::{Handle, config};
use p2p::connection_limiter::ConnectionLimiter;

/// The node's two HTTP ports.
pub(crate) struct Listeners {
    pub(crate) public: std::net::TcpListener,
    pub(crate) public_threads: Threads,
    pub(crate) operator: TcpListener,
}

/// Serves until it is dropped.
///
/// The ports share no limit on calls, connections or memory, so the public cannot crowd out a health check.
pub(crate) async fn serve(
    listeners: Listeners,
    node: Handle,
    config: config::Api,
    operator_hosts: Vec<String>,
    cookie: Cookie,
    store: SharedStore,
    sponsor: Option<SecretKey>,
) {
    let (testing, network) = (node.testing, node.genesis().hash());
    let rates = Arc::new(ClientRateLimits::new((!testing).then_some(config.calls_per_second)));
    let (index, monitor) = (config.index.then(|| Index::new(store)), Arc::new(Monitor::new(node.genesis())));
    let sponsor = sponsor.map(|secret| Sponsor::new(secret, Sats(config.sponsor_sats_per_day)));
    let snapshots = Arc::new(view::Snapshots::new(&node));
    let app = App::new(Shared {
        port: Port::Public,
        streams: Some(ConnectionLimiter::new(limits::stream_limits())),
        uncharged_pages: uncharged_pages(),
        owners: Arc::default(),
        checker: Checker::new(network, listeners.public_threads.count()),
        rates,
        index,
        snapshots,
        monitor,
        genesis_json: Arc::default(),
        node,
    });
    let public = cors::allow(router(app.clone(), cookie.clone()), config.cors_origins);

    let node = Handle { calls: Handle::call_limit(), ..app.node.clone() };
    let rates = Arc::new(ClientRateLimits::new(None));
    let operator = router(
        App::new(Shared {
            port: Port::Operator,
            streams: None,
            uncharged_pages: uncharged_pages(),
            checker: Checker::new(network, 1),
            rates,
            node,
            ..Shared::clone(&app)
        }),
        cookie,
    )
    .layer(middleware::from_fn_with_state(operator_hosts.into(), host::require));
    _ = tokio::join!(
        listeners.public_threads.run(async move {
            let limiter = ConnectionLimiter::new(limits::limits(testing));
            listener::accept(TcpListener::from_std(listeners.public)?, public, limiter).await;
            std::io::Result::Ok(())
        }),
        listener::accept(listeners.operator, operator, ConnectionLimiter::new(limits::OPERATOR_LIMITS)),
        app.monitor.watch(&app.node, &app.snapshots),
        futures::future::OptionFuture::from(sponsor.map(|sponsor| sponsor.run(&app.node))),
        futures::future::OptionFuture::from(app.index.as_ref().map(|index| index.follow(&app.node))),
        app.rates.prune_idle()
    );
}

/// Serves a separate signer's operator until it is dropped.
pub(crate) async fn serve_signer(listener: UnixListener, node: Handle, cookie: Cookie) {
    let app = App::new(Shared {
        port: Port::Operator,
        streams: None,
        uncharged_pages: uncharged_pages(),
        owners: Arc::default(),
        checker: Checker::new(node.genesis().hash(), 1),
        rates: Arc::new(ClientRateLimits::new(None)),
        index: None,
        snapshots: Arc::new(view::Snapshots::new(&node)),
        monitor: Arc::new(Monitor::new(node.genesis())),
        genesis_json: Arc::default(),
        node,
    });
    socket::accept(listener, router(app, cookie)).await;
}

/// What every call is checked against.
struct Gate {
    app: App,
    cookie: Cookie,
    document: Arc<serde_json::Value>,
}

fn router(app: App, cookie: Cookie) -> Router {
    let (routes, document) = routes::all(app.port, app.node.testing);
    let routes = match app.node.gateway {
        Some(_) => routes.route_layer(middleware::from_fn(socket::refer_to_signer)),
        None => routes,
    };
    let gate = Arc::new(Gate { app: app.clone(), cookie, document });
    routes.layer(middleware::from_fn_with_state(gate, around_route)).with_state(app)
}

/// What every call goes through. It is one layer, since each layer allocates and clones all those inside it.
async fn around_route(State(gate): State<Arc<Gate>>, request: Request, route: Next) -> Response {
    let Gate { app, cookie, document } = &*gate;
    let route = |request: Request| {
        let refusal = cookie.refusal(&request).or_else(|| parameters::refusal(document, &request));
        refusal.map_or_else(|| route.run(request).left_future(), |it| std::future::ready(it).right_future())
    };
    let route = |request| monotonic_reads::enforce(&app.node.seen, request, route);
    let answer = limits::admit(&app.rates, request, |request| memory::charge(request, route)).await;
    monotonic_reads::show(&app.node.seen, error::into_json_error(answer.into_response()).await)
}

fn uncharged_pages() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(limits::LONG_ANSWERS_AT_ONCE))
}
