//! The outputs of one Basalt block that may pay a watched address, until each has been recorded.
//!
//! A block can hold 30,000, and the thread that records them also votes and answers roll calls. So they are recorded a part at a time.
//! Meanwhile the node is like one that has yet to [look back](crate::look_back) for them, and says nothing about deposits.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use books::basalt::BasaltBlock;
use books::coins::Address;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Sats, codec};
use store::{Paged, SharedStore};

use crate::records::{READING, Reading, Source, Spending};
use crate::watchlist::Watchlist;

/// So many are recorded with their block. That is several times a busy day's share, so nearly all blocks store no list.
pub(crate) const FIRST_PART: usize = 512;
/// Each later part takes about a millisecond.
pub(crate) const PART: usize = 128;

/// This and [`READING`] are there from the first part until the last. A restart records the whole list again, which writes the same rows.
const OUTPUTS: Paged<Vec<Output>> = Paged::state("deposits/unread-outputs");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Output {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) outpoint: OutPoint,
    pub(crate) amount: Sats,
    pub(crate) address: Address,
    /// Its spend in the same block.
    pub(crate) spent: Option<Spending>,
}

pub(crate) struct Unread {
    store: SharedStore,
    reading: Option<Reading>,
    outputs: Vec<Output>,
    is_stored: bool,
}

/// The outputs of `block` that may pay a watched address. Those of one page of the index come together, so that it is read once.
pub(crate) fn outputs_of(block: &BasaltBlock, mined: Source, watchlist: &Watchlist) -> Vec<Output> {
    let (mut found, mut by_txid) = (Vec::new(), BTreeMap::new());
    for tx in &block.transactions {
        for input in &tx.inputs {
            let Some(siblings) = by_txid.get(&input.txid).cloned() else { continue };
            let siblings: &mut [(_, Output)] = &mut found[siblings];
            if let Ok(place) = siblings.binary_search_by_key(&input.vout, |(_, it)| it.outpoint.vout) {
                siblings[place].1.spent = Some(Spending { by: tx.txid, mined });
            }
        }
        let first = found.len();
        found.extend((0..).zip(&tx.outputs).filter_map(|(vout, output)| {
            let (address, amount) = (Address::of(&output.script_pubkey)?, output.value.into());
            let outpoint = OutPoint::new(tx.txid, vout);
            Some((watchlist.likely_page(address)?, Output { outpoint, amount, address, spent: None }))
        }));
        if found.len() > first {
            by_txid.insert(tx.txid, first..found.len());
        }
    }
    if found.len() > FIRST_PART {
        found.sort_by_cached_key(|&(page, _)| page);
    }
    found.into_iter().map(|(_, output)| output).collect()
}

impl Unread {
    pub(crate) fn open(store: SharedStore) -> Self {
        let (reading, outputs) = (READING.get(&*store, &()), OUTPUTS.get(&*store).unwrap_or_default());
        Self { is_stored: reading.is_some(), reading, outputs, store }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.reading.is_none()
    }

    /// It must be empty.
    pub(crate) fn begin(&mut self, reading: Reading, outputs: Vec<Output>) {
        (self.reading, self.outputs) = (Some(reading), outputs);
    }

    /// Up to `most` outputs, which the caller must record before the store is next written out.
    pub(crate) fn take(&mut self, most: usize) -> Option<(Reading, Vec<Output>)> {
        let (store, reading) = (&*self.store, self.reading?);
        let part = self.outputs.split_off(self.outputs.len().saturating_sub(most));
        if self.outputs.is_empty() {
            (self.reading, self.outputs) = Default::default();
            if std::mem::take(&mut self.is_stored) {
                READING.remove(store, &());
                OUTPUTS.remove(store);
            }
        } else if !std::mem::replace(&mut self.is_stored, true) {
            READING.put(store, &(), &reading);
            OUTPUTS.put(store, &self.outputs);
        }
        Some((reading, part))
    }
}
