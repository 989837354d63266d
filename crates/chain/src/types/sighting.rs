//! Sightings, which say whose a payment to a deposit address is. Basalt alone shows that only once it is forwarded or reclaimed.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Digest, Epoch, Key, Sats, codec};
use serde::{Deserialize, Serialize};
use vault::AddressTerms;

/// A producer's word on what one Basalt block did to one payment.
///
/// It may be false. Consensus checks only its form, so that no reorg of Basalt can invalidate a block, and each node judges it alone.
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
pub struct Sighting {
    /// The Basalt block.
    pub height: BasaltHeight,
    /// What that block did.
    pub event: Sighted,
    /// The payment.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    /// What it holds.
    pub amount: Sats,
    /// The signer set of its address.
    pub epoch: Epoch,
    /// The account of its address.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The fee limit that its address states.
    pub max_fee: Sats,
    /// The customer number of its address.
    pub customer: Option<u32>,
}

/// What a Basalt block did to a payment.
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
#[serde(rename_all = "snake_case")]
pub enum Sighted {
    /// It made the payment.
    Paid,
    /// It spent the payment. Honest producers record only a theft, since every node finds forwards and reclaims by itself.
    Spent,
}

impl Sighting {
    /// The terms of the payment's address.
    pub fn terms(&self) -> AddressTerms {
        AddressTerms { account: self.account, max_fee: self.max_fee, customer: self.customer }
    }

    /// Names it by all that it says. If the output alone named it, a false sighting could keep the true one out.
    pub fn digest(&self) -> Digest {
        Digest::of("sighting", self)
    }
}
