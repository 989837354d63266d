//! Monotonic reads: a client records the heights that its answers have reached, so that no node gives it an older
//! answer.
//!
//! A node cannot know what another has just said: a seal takes time to reach it, and one that is cut off needs some
//! seconds to notice. The client can, so it carries that knowledge from call to call.

use std::fmt;
use std::str::FromStr;

use primitives::{BasaltHeight, Height};

/// The header in which every answer carries a [`Seen`], and in which a call may send one back.
pub const SEEN_HEADER: &str = "larkspur-seen";

/// A height on each chain, written `SEALED-BASALT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// The height of the sealed block.
    pub sealed: Height,
    /// The height of Basalt's best chain.
    pub basalt: BasaltHeight,
}

impl Seen {
    /// The further of the two, on each chain.
    pub fn and(self, other: Self) -> Self {
        Self { sealed: self.sealed.max(other.sealed), basalt: self.basalt.max(other.basalt) }
    }

    /// Whether it is at least as far as `other` on both chains.
    pub fn covers(self, other: Self) -> bool {
        self.and(other) == self
    }
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.sealed.0, self.basalt.0)
    }
}

impl FromStr for Seen {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(sealed, basalt): (&str, &str)| {
            Some(Self { sealed: Height(sealed.parse().ok()?), basalt: BasaltHeight(basalt.parse().ok()?) })
        };
        text.split_once('-').and_then(parse).ok_or("Larkspur-Seen is two heights, such as 5760-290")
    }
}
