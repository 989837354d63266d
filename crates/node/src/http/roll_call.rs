//! The roll calls around an answer. The one before it shows that the node lacks nothing that another has said, and
//! one after it, if need be, that no other node will say less.

use api::{Status, SyncState};

use super::error::Result;
use super::view::Unready;
use crate::Handle;

/// Waits until this node holds all that any node could have called saved before now. Returns false if it cannot be sure.
pub(super) async fn catch_up(node: &Handle) -> Result<bool> {
    let Some((ticket, is_emergency)) = node.call_roll().await? else { return Ok(false) };
    let by_devices = async { node.confirmed.subscribe().wait_for(|it| *it >= ticket).await.is_ok() };
    // In a small federation, two emergency quorums need not have a device in common.
    let by_basalt = async { !is_emergency || reach_basalts_tip(node).await };
    let both = async { tokio::join!(by_devices, by_basalt) == (true, true) };
    Ok(tokio::time::timeout(replica::ROLL_CALL_PATIENCE.into(), both).await.unwrap_or(false))
}

async fn reach_basalts_tip(node: &Handle) -> bool {
    let Ok(tip) = node.basalt.height().await else { return false };
    node.seen.subscribe().wait_for(|seen| seen.basalt >= tip).await.is_ok()
}

/// Runs `read` after a roll call, and tells it whether that has succeeded. Returns its answer, and whether that is *current*: no node
/// has said more before, and none will say less afterwards.
///
/// A roll call shows that the devices have read Basalt as far as the node had when it began. An answer from a newer block waits for another.
pub(super) async fn around<T, F: Future<Output = Result<T>>>(
    node: &Handle,
    read: impl FnOnce(bool) -> F,
) -> Result<(T, bool)> {
    let basalt = || node.seen.borrow().basalt;
    let before = basalt();
    let has_caught_up = catch_up(node).await?;
    let answer = read(has_caught_up).await?;
    Ok((answer, has_caught_up && (basalt() <= before || catch_up(node).await?)))
}

/// The status that `read` gives, which then says `ready` only if it is current.
pub(super) async fn current_status(
    node: &Handle,
    read: impl Future<Output = Result<Status>>,
) -> Result<Status> {
    let (mut status, is_current) = around(node, |_| read).await?;
    if !is_current && status.sync_state == SyncState::Ready {
        (status.sync_state, status.reason) = (SyncState::CutOff, Some(Unready::no_word().reason));
    }
    Ok(status)
}
