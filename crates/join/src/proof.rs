//! The way from the block that the anchor relies on to a snapshot's commitment.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Body, Chain, Header};
use primitives::{BlockId, Height, codec};
use snapshot::Commitment;

/// Four epochs' headers, which take 2 MB.
const MAX_HEADERS: usize = 12_000;

/// Shows that a block, or one of its ancestors, commits to a snapshot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotProof {
    /// From that of the block which commits, oldest first.
    #[borsh(deserialize_with = "codec::bounded::<MAX_HEADERS, _, _>")]
    pub headers: Vec<Header>,
    /// The body of the first.
    pub body: Body,
}

impl SnapshotProof {
    /// For the newest snapshot that `chain` keeps and that `end` can vouch for.
    pub fn of(chain: &Chain, end: BlockId) -> Option<Self> {
        let Found(()) = chain.on_best_chain(end) else { return None };
        let carriers = crate::state::carriers(chain).into_iter().map(|carrier| carrier.height);
        let first = carriers.filter(|&it| it <= end.height).max()?;
        if end.height.0 - first.0 >= MAX_HEADERS as u64 {
            return None;
        }
        let Found(carrier) = chain.block_at(first) else { return None };
        let mut headers = Vec::new();
        for height in first.0..=end.height.0 {
            let Found(header) = chain.header_at(Height(height)) else { return None };
            headers.push(header);
        }
        Some(Self { headers, body: carrier.body })
    }

    /// The commitment, if the headers are one chain from its block to `end`.
    pub(crate) fn check(&self, end: BlockId) -> Option<Commitment> {
        let (first, last) = (self.headers.first()?, self.headers.last()?);
        let is_chain = self.headers.array_windows().all(|[parent, child]| child.parent == parent.hash());
        if !is_chain || last.id() != end || first.body != self.body.digest() {
            return None;
        }
        self.body.annex.as_ref()?.snapshot()
    }
}
