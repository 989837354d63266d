//! Amendments: what anyone can read of them, and an operator's approval.

use api::{AmendmentApproval, Amendments, ErrorCode};
use axum::Json;
use axum::extract::State;

use super::operator::set_approval;
use crate::App;
use crate::error::{HttpError, Result};
use crate::view::need::LARKSPUR;

/// The fee settings and the version of the rules in force, the amendments that both layers have approved, those that are gathering approvals, and
/// how ready the signers are for new rules.
#[utoipa::path(get, path = "/amendments", tag = "signers", responses((status = OK, body = Amendments)))]
pub(super) async fn amendments(State(app): State<App>) -> Result<Json<Amendments>> {
    let amendments = app.read(LARKSPUR, |view| view.amendments()).await?;
    let readiness = app.node.bulletin().await?.and_then(|it| it.rules_readiness.clone());
    Ok(Json(Amendments { readiness, ..amendments }))
}

/// The amendment that this node approves, until it lapses, or it or another with its number is complete.
#[utoipa::path(get, path = "/operator/amendment", tag = "operator", responses((status = OK, body = AmendmentApproval)))]
pub(super) async fn approved_amendment(State(app): State<App>) -> Result<Json<AmendmentApproval>> {
    let amendment = app.node.call(|replica, _| replica.signers().approved_amendment()).await?;
    Ok(Json(AmendmentApproval { amendment: amendment.map(Into::into) }))
}

/// Approve an amendment, in place of any other, or stop approving.
///
/// The node remembers it until it restarts, and its keys sign again after each election. What they have signed counts until the next
/// election that is not void, or the amendment's last height. It is safe to repeat the call.
#[utoipa::path(post, path = "/operator/amendment", tag = "operator", request_body = AmendmentApproval, responses((status = OK, body = AmendmentApproval)))]
pub(super) async fn approve_amendment(
    State(app): State<App>,
    Json(approval): Json<AmendmentApproval>,
) -> Result<Json<AmendmentApproval>> {
    let amendment = approval.amendment.map(Into::into);
    set_approval(&app, amendment, |operator, amendment| operator.approve_amendment(amendment))
        .await?
        .map_err(|refusal| {
            let what_to_do = match refusal {
                replica::Unapprovable::UnknownRules(_) => "Upgrade this node, and then approve it again.",
                _ => "Compare it with `larkspur amendment inspect`, and ask its author for another.",
            };
            HttpError::advise(ErrorCode::InvalidRequest, refusal, what_to_do)
        })?;
    tracing::warn!(?amendment, "the operator set the amendment that this node approves");
    Ok(Json(approval))
}
