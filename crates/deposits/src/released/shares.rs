//! Which of an account's deposits share each credit.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use primitives::{Height, Key, Sats};
use store::{Store, Table, TableKey};

use crate::pending::{self, Output, Part, key_of, output_at_end};

/// The deposits in each output to the vault, by what the account's earlier ones bring to it. That is the order of a forward's inputs.
const SHARES: Table<(Part, (u64, Output)), ()> = Table::new("deposits/shares");
/// The block that first credited an account for an output to the vault. After a deep reorg, another may do it again.
const CREDITED_IN: Table<Part, Height> = Table::new("deposits/credited-in");

/// A node that catches up reads this many deposits in far more blocks than lie between each and its credit.
const MOST_RECENT: usize = 32_768;

/// A copy of the shares of the outputs that were read last. On disk, each credit would have to search every segment for them.
#[derive(Default)]
pub(crate) struct Recent {
    /// An output has all of an account's deposits here or none, in the order of the accounts.
    outputs: BTreeMap<OutPoint, Vec<(Key, OutPoint)>>,
    deposits: usize,
}

impl Recent {
    /// `shares` must be all that `output` has.
    pub(crate) fn add(&mut self, output: OutPoint, mut shares: Vec<(Key, OutPoint)>) {
        if self.deposits > MOST_RECENT {
            *self = Self::default();
        }
        if !shares.is_empty() {
            shares.sort_unstable();
            self.deposits += shares.len();
            self.outputs.insert(output, shares);
        }
    }

    fn take(&mut self, account: Key, output: OutPoint) -> Option<Vec<OutPoint>> {
        let shares = self.outputs.get_mut(&output)?;
        let own = shares.partition_point(|it| it.0 < account)..shares.partition_point(|it| it.0 <= account);
        let deposits = Vec::from_iter(shares.drain(own).map(|(_, deposit)| deposit));
        if shares.is_empty() {
            self.outputs.remove(&output);
        }
        self.deposits -= deposits.len();
        Some(deposits).filter(|deposits| !deposits.is_empty())
    }
}

pub struct Shares<'a>(pub(crate) &'a dyn Store);

impl<'a> Shares<'a> {
    /// Notes a deposit that has reached the vault in `output`, behind others of the same account that bring `ahead`.
    pub(crate) fn add(&self, account: Key, deposit: OutPoint, output: OutPoint, ahead: Sats) {
        SHARES.put(self.0, &((account.0, key_of(output)), (ahead.0, key_of(deposit))), &());
    }

    /// Notes the first sealed credit for an output.
    pub(crate) fn credit(&self, account: Key, output: OutPoint, height: Height, recent: &mut Recent) {
        CREDITED_IN.put(self.0, &(account.0, key_of(output)), &height);
        for deposit in recent.take(account, output).unwrap_or_else(|| self.of(account, output).collect()) {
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
