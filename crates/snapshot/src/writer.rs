//! Making a snapshot. It holds one chunk in memory at a time.

use std::io::{self, Write};

use borsh::BorshSerialize;
use store::Shelf;

use crate::{Chunk, MAX_CHUNK_BYTES, Manifest, Part, SnapshotError};

/// Gathers the parts of one snapshot, in any order.
pub struct Writer<'a> {
    /// It is given up at its first failure.
    shelf: Option<&'a dyn Shelf>,
    parts: Vec<Part>,
}

/// Cuts the bytes of one part into chunks.
pub struct PartWriter<'a, 'b> {
    writer: &'b mut Writer<'a>,
    buffer: Vec<u8>,
    chunks: Vec<Chunk>,
}

impl<'a> Writer<'a> {
    /// It keeps the chunks on `shelf`. Without one it only finds the root.
    pub fn new(shelf: Option<&'a dyn Shelf>) -> Self {
        Self { shelf, parts: Vec::new() }
    }

    /// Adds a part that is one value.
    pub fn value(&mut self, name: &str, value: &impl BorshSerialize) -> Result<(), SnapshotError> {
        self.rows(name, [value])
    }

    /// Adds a part that is a run of values, with no count.
    pub fn rows(
        &mut self,
        name: &str,
        rows: impl IntoIterator<Item: BorshSerialize>,
    ) -> Result<(), SnapshotError> {
        let mut outcome = Ok(());
        self.bytes(name, |part| outcome = rows.into_iter().try_for_each(|row| row.serialize(part)));
        outcome.map_err(|error| SnapshotError::Unusable(format!("{name}: {error}")))
    }

    /// Adds a part with the bytes that `write` [pushes](PartWriter::push).
    pub fn bytes(&mut self, name: &str, write: impl FnOnce(&mut PartWriter)) {
        let mut part = PartWriter { writer: self, buffer: Vec::new(), chunks: Vec::new() };
        write(&mut part);
        part.end_chunk();
        let chunks = part.chunks;
        self.parts.push(Part { name: name.into(), chunks });
    }

    /// Adds a part whose owner has digested its chunks and keeps them, but for the bytes of the `last`, if there are any.
    pub fn add(&mut self, part: Part, last: &[u8]) {
        if let Some(&chunk) = part.chunks.last()
            && !last.is_empty()
        {
            self.keep(chunk, last);
        }
        self.parts.push(part);
    }

    /// A chunk that an earlier snapshot has too is written only if it is damaged.
    fn keep(&mut self, chunk: Chunk, bytes: &[u8]) {
        if let Some(shelf) = self.shelf
            && shelf.get(chunk.digest).as_deref() != Some(bytes)
            && shelf.put(chunk.digest, bytes).is_err()
        {
            self.shelf = None;
        }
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

impl PartWriter<'_, '_> {
    /// Appends `bytes`.
    pub fn push(&mut self, mut bytes: &[u8]) {
        while let Some((fitting, rest)) = bytes.split_at_checked(MAX_CHUNK_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(fitting);
            self.end_chunk();
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
    }

    fn end_chunk(&mut self) {
        if !self.buffer.is_empty() {
            let chunk = Chunk::of(&self.buffer);
            self.writer.keep(chunk, &self.buffer);
            self.chunks.push(chunk);
            self.buffer.clear();
        }
    }
}

impl Write for PartWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.push(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
