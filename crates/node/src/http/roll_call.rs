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
/// A roll call shows that the devices have read Basalt as far as the node had when it began. An answer from another block, or from a
/// newer settlement or office, waits for a second one.
pub(super) async fn around<T, F: Future<Output = Result<T>>>(
    node: &Handle,
    read: impl FnOnce(bool) -> F,
) -> Result<(T, bool)> {
    around_with(|| (node.seen.borrow().basalt, *node.settled.borrow()), || catch_up(node), read).await
}

async fn around_with<T, B: PartialEq, C: Future<Output = Result<bool>>, F: Future<Output = Result<T>>>(
    basalt: impl Fn() -> B,
    catch_up: impl Fn() -> C,
    read: impl FnOnce(bool) -> F,
) -> Result<(T, bool)> {
    let before = basalt();
    let has_caught_up = catch_up().await?;
    let answer = read(has_caught_up).await?;
    Ok((answer, has_caught_up && (basalt() == before || catch_up().await?)))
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use primitives::BasaltHeight;

    use super::*;

    /// The node starts at Basalt height 10, and reads `blocks[0]` more during the first roll call and `blocks[1]` just before it answers.
    /// Returns the height of its answer if that is current, and how many roll calls it held.
    async fn answer_while_reading(blocks: [u32; 2], devices_height: u32) -> (Option<u32>, usize) {
        let (height, roll_calls) = (Cell::new(10), Cell::new(0));
        let catch_up = || {
            let has_succeeded = height.get() <= devices_height;
            height.update(|it| it + if roll_calls.get() == 0 { blocks[0] } else { 0 });
            roll_calls.update(|it| it + 1);
            ready(Ok(has_succeeded))
        };
        let read = |_| {
            height.update(|it| it + blocks[1]);
            ready(Ok(height.get()))
        };
        let (answer, is_current) = around_with(|| BasaltHeight(height.get()), catch_up, read).await.unwrap();
        (is_current.then_some(answer), roll_calls.get())
    }

    #[tokio::test]
    async fn an_answer_from_a_block_that_came_during_the_call_is_given_only_if_the_devices_have_it_too() {
        for blocks in [[1, 0], [0, 1]] {
            assert_eq!(answer_while_reading(blocks, 10).await, (None, 2));
            assert_eq!(answer_while_reading(blocks, 11).await, (Some(11), 2));
        }
    }

    #[tokio::test]
    async fn there_is_no_second_roll_call_without_a_new_block_or_after_the_first_has_failed() {
        assert_eq!(answer_while_reading([0, 0], 10).await, (Some(10), 1));
        assert_eq!(answer_while_reading([1, 0], 9).await, (None, 1));
    }
}
