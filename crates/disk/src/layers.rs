//! All of a store but its newest writes: the segments, and the writes that are on their way into one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use store::StoreError;

use super::segment::{Segment, Tables};
use super::tree::{Tree, fingerprint};
use super::walk::{Span, Walk};
use super::writes::Writes;

/// A segment is merged with all newer ones once those are this many times its size. More would write less and read more.
const MERGE_RATIO: u64 = 6;
/// The same for a node that is catching up. It answers no client, and so reads little.
const MERGE_RATIO_AFTER_A_BACKLOG: u64 = 15;

/// A merge gets through about this much in the time that a scan takes to pass over one removed row.
const BYTES_A_STEP: u64 = 64;

/// Each list has its oldest first.
#[derive(Clone, Default)]
pub(super) struct Layers {
    pub(super) segments: Vec<Arc<Segment>>,
    /// Those of the segments, by table.
    trees: Arc<Trees>,
    pub(super) frozen: Vec<Frozen>,
}

type Trees = BTreeMap<Arc<str>, Vec<Arc<Tree>>>;

#[derive(Clone)]
pub(super) struct Frozen {
    pub(super) writes: Writes,
    pub(super) bytes: u64,
}

impl Layers {
    pub(super) fn of(segments: &[Arc<Segment>], frozen: &[Frozen]) -> Self {
        let mut trees = Trees::new();
        for (table, tree) in segments.iter().flat_map(|segment| &segment.trees) {
            trees.entry(table.clone()).or_default().push(tree.clone());
        }
        Self { segments: segments.into(), trees: trees.into(), frozen: frozen.into() }
    }

    fn trees(&self, table: &str) -> &[Arc<Tree>] {
        self.trees.get(table).map_or(&[], |trees| trees)
    }

    /// The newest value under `key`, unless that is a removal.
    pub(super) fn get(&self, table: &str, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        if let Some(value) = self.frozen.iter().rev().find_map(|frozen| frozen.writes.get(table, key)) {
            return Ok(value);
        }
        let print = fingerprint(key);
        self.trees(table).iter().rev().find_map(|tree| tree.get(key, print).transpose()).unwrap_or(Ok(None))
    }

    pub(super) fn walks<'a>(&'a self, table: &'a str, span: Span<'a>) -> impl Iterator<Item = Walk<'a>> {
        let frozen = self.frozen.iter().flat_map(move |frozen| frozen.writes.walks(table, span));
        self.trees(table).iter().filter_map(move |tree| tree.walk(span)).chain(frozen)
    }

    /// The rows of one segment that can stand for all these layers, on top of `older`.
    ///
    /// A removal stays only while it hides something. Every block leaves some, and a start would otherwise pass over them all.
    pub(super) fn flattened<'a>(&'a self, older: &'a Self) -> Tables<'a> {
        let frozen = self.frozen.iter().flat_map(|frozen| frozen.writes.tables());
        let tables = BTreeSet::from_iter(self.trees.keys().map(|name| &**name).chain(frozen));
        Box::new(tables.into_iter().map(move |table| {
            let rows = Span::ALL.newest(self.walks(table, Span::ALL)).filter_map(move |row| match row {
                Ok(row) if row.entry().1.is_none() => {
                    older.get(table, row.key()).map(|hidden| hidden.map(|_| row)).transpose()
                }
                row => Some(row),
            });
            (table, Box::new(rows) as Walk<'a>)
        }))
    }

    /// Notes that a scan has passed over `steps` removed rows, of which `key` is a sample.
    pub(super) fn note_waste(&self, table: &str, key: &[u8], steps: u64) -> Result<(), StoreError> {
        // No merge helps while the removal is only in memory.
        let mut is_removed = false;
        for tree in self.trees(table).iter().rev() {
            match tree.get(key, fingerprint(key))? {
                Some(None) => is_removed = true,
                Some(Some(_)) if is_removed => _ = tree.file.wasted_steps.fetch_add(steps, Relaxed),
                _ => {}
            }
        }
        Ok(())
    }
}

/// How many of the newest of `segments` should be merged, if any. Only a merge for whose size `has_room` holds is considered.
///
/// Sizes alone would leave a long queue that has been emptied in the way of every scan, perhaps for months. So a segment is also
/// merged once scans have lost as much time on it as the merge will take.
pub(super) fn due_for_merge(
    segments: &[Arc<Segment>],
    had_backlog: bool,
    has_room: impl Fn(u64) -> bool,
) -> Option<usize> {
    let ratio = if had_backlog { MERGE_RATIO_AFTER_A_BACKLOG } else { MERGE_RATIO };
    let (mut newer, mut due) = (0, None);
    for (count, segment) in (1..).zip(segments.iter().rev()) {
        let (own, waste) = (segment.listing.bytes(), segment.file.wasted_steps.load(Relaxed));
        if (newer >= own * ratio || waste > (own + newer) / BYTES_A_STEP) && has_room(own + newer) {
            due = Some(count);
        }
        newer += own;
    }
    due
}
