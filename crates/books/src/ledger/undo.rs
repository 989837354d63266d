//! What the books remember of each recent block: enough to disconnect it, and what its sweeps did.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Sats, codec};

use super::{Books, Summary};
use crate::coins::{Address, BareCoin, Coin, Coins};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = finish)]
pub(super) struct Undo {
    pub(super) summary: Summary,
    pub(super) addresses: u32,
    pub(super) changes: Vec<Change>,
    /// The sum of the changes, which each payout reads.
    #[borsh(skip)]
    spent: BTreeMap<Address, Spent>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Change {
    Made(#[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")] OutPoint),
    Spent(Box<Coin>),
    /// Ordinary coins that were spent one after another.
    SpentBare(Address, Vec<BareCoin>),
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
pub struct Swept {
    pub coins: usize,
    pub fee_outputs: usize,
    /// It is too low if the block has swept another address too.
    pub burnt: Sats,
}

impl Undo {
    pub(super) fn before(books: &Books) -> Self {
        let (changes, spent) = Default::default();
        Self { summary: books.summary, addresses: books.addresses.len(), changes, spent }
    }

    pub(super) fn spend(&mut self, coin: &Coin) {
        let bare = BareCoin { outpoint: coin.outpoint, amount: coin.amount };
        match self.changes.last_mut() {
            _ if !coin.is_ordinary() => self.changes.push(Change::Spent(coin.clone().into())),
            Some(Change::SpentBare(address, coins)) if *address == coin.address => coins.push(bare),
            _ => self.changes.push(Change::SpentBare(coin.address, vec![bare])),
        }
    }

    /// The block has no more changes.
    pub(super) fn finish(&mut self) {
        for change in &mut self.changes {
            match change {
                Change::Made(_) => {}
                Change::Spent(coin) if coin.fee_output.is_some() && !coin.pays_for_consolidation() => {
                    let spent = self.spent.entry(coin.address).or_default();
                    spent.fee_outputs += 1;
                    spent.in_fee_outputs += coin.amount;
                }
                Change::Spent(coin) => self.spent.entry(coin.address).or_default().coins += 1,
                Change::SpentBare(address, coins) => {
                    coins.shrink_to_fit();
                    self.spent.entry(*address).or_default().coins += coins.len();
                }
            }
        }
    }

    /// How many coins the block made or spent.
    pub(super) fn size(&self) -> usize {
        let spent = self.spent.values().map(|it| it.coins + it.fee_outputs).sum::<usize>();
        spent + self.changes.iter().filter_map(Change::made).count()
    }

    /// Takes what the block spent out of `coins`.
    pub(super) fn spend_again(&self, coins: &mut Coins) {
        for change in &self.changes {
            match change {
                Change::Made(_) => {}
                Change::Spent(coin) => drop(coins.remove(&coin.outpoint)),
                Change::SpentBare(_, spent) => spent.iter().for_each(|it| drop(coins.remove(&it.outpoint))),
            }
        }
    }
}

impl Change {
    pub(super) fn made(&self) -> Option<&OutPoint> {
        if let Self::Made(outpoint) = self { Some(outpoint) } else { None }
    }

    /// It leaves out ordinary coins, which carry no deposit and no gift.
    pub(super) fn spent(&self) -> Option<&Coin> {
        if let Self::Spent(coin) = self { Some(coin) } else { None }
    }

    pub(super) fn take_back(self, coins: &mut Coins) {
        match self {
            Self::Made(outpoint) => drop(coins.remove(&outpoint)),
            Self::Spent(coin) => coins.insert(*coin),
            Self::SpentBare(address, spent) => spent.into_iter().for_each(|it| coins.insert(it.at(address))),
        }
    }
}

impl Books {
    /// Those of the newest `blocks` that hold a sweep of `address`. None of them may be buried.
    pub fn swept(&self, address: Address, blocks: u32) -> impl Iterator<Item = Swept> {
        let newest = self.undo.iter().rev().zip(self.summary.limit.unburied_incomes()).take(blocks as usize);
        newest.filter_map(move |(undo, income)| {
            let &Spent { coins, fee_outputs, in_fee_outputs } = undo.spent.get(&address)?;
            let burnt = in_fee_outputs.saturating_sub(income.change);
            (fee_outputs > 0).then_some(Swept { coins, fee_outputs, burnt })
        })
    }
}
