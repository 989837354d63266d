//! Which references a chain has used. The newest are in memory, and the others in the runs of the [list](super::reference_list).

use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use primitives::Height;
use store::{RUN_COUNT, RunEntry, SharedStore, Store};

use super::reference_list::{self, End, Half, entries_of, half};
use super::tables::{BEST, BLOCKS, REFERENCES};
use crate::types::{Block, Params, ReferenceKey, Request, Rules};

/// An entry in a form that compares without a call into the C library.
type Numbers = (u128, u128);

fn numbers([key, value]: RunEntry) -> Numbers {
    (u128::from_ne_bytes(key), u128::from_ne_bytes(value))
}

/// The references that are used at one block, on any branch. A clone shares all its memory.
///
/// **The value is right only while the blocks that its branch shares with the best chain stay there.**
#[derive(Clone)]
pub(crate) struct UsedReferences {
    store: SharedStore,
    /// The runs to search.
    runs: Range<u64>,
    /// The best chain's entries that are in no run, each with the height of its first block. A sealed one may have 0.
    recent: OrdMap<Numbers, Height>,
    /// The height up to which the blocks are the best chain's. It is never below the sealed block.
    shared: Height,
    /// Those of the branch's own blocks.
    own: OrdSet<ReferenceKey>,
}

impl UsedReferences {
    /// Whether the request has a reference, and its account has used it.
    pub(crate) fn contains(&self, request: &Request, rules: Rules) -> bool {
        request.reference_key().is_some_and(|key| self.has(key, rules))
    }

    pub(crate) fn has(&self, key: ReferenceKey, rules: Rules) -> bool {
        let is_listed = || !self.shared_uses(key).is_empty();
        if rules.shortens_reference_keys() {
            let mut neighbours = [self.own.get_prev(&key), self.own.get_next(&key)].into_iter().flatten();
            return neighbours.any(|&it| half(it) == half(key)) || is_listed();
        }
        // No snapshot is older than the short keys, so a node that follows these rules has indexed every block.
        let is_indexed =
            || REFERENCES.get(&*self.store, &key).is_some_and(|(height, _)| height <= self.shared);
        self.own.contains(&key) || (is_listed() && is_indexed())
    }

    /// The values that the shared blocks have for `key`. Only blocks of the oldest rules can give it several.
    pub(crate) fn shared_uses(&self, key: ReferenceKey) -> Vec<Half> {
        let (key, mut uses) = (half(key), Vec::new());
        if !self.runs.is_empty() {
            uses = self.store.find_in_runs(key, self.runs.clone());
        }
        let recent = self.recent.range(numbers([key, [0; 16]])..=numbers([key, [u8::MAX; 16]]));
        uses.extend(recent.filter(|&(_, &height)| height <= self.shared).map(|(it, _)| it.1.to_ne_bytes()));
        uses
    }

    /// `rules` are those of the block that records it.
    pub(crate) fn insert(&mut self, request: &Request, rules: Rules) {
        self.own.extend(request.reference_key().into_iter().chain(request.case_mark_key(rules)));
    }

    /// The same, for judging only the block that has been [searched for](Searched::for_block).
    pub(crate) fn after(self, Searched(runs): Searched) -> Self {
        Self { runs: runs..self.runs.end, ..self }
    }
}

/// How many of the first runs are known to have none of a block's references. Runs never change, so any thread can find that out ahead of time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Searched(u64);

impl Searched {
    pub(crate) fn for_block(store: &dyn Store, block: &Block) -> Self {
        let mut keys = block.body.requests.iter().filter_map(Request::reference_key).peekable();
        let runs = keys.peek().and_then(|_| RUN_COUNT.get(store, &()));
        let lack_all = |&runs: &u64| keys.all(|key| store.find_in_runs(half(key), 0..runs).is_empty());
        runs.filter(lack_all).map(Self).unwrap_or_default()
    }
}

/// The references of the best chain. **It is right only while it is told of each block that joins that chain, leaves it or is sealed.**
#[derive(Clone)]
pub(crate) struct BestReferences {
    used: UsedReferences,
    end: End,
    /// The entries of each block that the list does not cover yet.
    unsealed: OrdMap<Height, Arc<[RunEntry]>>,
}

impl BestReferences {
    /// It reads the blocks that the list does not cover. If an earlier release wrote the store, those include sealed ones, which it adds.
    pub(crate) fn load(store: SharedStore, params: &Params, sealed: Height, tip: Height) -> Option<Self> {
        let mut end = End::of(&*store);
        let entries_at = |height| Some(entries_of(&BLOCKS.get(&*store, &BEST.get(&*store, &height)?.id())?));
        while end.height < sealed {
            end.advance(&*store, params, &entries_at(end.height.next())?);
            if store.has_backlog() {
                store.write_out().ok()?;
            }
        }
        let recent = sealed_tail(&*store);
        let (runs, shared, own) = (0..end.runs(), Height::MAX, OrdSet::new());
        let used = UsedReferences { store: store.clone(), runs, recent, shared, own };
        let mut best = Self { used, end, unsealed: OrdMap::new() };
        for height in (sealed.next().0..=tip.0).map(Height) {
            best.connect(height, entries_at(height)?);
        }
        Some(best)
    }

    /// The same on a snapshot of the store as it is now.
    pub(crate) fn frozen_in(&self, store: SharedStore) -> Self {
        Self { used: UsedReferences { store, ..self.used.clone() }, ..self.clone() }
    }

    pub(crate) fn at_tip(&self) -> &UsedReferences {
        &self.used
    }

    /// Those at the sealed block or a later one.
    pub(crate) fn up_to(&self, height: Height) -> UsedReferences {
        UsedReferences { shared: height, ..self.used.clone() }
    }

    pub(crate) fn connect(&mut self, height: Height, entries: Vec<RunEntry>) {
        add_recent(&mut self.used.recent, height, &entries);
        self.unsealed.insert(height, entries.into());
    }

    pub(crate) fn disconnect(&mut self, height: Height) {
        for &entry in self.unsealed.remove(&height).unwrap_or_default().iter() {
            if self.used.recent.get(&numbers(entry)) == Some(&height) {
                self.used.recent.remove(&numbers(entry));
            }
        }
    }

    /// Adds the block above the sealed one to the list. Returns the entries that have moved into runs, to be [forgotten](Self::forget).
    pub(crate) fn seal_next(&mut self, params: &Params) -> Vec<RunEntry> {
        let entries = self.unsealed.remove(&self.end.height.next()).unwrap_or_default();
        self.end.advance(&*self.used.store, params, &entries)
    }

    /// Looks for the `moved` entries in the runs from now on. One seal can move a month's, so it handles those or the rest, whichever are fewer.
    pub(crate) fn forget(&mut self, moved: &[RunEntry]) {
        self.used.runs.end = self.end.runs();
        if 2 * moved.len() <= self.used.recent.len() {
            moved.iter().for_each(|&entry| _ = self.used.recent.remove(&numbers(entry)));
        } else {
            self.used.recent = sealed_tail(&*self.used.store);
            for (&height, entries) in &self.unsealed {
                add_recent(&mut self.used.recent, height, entries);
            }
        }
    }
}

/// The list's entries that fill no run yet.
fn sealed_tail(store: &dyn Store) -> OrdMap<Numbers, Height> {
    reference_list::tail(store).into_iter().map(|it| (numbers(it), Height::ZERO)).collect()
}

fn add_recent(recent: &mut OrdMap<Numbers, Height>, height: Height, entries: &[RunEntry]) {
    entries.iter().for_each(|&entry| _ = recent.entry(numbers(entry)).or_insert(height));
}
