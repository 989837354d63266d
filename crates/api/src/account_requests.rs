//! All of one account's requests, whether they wait, are recorded or are saved.

use chain::Reference;
use primitives::{Bech32Key, Height, RequestId, Sats};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{EntryKind, RequestStatus};

/// Which of an account's requests to list.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RequestsQuery {
    /// Ends the list before the saved ones, so that it needs no index.
    pub unsaved: Option<bool>,
}

/// A request that an account has signed, and where it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountRequest {
    /// Its id.
    pub id: RequestId,
    /// What it asks for.
    pub kind: EntryKind,
    /// The reference that it was signed with, if any.
    pub reference: Option<String>,
    /// The spender that signed it, unless the account's own key did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub spender: Option<Bech32Key>,
    /// Its nonce, if it has one.
    pub nonce: Option<u64>,
    /// The highest block that may record it, if it is named.
    pub last_height: Option<Height>,
    /// The address of a withdrawal, the account of a transfer, or the spender that it appoints or revokes.
    pub to: Option<String>,
    /// What the recipient gets.
    pub amount: Sats,
    /// The most that it may be charged, if it is a withdrawal.
    pub max_fee: Option<Sats>,
    /// Where it is.
    pub status: RequestStatus,
    /// Advice for people, if it is held up.
    pub what_to_do: Option<String>,
}

/// Several references to ask about at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct References {
    /// At most 1,000.
    #[schema(value_type = Vec<String>)]
    pub references: Vec<Reference>,
}
