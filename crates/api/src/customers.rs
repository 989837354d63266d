//! The deposit addresses of many customers of one account at once, and the price of having them watched.

use bitcoin::{ScriptBuf, TapNodeHash};
use primitives::{Epoch, Key, Sats};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Which customers' addresses are meant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AddressBatchQuery {
    /// The lowest customer number.
    pub first: u32,
    /// The highest.
    pub last: u32,
    /// List only so many of them. The default is 1,000, which is also the most.
    pub limit: Option<usize>,
    /// A signer set that still forwards. The default is the one that holds the baton.
    #[param(value_type = Option<u32>)]
    pub epoch: Option<Epoch>,
    /// The fee limit that the addresses state, in satoshis. The default is 32,768.
    #[param(value_type = Option<u64>)]
    pub max_fee: Option<Sats>,
}

/// The addresses of consecutive customers, and what they have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressBatch {
    /// The account that is credited.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The signer set that forwards payments from them.
    pub epoch: Epoch,
    /// The fee limit that they state.
    pub max_fee: Sats,
    /// For about this long, at least, payments are forwarded. A later one may have to be reclaimed. It is 0 once seals have stopped for an hour.
    pub good_for_seconds: u64,
    /// Whether sealed watches cover every number from `first` to `last`, and this node has derived those addresses. Give them out only then.
    pub watched: bool,
    /// The Taproot internal key, both of these addresses and of the set's own.
    pub internal_key: Key,
    /// The root of the set's own script tree. With the key, it lets you derive any customer's address yourself.
    #[schema(value_type = String)]
    pub merkle_root: TapNodeHash,
    /// By rising customer number.
    pub addresses: Vec<CustomerAddress>,
    /// The `first` of the next batch, or null if this one reaches `last`.
    pub next: Option<u32>,
}

/// Where one customer pays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CustomerAddress {
    /// The account's own number for that customer.
    pub customer: u32,
    /// The address to pay.
    pub address: String,
    /// The same, as an output script.
    pub script: ScriptBuf,
}

impl CustomerAddress {
    /// Derives the address that `customer` of `account` has at the signer set of `addresses`.
    pub fn derive(addresses: &vault::DepositAddresses, account: Key, max_fee: Sats, customer: u32) -> Self {
        let script = addresses.script_of(vault::AddressTerms::numbered(account, max_fee, customer));
        Self {
            customer,
            address: crate::address_of(&script).expect("a Taproot script has an address"),
            script,
        }
    }
}

/// The watch whose price is asked for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WatchPriceQuery {
    /// How many addresses it names.
    pub addresses: u64,
    /// Their signer set, which may be up to seven elections ahead. The default is the one that holds the baton.
    #[param(value_type = Option<u32>)]
    pub epoch: Option<Epoch>,
}

/// What a watch costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchPrice {
    /// The signer set.
    pub epoch: Epoch,
    /// How many addresses it names.
    pub addresses: u64,
    /// The least `fee` for which the next block would record it. It can rise as others buy watches for the same epoch.
    pub fee: Sats,
}
