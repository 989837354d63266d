//! What only the node's operator may do. Every path under `/operator/` is on the operator's port, and needs the node's cookie.

use api::{AcceptLoss, Approval, CastVote, Election, Encoded, ErrorCode, Pause, Recovery, SetPause};
use axum::Json;
use axum::extract::State;
use chain::RequestError;
use p2p::inbox::Priority;
use primitives::Sats;
use replica::{Needs, Operator, Replica, VoteError};
use tokio::time::Instant;

use crate::App;
use crate::error::{HttpError, Result};
use crate::timeouts;
use crate::view::Unchecked;
use crate::view::need::LARKSPUR;

/// Vote to lower the usual rate of elections.
///
/// Each of this node's keys that can vote does so. Vote only when the missing hashrate is known to be gone: if its
/// producers are being silenced, whoever silences them gains weight in the committee. The call needs
/// `Authorization: Bearer` with the contents of the file `cookie` in the node's data directory. The answer is that of
/// `/v1/election`, which shows the vote only once a block records it. It is safe to repeat the call.
#[utoipa::path(post, path = "/operator/vote", tag = "operator", request_body = CastVote, responses((status = OK, body = Election)))]
pub(super) async fn vote(
    State(app): State<App>,
    Json(CastVote { keep, force }): Json<CastVote>,
) -> Result<Json<Election>> {
    app.mutate(move |replica, _| replica.vote_to_keep(keep, force)).await?.map_err(|error| match error {
        VoteError::Counting => HttpError::new(ErrorCode::NotReady, error),
        VoteError::Objection(_) => HttpError::advise(
            ErrorCode::InvalidRequest,
            error,
            "Check `keep` against /v1/election. Set `force` only if you understand the objection.",
        ),
        VoteError::Refused(refusal) => refused(refusal, "Check `keep` and the voters against /v1/election."),
    })?;
    tracing::warn!(%keep, force, "the operator voted to drop the elections before this one");
    Ok(Json(app.read(LARKSPUR, |view| view.election()).await?))
}

/// The change of device that this node approves, until it or another with its number is complete.
#[utoipa::path(get, path = "/operator/approval", tag = "operator", responses((status = OK, body = Approval)))]
pub(super) async fn approval(State(app): State<App>) -> Result<Json<Approval>> {
    let proposal = app.node.call(|replica, _| replica.signers().approved_proposal()).await?;
    Ok(Json(Approval { proposal: proposal.as_ref().map(Encoded::of) }))
}

/// Approve a change of device, in place of any other, or stop approving.
///
/// The node remembers it until it restarts. Its keys sign once the handover of the last change is buried, and again after each election
/// until the change is complete. What they have signed counts until the next election that is not void. It is safe to repeat the call.
#[utoipa::path(post, path = "/operator/approval", tag = "operator", request_body = Approval, responses((status = OK, body = Approval)))]
pub(super) async fn approve(
    State(app): State<App>,
    Json(approval): Json<Approval>,
) -> Result<Json<Approval>> {
    let proposal = approval.proposal.as_ref().map(Encoded::decode).transpose();
    let proposal: Option<chain::DeviceProposal> =
        proposal.map_err(|error| HttpError::new(ErrorCode::Malformed, error))?;
    set_approval(&app, proposal, |operator, proposal| operator.approve(proposal))
        .await?
        .map_err(|refusal| refused(refusal, "Ask the new device's operator for another proposal."))?;
    tracing::warn!(change = ?proposal.map(|it| it.change), "the operator set the change of device that this node approves");
    Ok(Json(approval))
}

/// Gives an approval only at a node that can judge it. A retraction makes the signer do less, so it is taken in any state.
pub(super) async fn set_approval<A: Send + 'static, T: Send + 'static>(
    app: &App,
    approval: Option<A>,
    set: fn(Operator, Option<A>) -> T,
) -> Result<T> {
    let is_retraction = approval.is_none();
    let set = move |replica: &mut Replica, _| set(replica.operator(), approval);
    if is_retraction { Ok(app.node.call_at(Priority::Urgent, set).await?) } else { app.mutate(set).await }
}

/// What the node waits for after Basalt has undone a credit, and what the vault lacks.
///
/// A halted node answers this, but one that may be behind on either chain does not.
#[utoipa::path(get, path = "/operator/recovery", tag = "operator", responses((status = OK, body = Recovery)))]
pub(super) async fn recovery(State(app): State<App>) -> Result<Json<Recovery>> {
    current_recovery(&app, None).await.map(Json)
}

/// Accept the loss from undone credits, and so lift the alarm `credit_undone`.
///
/// The node signs again as soon as the vault is whole and the loss is at most `most`. That ends with
/// this recovery, or with a reboot. It is safe to repeat the call, and it changes nothing on a node without that alarm. A node that
/// may be behind answers `not_ready`, and the call must then be repeated.
#[utoipa::path(post, path = "/operator/recovery", tag = "operator", request_body = AcceptLoss, responses((status = OK, body = Recovery)))]
pub(super) async fn accept_loss(
    State(app): State<App>,
    Json(AcceptLoss { most }): Json<AcceptLoss>,
) -> Result<Json<Recovery>> {
    current_recovery(&app, Some(most)).await.map(Json)
}

/// Funds are lost if the answer is stale: the operator would pay a deficit twice, or to an address of the past.
///
/// An acceptance is a limit and is safe on any node, so it does not wait. It is repeated in the step that answers, since the alarm may be new.
async fn current_recovery(app: &App, most: Option<Sats>) -> Result<Recovery> {
    let accept = move |replica: &mut Replica| {
        let is_news = |most| replica.custody().recovery().is_some_and(|it| it.accepted != Some(most));
        if let Some(most) = most.filter(|&most| is_news(most)) {
            replica.operator().accept_loss(most);
            tracing::warn!(%most, "the operator accepted the loss from undone credits");
        }
    };
    app.node.call(move |replica, _| accept(replica)).await?;
    let began = Instant::now();
    loop {
        let recovery = app.attempt(Priority::Client, Needs::RECOVERY, move |replica, now, standing| {
            accept(replica);
            Unchecked::new(replica, now).recovery(standing)
        });
        match recovery.await?.if_current() {
            Ok(recovery) => return Ok(recovery),
            Err(_) if began.elapsed() < replica::ROLL_CALL_PATIENCE.into() => {
                tokio::time::sleep(timeouts::RECOVERY_POLL_INTERVAL).await
            }
            Err(_) => {
                return Err(HttpError::advise(
                    ErrorCode::NotReady,
                    "this node may be behind its peers or Basalt, so it cannot tell what the vault lacks",
                    "Pay nothing yet, and try again. If this lasts, compare `basalt_height` in /v1/status with the other operators', and check that enough devices are online.",
                ));
            }
        }
    }
}

/// Whether this node's signer is paused, and until when.
#[utoipa::path(get, path = "/operator/pause", tag = "operator", responses((status = OK, body = Pause)))]
pub(super) async fn pause(State(app): State<App>) -> Result<Json<Pause>> {
    let expiry = app.node.call_at(Priority::Urgent, |replica, _| replica.signers().pause_expiry()).await?;
    Ok(Json(Pause {
        until_ms: expiry.map(|it| it.at),
        seconds_left: expiry.map_or(0, |it| it.left.0 / 1_000),
    }))
}

/// Stop attesting, voting and signing payouts for three days from now, or sign again.
///
/// It takes effect before the answer, whether or not the node is ready, and outlasts a restart. It is safe to repeat the call.
#[utoipa::path(post, path = "/operator/pause", tag = "operator", request_body = SetPause, responses((status = OK, body = Pause)))]
pub(super) async fn set_pause(
    State(app): State<App>,
    Json(SetPause { paused }): Json<SetPause>,
) -> Result<Json<Pause>> {
    let set = app.node.call_at(Priority::Urgent, move |replica, now| {
        (!replica.keys().is_empty())
            .then(|| if paused { replica.operator().pause(now) } else { replica.operator().unpause() })
    });
    let advice = "Give `--data-dir` and `--node` of the process that holds the keys.";
    set.await?.ok_or_else(|| {
        HttpError::advise(ErrorCode::InvalidRequest, "this node holds no signing key", advice)
    })?;
    tracing::warn!(paused, "the operator set this signer's pause");
    pause(State(app)).await
}

/// The usual advice for an invalid request is about its nonce, which an operator never chooses.
fn refused(refusal: RequestError, what_to_do: &str) -> HttpError {
    match HttpError::from(refusal) {
        HttpError(error) if error.code == ErrorCode::InvalidRequest => {
            HttpError::advise(error.code, error.message, what_to_do)
        }
        other => other,
    }
}
