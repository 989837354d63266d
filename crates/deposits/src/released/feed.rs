//! Where the sealed chain has a released credit for each account, or sights a payment that it has credited before.
//!
//! A sighting has a row unless this node knows that it comes before its credit. Whether it is true is left to whoever reads the row.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Body, Chain, Credit, Sighted};
use primitives::{Height, Key, Sats, codec};
use store::{SharedStore, Store, Table};

use super::claims::Claim;
use super::rewinds::Rewinds;
use crate::credits::Credits;
use crate::records::Records;

const ROWS: Table<([u8; 32], (Height, u64)), Row> = Table::index("deposits/feed");
/// The blocks up to this one have been read.
const READ: Table<(), Height> = Table::state("deposits/feed-height");

/// Signing waits while blocks are read.
const BLOCKS_AT_ONCE: usize = 256;
const RECORDS_AT_ONCE: usize = 2_048;
/// A block that names nobody is not worth a write. After a restart, up to this many are read again.
const NOTE_EVERY_BLOCKS: u64 = 256;

/// One credit, sighting or undone credit.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub(crate) account: Key,
    pub(crate) height: Height,
    /// Its place among the block's credits, then its sightings, and then what it has undone.
    pub(crate) record: u32,
    pub(crate) kind: Kind,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) output: OutPoint,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    /// The output is the one that paid the vault.
    Credit,
    /// The output is a payment to a deposit address. What the block says of it may be false.
    Sighting,
    /// The output is that of a credit of this amount, which the block has [undone](super::rewinds).
    Undone(Sats),
}

pub struct Feed {
    store: SharedStore,
    read: Height,
}

impl Feed {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { read: READ.get(&*store, &()).unwrap_or_default(), store }
    }

    /// The last block that has been read.
    pub fn height(&self) -> Height {
        self.read
    }

    /// Reads the next sealed blocks. It waits at a credit whose deposits this node has yet to see on Basalt.
    pub(crate) fn follow(&mut self, chain: &Chain, credits: &Credits, records: &Records) {
        if credits.released_until(chain, None) <= self.read {
            self.read = self.read.max(credits.last());
            return;
        }
        let is_known = |it: &Credit| {
            it.payment.is_some()
                || records.has_read(it)
                || chain.undone_credit(it.deposit, it.account).is_some()
        };
        // Only a rewind lets an output be credited again, and looking each one up would take a new node minutes.
        let (mut read, has_rewound) = (0, LazyCell::new(|| chain.has_undone_any_credit()));
        // It passes an undone credit whose transaction it lacks, so as to hold up no other account.
        let unknown = LazyCell::new(|| {
            BTreeSet::from_iter(
                chain
                    .all_undone_credits()
                    .filter(|it| it.payment.is_none() && !records.has_read(it))
                    .map(|it| it.account),
            )
        });
        for height in (self.read.next().0..=credits.last().0).take(BLOCKS_AT_ONCE).map(Height) {
            let Found(block) = chain.block_at(height).filter(|it| it.body.credits.iter().all(is_known))
            else {
                break;
            };
            read += self.add_block(height, &block.body, records, || *has_rewound, |it| unknown.contains(&it));
            self.read = height;
            if read > 0 || height.0.is_multiple_of(NOTE_EVERY_BLOCKS) {
                READ.put(&*self.store, &(), &height);
            }
            if read >= RECORDS_AT_ONCE {
                break;
            }
        }
    }

    /// Returns how many credits and sightings it has.
    fn add_block(
        &self,
        height: Height,
        body: &Body,
        records: &Records,
        has_rewound: impl Fn() -> bool,
        has_unknown_credit: impl Fn(Key) -> bool,
    ) -> usize {
        let credits = body.credits.iter().map(|it| (Kind::Credit, it.account, it.deposit));
        let sightings = body.extension.iter().flat_map(|it| &it.sightings);
        for &sighting in sightings.clone().filter(|it| it.event == Sighted::Paid) {
            records.claims().add(Claim { sighting, block: height });
        }
        let is_earlier = |block: Option<Height>| block.is_some_and(|it| it < height);
        let all =
            Vec::from_iter(credits.chain(sightings.map(|it| (Kind::Sighting, it.account, it.outpoint))));
        let mut sighted = BTreeSet::new();
        for (record, &(kind, account, output)) in (0..).zip(&all) {
            let is_news = match kind {
                Kind::Credit if body.credits.get(record as usize).is_some_and(|it| it.payment.is_some()) => {
                    false
                }
                Kind::Credit => {
                    if !(has_rewound() && is_earlier(records.shares().credited_in(account, output))) {
                        records.shares().credit(account, output, height);
                    }
                    true
                }
                Kind::Sighting => {
                    (is_earlier(records.credited_in(account, output)) || has_unknown_credit(account))
                        && sighted.insert((account, output))
                }
                Kind::Undone(_) => false,
            };
            if is_news {
                let row = Row { account, height, record, kind, output };
                ROWS.put(&*self.store, &(account.0, (height, record.into())), &row);
            }
        }
        all.len()
    }

    /// The account's first row at or after this place, in the blocks that have been read.
    pub(crate) fn row_from(&self, account: Key, height: Height, record: u32) -> Option<Row> {
        let own = ROWS.scan(&*self.store, &(account.0, (height, record.into())), 1).pop();
        let rows = own.into_iter().chain(Rewinds(&*self.store).row_from(account, height, record));
        rows.filter(|it| it.account == account && it.height <= self.read)
            .min_by_key(|it| (it.height, it.record))
    }
}

/// Has all sealed blocks read again. That adds rows, and moves none.
pub fn start_over(store: &dyn Store) {
    READ.remove(store, &());
}
