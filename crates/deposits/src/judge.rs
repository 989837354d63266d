//! Reading Basalt's blocks again, one at a time: for sealed sightings, for [hearsay](super::hearsay), to [look back](super::look_back),
//! for [traces](super::traces), and for the thefts of payments that were [learnt of late](super::learnt_late).
//!
//! They take turns, so none can starve another. Only a block refutes a sighting. A read that fails is made again.

use std::collections::VecDeque;
use std::sync::Arc;

use bitcoin::BlockHash;
use books::basalt::{BasaltBlock, Request};
use books::ledger::Books;
use books::timeouts::BLOCK_RETRY_AFTER;
use chain::{Sighted, Sighting};
use primitives::{BasaltHeight, Digest, Height, Millis, Timer};
use store::SharedStore;

use super::evidence::{Evidence, Fact};
use super::hearsay::{Hearsay, MAX_FROM_BLOCKS, Teller};
use super::look_back::LookBack;
use super::records::{Payment, Source};
use super::sets::Sets;
use super::traces::Traces;
use super::tracker::Tracker;
use crate::timeouts::FALSE_OFFER_PAUSE;

/// Votes wait while sightings are judged, and this many take about 20 ms.
const SIGHTINGS_PER_STEP: usize = 512;

const TOP: BasaltHeight = BasaltHeight(u32::MAX);

/// What a block is read for.
enum Purpose {
    /// Each comes with its sealed block.
    Sealed(Vec<(Sighting, Height)>),
    Hearsay(Teller, Vec<Sighting>),
    LookBack,
    Traces,
    MissedThefts,
}

pub struct Judge {
    pub sets: Sets,
    pub hearsay: Hearsay,
    pub traces: Traces,
    pub(super) look_back: LookBack,
    /// Sealed sightings are judged from this height downwards, and then from the top again. It is `None` once none is left.
    next_height: Option<BasaltHeight>,
    /// The false sightings of unsealed blocks, each with the Basalt block that refutes it, oldest first.
    refuted: VecDeque<(Digest, BlockHash)>,
    /// The block that was connected or read last.
    at_hand: Option<Arc<BasaltBlock>>,
    asked: Option<(Source, Purpose)>,
    turn: u8,
    retry: Timer,
    hearsay_pause: Timer,
}

impl Judge {
    pub(super) fn open(store: SharedStore) -> Self {
        let (hearsay, refuted, at_hand, asked, turn, retry, hearsay_pause) = Default::default();
        let (sets, look_back) = (Sets::new(store.clone()), LookBack::open(store.clone()));
        Self {
            traces: Traces::new(store),
            sets,
            hearsay,
            look_back,
            next_height: Some(TOP),
            refuted,
            at_hand,
            asked,
            turn,
            retry,
            hearsay_pause,
        }
    }

    pub(super) fn has_judged_all(&self) -> bool {
        self.next_height.is_none()
    }

    pub(super) fn is_done(&self, tracker: &Tracker) -> bool {
        let watches = &tracker.watchlist.sealed;
        self.has_judged_all() && watches.is_done() && self.look_back.is_done(watches)
    }

    /// Takes the block that the tracker has just read.
    pub fn block_connected(&mut self, block: Arc<BasaltBlock>, books: &Books, tracker: &Tracker) {
        self.look_back.searched(books.height(), &block, &tracker.watchlist.sealed);
        self.at_hand = Some(block);
    }

    /// Takes a sighting of the sealed `block`. As a rule its verdict is known already.
    pub(super) fn take_sealed(
        &mut self,
        sighting: &Sighting,
        block: Height,
        books: &Books,
        tracker: &Tracker,
    ) {
        let refutes_it = |source: Source| self.refuted.contains(&(sighting.digest(), source.block));
        if tracker.bears_out(books, sighting) {
            tracker.sealed(sighting, block);
        } else if !tracker.records.source_at(books, sighting.height).is_none_or(refutes_it) {
            tracker.sightings.add_unjudged(sighting, block);
            self.next_height = Some(TOP);
        }
    }

    /// Does what the block at hand allows, and returns the next request unless one is outstanding.
    pub fn step(&mut self, books: &Books, tracker: &mut Tracker, now: Millis) -> Option<Request> {
        if self.asked.is_some() || self.retry.is_running(now) {
            return None;
        }
        for _ in 0..5 {
            self.turn = (self.turn + 1) % 5;
            let next = match self.turn {
                0 => self.next_sealed(books, tracker),
                1 => self.next_hearsay(books, tracker, now),
                2 => self.traces.step(books, tracker, &mut self.sets).map(|it| (it, Purpose::Traces)),
                4 => tracker.next_to_search(books).map(|it| (it, Purpose::MissedThefts)),
                _ => self
                    .look_back
                    .step(&tracker.watchlist.sealed, books.height())
                    .map(|it| (it, Purpose::LookBack)),
            };
            let Some((height, purpose)) = next else { continue };
            let source = tracker.records.source_at(books, height)?;
            let Some(block) = self.at_hand.clone().filter(|it| it.hash == source.block) else {
                self.asked = Some((source, purpose));
                return Some(Request::OldBlock(source.block));
            };
            self.read(&block, source, purpose, books, tracker, now);
        }
        None
    }

    fn next_sealed(&mut self, books: &Books, tracker: &Tracker) -> Option<(BasaltHeight, Purpose)> {
        let mut rows = tracker.sightings.unjudged(self.next_height?, SIGHTINGS_PER_STEP);
        if rows.is_empty() {
            rows = tracker.sightings.unjudged(TOP, SIGHTINGS_PER_STEP);
        }
        self.next_height = rows.first().map(|(it, _)| it.height);
        let height = self.next_height?;
        // A reorg has taken its block. They come back with the next one at that height.
        if height > books.height() {
            rows.iter().for_each(|(it, _)| tracker.sightings.remove_unjudged(it));
            return None;
        }
        rows.retain(|(it, _)| self.sets.get(it.epoch).is_some());
        if rows.is_empty() {
            self.pass_over(height);
            return None;
        }
        Some((height, Purpose::Sealed(rows)))
    }

    /// A height that cannot be judged just now holds up no other.
    fn pass_over(&mut self, height: BasaltHeight) {
        self.next_height = Some(BasaltHeight(height.0.saturating_sub(1)));
    }

    fn next_hearsay(
        &mut self,
        books: &Books,
        tracker: &Tracker,
        now: Millis,
    ) -> Option<(BasaltHeight, Purpose)> {
        if self.hearsay_pause.is_running(now) {
            return None;
        }
        let (teller, sightings) = self.hearsay.next_turn(|it| {
            it.height <= books.height() && !tracker.bears_out(books, it) && self.sets.get(it.epoch).is_some()
        })?;
        Some((sightings.first()?.height, Purpose::Hearsay(teller, sightings)))
    }

    /// Takes Basalt's answer. There are no `books` while a deep reorg has them read anew.
    pub fn handle_block(
        &mut self,
        block: Option<Arc<BasaltBlock>>,
        books: Option<&Books>,
        tracker: &mut Tracker,
        now: Millis,
    ) {
        let Some((source, purpose)) = self.asked.take() else { return };
        let Some(block) = block.filter(|it| it.hash == source.block) else {
            if matches!(purpose, Purpose::Sealed(_)) {
                self.pass_over(source.height);
            }
            return self.retry.start(now, BLOCK_RETRY_AFTER);
        };
        if let Some(books) = books.filter(|it| tracker.records.is_on_best_chain(it, source)) {
            self.read(&block, source, purpose, books, tracker, now);
            self.at_hand = Some(block);
        }
    }

    fn read(
        &mut self,
        block: &BasaltBlock,
        source: Source,
        purpose: Purpose,
        books: &Books,
        tracker: &mut Tracker,
        now: Millis,
    ) {
        match purpose {
            Purpose::Sealed(rows) => {
                let evidence = Evidence::gather(block, source, rows.iter().map(|(it, _)| it.outpoint));
                for (sighting, sealed_in) in rows {
                    let Some(set) = self.sets.get(sighting.epoch) else { continue };
                    if let Some(fact) = evidence.judge(&sighting, &set) {
                        tracker.sealed(&sighting, sealed_in);
                        tracker.learn(books, sighting.outpoint, &fact);
                    }
                    tracker.sightings.remove_unjudged(&sighting);
                }
            }
            Purpose::Hearsay(teller, sightings) => {
                let evidence = Evidence::gather(block, source, sightings.iter().map(|it| it.outpoint));
                let mut undone = Vec::new();
                for sighting in sightings {
                    let is_undone =
                        sighting.event == Sighted::Paid && tracker.undone.has_payer(sighting.outpoint.txid);
                    match self.sets.get(sighting.epoch).and_then(|set| evidence.judge(&sighting, &set)) {
                        // A stranger could otherwise have every spend on Basalt stored.
                        Some(Fact::Spent(_)) if tracker.records.payment(sighting.outpoint).is_none() => {
                            self.hearsay_pause.start(now, FALSE_OFFER_PAUSE)
                        }
                        Some(fact) => tracker.learn(books, sighting.outpoint, &fact),
                        None if is_undone => {
                            undone.push(sighting);
                            self.hearsay_pause.start(now, FALSE_OFFER_PAUSE)
                        }
                        None => self.refute(teller, &sighting, source, now),
                    }
                }
                self.traces.add_hearsay(&undone, tracker);
            }
            Purpose::Traces => self.traces.search(block, source, &tracker.records),
            Purpose::MissedThefts => {
                for (outpoint, spending) in tracker.learnt_late.search(block, source) {
                    tracker.learn(books, outpoint, &Fact::Spent(spending));
                }
            }
            Purpose::LookBack => {
                let found = block.transactions.iter().flat_map(|tx| tracker.watchlist.payments(tx));
                for announcement in Vec::from_iter(found) {
                    tracker.track(books, Payment { announcement, mined: source, spent: None });
                }
                self.look_back.searched(source.height, block, &tracker.watchlist.sealed);
            }
        }
    }

    fn refute(&mut self, teller: Teller, sighting: &Sighting, by: Source, now: Millis) {
        match teller {
            Teller::Peer(liar) => {
                self.hearsay.forget(liar);
                self.hearsay_pause.start(now, FALSE_OFFER_PAUSE);
            }
            Teller::Blocks => {
                if self.refuted.len() == MAX_FROM_BLOCKS {
                    self.refuted.pop_front();
                }
                self.refuted.push_back((sighting.digest(), by.block));
            }
        }
    }
}
