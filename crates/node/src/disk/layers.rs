//! All of a store but its newest writes: the segments, and the writes that are on their way into one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use store::StoreError;

use super::segment::{Segment, fingerprint};
use super::walk::{Span, Walk, Writes};

/// A segment is merged with all newer ones once those are this many times its size. More would write less and read more.
const MERGE_RATIO: u64 = 6;

/// A merge gets through about this much in the time that a scan takes to pass over one removed row.
const BYTES_A_STEP: u64 = 64;

/// Each list has its oldest first.
#[derive(Clone, Default)]
pub(super) struct Layers {
    pub(super) segments: Vec<Arc<Segment>>,
    pub(super) frozen: Vec<Frozen>,
}

#[derive(Clone)]
pub(super) struct Frozen {
    pub(super) writes: Writes,
    pub(super) bytes: u64,
}

impl Layers {
    pub(super) fn of(segments: &[Arc<Segment>]) -> Self {
        Self { segments: segments.into(), frozen: Vec::new() }
    }

    /// The newest value or removal under `key`, if there is either.
    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>, StoreError> {
        match self.frozen.iter().rev().find_map(|frozen| frozen.writes.get(key)) {
            Some(value) => Ok(Some(value.as_deref().map(Vec::from))),
            None => {
                let print = fingerprint(key);
                self.segments.iter().rev().find_map(|segment| segment.get(key, print).transpose()).transpose()
            }
        }
    }

    pub(super) fn walks<'a>(&'a self, span: Span<'a>) -> impl Iterator<Item = Walk<'a>> {
        let frozen = self.frozen.iter().map(move |frozen| span.of(&frozen.writes));
        self.segments.iter().map(move |segment| segment.walk(span)).chain(frozen)
    }

    /// The rows of one segment that can stand for all these layers, on top of `older`.
    ///
    /// A removal stays only while it hides something. Every block leaves some, and a start would otherwise pass over them all.
    pub(super) fn flattened<'a>(&'a self, older: &'a Self) -> Walk<'a> {
        Box::new(Span::ALL.newest(self.walks(Span::ALL)).filter_map(|row| match row {
            Ok((key, None)) => {
                older.get(&key).map(|hidden| hidden.flatten().map(|_| (key, None))).transpose()
            }
            row => Some(row),
        }))
    }

    /// Notes that a scan has passed over `steps` removed rows, of which `key` is a sample.
    pub(super) fn note_waste(&self, key: &[u8], steps: u64) -> Result<(), StoreError> {
        // No merge helps while the removal is only in memory.
        let mut is_removed = false;
        for segment in self.segments.iter().rev() {
            match segment.get(key, fingerprint(key))? {
                Some(None) => is_removed = true,
                Some(Some(_)) if is_removed => _ = segment.wasted_steps.fetch_add(steps, Relaxed),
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
pub(super) fn due_for_merge(segments: &[Arc<Segment>], has_room: impl Fn(u64) -> bool) -> Option<usize> {
    let (mut newer, mut due) = (0, None);
    for (count, segment) in (1..).zip(segments.iter().rev()) {
        let (own, waste) = (segment.listing.bytes(), segment.wasted_steps.load(Relaxed));
        if (newer >= own * MERGE_RATIO || waste > (own + newer) / BYTES_A_STEP) && has_room(own + newer) {
            due = Some(count);
        }
        newer += own;
    }
    due
}
