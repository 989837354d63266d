//! The released credits that sealed blocks have undone, and which of them count again.
//!
//! Like the [log of credits](crate::credits) that fills it, it reads only Larkspur's blocks, in any order. Which payments a credit had is
//! left to whoever reads a row.

use bitcoin::OutPoint;
use chain::Credit;
use primitives::{Height, Key};
use store::{Store, Table};

use super::feed::{Kind, Row};
use super::shares::Shares;
use crate::records::{PartKey, output_key};

/// More [rows of the feed](super::feed), by account, block and place in it.
const ROWS: Table<([u8; 32], (Height, u64)), Row> = Table::index("deposits/feed-rewinds");
/// What each block has done to an account's credit for an output of the vault, after its first. It has whether the credit counts from then on.
const CHANGES: Table<(PartKey, Height), (Height, bool)> = Table::index("deposits/rewound-credits");

pub(crate) struct Rewinds<'a>(pub(crate) &'a dyn Store);

impl Rewinds<'_> {
    /// Notes that the block at `height` undoes `credit`, and does not make it again.
    pub(crate) fn add_undone(&self, credit: &Credit, height: Height, record: u32) {
        let (account, output) = (credit.account, credit.deposit);
        let row = Row { account, height, record, kind: Kind::Undone(credit.amount), output };
        ROWS.put(self.0, &(account.0, (height, record.into())), &row);
        CHANGES.put(self.0, &((output_key(output), account.0), height), &(height, false));
    }

    /// Notes that it makes a `credit` which a rewind has undone.
    pub(crate) fn add_repeat(&self, credit: &Credit, height: Height) {
        CHANGES.put(self.0, &((output_key(credit.deposit), credit.account.0), height), &(height, true));
    }

    /// The account's first row at or after this place.
    pub(super) fn row_from(&self, account: Key, height: Height, record: u32) -> Option<Row> {
        ROWS.scan(self.0, &(account.0, (height, record.into())), 1).pop().filter(|it| it.account == account)
    }

    /// The last block up to `height` that has made or undone the credit of `account` for `output`, and whether it has made it.
    pub(super) fn last_change(
        &self,
        account: Key,
        output: OutPoint,
        height: Height,
    ) -> Option<(Height, bool)> {
        let first = Shares(self.0).credited_in(account, output).map(|it| (it, true));
        let changes = first.into_iter().chain(CHANGES.under(self.0, (output_key(output), account.0)));
        changes.filter(|&(block, _)| block <= height).max()
    }
}
