//! The writes that are still in memory.
//!
//! A write is only appended to its table's open page. The first read sorts it, so the many tables that a node writes and never reads
//! while it catches up are sorted by the checkpoint's thread.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::{Arc, OnceLock};

use super::page::{Page, PageEntry, compare};
use super::walk::{Row, Span, Walk};

/// A run ends at about this size. Once a process has freed a much larger block, glibc keeps twice as much unused memory for each thread.
const RUN_BYTES: usize = 60 << 10;
/// A table with this many runs joins them whatever their size, since each read visits them all.
const MOST_RUNS: usize = 32;

/// Writes to one table, oldest first.
pub(super) struct Run {
    page: Arc<Page>,
    /// The newest write of each key, in the order of the keys.
    sorted: OnceLock<Vec<usize>>,
    filter: OnceLock<Filter>,
}

/// A Bloom filter of a run's keys, with all of a key's bits in one word. A step that writes 100,000 rows to a table and reads
/// as many would otherwise search dozens of runs for each.
struct Filter(Vec<u64>);

impl Filter {
    const KEYS_PER_WORD: usize = 4;

    fn of(page: &Page) -> Self {
        let mut filter = Self(vec![0; page.len() / Self::KEYS_PER_WORD + 1]);
        for index in 0..page.len() {
            let (word, bits) = filter.place_of(crc32fast::hash(page.key(index)));
            filter.0[word] |= bits;
        }
        filter
    }

    fn may_have(&self, hash: u32) -> bool {
        let (word, bits) = self.place_of(hash);
        self.0[word] & bits == bits
    }

    fn place_of(&self, hash: u32) -> (usize, u64) {
        let bits = [0, 6, 12].into_iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64));
        (((u64::from(hash) * self.0.len() as u64) >> 32) as usize, bits)
    }
}

impl From<Page> for Run {
    fn from(page: Page) -> Self {
        Self { page: page.into(), sorted: OnceLock::new(), filter: OnceLock::new() }
    }
}

impl Run {
    fn sorted(&self) -> &[usize] {
        self.sorted.get_or_init(|| {
            let mut keys = Vec::from_iter((0..self.page.len()).map(|index| (self.page.key(index), index)));
            keys.sort_unstable_by(|a, b| compare(a.0, b.0).then(b.1.cmp(&a.1)));
            keys.dedup_by(|a, b| compare(a.0, b.0).is_eq());
            keys.iter().map(|&(_, index)| index).collect()
        })
    }

    /// `hash` is the key's.
    fn get(&self, key: &[u8], hash: u32) -> Option<Option<&[u8]>> {
        // A short run is soon joined to the next, and its filter would be built again and again.
        let is_long = self.page.size() >= RUN_BYTES / 2;
        if is_long && !self.filter.get_or_init(|| Filter::of(&self.page)).may_have(hash) {
            return None;
        }
        let place = self.sorted().binary_search_by(|&index| compare(self.page.key(index), key)).ok()?;
        Some(self.page.entry(self.sorted()[place]).1)
    }

    pub(super) fn walk<'a>(&'a self, span: Span<'a>) -> Walk<'a> {
        let (sorted, order) = (self.sorted(), |&index: &usize| compare(self.page.key(index), span.from));
        let row = move |&index: &usize| {
            span.covers(self.page.key(index)).then(|| Ok(Row { page: self.page.clone(), index }))
        };
        if span.is_upward {
            Box::new(sorted[sorted.partition_point(|it| order(it).is_lt())..].iter().map_while(row))
        } else {
            Box::new(sorted[..sorted.partition_point(|it| order(it).is_le())].iter().rev().map_while(row))
        }
    }
}

/// The runs of each table, oldest first. A clone shares all its memory.
#[derive(Clone, Default)]
pub(super) struct Writes(Arc<BTreeMap<Arc<str>, Runs>>);

type Runs = Arc<Vec<Arc<Run>>>;

impl Writes {
    /// It joins the newest runs until each is full, or over twice as long as the next.
    pub(super) fn add(&mut self, table: &str, mut page: Page) {
        let runs = Arc::make_mut(Arc::make_mut(&mut self.0).entry(table.into()).or_default());
        let (mut kept, mut size) = (runs.len(), page.size());
        let most = if runs.len() < MOST_RUNS { 2 * RUN_BYTES } else { usize::MAX };
        while let Some(last) = runs[..kept].last().map(|run| run.page.size())
            && last <= 2 * size
            && last + size <= most
        {
            (kept, size) = (kept - 1, size + last);
        }
        if kept < runs.len() {
            page = Page::joined(&Vec::from_iter(runs[kept..].iter().map(|run| &*run.page).chain([&page])));
        }
        runs.splice(kept.., [Arc::new(page.into())]);
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(|name| &**name)
    }

    fn runs(&self, table: &str) -> &[Arc<Run>] {
        self.0.get(table).map_or(&[], |runs| runs)
    }

    /// The newest value or removal under `key`, if there is either.
    pub(super) fn get(&self, table: &str, key: &[u8]) -> Option<Option<Vec<u8>>> {
        let hash = crc32fast::hash(key);
        self.runs(table).iter().rev().find_map(|run| run.get(key, hash)).map(|value| value.map(Vec::from))
    }

    pub(super) fn walks<'a>(
        &'a self,
        table: &str,
        span: Span<'a>,
    ) -> impl Iterator<Item = Walk<'a>> + use<'a> {
        self.runs(table).iter().map(move |run| run.walk(span))
    }
}

/// The writes since the last checkpoint began.
#[derive(Default)]
pub(super) struct Overlay {
    closed: Writes,
    tables: Vec<OpenTable>,
}

struct OpenTable {
    name: &'static str,
    /// The writes since it was last read.
    page: Page,
    /// How many of its newest writes the log lacks.
    unlogged: usize,
}

impl Overlay {
    pub(super) fn put(&mut self, name: &'static str, entry: PageEntry<'_>) {
        let place = self.tables.iter().position(|table| table.name == name).unwrap_or_else(|| {
            self.tables.push(OpenTable { name, page: Page::default(), unlogged: 0 });
            self.tables.len() - 1
        });
        let OpenTable { page, unlogged, .. } = &mut self.tables[place];
        page.push(entry);
        *unlogged += 1;
        if page.size() >= RUN_BYTES {
            self.closed.add(name, take(page));
        }
    }

    /// Every write so far to the `only` table that will be read, or else to all.
    pub(super) fn writes(&mut self, only: Option<&str>) -> &Writes {
        for OpenTable { name, page, .. } in &mut self.tables {
            if page.len() > 0 && only.is_none_or(|only| only == *name) {
                self.closed.add(name, take(page));
            }
        }
        &self.closed
    }

    /// Each table's writes since the last call, oldest first.
    pub(super) fn take_unlogged(&mut self) -> Vec<(&str, Vec<PageEntry<'_>>)> {
        self.writes(None);
        let of_table = |OpenTable { name, unlogged, .. }| {
            let pages = self.closed.runs(name).iter().map(|run| &run.page);
            let all = pages.flat_map(|page| (0..page.len()).map(|index| page.entry(index)));
            let mut newest = Vec::from_iter(all.rev().take(unlogged));
            newest.reverse();
            (name, newest)
        };
        self.tables.drain(..).map(of_table).collect()
    }
}
