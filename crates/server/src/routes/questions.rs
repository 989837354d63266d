//! All that a [relay](crate::relay) may ask its signer, and how the signer answers.
//!
//! The relay may be hostile. So a question changes nothing and holds no text: it names one of the operator's reads, with a few numbers.

use api::{BehindQuery, CommitteesQuery, ErrorCode, PageQuery, StatusQuery, VaultQuery};
use axum::body::to_bytes;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Bech32Key, Height, Key};

use super::{amendments, metrics, money, signers, status};
use crate::error::HttpError;
use crate::{App, Handle, timeouts};

/// An answer fits in one frame of the link.
const MAX_ANSWER_BYTES: usize = replica::MAX_DIRECT_BYTES;
const MAX_COMMITTEES: usize = 100;

/// A read of the operator's port. Each is named for its route.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the routes are documented")]
pub enum Question {
    Health,
    Readiness,
    Metrics,
    Status,
    Signers,
    Federation,
    Amendments,
    Account(Key),
    Election { even_if_behind: Option<bool> },
    Vault { even_if_behind: Option<bool> },
    Committees { from: Option<u64>, limit: Option<usize>, even_if_behind: Option<bool> },
}

/// What the route gave.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The HTTP status code.
    pub code: u16,
    /// The body.
    pub body: Vec<u8>,
    /// The signer's sealed and Basalt heights before it worked out the answer, and afterwards.
    pub heights: [(Height, BasaltHeight); 2],
}

/// The routes of a separate signer. It is cheap to clone.
#[derive(Clone)]
pub struct SignerRoutes(pub(crate) App);

impl SignerRoutes {
    /// Their reads run on the caller's runtime.
    pub fn new(signer: Handle) -> Self {
        Self(crate::app_of_signer(signer))
    }

    /// Answers as the route does.
    pub async fn answer(&self, question: Question) -> Reply {
        let failed = |code, message| HttpError::new(code, message).into_response();
        let heights = || {
            let api::Seen { sealed, basalt } = *self.0.node.seen.borrow();
            (sealed, basalt)
        };
        let before = heights();
        let response = tokio::time::timeout(timeouts::HTTP_CALL, self.route(question)).await;
        let mut response = response.unwrap_or_else(|_| failed(ErrorCode::Busy, "the call took too long"));
        loop {
            let code = response.status().as_u16();
            match to_bytes(response.into_body(), MAX_ANSWER_BYTES).await {
                Ok(body) => return Reply { code, body: body.into(), heights: [before, heights()] },
                Err(_) => response = failed(ErrorCode::TooLarge, "the answer is too long for a relay"),
            }
        }
    }

    async fn route(&self, question: Question) -> Response {
        let app = State(self.0.clone());
        match question {
            Question::Health => status::health(app).await.into_response(),
            Question::Readiness => status::readiness(app).await.into_response(),
            Question::Metrics => metrics::metrics(app).await.into_response(),
            Question::Status => status::status(app, Query(StatusQuery::default())).await.into_response(),
            Question::Signers => signers::signers(app).await.into_response(),
            Question::Federation => signers::federation(app).await.into_response(),
            Question::Amendments => amendments::amendments(app).await.into_response(),
            Question::Account(key) => money::account(app, Path(Bech32Key(key))).await.into_response(),
            Question::Election { even_if_behind } => {
                signers::election(app, Query(BehindQuery { even_if_behind })).await.into_response()
            }
            Question::Vault { even_if_behind } => {
                money::vault(app, Query(VaultQuery { even_if_behind })).await.into_response()
            }
            Question::Committees { from, limit, even_if_behind } => {
                let page = PageQuery { from, limit: limit.map(|it| it.min(MAX_COMMITTEES)) };
                signers::list_committees(&app, page, CommitteesQuery { even_if_behind }).await.into_response()
            }
        }
    }
}
