//! A range of customer numbers or of epochs, on the command line and in the wallet's files.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use primitives::text;
use serde::{Deserialize, Serialize};

/// The most addresses that one command derives. They take about a quarter of an hour of one core.
pub(super) const MAX_ADDRESSES: u64 = 20_000_000;

/// Both ends belong to it. It is written `FIRST-LAST`, or as one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Span {
    pub(super) first: u32,
    pub(super) last: u32,
}

impl Span {
    pub(super) fn one(number: u32) -> Self {
        Self { first: number, last: number }
    }

    pub(super) fn numbers(self) -> RangeInclusive<u32> {
        self.first..=self.last
    }

    pub(super) fn count(self) -> u64 {
        (u64::from(self.last) + 1).saturating_sub(self.first.into())
    }
}

impl FromStr for Span {
    type Err = &'static str;

    fn from_str(typed: &str) -> Result<Self, Self::Err> {
        let (first, last) = typed.split_once(['-', '–']).unwrap_or((typed, typed));
        match [first, last].map(|it| text::trim(it).parse()) {
            [Ok(first), Ok(last)] if first <= last => Ok(Self { first, last }),
            [Ok(_), Ok(_)] => Err("the lower number comes first"),
            _ => Err("give a range such as 1-5000, or one number, in plain digits and up to 4294967295"),
        }
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_includes_both_ends_and_a_list_is_not_taken_for_a_number() {
        let count = |typed: &str| typed.parse().map(Span::count).ok();
        assert_eq!(["7", "1-5000", " 1 – 3\r", "0-4294967295"].map(count), [1, 5_000, 3, 1 << 32].map(Some));
        assert_eq!(["", "5-1", "1,200", "1-2-3", "-4", "1-4294967296"].map(count), [None; 6]);
    }
}
