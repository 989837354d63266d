//! What the users of a history do. Each withdrawal and deposit follows from its number, so any thread can make it.

use std::ops::Range;

use chain::Request;
use primitives::{GenesisHash, Height, Key, Sats, SecretKey};
use rayon::prelude::*;

use super::Size;
use crate::scenario::AccountId;

/// With 144 Basalt blocks a day, that is two million in a year.
const DEPOSITS_PER_BASALT_BLOCK: u64 = 38;
/// A little more than the withdrawals that come with each deposit, so that no account runs dry.
pub(crate) const DEPOSIT: Sats = Sats(2_800_000);
/// Withdrawals are spread evenly from half of this to one and a half times it.
const MEAN_WITHDRAWAL: u64 = 1_000_000;

/// The accounts, which take turns.
pub(crate) struct Users(Vec<SecretKey>);

impl Users {
    pub(crate) fn new(size: Size) -> Self {
        Self(
            (0..size.accounts)
                .into_par_iter()
                .map(|number| Size::KEYRING.account(AccountId(number)))
                .collect(),
        )
    }

    pub(super) fn keys(&self) -> impl ExactSizeIterator<Item = Key> {
        self.0.iter().map(SecretKey::key)
    }

    pub(crate) fn withdrawal(&self, network: GenesisHash, number: u64) -> Request {
        let amount = Sats(MEAN_WITHDRAWAL / 2 + number * 7_919 % MEAN_WITHDRAWAL);
        let (nonce, recipient) = (number / self.0.len() as u64, chain::testing::recipient(number as usize));
        Request::withdraw(network, self.whose(number), nonce, recipient, amount)
    }

    /// The deposits in one Basalt block. They share an output and a memo.
    pub(super) fn deposits(&self, basalt_height: u32) -> Vec<(Key, Sats)> {
        let first = u64::from(basalt_height) * DEPOSITS_PER_BASALT_BLOCK;
        (first..first + DEPOSITS_PER_BASALT_BLOCK).map(|number| (self.whose(number).key(), DEPOSIT)).collect()
    }

    pub(crate) fn whose(&self, number: u64) -> &SecretKey {
        &self.0[number as usize % self.0.len()]
    }
}

/// The numbers of the withdrawals in a block. Five and a quarter in each are 5.5 million in a year.
pub(crate) fn withdrawals_at(height: Height) -> Range<u64> {
    let up_to = |height: Height| height.0 * 21 / 4;
    up_to(height.minus(1))..up_to(height)
}
