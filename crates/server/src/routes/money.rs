//! Balances, prices and the vault's books.

use api::{
    Account, BehindQuery, Coin, Page, PageQuery, Quote, QuoteQuery, VaultQuery, VaultSummary, Waypoint,
};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use futures::future::OptionFuture;
use primitives::{Bech32Key, Epoch};

use crate::App;
use crate::error::Result;
use crate::limits::ClientQuota;
use crate::view::need::{BOTH_CHAINS, LARKSPUR};

/// An account's balance and nonce.
#[utoipa::path(get, path = "/accounts/{key}", tag = "accounts", params(("key" = String, Path)), responses((status = OK, body = Account)))]
pub(super) async fn account(
    State(app): State<App>,
    Path(Bech32Key(key)): Path<Bech32Key>,
) -> Result<Json<Account>> {
    app.look(LARKSPUR, move |view| view.account(key)).await.map(Json)
}

/// The present fee and the expected wait of a withdrawal.
#[utoipa::path(get, path = "/quote", tag = "accounts", params(QuoteQuery), responses((status = OK, body = Quote)))]
pub(super) async fn quote(State(app): State<App>, Query(query): Query<QuoteQuery>) -> Result<Json<Quote>> {
    let script = query.address.as_deref().map(api::script_of).transpose()?;
    // Only custody can tell whether a Taproot address is the vault's.
    let taproot = script.clone().filter(|script| script.is_p2tr());
    let check = taproot.map(|it| app.read(LARKSPUR, move |view| view.check_recipient(&it)));
    let quote = app.look(LARKSPUR, |view| view.quote(query.amount, script));
    let (quote, check) = tokio::join!(quote, OptionFuture::from(check));
    let quote = quote??;
    check.transpose()?.transpose()?;
    Ok(Json(quote))
}

/// What the vault holds, against what is owed.
#[utoipa::path(get, path = "/vault", tag = "vault", params(VaultQuery), responses((status = OK, body = VaultSummary)))]
pub(super) async fn vault(
    State(app): State<App>,
    Query(query): Query<VaultQuery>,
) -> Result<Json<VaultSummary>> {
    let need = if query.even_if_behind == Some(true) { BOTH_CHAINS } else { BOTH_CHAINS.and_the_office() };
    app.read(need, |view| view.vault()).await?.map(Json)
}

/// The coins at one epoch's address, largest first.
///
/// The baton is not among them. The list shifts as coins are spent, so pages of a busy address can overlap.
#[utoipa::path(get, path = "/vault/{epoch}/coins", tag = "vault", params(("epoch" = u32, Path), PageQuery), responses((status = OK, body = Page<Coin>)))]
pub(super) async fn coins(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(epoch): Path<Epoch>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<Coin>>> {
    quota.spend_on(page.length())?;
    app.read(BOTH_CHAINS, move |view| view.coins(epoch, page)).await?.map(Json)
}

/// The Basalt blocks that a walk of the baton must read, oldest first.
///
/// They hold each handover, the newest payout, and enough others that no jump is too long. `from` is the Basalt height that your walk has
/// reached.
#[utoipa::path(get, path = "/vault/waypoints", tag = "vault", params(PageQuery, BehindQuery), responses((status = OK, body = Page<Waypoint>)))]
pub(super) async fn waypoints(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Page<Waypoint>>> {
    quota.spend_on(page.length())?;
    app.look_or_final(BOTH_CHAINS, |view| view.waypoints(page), |view| view.as_asked(query).waypoints(page))
        .await
        .map(Json)
}
