//! The operator's port of a *relay*, a node that only carries its signer's messages. It has no replica, so it puts each call to its
//! signer as a [`Question`], and adds what it knows of the network.

mod first_status;

use std::path::PathBuf;
use std::sync::Arc;

use api::{BehindQuery, CommitteesQuery, ErrorCode, PageQuery, Seen, Status, VaultQuery};
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Extension, Json, Router};
use p2p::Identity;
use p2p::connection_limiter::ConnectionLimiter;
use primitives::Bech32Key;
use serde::Deserialize;
use tokio::net::TcpListener;

pub use self::first_status::first_status;
use crate::bulletin::NO_SIGNER;
use crate::error::{HttpError, Result, into_json_error};
use crate::routes::metrics::{OPEN_METRICS, at_relay};
use crate::view::with_peers;
use crate::{
    Cookie, Question, Reply, SeparateSigner, host, limits, listener, memory, monotonic_reads, parameters,
    socket, with_signer,
};

const JSON: &str = "application/json";
const TEXT: &str = "text/plain; charset=utf-8";

/// All that a relay has.
#[derive(Clone)]
pub struct Relay {
    /// The link to its signer.
    pub signer: Arc<dyn SeparateSigner>,
    /// Its name among its peers.
    pub identity: Identity,
    /// The genesis file, which can run to megabytes and so stays on the disk.
    pub genesis: PathBuf,
    /// Whether the fault controls are open.
    pub testing: bool,
    /// What it shows until it has heard from its signer. See [`first_status()`].
    pub first_status: Arc<Status>,
}

/// What every call is checked against.
struct Gate {
    relay: Relay,
    cookie: Cookie,
    document: Arc<serde_json::Value>,
}

/// The signer's heights before and after it worked out a response.
#[derive(Clone, Copy)]
struct Heights([Seen; 2]);

impl From<&Reply> for Heights {
    fn from(reply: &Reply) -> Self {
        Self(reply.heights.map(|(sealed, basalt)| Seen { sealed, basalt }))
    }
}

/// A relay cannot wait for a new tip.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

impl Relay {
    /// Serves until it is dropped.
    pub async fn serve(self, listener: TcpListener, hosts: Vec<String>, cookie: Cookie) {
        let (_, document) = crate::routes::all(crate::Port::Operator, false);
        let gate = Arc::new(Gate { relay: self.clone(), cookie, document });
        let router = routes(self.testing)
            .layer(middleware::from_fn_with_state(gate, around_route))
            .layer(middleware::from_fn_with_state(hosts.into(), host::require))
            .with_state(self);
        listener::accept(listener, router, ConnectionLimiter::new(limits::OPERATOR_LIMITS)).await;
    }

    fn last_status(&self) -> Status {
        self.signer.last_bulletin().map_or_else(|| Status::clone(&self.first_status), |it| it.status.clone())
    }

    async fn pass_on(self, question: Question, content: &'static str) -> Result<Response> {
        Ok(response(self.signer.ask(question).await.ok_or_else(no_signer)?, content))
    }
}

fn routes(testing: bool) -> Router<Relay> {
    let plain =
        |question, content| get(async move |State(it): State<Relay>| it.pass_on(question, content).await);
    let router = Router::new()
        .route("/healthz", plain(Question::Health, TEXT))
        .route("/readyz", plain(Question::Readiness, TEXT))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(status))
        .route("/v1/genesis", get(genesis))
        .route("/v1/signers", plain(Question::Signers, JSON))
        .route("/v1/federation", plain(Question::Federation, JSON))
        .route("/v1/amendments", plain(Question::Amendments, JSON))
        .route("/v1/accounts/{key}", get(account))
        .route("/v1/election", get(election))
        .route("/v1/vault", get(vault))
        .route("/v1/committees", get(committees))
        .route("/v1/operator/{*call}", any(async || socket::referral()))
        .fallback(async || {
            HttpError::advise(
                ErrorCode::NoSuchRoute,
                "this node only relays for its signer, and serves no clients",
                "Ask another node, or add a section `api` to this one's settings.",
            )
        });
    match testing {
        #[cfg(feature = "faults")]
        true => {
            let inject = async |State(it): State<Relay>, axum::Json(fault)| {
                crate::routes::faults::inject_at_relay(&*it.signer, fault).await
            };
            router.route("/test/fault", axum::routing::post(inject))
        }
        _ => router,
    }
}

/// A relay learns its signer's heights only with an answer. So it cannot wait for those that a client has seen, and withholds the answer.
async fn around_route(State(gate): State<Arc<Gate>>, request: Request, route: Next) -> Response {
    let Gate { relay, cookie, document } = &*gate;
    let last_known = || {
        let Status { sealed, basalt_height, .. } = relay.last_status();
        Seen { sealed: sealed.height, basalt: basalt_height.unwrap_or_default() }
    };
    let heights_of =
        |it: &Response| it.extensions().get().map_or_else(|| [last_known(); 2], |&Heights(it)| it);
    let route = async |request: Request| {
        if let Some(refusal) = cookie.refusal(&request).or_else(|| parameters::refusal(document, &request)) {
            return Ok(refusal);
        }
        let (theirs, response) = (monotonic_reads::asked_for(&request)?, route.run(request).await);
        let ([before, _], is_signers) =
            (heights_of(&response), response.extensions().get::<Heights>().is_some());
        let is_behind = is_signers && theirs.is_some_and(|theirs| !before.covers(theirs));
        if is_behind { Err(monotonic_reads::behind()) } else { Ok(response) }
    };
    let response = memory::charge(request, route).await.into_response();
    let [_, after] = heights_of(&response);
    monotonic_reads::show(after, into_json_error(response).await)
}

async fn metrics(State(relay): State<Relay>) -> Result<impl IntoResponse> {
    let reply = relay.signer.ask(Question::Metrics).await.filter(|it| it.code == StatusCode::OK);
    let of_signer = reply.as_ref().map(|it| String::from_utf8_lossy(&it.body));
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], at_relay(relay.signer.traffic(), of_signer.as_deref())?))
}

/// While the signer is silent, this is the last status that it gave, marked as cut off.
async fn status(State(relay): State<Relay>, _: Query<NoParameters>) -> Result<Response> {
    let reply = relay.signer.ask(Question::Status).await;
    let heights = reply.as_ref().map(|it| Extension(Heights::from(it)));
    let status: Status = match reply {
        Some(reply) if reply.code == StatusCode::OK => {
            serde_json::from_slice(&reply.body).map_err(|why| {
                HttpError::new(ErrorCode::Other, format!("the signer's status is unreadable: {why}"))
            })?
        }
        Some(refusal) => return Ok(response(refusal, JSON)),
        None => with_signer(relay.last_status(), None),
    };
    let status = Status { node: relay.identity.to_string(), ..status };
    Ok((heights, Json(with_peers(status, relay.signer.traffic()))).into_response())
}

async fn genesis(State(relay): State<Relay>) -> Result<impl IntoResponse> {
    let failed = |why: &dyn ToString| {
        HttpError::new(ErrorCode::Other, format!("reading genesis: {}", why.to_string()))
    };
    let file =
        tokio::task::spawn_blocking(|| std::fs::read(relay.genesis)).await.map_err(|why| failed(&why))?;
    Ok(([(CONTENT_TYPE, JSON)], file.map_err(|why| failed(&why))?))
}

async fn account(State(relay): State<Relay>, Path(Bech32Key(key)): Path<Bech32Key>) -> Result<Response> {
    relay.pass_on(Question::Account(key), JSON).await
}

async fn election(State(relay): State<Relay>, Query(query): Query<BehindQuery>) -> Result<Response> {
    relay.pass_on(Question::Election { even_if_behind: query.even_if_behind }, JSON).await
}

async fn vault(State(relay): State<Relay>, Query(query): Query<VaultQuery>) -> Result<Response> {
    relay.pass_on(Question::Vault { even_if_behind: query.even_if_behind }, JSON).await
}

async fn committees(
    State(relay): State<Relay>,
    Query(PageQuery { from, limit }): Query<PageQuery>,
    Query(CommitteesQuery { even_if_behind }): Query<CommitteesQuery>,
) -> Result<Response> {
    relay.pass_on(Question::Committees { from, limit, even_if_behind }, JSON).await
}

fn response(reply: Reply, content: &'static str) -> Response {
    let (heights, Reply { code, body, .. }) = (Extension(Heights::from(&reply)), reply);
    let code = StatusCode::from_u16(code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    (code, heights, [(CONTENT_TYPE, if code.is_success() { content } else { JSON })], body).into_response()
}

fn no_signer() -> HttpError {
    HttpError::new(ErrorCode::NotReady, NO_SIGNER)
}
