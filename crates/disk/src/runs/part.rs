//! The index of some neighbouring runs: a sorted *slot* for each of their entries.
//!
//! A slot is the first 38 bits of a key, and then the number of the page that holds the entry. The first slot of each of the index's own pages
//! stays in memory, so a lookup takes one read however unevenly someone has chosen the keys.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use store::{RUN_ENTRIES, RunEntry, StoreError};

use super::volumes::{PAGE_ENTRIES, PAGES_PER_RUN};
use super::{checked, checksum};
use crate::file::{UNSYNCED_BYTES, lost};
use crate::folder::{Failure, Folder, disk};
use crate::sync;

pub(super) const EXTENSION: &str = ".index";

/// A smaller part stays in memory, and a start makes it again.
pub(super) const LEAST_RUNS_IN_A_FILE: u64 = 64;

/// Enough for 8.6 billion entries, which a busy network makes in 235 years.
const PAGE_MASK: u64 = (1 << 26) - 1;

const PAGE_SLOTS: usize = 256;
const PAGE_BYTES: usize = PAGE_SLOTS * 8 + 4;
const INDEX_PAGES_PER_RUN: usize = RUN_ENTRIES / PAGE_SLOTS;

pub(super) struct Part {
    pub(super) runs: Range<u64>,
    /// The first slot of each page.
    firsts: Vec<u64>,
    slots: Slots,
}

enum Slots {
    Memory(Vec<u64>),
    /// The pages, and then the first slots as one more page.
    File(File),
}

fn least_slot(key: [u8; 16]) -> u64 {
    (u128::from_be_bytes(key) >> 64) as u64 & !PAGE_MASK
}

fn file_name(runs: &Range<u64>) -> String {
    format!("{:06}-{:06}{EXTENSION}", runs.start, runs.end)
}

impl Part {
    pub(super) fn of_run(number: u64, run: &[RunEntry]) -> Self {
        let page_of = |place: usize| number * PAGES_PER_RUN + (place / PAGE_ENTRIES) as u64;
        let mut slots =
            Vec::from_iter(run.iter().enumerate().map(|(place, [key, _])| least_slot(*key) | page_of(place)));
        slots.sort_unstable();
        Self::in_memory(number..number + 1, slots)
    }

    fn in_memory(runs: Range<u64>, slots: Vec<u64>) -> Self {
        Self {
            runs,
            firsts: slots.iter().step_by(PAGE_SLOTS).copied().collect(),
            slots: Slots::Memory(slots),
        }
    }

    /// `None` unless its file is there and whole, since the runs can replace it.
    pub(super) fn open(folder: &Folder, runs: Range<u64>) -> Option<Self> {
        let (file, pages) =
            (folder.existing(&file_name(&runs)).ok()?, runs.clone().count() * INDEX_PAGES_PER_RUN);
        let firsts = read_page(&file, &runs, pages, &mut vec![0; pages * 8 + 4]).ok()?;
        Some(Self { runs, firsts, slots: Slots::File(file) })
    }

    pub(super) fn file_name(&self) -> Option<String> {
        matches!(self.slots, Slots::File(_)).then(|| file_name(&self.runs))
    }

    /// The pages of the runs that may hold `key`, in order.
    pub(super) fn pages_with(&self, key: [u8; 16]) -> Result<Vec<u64>, StoreError> {
        let (least, mut found) = (least_slot(key), Vec::new());
        let greatest = least | PAGE_MASK;
        let first = self.firsts.partition_point(|&slot| slot < least).saturating_sub(1);
        for number in (first..self.firsts.len()).take_while(|&number| self.firsts[number] <= greatest) {
            let page = self.page(number)?;
            let from_least = page[page.partition_point(|&slot| slot < least)..].iter();
            found.extend(from_least.take_while(|&&slot| slot <= greatest).map(|slot| slot & PAGE_MASK));
        }
        found.dedup();
        Ok(found)
    }

    /// Reads as many pages as one run takes. The shares of all its runs make up the whole.
    pub(super) fn check_share(&self, run: u64) -> Result<(), StoreError> {
        let first = (run - self.runs.start) as usize * INDEX_PAGES_PER_RUN;
        (first..first + INDEX_PAGES_PER_RUN).try_for_each(|number| self.page(number).map(drop))
    }

    fn page(&self, number: usize) -> Result<Cow<'_, [u64]>, StoreError> {
        match &self.slots {
            Slots::Memory(slots) => Ok(slots[number * PAGE_SLOTS..][..PAGE_SLOTS].into()),
            Slots::File(file) => read_page(file, &self.runs, number, &mut [0; PAGE_BYTES]).map(Cow::from),
        }
    }

    /// One part for neighbouring `inputs`. It gives up if the store fails.
    pub(super) fn merged(
        folder: &Folder,
        inputs: &[Arc<Self>],
        failure: &Failure,
    ) -> Result<Self, StoreError> {
        let start = inputs.first().map_or(0, |it| it.runs.start);
        let runs = start..inputs.last().map_or(start, |it| it.runs.end);
        if runs.end - start < LEAST_RUNS_IN_A_FILE {
            let mut slots = Vec::with_capacity(runs.clone().count() * RUN_ENTRIES);
            merge(inputs, |pages| failure.check().map(|()| slots.extend_from_slice(pages)))?;
            return Ok(Self::in_memory(runs, slots));
        }
        let temporary = format!("{}.new", file_name(&runs));
        let mut writer =
            Writer { file: folder.writable(&temporary).map_err(disk)?, firsts: Vec::new(), unsynced: 0 };
        merge(inputs, |pages| failure.check().and_then(|()| writer.write(pages).map_err(disk)))?;
        writer.finish().and_then(|()| folder.rename(&temporary, &file_name(&runs))).map_err(disk)?;
        Ok(Self { runs, firsts: writer.firsts, slots: Slots::File(writer.file) })
    }
}

fn read_page(
    file: &File,
    runs: &Range<u64>,
    number: usize,
    stored: &mut [u8],
) -> Result<Vec<u64>, StoreError> {
    file.read_exact_at(stored, (number * PAGE_BYTES) as u64)
        .map_err(|error| lost(&file_name(runs), error))?;
    let page = checked(|| file_name(runs), number as u64, stored)?;
    Ok(page.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

/// Gives `emit` the slots of all `inputs` in order, some whole pages at a time.
///
/// It reads the pages in the order of their first slots, so whatever lies below the next one's is complete. Sorting a batch that fits the
/// processor's cache is quicker than taking each slot from a heap.
fn merge(
    inputs: &[Arc<Part>],
    mut emit: impl FnMut(&[u64]) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let (mut next, mut batch) = (vec![0; inputs.len()], Vec::new());
    let lowest = |next: &[usize]| {
        (0..inputs.len()).filter_map(|it| Some((*inputs[it].firsts.get(next[it])?, it))).min()
    };
    let mut upcoming = lowest(&next);
    while let Some((_, input)) = upcoming {
        batch.extend_from_slice(&inputs[input].page(next[input])?);
        next[input] += 1;
        upcoming = lowest(&next);
        if upcoming.is_none() || batch.len() >= 8 * PAGE_SLOTS * inputs.len() {
            batch.sort_unstable();
            let complete = batch.partition_point(|&slot| upcoming.is_none_or(|(first, _)| slot <= first));
            let whole = complete - complete % PAGE_SLOTS;
            emit(&batch[..whole])?;
            batch.drain(..whole);
        }
    }
    Ok(())
}

struct Writer {
    file: File,
    firsts: Vec<u64>,
    unsynced: u64,
}

impl Writer {
    fn write(&mut self, pages: &[u64]) -> io::Result<()> {
        let mut stored = Vec::with_capacity(pages.len() / PAGE_SLOTS * PAGE_BYTES);
        for page in pages.chunks(PAGE_SLOTS) {
            encode(self.firsts.len(), page, &mut stored);
            self.firsts.push(page[0]);
        }
        self.file.write_all(&stored)?;
        self.unsynced += stored.len() as u64;
        if self.unsynced >= UNSYNCED_BYTES {
            self.unsynced = 0;
            sync::data(&self.file)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        let mut stored = Vec::new();
        encode(self.firsts.len(), &self.firsts, &mut stored);
        self.file.write_all(&stored)?;
        sync::data(&self.file)
    }
}

fn encode(number: usize, slots: &[u64], stored: &mut Vec<u8>) {
    let start = stored.len();
    stored.extend(slots.iter().flat_map(|slot| slot.to_le_bytes()));
    stored.extend(checksum(number as u64, &stored[start..]));
}
