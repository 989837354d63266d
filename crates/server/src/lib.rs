//! The HTTP API and the dashboard. `view` turns the replica's state into the API's types, `routes` serves them, and the
//! other modules authenticate and limit clients. All reach the running node through a [`Handle`].

// Nearly every number here comes from a client, and release builds check for overflow.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod app;
mod bulletin;
mod charges;
mod cookie;
mod cors;
mod deposit_feed;
mod elections;
mod error;
mod event_text;
mod handle;
mod host;
mod index;
mod limits;
mod listener;
mod memory;
mod monitor;
mod monotonic_reads;
mod owners;
mod parameters;
mod pool;
mod queue_feed;
mod relay;
mod role;
mod routes;
mod settings;
mod shared_events;
mod signatures;
mod socket;
mod sponsor;
mod stream_position;
mod stream_writer;
mod subscriber;
mod threads;
mod timeouts;
mod usage;
mod view;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use p2p::connection_limiter::ConnectionLimiter;
use primitives::{Sats, SecretKey};
use store::SharedStore;
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::Semaphore;

use self::app::{App, Port, Shared};
pub use self::bulletin::{Bulletin, with_signer};
pub use self::cookie::Cookie;
pub use self::elections::void_election_warning;
#[cfg(feature = "faults")]
pub use self::handle::Injected;
pub use self::handle::{BlockMetrics, Clock, Handle, SeparateSigner, Stopped};
pub use self::index::Index;
use self::limits::ClientRateLimits;
pub use self::listener::listen;
use self::monitor::Monitor;
pub use self::relay::{Relay, first_status};
pub use self::role::Roles;
pub use self::routes::questions::{Question, Reply, SignerRoutes};
pub use self::settings::Settings;
use self::signatures::Checker;
use self::sponsor::Sponsor;
pub use self::threads::Threads;
pub use self::usage::Usage;

/// The node's two HTTP ports.
pub struct Listeners {
    /// The port for clients.
    pub public: std::net::TcpListener,
    /// The threads that serve it.
    pub public_threads: Threads,
    /// The operator's port.
    pub operator: TcpListener,
}

/// Serves until it is dropped.
///
/// The ports share no limit on calls, connections or memory, so the public cannot crowd out a health check.
pub async fn serve(
    listeners: Listeners,
    node: Handle,
    config: Settings,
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
        queue_feed: Arc::default(),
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
pub async fn serve_signer(listener: UnixListener, routes: SignerRoutes, cookie: Cookie) {
    socket::accept(listener, router(routes.0, cookie)).await;
}

fn app_of_signer(node: Handle) -> App {
    App::new(Shared {
        port: Port::Operator,
        streams: None,
        uncharged_pages: uncharged_pages(),
        queue_feed: Arc::default(),
        checker: Checker::new(node.genesis().hash(), 1),
        rates: Arc::new(ClientRateLimits::new(None)),
        index: None,
        snapshots: Arc::new(view::Snapshots::new(&node)),
        monitor: Arc::new(Monitor::new(node.genesis())),
        genesis_json: Arc::default(),
        node,
    })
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
    let response = error::into_json_error(answer.into_response()).await;
    monotonic_reads::show(*app.node.seen.borrow(), response)
}

fn uncharged_pages() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(limits::LONG_ANSWERS_AT_ONCE))
}
