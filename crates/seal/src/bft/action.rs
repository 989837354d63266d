//! What the voter asks of the node.

use chain::Seal;

use crate::message::Message;

/// What the node must do for the voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to every other device, **after syncing the store**. A device that sends a vote before it is
    /// durable may contradict it after a crash, which is equivocation.
    Broadcast(Message),
    /// Add this seal to the chain, pass it on, and call [`Voter::step`](crate::Voter::step) again.
    Decided(Seal),
}
