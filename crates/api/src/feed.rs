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

/// A deposit that has been saved.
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
    /// The number of the address that was paid. It is null for a plain address or a memo, and unless the entry is `saved`.
    pub customer: Option<u32>,
    /// What the depositor paid. It is null unless the entry is `saved`.
    pub paid: Option<Sats>,
    /// What was taken from that.
    pub fee: Option<Sats>,
    /// What the account got.
    pub amount: Sats,
    /// The part of `amount` that repaid the account's advance, and so added nothing to its balance.
    pub repaid: Sats,
    /// The Larkspur block that credited the account.
    pub height: Height,
    /// The output that this credit names. It is the forward's, if there was one.
    #[schema(value_type = String)]
    pub vault_output: OutPoint,
}

/// A deposit has at most one entry that is `saved`, and one that is `unattributed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum FeedEntryKind {
    /// The account has the money, and the entry says whose it is. Credit the customer now.
    Saved,
    /// The account has the money, but no sealed block said yet which address was paid. A `saved` entry follows once one does.
    /// Only a signer set from before version 3 of the rules causes this.
    Unattributed,
    /// A deposit that a deep reorg had undone was credited again, and that has added `amount` less `repaid` to the balance, which is often nothing. Credit no customer.
    Repeated,
}

/// A place in the sealed chain, written `HEIGHT-RECORD-SHARE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct FeedCursor {
    /// The block.
    pub height: Height,
    /// The place among its credits and then its sightings.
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
