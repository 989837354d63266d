//! A payment to an account's deposit address.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Key, Sats, codec};
use vault::{DepositAddress, Vault};

/// Together with the epoch of its set, this is all that it takes to forward the payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Deposit {
    /// Where it is on Basalt.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    /// What was paid.
    pub amount: Sats,
    /// Whose it is.
    pub account: Key,
    /// The most that it may be charged, as its address says.
    pub max_fee: Sats,
}

impl Deposit {
    /// Its address, if `vault` is its set's.
    pub fn address(&self, vault: &Vault) -> DepositAddress {
        vault.deposit_address(self.account, self.max_fee)
    }

    /// The most that it can be charged and still be credited something.
    pub fn affordable_fee(&self) -> Sats {
        self.max_fee.min(self.amount.saturating_sub(Sats(1)))
    }
}
