//! The HTTP API and the dashboard. `view` turns the replica's state into the API's types, `routes` serves them, and the
//! other modules authenticate and limit clients.

mod app;
mod cookie;
mod cors;
mod error;
mod index;
mod limits;
mod listener;
mod memory;
mod monitor;
mod monotonic_reads;
mod parameters;
mod routes;
mod stream_position;
mod view;

use std::sync::Arc;

use axum::middleware;
use store::SharedStore;
use tokio::net::TcpListener;

use self::app::App;
pub(crate) use self::cookie::Cookie;
pub use self::index::Index;
use self::limits::ClientRateLimits;
pub(crate) use self::listener::listen;
use self::monitor::Monitor;
use crate::{Handle, config};
use p2p::connection_limiter::ConnectionLimiter;

/// Serves until it is dropped.
pub(crate) async fn serve(
    listener: TcpListener,
    node: Handle,
    config: config::Api,
    cookie: Cookie,
    store: SharedStore,
) {
    let testing = node.testing;
    let rates = Arc::new(ClientRateLimits::new((!testing).then_some(config.calls_per_second)));
    let index = config.index.then(|| Index::new(store));
    let app =
        App { index, monitor: Arc::new(Monitor::new(node.genesis())), genesis_json: Arc::default(), node };
    let router = routes::all(testing)
        .route_layer(middleware::from_fn_with_state(cookie, cookie::require))
        .layer(middleware::from_fn_with_state(app.node.seen.subscribe(), monotonic_reads::enforce))
        .layer(middleware::from_fn(memory::charge))
        .layer(middleware::from_fn_with_state(rates.clone(), limits::admit))
        .layer(middleware::map_response(error::into_json_error))
        .with_state(app.clone());
    let router = cors::allow(router, config.cors_origins);
    tokio::join!(
        listener::accept(listener, router, ConnectionLimiter::new(limits::limits(testing))),
        app.monitor.watch(&app.node),
        futures::future::OptionFuture::from(app.index.as_ref().map(|index| index.follow(&app.node))),
        rates.prune_idle()
    );
}
