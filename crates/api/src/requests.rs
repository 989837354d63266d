//! Where a request is, and when a withdrawal will arrive.

use bitcoin::{ScriptBuf, Txid};
use chain::Reference;
use primitives::{BasaltHeight, Bech32Key, Height, Key, Millis, RequestId, Sats, Seq};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{Delay, Error};

/// How far a request has come. Only withdrawals go beyond `saved`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    EnumIter,
    EnumMessage,
)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// In the node's mempool, waiting for a block. Keep the signed request: a mempool is not durable.
    Submitted,
    /// In a block that a reorg may still undo. If one does, the request is recorded again, unless another takes its nonce
    /// or its reference, or its last height passes.
    Recorded,
    /// At depth 12 and sealed. From here on a withdrawal is paid exactly once.
    Saved,
    /// In a payout that Basalt has accepted. A longer payout may replace it, under another transaction id.
    Pending,
    /// In a payout that Basalt has mined.
    Paid,
}

/// The node has taken a request. Sending it again, here or elsewhere, changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// The id to follow it by.
    pub id: RequestId,
}

/// What became of one request of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The node has taken it.
    Submitted(Submitted),
    /// The node has refused it. Unless the error is `final`, the request may still be recorded.
    Refused(Error),
}

/// Several requests to look up at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lookup {
    /// At most 1,000.
    pub ids: Vec<RequestId>,
    /// Has a node that prunes give null in place of the error `pruned`. One of its deleted blocks may then record the request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub even_if_pruned: bool,
}

/// Names one of an account's requests. Give exactly one of `reference`, `id` and `like`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RequestQuery {
    /// Finds the account's request with this reference. If release 0.1.0 recorded several, it is the first payment among them.
    #[param(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// Finds the request with this id.
    #[param(value_type = Option<String>)]
    pub id: Option<RequestId>,
    /// Finds the account's newest request without a reference that would have this id under nonce 0. The id of a withdrawal
    /// of 2^64 - 1 sat stands for any amount to its recipient, and that of a watch with such a fee for any price.
    #[param(value_type = Option<String>)]
    pub like: Option<RequestId>,
    /// With `like`, passes over the requests with higher nonces.
    pub last_nonce: Option<u64>,
}

/// Where a request is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequestStatus {
    /// Its id.
    pub id: RequestId,
    /// How far it has come.
    pub state: State,
    /// Whether it is `pending` or `paid` without being saved, as only in an emergency. It can then go back to `recorded`.
    pub provisional: bool,
    /// The block that records it.
    pub height: Option<Height>,
    /// Its confirmation depth, which is 12 or more exactly when it is saved. It counts that block and those above it, but stays
    /// at 11 until the block is final. It is 0 while the request is only submitted.
    pub depth: u64,
    /// Why the next block will not record it, if it is only submitted and something stands in its way.
    pub waiting: Option<Waiting>,
    /// For a withdrawal, once it is recorded.
    pub withdrawal: Option<WithdrawalStatus>,
}

impl RequestStatus {
    /// Whether it can never be undone, so that its sender may forget the signed request.
    pub fn is_saved(&self) -> bool {
        self.state >= State::Saved && !self.provisional
    }
}

/// Why a submitted request is not being recorded. None of these is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    /// A fixed code for programs to match on.
    pub cause: WaitingCause,
    /// An explanation for people, with the figures.
    pub message: String,
    /// The maximum fee that would be enough just now, if the cause is `fee_too_low`.
    pub fee: Option<Sats>,
    /// When it will be within the limit, if the cause is `over_limit` and it ever will.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fits_at_ms: Option<Millis>,
    /// Whose request it is. `/accounts/{key}/request` gives its terms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub account: Option<Bech32Key>,
}

/// What keeps a submitted request out of the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum WaitingCause {
    /// The fee is above its maximum. Wait, sign it again with a higher maximum, or cancel it.
    FeeTooLow,
    /// The account can no longer pay for it.
    InsufficientBalance,
    /// Its spender has too little left of its daily limit. Wait, or sign it with another key.
    OverLimit,
    /// A request of the same account with a lower nonce is missing, or is itself waiting.
    EarlierRequest,
    /// It has a nonce, and another request has used its reference. It will use up its nonce, and do nothing else.
    Duplicate,
    /// It is a free advertisement, which waits for its producer's next block.
    OwnBlock,
    /// Something else; see the message.
    #[serde(other)]
    Other,
}

/// A recorded withdrawal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WithdrawalStatus {
    /// Its place in the order of all withdrawals, from 0. A reorg can change it until it is saved.
    pub seq: Seq,
    /// The account that signed the request.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The reference that the request was signed with, if any.
    pub reference: Option<String>,
    /// The recipient's output script.
    pub script: ScriptBuf,
    /// The same, as an address.
    pub address: Option<String>,
    /// What the recipient gets, exactly.
    pub amount: Sats,
    /// What the account paid on top. It is final once the withdrawal is saved.
    pub fee: Sats,
    /// How many unpaid withdrawals are ahead of it; null once it is paid.
    pub ahead: Option<u64>,
    /// The output that pays it, once it is pending or paid.
    pub payment: Option<Payment>,
    /// The mean time until it is mined; null once it is paid, and while payments are held up.
    pub expected_seconds: Option<f64>,
    /// Why it is late, if it is.
    pub delay: Option<Delay>,
}

/// The Basalt output that pays a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    /// The payout.
    pub txid: Txid,
    /// The output's index in it.
    pub vout: u32,
    /// The Basalt block that holds it, once it is mined.
    pub basalt_height: Option<BasaltHeight>,
    /// That block and those above it; 0 while it is pending.
    pub confirmations: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_that_does_not_say_whether_it_is_provisional_is_not_taken_for_saved() {
        let mut json = serde_json::json!({"id": RequestId([7; 32]), "state": "paid", "depth": 11});
        assert!(serde_json::from_value::<RequestStatus>(json.clone()).is_err());

        json["provisional"] = true.into();
        assert!(!serde_json::from_value::<RequestStatus>(json).unwrap().is_saved());
    }
}
