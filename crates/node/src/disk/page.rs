//! The unit in which a segment is compressed, checked and cached: a few KiB of sorted entries.

use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

/// A page ends with the entry that takes it past this size.
pub(super) const PAGE_BYTES: usize = 4096;

/// The cache takes about 3 MiB. The operating system's serves the rest, and is shared.
const CACHED_PAGES: usize = 640;
/// Leaves get only these, or each lookup by a random key would push out a page that every lookup passes through.
const CACHED_LEAVES: usize = 128;
const LARGEST_CACHED_BYTES: usize = 4 * PAGE_BYTES;

pub(super) type PageEntry<'a> = (&'a [u8], Option<&'a [u8]>);

/// Where a page lies, and what it must hold. The checksum is here and not in the page, so a sound page from another place or
/// another time fails it too.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Pointer {
    pub(super) offset: u64,
    pub(super) length: u32,
    pub(super) checksum: u32,
}

/// The Borsh encodings of its entries, one after another.
pub(super) struct Page {
    bytes: Vec<u8>,
    starts: Vec<usize>,
}

impl Page {
    pub(super) fn decode(stored: &[u8]) -> Option<Self> {
        let bytes = lz4_flex::block::decompress_size_prepended(stored).ok()?;
        let (mut starts, mut rest) = (Vec::with_capacity(64), &bytes[..]);
        while !rest.is_empty() {
            starts.push(bytes.len() - rest.len());
            take_entry(&mut rest)?;
        }
        Some(Self { bytes, starts })
    }

    pub(super) fn len(&self) -> usize {
        self.starts.len()
    }

    pub(super) fn entry(&self, index: usize) -> PageEntry<'_> {
        take_entry(&mut &self.bytes[self.starts[index]..]).unwrap_or_default()
    }

    /// How many of its keys are not above `key`.
    pub(super) fn count_up_to(&self, key: &[u8]) -> usize {
        self.starts.partition_point(|&start| take_bytes(&mut &self.bytes[start..]) <= Some(key))
    }
}

fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<PageEntry<'a>> {
    let key = take_bytes(rest)?;
    Some((key, if *rest.split_off_first()? == 0 { None } else { Some(take_bytes(rest)?) }))
}

fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(rest.split_off(..size_of::<u32>())?.try_into().ok()?);
    rest.split_off(..length as usize)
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
