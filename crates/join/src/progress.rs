//! What a node shows of its join.

use std::fmt;

use primitives::{BasaltHeight, Height};

/// How far a join has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It is looking for the anchor.
    Anchoring {
        /// How far it has walked the baton.
        walked: BasaltHeight,
        /// How far it has checked Basalt's headers.
        headers: BasaltHeight,
    },
    /// It is fetching chunks.
    Fetching {
        /// The height of the snapshot's block.
        snapshot: Height,
        /// How much of it has been checked.
        bytes: u64,
        /// Its size.
        total: u64,
    },
    /// It is turning them into a store.
    Loading {
        /// The height of the snapshot's block.
        snapshot: Height,
    },
    /// It has started from the snapshot, and fetches the blocks below.
    Backfilling {
        /// It lacks those up to this height.
        missing: Height,
    },
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Anchoring { walked, headers } => {
                write!(
                    f,
                    "joining: has checked Basalt's headers up to {}, and walked the baton to {}",
                    headers.0, walked.0
                )
            }
            Self::Fetching { snapshot, bytes, total } => {
                let [bytes, total] = [bytes, total].map(|it| it.div_ceil(1_000_000));
                write!(f, "joining: has {bytes} of {total} MB of the snapshot at block {}", snapshot.0)
            }
            Self::Loading { snapshot } => write!(f, "joining: loading the snapshot at block {}", snapshot.0),
            Self::Backfilling { missing } => {
                write!(f, "has joined by snapshot, and still lacks blocks 1 to {}", missing.0)
            }
        }
    }
}
