//! Following the watches and the sightings that Larkspur's blocks record, and choosing what to offer for the next block.

use std::collections::BTreeSet;

use books::ledger::Books;
use chain::{Chain, Extension, Sighting, Watch};
use primitives::{BasaltHeight, Epoch, Height, Sender};
use store::{SharedStore, Table};

use super::coverage;
use super::feed::Feed;
use super::hearsay::Teller;
use super::judge::Judge;
use super::sightings::{self, Subject};
use super::tracker::Tracker;
use super::unsealed_blocks::UnsealedBlocks;

/// The last sealed block whose watches and sightings have been taken in.
const READ: Table<(), Height> = Table::new("deposits/log-read");

/// A step ends after the block that takes it over this many watches and sightings. Each block counts as four more.
const RECORDS_PER_STEP: usize = 2_048;

/// A node that has more sealed blocks than this to take in does not search them for an answer's subject.
const MAX_SEARCHED: usize = 8;

/// So many watches that wait to be derived are listed in memory.
const MOST_AWAITED: usize = 50_000;

pub struct DepositLog {
    store: SharedStore,
    read: Height,
    unsealed: UnsealedBlocks,
    /// The epoch up to which every sealed watch was last derived, and the watches that were sealed since.
    awaited: Option<(Epoch, Vec<Watch>)>,
    pub judge: Judge,
    pub feed: Feed,
}

impl DepositLog {
    pub fn open(store: SharedStore) -> Self {
        let read = READ.get(&*store, &()).unwrap_or_default();
        Self {
            read,
            unsealed: UnsealedBlocks::default(),
            awaited: None,
            feed: Feed::open(store.clone()),
            judge: Judge::open(store.clone()),
            store,
        }
    }

    /// Takes in the next sealed blocks.
    pub fn follow(&mut self, chain: &Chain, books: &Books, tracker: &mut Tracker) {
        tracker.watchlist.sealed.search(chain, self.read);
        if let Some(epoch) = tracker.watchlist.sealed.done_up_to() {
            self.awaited = Some((epoch, Vec::new()));
        }
        let mut records = 0;
        while self.read < chain.sealed().height && records < RECORDS_PER_STEP {
            let is_sealed =
                chain.next_address_records(self.read).is_some_and(|it| it <= chain.sealed().height);
            let Some(block) = is_sealed.then(|| chain.address_records(self.read).next()).flatten() else {
                self.read = chain.sealed().height;
                break;
            };
            block.watches.iter().for_each(|&watch| tracker.watchlist.sealed.add(watch));
            match &mut self.awaited {
                Some((_, awaited)) if awaited.len() < MOST_AWAITED => awaited.extend(&block.watches),
                _ => self.awaited = None,
            }
            for named in BTreeSet::from_iter(block.sightings.iter().map(|it| it.height)) {
                tracker.sightings.add_block(block.height, named);
            }
            // Any other is taken when its Basalt block comes. It delays no answer, since a roll call fixes the node's Basalt height.
            for sighting in block.sightings.iter().filter(|it| it.height <= books.height()) {
                self.judge.take_sealed(sighting, block.height, books, tracker);
            }
            (self.read, records) = (block.height, records + 4 + block.watches.len() + block.sightings.len());
            READ.put(&*self.store, &(), &self.read);
        }
    }

    /// Has the sealed sightings at the books' height judged by the block that has just been connected there.
    pub fn block_connected(&mut self, chain: &Chain, books: &Books, tracker: &Tracker) {
        if let Some(sealed) = chain.header(chain.sealed()) {
            self.judge.look_back.prune(sealed.basalt_height.min(books.height()));
        }
        for height in tracker.sightings.blocks_naming(books.height()) {
            let sightings = chain.address_records(height.minus(1)).take(1).flat_map(|block| block.sightings);
            for sighting in sightings.filter(|it| it.height == books.height()) {
                self.judge.take_sealed(&sighting, height, books, tracker);
            }
        }
    }

    /// Whether every sealed sighting that names `subject` has been judged.
    pub fn has_judged(&self, subject: Subject, chain: &Chain, tracker: &Tracker) -> bool {
        let unread = (self.read < chain.sealed().height).then(|| chain.address_records(self.read));
        let unread = unread.into_iter().flatten().take_while(|it| it.height <= chain.sealed().height);
        let names_it = |it: &Sighting| sightings::subjects(it).contains(&subject);
        unread.enumerate().all(|(count, block)| count < MAX_SEARCHED && !block.sightings.iter().any(names_it))
            && (self.judge.has_judged_all() || !tracker.sightings.has_unjudged(subject))
    }

    /// Whether it has derived the addresses of every sealed watch.
    pub fn has_indexed(&self, chain: &Chain, tracker: &Tracker) -> bool {
        let newest = chain.newest_election(chain.sealed()).map(|it| it.epoch());
        self.has_taken_in(chain) && tracker.watchlist.sealed.done_up_to().is_some_and(|it| Some(it) >= newest)
    }

    /// Whether a watch that it has taken in, and has yet to derive, may name one of these addresses.
    pub fn may_await(&self, watch: &Watch, tracker: &Tracker) -> bool {
        match &self.awaited {
            Some((epoch, awaited)) if watch.epoch <= *epoch => {
                awaited.iter().any(|it| coverage::overlap(it, watch))
            }
            _ => tracker.watchlist.sealed.may_await(watch),
        }
    }

    /// Whether it has taken in every sealed block that has watches or sightings.
    pub fn has_taken_in(&self, chain: &Chain) -> bool {
        self.read >= chain.sealed().height
            || chain.next_address_records(self.read).is_none_or(|it| it > chain.sealed().height)
    }

    /// Whether it has made all that it can of the sealed blocks.
    pub fn is_done(&self, chain: &Chain, tracker: &Tracker) -> bool {
        self.read >= chain.sealed().height && self.judge.is_done(tracker)
    }

    /// Takes a peer's offer, as far as a block could record it.
    pub fn hear(
        &mut self,
        from: Sender,
        is_known: bool,
        offer: Extension,
        chain: &Chain,
        buried: BasaltHeight,
    ) {
        let has_set = |epoch| chain.sealed_set(epoch).is_some();
        self.judge.hearsay.add(
            from,
            is_known,
            Extension::fill(offer.watches, offer.sightings, buried, has_set),
        );
    }

    /// A block's worth of what the best chain lacks.
    pub fn offer(
        &mut self,
        chain: &Chain,
        books: &Books,
        buried: BasaltHeight,
        tracker: &mut Tracker,
    ) -> Extension {
        self.follow(chain, books, tracker);
        if self.read < chain.sealed().height {
            return Extension::default();
        }
        // They are judged ahead of their seal, so that no answer waits for them then.
        self.judge.hearsay.add_sightings(Teller::Blocks, self.unsealed.follow(chain, self.read));

        let own = tracker.watchlist.offers(&self.unsealed);
        let is_needed =
            |it: &_| !self.unsealed.watches.contains_key(it) && tracker.watchlist.sealed.lacks(it);
        let watches = self.judge.hearsay.watches(own, chain.tip().height.0 as usize, is_needed);
        let sightings = tracker.unsighted(chain, books, &self.unsealed);
        Extension::fill(watches, sightings, buried, |epoch| chain.sealed_set(epoch).is_some())
    }
}
