//! Finding out whether a payment was stolen before this node learnt of it.
//!
//! Every node sees forwards and reclaims, but only one that knows a payment notices its theft, and that node may lose its disk. So Basalt
//! is asked whether each such payment is still unspent. If it is not, the blocks since the payment are read until one spends it.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use policy::view::announcement::MAX_POOLED;
use primitives::{BasaltHeight, codec};
use store::{SharedStore, Store, Table};

use super::records::{self, Payment};

/// By number.
const OPEN: Table<u64, Question> = Table::state("deposits/learnt-late");

const ASKED_AT_ONCE: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
struct Question {
    number: u64,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    outpoint: OutPoint,
    /// The first block that may have spent it.
    from: BasaltHeight,
}

pub(crate) struct LearntLate {
    store: SharedStore,
    /// The numbers of those that have yet to be asked.
    unasked: std::ops::Range<u64>,
    asked: BTreeMap<OutPoint, Question>,
    spent: BTreeMap<OutPoint, Question>,
}

/// Earlier releases never asked.
pub fn doubt_unspent(store: &dyn Store) {
    (next_number(store)..)
        .zip(records::unspent_payments(store))
        .for_each(|(number, it)| put(store, number, &it));
}

fn next_number(store: &dyn Store) -> u64 {
    OPEN.floor(store, &u64::MAX).map_or(0, |it| it.number + 1)
}

fn put(store: &dyn Store, number: u64, payment: &Payment) {
    let (outpoint, from) = (payment.announcement.deposit.outpoint, payment.mined.height);
    OPEN.put(store, &number, &Question { number, outpoint, from });
}

impl LearntLate {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { unasked: 0..next_number(&*store), store, asked: BTreeMap::new(), spent: BTreeMap::new() }
    }

    pub(crate) fn add(&mut self, payment: &Payment) {
        put(&*self.store, self.unasked.end, payment);
        self.unasked.end += 1;
    }

    /// Whether Basalt has said that it is spent, and the spend has yet to be found.
    pub(crate) fn is_missing(&self, outpoint: OutPoint) -> bool {
        self.spent.contains_key(&outpoint)
    }

    /// The next payments to look up, once all earlier ones are [answered](Self::answer).
    pub(crate) fn ask(&mut self) -> Vec<OutPoint> {
        if self.unasked.is_empty() || !self.asked.is_empty() || self.spent.len() >= MAX_POOLED {
            return Vec::new();
        }
        let next = OPEN.scan(&*self.store, &self.unasked.start, ASKED_AT_ONCE);
        self.unasked.start = next.last().map_or(self.unasked.end, |it| it.number + 1);
        for question in next {
            self.close(question.outpoint);
            self.asked.insert(question.outpoint, question);
        }
        self.asked.keys().copied().collect()
    }

    /// `is_unspent` is `None` if the lookup has failed. That payment then goes to the back, where it holds up no other.
    pub(crate) fn answer(&mut self, outpoint: OutPoint, is_unspent: Option<bool>) {
        let Some(question) = self.asked.remove(&outpoint) else { return };
        if is_unspent == Some(false) {
            self.spent.insert(outpoint, question);
            return;
        }
        if is_unspent.is_none() {
            OPEN.put(&*self.store, &self.unasked.end, &Question { number: self.unasked.end, ..question });
            self.unasked.end += 1;
        }
        OPEN.remove(&*self.store, &question.number);
    }

    pub(crate) fn close(&mut self, outpoint: OutPoint) {
        for question in [self.asked.remove(&outpoint), self.spent.remove(&outpoint)].into_iter().flatten() {
            OPEN.remove(&*self.store, &question.number);
        }
    }

    /// The payments that are spent, each with the height of the next block to [search](Self::searched).
    pub(crate) fn missing(&self) -> impl Iterator<Item = (OutPoint, BasaltHeight)> {
        self.spent.values().map(|it| (it.outpoint, it.from))
    }

    /// Notes that the best chain's block at `height` has been searched for their spends.
    pub(crate) fn searched(&mut self, height: BasaltHeight) {
        self.spent.values_mut().filter(|it| it.from == height).for_each(|it| it.from = height.plus(1));
    }
}
