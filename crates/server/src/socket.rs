//! A separate signer's one way in for its operator: the operator's port, on a socket that only the signer's user can open.

use std::net::{Ipv4Addr, SocketAddr};

use api::ErrorCode;
use axum::Router;
use axum::body::Body;
use axum::extract::MatchedPath;
use axum::http::Request;
use axum::middleware::Next;
use axum::response::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use p2p::connection_limiter::ConnectionLimiter;
use tokio::net::UnixListener;
use tokio::task::JoinSet;

use super::error::{HttpError, Result};
use super::limits::OPERATOR_LIMITS;
use crate::timeouts;

pub(crate) async fn accept(listener: UnixListener, router: Router) {
    let (mut connections, limiter) = (JoinSet::new(), ConnectionLimiter::new(OPERATOR_LIMITS));
    let client = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(timeouts::HTTP_ACCEPT_RETRY).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        let (slot, router) = (limiter.admit(client), TowerToHyperService::new(router.clone()));
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(client);
            request.extensions_mut().insert(slot.connection().clone());
            router.call(request)
        });
        connections.spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
    }
}

/// At such a signer's node, refuses the operator's calls. There they would seem to succeed, and change nothing that signs.
pub(crate) async fn refer_to_signer(
    route: MatchedPath,
    request: Request<Body>,
    next: Next,
) -> Result<Response> {
    if route.as_str().starts_with("/v1/operator/") {
        return Err(referral());
    }
    Ok(next.run(request).await)
}

pub(crate) fn referral() -> HttpError {
    HttpError::advise(
        ErrorCode::InvalidRequest,
        "this node's signer is separate, and takes its operator's calls only on its own socket",
        "Run the command as the signer's user, with `--data-dir` set to `signer.data_dir`.",
    )
}
