//! The calls of an account that takes deposits for many customers.

use primitives::{Bech32Key, Key};

use super::connection::Client;
use super::error::Result;
use super::sse::Messages;
use crate::{AddressBatch, AddressBatchQuery, Error, FeedPage, FeedQuery, WatchPrice, WatchPriceQuery};

impl Client {
    /// What it costs now to have so many addresses watched.
    pub async fn watch_price(&self, query: WatchPriceQuery) -> Result<WatchPrice> {
        self.json(self.get("watch-price").query(&query)).await
    }

    /// The deposit addresses of consecutive customers. Asking for them does not have them watched.
    pub async fn deposit_addresses(&self, key: Key, query: AddressBatchQuery) -> Result<AddressBatch> {
        self.json(self.get(&format!("accounts/{}/deposit-addresses", Bech32Key(key))).query(&query)).await
    }

    /// One page of the feed of an account's deposits.
    pub async fn deposit_feed(&self, key: Key, query: FeedQuery) -> Result<FeedPage> {
        self.json(self.get(&format!("accounts/{}/deposit-feed", Bech32Key(key))).query(&query)).await
    }

    /// That page, and another whenever there is news.
    pub async fn follow_deposit_feed(&self, key: Key, query: FeedQuery) -> Result<FeedStream> {
        self.subscribe(&format!("accounts/{}/deposit-feed/stream", Bech32Key(key)), &query)
            .await
            .map(FeedStream)
    }
}

/// An open stream of an account's feed.
#[derive(Debug)]
pub struct FeedStream(Messages);

impl FeedStream {
    /// The next page, or `None` when the node ends the stream. After an error that the node has sent, you can wait for its next page
    /// or take the last cursor to another node.
    pub async fn next(&mut self) -> Result<Option<FeedPage>> {
        match self.0.next().await? {
            Some(message) if message.field("event:") == Some("paused") => {
                Err(message.data::<Error>()?.into())
            }
            message => message.map(|it| it.data()).transpose(),
        }
    }
}
