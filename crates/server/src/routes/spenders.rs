//! The keys that may pay from an account.

use api::{Page, PageQuery, Spender, SpenderQuery};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use chain::RequestError;
use primitives::Bech32Key;

use crate::App;
use crate::error::Result;
use crate::limits::ClientQuota;
use crate::view::need::LARKSPUR;

/// Every key that an account has appointed as a spender, revoked or not.
#[utoipa::path(get, path = "/accounts/{key}/spenders", tag = "accounts", params(("key" = String, Path), PageQuery), responses((status = OK, body = Page<Spender>)))]
pub(super) async fn spenders(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<Spender>>> {
    quota.spend_on(page.length())?;
    app.look(LARKSPUR, move |view| Page::cut(view.chain().spenders(key), page).map(Spender::from))
        .await
        .map(Json)
}

/// One spender, and whether it could pay some amount now.
///
/// The error is `not_a_spender` if the account has never appointed that key.
#[utoipa::path(get, path = "/accounts/{key}/spenders/{spender}", tag = "accounts", params(("key" = String, Path), ("spender" = String, Path), SpenderQuery), responses((status = OK, body = Spender)))]
pub(super) async fn spender(
    State(app): State<App>,
    Path((Bech32Key(key), Bech32Key(spender))): Path<(Bech32Key, Bech32Key)>,
    Query(SpenderQuery { cost }): Query<SpenderQuery>,
) -> Result<Json<Spender>> {
    let found = app.look(LARKSPUR, move |view| {
        cost.map_or(Ok(()), |cost| view.chain().check_allowance(key, spender, cost))?;
        view.chain().spender(key, spender).ok_or(RequestError::NotASpender(spender))
    });
    Ok(Json(found.await??.into()))
}
