//! Reading Basalt's blocks again, one at a time: to [look back](crate::look_back) or [before a snapshot](crate::before_snapshot), for the thefts of payments that were
//! [learnt of late](crate::learnt_late), and for the [judge](crate::released::judge) of sightings.
//!
//! They take turns, so none can starve another. A read that fails is made again.

use std::sync::Arc;

use books::basalt::{Answer, BasaltBlock, Failure, Request};
use books::ledger::Books;
use books::timeouts::BLOCK_RETRY_AFTER;
use chain::Chain;
use primitives::{Millis, Timer};
use store::SharedStore;

use crate::before_snapshot::BeforeSnapshot;
use crate::look_back::LookBack;
use crate::records::{Records, Source};
use crate::released::judge::{Case, Judge};
use crate::tracker::{Occasion, Tracker};

const TURNS: u8 = 3 + Judge::TURNS;

/// What a block is read for.
enum Purpose {
    LookBack,
    BeforeSnapshot,
    MissedThefts,
    Released(Case),
}

pub struct Rereads {
    pub(crate) look_back: LookBack,
    pub(crate) before_snapshot: BeforeSnapshot,
    pub judge: Judge,
    /// The block that was connected or read last.
    at_hand: Option<Arc<BasaltBlock>>,
    asked: Option<(Source, Purpose)>,
    turn: u8,
    retry: Timer,
}

impl Rereads {
    pub(crate) fn open(store: SharedStore, records: &Records) -> Self {
        let (at_hand, asked, turn, retry) = Default::default();
        Self {
            look_back: LookBack::open(store.clone()),
            before_snapshot: BeforeSnapshot::open(store.clone(), records),
            judge: Judge::open(store),
            at_hand,
            asked,
            turn,
            retry,
        }
    }

    /// Takes the block that the tracker has just read.
    pub(crate) fn block_connected(&mut self, block: Arc<BasaltBlock>, books: &Books, tracker: &Tracker) {
        self.look_back.searched(books.height(), &block, &tracker.watchlist.sealed);
        self.at_hand = Some(block);
    }

    /// Does what the block at hand allows, and returns the next request unless one is outstanding.
    pub fn step(
        &mut self,
        chain: &Chain,
        books: &Books,
        tracker: &mut Tracker,
        now: Millis,
    ) -> Option<Request> {
        if self.asked.is_some() || self.retry.is_running(now) {
            return None;
        }
        for _ in 0..TURNS {
            self.turn = (self.turn + 1) % TURNS;
            let next = match self.turn.checked_sub(Judge::TURNS) {
                None => self
                    .judge
                    .next(self.turn, books, tracker, now)
                    .map(|(it, case)| (it, Purpose::Released(case))),
                Some(0) => self
                    .look_back
                    .step(&tracker.watchlist.sealed, self.before_snapshot.unread(), books.height())
                    .map(|it| (it, Purpose::LookBack)),
                Some(1) => {
                    self.before_snapshot.wanted(chain, books, now).map(|it| (it, Purpose::BeforeSnapshot))
                }
                Some(_) => tracker.next_to_search(books).map(|it| (it, Purpose::MissedThefts)),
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

    /// Takes Basalt's answer. There are no `books` while a deep reorg has them read anew.
    pub fn handle_block(
        &mut self,
        block: Answer<Arc<BasaltBlock>>,
        books: Option<&Books>,
        tracker: &mut Tracker,
        now: Millis,
    ) {
        let Some((source, purpose)) = self.asked.take() else { return };
        let is_gone = matches!(block, Err(Failure::Gone));
        let Some(block) = block.ok().filter(|it| it.hash == source.block) else {
            match (purpose, books) {
                (Purpose::Released(Case::Sealed(_)), _) => self.judge.pass_over(source.height),
                (Purpose::BeforeSnapshot, _) if is_gone => self.before_snapshot.note_gone(now),
                (Purpose::LookBack, Some(books)) if is_gone => self.look_back.note_gone(books.height()),
                _ => {}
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
            Purpose::LookBack => {
                tracker.read_block(books, block, source, Occasion::NewAddresses);
                self.look_back.searched(source.height, block, &tracker.watchlist.sealed);
            }
            Purpose::BeforeSnapshot => {
                tracker.read_block(books, block, source, Occasion::Unbooked);
                self.before_snapshot.searched(source.height, block);
                self.look_back.searched(source.height, block, &tracker.watchlist.sealed);
            }
            Purpose::MissedThefts => {
                tracker.read_block(books, block, source, Occasion::MissingSpend);
                tracker.learnt_late.searched(source.height);
            }
            Purpose::Released(case) => self.judge.read(block, source, case, books, tracker, now),
        }
    }
}
