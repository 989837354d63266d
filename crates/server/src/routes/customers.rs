//! The deposit addresses of many customers at once, and the price of having them watched.

use api::{
    AddressBatch, AddressBatchQuery, CustomerAddress, ErrorCode, MAX_PAGE, WatchPrice, WatchPriceQuery,
};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use chain::Watch;
use primitives::Bech32Key;

use super::deposits::check_account;
use crate::App;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::view::need::BOTH_CHAINS;

/// The deposit addresses of up to 1,000 consecutive customers.
///
/// It only derives them. Nodes look for payments to them once a watch for those customers and that epoch has been bought.
#[utoipa::path(get, path = "/accounts/{key}/deposit-addresses", tag = "deposits", params(("key" = String, Path), AddressBatchQuery), responses((status = OK, body = AddressBatch)))]
pub(super) async fn deposit_addresses(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(account)): Path<Bech32Key>,
    Query(query): Query<AddressBatchQuery>,
) -> Result<Json<AddressBatch>> {
    check_account(account)?;
    let (numbers, limit) = (query.first..=query.last, query.limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE));
    if numbers.is_empty() {
        return Err(HttpError::new(ErrorCode::Malformed, "`last` is below `first`"));
    }
    let (next, numbers) = (numbers.clone().nth(limit), numbers.take(limit));
    quota.spend_on(numbers.clone().count())?;
    let (set, batch) = app.read_deposits(move |view| view.empty_batch(account, query)).await?;
    let derive = move |customer| CustomerAddress::derive(&set, account, batch.max_fee, customer);
    let addresses = tokio::task::spawn_blocking(move || numbers.map(derive).collect());
    Ok(Json(AddressBatch { addresses: addresses.await.map_err(|_| crate::Stopped)?, next, ..batch }))
}

/// Whose a deposit address is: the watch of that one address, if this node has one that covers it.
#[utoipa::path(get, path = "/deposit-addresses/{address}", tag = "deposits", params(("address" = String, Path)), responses((status = OK, body = api::schema::Watch)))]
pub(super) async fn owner(State(app): State<App>, Path(address): Path<String>) -> Result<Json<Watch>> {
    let address = books::coins::Address::of(&api::script_of(&address)?);
    // The signer is asked first, so that a watch which it has dropped is sealed by the time of the read.
    let signer_may_watch = address.is_some() && app.node.signer_may_have_own_addresses();
    match app.read_deposits(move |view| view.watch_of(address)).await {
        Err(HttpError(error))
            if matches!(error.code, ErrorCode::NotFound | ErrorCode::Pruned) && signer_may_watch =>
        {
            let message = "this node's signer may watch that address, and its watches are not all sealed yet";
            Err(HttpError::new(ErrorCode::NotReady, message))
        }
        watch => watch.map(Json),
    }
}

/// What it costs to have every node watch so many addresses of one signer set.
#[utoipa::path(get, path = "/watch-price", tag = "deposits", params(WatchPriceQuery), responses((status = OK, body = WatchPrice)))]
pub(super) async fn watch_price(
    State(app): State<App>,
    Query(query): Query<WatchPriceQuery>,
) -> Result<Json<WatchPrice>> {
    app.read(BOTH_CHAINS, move |view| view.watch_price(query)).await?.map(Json)
}
