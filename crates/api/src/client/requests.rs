//! The calls that submit requests, and that look up requests and accounts.

use primitives::{Bech32Key, Height, Key, RequestId, Seq};

use super::connection::Client;
use super::error::{ClientError, Result};
use crate::{
    Account, AccountRequest, EntriesQuery, Entry, ErrorCode, Lookup, Outcome, Page, PageQuery, Quote,
    QuoteQuery, References, RequestQuery, RequestStatus, RequestsQuery, SearchQuery, Submitted,
};

impl Client {
    /// Submits a signed request. Submitting it again is harmless. Unless an error [is final](crate::ClientError::is_final),
    /// the request may still be recorded.
    pub async fn submit(&self, request: &chain::Request) -> Result<Submitted> {
        self.json(self.post("requests").json(request)).await
    }

    /// Like [`submit`](Self::submit), but it is enough that the node has kept the request. It may be dead already, so look it up next.
    pub async fn relay(&self, request: &chain::Request) -> Result<RequestId> {
        match self.submit(request).await {
            Ok(Submitted { id }) | Err(ClientError::Api(crate::Error { id: Some(id), .. })) => Ok(id),
            Err(error) => Err(error),
        }
    }

    /// Submits up to [`MAX_PAGE`](crate::MAX_PAGE) requests in order, and says what became of each.
    pub async fn submit_batch(&self, requests: &[chain::Request]) -> Result<Vec<Outcome>> {
        self.json(self.post("requests/batch").json(requests)).await
    }

    /// Where a request is, if the node knows it. One that it does not know may be waiting at another node.
    pub async fn request(&self, id: RequestId) -> Result<Option<RequestStatus>> {
        let found = optional(self.json(self.get(&format!("requests/{id}")).query(&self.behind)).await)?;
        if_asked_for(found, |it| it.id == id)
    }

    /// Where up to [`MAX_PAGE`](crate::MAX_PAGE) requests are, in the order asked.
    pub async fn requests(&self, ids: Vec<RequestId>) -> Result<Vec<Option<RequestStatus>>> {
        self.look_up(Lookup { ids, even_if_pruned: false }).await
    }

    /// The same from a node that may prune. A request that it does not know may have been saved in a block that it has deleted.
    pub async fn recent_requests(&self, ids: Vec<RequestId>) -> Result<Vec<Option<RequestStatus>>> {
        self.look_up(Lookup { ids, even_if_pruned: true }).await
    }

    async fn look_up(&self, lookup: Lookup) -> Result<Vec<Option<RequestStatus>>> {
        let found: Vec<_> = self.json(self.post("requests/lookup").json(&lookup)).await?;
        if found.len() != lookup.ids.len() {
            return Err(other_request());
        }
        found.into_iter().zip(lookup.ids).map(|(found, id)| if_asked_for(found, |it| it.id == id)).collect()
    }

    /// One of an account's requests as it was signed, if it is recorded or waits in this node's mempool.
    pub async fn signed_request(&self, key: Key, query: &RequestQuery) -> Result<Option<chain::Request>> {
        self.json(self.get(&format!("accounts/{}/request", Bech32Key(key))).query(query)).await
    }

    /// The withdrawal at one place in the queue, if the queue is that long.
    pub async fn withdrawal(&self, seq: Seq) -> Result<Option<RequestStatus>> {
        let found =
            optional(self.json(self.get(&format!("withdrawals/{}", seq.0)).query(&self.behind)).await)?;
        if_asked_for(found, |it| it.withdrawal.as_ref().is_some_and(|it| it.seq == seq))
    }

    /// The queue, by `seq`.
    pub async fn withdrawals(&self, page: PageQuery) -> Result<Page<RequestStatus>> {
        self.json(self.get("withdrawals").query(&page)).await
    }

    /// An account's balance and nonce.
    pub async fn account(&self, key: Key) -> Result<Account> {
        self.json(self.get(&format!("accounts/{}", Bech32Key(key)))).await
    }

    /// An account's row in a snapshot, and the way there from a payout. Nothing in it has been checked.
    pub async fn account_proof(&self, key: Key) -> Result<crate::AccountProof> {
        self.account_proof_page(key, crate::ProofQuery::default()).await
    }

    /// The same, with a page of its headers.
    pub async fn account_proof_page(&self, key: Key, page: crate::ProofQuery) -> Result<crate::AccountProof> {
        let path = format!("accounts/{}/proof", Bech32Key(key));
        self.json(self.get(&path).query(&page).query(&self.behind)).await
    }

    /// An account's saved deposits and requests, and the transfers to it, newest first. The node must keep the index.
    pub async fn account_history(&self, key: Key, page: PageQuery) -> Result<Page<Entry>> {
        self.json(self.get(&format!("accounts/{}/history", Bech32Key(key))).query(&page)).await
    }

    /// The same, without the blocks above `last_height`.
    pub async fn account_history_to(
        &self,
        key: Key,
        last_height: Height,
        page: PageQuery,
    ) -> Result<Page<Entry>> {
        let call = self.get(&format!("accounts/{}/history", Bech32Key(key)));
        self.json(call.query(&EntriesQuery { last_height: Some(last_height) }).query(&page)).await
    }

    /// An account's own requests, newest first, beginning with those that wait in the node's mempool.
    pub async fn account_requests(
        &self,
        key: Key,
        query: RequestsQuery,
        page: PageQuery,
    ) -> Result<Page<AccountRequest>> {
        self.json(self.get(&format!("accounts/{}/requests", Bech32Key(key))).query(&query).query(&page)).await
    }

    /// Every key that an account has appointed.
    pub async fn spenders(&self, key: Key, page: PageQuery) -> Result<Page<crate::Spender>> {
        self.json(self.get(&format!("accounts/{}/spenders", Bech32Key(key))).query(&page)).await
    }

    /// One of them. With a `cost` in the query, it fails unless that spender could pay so much now.
    pub async fn spender(
        &self,
        key: Key,
        spender: Key,
        query: crate::SpenderQuery,
    ) -> Result<crate::Spender> {
        let path = format!("accounts/{}/spenders/{}", Bech32Key(key), Bech32Key(spender));
        self.json(self.get(&path).query(&query)).await
    }

    /// Whether a recorded or waiting request of the account has each of up to [`MAX_PAGE`](crate::MAX_PAGE) references.
    pub async fn used_references(&self, key: Key, references: Vec<chain::Reference>) -> Result<Vec<bool>> {
        self.json(
            self.post(&format!("accounts/{}/references", Bech32Key(key))).json(&References { references }),
        )
        .await
    }

    /// What matches a reference, a recipient or a Basalt transaction, newest first. The node must keep the index.
    pub async fn search(&self, query: &SearchQuery, page: PageQuery) -> Result<Page<Entry>> {
        self.json(self.get("search").query(query).query(&page)).await
    }

    /// What a withdrawal costs, and how long it should take.
    pub async fn quote(&self, query: &QuoteQuery) -> Result<Quote> {
        self.json(self.get("quote").query(query)).await
    }
}

fn optional<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
        result => result.map(Some),
    }
}

/// A caller would otherwise take another request's `paid` for its own.
fn if_asked_for(
    found: Option<RequestStatus>,
    is_it: impl Fn(&RequestStatus) -> bool,
) -> Result<Option<RequestStatus>> {
    if found.as_ref().is_none_or(is_it) { Ok(found) } else { Err(other_request()) }
}

fn other_request() -> ClientError {
    let error = crate::Error::new(
        crate::ErrorCode::Other,
        "the node has answered about other requests than it was asked",
    );
    crate::Error { what_to_do: "A cache in front of it may be at fault. Ask another node.".into(), ..error }
        .into()
}
