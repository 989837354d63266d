//! Watches, which tell every node to look for payments to some deposit addresses.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, Key, Sats};
use serde::{Deserialize, Serialize};
use vault::AddressTerms;

/// How many epochs beyond the last closed election a watch can be bought for.
pub const MAX_EPOCHS_AHEAD: u32 = 7;

/// The first addresses that are bought for an epoch cost one satoshi each.
const CHEAP_ADDRESSES: u64 = 1 << 20;
/// After those, the price doubles with this many more.
const ADDRESSES_PER_DOUBLING: u64 = 1 << 18;

/// Some of one account's deposit addresses at one signer set.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    /// The signer set.
    pub epoch: Epoch,
    /// Whose addresses they are.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The fee limit that they state.
    pub max_fee: Sats,
    /// Their customer numbers. With none, it is the account's plain address.
    pub customers: Option<Customers>,
}

/// A range of customer numbers.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Customers {
    /// The lowest.
    pub first: u32,
    /// The highest.
    pub last: u32,
}

impl From<RangeInclusive<u32>> for Customers {
    fn from(numbers: RangeInclusive<u32>) -> Self {
        Self { first: *numbers.start(), last: *numbers.end() }
    }
}

impl Watch {
    /// The watch of one address.
    pub fn of(epoch: Epoch, AddressTerms { account, max_fee, customer }: AddressTerms) -> Self {
        Self { epoch, account, max_fee, customers: customer.map(|it| (it..=it).into()) }
    }

    /// How many addresses it names.
    pub fn addresses(&self) -> u64 {
        self.customers.map_or(1, |it| (u64::from(it.last) + 1).saturating_sub(it.first.into()))
    }

    /// The terms of each, by rising customer number.
    pub fn terms(self) -> impl Iterator<Item = AddressTerms> {
        let Self { account, max_fee, customers, .. } = self;
        let numbered = customers.into_iter().flat_map(|it| it.first..=it.last).map(Some);
        let all = numbered.chain(customers.is_none().then_some(None));
        all.map(move |customer| AddressTerms { account, max_fee, customer })
    }

    /// Its first addresses, at least one and at most `count`, and the others if there are any.
    pub fn split(self, count: u32) -> (Self, Option<Self>) {
        let part = |numbers: RangeInclusive<u32>| Self { customers: Some(numbers.into()), ..self };
        match self.customers.map(|it| (it.first, it.first.saturating_add(count.saturating_sub(1)), it.last)) {
            Some((first, end, last)) if end < last => (part(first..=end), Some(part(end + 1..=last))),
            _ => (self, None),
        }
    }
}

/// What `addresses` more cost for an epoch for which `bought` have been bought.
///
/// Every node derives and stores each address. A fixed cap would let whoever reached it first shut the others out.
pub fn price_of_addresses(bought: u64, addresses: u64) -> Sats {
    let (mut next, end, mut total) = (bought, bought.saturating_add(addresses), 0_u64);
    while next < end && total < u64::MAX {
        let doublings = next.checked_sub(CHEAP_ADDRESSES).map_or(0, |over| over / ADDRESSES_PER_DOUBLING + 1);
        let step_end =
            CHEAP_ADDRESSES.saturating_add(doublings.saturating_mul(ADDRESSES_PER_DOUBLING)).min(end);
        let each = 2_u64.saturating_pow(doublings.try_into().unwrap_or(u32::MAX));
        (next, total) = (step_end, total.saturating_add(each.saturating_mul(step_end - next)));
    }
    Sats(total)
}
