//! Bitcoin Core's JSON-RPC and REST, with a bound on every answer's size and time.

use bitcoin::BlockHash;
use reqwest::{RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::abridged::Abridger;
use crate::timeouts;

/// The limit on what is kept of a response, which is far above the 4 MB of a full block.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// Why Basalt gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The URL in the configuration is invalid.
    #[error("Basalt's URL must look like http://HOST:PORT")]
    BadUrl,
    /// No answer came. The error holds no URL, since that may hold a password.
    #[error("no answer from Basalt: {0}")]
    Unreachable(reqwest::Error),
    /// The server rejected the request with this HTTP status.
    #[error("Basalt answered {0}; check the URL's credentials")]
    Status(StatusCode),
    /// The server refused one call.
    #[error("{message}")]
    Refused {
        /// Bitcoin Core's code for the reason.
        code: i64,
        /// The reason.
        message: String,
    },
    /// The server says itself that its tip is not the chain's.
    #[error("the Basalt server is still syncing, and is at height {0}")]
    Syncing(primitives::BasaltHeight),
    /// The answer is not what Bitcoin Core would send.
    #[error("unexpected answer from Basalt: {0}")]
    Unexpected(String),
}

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
}

impl Rpc {
    pub(super) fn new(url: &str) -> Result<Self, Error> {
        let url = Url::parse(url).ok().filter(|url| url.scheme() == "http").ok_or(Error::BadUrl)?;
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(timeouts::BASALT_RPC_CONNECT)
            .read_timeout(timeouts::BASALT_RPC_READ)
            .timeout(timeouts::BASALT_RPC_TOTAL)
            .pool_max_idle_per_host(4);
        Ok(Self { http: http.build()?, url })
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
        let framed = |(id, (method, params))| RpcRequest { id, method, params };
        let calls: Vec<_> = calls.into_iter().enumerate().map(framed).collect();
        let mut body = Vec::new();
        let take = |bytes: &[u8]| {
            keep(&mut body, bytes);
            check_length(body.len())
        };
        fetch(self.http.post(self.url.clone()).json(&calls), take).await?;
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
        fetch(self.http.get(url), take).await
    }
}

async fn fetch(
    request: RequestBuilder,
    mut take: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut response = request.send().await?;
    if !response.status().is_success() {
        return Err(Error::Status(response.status()));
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
            return Err(Error::Refused { code: *code, message: message.clone() });
        }
        serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get)).map_err(Error::unexpected)
    }
}

impl Error {
    pub(super) fn unexpected(what: impl ToString) -> Self {
        Self::Unexpected(what.to_string())
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        Self::Unreachable(error.without_url())
    }
}
