//! An account's requests and history, and searches. For what is saved, the lists need the optional index.

use api::{
    AccountRequest, EntriesQuery, Entry, ErrorCode, Page, PageQuery, References, RequestsQuery, SearchQuery,
};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use primitives::Bech32Key;

use crate::App;
use crate::error::{HttpError, Result};
use crate::index::{Index, last_position, recipient_term, reference_term};
use crate::limits::ClientQuota;
use crate::view::View;
use crate::view::need::{BOTH_CHAINS, LARKSPUR};

/// A page of a history is read from a snapshot, so it delays no signing, and counts as this many times shorter. See journal/long-statements.md.
const HISTORY_DISCOUNT: usize = 10;

/// Everything that has changed an account's saved balance, newest first.
///
/// It needs `api.index`. To page, pass an answer's `next` as `from`.
#[utoipa::path(get, path = "/accounts/{key}/history", tag = "accounts", params(("key" = String, Path), EntriesQuery, PageQuery), responses((status = OK, body = Page<Entry>)))]
pub(super) async fn account_history(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Query(EntriesQuery { last_height }): Query<EntriesQuery>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<Entry>>> {
    let page = PageQuery { from: page.from.into_iter().chain(last_height.map(last_position)).min(), ..page };
    quota.spend_on(page.length().div_ceil(HISTORY_DISCOUNT))?;
    if app.index.is_some()
        && let Some(found) = app.look(BOTH_CHAINS, |it| it.history(key, page)).await?
    {
        return Ok(Json(found));
    }
    quota.owe_for(page.length());
    read(&app, move |view, index| view.history(index, key, page)).await
}

/// An account's own requests: those that wait in this node's mempool, and then the recorded ones, newest first.
///
/// Only the saved ones need `api.index`. To page, pass an answer's `next` as `from`. A request that a block records meanwhile can
/// come twice, and after a reorg the list may start over.
#[utoipa::path(get, path = "/accounts/{key}/requests", tag = "accounts", params(("key" = String, Path), RequestsQuery, PageQuery), responses((status = OK, body = Page<AccountRequest>)))]
pub(super) async fn account_requests(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Query(RequestsQuery { unsaved }): Query<RequestsQuery>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<AccountRequest>>> {
    quota.spend_on(page.length().max(PageQuery::default().length()))?;
    if unsaved == Some(true) {
        return app.read(LARKSPUR, move |view| view.unsaved_requests(key, page)).await?.map(Json);
    }
    let index = app.index.clone();
    let list = app.read(BOTH_CHAINS, move |view| {
        view.account_requests(key, page, Some(complete(&view, index.as_ref())))
    });
    list.await?.map(Json)
}

/// Whether each of up to 1,000 references is used, by a request of the account that is recorded or waits in this node's mempool.
///
/// It needs no index. Another node may hold a request with a reference that this one calls unused.
#[utoipa::path(post, path = "/accounts/{key}/references", tag = "accounts", params(("key" = String, Path)), request_body = References, responses((status = OK, body = Vec<bool>)))]
pub(super) async fn used_references(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Json(References { references }): Json<References>,
) -> Result<Json<Vec<bool>>> {
    quota.spend_on_references(references.len())?;
    app.look(LARKSPUR, move |view| view.used_references(key, &references)).await.map(Json)
}

/// Find saved requests and deposits by reference, recipient or Basalt transaction, newest first.
///
/// It needs `api.index`. To page, pass an answer's `next` as `from`. A request that is not found may still be recorded.
#[utoipa::path(get, path = "/search", tag = "requests", params(SearchQuery, PageQuery), responses((status = OK, body = Page<Entry>)))]
pub(super) async fn search(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(SearchQuery { reference, account, recipient, txid }): Query<SearchQuery>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<Entry>>> {
    quota.spend_on(page.length())?;
    let term = match (reference, account, recipient, txid) {
        (Some(reference), account, None, None) => reference_term(&reference, account.map(|key| key.0)),
        (None, None, Some(address), None) => recipient_term(&api::script_of(&address)?),
        (None, None, None, Some(txid)) => {
            return read(&app, move |view, index| view.transaction(index, txid, page)).await;
        }
        _ => {
            let message =
                "give one of `reference`, `recipient` and `txid`; `account` goes only with `reference`";
            return Err(HttpError::new(ErrorCode::Malformed, message));
        }
    };
    read(&app, move |view, index| view.matches(index, term, page)).await
}

/// Completes the index in the same step as the read, so that an answer never lacks what the node has called saved.
async fn read(
    app: &App,
    read: impl FnOnce(&View, &Index) -> Page<Entry> + Send + 'static,
) -> Result<Json<Page<Entry>>> {
    let index = app.index.clone();
    app.read(BOTH_CHAINS, move |view| Ok(Json(read(&view, complete(&view, index.as_ref())?)))).await?
}

fn complete<'a>(view: &View, index: Option<&'a Index>) -> Result<&'a Index> {
    match index {
        Some(index) if view.complete(index) => Ok(index),
        Some(_) => Err(HttpError::new(ErrorCode::NotReady, "this node is still building its index")),
        None => Err(HttpError::new(ErrorCode::NoIndex, "this node keeps no index")),
    }
}
