//! Deriving the deposit addresses of watches, a page at a time.

use books::coins::Address;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Watch;
use vault::DepositAddresses;

/// Some watches of one epoch, and their addresses in the same order.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub watches: Vec<Watch>,
    pub addresses: Vec<Address>,
}

impl Page {
    fn derive(set: &DepositAddresses, watches: Vec<Watch>) -> Self {
        let terms = watches.iter().flat_map(|it| it.terms());
        Self { addresses: terms.map(|it| Address(set.output_key(it))).collect(), watches }
    }
}

/// Some pages to derive.
#[derive(Debug)]
pub struct Derivation {
    pub set: DepositAddresses,
    pub pages: Vec<Vec<Watch>>,
}

impl Derivation {
    pub fn run(self) -> Vec<Page> {
        self.pages.into_iter().map(|watches| Page::derive(&self.set, watches)).collect()
    }
}
