//! The proof that a part has a row, or lacks it. The part's rows must all be of one size, and be sorted by their first bytes, the *key*.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, codec};
use store::Shelf;

use crate::chunk::{MAX_CHUNK_BYTES, PIECE_BYTES, piece_digest};
use crate::{Chunk, Manifest, SnapshotError, merkle};

const MAX_PIECES: usize = MAX_CHUNK_BYTES / PIECE_BYTES;

/// Says which rows are meant.
#[derive(Clone, Copy, Debug)]
pub struct Rows {
    /// The name of their part.
    pub part: &'static str,
    /// The size of each, which must divide [`PIECE_BYTES`].
    pub row_bytes: usize,
}

/// Nothing about it has been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowProof {
    /// The snapshot's.
    pub manifest: Manifest,
    /// The piece in which the row is or would be, or the two between which it would be. An empty part has none.
    #[borsh(deserialize_with = "codec::bounded::<2, _, _>")]
    pub pieces: Vec<Piece>,
}

/// A leaf of one of the part's chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The place of the chunk in the part.
    pub chunk: u32,
    /// Its own place in the chunk.
    pub place: u32,
    /// The digests of all the chunk's pieces.
    #[borsh(deserialize_with = "codec::bounded::<MAX_PIECES, _, _>")]
    pub digests: Vec<Digest>,
    /// Its rows.
    #[borsh(deserialize_with = "codec::bounded::<PIECE_BYTES, _, _>")]
    pub bytes: Vec<u8>,
}

/// The proof shows neither the row nor its absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FalseProof;

impl RowProof {
    /// It bisects the part, and so reads about ten chunks of the three hundred that ten million accounts take.
    pub fn of(manifest: Manifest, shelf: &dyn Shelf, rows: Rows, key: &[u8]) -> Result<Self, SnapshotError> {
        let unusable = |why: &str| SnapshotError::Unusable(format!("{}: {why}", rows.part));
        let chunks = &manifest.part(rows.part).ok_or_else(|| unusable("it is missing"))?.chunks;
        let read = |chunk: &Chunk| shelf.get(chunk.digest).ok_or(SnapshotError::MissingChunk(chunk.digest));
        let begins_by_key = |bytes: &[u8]| bytes.get(..key.len()).is_some_and(|first| first <= key);
        let below = chunks.partition_point(|chunk| read(chunk).is_ok_and(|it| begins_by_key(&it)));

        let (mut pieces, first) = (Vec::new(), below.saturating_sub(1));
        'chunks: for (chunk, name) in (first as u32..).zip(chunks.iter().skip(first).take(2)) {
            let bytes = read(name)?;
            let digests = Vec::from_iter(bytes.chunks(PIECE_BYTES).map(piece_digest));
            let skipped = bytes.chunks(PIECE_BYTES).skip(1).take_while(|it| begins_by_key(it)).count();
            for (place, bytes) in (0..).zip(bytes.chunks(PIECE_BYTES)).skip(skipped) {
                pieces.push(Piece { chunk, place, digests: digests.clone(), bytes: bytes.into() });
                if pieces.len() == 2 || bytes.rchunks(rows.row_bytes).next().is_some_and(|last| last >= key) {
                    break 'chunks;
                }
            }
        }
        // The chunks were not checked on the way, so a damaged one may have led it astray.
        let proof = Self { manifest, pieces };
        proof.check(proof.manifest.root(), rows, key).map_err(|FalseProof| unusable("a chunk is damaged"))?;
        Ok(proof)
    }

    /// The row with this key in the snapshot with this `root`, or `None` if that surely has no such row.
    pub fn check(&self, root: Digest, rows: Rows, key: &[u8]) -> Result<Option<&[u8]>, FalseProof> {
        let part =
            self.manifest.part(rows.part).filter(|_| self.manifest.root() == root).ok_or(FalseProof)?;
        let is_cut_between_rows =
            part.chunks.iter().all(|it| (it.len as usize).is_multiple_of(rows.row_bytes));
        let are_neighbours =
            self.pieces.array_windows().all(|[one, next]| one.next() == (next.chunk, next.place));
        if !(is_cut_between_rows && self.pieces.iter().all(|it| it.is_in(&part.chunks)) && are_neighbours) {
            return Err(FalseProof);
        }
        let (Some(first), Some(last)) = (self.pieces.first(), self.pieces.last()) else {
            return if part.chunks.is_empty() { Ok(None) } else { Err(FalseProof) };
        };
        let shown = || self.pieces.iter().flat_map(|it| it.bytes.chunks(rows.row_bytes));
        if let Some(row) = shown().find(|row| row.starts_with(key)) {
            return Ok(Some(row));
        }
        let none_before = (first.chunk, first.place) == (0, 0) || shown().any(|row| row < key);
        let none_after = last.next() == (part.chunks.len() as u32, 0) || shown().any(|row| row > key);
        if none_before && none_after { Ok(None) } else { Err(FalseProof) }
    }
}

impl Piece {
    /// The chunk's length fixes the shape of its tree, so no inner node can pass for a piece.
    fn is_in(&self, chunks: &[Chunk]) -> bool {
        chunks.get(self.chunk as usize).is_some_and(|chunk| {
            self.digests.len() == (chunk.len as usize).div_ceil(PIECE_BYTES)
                && merkle::root(self.digests.iter().copied()) == chunk.digest
                && self.digests.get(self.place as usize) == Some(&piece_digest(&self.bytes))
        })
    }

    /// The chunk and the place of the piece that follows it.
    fn next(&self) -> (u32, u32) {
        match self.place.saturating_add(1) {
            place if (place as usize) < self.digests.len() => (self.chunk, place),
            _ => (self.chunk.saturating_add(1), 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use store::{MemoryStore, SharedShelf, Store};

    use super::*;
    use crate::Writer;

    const ROWS: Rows = Rows { part: "rows", row_bytes: 48 };
    const IN_A_PIECE: u64 = 64;
    const IN_A_CHUNK: u64 = IN_A_PIECE * MAX_PIECES as u64;

    /// Row `n` has the key `2n + 1`, so every even key is absent.
    fn row(n: u64) -> Vec<u8> {
        [&(2 * n + 1).to_be_bytes()[..], &[n as u8; 40]].concat()
    }

    fn snapshot(count: u64) -> (Manifest, SharedShelf) {
        let shelf = MemoryStore::shared().shelf();
        let mut writer = Writer::new(Some(&*shelf));
        writer.bytes(ROWS.part, |part| (0..count).for_each(|n| part.push(&row(n))));
        writer.bytes("other", |part| part.push(&row(7)));
        (writer.finish().unwrap(), shelf)
    }

    fn prove((manifest, shelf): &(Manifest, SharedShelf), key: u64) -> RowProof {
        RowProof::of(manifest.clone(), &**shelf, ROWS, &key.to_be_bytes()).unwrap()
    }

    fn check(
        proof: &RowProof,
        of: &(Manifest, SharedShelf),
        key: u64,
    ) -> Result<Option<Vec<u8>>, FalseProof> {
        proof.check(of.0.root(), ROWS, &key.to_be_bytes()).map(|it| it.map(Vec::from))
    }

    #[test]
    fn a_row_or_its_absence_is_proved_at_each_edge_of_a_piece_a_chunk_and_the_part() {
        for count in [0, 1, IN_A_PIECE, IN_A_PIECE + 1, IN_A_CHUNK, 2 * IN_A_CHUNK + 70] {
            let snapshot = snapshot(count);
            let edges =
                [0, IN_A_PIECE, IN_A_CHUNK, 2 * IN_A_CHUNK, count].into_iter().filter(|it| *it <= count);
            for key in edges.flat_map(|edge| (2 * edge).saturating_sub(2)..2 * edge + 3) {
                let expected = (key % 2 == 1 && key / 2 < count).then(|| row(key / 2));
                assert_eq!(check(&prove(&snapshot, key), &snapshot, key), Ok(expected), "{key} of {count}");
            }
        }
    }

    #[test]
    fn no_true_pieces_show_that_a_row_between_them_or_beyond_them_is_absent() {
        let snapshot = snapshot(IN_A_CHUNK + 2 * IN_A_PIECE);
        let firsts = [0, 1, 2, MAX_PIECES as u64 - 1, MAX_PIECES as u64, MAX_PIECES as u64 + 1];
        let keys = firsts.map(|piece| 2 * piece * IN_A_PIECE + 1);
        let pieces = keys.map(|key| prove(&snapshot, key).pieces.remove(0));
        let pairs = pieces.iter().flat_map(|one| pieces.iter().map(|other| vec![one.clone(), other.clone()]));

        for pieces in pairs.chain(pieces.iter().map(|it| vec![it.clone()])).chain([Vec::new()]) {
            let proof = RowProof { manifest: snapshot.0.clone(), pieces };
            keys.into_iter().for_each(|key| assert_ne!(check(&proof, &snapshot, key), Ok(None)));
        }
    }

    #[test]
    fn a_piece_that_is_altered_moved_or_from_another_snapshot_proves_nothing() {
        let (snapshot, key) = (snapshot(4 * IN_A_PIECE), 2 * IN_A_PIECE + 1);
        let forgeries: [fn(&mut Piece); 5] = [
            |it| it.bytes[40] ^= 1,
            |it| it.place = 0,
            |it| it.chunk = 1,
            |it| {
                it.bytes[40] ^= 1;
                it.digests[1] = piece_digest(&it.bytes);
            },
            // It has the same root, and hides a piece.
            |it| it.digests = vec![it.digests[0], it.digests[1], merkle::root(it.digests[2..].to_vec())],
        ];
        for forge in forgeries {
            let mut proof = prove(&snapshot, key);
            forge(&mut proof.pieces[0]);
            assert_eq!(check(&proof, &snapshot, key), Err(FalseProof));
        }
        assert_eq!(check(&prove(&self::snapshot(1), key), &snapshot, key), Err(FalseProof));
    }

    #[test]
    fn a_damaged_or_missing_chunk_gives_an_error_and_never_an_absence() {
        let ((manifest, shelf), key) = (snapshot(2 * IN_A_CHUNK), (2 * IN_A_CHUNK + 9).to_be_bytes());
        let second = manifest.part(ROWS.part).unwrap().chunks[1].digest;
        shelf.put(second, &[255; PIECE_BYTES]).unwrap();
        assert!(RowProof::of(manifest.clone(), &*shelf, ROWS, &key).is_err());
        shelf.remove(second);
        assert!(RowProof::of(manifest, &*shelf, ROWS, &key).is_err());
    }
}
