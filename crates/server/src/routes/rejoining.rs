//! What the operator of a cold device can ask and order.

use api::{ConfirmDisk, ErrorCode, Rejoining, Vouch};
use axum::Json;
use axum::extract::State;
use replica::{Order, Override, Replica};
use signer::{Absence, Newest, Unaccounted, Unconfirmable};
use tokio::time::Instant;

use crate::error::{HttpError, Result};
use crate::{App, timeouts};

const NAME_THE_BLOCK: &str = "Name the highest `sealed` block of any node, running or not. See \"Devices that wait to rejoin\" in the runbook.";

/// Whom this device waits for before it rejoins the federation after a start.
#[utoipa::path(get, path = "/operator/rejoining", tag = "operator", responses((status = OK, body = Rejoining)))]
pub(super) async fn rejoining(State(app): State<App>) -> Result<Json<Rejoining>> {
    Ok(Json(app.node.call(|replica, _| describe(replica)).await?))
}

fn describe(replica: &Replica) -> Rejoining {
    let (signers, cold) = (replica.signers(), replica.signers().is_cold());
    let overriding = match signers.overriding() {
        Override::None => String::new(),
        Override::Waiting { order, .. } => match signers.awaited_by_override() {
            Unaccounted { silent: seats, .. } if !seats.is_empty() => format!(
                "; the override with {} waits for the devices in seats {seats:?}, so start them; only if they cannot be started, name the \
                 block again with `--absent` and those seats, which can lose saved withdrawals if one of them holds a later block as final",
                order.newest
            ),
            Unaccounted { ahead: seats, .. } if !seats.is_empty() => format!(
                "; the override with {} waits until this device has the seals, the locked blocks and the Basalt height of the devices in \
                 seats {seats:?}; if this lasts, check its Basalt server and its peers",
                order.newest
            ),
            _ if signers.does_override_await_members() => format!(
                "; the override with {} waits for the members to vouch for it, so start them and every other node, and have every disk \
                 that is intact confirmed; only if that fails, name the block again with `--without-members`, which loses every saved \
                 withdrawal above that block that only a stopped node holds, and halts the network for good when that node returns",
                order.newest
            ),
            _ => format!("; the override waits for {} and for Basalt's mempool", order.newest),
        },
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
        let in_doubt = signers.is_in_doubt();
        let doubt = "this signer vouches for no rebooted device until a block is final that it can prove younger than its start";
        let reason = if in_doubt { Some(doubt.into()) } else { reason };
        return Rejoining { cold, in_doubt, reason, ..Rejoining::default() };
    };
    // An order that is under way names the next step itself.
    let is_ordered = matches!(signers.overriding(), Override::Waiting { .. } | Override::Confirming { .. });
    let shown = Absence { needs_operator: absence.needs_operator && !is_ordered, ..absence.clone() };
    Rejoining {
        waits: true,
        reason: Some(format!("this node {shown}{overriding}")),
        cold,
        in_doubt: false,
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

/// The override: make this device warm once `block` is final, whatever it may have forgotten.
///
/// It waits until the device holds the block, the members vouch for it, and every other device has answered, apart from the `absent` ones. It is refused if a peer holds
/// a later block as final, or a payout in Basalt's blocks or mempool relies on one. `reason` says what it waits for, or why it was refused
/// after the answer. An override that waits outlasts a restart, but not a reboot, and a new one replaces it. It is safe to repeat the call without `discard_record`.
#[utoipa::path(post, path = "/operator/rejoining", tag = "operator", request_body = Vouch, responses((status = OK, body = Rejoining)))]
pub(super) async fn vouch(State(app): State<App>, Json(vouch): Json<Vouch>) -> Result<Json<Rejoining>> {
    let seats = app.node.call(|replica, _| replica.chain().federation().devices().len()).await?;
    let order = read_order(vouch, seats)?;
    tracing::warn!(absent = ?order.absent, order.is_without_members, order.discards_record, order.is_forced, "the operator has ordered an override with {}", order.newest);
    let outcome = app.node.call(move |replica, _| replica.operator().order_override(order)).await?;
    let overriding = look_around(&app).await?;
    let read =
        |replica: &mut Replica, _| Rejoining { unheard: replica.signers().unasked(), ..describe(replica) };
    let rejoining = app.node.call(read).await?;
    if let (Err(contradiction), _) | (_, Override::Refused(contradiction)) = (outcome, overriding) {
        return Err(HttpError::advise(
            ErrorCode::InvalidRequest,
            format!("{contradiction}; the devices in seats {:?} could not be asked", rejoining.unheard),
            NAME_THE_BLOCK,
        ));
    }
    Ok(Json(rejoining))
}

fn read_order(
    Vouch { block, newest_seal, absent, without_members, discard_record, force }: Vouch,
    seats: usize,
) -> Result<Order> {
    let refuse = |why: &str| Err(HttpError::advise(ErrorCode::InvalidRequest, why, NAME_THE_BLOCK));
    let newest = match (block, newest_seal) {
        (Some(block), None) => Newest::Block(block.into()),
        (None, Some(number)) if !force && !without_members && absent.is_empty() => Newest::Seal(number),
        (None, Some(_)) => {
            return refuse(
                "`absent`, `without_members` and `force` need `block`, since a mistyped number could lose saved withdrawals",
            );
        }
        _ => return refuse("an override has either `block` or `newest_seal`"),
    };
    if let Some(seat) = absent.iter().find(|&&seat| usize::from(seat) >= seats) {
        return Err(HttpError::advise(
            ErrorCode::InvalidRequest,
            format!("there is no device {seat}"),
            "Seats are numbered from 0, as `larkspur device inspect` shows them.",
        ));
    }
    Ok(Order {
        newest,
        absent: absent.into_iter().collect(),
        is_without_members: without_members,
        discards_record: discard_record,
        is_forced: force,
    })
}

/// What has become of the last order, once a device that has just started has had a moment to reach its peers and Basalt.
async fn look_around(app: &App) -> Result<Override> {
    let began = Instant::now();
    loop {
        let order = app.node.call(|replica, _| replica.signers().overriding()).await?;
        if matches!(order, Override::None | Override::Refused(_))
            || began.elapsed() >= timeouts::LOOKING_AROUND
        {
            return Ok(order);
        }
        tokio::time::sleep(timeouts::RECOVERY_POLL_INTERVAL).await;
    }
}
