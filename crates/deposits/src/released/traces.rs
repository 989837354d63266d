//! Finding a forwarded payment by its txid, when something has been said of it that names no block, or a block that does not hold it.
//!
//! The payment lies at or below its forward, as a rule in the block before. So a trace reads Basalt's best chain downwards from there.
//! If a deep reorg has undone the forward, the payment's transaction is among the [undone](super::undone) ones.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, TxOut};
use books::basalt::BasaltBlock;
use books::ledger::Books;
use chain::Sighting;
use policy::view::announcement::{Announcement, MAX_POOLED};
use primitives::{BasaltHeight, Key, Sats};
use store::SharedStore;

use super::evidence::pays;
use super::signed;
use crate::records::{Payment, Records, Source};
use crate::tracker::Tracker;

/// Votes wait while addresses are derived, and this many take about 20 ms.
const CHECKS_PER_STEP: usize = 512;

/// Peers and coordinators can say anything of a payment.
const MOST_LEADS: usize = 1_024;

struct Trace {
    /// What has been said of the payment's address besides its claims. Their amounts do not count.
    leads: Vec<Sighting>,
    progress: Progress,
}

enum Progress {
    Searching {
        forward: Source,
        next: BasaltHeight,
    },
    /// An undone transaction has no block.
    Found {
        output: Option<TxOut>,
        mined: Option<Source>,
    },
}

pub struct Traces {
    store: SharedStore,
    /// The payments that answers have lacked, each with the account that its forward names.
    asked: RefCell<BTreeMap<OutPoint, Key>>,
    open: BTreeMap<OutPoint, Trace>,
    /// Basalt's tip when the signed forwards were last looked at.
    tip: Option<BlockHash>,
}

impl Traces {
    pub(crate) fn new(store: SharedStore) -> Self {
        Self { store, asked: RefCell::default(), open: BTreeMap::new(), tip: None }
    }

    /// Has a payment traced. The request may be dropped, so make it whenever an answer lacks the payment.
    pub(crate) fn ask(&self, outpoint: OutPoint, account: Key) {
        let mut asked = self.asked.borrow_mut();
        if asked.len() + self.open.len() < MAX_POOLED && !self.open.contains_key(&outpoint) {
            asked.insert(outpoint, account);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.asked.borrow().is_empty()
    }

    /// Has these checked against the undone transactions that they name.
    pub(crate) fn add_hearsay(&mut self, sightings: &[Sighting], tracker: &Tracker) {
        for of_transaction in sightings.chunk_by(|a, b| a.outpoint.txid == b.outpoint.txid) {
            let Some(tx) = tracker.undone.transaction(of_transaction[0].outpoint.txid) else { continue };
            for sighting in of_transaction.iter().take(MAX_POOLED.saturating_sub(self.open.len())) {
                let output = tx.output.get(sighting.outpoint.vout as usize).cloned();
                self.add(sighting.outpoint, Some(*sighting), Progress::Found { output, mined: None });
            }
        }
    }

    fn add(&mut self, outpoint: OutPoint, lead: Option<Sighting>, progress: Progress) -> &mut Trace {
        let trace = self.open.entry(outpoint).or_insert(Trace { leads: Vec::new(), progress });
        trace.leads.extend(lead.filter(|it| trace.leads.len() < MOST_LEADS && !trace.leads.contains(it)));
        trace
    }

    /// Does a bounded part of the work, and returns the height of the block that it must [search](Self::search) next.
    pub(crate) fn step(&mut self, books: &Books, tracker: &mut Tracker) -> Option<BasaltHeight> {
        if self.tip.replace(books.block()) != Some(books.block()) {
            self.open.retain(|_, trace| match trace.progress {
                Progress::Searching { forward, .. } => tracker.records.is_on_best_chain(books, forward),
                Progress::Found { .. } => true,
            });
            self.add_signed(books, tracker);
        }
        self.add_asked(books, tracker);
        let mut checks = CHECKS_PER_STEP;
        self.open.retain(|&outpoint, trace| {
            let is_over = match trace.progress {
                _ if tracker.payment(books, outpoint).is_some() => true,
                Progress::Searching { next, .. } => tracker.records.source_at(books, next).is_none(),
                Progress::Found { .. } => trace.check(outpoint, books, tracker, &mut checks).is_some(),
            };
            !is_over
        });
        let heights = self.open.values().filter_map(|it| match it.progress {
            Progress::Searching { next, .. } => Some(next),
            Progress::Found { .. } => None,
        });
        heights.max()
    }

    fn add_signed(&mut self, books: &Books, tracker: &Tracker) {
        let store = self.store.clone();
        for signed in signed::all(&*store) {
            let is_unknown = |it: &&Announcement| tracker.payment(books, it.deposit.outpoint).is_none();
            let mut unknown = signed.payments.iter().filter(is_unknown).peekable();
            let Some(Announcement { deposit, .. }) = unknown.peek() else {
                signed::remove(&*store, &signed);
                continue;
            };
            let forward = tracker.forward_of(books, deposit.outpoint, deposit.account);
            let Some(forward) = forward.filter(|it| it.by == signed.forward).map(|it| it.mined) else {
                continue;
            };
            for &announcement in unknown {
                let lead = Payment { announcement, mined: forward, spent: None }.sighting();
                self.add(lead.outpoint, Some(lead), Progress::Searching { forward, next: forward.height });
            }
        }
    }

    fn add_asked(&mut self, books: &Books, tracker: &Tracker) {
        let mut undone = BTreeMap::new();
        for _ in 0..CHECKS_PER_STEP {
            let Some((outpoint @ OutPoint { txid, vout }, account)) = self.asked.get_mut().pop_first() else {
                return;
            };
            let known = tracker.records.payment(outpoint).map(|it| it.sighting());
            if let Some(forward) = tracker.forward_of(books, outpoint, account).map(|it| it.mined) {
                self.add(outpoint, known, Progress::Searching { forward, next: forward.height });
            } else if let Some(tx) = undone.entry(txid).or_insert_with(|| tracker.undone.transaction(txid)) {
                let output = tx.output.get(vout as usize).cloned();
                self.add(outpoint, None, Progress::Found { output, mined: None });
            }
        }
    }

    /// Takes a block of the best chain.
    pub(crate) fn search(&mut self, block: &BasaltBlock, source: Source, records: &Records) {
        for tx in &block.transactions {
            let outputs = OutPoint::new(tx.txid, 0)..=OutPoint::new(tx.txid, u32::MAX);
            for (outpoint, trace) in self.open.range_mut(outputs) {
                let output = tx.outputs.get(outpoint.vout as usize).cloned();
                trace.progress = Progress::Found { output, mined: Some(source) };
                records.fill_in_paid(*outpoint, tx);
            }
        }
        self.open.retain(|_, trace| match &mut trace.progress {
            Progress::Searching { next, .. } if *next == source.height => {
                *next = BasaltHeight(next.0.saturating_sub(1));
                source.height > BasaltHeight::ZERO
            }
            _ => true,
        });
    }
}

impl Trace {
    /// Takes on the payment if a lead or a claim is true, and drops those that are false. `None` if it needs another step.
    fn check(
        &mut self,
        outpoint: OutPoint,
        books: &Books,
        tracker: &mut Tracker,
        checks: &mut usize,
    ) -> Option<()> {
        let Progress::Found { output, mined } = &self.progress else { return None };
        if mined.is_none() && tracker.records.payment(outpoint).is_some() {
            return Some(());
        }
        loop {
            *checks = checks.checked_sub(1)?;
            let claim = tracker.records.claims().about(outpoint).next();
            let amount = output.as_ref().map_or(Sats::ZERO, |it| it.value.into());
            let lead = self.leads.last().map(|&it| Sighting { amount, ..it });
            let Some(said) = claim.map(|it| it.sighting).or(lead) else {
                return Some(());
            };
            let set = tracker.sets.get(said.epoch)?;
            if output.as_ref().is_some_and(|output| pays(output, &said, &set)) {
                let mined = mined.unwrap_or(Source { height: said.height, block: BlockHash::all_zeros() });
                tracker.track(books, Payment { announcement: Announcement::from(&said), mined, spent: None });
                return Some(());
            }
            match claim {
                Some(claim) => tracker.records.claims().remove(&claim),
                None => _ = self.leads.pop(),
            }
        }
    }
}
