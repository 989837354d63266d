//! How a network is amended. Approvals are gathered as they are for a [change of device](super::device_change), and this too reads
//! nothing but the blocks.
//!
//! Funds are lost if either layer, or the emergency quorums, could amend: they would raise the fee limits and give the reserve to a miner.

use primitives::{Epoch, Height, Key};
use vault::{Seat, SignerSet, Tier};

use crate::state::State;
use crate::types::{Amended, Amendment, ApprovedAmendment, Header, Params, RequestError};

/// The rules on an amendment itself, for a block at `height`.
pub(crate) fn check(state: &State, amendment: Amendment, height: Height) -> Result<(), RequestError> {
    let (next, set) = (state.next_amendment(), state.voters());
    if amendment.number != next {
        return Err(RequestError::NotTheNextAmendment { next });
    }
    if amendment.last_height < height {
        return Err(RequestError::AmendmentLapsed(amendment.last_height));
    }
    if !(set.devices_needed(Tier::Normal)..=set.devices().len()).contains(&amendment.devices.into())
        || !(50..=100).contains(&amendment.weight_percent)
    {
        return Err(RequestError::WrongQuorum);
    }
    // A node that has stopped at unknown rules must never be needed again.
    let in_force = state.rules().extended();
    if amendment.rules().is_some_and(|rules| in_force.includes(rules)) {
        return Err(RequestError::OldRules { in_force: in_force.version() });
    }
    Ok(())
}

/// The rules on an approval. It pays no fee, so they also bound how many there can be.
pub(crate) fn check_approval(
    state: &State,
    approver: Key,
    amendment: Amendment,
    elected: Epoch,
    height: Height,
) -> Result<(), RequestError> {
    if state.voters().seat_of(&approver).is_none() {
        return Err(RequestError::NotAnApprover);
    }
    check(state, amendment, height)?;
    let has_approved = state.amenders.get(&approver).is_some_and(|&it| check(state, it, height).is_ok());
    // Fee settings wait for any other amendment, so they change once a week at most. Rules wait for rules, so the version only rises.
    let overtakes = |it: &ApprovedAmendment| {
        state.rules().lets_rules_overtake_fees()
            && amendment.rules().is_some()
            && it.amendment.rules().is_none()
    };
    if elected != state.voters().epoch() || !state.pending_amendments().all(overtakes) || has_approved {
        return Err(RequestError::StaleApproval);
    }
    Ok(())
}

/// The amendments that a block at `height` could complete, once for each approval.
pub(crate) fn open(state: &State, height: Height) -> impl Iterator<Item = Amendment> {
    state.amenders.values().copied().filter(move |&it| check(state, it, height).is_ok())
}

/// The seats, in the last election's set, that have approved `amendment`.
pub(crate) fn approvers(state: &State, amendment: Amendment) -> Vec<Seat> {
    let approvers = state.amenders.iter().filter(|(_, approved)| **approved == amendment);
    approvers.filter_map(|(key, _)| state.voters().seat_of(key)).collect()
}

impl Amendment {
    /// The least weight of `set` that must approve it.
    pub fn weight_needed(&self, set: &SignerSet) -> primitives::Weight {
        let total: u64 = set.members().iter().map(|member| u64::from(member.weight.0)).sum();
        let named = (total * u64::from(self.weight_percent)).div_ceil(100);
        set.weight_needed(Tier::Normal).max(primitives::Weight(named.try_into().unwrap_or(u32::MAX)))
    }
}

/// The amendments that the block of `header` brings into force or completes, as they then stand.
pub(crate) fn advanced(params: &Params, state: &State, header: &Header) -> Vec<ApprovedAmendment> {
    let due =
        state.pending_amendments().filter(|it| header.height >= it.due_height && header.slot >= it.due_at);
    let in_force = due.map(|&it| ApprovedAmendment { in_force_at: Some(header.height), ..it });
    in_force.chain(completed(params, state, header)).collect()
}

/// One that must wait for another has no approvals, since [`check_approval`] refuses them.
fn completed(params: &Params, state: &State, header: &Header) -> Option<ApprovedAmendment> {
    let has_both_layers = |&amendment: &Amendment| {
        let (set, seats) = (state.voters(), approvers(state, amendment));
        let devices = seats.iter().filter(|seat| matches!(seat, Seat::Device(_))).count();
        devices >= amendment.devices.into() && set.weight_of(seats) >= amendment.weight_needed(set)
    };
    let amendment = open(state, header.height).find(has_both_layers)?;
    // New rules wait only for a height, so that a node which lacks them stops at the same height on every branch.
    let delay = match amendment.change {
        Amended::Fees(_) => params.device_change_delay_seconds,
        Amended::Rules(_) => 0,
    };
    let (due_height, due_at) = (header.height.plus(params.epoch_blocks), header.slot.plus(delay));
    Some(ApprovedAmendment { amendment, due_height, due_at, in_force_at: None })
}
