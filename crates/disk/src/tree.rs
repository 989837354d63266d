//! One table's rows in one segment.
//!
//! Its pages form a tree. A leaf holds rows. Any other page holds a lower bound on each child's keys and a [`Pointer`] to it, and for a
//! leaf also two bytes of each key's hash, which spare the read for a key that is absent.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use store::StoreError;

use super::file::{PageFile, PageWriter};
use super::page::{Layout, PAGE_BYTES, Page, PageEntry, Pointer, compare};
use super::walk::{Row, Span, Walk};

/// A fingerprint covers this much of a key, so it serves a scan of the keys that share that much too.
const HASHED_KEY_BYTES: usize = 64;

/// A leaf compresses badly with fewer rows than this, so it may grow until it has them or is a large one.
const LEAF_ROWS: usize = 64;
pub(super) const LARGE_LEAF_BYTES: usize = 3 * PAGE_BYTES;

/// One leaf in so many is compressed in both layouts, and the better serves until the next.
const LEAVES_PER_TRIAL: usize = 32;

type Fingerprint = [u8; 2];

pub(super) fn fingerprint(key: &[u8]) -> Fingerprint {
    (crc32fast::hash(key.get(..HASHED_KEY_BYTES).unwrap_or(key)) as u16).to_le_bytes()
}

/// It does not stop at a match, so the compiler compares many at once.
fn is_among(print: Fingerprint, prints: &[Fingerprint]) -> bool {
    prints.iter().fold(false, |found, &it| found | (u16::from_ne_bytes(it) == u16::from_ne_bytes(print)))
}

/// The shortest start of `first` that lies above `previous`. Whole keys would halve what a page can point to.
fn shortest_above<'a>(first: &'a [u8], previous: &[u8]) -> &'a [u8] {
    let shared = first.iter().zip(previous).take_while(|(a, b)| a == b).count();
    first.get(..=shared).unwrap_or(first)
}

/// What a segment's directory says of a tree.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Root {
    /// That of a leaf is 0.
    level: u8,
    pointer: Pointer,
    /// The least key and the greatest. Most tables grow at their end, so these rule out all segments but one.
    keys: [Vec<u8>; 2],
}

pub(super) struct Tree {
    pub(super) file: Arc<PageFile>,
    pub(super) root: Root,
}

impl Tree {
    /// The value or the removal under `key`, if it has either.
    pub(super) fn get(&self, key: &[u8], print: Fingerprint) -> Result<Option<Option<Vec<u8>>>, StoreError> {
        let Root { mut level, mut pointer, keys: [ref least, ref greatest] } = self.root;
        if compare(key, least).is_lt() || compare(key, greatest).is_gt() {
            return Ok(None);
        }
        loop {
            let page = self.file.cached(pointer, level == 0)?;
            let Some(index) = page.count_up_to(key).checked_sub(1) else { return Ok(None) };
            let (first, value) = page.entry(index);
            if level == 0 {
                return Ok((first == key).then(|| value.map(Vec::from)));
            }
            let (child, prints) = self.child(value)?;
            if level == 1 && !is_among(print, prints) {
                return Ok(None);
            }
            (pointer, level) = (child, level - 1);
        }
    }

    /// `None` if all its keys lie before the span.
    pub(super) fn walk<'a>(&'a self, span: Span<'a>) -> Option<Walk<'a>> {
        let [least, greatest] = &self.root.keys;
        let order = if span.is_upward { compare(span.from, greatest) } else { compare(least, span.from) };
        order.is_le().then(|| {
            let print = (span.within.len() >= HASHED_KEY_BYTES).then(|| fingerprint(span.within));
            let mut cursor =
                Cursor { tree: self, span, print, next: Some(self.root.pointer), path: Vec::new() };
            Box::new(std::iter::from_fn(move || cursor.step().transpose())) as Walk<'a>
        })
    }

    fn child<'a>(&self, value: Option<&'a [u8]>) -> Result<(Pointer, &'a [Fingerprint]), StoreError> {
        let mut rest = value.unwrap_or_default();
        Ok((Pointer::deserialize(&mut rest).map_err(|_| self.file.unreadable())?, rest.as_chunks().0))
    }
}

struct Cursor<'a> {
    tree: &'a Tree,
    span: Span<'a>,
    /// That of all its keys, if they have the same.
    print: Option<Fingerprint>,
    /// The page to enter.
    next: Option<Pointer>,
    /// The pages from the root downwards, each with the entries that are still to be visited.
    path: Vec<(Arc<Page>, Range<usize>)>,
}

impl Cursor<'_> {
    fn step(&mut self) -> Result<Option<Row>, StoreError> {
        let (Tree { file, root }, Span { from, is_upward, is_cached, .. }) = (self.tree, self.span);
        loop {
            if let Some(pointer) = self.next.take() {
                let is_leaf = self.path.len() == usize::from(root.level);
                let page = if is_cached { file.cached(pointer, is_leaf) } else { file.read(pointer) }?;
                let count = page.count_up_to(from);
                let entries = if is_upward { count.saturating_sub(1)..page.len() } else { 0..count };
                self.path.push((page, entries));
            }
            let level = usize::from(root.level) + 1 - self.path.len();
            let Some((page, entries)) = self.path.last_mut() else { return Ok(None) };
            let Some(index) = (if is_upward { entries.next() } else { entries.next_back() }) else {
                self.path.pop();
                continue;
            };
            let (key, value) = page.entry(index);
            let is_too_early = is_upward && !from.is_empty() && compare(key, from).is_lt();
            if !is_too_early && !self.span.covers(key) {
                self.path.clear();
            } else if level > 0 {
                let (pointer, prints) = self.tree.child(value)?;
                self.next =
                    (level > 1 || self.print.is_none_or(|it| is_among(it, prints))).then_some(pointer);
            } else if !is_too_early {
                return Ok(Some(Row { page: page.clone(), index }));
            }
        }
    }
}

/// Builds a tree from rows that come in order.
#[derive(Default)]
pub(super) struct Builder {
    /// The unfinished page of each level, from the leaves upwards. None is empty.
    levels: Vec<Draft>,
    keys: [Vec<u8>; 2],
    layout: Layout,
    leaves: usize,
}

#[derive(Default)]
struct Draft {
    lower_bound: Vec<u8>,
    page: Page,
}

impl Builder {
    pub(super) fn add(&mut self, file: &mut PageWriter, row: PageEntry<'_>) -> io::Result<()> {
        if self.levels.is_empty() {
            self.keys[0] = row.0.into();
        }
        self.add_at(file, 0, row)
    }

    fn add_at(&mut self, file: &mut PageWriter, level: usize, entry: PageEntry<'_>) -> io::Result<()> {
        let is_full = |page: &Page| match level {
            0 => page.size() >= if page.len() < LEAF_ROWS { LARGE_LEAF_BYTES } else { PAGE_BYTES },
            // With one child a page, long keys would add levels for ever.
            _ => page.size() >= PAGE_BYTES && page.len() > 1,
        };
        match self.levels.get(level) {
            None => self.levels.push(Draft::default()),
            Some(draft) if is_full(&draft.page) => self.end_page(file, level)?,
            Some(_) => {}
        }
        let Draft { lower_bound, page } = &mut self.levels[level];
        if page.len() == 0 {
            *lower_bound = if level == 0 { shortest_above(entry.0, &self.keys[1]) } else { entry.0 }.into();
        }
        page.push(entry);
        Ok(())
    }

    fn end_page(&mut self, file: &mut PageWriter, level: usize) -> io::Result<()> {
        let (pointer, Draft { lower_bound, page }) = self.write_page(file, level)?;
        let mut value = borsh::to_vec(&pointer)?;
        if level == 0 {
            value.extend((0..page.len()).flat_map(|index| fingerprint(page.key(index))));
        }
        self.add_at(file, level + 1, (&lower_bound, Some(&value)))
    }

    fn write_page(&mut self, file: &mut PageWriter, level: usize) -> io::Result<(Pointer, Draft)> {
        let draft = std::mem::take(&mut self.levels[level]);
        let stored =
            if level == 0 { self.encode_leaf(&draft.page) } else { draft.page.encode(Layout::Rows) }?;
        Ok((file.append(&stored)?, draft))
    }

    fn encode_leaf(&mut self, page: &Page) -> io::Result<Vec<u8>> {
        page.key(page.len() - 1).clone_into(&mut self.keys[1]);
        let mut stored = page.encode(self.layout)?;
        if self.leaves.is_multiple_of(LEAVES_PER_TRIAL) {
            let layout = if self.layout == Layout::Rows { Layout::Columns } else { Layout::Rows };
            let other = page.encode(layout)?;
            if other.len() < stored.len() {
                (self.layout, stored) = (layout, other);
            }
        }
        self.leaves += 1;
        Ok(stored)
    }

    /// `None` if it has no row.
    pub(super) fn finish(mut self, file: &mut PageWriter) -> io::Result<Option<Root>> {
        if self.levels.is_empty() {
            return Ok(None);
        }
        let mut level = 0_u8;
        while usize::from(level) + 1 < self.levels.len() {
            self.end_page(file, level.into())?;
            level += 1;
        }
        let (pointer, _) = self.write_page(file, level.into())?;
        Ok(Some(Root { level, pointer, keys: self.keys }))
    }
}
