//! Where to send a deposit: to the account's own address, or to the vault with a memo.

use std::ops::RangeInclusive;

use bitcoin::{ScriptBuf, TapNodeHash};
use primitives::{Epoch, Key, Sats};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const LIMIT_EXPONENTS: RangeInclusive<u32> = 8..=27;

/// The fee limits that a node chooses from, in rising order. They are few, so that an account's addresses can be found again from its key.
pub fn usual_fee_limits() -> impl DoubleEndedIterator<Item = Sats> + Clone {
    LIMIT_EXPONENTS.map(|exponent| Sats(1 << exponent))
}

/// Which of an account's deposit addresses is meant. Most clients send `{}`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepositAddressQuery {
    /// A signer set that still forwards. The default is the one that holds the baton.
    pub epoch: Option<Epoch>,
    /// The most that a deposit may be charged, in satoshis. The default is a power of two that leaves room for the market fee rate to rise.
    /// If you choose anything but a power of two from 2^8 to 2^27, keep a record of it, because you need it to announce or reclaim a deposit.
    pub max_fee: Option<Sats>,
    /// The account's own number for whoever will pay. Each deposit to the address names it. Number 0 is for the account itself, and for
    /// any other the default of `max_fee` is always 32,768. Without a number, the address is a plain one.
    pub customer: Option<u32>,
}

/// An account's own address, which any wallet can pay, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositAddress {
    /// The account that is credited.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The signer set that forwards payments from it.
    pub epoch: Epoch,
    /// The address to pay.
    pub address: String,
    /// The same, as an output script.
    pub script: ScriptBuf,
    /// The same, as a BIP 21 link.
    pub uri: String,
    /// About what a deposit is charged now if it is forwarded alone. Deposits that are forwarded together pay less.
    pub fee: Sats,
    /// The most that a deposit can be charged. The address commits to it. If it has a `customer`, and the market fee rate asks for more, a
    /// deposit can be charged up to a thousandth of its amount or 0.01 BTC, whichever is less.
    pub max_fee: Sats,
    /// The customer number to which the address commits. A plain address has none.
    pub customer: Option<u32>,
    /// The least amount that can pay any fee up to `max_fee`. A smaller deposit may have to wait for a lower fee.
    pub minimum: Sats,
    /// For about this long, at least, payments are forwarded. A later one may have to be reclaimed. It is 0 once seals have stopped for an hour.
    pub good_for_seconds: u64,
    /// Whether this node looks for payments to it. If not, announce each one with `POST /deposits`.
    pub watched: bool,
    /// Whether a sealed watch covers it, so that every node looks for them. Only then is it safe to give out. Announce a payment that is made sooner.
    #[schema(required = false)]
    pub copied: bool,
    /// The Taproot internal key, both of this address and of the set's own.
    pub internal_key: Key,
    /// The root of the set's own script tree. With the key, it lets you check the address and reclaim a payment.
    #[schema(value_type = String)]
    pub merkle_root: TapNodeHash,
}
