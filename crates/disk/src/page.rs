//! The unit in which a segment is compressed, checked and cached: a few KiB of sorted entries.

use std::cmp::Ordering;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

/// A page ends with the entry that takes it past this size, unless it has few entries.
pub(super) const PAGE_BYTES: usize = 4096;

/// The cache takes about 3 MiB. The operating system's serves the rest, and is shared.
const CACHED_PAGES: usize = 640;
/// Leaves get only these, or each lookup by a random key would push out a page that every lookup passes through.
const CACHED_LEAVES: usize = 128;
const LARGEST_CACHED_BYTES: usize = 4 * PAGE_BYTES;

pub(super) type PageEntry<'a> = (&'a [u8], Option<&'a [u8]>);
pub(super) type OwnedEntry = (Vec<u8>, Option<Vec<u8>>);

/// Where a page lies, and what it must hold. The checksum is here and not in the page, so a sound page from another place or
/// another time fails it too.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Pointer {
    pub(super) offset: u64,
    pub(super) length: u32,
    pub(super) checksum: u32,
}

/// Keys and values in one block of memory, so that an entry costs no allocation.
#[derive(Default)]
pub(super) struct Page {
    bytes: Vec<u8>,
    extents: Vec<Extent>,
}

#[derive(Clone, Copy)]
struct Extent {
    start: usize,
    key_length: u32,
    /// One more than the value's length, or 0 for a removal.
    value_mark: u32,
}

impl Extent {
    const STORED_BYTES: usize = 8;

    fn length(self) -> usize {
        self.key_length as usize + self.value_mark.saturating_sub(1) as usize
    }
}

/// The order in which a page's bytes are compressed.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Layout {
    #[default]
    Rows,
    /// The first byte of each entry, then the second, and so on. A byte that all entries share then costs next to nothing.
    Columns,
}

impl Page {
    /// No key or value comes near 4 GiB.
    pub(super) fn push(&mut self, (key, value): PageEntry<'_>) {
        let value_mark = value.map_or(0, |value| value.len() as u32 + 1);
        self.extents.push(Extent { start: self.bytes.len(), key_length: key.len() as u32, value_mark });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// The entries of all `pages`, in their order.
    pub(super) fn joined(pages: &[&Self]) -> Self {
        let mut bytes = Vec::with_capacity(pages.iter().map(|page| page.size()).sum());
        let mut extents = Vec::with_capacity(pages.iter().map(|page| page.len()).sum());
        for page in pages {
            extents.extend(page.extents.iter().map(|&it| Extent { start: bytes.len() + it.start, ..it }));
            bytes.extend_from_slice(&page.bytes);
        }
        Self { bytes, extents }
    }

    pub(super) fn len(&self) -> usize {
        self.extents.len()
    }

    pub(super) fn size(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn key(&self, index: usize) -> &[u8] {
        self.key_at(self.extents[index])
    }

    fn key_at(&self, extent: Extent) -> &[u8] {
        &self.bytes[extent.start..][..extent.key_length as usize]
    }

    pub(super) fn entry(&self, index: usize) -> PageEntry<'_> {
        let extent = self.extents[index];
        let (key, value) = self.bytes[extent.start..][..extent.length()].split_at(extent.key_length as usize);
        (key, (extent.value_mark > 0).then_some(value))
    }

    /// How many of its keys are not above `key`, if they are in order.
    pub(super) fn count_up_to(&self, key: &[u8]) -> usize {
        self.extents.partition_point(|&extent| compare(self.key_at(extent), key).is_le())
    }

    /// The page as a segment stores it. It keeps to rows if columns would be mostly padding.
    pub(super) fn encode(&self, layout: Layout) -> io::Result<Vec<u8>> {
        let lengths = self.extents.iter().map(|it| [it.key_length, it.value_mark].map(u32::to_le_bytes));
        let mut plain = Vec::with_capacity(self.len() * Extent::STORED_BYTES + self.size());
        transpose(Vec::from_iter(lengths).as_flattened().as_flattened(), self.len(), &mut plain);

        let width = self.extents.iter().map(|it| it.length()).max().unwrap_or(0);
        let layout = if (1..2 * self.size()).contains(&(width * self.len())) { layout } else { Layout::Rows };
        match layout {
            Layout::Rows => plain.extend_from_slice(&self.bytes),
            Layout::Columns => {
                let mut padded = vec![0; width * self.len()];
                for (row, it) in padded.chunks_exact_mut(width).zip(&self.extents) {
                    row[..it.length()].copy_from_slice(&self.bytes[it.start..][..it.length()]);
                }
                transpose(&padded, self.len(), &mut plain);
            }
        }
        let header = borsh::to_vec(&(layout, u16::try_from(self.len()).map_err(io::Error::other)?))?;
        Ok([header, lz4_flex::block::compress_prepend_size(&plain)].concat())
    }

    pub(super) fn decode(mut stored: &[u8]) -> Option<Self> {
        let (layout, count) = <(Layout, u16)>::deserialize(&mut stored).ok()?;
        let (count, plain) = (usize::from(count), lz4_flex::block::decompress_size_prepended(stored).ok()?);
        let (columns, entries) = plain.split_at_checked(count * Extent::STORED_BYTES)?;
        let (width, mut lengths, mut bytes) = (entries.len().checked_div(count)?, Vec::new(), Vec::new());
        transpose(columns, Extent::STORED_BYTES, &mut lengths);
        match layout {
            Layout::Rows => bytes.extend_from_slice(entries),
            Layout::Columns => transpose(entries, width, &mut bytes),
        }
        let (mut extents, mut start) = (Vec::with_capacity(count), 0);
        for pair in lengths.as_chunks().0.as_chunks().0 {
            let [key_length, value_mark] = pair.map(u32::from_le_bytes);
            let extent = Extent { start, key_length, value_mark };
            bytes.get(start..start + extent.length())?;
            extents.push(extent);
            start += if layout == Layout::Rows { extent.length() } else { width };
        }
        Some(Self { bytes, extents })
    }
}

impl From<&[OwnedEntry]> for Page {
    fn from(entries: &[OwnedEntry]) -> Self {
        let mut page = Self::default();
        entries.iter().for_each(|(key, value)| page.push((key, value.as_deref())));
        page
    }
}

/// Appends the columns of a matrix that has so many `rows`.
fn transpose(matrix: &[u8], rows: usize, output: &mut Vec<u8>) {
    let Some(width) = matrix.len().checked_div(rows).filter(|&width| width > 0) else { return };
    if rows.min(width) < SIDE {
        output.reserve(matrix.len());
        return (0..width)
            .for_each(|column| output.extend(matrix.chunks_exact(width).map(|row| row[column])));
    }
    let start = output.len();
    output.resize(start + rows * width, 0);
    // The last square of each line overlaps the one before.
    let corners = |length: usize| (0..length).step_by(SIDE).map(move |it| it.min(length - SIDE));
    let [mut square, mut spare] = [[[0; SIDE]; SIDE]; 2];
    for row in corners(rows) {
        for column in corners(width) {
            for (number, line) in (row..).zip(&mut square) {
                line.copy_from_slice(&matrix[number * width + column..][..SIDE]);
            }
            for _ in 0..2 {
                riffle(&square, &mut spare);
                riffle(&spare, &mut square);
            }
            for (number, line) in (column..).zip(&square) {
                output[start + number * rows + row..][..SIDE].copy_from_slice(line);
            }
        }
    }
}

const SIDE: usize = 16;
type Square = [[u8; SIDE]; SIDE];

/// Interleaves the two halves, which rotates the eight bits of each byte's place by one. So four of these transpose a square.
///
/// The compiler makes vector instructions of it, and they take half the time of moving each byte.
#[inline(never)]
fn riffle(from: &Square, to: &mut Square) {
    let (first, second) = from.as_flattened().split_at(SIDE * SIDE / 2);
    for ((pair, &a), &b) in to.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(first).zip(second) {
        *pair = [a, b];
    }
}

/// The order of two keys. Their first eight bytes mostly decide it, which spares a call into the C library.
pub(super) fn compare(a: &[u8], b: &[u8]) -> Ordering {
    match (a.first_chunk(), b.first_chunk()) {
        (Some(&a), Some(&b)) if a != b => u64::from_be_bytes(a).cmp(&u64::from_be_bytes(b)),
        // The bounds in a tree's upper pages have only a few bytes.
        (None, _) | (_, None) => a.iter().cmp(b),
        _ => a.cmp(b),
    }
}

/// A segment's id, and an offset in it.
type Address = (u64, u64);
type Slot = Mutex<Option<(Address, Arc<Page>)>>;

/// Each page has one slot, with a lock of its own, so that no client's read holds up the thread that votes.
pub(super) struct Cache([Slot; CACHED_PAGES]);

impl Cache {
    pub(super) fn new() -> Self {
        Self([const { Mutex::new(None) }; CACHED_PAGES])
    }

    pub(super) fn get_or_read<E>(
        &self,
        segment: u64,
        pointer: Pointer,
        is_leaf: bool,
        read: impl FnOnce() -> Result<Arc<Page>, E>,
    ) -> Result<Arc<Page>, E> {
        let address = (segment, pointer.offset);
        let slots = if is_leaf { &self.0[..CACHED_LEAVES] } else { &self.0[CACHED_LEAVES..] };
        let slot =
            || slots[pointer.checksum as usize % slots.len()].lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, page)) = slot().as_ref().filter(|(cached, _)| *cached == address) {
            return Ok(page.clone());
        }
        let page = read()?;
        if page.bytes.len() <= LARGEST_CACHED_BYTES {
            *slot() = Some((address, page.clone()));
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use super::transpose;

    #[test]
    fn a_matrix_of_any_shape_is_transposed() {
        for (rows, width) in (1..50).flat_map(|rows| (1..50).map(move |width| (rows, width))) {
            let (matrix, mut columns) =
                (Vec::from_iter((0..rows * width).map(|it| (it % 251) as u8)), vec![7]);

            transpose(&matrix, rows, &mut columns);

            let expected = (0..rows * width).map(|it| matrix[it % rows * width + it / rows]);
            assert_eq!(columns, Vec::from_iter([7].into_iter().chain(expected)), "{rows} by {width}");
        }
    }
}
