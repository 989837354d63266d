//! A file of sorted rows that is written once, from its start to its end, and never changed.
//!
//! Its pages form a tree. A leaf holds rows of one table. Any other page holds a lower bound on each child's keys and a [`Pointer`] to it,
//! and for a leaf also two bytes of each key's hash, which spare the read for a key that is absent. The manifest points to
//! the root. So every read is checked all the way from the manifest, and a start need check nothing.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use borsh::{BorshDeserialize, BorshSerialize};
use store::StoreError;

use super::folder::{Folder, disk};
use super::page::{Cache, PAGE_BYTES, Page, PageEntry, Pointer};
use super::sync;
use super::walk::{Row, Span, Walk, table_of};

pub(super) const EXTENSION: &str = ".segment";

/// A long merge syncs as it goes, so that a vote's sync never queues behind more than this.
const UNSYNCED_BYTES: u64 = 16 << 20;

/// A fingerprint covers this much of a key, so it serves a scan of the keys that share that much too.
const HASHED_KEY_BYTES: usize = 64;

type Fingerprint = [u8; 2];

/// What the manifest says of a segment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Listing {
    /// It is random, so no name is used twice.
    pub(super) id: u64,
    /// The level of the root. That of a leaf is 0.
    height: u8,
    root: Pointer,
}

impl Listing {
    pub(super) fn file_name(self) -> String {
        file_name(self.id)
    }

    pub(super) fn bytes(self) -> u64 {
        self.root.offset + u64::from(self.root.length)
    }

    fn read(self, file: &File, pointer: Pointer) -> Result<Arc<Page>, StoreError> {
        let mut stored = vec![0; pointer.length as usize];
        file.read_exact_at(&mut stored, pointer.offset).map_err(|error| self.failure(error))?;
        if crc32fast::hash(&stored) != pointer.checksum {
            let (name, offset) = (self.file_name(), pointer.offset);
            return Err(StoreError::Corrupt(format!("a checksum fails at byte {offset} of {name}")));
        }
        Page::decode(&stored).map(Arc::new).ok_or_else(|| self.unreadable())
    }

    fn failure(self, error: io::Error) -> StoreError {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                StoreError::Corrupt(format!("{} is missing or was cut short", self.file_name()))
            }
            _ => disk(error),
        }
    }

    fn unreadable(self) -> StoreError {
        StoreError::Unreadable(format!("a page of {}", self.file_name()))
    }
}

fn file_name(id: u64) -> String {
    format!("{id:016x}{EXTENSION}")
}

/// The fingerprint of all the full keys that begin with `prefix`, if they have the same.
fn shared_fingerprint(prefix: &[u8]) -> Option<Fingerprint> {
    (prefix.len() >= table_of(prefix).len() + HASHED_KEY_BYTES).then(|| fingerprint(prefix))
}

pub(super) fn fingerprint(full_key: &[u8]) -> Fingerprint {
    let hashed = full_key.get(..table_of(full_key).len() + HASHED_KEY_BYTES).unwrap_or(full_key);
    (crc32fast::hash(hashed) as u16).to_le_bytes()
}

/// The shortest start of `first` that names its table and lies above `previous`. Whole keys would halve what a page can point to.
fn lower_bound<'a>(first: &'a [u8], previous: &[u8]) -> &'a [u8] {
    let shared = first.iter().zip(previous).take_while(|(a, b)| a == b).count();
    first.get(..table_of(first).len().max(shared + 1)).unwrap_or(first)
}

pub(super) struct Segment {
    pub(super) listing: Listing,
    /// How often scans have passed over rows of this segment that a newer one has removed.
    pub(super) wasted_steps: AtomicU64,
    file: File,
    root: Arc<Page>,
    cache: Arc<Cache>,
}

impl Segment {
    pub(super) fn open(
        folder: &Folder,
        listing: Listing,
        cache: &Arc<Cache>,
    ) -> Result<Arc<Self>, StoreError> {
        let file = folder.existing(&listing.file_name()).map_err(|error| listing.failure(error))?;
        let root = listing.read(&file, listing.root)?;
        Ok(Arc::new(Self { listing, wasted_steps: 0.into(), file, root, cache: cache.clone() }))
    }

    /// The value or the removal under `key`, if this segment has either.
    pub(super) fn get(&self, key: &[u8], print: Fingerprint) -> Result<Option<Option<Vec<u8>>>, StoreError> {
        let (mut page, mut level) = (self.root.clone(), self.listing.height);
        while let Some(index) = page.count_up_to(key).checked_sub(1) {
            let (first, value) = page.entry(index);
            if level == 0 {
                return Ok((first == key).then(|| value.map(Vec::from)));
            }
            let (pointer, fingerprints) = self.child(value)?;
            if level == 1 && !(fingerprints.contains(&print) && first.starts_with(table_of(key))) {
                break;
            }
            (page, level) = (self.cached(pointer, level == 1)?, level - 1);
        }
        Ok(None)
    }

    pub(super) fn walk<'a>(&'a self, span: Span<'a>) -> Walk<'a> {
        let mut cursor =
            Cursor { segment: self, span, print: shared_fingerprint(span.within), path: Vec::new() };
        cursor.enter(self.root.clone());
        Box::new(std::iter::from_fn(move || cursor.step().transpose()))
    }

    fn child<'a>(&self, value: Option<&'a [u8]>) -> Result<(Pointer, &'a [Fingerprint]), StoreError> {
        let mut rest = value.unwrap_or_default();
        Ok((Pointer::deserialize(&mut rest).map_err(|_| self.listing.unreadable())?, rest.as_chunks().0))
    }

    fn cached(&self, pointer: Pointer, is_leaf: bool) -> Result<Arc<Page>, StoreError> {
        self.cache.get_or_read(self.listing.id, pointer, is_leaf, || self.listing.read(&self.file, pointer))
    }
}

struct Cursor<'a> {
    segment: &'a Segment,
    span: Span<'a>,
    /// That of all its keys, if they have the same.
    print: Option<Fingerprint>,
    /// The pages from the root downwards, each with the entries that are still to be visited.
    path: Vec<(Arc<Page>, Range<usize>)>,
}

impl Cursor<'_> {
    fn enter(&mut self, page: Arc<Page>) {
        let count = page.count_up_to(self.span.from);
        let entries = if self.span.is_upward { count.saturating_sub(1)..page.len() } else { 0..count };
        self.path.push((page, entries));
    }

    fn step(&mut self) -> Result<Option<Row>, StoreError> {
        let (segment, Span { from, within, is_upward }) = (self.segment, self.span);
        loop {
            let level = usize::from(segment.listing.height) + 1 - self.path.len();
            let Some((page, entries)) = self.path.last_mut() else { return Ok(None) };
            let Some(index) = (if is_upward { entries.next() } else { entries.next_back() }) else {
                self.path.pop();
                continue;
            };
            let (key, value) = page.entry(index);
            let is_too_early = is_upward && key < from;
            // Above level 1, a child can begin in one table and end in another.
            if !is_too_early && !key.starts_with(within) && (is_upward || level <= 1) {
                self.path.clear();
            } else if level == 0 {
                if !is_too_early {
                    return Ok(Some((key.into(), value.map(Into::into))));
                }
            } else {
                let (pointer, prints) = segment.child(value)?;
                let may_match =
                    key.starts_with(table_of(from)) && self.print.is_none_or(|it| prints.contains(&it));
                // A merge reads everything once, which would only empty the cache.
                if from.is_empty() {
                    self.enter(segment.listing.read(&segment.file, pointer)?);
                } else if level > 1 || may_match {
                    self.enter(segment.cached(pointer, level == 1)?);
                }
            }
        }
    }
}

/// Writes `rows`, which are in order, to a new file and syncs it. It leaves no file if there are no rows or if it fails.
pub(super) fn write(folder: &Folder, rows: Walk<'_>) -> Result<Option<Listing>, StoreError> {
    let id = rand::random();
    let file = BufWriter::with_capacity(16 * PAGE_BYTES, folder.writable(&file_name(id)).map_err(disk)?);
    let written =
        Writer { file, length: 0, synced: 0, levels: Vec::new(), last_key: Vec::new() }.write(id, rows);
    if !matches!(written, Ok(Some(_))) {
        // The next start removes it otherwise.
        _ = folder.remove(&file_name(id));
    }
    written
}

struct Writer {
    file: BufWriter<File>,
    length: u64,
    synced: u64,
    /// The unfinished page of each level, from the leaves upwards. None is empty.
    levels: Vec<Draft>,
    last_key: Vec<u8>,
}

#[derive(Default)]
struct Draft {
    lower_bound: Vec<u8>,
    entries: usize,
    bytes: Vec<u8>,
    fingerprints: Vec<u8>,
}

impl Writer {
    fn write(mut self, id: u64, rows: Walk<'_>) -> Result<Option<Listing>, StoreError> {
        for row in rows {
            let (key, value) = row?;
            self.add(0, (&key, value.as_deref())).map_err(disk)?;
            (*key).clone_into(&mut self.last_key);
        }
        if self.levels.is_empty() { Ok(None) } else { self.finish(id).map(Some).map_err(disk) }
    }

    fn add(&mut self, level: usize, entry @ (key, _): PageEntry<'_>) -> io::Result<()> {
        match self.levels.get(level) {
            None => self.levels.push(Draft::default()),
            Some(leaf)
                if level == 0
                    && (leaf.bytes.len() >= PAGE_BYTES || !key.starts_with(table_of(&leaf.lower_bound))) =>
            {
                self.end_page(level)?
            }
            // With one child a page, long keys would add levels for ever.
            Some(draft) if draft.bytes.len() >= PAGE_BYTES && draft.entries > 1 => self.end_page(level)?,
            Some(_) => {}
        }
        let draft = &mut self.levels[level];
        if draft.entries == 0 {
            let bound = if level == 0 { lower_bound(key, &self.last_key) } else { key };
            (draft.lower_bound, draft.bytes) = (bound.into(), Vec::with_capacity(2 * PAGE_BYTES));
        }
        draft.entries += 1;
        draft.fingerprints.extend((level == 0).then(|| fingerprint(key)).into_iter().flatten());
        entry.serialize(&mut draft.bytes)
    }

    fn end_page(&mut self, level: usize) -> io::Result<()> {
        let (pointer, Draft { lower_bound, fingerprints, .. }) = self.write_page(level)?;
        self.add(level + 1, (&lower_bound, Some(&[borsh::to_vec(&pointer)?, fingerprints].concat())))
    }

    fn write_page(&mut self, level: usize) -> io::Result<(Pointer, Draft)> {
        let draft = std::mem::take(&mut self.levels[level]);
        let stored = lz4_flex::block::compress_prepend_size(&draft.bytes);
        let length = u32::try_from(stored.len()).map_err(io::Error::other)?;
        let pointer = Pointer { offset: self.length, length, checksum: crc32fast::hash(&stored) };
        self.file.write_all(&stored)?;
        self.length += u64::from(length);
        if self.length > self.synced + UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok((pointer, draft))
    }

    fn finish(&mut self, id: u64) -> io::Result<Listing> {
        let mut height = 0_u8;
        while usize::from(height) + 1 < self.levels.len() {
            self.end_page(height.into())?;
            height += 1;
        }
        let (root, _) = self.write_page(height.into())?;
        self.sync().map(|()| Listing { id, height, root })
    }

    fn sync(&mut self) -> io::Result<()> {
        self.synced = self.length;
        self.file.flush()?;
        sync::data(self.file.get_ref())
    }
}
