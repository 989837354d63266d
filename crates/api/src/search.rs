//! An account's history, and finding payments by what a client knows of them.

use bitcoin::{OutPoint, Txid};
use chain::Reference;
use primitives::{Bech32Key, Height, Millis, Sats};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{Appointment, RequestStatus};

/// What to search for. Give exactly one of `reference`, `recipient` and `txid`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// Finds the requests that were signed with this reference.
    #[param(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// Narrows `reference` to the requests of one account, since anyone can use any reference.
    #[param(value_type = Option<String>)]
    pub account: Option<Bech32Key>,
    /// Finds the withdrawals to this Basalt address.
    pub recipient: Option<String>,
    /// Finds the withdrawals that this Basalt transaction pays, or the deposits that it made.
    #[param(value_type = Option<String>)]
    pub txid: Option<Txid>,
}

/// Where an account's history is to begin.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EntriesQuery {
    /// Leaves out the entries of higher blocks.
    #[param(value_type = Option<u64>)]
    pub last_height: Option<Height>,
}

/// A deposit or a request, in an account's history or in the results of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// What happened.
    pub kind: EntryKind,
    /// The Larkspur block that records it.
    pub height: Height,
    /// That block's time.
    pub time_ms: Millis,
    /// The account that was credited with the deposit, or whose request it is.
    #[schema(value_type = String)]
    pub account: Bech32Key,
    /// The key that signed the request, which is the account's own or a spender's. A search by `txid` leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signer: Option<Bech32Key>,
    /// Whom the request appoints or revokes, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub appointment: Option<Appointment>,
    /// The account that received it, if it is a transfer or an opening balance.
    #[schema(value_type = Option<String>)]
    pub to: Option<Bech32Key>,
    /// What the recipient got. Fees are not included.
    pub amount: Sats,
    /// What the account that signed the request paid on top. A deposit's fee was taken before its `amount`, so it has 0.
    pub fee: Sats,
    /// The part of a deposit's `amount` that repaid an advance, and so did not add to the balance.
    pub repaid: Sats,
    /// In an account's history, what that account held after this entry.
    pub balance: Option<Sats>,
    /// The reference that the request was signed with, if any.
    pub reference: Option<String>,
    /// The output that paid the vault, if it is a deposit. For a payment to a deposit address, that is its forward's.
    #[schema(value_type = Option<String>)]
    pub deposit: Option<OutPoint>,
    /// The depositor's own output, if the credit names it. Several credits can then have the same `deposit`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub payment: Option<OutPoint>,
    /// Where it is now, if it is a request.
    pub request: Option<RequestStatus>,
}

/// What an entry records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// The balance that genesis gave the account.
    Opening,
    /// A credit for a payment to the vault.
    Deposit,
    /// A payment to another Larkspur account.
    Transfer,
    /// A payment on Basalt.
    Withdraw,
    /// A key's candidacy for the committee.
    Advertise,
    /// A cancellation.
    Cancel,
    /// A request that repeated a reference, and so only used up its nonce.
    Duplicate,
    /// A vote to lower the usual rate of elections.
    Vote,
    /// An approval of a change of device, or of an amendment.
    Approve,
    /// A device's stamp, which it makes after each start.
    Stamp,
    /// The purchase of a watch.
    Watch,
    /// The appointment of a spender, or a change of its limit.
    Appoint,
    /// The revocation of a spender.
    Revoke,
}
