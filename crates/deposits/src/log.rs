//! Following the credits, the watches and the sightings that Larkspur's blocks record, and choosing what to offer for the next block.

use std::collections::BTreeSet;
use std::sync::Arc;

use books::basalt::BasaltBlock;
use books::ledger::Books;
use chain::{Chain, Extension, Header, Rules, Watch};
use primitives::{BasaltHeight, Epoch, Height, Sender};
use store::{SharedStore, Sieve, Table};

use crate::coverage;
use crate::credits::Credits;
use crate::look_back::oldest_of_interest;
use crate::offers::Offers;
use crate::released::feed::Feed;
use crate::released::hearsay::Teller;
use crate::released::vouching::Vouching;
use crate::rereads::Rereads;
use crate::tracker::Tracker;
use crate::unsealed_blocks::UnsealedBlocks;

/// The last sealed block whose watches and sightings have been taken in.
const READ: Table<(), Height> = Table::state("deposits/log-read");

/// A step ends after the block that takes it over this many watches and sightings. Each block counts as four more.
const RECORDS_PER_STEP: usize = 2_048;

/// So many watches that wait to be derived are listed in memory.
const MOST_AWAITED: usize = 50_000;

pub struct DepositLog {
    store: SharedStore,
    pub(crate) read: Height,
    unsealed: UnsealedBlocks,
    /// The epoch up to which every sealed watch was last derived, and the watches that were sealed since.
    awaited: Option<(Epoch, Vec<Watch>)>,
    offers: Offers,
    pub(crate) credits: Credits,
    pub rereads: Rereads,
    pub(crate) released_feed: Feed,
    pub vouching: Vouching,
}

impl DepositLog {
    pub fn open(store: SharedStore, tracker: &Tracker) -> Self {
        let read = READ.get(&*store, &()).unwrap_or_default();
        Self {
            read,
            unsealed: UnsealedBlocks::default(),
            awaited: None,
            offers: Offers::default(),
            credits: Credits::open(store.clone()),
            released_feed: Feed::open(store.clone()),
            vouching: Vouching::default(),
            rereads: Rereads::open(store.clone(), &tracker.records),
            store,
        }
    }

    /// Takes in the credits of the next sealed blocks.
    pub fn follow_credits(&mut self, chain: &Chain, tracker: &Tracker) {
        self.credits.follow(chain, &tracker.records);
        self.released_feed.follow(chain, &self.credits, &tracker.records);
    }

    /// Takes in their watches and sightings.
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
                self.rereads.judge.take_sealed(sighting, block.height, books, tracker);
            }
            (self.read, records) = (block.height, records + 4 + block.watches.len() + block.sightings.len());
            READ.put(&*self.store, &(), &self.read);
        }
        self.rereads.before_snapshot.take_claims(books, &tracker.records);
        self.rereads.before_snapshot.has_addresses = self.has_indexed(chain, tracker);
    }

    /// Takes the block that the tracker has just read, and has the sealed sightings at its height judged by it.
    pub fn block_connected(
        &mut self,
        block: Arc<BasaltBlock>,
        chain: &Chain,
        books: &Books,
        tracker: &Tracker,
    ) {
        self.rereads.before_snapshot.block_connected(&block, books, chain, &tracker.records);
        self.rereads.block_connected(block, books, tracker);
        // A watch may still be waiting for any later seal.
        let sealed = chain.sealed_header().basalt_height.min(books.height());
        self.rereads.look_back.prune(oldest_of_interest(chain, books, sealed));
        for height in tracker.sightings.blocks_naming(books.height()) {
            let sightings = chain.address_records(height.minus(1)).take(1).flat_map(|block| block.sightings);
            for sighting in sightings.filter(|it| it.height == books.height()) {
                self.rereads.judge.take_sealed(&sighting, height, books, tracker);
            }
        }
    }

    /// Whether it has taken in the watches and the credits of the blocks up to `height`.
    pub fn has_passed(&self, height: Height) -> bool {
        self.read.min(self.credits.last()) >= height
    }

    /// Adds to `sieve` the deposits that the blocks up to `last` have credited. The log of credits is kept from `first_credit` on.
    pub fn give_up(
        &mut self,
        chain: &Chain,
        last: &Header,
        first_credit: u64,
        tracker: &Tracker,
        sieve: &mut Sieve,
    ) {
        self.credits.give_up(chain, last.height, sieve);
        self.rereads.before_snapshot.give_up(last.basalt_height, &tracker.records);
        tracker.records.give_up(last, first_credit, sieve);
    }

    /// It stays true for as long as the store lasts.
    pub fn has_joined_or_pruned(&self) -> bool {
        self.rereads.before_snapshot.has_begun()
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
        let watches = &tracker.watchlist.sealed;
        self.read.min(self.credits.last()) >= chain.sealed().height
            && !tracker.is_reading()
            && watches.is_done()
            && self.rereads.look_back.is_done(watches)
            && self.rereads.judge.has_judged_all()
    }

    /// Whether it has nothing left to do at all, old blocks and answers' wishes included.
    pub fn is_idle(&self, chain: &Chain, tracker: &Tracker) -> bool {
        self.is_done(chain, tracker)
            && !self.credits.is_busy()
            && self.released_feed.height() >= chain.sealed().height
            && self.rereads.judge.traces.is_idle()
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
        let Extension { watches, sightings } =
            Extension::fill(offer.watches, offer.sightings, buried, |it| rules_if_sealed(chain, it));
        self.offers.add(from, is_known, watches);
        self.rereads.judge.hearsay.add(from, sightings);
    }

    /// Drops the offer of a peer that has gone.
    pub fn forget(&mut self, peer: Sender) {
        self.offers.forget(peer);
        self.rereads.judge.hearsay.forget(peer);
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
        self.rereads.judge.hearsay.add_sightings(Teller::Blocks, self.unsealed.follow(chain, self.read));

        let own = tracker.watchlist.offers(&self.unsealed);
        let is_needed =
            |it: &_| !self.unsealed.watches.contains_key(it) && tracker.watchlist.sealed.lacks(it);
        let watches = self.offers.watches(own, chain.tip().height.0 as usize, is_needed);
        let sightings = tracker.unsighted(chain, books, &self.unsealed);
        Extension::fill(watches, sightings, buried, |it| rules_if_sealed(chain, it))
    }
}

fn rules_if_sealed(chain: &Chain, epoch: Epoch) -> Option<Rules> {
    chain.sealed_set(epoch).map(|_| chain.rules_of_set(epoch))
}
