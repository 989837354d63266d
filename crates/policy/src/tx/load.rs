//! What a forward carries, as far as its size depends on that.

use std::collections::BTreeSet;

use bitcoin::{Amount, VarInt};
use chain::ForwardMemo;
use primitives::{Epoch, Key, Sats};
use vault::{AddressTerms, CUSTOMER_FEE_LIMIT};

use super::deposit::Deposit;
use crate::view::chains::View;

/// Some deposits of one set, with the memo that names them.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub(super) deposits: usize,
    /// What the memo's output holds beside its framing.
    memo_data: usize,
}

/// A bound on the [`Load`] of any selection of some deposits, for a coordinator that has yet to choose.
#[derive(Clone, Copy, Debug)]
pub struct Loads {
    /// How many accounts the deposits have, and the longest entry without its account's key. The older memo needs neither.
    named: Option<(usize, usize)>,
}

impl Load {
    /// Exactly these `deposits` to the addresses of `from`.
    pub fn of(view: &View, from: Epoch, deposits: &[Deposit]) -> Self {
        let memo_data = match naming_memo(view, from, deposits, Sats::ZERO) {
            Some(memo) => memo.data().len(),
            None => chain::deposit_memo_data_len(deposits.len()),
        };
        Self { deposits: deposits.len(), memo_data }
    }

    /// That many ordinary payments by the customers of one account. Quotes are made for those.
    pub fn typical(view: &View, from: Epoch, count: usize) -> Self {
        let terms = AddressTerms::numbered(Key([0; 32]), CUSTOMER_FEE_LIMIT, 10_000);
        let sample = Deposit::new(bitcoin::OutPoint::null(), Sats(1_000_000), terms);
        Loads::among(view, from, &[sample]).at_most(count)
    }

    /// The size of the memo's output.
    pub(super) fn memo_bytes(self) -> u64 {
        let push = match self.memo_data {
            0..=75 => 1,
            76..=0xff => 2,
            0x100..=0xffff => 3,
            _ => 5,
        };
        let script = 1 + push + self.memo_data;
        (Amount::SIZE + VarInt::from(script).size() + script) as u64
    }
}

impl Loads {
    /// For selections from these `deposits` to the addresses of `from`.
    pub fn among(view: &View, from: Epoch, deposits: &[Deposit]) -> Self {
        if !view.chain.rules_of_set(from).names_payments() {
            return Self { named: None };
        }
        let accounts = BTreeSet::from_iter(deposits.iter().map(|it| it.account)).len();
        let entries =
            deposits.iter().map(|it| ForwardMemo::most_entry_bytes(accounts, it.terms(), it.amount));
        Self { named: Some((accounts, entries.max().unwrap_or(0))) }
    }

    /// No `count` of them are more than this.
    pub fn at_most(self, count: usize) -> Load {
        let memo_data = match self.named {
            Some((accounts, entry)) => {
                ForwardMemo::HEADER_BYTES + accounts.min(count) * size_of::<Key>() + count * entry
            }
            None => chain::deposit_memo_data_len(count),
        };
        Load { deposits: count, memo_data }
    }
}

/// The memo for `deposits`, if their set `from` is one that names its payments.
pub(super) fn naming_memo(
    view: &View,
    from: Epoch,
    deposits: &[Deposit],
    charge: Sats,
) -> Option<ForwardMemo> {
    if !view.chain.rules_of_set(from).names_payments() {
        return None;
    }
    let entries = deposits.iter().map(|it| (it.terms(), it.amount)).collect();
    Some(ForwardMemo { epoch: from, charge, entries })
}
