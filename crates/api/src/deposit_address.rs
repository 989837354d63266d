//! Where to send a deposit: to the account's own address, or to the vault with a memo.

use std::ops::RangeInclusive;

use bitcoin::{Script, ScriptBuf, TapNodeHash};
use primitives::{Epoch, Key, Sats};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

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
    /// Whether a sealed watch covers it, so that every node looks for them. If this node loses its disk before that, announce each payment.
    #[schema(required = false)]
    pub copied: bool,
    /// The Taproot internal key, both of this address and of the set's own.
    pub internal_key: Key,
    /// The root of the set's own script tree. With the key, it lets you check the address and reclaim a payment.
    #[schema(value_type = String)]
    pub merkle_root: TapNodeHash,
}

/// The deposit to make a memo for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DepositMemoQuery {
    /// What the output to the vault will hold, in satoshis.
    #[param(value_type = u64)]
    pub amount: Sats,
}

/// How to pay the vault directly: one Basalt transaction that pays `amount` to `script` in one output, and 0 sat to `memo`, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositMemo {
    /// The account that is credited.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The epoch at whose address the baton is buried. Ask again before every deposit.
    pub epoch: Epoch,
    /// The address to pay.
    pub address: String,
    /// The same, as an output script.
    pub script: ScriptBuf,
    /// What the memo names. Pay exactly this: without `any_amount`, or beside another account's memo, a smaller payment is lost whole, and so is the excess of a larger one.
    pub amount: Sats,
    /// Whether a payment with this memo alone is credited whatever it pays. Version 2 of the rules brings that, once the payout that posts it is buried.
    #[serde(default)]
    pub any_amount: bool,
    /// The whole script of the `OP_RETURN` output that names the account and the amount. Without that output, the payment is lost.
    /// Use it only where a wallet asks for a raw script.
    pub memo: ScriptBuf,
    /// The data in that script, in hex. Use it where a wallet asks for `OP_RETURN` data and adds the opcodes itself, as Bitcoin
    /// Core's `data` output does.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub memo_data: Vec<u8>,
    /// What is taken from the deposit.
    pub fee: Sats,
    /// How deep on Basalt it must be before it is credited.
    pub confirmations: u32,
}

impl DepositMemo {
    /// What the `OP_RETURN` script `memo` pushes.
    pub fn data_in(memo: &Script) -> Vec<u8> {
        let pushed = memo.instructions().flatten().find_map(|it| Some(it.push_bytes()?.as_bytes().to_vec()));
        pushed.unwrap_or_default()
    }
}
