//! Which snapshots a block may commit to.
//!
//! Funds are lost if one passes with the signatures of one layer alone. New signers would start from its balances, and pay from them.

use primitives::{BlockId, GenesisHash};
use vault::{Seat, SignerSet, Tier};

use crate::state::State;
use crate::types::{Header, SignedSnapshot};

/// A block may commit to the snapshot of so many of the newest elections. The second leaves time in a network with short epochs.
pub(crate) const OPEN_ELECTIONS: usize = 2;

/// Whether a block on `state` may commit to a snapshot at `block`.
pub(crate) fn is_open(state: &State, block: BlockId) -> bool {
    state.turnouts.iter().rev().take(OPEN_ELECTIONS).any(|turnout| turnout.closing == block)
}

/// The set that signs the snapshot at the block of `closing`. It holds the baton there, so it could do no more harm by lying than it can anyway.
pub(crate) fn signers<'a>(state: &'a State, closing: &Header) -> Option<&'a SignerSet> {
    state.set_of(closing.holder).filter(|_| is_open(state, closing.id()))
}

/// Whether these distinct `seats` reach the normal threshold of both layers.
pub(crate) fn is_quorum(set: &SignerSet, seats: impl Iterator<Item = Seat> + Clone) -> bool {
    seats.clone().filter(|seat| matches!(seat, Seat::Device(_))).count() >= set.devices_needed(Tier::Normal)
        && set.weight_of(seats) >= set.weight_needed(Tier::Normal)
}

/// Whether a block on `state` may carry `snapshot`. `closing` is the header of the block that this names.
pub(crate) fn is_signed(
    network: GenesisHash,
    state: &State,
    closing: &Header,
    snapshot: &SignedSnapshot,
) -> bool {
    let SignedSnapshot { commitment, signatures } = snapshot;
    let Some(set) = signers(state, closing) else { return false };
    let digest = commitment.digest(network);
    commitment.basalt_height == closing.basalt_height
        && signatures.is_sorted_by(|a, b| a.0 < b.0)
        && is_quorum(set, signatures.iter().map(|&(seat, _)| seat))
        && signatures.iter().all(|(seat, it)| set.key_at(*seat).is_some_and(|key| key.verify(&digest, it)))
}
