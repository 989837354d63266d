//! Bitcoin Core's JSON-RPC and REST, with a bound on every answer's size and time.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bitcoin::BlockHash;
use reqwest::redirect::Policy;
use reqwest::{ClientBuilder, RequestBuilder, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use tower::util::AndThenLayer;

use super::abridged::Abridger;
use super::error::Error;
use super::owner::Owners;
use crate::timeouts;

/// No whitelist may have it. Without its parameter it does nothing, and Core answers with its help.
pub(super) const FORBIDDEN_METHOD: &str = "invalidateblock";

/// The limit on what is kept of a response, which is far above the 4 MB of a full block.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// A rate limit lifts by itself, so even a node makes a call again this often. That takes under four seconds.
const RETRIES_AT_A_RATE_LIMIT: u32 = 4;

/// Every method that a node or a command needs. `docs/basalt.md` has the same list for `-rpcwhitelist`.
pub(super) const METHODS: [&str; 15] = [
    "estimatesmartfee",
    "getbestblockhash",
    "getblock",
    "getblockchaininfo",
    "getblockcount",
    "getblockhash",
    "getblockheader",
    "getblockstats",
    "getmempoolentry",
    "getmempoolinfo",
    "getrawtransaction",
    "gettxout",
    "gettxspendingprevout",
    "sendrawtransaction",
    "waitfornewblock",
];

/// A method and its positional parameters.
pub(super) type Call<P = Value> = (&'static str, P);

#[derive(Serialize)]
struct RpcRequest<P> {
    id: usize,
    method: &'static str,
    params: P,
}

/// The server's response to one call.
#[derive(Deserialize)]
pub(super) struct Answer {
    id: usize,
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
}

#[derive(Deserialize)]
struct RpcError {
    code: i64,
    message: String,
}

pub(super) struct Rpc {
    http: reqwest::Client,
    url: Url,
    cookie: Option<PathBuf>,
    /// How often a call is made again when the server's queue is full.
    retries: u32,
    /// The bytes of all answers so far. It wraps.
    received: AtomicUsize,
    /// Whether the server forbade `waitfornewblock` when it was last checked.
    pub(super) forbids_waiting: AtomicBool,
}

impl Rpc {
    pub(super) fn new(
        url: &str,
        cookie: Option<PathBuf>,
        authority: Option<&Path>,
        owners: Option<Owners>,
        retries: u32,
    ) -> Result<Self, Error> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or(Error::BadUrl)?;
        if cookie.is_some() && (!url.username().is_empty() || url.password().is_some()) {
            return Err(Error::BadSetting(
                "a Basalt server has both a `cookie_file` and a user in its URL; remove one".into(),
            ));
        }
        let roots = if url.scheme() == "https" { api::tls::roots(authority) } else { Ok(Vec::new()) };
        let roots =
            roots.map_err(|error| Error::BadSetting(format!("cannot use `basalt.ca_cert`: {error}")))?;
        let http = roots
            .into_iter()
            .fold(reqwest::Client::builder(), ClientBuilder::add_root_certificate)
            // A redirect could lead from HTTPS to plain HTTP.
            .redirect(Policy::none())
            .no_proxy()
            .connect_timeout(timeouts::BASALT_RPC_CONNECT)
            .read_timeout(timeouts::BASALT_RPC_READ)
            .timeout(timeouts::BASALT_RPC_TOTAL)
            .pool_idle_timeout(timeouts::BASALT_RPC_IDLE)
            .pool_max_idle_per_host(4);
        // Over HTTPS, the certificate says who answers.
        let http = match owners.filter(|_| url.scheme() == "http") {
            Some(owners) => {
                http.connector_layer(AndThenLayer::new(move |connection| owners.admit(connection)))
            }
            None => http,
        };
        Ok(Self {
            http: http.build()?,
            url,
            cookie,
            retries,
            received: AtomicUsize::default(),
            forbids_waiting: AtomicBool::default(),
        })
    }

    /// The server's URL without its credentials, path or query, any of which may be a secret.
    pub(super) fn name(&self) -> String {
        self.url.origin().ascii_serialization()
    }

    pub(super) fn is_exposed(&self) -> bool {
        api::tls::is_exposed(&self.url)
    }

    /// Returns a function that counts the bytes which have arrived since this call.
    pub(super) fn meter(&self) -> impl Fn() -> usize {
        let before = self.received.load(Ordering::Relaxed);
        move || self.received.load(Ordering::Relaxed).wrapping_sub(before)
    }

    /// Sends a request, and again while it is turned away for a full queue or a rate limit.
    async fn send(
        &self,
        request: impl Fn() -> Result<RequestBuilder, Error>,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut take = |bytes: &[u8]| {
            self.received.fetch_add(bytes.len(), Ordering::Relaxed);
            take(bytes)
        };
        let mut retries = 0;
        loop {
            let pause = match fetch(request()?, &mut take).await {
                Err(Error::Busy) if retries < self.retries => timeouts::BASALT_BUSY_RETRY,
                Err(Error::RateLimited) if retries < self.retries.max(RETRIES_AT_A_RATE_LIMIT) => {
                    timeouts::backed_off(timeouts::BASALT_RATE_LIMIT_RETRY, retries)
                }
                outcome => return outcome,
            };
            retries += 1;
            tokio::time::sleep(pause).await;
        }
    }

    fn with_cookie(&self, request: RequestBuilder) -> Result<RequestBuilder, Error> {
        let Some(file) = &self.cookie else { return Ok(request) };
        let unusable = |why: &dyn ToString| Error::Cookie(file.clone(), why.to_string());
        let bytes = std::fs::read(file).map_err(|error| unusable(&error))?;
        let text = primitives::text::decode(&bytes).map_err(|error| unusable(&error))?;
        let (user, password) =
            text.trim().split_once(':').ok_or_else(|| unusable(&"it does not hold USER:PASSWORD"))?;
        Ok(request.basic_auth(user, Some(password)))
    }

    /// Makes the calls in one round trip. The server runs them in order, and the answers are in that order too.
    pub(super) async fn batch(&self, calls: Vec<Call<impl Serialize>>) -> Result<Vec<Answer>, Error> {
        self.post(calls, Vec::extend_from_slice).await
    }

    /// Makes one call, and keeps only the start of each long string in the answer. Only the time for the rest is bounded.
    pub(super) async fn abridged(&self, call: Call) -> Result<Answer, Error> {
        let mut abridger = Abridger::default();
        let keep =
            |body: &mut Vec<u8>, bytes: &[u8]| body.extend(bytes.iter().filter(|&&it| abridger.keeps(it)));
        self.post(vec![call], keep).await?.pop().ok_or_else(|| Error::unexpected("too few answers"))
    }

    async fn post(
        &self,
        calls: Vec<Call<impl Serialize>>,
        mut keep: impl FnMut(&mut Vec<u8>, &[u8]),
    ) -> Result<Vec<Answer>, Error> {
        debug_assert!(
            calls.iter().all(|(method, _)| METHODS.contains(method) || *method == FORBIDDEN_METHOD)
        );
        let framed = |(id, (method, params))| RpcRequest { id, method, params };
        let calls: Vec<_> = calls.into_iter().enumerate().map(framed).collect();
        let mut body = Vec::new();
        let take = |bytes: &[u8]| {
            keep(&mut body, bytes);
            check_length(body.len())
        };
        self.send(|| Ok(self.with_cookie(self.http.post(self.url.clone()))?.json(&calls)), take).await?;
        let mut answers: Vec<Answer> = serde_json::from_slice(&body).map_err(Error::unexpected)?;
        answers.sort_by_key(|answer| answer.id);
        if !answers.iter().map(|answer| answer.id).eq(0..calls.len()) {
            return Err(Error::unexpected("the answers do not match the calls"));
        }
        Ok(answers)
    }

    /// A [`batch`](Self::batch) of a fixed size.
    pub(super) async fn calls<const N: usize>(
        &self,
        calls: [Call<impl Serialize>; N],
    ) -> Result<[Answer; N], Error> {
        self.batch(calls.into()).await?.try_into().map_err(|_| Error::unexpected("too few answers"))
    }

    /// Hands `take` a block's bytes as they arrive. Over the RPC they would come in hex, at twice the size.
    pub(super) async fn block(
        &self,
        hash: BlockHash,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let url = self.url.join(&format!("rest/block/{hash}.bin")).map_err(|_| Error::BadUrl)?;
        let mut length = 0;
        let take = |bytes: &[u8]| {
            length += bytes.len();
            check_length(length).and_then(|()| take(bytes))
        };
        self.send(|| self.with_cookie(self.http.get(url.clone())), take).await
    }
}

async fn fetch(
    request: RequestBuilder,
    mut take: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    // The server may close a connection just as it is used again. No call does any harm by being made twice.
    let was_closed =
        |error: &reqwest::Error| error.is_request() && !error.is_connect() && !error.is_timeout();
    let mut response = match (request.try_clone(), request.send().await) {
        (Some(again), Err(error)) if was_closed(&error) => again.send().await?,
        (_, response) => response?,
    };
    if !response.status().is_success() {
        return Err(Error::of_status(response.status()));
    }
    while let Some(chunk) = response.chunk().await? {
        take(&chunk)?;
    }
    Ok(())
}

fn check_length(length: usize) -> Result<(), Error> {
    if length > MAX_ANSWER_BYTES { Err(Error::unexpected("it is too large")) } else { Ok(()) }
}

impl Answer {
    pub(super) fn parse<T: DeserializeOwned>(&self) -> Result<T, Error> {
        if let Some(RpcError { code, message }) = &self.error {
            return Err(Error::of_refusal(*code, message));
        }
        serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get)).map_err(Error::unexpected)
    }
}
