//! Judging sightings by Basalt's blocks: the sealed ones, hearsay, and those that need a trace.
//!
//! Only a block refutes a sighting.

use std::collections::VecDeque;

use bitcoin::BlockHash;
use books::basalt::BasaltBlock;
use books::ledger::Books;
use chain::{Sighted, Sighting};
use primitives::{BasaltHeight, Digest, Height, Millis, Timer};
use store::SharedStore;

use super::evidence::{Evidence, Fact};
use super::hearsay::{Hearsay, MAX_FROM_BLOCKS, Teller};
use super::traces::Traces;
use crate::records::Source;
use crate::timeouts::FALSE_OFFER_PAUSE;
use crate::tracker::Tracker;

/// Votes wait while sightings are judged, and this many take about 20 ms.
const SIGHTINGS_PER_STEP: usize = 512;

const TOP: BasaltHeight = BasaltHeight(u32::MAX);

/// What a block is read for.
pub(crate) enum Case {
    /// Each comes with its sealed block.
    Sealed(Vec<(Sighting, Height)>),
    Hearsay(Teller, Vec<Sighting>),
    Traces,
}

pub struct Judge {
    pub(crate) hearsay: Hearsay,
    pub traces: Traces,
    /// Sealed sightings are judged from this height downwards, and then from the top again. It is `None` once none is left.
    next_height: Option<BasaltHeight>,
    /// The false sightings of unsealed blocks, each with the Basalt block that refutes it, oldest first.
    refuted: VecDeque<(Digest, BlockHash)>,
    hearsay_pause: Timer,
}

impl Judge {
    /// How many kinds of case there are.
    pub(crate) const TURNS: u8 = 3;

    pub(crate) fn open(store: SharedStore) -> Self {
        let (hearsay, refuted, hearsay_pause) = Default::default();
        Self { traces: Traces::new(store), hearsay, next_height: Some(TOP), refuted, hearsay_pause }
    }

    /// The next case of the kind whose `turn` it is, with the height of the block that it needs.
    pub(crate) fn next(
        &mut self,
        turn: u8,
        books: &Books,
        tracker: &mut Tracker,
        now: Millis,
    ) -> Option<(BasaltHeight, Case)> {
        match turn {
            0 => self.next_sealed(books, tracker),
            1 => self.next_hearsay(books, tracker, now),
            _ => self.traces.step(books, tracker).map(|it| (it, Case::Traces)),
        }
    }

    pub(crate) fn has_judged_all(&self) -> bool {
        self.next_height.is_none()
    }

    /// Takes a sighting of the sealed `block`. As a rule its verdict is known already.
    pub(crate) fn take_sealed(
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

    fn next_sealed(&mut self, books: &Books, tracker: &mut Tracker) -> Option<(BasaltHeight, Case)> {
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
        rows.retain(|(it, _)| tracker.sets.get(it.epoch).is_some());
        if rows.is_empty() {
            self.pass_over(height);
            return None;
        }
        Some((height, Case::Sealed(rows)))
    }

    /// A height that cannot be judged just now holds up no other.
    pub(crate) fn pass_over(&mut self, height: BasaltHeight) {
        self.next_height = Some(BasaltHeight(height.0.saturating_sub(1)));
    }

    fn next_hearsay(
        &mut self,
        books: &Books,
        tracker: &mut Tracker,
        now: Millis,
    ) -> Option<(BasaltHeight, Case)> {
        if self.hearsay_pause.is_running(now) {
            return None;
        }
        let (teller, sightings) = self.hearsay.next_turn(|it| {
            it.height <= books.height()
                && !tracker.bears_out(books, it)
                && tracker.sets.get(it.epoch).is_some()
        })?;
        Some((sightings.first()?.height, Case::Hearsay(teller, sightings)))
    }

    pub(crate) fn read(
        &mut self,
        block: &BasaltBlock,
        source: Source,
        case: Case,
        books: &Books,
        tracker: &mut Tracker,
        now: Millis,
    ) {
        match case {
            Case::Sealed(rows) => {
                let evidence = Evidence::gather(block, source, rows.iter().map(|(it, _)| it.outpoint));
                for (sighting, sealed_in) in rows {
                    let Some(set) = tracker.sets.get(sighting.epoch) else { continue };
                    if let Some(fact) = evidence.judge(&sighting, &set) {
                        tracker.sealed(&sighting, sealed_in);
                        tracker.learn(books, sighting.outpoint, &fact);
                    }
                    tracker.sightings.remove_unjudged(&sighting);
                }
            }
            Case::Hearsay(teller, sightings) => {
                let evidence = Evidence::gather(block, source, sightings.iter().map(|it| it.outpoint));
                let mut undone = Vec::new();
                for sighting in sightings {
                    let is_undone =
                        sighting.event == Sighted::Paid && tracker.undone.has_payer(sighting.outpoint.txid);
                    match tracker.sets.get(sighting.epoch).and_then(|set| evidence.judge(&sighting, &set)) {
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
            Case::Traces => self.traces.search(block, source, &tracker.records),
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
