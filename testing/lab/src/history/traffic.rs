//! What the users of a history do. Each withdrawal and deposit follows from its number, so any thread can make it.

use std::ops::Range;

use bitcoin::hex::DisplayHex;
use chain::{Action, Request};
use primitives::{Digest, GenesisHash, Height, Key, Sats, SecretKey};
use rayon::prelude::*;

use super::Size;
use crate::scenario::AccountId;

/// A little more than the withdrawals that come with each deposit, so that no account runs dry.
pub(crate) const DEPOSIT: Sats = Sats(2_800_000);
/// Withdrawals are spread evenly from half of this to one and a half times it. A busy day has twice as many for each deposit, and halves it.
const MEAN_WITHDRAWAL: u64 = 1_000_000;

/// The accounts, which take turns.
pub(crate) struct Users {
    size: Size,
    secrets: Vec<SecretKey>,
}

impl Users {
    pub(crate) fn new(size: Size) -> Self {
        let secrets =
            (0..size.accounts).into_par_iter().map(|number| Size::KEYRING.account(AccountId(number)));
        Self { size, secrets: secrets.collect() }
    }

    pub(super) fn keys(&self) -> impl ExactSizeIterator<Item = Key> {
        self.secrets.iter().map(SecretKey::key)
    }

    /// The numbers of the withdrawals in a block. Five and a quarter in each are 5.5 million in a year.
    pub(crate) fn withdrawals_at(&self, height: Height) -> Range<u64> {
        let up_to = |height: Height| height.0 * if self.size.busy { 139 } else { 21 } / 4;
        up_to(height.minus(1))..up_to(height)
    }

    pub(crate) fn withdrawal(&self, network: GenesisHash, number: u64) -> Request {
        let amount = MEAN_WITHDRAWAL / 2 + number * 7_919 % MEAN_WITHDRAWAL;
        let (secret, script) = (self.whose(number), chain::testing::recipient(number as usize));
        if !self.size.busy {
            return Request::withdraw(network, secret, number / self.size.accounts, script, Sats(amount));
        }
        // As long as a UUID.
        let reference = Digest::of("history-reference", &number).0[..18].to_lower_hex_string();
        let action = Action::Withdraw { script, amount: Sats(amount / 2), max_fee: Sats::MAX };
        Request::named(network, secret, reference.parse().expect("hex is printable"), action, Height::MAX)
    }

    /// The withdrawal whose reference opens one of an aged history's runs.
    pub(super) fn aged_withdrawal(&self, network: GenesisHash, run: u64) -> Request {
        let reference = format!("aged-{run}").parse().expect("it is printable");
        let action = Action::Withdraw {
            script: chain::testing::recipient(0),
            amount: Sats(MEAN_WITHDRAWAL),
            max_fee: Sats::MAX,
        };
        Request::named(network, self.whose(run), reference, action, Height::MAX)
    }

    /// The deposits in one Basalt block. With 144 blocks a day, 38 in each are two million in a year.
    pub(super) fn deposits(&self, basalt_height: u32) -> Vec<(Key, Sats)> {
        let count = if self.size.busy { 139 } else { 38 };
        let first = u64::from(basalt_height) * count;
        (first..first + count).map(|number| (self.whose(number).key(), DEPOSIT)).collect()
    }

    pub(crate) fn whose(&self, number: u64) -> &SecretKey {
        &self.secrets[number as usize % self.secrets.len()]
    }
}
