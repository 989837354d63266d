//! What one block did to the books, in a form that can be stored and applied again without the block.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::BasaltHeight;

use super::undo::Change;
use super::{Address, Books, Coin, Summary, UNDO_DEPTH, Undo};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Redo {
    summary: Summary,
    undo: Undo,
    /// The coins that the block made and left unspent.
    made: Vec<Coin>,
    /// The addresses that it named, oldest first, each with whether it has lapsed.
    named: Vec<(Address, bool)>,
    stopped_forwarding: Vec<(u32, BasaltHeight)>,
    fetches: Vec<(u32, BasaltHeight)>,
}

impl Redo {
    /// That of the newest block, unless the books have only just been opened.
    pub(crate) fn of(books: &Books) -> Option<Self> {
        let Books { summary, coins, addresses, stopped_forwarding, fetches, undo, .. } = books;
        let undo = undo.back()?.clone();
        let made = BTreeSet::from_iter(undo.changes.iter().filter_map(Change::made));
        let named = addresses.iter().skip(undo.addresses as usize);
        let newest =
            |all: &[(u32, BasaltHeight)]| all.iter().copied().filter(|it| it.1 == summary.height).collect();
        Some(Self {
            summary: *summary,
            made: made.into_iter().filter_map(|&outpoint| coins.get(outpoint)).collect(),
            named: named.map(|address| (address, addresses.has_lapsed(address))).collect(),
            stopped_forwarding: newest(stopped_forwarding),
            fetches: newest(fetches),
            undo,
        })
    }

    /// How many coins the block made or spent.
    pub(crate) fn changes(&self) -> usize {
        self.undo.size()
    }

    /// The books must be at the block's parent.
    pub(crate) fn apply(self, books: &mut Books) {
        self.undo.spend_again(&mut books.coins);
        self.made.into_iter().for_each(|coin| books.coins.insert(coin));
        self.named.into_iter().for_each(|(address, has_lapsed)| books.addresses.push(address, has_lapsed));
        books.stopped_forwarding.extend(self.stopped_forwarding);
        books.fetches.extend(self.fetches);
        books.summary = self.summary;
        books.undo.push_back(self.undo);
        if books.undo.len() > UNDO_DEPTH {
            books.undo.pop_front();
        }
    }
}
