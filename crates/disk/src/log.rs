//! The writes that no segment holds yet, in a file that is used as a ring.
//!
//! A checkpoint waits for the disk four times. An append waits once, and a device waits for the disk several times between a block
//! and its payout. The ring lets appends go on during a checkpoint, and one sync still covers them all.
//!
//! Each record names its own [`Place`], and the manifest names the place from which they count. A checkpoint therefore takes over
//! the log's writes and frees their room in one atomic step.
//!
//! A record that a power cut tore looks just like one that was synced and then damaged. The header tells them apart, by saying
//! how much was synced. It has a page of its own, so damage to the records leaves it, and damage to it is noticed. It is written
//! after what it vouches for is durable, and is not waited for. So it may lag, and never leads.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use store::StoreError;

use super::folder::{Folder, checked, disk, failed_read, with_checksum};
use super::page::{OwnedEntry, PageEntry};
use super::writes::Writes;

pub(super) const LOG: &str = "log";

/// The ring's size, which bounds the time to replay it and the memory that its writes take meanwhile.
pub(super) const CAPACITY: u64 = 4 << 20;

/// The file grows in steps, since a sync that changes its length must wait for the file system's journal too.
const GROWTH: usize = 128 << 10;

/// The page of the header. The ring follows it.
pub(super) const HEADER_BYTES: usize = 4096;
const FILE_BYTES: usize = HEADER_BYTES + CAPACITY as usize;

/// Names one opening of the store.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Generation {
    /// 0 before the first.
    number: u64,
    /// No value that a stranger gets stored can pass for a record, since it cannot know this.
    salt: [u8; 8],
}

/// A point between two records.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Place {
    generation: Generation,
    /// The bytes before it in its generation.
    pub(super) position: u64,
}

impl Place {
    fn plus(self, bytes: usize) -> Self {
        Self { position: self.position + bytes as u64, ..self }
    }

    fn in_ring(self) -> usize {
        (self.position % CAPACITY) as usize
    }
}

pub(super) struct Log {
    file: File,
    file_length: usize,
    pub(super) end: Place,
    pub(super) durable: Place,
}

impl Log {
    /// Opens the file and replays the records from `saved` on. A checkpoint must take them over before the log is used.
    pub(super) fn open(folder: &Folder, saved: Place) -> Result<(Self, Writes), StoreError> {
        let (file, mut bytes) = (folder.writable(LOG).map_err(disk)?, Vec::new());
        (&file).take(FILE_BYTES as u64).read_to_end(&mut bytes).map_err(|error| failed_read(LOG, error))?;
        // Valid records may lie beyond a gap. A new generation ensures that no later append can make them count again.
        let generation =
            Generation { number: saved.generation.number.saturating_add(1), salt: rand::random() };
        let mut log =
            Self { file, file_length: bytes.len(), end: Place { generation, position: 0 }, durable: saved };
        let writes = match checked(&bytes) {
            Some((durable, _)) => replay(bytes.get_mut(HEADER_BYTES..).unwrap_or_default(), saved, durable)?,
            // The log is on disk before the first manifest, so only a new store may lack it.
            None if saved == Place::default() => {
                log.mark_durable(saved)?;
                super::sync::all(&log.file).and_then(|()| folder.sync()).map_err(disk)?;
                Writes::default()
            }
            None => return Err(StoreError::Corrupt("the log's header is missing or damaged".into())),
        };
        // Freeing so large a block in one piece would make glibc hoard memory from now on.
        bytes.clear();
        bytes.shrink_to(1);
        Ok((log, writes))
    }

    pub(super) fn mark_durable(&mut self, place: Place) -> Result<(), StoreError> {
        self.durable = self.durable.max(place);
        self.file.write_all_at(&with_checksum(&self.durable)?, 0).map_err(disk)
    }

    /// Adds one record without waiting for the disk. False if it would overwrite one that lies after `saved`.
    pub(super) fn append(
        &mut self,
        writes: &[(&str, Vec<PageEntry<'_>>)],
        saved: Place,
    ) -> Result<bool, StoreError> {
        let record = (self.end, writes);
        let end = self.end.plus(borsh::object_length(&record).map_err(disk)? + size_of::<u32>());
        if end.position > saved.position + CAPACITY {
            return Ok(false);
        }
        let ring = Ring { place: self.end, log: self };
        let mut writer = Summing(BufWriter::with_capacity(GROWTH / 2, ring), crc32fast::Hasher::new());
        record.serialize(&mut writer).and_then(|()| writer.finish()).map_err(disk)?;
        self.end = end;
        Ok(true)
    }

    /// Leaves a gap for writes that go straight to a segment. No later record counts until a checkpoint has passed it.
    pub(super) fn leave_gap(&mut self) -> Place {
        self.end = self.end.plus(1);
        self.end
    }
}

/// Writes to the ring from a place onwards.
struct Ring<'a> {
    log: &'a mut Log,
    place: Place,
}

impl Write for Ring<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (Log { file, file_length, .. }, start) = (&mut *self.log, HEADER_BYTES + self.place.in_ring());
        let end = FILE_BYTES.min(start + bytes.len());
        file.write_all_at(&bytes[..end - start], start as u64)?;
        if end > *file_length {
            *file_length = end.next_multiple_of(GROWTH).min(FILE_BYTES);
            file.write_all_at(&vec![0; *file_length - end], end as u64)?;
        }
        self.place = self.place.plus(end - start);
        Ok(end - start)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes what [`with_checksum`] would return, without holding it all in memory.
struct Summing<W>(W, crc32fast::Hasher);

impl<W: Write> Summing<W> {
    fn finish(mut self) -> io::Result<()> {
        self.0.write_all(&self.1.finalize().to_le_bytes())?;
        self.0.flush()
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&written| self.1.update(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Reads records up to the first that is not whole. A crash can leave a gap, but only in what was not synced.
fn replay(ring: &mut [u8], saved: Place, durable: Place) -> Result<Writes, StoreError> {
    if durable.generation.number >= saved.generation.number && durable.generation != saved.generation {
        return Err(StoreError::Corrupt("its manifest is missing, or older than its log".into()));
    }
    ring.rotate_left(saved.in_ring().min(ring.len()));
    let (mut writes, mut end, mut rest) = (Writes::default(), saved, &*ring);
    while Place::deserialize(&mut &*rest).is_ok_and(|place| place == end)
        && let Some(((_, tables), length)) = checked::<(Place, Vec<(String, Vec<OwnedEntry>)>)>(rest)
    {
        tables.iter().for_each(|(table, entries)| writes.add(table, entries[..].into()));
        (end, rest) = (end.plus(length), &rest[length..]);
    }
    if end < durable {
        return Err(StoreError::Corrupt(format!(
            "the log is damaged at byte {}",
            HEADER_BYTES + end.in_ring()
        )));
    }
    Ok(writes)
}
