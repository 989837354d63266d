//! The unit in which a snapshot is kept, sent and checked.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::Digest;
use store::Shelf;

use crate::merkle;

/// A leaf of a chunk's tree. It holds 64 accounts or 96 references, so no row straddles two.
pub const PIECE_BYTES: usize = 3_072;

/// The most bytes in a chunk. All of a part's chunks but the last have as many, unless its owner cuts it otherwise.
pub const MAX_CHUNK_BYTES: usize = 512 * PIECE_BYTES;

/// Names some bytes of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The root of the tree of its pieces. A [`Shelf`] keeps the bytes under this name.
    pub digest: Digest,
    /// How many bytes it has.
    pub len: u32,
}

impl Chunk {
    /// The chunk of these bytes, which must be at most [`MAX_CHUNK_BYTES`].
    pub fn of(bytes: &[u8]) -> Self {
        let pieces = bytes.chunks(PIECE_BYTES).map(piece_digest);
        Self { digest: merkle::root(pieces), len: u32::try_from(bytes.len()).unwrap_or(u32::MAX) }
    }

    /// Whether `bytes` are the ones that it names.
    #[must_use]
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.len as usize && Self::of(bytes) == *self
    }

    /// Its bytes, if `shelf` has them undamaged.
    pub fn read(&self, shelf: &dyn Shelf) -> Option<Vec<u8>> {
        shelf.get(self.digest).filter(|bytes| self.matches(bytes))
    }
}

pub(crate) fn piece_digest(piece: &[u8]) -> Digest {
    Digest::of("snapshot-piece", piece)
}
