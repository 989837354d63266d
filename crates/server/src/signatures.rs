//! Checks clients' requests before the replica sees them, so that no vote waits for their signatures.

use std::sync::Arc;

use api::ErrorCode;
use chain::{CheckedRequest, Request, RequestError};
use futures::{Stream, StreamExt, stream};
use primitives::GenesisHash;
use replica::MAX_REQUESTS;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::error::{HttpError, Result};
use crate::timeouts;

pub(crate) type Checked = std::result::Result<CheckedRequest, RequestError>;

#[derive(Clone)]
pub(crate) struct Checker {
    network: GenesisHash,
    threads: usize,
    /// One for each thread. A piece takes 4 ms, so other calls never wait much longer, however many batches there are.
    turns: Arc<Semaphore>,
}

pub(crate) fn busy() -> HttpError {
    HttpError::new(ErrorCode::Busy, "more requests are coming than this node can check")
}

impl Checker {
    pub(crate) fn new(network: GenesisHash, threads: usize) -> Self {
        Self { network, threads, turns: Arc::new(Semaphore::new(threads)) }
    }

    pub(crate) fn check(&self, request: Request) -> Checked {
        request.check(self.network)
    }

    /// Checks a batch on all threads, and gives its pieces in order.
    pub(crate) fn check_batch(&self, requests: Vec<Request>) -> impl Stream<Item = Result<Vec<Checked>>> {
        let pieces = stream::iter(requests).chunks(MAX_REQUESTS);
        let checks = pieces.map(|piece| tokio::spawn(self.clone().check_piece(piece)));
        checks.buffered(self.threads).map(|checked| checked.unwrap_or_else(|_| Err(busy())))
    }

    async fn check_piece(self, piece: Vec<Request>) -> Result<Vec<Checked>> {
        let _turn = timeout(timeouts::SIGNATURE_BACKLOG, self.turns.acquire()).await.map_err(|_| busy())?;
        tokio::task::yield_now().await;
        Ok(piece.into_iter().map(|request| self.check(request)).collect())
    }
}
