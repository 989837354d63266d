//! The feed of an account's deposits. Its cursor is a place in the sealed chain, so it means the same at every node.

use std::fmt;
use std::str::FromStr;

use bitcoin::{OutPoint, Txid};
use primitives::{Height, Sats};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{Deposit, PageQuery};

/// Which part of an account's feed to read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// The `cursor` of the last page or entry that was handled, from this node or any other. The default is the start of the feed.
    #[param(value_type = Option<String>)]
    pub cursor: Option<FeedCursor>,
    /// At most this many entries, and as many pending deposits: 100 by default, and never more than 1,000.
    pub limit: Option<usize>,
    /// The `pending_next` of an earlier page, to go on with a long list of pending deposits.
    #[param(value_type = Option<String>)]
    pub pending_from: Option<OutPoint>,
}

impl FeedQuery {
    /// How many entries a page may hold.
    pub fn length(&self) -> usize {
        PageQuery { from: None, limit: self.limit }.length()
    }
}

/// What has been saved since a cursor, and what is still on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// The next entries, oldest first.
    pub items: Vec<FeedEntry>,
    /// Where the next page starts.
    #[schema(value_type = String)]
    pub cursor: FeedCursor,
    /// Whether there may be further entries already. A page can be short, or empty, although there are.
    pub more: bool,
    /// The account's mined deposits that have no entry yet and may get one, whatever the cursor. One that is stuck has a `problem`.
    pub pending: Vec<Deposit>,
    /// The `pending_from` that gives the rest of them, or null if these are all.
    #[schema(value_type = Option<String>)]
    pub pending_next: Option<OutPoint>,
}

/// A deposit that has been saved, or what a deep reorg has done to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedEntry {
    /// The place just after this entry.
    #[schema(value_type = String)]
    pub cursor: FeedCursor,
    /// What the entry says of the deposit.
    pub kind: FeedEntryKind,
    /// The depositor's own transaction.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// Its output.
    pub vout: u32,
    /// It is there if a deep reorg has undone the deposit's credit. Take that from its customer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undone: Option<UndoneCredit>,
    /// The number of the address that was paid. It is null for a plain address or a memo, and unless the entry is `saved`.
    pub customer: Option<u32>,
    /// What the depositor paid. It is null unless the entry is `saved`.
    pub paid: Option<Sats>,
    /// What was taken from that.
    pub fee: Option<Sats>,
    /// What the account got, and what the deposit counts for from this entry on. It is 0 if the entry has `undone`.
    pub amount: Sats,
    /// The part of `amount` that repaid the account's advance, and so added nothing to its balance.
    pub repaid: Sats,
    /// The Larkspur block that credited the account, or undid that credit.
    pub height: Height,
    /// The output that this credit names. It is the forward's, if there was one.
    #[schema(value_type = String)]
    pub vault_output: OutPoint,
}

/// A credit that a deep reorg has undone. The account keeps the money as an advance, which its next deposits repay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoneCredit {
    /// The number of the address that had been paid. It is null for a plain address or a memo.
    pub customer: Option<u32>,
    /// What the account had got.
    pub amount: Sats,
}

/// A deposit has at most one entry that is `saved`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum FeedEntryKind {
    /// The account has the money, and the entry says whose it is. Credit the customer now.
    Saved,
    /// The deposit counts for no customer. If the entry has `undone`, it no longer does. Otherwise it paid a signer set from before version 3
    /// of the rules, and a `saved` entry follows once a sealed block says which address that was.
    Unattributed,
    /// A deposit that a deep reorg had undone was credited again, and that has added `amount` less `repaid` to the balance, which is often nothing. The deposit counts for `amount` from now on, in place of its earlier credit.
    Repeated,
}

/// A place in the sealed chain, written `HEIGHT-RECORD-SHARE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct FeedCursor {
    /// The block.
    pub height: Height,
    /// The place among its credits, then its sightings, and then the credits that it has undone.
    pub record: u32,
    /// The place among the payments that share one credit.
    pub share: u32,
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.height.0, self.record, self.share)
    }
}

impl FromStr for FeedCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [height, record, share] = Vec::from_iter(text.splitn(3, '-')).try_into().ok()?;
            Some(Self {
                height: Height(height.parse().ok()?),
                record: record.parse().ok()?,
                share: share.parse().ok()?,
            })
        };
        parse().ok_or("a feed's cursor is three numbers, such as 5120-3-17")
    }
}

impl From<FeedCursor> for String {
    fn from(cursor: FeedCursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for FeedCursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
