//! Every state that a device can be in after a start. [`crate::recovery`] and [`crate::vouched`] have the transitions, and
//! [`crate::permit`] what each state allows.
//!
//! ```text
//!                     five witnesses
//! Unused, Cold ───────────────────────────▶ Informed ───────────────────────────────────────────────┐
//!   │                                          │      eight witnesses, or a payout on its stamp     │
//!   │   the members vouch for B,               ▼                                                    ▼
//!   ├───or its operator names B ──────────▶ Vouched ────────────────────▶ Passed ────────────────▶ Warm
//!   │                                                 a seal above B, or         its old words      ▲
//!   │                                                 B's recovery seal          expire             │
//!   └───the network's first start, or its operator's word ──────────────────────────────────────────┘
//! ```
//!
//! A device that is vouched for goes on asking its witnesses, and takes the way that ends first. Its floor and its marks are not part of
//! this state. Like its lock, they are promises in its record, which bind it in every state.

use primitives::BlockId;

/// How far a device can trust its record. Only [`Warm`](Self::Warm) is in the anchor, so a restart forgets all the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its key still has its founding mark, and so must sign nothing at all.
    Unused,
    /// The record may lack anything. The device has cast no vote and signed no payout since it started.
    Cold,
    /// It holds the seals and locks of five witnesses, and so every seal that was decided before it started, or a lock on it. It may
    /// still lack a pledge, a mark, or the lock of a round that is open.
    Informed,
    /// It may sign payouts for sealed blocks, and take a floor that extends the bound.
    Vouched {
        /// What the members or its operator have said.
        bound: Bound,
        /// Whether it is [`Informed`](Self::Informed) too.
        is_informed: bool,
    },
    /// It holds a seal that leaves nothing open at or below that bound. It votes, and is warm once its old words have expired.
    Passed,
    /// The record holds every pledge that could still be called in, and marks as high as any that the device has stated. If it has a
    /// frontier, it holds the device's lock and its votes beyond that. The anchor gets each change before a signature leaves.
    Warm {
        /// Only a device without a frontier has a use for one.
        bound: Option<Bound>,
    },
}

/// Every block that could have been final at the start is `block` or an ancestor, or has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bound {
    /// The device holds it.
    pub(crate) block: BlockId,
    /// Whether the operator has named it, so that no word of the members replaces it.
    pub(crate) is_named: bool,
}

/// What a signer knows of the time before its start. Nothing that it signs afterwards changes that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Past {
    /// Its key may have signed anything.
    Unknown,
    /// Its key had a founding mark.
    Blank,
    /// It had one, and a vote of its own has shown that to be [false](crate::founding).
    Disproved,
}

impl Stage {
    pub(crate) fn is_warm(self) -> bool {
        matches!(self, Self::Warm { .. })
    }

    pub(crate) fn is_informed(self) -> bool {
        matches!(self, Self::Informed | Self::Vouched { is_informed: true, .. })
    }

    pub(crate) fn bound(self) -> Option<Bound> {
        match self {
            Self::Vouched { bound, .. } => Some(bound),
            Self::Warm { bound } => bound,
            Self::Unused | Self::Cold | Self::Informed | Self::Passed => None,
        }
    }

    /// The state once five witnesses have answered.
    pub(crate) fn informed(self) -> Self {
        match self {
            Self::Unused | Self::Cold | Self::Informed => Self::Informed,
            Self::Vouched { bound, .. } => Self::Vouched { bound, is_informed: true },
            Self::Passed | Self::Warm { .. } => self,
        }
    }

    /// The state once the members or the operator have given it `bound`.
    pub(crate) fn vouched(self, bound: Bound) -> Self {
        match self {
            Self::Warm { .. } => Self::Warm { bound: Some(bound) },
            _ => Self::Vouched { bound, is_informed: self.is_informed() },
        }
    }

    /// The state without all that they have told it.
    pub(crate) fn unvouched(self) -> Self {
        match self {
            Self::Vouched { is_informed: true, .. } => Self::Informed,
            Self::Vouched { is_informed: false, .. } | Self::Passed => Self::Cold,
            Self::Warm { .. } => Self::Warm { bound: None },
            Self::Unused | Self::Cold | Self::Informed => self,
        }
    }
}
