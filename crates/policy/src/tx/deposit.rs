//! A payment to an account's deposit address.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Key, Sats, codec};
use vault::{AddressTerms, DepositAddress, Vault};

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
    /// The fee limit that its address states.
    pub max_fee: Sats,
    /// The customer number of its address, unless that is plain.
    pub customer: Option<u32>,
}

impl Deposit {
    /// A payment to the address with these terms.
    pub fn new(
        outpoint: OutPoint,
        amount: Sats,
        AddressTerms { account, max_fee, customer }: AddressTerms,
    ) -> Self {
        Self { outpoint, amount, account, max_fee, customer }
    }

    /// What its address commits to.
    pub fn terms(&self) -> AddressTerms {
        AddressTerms { account: self.account, max_fee: self.max_fee, customer: self.customer }
    }

    /// Its address, if `vault` is its set's.
    pub fn address(&self, vault: &Vault) -> DepositAddress {
        vault.deposit_addresses().of(self.terms())
    }

    /// The most that it can be charged and still be credited something.
    pub fn affordable_fee(&self) -> Sats {
        self.terms().fee_limit(self.amount).min(self.amount.saturating_sub(Sats(1)))
    }

    /// The same in a forward that pays more than the market asks, as one may to replace another.
    pub fn affordable_above_market(&self) -> Sats {
        self.affordable_fee().min(self.max_fee)
    }
}
