//! The way from the block that the anchor relies on to a snapshot's commitment.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Body, Chain, Header};
use primitives::{BlockId, Height, codec};
use snapshot::Commitment;

/// Four epochs' headers, which take 2 MB.
pub(crate) const MAX_HEADERS: usize = 12_000;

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
        let first = carrier_for(chain, end).filter(|&first| end.height.since(first) < MAX_HEADERS as u64)?;
        let Found(carrier) = chain.block_at(first) else { return None };
        Some(Self { headers: headers(chain, first, end)?, body: carrier.body })
    }

    /// The commitment, if the headers are one chain from its block to `end`.
    pub(crate) fn check(&self, end: BlockId) -> Option<Commitment> {
        let first = first_of_chain(&self.headers, end).filter(|first| first.body == self.body.digest());
        first.and(self.body.annex.as_ref())?.snapshot()
    }
}

/// A part of the way to a snapshot that is too far back for one proof, as it is in an emergency.
///
/// It always has the most headers that a proof can have. So a liar cannot lead a node past a snapshot that another peer's proof reaches.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ancestors {
    /// Oldest first.
    #[borsh(deserialize_with = "codec::bounded::<MAX_HEADERS, _, _>")]
    pub headers: Vec<Header>,
}

impl Ancestors {
    /// Those of `end`, if the snapshot that it can vouch for lies further back.
    pub(crate) fn of(chain: &Chain, end: BlockId) -> Option<Self> {
        let first = end.height.minus(MAX_HEADERS as u64 - 1);
        carrier_for(chain, end).filter(|&carrier| carrier < first)?;
        Some(Self { headers: headers(chain, first, end)? })
    }

    /// The oldest, if they are a whole page that ends at `end`.
    pub(crate) fn check(&self, end: BlockId) -> Option<BlockId> {
        first_of_chain(&self.headers, end).filter(|_| self.headers.len() == MAX_HEADERS).map(Header::id)
    }
}

/// The height of the block that commits to the newest snapshot which `chain` keeps and `end` can vouch for.
fn carrier_for(chain: &Chain, end: BlockId) -> Option<Height> {
    let Found(()) = chain.on_best_chain(end) else { return None };
    crate::state::carriers(chain).into_iter().map(|it| it.height).filter(|&it| it <= end.height).max()
}

fn headers(chain: &Chain, first: Height, end: BlockId) -> Option<Vec<Header>> {
    let header =
        |height| if let Found(header) = chain.header_at(Height(height)) { Some(header) } else { None };
    (first.0..=end.height.0).map(header).collect()
}

/// `None` unless `headers` are one chain that ends at `end`.
fn first_of_chain(headers: &[Header], end: BlockId) -> Option<&Header> {
    let is_chain = headers.array_windows().all(|[parent, child]| child.parent == parent.hash());
    headers.first().filter(|_| is_chain && headers.last().map(Header::id) == Some(end))
}
