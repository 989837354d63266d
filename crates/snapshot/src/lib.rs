//! The form of a snapshot, which holds all that a node needs in order to go on from one block without any older one.
//!
//! A snapshot is a list of named [parts](Part), and each part is a run of bytes that is cut into [chunks](Chunk). The [`Manifest`] lists the
//! chunks, and a block's [`Commitment`] names the manifest's root. This crate does not know what the parts mean. Whoever owns some state
//! writes it with a [`Writer`] and reads it back with a [`Reader`], so new state needs a new name and no new format.
//!
//! ```text
//! root ─ tree of parts ─ tree of a part's chunks ─ tree of a chunk's pieces ─ 3,072 bytes
//! ```
//!
//! Every level is a Merkle tree, so a [`RowProof`] needs only one piece to show a row, and two to show that it is absent.

mod chunk;
mod commitment;
mod manifest;
mod merkle;
mod reader;
mod row_proof;
mod writer;

pub use chunk::{Chunk, MAX_CHUNK_BYTES, PIECE_BYTES};
pub use commitment::Commitment;
pub use manifest::{MAX_CHUNKS, MAX_MANIFEST_BYTES, MAX_PARTS, Manifest, Part};
pub use reader::{PartReader, Reader};
pub use row_proof::{FalseProof, Piece, RowProof, Rows};
pub use writer::{PartWriter, Writer};

/// Why a snapshot cannot be made or loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// Fetch the chunk, and try again.
    #[error("chunk {0} is missing or damaged")]
    MissingChunk(primitives::Digest),
    /// The snapshot is not what this build makes. Use another, or replay the blocks.
    #[error("the snapshot is unusable: {0}")]
    Unusable(String),
    /// See [`store::StoreError`].
    #[error(transparent)]
    Store(#[from] store::StoreError),
}

#[cfg(test)]
mod tests;
