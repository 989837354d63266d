//! Reading a snapshot back. Each chunk is checked against the manifest as it is read, so a damaged shelf yields an error and no false row.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use store::Shelf;

use crate::{Chunk, Manifest, Part, SnapshotError};

/// A snapshot whose chunks are on a shelf.
pub struct Reader<'a> {
    manifest: &'a Manifest,
    shelf: &'a dyn Shelf,
    unread: BTreeSet<&'a str>,
}

/// The bytes of one part.
pub struct PartReader<'a> {
    shelf: &'a dyn Shelf,
    unread: &'a [Chunk],
    chunk: io::Cursor<Vec<u8>>,
    missing: Option<Chunk>,
}

impl<'a> Reader<'a> {
    /// The caller has checked `manifest` against a root that it trusts.
    pub fn new(manifest: &'a Manifest, shelf: &'a dyn Shelf) -> Self {
        Self { manifest, shelf, unread: manifest.parts().iter().map(|part| part.name.as_str()).collect() }
    }

    /// Whether it has a part that not every snapshot has.
    pub fn has(&self, name: &str) -> bool {
        self.manifest.part(name).is_some()
    }

    /// A part whose chunks the caller will read by itself.
    pub fn unopened(&mut self, name: &str) -> Result<&'a Part, SnapshotError> {
        self.unread.remove(name);
        self.manifest.part(name).ok_or_else(|| SnapshotError::Unusable(format!("it has no part {name}")))
    }

    /// Fails if a part was left unread. A node that went on without some state would give wrong answers.
    pub fn finish(self) -> Result<(), SnapshotError> {
        match self.unread.first() {
            Some(name) => Err(SnapshotError::Unusable(format!("this build does not know its part {name}"))),
            None => Ok(()),
        }
    }

    /// Runs `read` on a part, all of which it must use.
    pub fn part<T>(
        &mut self,
        name: &str,
        read: impl FnOnce(&mut PartReader) -> io::Result<T>,
    ) -> Result<T, SnapshotError> {
        let unusable = |why: &dyn std::fmt::Display| SnapshotError::Unusable(format!("{name}: {why}"));
        let unread = &self.unopened(name)?.chunks;
        let mut part = PartReader { shelf: self.shelf, unread, chunk: io::Cursor::default(), missing: None };
        match (read(&mut part), part.missing) {
            (_, Some(chunk)) => Err(SnapshotError::MissingChunk(chunk.digest)),
            (Err(error), None) => Err(unusable(&error)),
            (Ok(_), None) if !part.is_at_end() => Err(unusable(&"it has bytes to spare")),
            (Ok(value), None) => Ok(value),
        }
    }

    /// Reads what [`Writer::value`](crate::Writer::value) wrote.
    pub fn value<T: BorshDeserialize>(&mut self, name: &str) -> Result<T, SnapshotError> {
        self.part(name, |part| T::deserialize_reader(part))
    }

    /// Hands `take` each value that [`Writer::rows`](crate::Writer::rows) wrote.
    pub fn rows<T: BorshDeserialize>(
        &mut self,
        name: &str,
        mut take: impl FnMut(T),
    ) -> Result<(), SnapshotError> {
        self.part(name, |part| {
            while !part.is_at_end() {
                take(T::deserialize_reader(part)?);
            }
            Ok(())
        })
    }
}

impl PartReader<'_> {
    /// Whether all of it has been read.
    pub fn is_at_end(&self) -> bool {
        self.unread.is_empty() && self.is_chunk_read()
    }

    fn is_chunk_read(&self) -> bool {
        self.chunk.position() >= self.chunk.get_ref().len() as u64
    }
}

impl Read for PartReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_chunk_read()
            && let Some((&next, later)) = self.unread.split_first()
        {
            let Some(bytes) = next.read(self.shelf) else {
                self.missing = Some(next);
                return Err(io::ErrorKind::NotFound.into());
            };
            (self.chunk, self.unread) = (io::Cursor::new(bytes), later);
        }
        self.chunk.read(buffer)
    }
}
