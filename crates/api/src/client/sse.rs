//! Reading server-sent events.

use std::time::Duration;

use reqwest::Response;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::connection::Client;
use super::error::{ClientError, Result, invalid_response};
use crate::SEEN_HEADER;
use crate::seen_so_far::SeenSoFar;

/// A node sends a keep-alive on an idle event stream every 15 s, so this is three missed ones.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(45);
const MAX_EVENT_BYTES: usize = 4 << 20;

impl Client {
    pub(super) async fn subscribe(&self, path: &str, query: &impl Serialize) -> Result<Messages> {
        // A timeout on the call itself would end the whole stream.
        let opening = self.send(self.http.get(format!("{}/v1/{path}", self.url)).query(query));
        let response = timeout(self.timeout, opening).await.map_err(|_| ClientError::TimedOut)??;
        Ok(Messages { response, unread: Vec::new(), seen: self.seen.clone() })
    }
}

#[derive(Debug)]
pub(super) struct Messages {
    response: Response,
    unread: Vec<u8>,
    /// That of the client which opened the stream.
    seen: Option<SeenSoFar>,
}

impl Messages {
    /// The next message that has data, or `None` when the node ends the stream.
    pub(super) async fn next(&mut self) -> Result<Option<Message>> {
        loop {
            while let Some(end) = self.unread.windows(2).position(|pair| pair == b"\n\n") {
                let message =
                    Message(String::from_utf8_lossy(self.unread.drain(..end + 2).as_slice()).into());
                if message.field("data:").is_some() {
                    let shown =
                        message.field(":").and_then(|it| it.strip_prefix(SEEN_HEADER)?.trim().parse().ok());
                    if let (Some(seen), Some(shown)) = (&self.seen, shown) {
                        seen.advance(shown);
                    }
                    return Ok(Some(message));
                }
            }
            if self.unread.len() > MAX_EVENT_BYTES {
                return Err(invalid_response("an event is too long"));
            }
            let chunk = timeout(STREAM_IDLE_TIMEOUT, self.response.chunk())
                .await
                .map_err(|_| ClientError::TimedOut)?;
            let Some(chunk) = chunk? else { return Ok(None) };
            self.unread.extend_from_slice(&chunk);
        }
    }
}

pub(super) struct Message(String);

impl Message {
    /// The rest of the line that begins with `name`.
    pub(super) fn field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
    }

    pub(super) fn data<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(self.field("data:").unwrap_or_default()).map_err(invalid_response)
    }
}
