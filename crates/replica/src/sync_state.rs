//! The one answer to "is this node in sync?". `sync/tracker.rs` decides it.

/// Whether a node is in sync. Only one that is [`Ready`](Self::Ready) attests, votes, signs or answers clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncState {
    /// Enough peers have lately confirmed its chain, none is provably ahead, and it has reached Basalt's tip.
    Ready,
    /// It is not ready, and has no credible sign that a peer is ahead. It may have just started, or still be reading
    /// Basalt. Its status can confirm other nodes' chains, so that a network in which every node has restarted can start.
    CatchingUp,
    /// A peer claims to be ahead, and no download has disproved that yet. Its status confirms nobody's chain.
    Behind,
    /// It hears too few peers, or too few devices, to tell.
    CutOff,
    /// It saw something that must never happen, and waits for its operator.
    Halted,
}

impl SyncState {
    /// Whether the node is on its way to being ready, whether or not a peer is ahead.
    pub fn is_catching_up(self) -> bool {
        matches!(self, Self::CatchingUp | Self::Behind)
    }
}
