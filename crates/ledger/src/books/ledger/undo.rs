//! What the books remember of each recent block: enough to disconnect it, and what its sweeps did.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Sats, codec};

use super::{Address, Books, Coin, Summary};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = finish)]
pub(super) struct Undo {
    pub(super) summary: Summary,
    pub(super) addresses: u32,
    pub(super) changes: Vec<Change>,
    /// Each payout reads this, and a block can have 17,000 changes.
    #[borsh(skip)]
    spent: BTreeMap<Address, Spent>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Change {
    Made(#[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")] OutPoint),
    Spent(Coin),
}

/// What one block has spent at one address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Spent {
    coins: usize,
    fee_outputs: usize,
    in_fee_outputs: Sats,
}

/// What one block's sweeps have done at one address.
#[derive(Clone, Copy)]
pub(crate) struct Swept {
    pub(crate) coins: usize,
    pub(crate) fee_outputs: usize,
    /// It is too low if the block has swept another address too.
    pub(crate) burnt: Sats,
}

impl Undo {
    pub(super) fn before(books: &Books) -> Self {
        let (changes, spent) = Default::default();
        Self { summary: books.summary, addresses: books.addresses.len(), changes, spent }
    }

    pub(super) fn spend(&mut self, coin: &Coin) {
        self.changes.push(Change::Spent(coin.clone()));
    }

    /// The block has no more changes.
    pub(super) fn finish(&mut self) {
        for coin in self.changes.iter().filter_map(Change::spent) {
            let spent = self.spent.entry(coin.address).or_default();
            if coin.fee_output.is_some() {
                spent.fee_outputs += 1;
                spent.in_fee_outputs += coin.amount;
            } else {
                spent.coins += 1;
            }
        }
    }
}

impl Change {
    pub(super) fn made(&self) -> Option<&OutPoint> {
        if let Self::Made(outpoint) = self { Some(outpoint) } else { None }
    }

    pub(super) fn spent(&self) -> Option<&Coin> {
        if let Self::Spent(coin) = self { Some(coin) } else { None }
    }
}

impl Books {
    /// Those of the newest `blocks` that hold a sweep of `address`. None of them may be buried.
    pub(crate) fn swept(&self, address: Address, blocks: u32) -> impl Iterator<Item = Swept> {
        let newest = self.undo.iter().rev().zip(self.summary.limit.unburied_incomes()).take(blocks as usize);
        newest.filter_map(move |(undo, income)| {
            let &Spent { coins, fee_outputs, in_fee_outputs } = undo.spent.get(&address)?;
            let burnt = in_fee_outputs.saturating_sub(income.change);
            (fee_outputs > 0).then_some(Swept { coins, fee_outputs, burnt })
        })
    }
}
