//! Quantities as types, so that an amount, a weight, an epoch and a height cannot be mixed up.
//!
//! `+` and `Sum` saturate, so no input can make them panic, and a saturated total fails any comparison with
//! real funds. There is no `-`: the caller says what a shortfall means, with `checked_sub` or `saturating_sub`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($(#[$attribute:meta])* $name:ident($visibility:vis $inner:ty)) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        $(#[$attribute])*
        pub struct $name($visibility $inner);

        impl $name {
            /// The least value.
            pub const ZERO: Self = Self(0);
            /// The greatest value.
            pub const MAX: Self = Self(<$inner>::MAX);
        }
    };
}

macro_rules! additive {
    ($($name:ident),*) => {$(
        impl $name {
            /// The sum, unless it overflows.
            pub fn checked_add(self, other: Self) -> Option<Self> {
                self.0.checked_add(other.0).map(Self)
            }

            /// The difference, unless it is negative.
            pub fn checked_sub(self, other: Self) -> Option<Self> {
                self.0.checked_sub(other.0).map(Self)
            }

            /// The sum, or the greatest value.
            pub const fn saturating_add(self, other: Self) -> Self {
                Self(self.0.saturating_add(other.0))
            }

            /// The difference, or zero.
            pub const fn saturating_sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }
        }

        impl std::ops::Add for $name {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                self.saturating_add(other)
            }
        }

        impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = self.saturating_add(other);
            }
        }

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.fold(Self::ZERO, Self::saturating_add)
            }
        }

        impl<'a> std::iter::Sum<&'a Self> for $name {
            fn sum<I: Iterator<Item = &'a Self>>(terms: I) -> Self {
                terms.copied().sum()
            }
        }
    )*};
}

unit! {
    /// The number of a committee, and of the vault address that goes with it.
    #[derive(Display)]
    #[display("epoch {_0}")]
    Epoch(pub u32)
}

unit! {
    /// A member's voting weight: the number of Larkspur blocks that its key produced in the election.
    #[derive(Display)]
    #[display("weight {_0}")]
    Weight(pub u32)
}

unit! {
    /// The height of a Basalt block.
    #[derive(Display)]
    #[display("Basalt height {_0}")]
    BasaltHeight(pub u32)
}

unit! {
    /// An amount, in satoshis.
    #[derive(Display)]
    #[display("{_0} sat")]
    Sats(pub u64)
}

unit! {
    /// A virtual size: four witness bytes count as one.
    #[derive(Display)]
    #[display("{_0} vB")]
    VBytes(pub u64)
}

unit! {
    /// A price for block space. It is kept, and encoded, in satoshis per 1,000 vB.
    FeeRate(u64)
}

additive!(Weight, Sats, VBytes, FeeRate);

impl Epoch {
    /// The epoch after this one.
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl BasaltHeight {
    /// The height `blocks` later.
    pub const fn plus(self, blocks: u32) -> Self {
        Self(self.0.saturating_add(blocks))
    }
}

impl Sats {
    /// The product, or the greatest value.
    pub const fn saturating_mul(self, factor: u64) -> Self {
        Self(self.0.saturating_mul(factor))
    }

    /// The same amount, as transactions hold it.
    pub const fn to_amount(self) -> bitcoin::Amount {
        bitcoin::Amount::from_sat(self.0)
    }
}

impl From<bitcoin::Amount> for Sats {
    fn from(amount: bitcoin::Amount) -> Self {
        Self(amount.to_sat())
    }
}

impl From<Sats> for bitcoin::Amount {
    fn from(sats: Sats) -> Self {
        sats.to_amount()
    }
}

impl From<bitcoin::Weight> for VBytes {
    /// Rounds up, as Basalt does.
    fn from(weight: bitcoin::Weight) -> Self {
        Self(weight.to_wu().div_ceil(4))
    }
}

impl FeeRate {
    /// A rate in satoshis per 1,000 vB.
    pub const fn from_sat_per_kvb(sats: u64) -> Self {
        Self(sats)
    }

    /// A rate in whole satoshis per vB.
    pub const fn from_sat_per_vb(sats: u64) -> Self {
        Self(sats.saturating_mul(1000))
    }

    /// The rate that `fee` pays for `size`, rounded down. An empty size counts as 1 vB.
    pub fn of(fee: Sats, size: VBytes) -> Self {
        Self(saturate(u128::from(fee.0) * 1000 / u128::from(size.0.max(1))))
    }

    /// The rate in satoshis per 1,000 vB.
    pub const fn sat_per_kvb(self) -> u64 {
        self.0
    }

    /// This rate times a fraction, rounded down.
    pub fn scaled(self, numerator: u64, denominator: u64) -> Self {
        Self(saturate(u128::from(self.0) * u128::from(numerator) / u128::from(denominator.max(1))))
    }

    /// The least fee that pays this rate for `size`.
    pub fn fee_for(self, size: VBytes) -> Sats {
        Sats(saturate((u128::from(self.0) * u128::from(size.0)).div_ceil(1000)))
    }
}

impl fmt::Display for FeeRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimal = format!("{}.{:03}", self.0 / 1000, self.0 % 1000);
        write!(f, "{} sat/vB", decimal.trim_end_matches('0').trim_end_matches('.'))
    }
}

fn saturate(wide: u128) -> u64 {
    u64::try_from(wide).unwrap_or(u64::MAX)
}
