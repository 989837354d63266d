//! What the operator of a cold device can ask and order.

use api::{ConfirmDisk, ErrorCode, Rejoining, Vouch};
use axum::Json;
use axum::extract::State;
use replica::{Override, Replica, Unconfirmable};
use tokio::time::Instant;

use crate::App;
use crate::error::{HttpError, Result};
use crate::timeouts;

/// Whom this device waits for before it rejoins the federation after a start.
#[utoipa::path(get, path = "/operator/rejoining", tag = "operator", responses((status = OK, body = Rejoining)))]
pub(super) async fn rejoining(State(app): State<App>) -> Result<Json<Rejoining>> {
    Ok(Json(app.node.call(|replica, _| describe(replica)).await?))
}

fn describe(replica: &Replica) -> Rejoining {
    let (signers, cold) = (replica.signers(), replica.signers().is_cold());
    let overriding = match signers.overriding() {
        Override::None => String::new(),
        Override::Waiting { newest, .. } => {
            format!("; the override waits for seal {} and for Basalt's mempool", newest.0)
        }
        Override::Confirming { .. } => {
            "; its disk is confirmed, which takes effect once it has read Basalt".into()
        }
        Override::Refused(contradiction) => {
            format!("; its operator's word was refused, because {contradiction}")
        }
    };
    let Some(absence) = signers.absence() else {
        let reason =
            (!overriding.is_empty()).then(|| format!("this node waits for no other device{overriding}"));
        return Rejoining { cold, reason, ..Rejoining::default() };
    };
    Rejoining {
        waits: true,
        reason: Some(format!("this node {absence}{overriding}")),
        cold,
        needs_operator: absence.needs_operator,
        unheard: absence.unheard,
        new_disks: absence.new_disks,
    }
}

/// Confirm that this device's disk has not been restored or replaced since the device was last warm, and so make it warm.
///
/// If that is false, the device counts as a liar. A disk with no record is refused, and so is one that lacks the seal of a payout on
/// Basalt. A device that has yet to read Basalt stays `cold` until it has. It is safe to repeat the call.
#[utoipa::path(post, path = "/operator/confirm-disk", tag = "operator", request_body = ConfirmDisk, responses((status = OK, body = Rejoining)))]
pub(super) async fn confirm_disk(State(app): State<App>, _: Json<ConfirmDisk>) -> Result<Json<Rejoining>> {
    app.node.call(|replica, _| replica.operator().order_confirmation()).await?.map_err(unconfirmable)?;
    if let Override::Refused(contradiction) = look_around(&app).await? {
        return Err(HttpError::advise(
            ErrorCode::InvalidRequest,
            contradiction,
            "If this disk was restored, do not confirm it. Otherwise let the device catch up with one that has that seal, and try again.",
        ));
    }
    tracing::warn!("the operator confirmed this device's disk");
    rejoining(State(app)).await
}

fn unconfirmable(error: Unconfirmable) -> HttpError {
    let what_to_do = match error {
        Unconfirmable::NoRecord => {
            "Let the other devices' operators confirm their disks. If too few can, see \"Devices that wait to rejoin\" in the runbook."
        }
        Unconfirmable::KeyInUse => {
            "Stop one of the two nodes. Do not confirm this disk if the other has signed since."
        }
    };
    HttpError::advise(ErrorCode::InvalidRequest, error, what_to_do)
}

/// The override: make this device warm as soon as it holds the seal `newest_seal`, whatever it may have forgotten.
///
/// It is refused if a peer holds a later seal, or a payout in Basalt's blocks or mempool shows that there was one. If that comes to light
/// after the answer, `reason` says so. `unheard` names the devices that could not be asked. If one of them holds a later seal, the
/// withdrawals that it saved may be lost. The node forgets the call if it restarts before it is warm. It is safe to repeat the call without
/// `discard_record`.
#[utoipa::path(post, path = "/operator/rejoining", tag = "operator", request_body = Vouch, responses((status = OK, body = Rejoining)))]
pub(super) async fn vouch(
    State(app): State<App>,
    Json(Vouch { newest_seal, discard_record, force }): Json<Vouch>,
) -> Result<Json<Rejoining>> {
    let order = move |replica: &mut Replica, _| {
        if !force {
            return replica.operator().order_override(newest_seal, discard_record);
        }
        if discard_record {
            replica.operator().discard_record();
        }
        replica.operator().vouch_for_seal(newest_seal);
        Ok(())
    };
    let outcome = app.node.call(order).await?;
    let overriding = look_around(&app).await?;
    let read =
        |replica: &mut Replica, _| Rejoining { unheard: replica.signers().unasked(), ..describe(replica) };
    let rejoining = app.node.call(read).await?;
    if let (Err(contradiction), _) | (_, Override::Refused(contradiction)) = (outcome, overriding) {
        return Err(HttpError::advise(
            ErrorCode::InvalidRequest,
            format!("{contradiction}; the devices in seats {:?} could not be asked", rejoining.unheard),
            "Find the node with the newest seal, start it, and name that seal. See \"Devices that wait to rejoin\" in the runbook.",
        ));
    }
    tracing::warn!(%newest_seal, discard_record, force, "the operator vouched that no node holds a later seal");
    Ok(Json(rejoining))
}

/// What has become of the last order, once a device that has just started has had a moment to reach its peers and Basalt.
async fn look_around(app: &App) -> Result<Override> {
    let give_up_at = Instant::now() + timeouts::LOOKING_AROUND;
    loop {
        let order = app.node.call(|replica, _| replica.signers().overriding()).await?;
        if matches!(order, Override::None | Override::Refused(_)) || Instant::now() >= give_up_at {
            return Ok(order);
        }
        tokio::time::sleep(timeouts::RECOVERY_POLL_INTERVAL).await;
    }
}
