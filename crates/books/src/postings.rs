//! The rules by which the books read each Basalt block. They know nothing of Larkspur's amendments, so their rules change only after
//! the block in which a payout has *posted* a new version.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Genesis, Rules};
use primitives::BasaltHeight;
use store::{Store, Table};

/// The first height has a row of its own, which is all that release 0.3.0 stored.
const SECOND: Table<(), BasaltHeight> = Table::state("books/second-rules");
const LATER: Table<(), Vec<BasaltHeight>> = Table::state("books/later-rules");

/// For each version after the first, the block after which it holds. A posting also brings the versions that it skips.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Postings(Vec<BasaltHeight>);

impl Postings {
    pub(crate) fn at_genesis(genesis: &Genesis) -> Self {
        let mut postings = Self::default();
        postings.post(genesis.first_rules(), genesis.basalt.height);
        postings
    }

    /// `rules` must be known to this build, which bounds the list.
    pub(crate) fn post(&mut self, rules: Rules, height: BasaltHeight) {
        while !Self::after(self.0.len()).includes(rules) {
            self.0.push(height);
        }
    }

    /// Forgets the postings above `height`.
    pub(crate) fn rewind(&mut self, height: BasaltHeight) {
        self.0.retain(|&posted| posted <= height);
    }

    pub(crate) fn rules_at(&self, height: BasaltHeight) -> Rules {
        Self::after(self.0.partition_point(|&posted| posted < height))
    }

    fn after(postings: usize) -> Rules {
        Rules::of_version(Rules::FIRST.version() + postings as u32)
    }

    pub(crate) fn load(store: &dyn Store) -> Self {
        Self(SECOND.get(store, &()).into_iter().chain(LATER.get(store, &()).into_iter().flatten()).collect())
    }

    pub(crate) fn save(&self, store: &dyn Store) {
        if *self == Self::load(store) {
            return;
        }
        SECOND.remove(store, &());
        LATER.remove(store, &());
        if let Some((second, later)) = self.0.split_first() {
            SECOND.put(store, &(), second);
            if !later.is_empty() {
                LATER.put(store, &(), &later.to_vec());
            }
        }
    }
}
