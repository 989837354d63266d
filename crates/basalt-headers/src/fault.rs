//! Why a Basalt block is refused.

/// The rule that a block breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// It is no child of the tip.
    #[error("does not follow the block before it, as happens if Basalt reorganizes while it is read")]
    OtherParent,
    /// Its hash is above its own target.
    #[error("lacks its proof of work; find out who answers at that URL")]
    MissesTarget,
    /// Its target is not the one that follows from the chain.
    #[error(
        "has another target for its proof of work than Bitcoin's rules give; find out who answers at that URL"
    )]
    WrongTarget,
    /// Its target is under the network's minimum.
    #[error("has a proof of work under the minimum of 2^{0} hashes; find out who answers at that URL")]
    TooLittleWork(u8),
    /// The network's block key has not signed it.
    #[error("is not signed by the block key that genesis names; find out who answers at that URL")]
    Unsigned,
    /// Its time is not after the median time past.
    #[error("is dated no later than the median of the blocks before it; find out who answers at that URL")]
    TooOld,
    /// It does not descend from the trusted header.
    #[error("is on a chain that genesis does not name")]
    OtherNetwork,
    /// It ends a branch that is longer than the one it would replace, and no heavier.
    #[error(
        "ends a branch with no more work than the one that this node has read; find out who answers at that URL"
    )]
    LighterBranch,
    /// Its time has not come. Alone among these, that may mend itself, so it never makes a block invalid.
    #[error("is dated over two hours ahead, so it must wait; check this machine's clock")]
    NotYet,
}
