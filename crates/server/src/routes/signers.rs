//! Who signs, who did, and who may next.

use std::sync::Arc;

use api::{BehindQuery, Committee, CommitteesQuery, Election, Federation, Page, PageQuery, Signers};
use axum::extract::{Query, State};
use axum::{Extension, Json};

use crate::app::{App, Port};
use crate::bulletin::Bulletin;
use crate::error::Result;
use crate::limits::ClientQuota;
use crate::view::need::{BOTH_CHAINS, LARKSPUR, NOTHING};

/// Each layer's live weight against its threshold, and each signer's last answer.
///
/// A device answers even when it is not ready, since that is when operators must see who is missing.
#[utoipa::path(get, path = "/signers", tag = "signers", responses((status = OK, body = Signers)))]
pub(super) async fn signers(State(app): State<App>) -> Result<Json<Signers>> {
    let heard =
        |bulletin: Option<Arc<Bulletin>>| bulletin.map(|it| it.signers.clone()).filter(|it| it.hears_all);
    let signers = match app.read(BOTH_CHAINS.and_the_office(), |view| view.signers()).await {
        Ok(own) => {
            let of_signer = heard(app.node.gateway.as_ref().and_then(|it| it.bulletin()));
            of_signer.filter(|it| it.epoch == own.epoch).unwrap_or(own)
        }
        Err(refusal) => Signers { may_be_behind: true, ..heard(app.node.bulletin().await?).ok_or(refusal)? },
    };
    Ok(Json(app.node.roles.name_devices(signers)))
}

/// The devices in office, the changes that both layers have approved, and those that are gathering approvals.
#[utoipa::path(get, path = "/federation", tag = "signers", responses((status = OK, body = Federation)))]
pub(super) async fn federation(State(app): State<App>) -> Result<Json<Federation>> {
    app.read(BOTH_CHAINS.and_the_office(), |view| view.federation()).await.map(Json)
}

/// The committees that took office, oldest first.
#[utoipa::path(get, path = "/committees", tag = "signers", params(PageQuery, CommitteesQuery), responses((status = OK, body = Page<Committee>)))]
pub(super) async fn committees(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<CommitteesQuery>,
) -> Result<Json<Page<Committee>>> {
    quota.spend_on(page.length())?;
    list_committees(&app, page, query).await
}

pub(super) async fn list_committees(
    app: &App,
    page: PageQuery,
    query: CommitteesQuery,
) -> Result<Json<Page<Committee>>> {
    let list = if query.even_if_behind == Some(true) {
        app.read(NOTHING, move |view| view.known_committees(page)).await
    } else {
        app.read(LARKSPUR.and_the_office(), move |view| view.committees(page)).await
    };
    list?.map(Json)
}

/// The running tally of the election under way, which is not final, and the rate of it and of the one before.
#[utoipa::path(get, path = "/election", tag = "signers", params(BehindQuery), responses((status = OK, body = Election)))]
pub(super) async fn election(
    State(app): State<App>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Election>> {
    let mut election = app.read(LARKSPUR.unless_waived(query.even_if_behind), |view| view.election()).await?;
    // Only a member has these, and an objection counts its blocks.
    if let Some(void) = election.void.as_mut().filter(|_| app.port == Port::Public) {
        (void.self_vote_ms, void.objection) = (None, None);
    }
    Ok(Json(election))
}
