//! What an operator sees, and says, after a deep reorg of Basalt has undone a credit.

use bitcoin::ScriptBuf;
use primitives::{Key, Sats};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::ToSchema;

/// Where one node stands on its way back to signing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// What it waits for.
    pub awaits: Awaits,
    /// What accounts got from undone credits, less what their buried deposits in the vault will repay.
    pub loss: Sats,
    /// The part of `loss` that lies at an old address whose signers have not swept it for 18 blocks. It holds up no payout, and comes back if they return.
    #[serde(default)]
    pub stuck: Sats,
    /// What `loss` grows by if the other deposits at old addresses are never swept either.
    #[serde(default)]
    pub unswept: Sats,
    /// The most that the operator has accepted.
    pub accepted: Option<Sats>,
    /// A top-up must exceed this.
    pub deficit: Sats,
    /// Where to pay it, or any other top-up: the baton's address, once the handover to it is buried and the node has derived it.
    pub address: Option<String>,
    /// The same, as an output script.
    pub script: Option<ScriptBuf>,
    /// What each account has yet to repay. This includes what deposits at old addresses will repay once they are swept.
    pub advances: Vec<Advance>,
}

/// The steps of a recovery, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum Awaits {
    /// The Larkspur blocks that undo the credits. The figures are not complete yet.
    Rewind,
    /// A payment to the vault, with six confirmations, that leaves it with a reserve.
    TopUp,
    /// Its operator, who has accepted less than the loss, or nothing.
    Operator,
    /// A seal, which takes the operators of both layers. This node signs again.
    Seal,
    /// Nothing: no credit is undone, or the recovery is over.
    Nothing,
}

/// What one account got from undone credits, and has not repaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Advance {
    /// The account.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The amount.
    pub amount: Sats,
}

/// An operator's consent to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLoss {
    /// The greatest loss that the reserve may bear.
    pub most: Sats,
}
