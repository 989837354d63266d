//! The list of a snapshot's parts and chunks.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, codec};
use store::{Shelf, StoreError};

use crate::chunk::{Chunk, MAX_CHUNK_BYTES};
use crate::merkle;

/// The most parts in a snapshot.
pub const MAX_PARTS: usize = 256;

/// The most chunks in all of them together, which is room for 100 GB.
pub const MAX_CHUNKS: usize = 65_536;

const MAX_NAME_BYTES: usize = 64;

/// No manifest that decodes is larger than this.
pub const MAX_MANIFEST_BYTES: usize = 4 + MAX_PARTS * (8 + MAX_NAME_BYTES) + MAX_CHUNKS * 36;

/// One kind of state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Part {
    /// What it is. `docs/formats.md` lists the names.
    pub name: String,
    /// Its bytes, in order.
    pub chunks: Vec<Chunk>,
}

/// A snapshot's parts, in the order of their names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Manifest {
    parts: Vec<Part>,
}

impl Part {
    /// Commits to its name and to all its bytes.
    pub fn digest(&self) -> Digest {
        let chunks = merkle::root(self.chunks.iter().map(|chunk| Digest::of("snapshot-chunk", chunk)));
        Digest::of("snapshot-part", &(&self.name, self.chunks.len() as u32, chunks))
    }
}

impl Manifest {
    /// `None` unless the names rise, and everything is within its bounds.
    pub fn new(parts: Vec<Part>) -> Option<Self> {
        let manifest = Self { parts };
        let is_sound = manifest.parts.len() <= MAX_PARTS
            && manifest.parts.is_sorted_by(|a, b| a.name < b.name)
            && manifest.parts.iter().all(|part| part.name.len() <= MAX_NAME_BYTES)
            && manifest.chunks().count() <= MAX_CHUNKS
            && manifest.chunks().all(|chunk| (1..=MAX_CHUNK_BYTES).contains(&(chunk.len as usize)));
        is_sound.then_some(manifest)
    }

    /// Commits to the whole snapshot. A manifest with the root that a block names is the true one, whoever sent it.
    pub fn root(&self) -> Digest {
        merkle::root(self.parts.iter().map(Part::digest))
    }

    /// All its parts.
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// The part with this name.
    pub fn part(&self, name: &str) -> Option<&Part> {
        self.parts.iter().find(|part| part.name == name)
    }

    /// The chunks of all its parts. The same one can occur twice.
    pub fn chunks(&self) -> impl Iterator<Item = Chunk> {
        self.parts.iter().flat_map(|part| part.chunks.iter().copied())
    }

    /// The size of all its parts.
    pub fn bytes(&self) -> u64 {
        self.chunks().map(|chunk| u64::from(chunk.len)).sum()
    }

    /// Puts it on `shelf` under its root.
    pub fn keep(&self, shelf: &dyn Shelf) -> Result<(), StoreError> {
        shelf.put(self.root(), &borsh::to_vec(self).map_err(|error| StoreError::Disk(error.to_string()))?)
    }

    /// The one with this root, if `shelf` has it undamaged.
    pub fn read(shelf: &dyn Shelf, root: Digest) -> Option<Self> {
        borsh::from_slice::<Self>(&shelf.get(root)?).ok().filter(|manifest| manifest.root() == root)
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut reader = reader.take(MAX_MANIFEST_BYTES as u64);
        let parts = codec::bounded::<MAX_PARTS, _, _>(&mut reader)?;
        Self::new(parts).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a malformed manifest"))
    }
}

impl BorshDeserialize for Part {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let name = String::from_utf8(codec::bounded::<MAX_NAME_BYTES, _, _>(reader)?);
        let name = name.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(Self { name, chunks: codec::bounded::<MAX_CHUNKS, _, _>(reader)? })
    }
}
