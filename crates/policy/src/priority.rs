//! The order in which work gets the processor.

/// What a job is for. Jobs should not queue behind those of another priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A withdrawal is waiting for it.
    Payout,
    /// It is part of a sweep or a forward.
    Sweep,
    /// It derives an address that a signer or a client needs.
    Address,
    /// It derives an address that nobody is waiting for, and should yield the processor to all other work.
    Idle,
}
