//! Making a snapshot. It holds one chunk in memory at a time.

use std::io::{self, Write};

use borsh::BorshSerialize;
use store::Shelf;

use crate::{Chunk, MAX_CHUNK_BYTES, Manifest, Part, SnapshotError};

/// Gathers the parts of one snapshot, in any order.
pub struct Writer<'a> {
    shelf: Option<&'a dyn Shelf>,
    parts: Vec<Part>,
}

/// Cuts the bytes of one part into chunks.
pub struct PartWriter<'a> {
    shelf: Option<&'a dyn Shelf>,
    buffer: Vec<u8>,
    chunks: Vec<Chunk>,
    is_shelf_broken: bool,
}

impl<'a> Writer<'a> {
    /// It keeps the chunks on `shelf`. Without one it only finds the root.
    pub fn new(shelf: Option<&'a dyn Shelf>) -> Self {
        Self { shelf, parts: Vec::new() }
    }

    /// Adds a part with the bytes that `write` writes.
    pub fn part(
        &mut self,
        name: &str,
        write: impl FnOnce(&mut PartWriter) -> io::Result<()>,
    ) -> Result<(), SnapshotError> {
        let (buffer, chunks, is_shelf_broken) = Default::default();
        let mut part = PartWriter { shelf: self.shelf, buffer, chunks, is_shelf_broken };
        write(&mut part).map_err(|error| SnapshotError::Unusable(format!("{name}: {error}")))?;
        part.end_chunk();
        if part.is_shelf_broken {
            self.shelf = None;
        }
        self.add(Part { name: name.into(), chunks: part.chunks });
        Ok(())
    }

    /// Adds a part that is one value.
    pub fn value(&mut self, name: &str, value: &impl BorshSerialize) -> Result<(), SnapshotError> {
        self.part(name, |part| value.serialize(part))
    }

    /// Adds a part that is a run of values, with no count.
    pub fn rows(
        &mut self,
        name: &str,
        rows: impl IntoIterator<Item: BorshSerialize>,
    ) -> Result<(), SnapshotError> {
        self.part(name, |part| rows.into_iter().try_for_each(|row| row.serialize(part)))
    }

    /// Adds a part whose chunks were digested earlier, and are kept by its owner.
    pub fn add(&mut self, part: Part) {
        self.parts.push(part);
    }

    /// The manifest. It goes on the shelf last, and only if all the chunks did. A full disk thus loses the copy and not the root.
    pub fn finish(mut self) -> Result<Manifest, SnapshotError> {
        self.parts.sort_by(|a, b| a.name.cmp(&b.name));
        let manifest = Manifest::new(self.parts);
        let manifest = manifest.ok_or_else(|| SnapshotError::Unusable("its parts fit no manifest".into()))?;
        if let Some(shelf) = self.shelf {
            _ = manifest.keep(shelf);
        }
        Ok(manifest)
    }
}

impl PartWriter<'_> {
    /// Begins a new chunk, unless the last is empty.
    pub fn end_chunk(&mut self) {
        if self.buffer.is_empty() {
            return;
        }
        let chunk = Chunk::of(&self.buffer);
        if let Some(shelf) = self.shelf
            && !self.is_shelf_broken
            && shelf.get(chunk.digest).as_ref() != Some(&self.buffer)
        {
            self.is_shelf_broken = shelf.put(chunk.digest, &self.buffer).is_err();
        }
        self.chunks.push(chunk);
        self.buffer.clear();
    }
}

impl Write for PartWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == MAX_CHUNK_BYTES {
            self.end_chunk();
        }
        let fitting = &bytes[..bytes.len().min(MAX_CHUNK_BYTES - self.buffer.len())];
        self.buffer.extend_from_slice(fitting);
        Ok(fitting.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
