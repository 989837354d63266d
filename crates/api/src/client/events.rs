//! The stream of withdrawals, deposits and statuses.

use primitives::{Bech32Key, Key};

use super::connection::Client;
use super::error::Result;
use super::sse::Messages;
use crate::{Event, EventId};

impl Client {
    /// Follows the queue from `cursor`, or from now.
    pub async fn events(&self, cursor: Option<EventId>) -> Result<EventStream> {
        self.open_events(cursor, None).await
    }

    /// The same, and also follows the deposits of `account`, starting with their present states.
    pub async fn events_with_deposits(&self, cursor: Option<EventId>, account: Key) -> Result<EventStream> {
        self.open_events(cursor, Some(account)).await
    }

    async fn open_events(&self, cursor: Option<EventId>, account: Option<Key>) -> Result<EventStream> {
        let account = account.map(|key| ("deposits", Bech32Key(key).to_string()));
        let query =
            Vec::from_iter(cursor.as_ref().map(|it| ("cursor", it.to_string())).into_iter().chain(account));
        Ok(EventStream { messages: self.subscribe("events", &query).await?, cursor })
    }
}

/// An open event stream.
#[derive(Debug)]
pub struct EventStream {
    messages: Messages,
    cursor: Option<EventId>,
}

impl EventStream {
    /// The next event, or `None` when the node ends the stream.
    pub async fn next(&mut self) -> Result<Option<Event>> {
        let Some(message) = self.messages.next().await? else { return Ok(None) };
        let event = message.data()?;
        self.cursor = message.field("id:").and_then(|id| id.parse().ok()).or(self.cursor.take());
        Ok(Some(event))
    }

    /// Where to resume, at this node or any other, so as to miss and repeat nothing.
    pub fn cursor(&self) -> Option<EventId> {
        self.cursor.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::ClientError;

    #[tokio::test]
    async fn an_event_stream_gives_up_on_a_node_that_hangs() {
        let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client =
            Client::new(hung.local_addr().unwrap().to_string()).with_timeout(Duration::from_millis(10));

        let outcome = timeout(Duration::from_secs(60), client.events(None)).await.unwrap();
        assert!(matches!(outcome, Err(ClientError::TimedOut)));
    }
}
