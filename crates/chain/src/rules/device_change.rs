//! How a device is replaced. This is a rule of consensus, and it reads nothing but the blocks.
//!
//! The signer set that was elected last approves a change, with the normal quorum of each layer. After a public delay,
//! the next election that is not void has the new device, and so has every later one. Only then can the next change be approved.
//!
//! Funds are lost if either layer can complete a change alone: the committee would seat devices of its own, one by one.
//! Seals play no part here, or the devices could give one epoch two federations.

use primitives::{Epoch, Key, Slot};
use vault::{Federation, Seat, Tier};

use crate::state::State;
use crate::types::{ApprovedChange, DeviceChange, Params, RequestError};

/// The rules on a change itself.
pub(crate) fn check_change(state: &State, change: DeviceChange) -> Result<(), RequestError> {
    let next = state.next_device_change();
    if change.number != next {
        return Err(RequestError::NotTheNextChange { next });
    }
    if usize::from(change.seat) >= state.voters().devices().len() {
        return Err(RequestError::NoSuchSeat(change.seat));
    }
    // No key sits in both layers, and whoever steals a retired key cannot bring it back.
    if state.producers.contains_key(&change.key) || state.has_seated(change.key) {
        return Err(RequestError::KeyInUse);
    }
    Ok(())
}

/// The rules on an approval. It pays no fee, so they also bound how many there can be.
pub(crate) fn check_approval(
    state: &State,
    approver: Key,
    change: DeviceChange,
    elected: Epoch,
) -> Result<(), RequestError> {
    if state.voters().seat_of(&approver).is_none() {
        return Err(RequestError::NotAnApprover);
    }
    check_change(state, change)?;
    // An approval lapses with the set that made it. Otherwise one that was given years ago could complete a change.
    let is_open = elected == state.voters().epoch() && state.pending_device_change().is_none();
    if !is_open || state.approvals.contains_key(&approver) {
        return Err(RequestError::StaleApproval);
    }
    Ok(())
}

/// The change that the approvals complete in a block of `slot`, if they do.
pub(crate) fn completed(state: &State, slot: Slot) -> Option<ApprovedChange> {
    let set = state.voters();
    let has_both_layers = |&change: &DeviceChange| {
        let seats: Vec<Seat> = state.approvers_of(change).collect();
        let devices = seats.iter().filter(|seat| matches!(seat, Seat::Device(_))).count();
        devices >= set.devices_needed(Tier::Normal) && set.weight_of(seats) >= set.weight_needed(Tier::Normal)
    };
    let mut open =
        state.approvals.values().copied().filter(|change| change.number == state.next_device_change());
    let change = open.find(has_both_layers)?;
    Some(ApprovedChange { change, replaces: set.key_at(Seat::Device(change.seat))?, approved_at: slot })
}

/// The federation of an election that closes in `slot`: the last one's, and the approved change if its delay is over.
pub(crate) fn federation_at(params: &Params, state: &State, slot: Slot) -> Federation {
    let last = state.voters().federation();
    let Some(due) = state.pending_device_change().filter(|it| it.due_at(params) <= slot) else {
        return last.clone();
    };
    let changed = last.with_device(due.change.seat, due.change.key);
    debug_assert!(changed.is_ok(), "an approved key has signed, and is no device's, but: {changed:?}");
    changed.unwrap_or_else(|_| last.clone())
}
