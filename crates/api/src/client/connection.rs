//! A client's settings, and how it sends a call and reads the answer.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;

use super::error::{ClientError, Result, invalid_response};
use crate::seen_so_far::SeenSoFar;
use crate::{BehindQuery, Error, ErrorCode, OPERATOR_SOCKET, SEEN_HEADER, SocketPath};

/// The file in a node's data directory that holds its operator's credential. Each start of the node replaces it.
pub const COOKIE_FILE: &str = "cookie";

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// This is half of the node's own timeout, so that no call is sent on a connection that the node is just closing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node's rate limit refills in a second, so a longer pause would leave it unused.
const RATE_LIMIT_PAUSE: Duration = Duration::from_millis(250);
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// Talks to one node. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    pub(super) http: reqwest::Client,
    pub(super) url: String,
    pub(super) timeout: Duration,
    /// For how long a call is repeated while a rate limit refuses it.
    patience: Duration,
    /// The heights that the answers so far have reached, if this client asks for monotonic reads.
    pub(super) seen: Option<SeenSoFar>,
    pub(super) behind: BehindQuery,
    /// The operator's credential, as it is sent.
    authorization: Option<HeaderValue>,
    /// The separate signer to which `http` sends every call.
    socket: Option<Arc<SocketPath>>,
}

impl Client {
    /// A client for the node at `url`, such as `http://127.0.0.1:7780`. The scheme may be left out.
    pub fn new(url: impl Into<String>) -> Self {
        let http = builder().build().expect("a client without certificates has nothing to fail");
        Self {
            http,
            url: base_url(&url.into()),
            timeout: DEFAULT_TIMEOUT,
            patience: Duration::ZERO,
            seen: None,
            authorization: None,
            socket: None,
            behind: BehindQuery::default(),
        }
    }

    /// The same client, able to reach an `https://` URL. It trusts the certificate authorities in the PEM file
    /// `authority` and no others, or else those of the system.
    pub fn with_tls(self, authority: Option<&Path>) -> std::io::Result<Self> {
        let roots = crate::tls::roots(authority)?;
        let builder = roots.into_iter().fold(builder(), reqwest::ClientBuilder::add_root_certificate);
        Ok(Self { http: builder.build().map_err(std::io::Error::other)?, ..self })
    }

    /// Whether its calls leave this machine as plain HTTP, which anyone on the way can alter.
    pub fn is_exposed(&self) -> bool {
        reqwest::Url::parse(&self.url).is_ok_and(|url| crate::tls::is_exposed(&url))
    }

    /// Whether the node is on this machine.
    pub fn is_local(&self) -> bool {
        reqwest::Url::parse(&self.url).is_ok_and(|url| crate::tls::is_local(&url))
    }

    /// The same client, which from now on accepts no answer that is older than an earlier one. A node that is behind
    /// answers [`NotReady`](crate::ErrorCode::NotReady) instead. Clones, and clients made by [`at`](Self::at), share what they
    /// have seen.
    pub fn with_monotonic_reads(self) -> Self {
        Self { seen: Some(self.seen.unwrap_or_default()), ..self }
    }

    /// How far the answers have reached, if its reads are [monotonic](Self::with_monotonic_reads).
    pub fn seen(&self) -> crate::Seen {
        self.seen.as_ref().map(SeenSoFar::get).unwrap_or_default()
    }

    /// Makes [monotonic reads](Self::with_monotonic_reads) outlast this process, by way of `file`. Heights mean nothing on
    /// another network, so give each network a file of its own.
    pub fn keep_seen_in(&self, file: &Path) -> std::io::Result<()> {
        self.seen.iter().try_for_each(|seen| seen.keep_in(file))
    }

    /// The same client, talking to another node. It does not take this node's cookie there.
    pub fn at(&self, url: &str) -> Self {
        let http = if self.socket.is_some() { Self::new(url).http } else { self.http.clone() };
        Self { http, url: base_url(url), authorization: None, socket: None, ..self.clone() }
    }

    /// The same client, with the cookie from the node's data directory. It is good until the node restarts, and
    /// of use only at the operator's port. Given a separate signer's data directory, it talks to that signer instead.
    pub fn as_operator(&self, data_dir: &Path) -> std::io::Result<Self> {
        let cookie = std::fs::read_to_string(data_dir.join(COOKIE_FILE))?;
        let mut authorization =
            HeaderValue::try_from(format!("Bearer {}", cookie.trim())).map_err(std::io::Error::other)?;
        // This keeps it out of `Debug` output.
        authorization.set_sensitive(true);
        let (client, socket) =
            (Self { authorization: Some(authorization), ..self.clone() }, data_dir.join(OPERATOR_SOCKET));
        if !socket.try_exists()? {
            return Ok(client);
        }
        let socket = SocketPath::new(&socket)?;
        let http = builder().unix_socket(socket.as_ref()).build().map_err(std::io::Error::other)?;
        Ok(Self { http, url: base_url("localhost"), socket: Some(socket.into()), ..client })
    }

    /// The same client, giving up on each call after `timeout` rather than ten seconds.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The same client, which repeats a call for up to `patience` while the rate limit of the node, or of a proxy before it, refuses that.
    pub fn waiting_out_rate_limits(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Where the node is.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// A client that gets blocks, seals and saved withdrawals as the node has them, although it may be out of touch with the devices.
    pub fn even_if_behind(&self) -> Self {
        Self { behind: BehindQuery { even_if_behind: Some(true) }, ..self.clone() }
    }

    pub(super) async fn json<T: DeserializeOwned>(&self, call: RequestBuilder) -> Result<T> {
        serde_json::from_slice(&body(self.send(call).await?).await?).map_err(invalid_response)
    }

    pub(super) async fn send(&self, call: RequestBuilder) -> Result<Response> {
        let started = Instant::now();
        while let Some(copy) = call.try_clone().filter(|_| started.elapsed() < self.patience) {
            match self.send_once(copy).await {
                Err(error) if error.code() == Some(ErrorCode::RateLimited) => {
                    tokio::time::sleep(RATE_LIMIT_PAUSE).await
                }
                answer => return answer,
            }
        }
        self.send_once(call).await
    }

    async fn send_once(&self, mut call: RequestBuilder) -> Result<Response> {
        if let Some(seen) = &self.seen {
            call = call.header(SEEN_HEADER, seen.get().to_string());
        }
        if let Some(authorization) = &self.authorization {
            call = call.header(AUTHORIZATION, authorization);
        }
        let response = call.send().await?;
        let shown = response.headers().get(SEEN_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let status = response.status();
        // A node that refuses for being behind has told nothing that a later answer could take back.
        if let (Some(seen), Some(shown)) = (&self.seen, shown)
            && (status != StatusCode::SERVICE_UNAVAILABLE || crate::Seen::covers(shown, seen.get()))
        {
            seen.advance(shown);
        }
        if status.is_success() {
            return Ok(response);
        }
        Err(match (serde_json::from_slice(&body(response).await?), status) {
            (Ok(error), _) => ClientError::Api(error),
            // A proxy answers with a page of its own. That of nginx's rate limit has the status 503 unless it is told otherwise.
            (Err(_), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => {
                Error::new(ErrorCode::RateLimited, format!("a proxy before the node has answered {status}"))
                    .into()
            }
            (Err(_), _) => invalid_response(status),
        })
    }

    pub(super) fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}/v1/{path}", self.url)).timeout(self.timeout)
    }

    pub(super) fn post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}/v1/{path}", self.url)).timeout(self.timeout)
    }
}

/// A node never redirects, and following a redirect could lead from HTTPS to plain HTTP.
fn builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .pool_idle_timeout(IDLE_TIMEOUT)
}

fn base_url(url: &str) -> String {
    let scheme = if url.contains("://") { "" } else { "http://" };
    format!("{scheme}{}", url.trim_end_matches('/'))
}

pub(super) async fn body(mut response: Response) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_ANSWER_BYTES {
            return Err(invalid_response("it is too long"));
        }
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_http_to_another_machine_is_exposed() {
        for url in ["127.0.0.1:7780", "http://localhost", "http://[::1]:7780", "https://node.example"] {
            assert!(!Client::new(url).is_exposed(), "{url}");
        }
        for url in ["10.0.0.1:7780", "http://localhost.example"] {
            assert!(Client::new(url).is_exposed(), "{url}");
        }
    }
}
