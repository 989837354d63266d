//! Which of an account's deposits share each credit.

use bitcoin::OutPoint;
use primitives::{Height, Key, Sats};
use store::{Store, Table, TableKey};

use crate::pending::{self, Output, Part, key_of, output_at_end};

/// The deposits in each output to the vault, by what the account's earlier ones bring to it. That is the order of a forward's inputs.
const SHARES: Table<(Part, (u64, Output)), ()> = Table::index("deposits/shares");
/// The block that first credited an account for an output to the vault. After a deep reorg, another may do it again.
const CREDITED_IN: Table<Part, Height> = Table::index("deposits/credited-in");

pub struct Shares<'a>(pub(crate) &'a dyn Store);

impl<'a> Shares<'a> {
    /// Notes a deposit that has reached the vault in `output`, behind others of the same account that bring `ahead`.
    pub(crate) fn add(&self, account: Key, deposit: OutPoint, output: OutPoint, ahead: Sats) {
        SHARES.put(self.0, &((account.0, key_of(output)), (ahead.0, key_of(deposit))), &());
    }

    /// Notes the first sealed credit for an output.
    pub(crate) fn credit(&self, account: Key, output: OutPoint, height: Height) {
        CREDITED_IN.put(self.0, &(account.0, key_of(output)), &height);
        for deposit in Vec::from_iter(self.of(account, output)) {
            pending::remove(self.0, account, deposit);
        }
    }

    pub(crate) fn credited_in(&self, account: Key, output: OutPoint) -> Option<Height> {
        CREDITED_IN.get(self.0, &(account.0, key_of(output)))
    }

    /// The deposits of `account` that `output` has brought to the vault.
    pub fn of(&self, account: Key, output: OutPoint) -> impl Iterator<Item = OutPoint> + use<'a> {
        let part = (account.0, key_of(output)).to_key_bytes();
        store::rows_under(self.0, SHARES.name(), part).filter_map(output_at_end)
    }
}
