//! One client's HTTP connection. A pool would hide how many are open, and would reopen one that the node has closed.

use anyhow::Context;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::client::conn::http1;
use hyper::header::{CONTENT_TYPE, HOST, HeaderValue};
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

/// What a node has answered.
pub(super) type Answer<T> = Result<T, api::Error>;

pub(super) struct Connection(http1::SendRequest<Full<Bytes>>);

impl Connection {
    pub(super) async fn open(node: &api::Client) -> anyhow::Result<Self> {
        let socket = TcpStream::connect(node.url().trim_start_matches("http://")).await?;
        socket.set_nodelay(true)?;
        // Tens of thousands of closed sockets would otherwise keep their ports from the next part.
        socket.set_zero_linger()?;
        let (sender, driver) = http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(driver);
        Ok(Self(sender))
    }

    /// Posts `body`, or gets `path` if there is none.
    pub(super) async fn call<T: DeserializeOwned>(
        &mut self,
        path: Uri,
        body: Option<Bytes>,
    ) -> anyhow::Result<Answer<T>> {
        Ok(match self.begin(path, body).await? {
            Ok(body) => Ok(parse(body).await?),
            Err(refusal) => Err(refusal),
        })
    }

    /// The same, for an answer that is read as it comes.
    pub(super) async fn begin(&mut self, path: Uri, body: Option<Bytes>) -> anyhow::Result<Answer<Incoming>> {
        let request = match body {
            Some(_) => Request::post(path).header(CONTENT_TYPE, HeaderValue::from_static("application/json")),
            None => Request::get(path),
        };
        let request = request.header(HOST, HeaderValue::from_static("localhost"));
        self.0.ready().await?;
        let answer: Response<_> = self.0.send_request(request.body(body.unwrap_or_default().into())?).await?;
        let (head, body) = answer.into_parts();
        Ok(if head.status.is_success() { Ok(body) } else { Err(parse(body).await?) })
    }
}

async fn parse<T: DeserializeOwned>(body: Incoming) -> anyhow::Result<T> {
    let bytes = body.collect().await?.to_bytes();
    serde_json::from_slice(&bytes)
        .with_context(|| format!("reading {:.500}", String::from_utf8_lossy(&bytes)))
}
