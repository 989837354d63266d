//! The store's list of runs, and the index that finds a key in it.
//!
//! `volumes.rs` holds the entries in the order in which they came. Each [`Part`] of the index covers some neighbouring runs, and a thread merges
//! them until there is one for each digit of the number of runs, in base 4. So a lookup reads one page from each of about three files, and only eight
//! bytes of an entry are ever written again. The index follows from the volumes, and a start makes whatever it lacks.

mod part;
#[cfg(test)]
mod tests;
mod volumes;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Instant;

use store::{RUN_ENTRIES, RunEntry, StoreError};

use self::part::Part;
use self::volumes::{PAGES_PER_RUN, Volumes};
use super::folder::{Failure, Folder, disk};
use crate::timeouts;

/// The most runs in a part. Those take 768 MiB, which bounds the room that a merge needs.
const MOST_RUNS_IN_A_PART: u64 = 4_096;

/// With this many runs indexed in memory, in 36 MiB, the disk is not keeping up, and the writer waits.
const MOST_RUNS_IN_MEMORY: u64 = 3 * part::LEAST_RUNS_IN_A_FILE;

pub(super) struct Runs {
    folder: Folder,
    failure: Failure,
    volumes: Mutex<Volumes>,
    /// Nobody waits for the disk while holding this.
    index: Mutex<Index>,
    changed: Condvar,
}

#[derive(Default)]
struct Index {
    /// Oldest first. They cover every run once.
    parts: Arc<Vec<Arc<Part>>>,
    is_merging: bool,
    pushed_at: Option<Instant>,
    /// Whether runs come so quickly that only four parts of one size are merged. That writes half as much, and leaves up to three times as many.
    is_loading: bool,
}

/// The runs that a part from `start` could cover among the first `count`, largest first. Its size is a power of 4 times a digit up to `greatest_digit`.
fn possible_parts(start: u64, count: u64, greatest_digit: u64) -> impl Iterator<Item = Range<u64>> {
    let powers = std::iter::successors(Some(MOST_RUNS_IN_A_PART), |&power| (power > 1).then_some(power / 4));
    let sizes = powers.filter(move |&power| start.is_multiple_of(power)).flat_map(move |power| {
        let can_grow = power < MOST_RUNS_IN_A_PART && start.is_multiple_of(4 * power);
        (1..=if can_grow { greatest_digit } else { 1 }).rev().map(move |digit| digit * power)
    });
    sizes.map(move |size| start..start + size).filter(move |runs| runs.end <= count)
}

impl Index {
    fn runs(&self) -> u64 {
        self.parts.last().map_or(0, |part| part.runs.end)
    }

    fn runs_in_memory(&self) -> u64 {
        self.parts
            .iter()
            .filter(|part| part.file_name().is_none())
            .map(|it| it.runs.end - it.runs.start)
            .sum()
    }

    /// The places of the oldest parts that should be one.
    fn due_for_merge(&self) -> Option<Range<usize>> {
        self.parts.iter().enumerate().find_map(|(first, part)| {
            let end =
                possible_parts(part.runs.start, self.runs(), if self.is_loading { 1 } else { 3 }).next()?.end;
            (end > part.runs.end).then(|| first..self.parts.partition_point(|it| it.runs.start < end))
        })
    }
}

impl Runs {
    /// It has no runs until it is [opened](Self::open).
    pub(super) fn new(folder: Folder, failure: Failure) -> Arc<Self> {
        let (volumes, index, changed) = Default::default();
        Arc::new(Self { folder, failure, volumes, index, changed })
    }

    /// Takes up the first `count` runs. Whatever else the files hold was written just before a crash.
    pub(super) fn open(self: &Arc<Self>, count: u64) -> Result<(), StoreError> {
        let mut parts = Vec::<Arc<Part>>::new();
        loop {
            let start = parts.last().map_or(0, |part| part.runs.end);
            let Some(part) = possible_parts(start, count, 3).find_map(|runs| Part::open(&self.folder, runs))
            else {
                break;
            };
            parts.push(part.into());
        }
        for name in self.folder.names().map_err(disk)? {
            if name.contains(part::EXTENSION)
                && !parts.iter().any(|it| it.file_name().as_ref() == Some(&name))
            {
                // It may cover runs that will be written again, so no power cut may bring it back.
                self.folder.remove(&name).and_then(|()| self.folder.sync()).map_err(disk)?;
            }
        }
        self.index().parts = parts.into();
        let indexed = self.index().runs();
        (indexed..count).try_for_each(|number| self.add_to_index(number, &self.read(number)?))
    }

    /// Returns how many there are now. Only one thread may push.
    pub(super) fn push(self: &Arc<Self>, run: &[RunEntry; RUN_ENTRIES]) -> Result<u64, StoreError> {
        let mut index = self.index();
        index.is_loading =
            index.pushed_at.replace(Instant::now()).is_some_and(|at| at.elapsed() < timeouts::RUNS_OF_A_LOAD);
        let number = index.runs();
        drop(index);
        lock(&self.volumes).write(&self.folder, number, run).map_err(disk)?;
        self.add_to_index(number, run).map(|()| number + 1)
    }

    /// Makes every run durable. It costs nothing unless one has been pushed.
    pub(super) fn sync(&self) -> Result<(), StoreError> {
        lock(&self.volumes).sync(&self.folder).map_err(disk)
    }

    pub(super) fn read(&self, number: u64) -> Result<Vec<RunEntry>, StoreError> {
        volumes::read(&self.folder, number * PAGES_PER_RUN, PAGES_PER_RUN)
    }

    /// A failure is latched.
    pub(super) fn find(&self, key: [u8; 16], runs: Range<u64>) -> Vec<[u8; 16]> {
        let find = || {
            let (parts, mut values) = (self.index().parts.clone(), Vec::new());
            for part in parts.iter().filter(|it| it.runs.start < runs.end && runs.start < it.runs.end) {
                for page in
                    part.pages_with(key)?.into_iter().filter(|it| runs.contains(&(it / PAGES_PER_RUN)))
                {
                    let entries = volumes::read(&self.folder, page, 1)?;
                    values.extend(entries.iter().filter(|[it, _]| *it == key).map(|[_, value]| value));
                }
            }
            Ok(values)
        };
        self.failure.attempt(find).unwrap_or_default()
    }

    /// Reads every run and its share of the index, for as long as it `goes_on`. It begins anywhere, so that frequent restarts leave none unread.
    pub(super) fn scrub(&self, goes_on: impl Fn() -> bool) -> Result<(), StoreError> {
        let count = self.index().runs();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first).take_while(|_| goes_on()) {
            self.read(number)?;
            let parts = self.index().parts.clone();
            parts.iter().filter(|it| it.runs.contains(&number)).try_for_each(|it| it.check_share(number))?;
        }
        Ok(())
    }

    pub(super) fn wait_until_idle(&self) {
        drop(self.changed.wait_while(self.index(), |index| index.is_merging));
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        lock(&self.index)
    }

    fn add_to_index(self: &Arc<Self>, number: u64, run: &[RunEntry]) -> Result<(), StoreError> {
        let part = Arc::new(Part::of_run(number, run));
        let is_behind = |index: &mut Index| index.is_merging && index.runs_in_memory() >= MOST_RUNS_IN_MEMORY;
        let mut index =
            self.changed.wait_while(self.index(), is_behind).unwrap_or_else(PoisonError::into_inner);
        Arc::make_mut(&mut index.parts).push(part);
        if !index.is_merging && index.due_for_merge().is_some() {
            let runs = self.clone();
            thread::Builder::new().name("store".into()).spawn(move || runs.merge_all()).map_err(disk)?;
            index.is_merging = true;
        }
        Ok(())
    }

    fn merge_all(&self) {
        let crashed = |_| Err(StoreError::Unreadable("a thread of the store crashed".into()));
        let mut index = self.index();
        while let Some(places) = index.due_for_merge().filter(|_| self.failure.check().is_ok()) {
            let inputs = index.parts[places.clone()].to_vec();
            drop(index);
            let merge = AssertUnwindSafe(|| self.merge(places, inputs));
            _ = self.failure.attempt(|| catch_unwind(merge).unwrap_or_else(crashed));
            index = self.index();
        }
        index.is_merging = false;
        self.changed.notify_all();
    }

    fn merge(&self, places: Range<usize>, inputs: Vec<Arc<Part>>) -> Result<(), StoreError> {
        let merged = Arc::new(Part::merged(&self.folder, &inputs, &self.failure)?);
        Arc::make_mut(&mut self.index().parts).splice(places, [merged]);
        self.changed.notify_all();
        inputs.iter().filter_map(|it| it.file_name()).try_for_each(|it| self.folder.remove(&it)).map_err(disk)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether this is a file of the runs that will never be written to again.
#[cfg(feature = "faults")]
pub(super) fn is_final(file: &std::path::Path) -> std::io::Result<bool> {
    let name = file.to_string_lossy();
    let is_full = name.ends_with(volumes::EXTENSION) && file.metadata()?.len() == volumes::FULL_BYTES;
    Ok(is_full || name.ends_with(part::EXTENSION))
}

/// The checksum that follows a page. It covers the page's number, so a sound page from another place fails it too.
fn checksum(number: u64, page: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(number as u32 + 1);
    hasher.update(page);
    hasher.finalize().to_le_bytes()
}

/// A page without its checksum, if that is right.
fn checked(name: impl Fn() -> String, number: u64, stored: &[u8]) -> Result<&[u8], StoreError> {
    match stored.split_last_chunk() {
        Some((page, &sum)) if sum == checksum(number, page) => Ok(page),
        _ => Err(StoreError::Corrupt(format!("a checksum fails in {}", name()))),
    }
}
