//! What is sent to devices. Every message is signed, so it does not matter who delivers it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Attestation;
use signer::{Lock, Proposal, Vote};

/// No valid [`Message`] is longer, even with the largest federation and two full committees.
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024;

/// From a member or a device, to every device.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A member has this block at depth 12.
    Attestation(Attestation),
    /// A round's leader asks for votes.
    Proposal(Arc<Proposal>),
    /// A device votes.
    Vote(Vote),
    /// Some device may be locked on this candidate, so the next leader should propose it again.
    Lock(Arc<Lock>),
}
