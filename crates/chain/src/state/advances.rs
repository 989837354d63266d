//! What sealed blocks have done to advances: which credits they undid, and which credits repaid one.
//!
//! No rule reads these rows. They let a node say what became of a deposit that Basalt's best chain no longer explains.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, Height, Key, Sats};
use store::{Store, Table};

use super::snapshot::Delta;
use crate::types::{Block, Credit};

/// By [origin](Credit::origin) and account. A credit that is undone again keeps its first row.
pub(super) const UNDONE: Table<DepositKey, UndoneCredit> = Table::state("chain/undone");
/// By the digest of the credit, for the last block that recorded it. One that names its payment also has a row [for each block](key_in_block).
pub(super) const REPAID: Table<[u8; 32], Sats> = Table::state("chain/repaid");

type DepositKey = (([u8; 32], u64), [u8; 32]);

/// A credit that a sealed rewind has taken off the log. Its account keeps what it got.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UndoneCredit {
    /// The credit, as it was recorded.
    pub credit: Credit,
    /// The part of it that had repaid an earlier advance.
    pub repaid: Sats,
    /// The height of the rewind.
    pub undone_at: Height,
}

fn key(origin: OutPoint, account: Key) -> DepositKey {
    ((origin.txid.to_byte_array(), origin.vout.into()), account.0)
}

/// If Basalt returns to a branch that it had left, a later block records the very same credit, which then repays its own advance.
fn key_in_block(credit: &Credit, height: Height) -> [u8; 32] {
    Digest::of("repayment", &(credit.digest(), height)).0
}

/// Indexes a newly sealed block. Its `delta` changes an advance once for each undone credit, and then for each credit that repays one.
pub(crate) fn seal(store: &dyn Store, block: &Block, delta: &Delta) {
    let undone = block.body.rewind.as_ref().map_or(&[][..], |rewind| &rewind.undone);
    for credit in undone.iter().filter(|it| undone_credit(store, it.origin(), it.account).is_none()) {
        let row = UndoneCredit {
            credit: credit.clone(),
            repaid: repaid_by(store, credit),
            undone_at: block.header.height,
        };
        UNDONE.put(store, &key(credit.origin(), credit.account), &row);
    }
    let mut repayments = delta.advances.iter().skip(undone.len()).peekable();
    for credit in &block.body.credits {
        if let Some(change) = repayments.next_if(|change| change.key == credit.account) {
            let repaid = change.before.unwrap_or_default().min(credit.amount);
            REPAID.put(store, &credit.digest().0, &repaid);
            if credit.payment.is_some() {
                REPAID.put(store, &key_in_block(credit, block.header.height), &repaid);
            }
        }
    }
}

pub(crate) fn undone_credit(store: &dyn Store, origin: OutPoint, account: Key) -> Option<UndoneCredit> {
    UNDONE.get(store, &key(origin, account))
}

pub(crate) fn undone_credits_of(store: &dyn Store, txid: Txid) -> impl Iterator<Item = UndoneCredit> {
    UNDONE.under(store, txid.to_byte_array())
}

pub(crate) fn all_undone_credits(store: &dyn Store) -> Vec<UndoneCredit> {
    UNDONE.scan(store, &Default::default(), usize::MAX)
}

pub(crate) fn has_undone_any(store: &dyn Store) -> bool {
    !UNDONE.scan(store, &Default::default(), 1).is_empty()
}

pub(crate) fn repaid_by(store: &dyn Store, credit: &Credit) -> Sats {
    REPAID.get(store, &credit.digest().0).unwrap_or_default()
}

pub(crate) fn repaid_in(store: &dyn Store, credit: &Credit, height: Height) -> Sats {
    REPAID.get(store, &key_in_block(credit, height)).unwrap_or_default()
}
