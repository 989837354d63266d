//! The Merkle tree that every level of a snapshot uses.

use primitives::Digest;

/// Pairs neighbours level by level, and carries an odd one up unchanged. The leaves must be hashes under another tag than the nodes'.
pub(crate) fn root(leaves: impl IntoIterator<Item = Digest>) -> Digest {
    let mut level = Vec::from_iter(leaves);
    while level.len() > 1 {
        let join = |pair: &[Digest]| match pair {
            [left, right] => Digest::of("snapshot-node", &(left, right)),
            _ => pair[0],
        };
        level = level.chunks(2).map(join).collect();
    }
    level.pop().unwrap_or(Digest([0; 32]))
}
