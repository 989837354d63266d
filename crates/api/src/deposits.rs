//! Following a deposit from Basalt's mempool until its credit is saved.

use bitcoin::Txid;
use primitives::{BasaltHeight, Bech32Key, Epoch, Sats};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{Delay, PageQuery};

/// Which of an account's deposits to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DepositsQuery {
    /// The `next` of the previous page. The default is the start of the list.
    pub from: Option<u64>,
    /// At most this many: 100 by default, and never more than 1,000.
    pub limit: Option<usize>,
    /// Only the payments to this customer's addresses, of any signer set.
    pub customer: Option<u32>,
    /// Only the payments to this deposit address, which the node must watch.
    pub address: Option<String>,
}

impl DepositsQuery {
    /// How many deposits a page may hold.
    pub fn length(&self) -> usize {
        PageQuery { from: None, limit: self.limit }.length()
    }
}

impl From<PageQuery> for DepositsQuery {
    fn from(PageQuery { from, limit }: PageQuery) -> Self {
        Self { from, limit, ..Self::default() }
    }
}

/// Tells a node of a payment to an account's deposit address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AnnounceDeposit {
    /// The Basalt transaction.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// The account whose address it pays.
    #[schema(value_type = String)]
    pub account: Bech32Key,
    /// The output. It is needed only if the transaction's first 3,300 outputs are spent, and the node's Basalt keeps no transaction index.
    pub vout: Option<u32>,
    /// The address's signer set. By default the node tries all that still forward.
    pub epoch: Option<Epoch>,
    /// The address's fee limit. By default the node tries the powers of two from 2^8 to 2^27.
    pub max_fee: Option<Sats>,
    /// The address's customer number. By default the node tries the plain address and number 0.
    pub customer: Option<u32>,
}

/// One account's part of one output of a depositor's transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deposit {
    /// The depositor's transaction.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// The output.
    pub vout: u32,
    /// Whose it is. It is null for a payment to the vault that names nobody.
    #[schema(value_type = Option<String>)]
    pub account: Option<Bech32Key>,
    /// The customer number of its deposit address, if that has one. It is known whenever `epoch` is.
    pub customer: Option<u32>,
    /// Where it is.
    pub state: DepositState,
    /// Whether the entry is the last, which it is exactly if it is `saved`. For a signer set from before version 3 of the rules, it is the
    /// last once it is not provisional, and is `saved`, or `reclaimed` or `lost` with six confirmations.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// Whether it is only this node's view, which another need not share. Such an entry is never final, and any of its fields may change.
    pub provisional: bool,
    /// How deep on Basalt the transaction is that led to this state: the payment, its forward, its sweep or its reclaim.
    /// It is 0 while the deposit waits for a sweep.
    pub confirmations: u32,
    /// What was paid.
    pub paid: Option<Sats>,
    /// What the account gets, once the deposit is in the vault.
    pub amount: Option<Sats>,
    /// The part of `amount` that has repaid the account's advance, and so added nothing to its balance. It is 0 until the deposit is saved.
    pub repaid: Sats,
    /// The block that holds the payment, if this node knows. Once the deposit is saved, it is the block that brought it to the vault,
    /// unless its signer set is from before version 3 of the rules.
    pub basalt_height: Option<BasaltHeight>,
    /// The signer set of its deposit address, if this node knows.
    pub epoch: Option<Epoch>,
    /// The fee limit of its deposit address, if this node knows.
    pub max_fee: Option<Sats>,
    /// The forward, the reclaim or the theft, once it is mined.
    #[schema(value_type = Option<String>)]
    pub spent_by: Option<Txid>,
    /// The first Basalt block that can hold its reclaim, while it is at its deposit address.
    pub reclaim_from: Option<BasaltHeight>,
    /// The mean time until it is credited, unless it is held up.
    pub expected_seconds: Option<u64>,
    /// Why the network is late with it, if it is. This loses no deposit, and its owner need do nothing.
    pub delay: Option<Delay>,
    /// What about the deposit itself holds it up, or keeps it from adding its whole amount to the balance.
    pub problem: Option<DepositProblem>,
}

/// Where a deposit is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum DepositState {
    /// It is in no Basalt block. Its sender can still replace it.
    Unconfirmed,
    /// It is at its deposit address, and waits for a forward.
    Received,
    /// It is in the vault, and is credited after six confirmations.
    Confirming,
    /// A Larkspur block has credited it.
    Credited,
    /// The block that credited it is sealed.
    Saved,
    /// It was not forwarded in time, and the account can reclaim it. A forward may still come first.
    NotForwarded,
    /// The account has taken it back.
    Reclaimed,
    /// It has gone to the vault's reserve, or was stolen, and nobody is credited.
    Lost,
}

/// What stands between a deposit and its credit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositProblem {
    /// A fixed code for programs to match on.
    pub cause: DepositCause,
    /// What is wrong, for people.
    pub message: String,
    /// What to do about it, for people.
    pub what_to_do: String,
}

/// Why a deposit is not credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum DepositCause {
    /// Forwarding it would cost more than its address allows. Wait for the market fee rate to fall, or reclaim it.
    FeeAboveLimit,
    /// It does not exceed its fee. Wait for the market fee rate to fall, or reclaim it. One with a memo is lost.
    TooSmall,
    /// It has waited for over 864 blocks. Reclaim it, unless `what_to_do` says that it will still be forwarded.
    TooOld,
    /// The signer set of its address no longer forwards. Reclaim it.
    SetRetired,
    /// It is at an old address of the vault, and has to be swept first.
    AwaitingSweep,
    /// It pays the vault's own address, and no memo names an account for it.
    NoMemo,
    /// Its memo names more than it holds. Under version 4 of the rules, the accounts share such a payment instead.
    MemoTooLarge,
    /// The signers of its address have spent it, and have not forwarded it. Pay that address no more.
    Stolen,
    /// The account has had an advance, which its deposits repay before they add to its balance.
    RepaysAdvance,
}
