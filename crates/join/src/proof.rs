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
        carrier_for(chain, end).filter(|&first| end.height.since(first) < MAX_HEADERS as u64)?;
        Some(Self::page(chain, end, Height::ZERO)?.0)
    }

    /// The same with only a page of its headers, none below `from`, and the height at which the next page begins. The snapshot may be
    /// any way back.
    pub fn page(chain: &Chain, end: BlockId, from: Height) -> Option<(Self, Option<Height>)> {
        let carrier = carrier_for(chain, end)?;
        let Found(block) = chain.block_at(carrier) else { return None };
        let first = from.clamp(carrier, end.height);
        let last = end.height.min(first.plus(MAX_HEADERS as u64 - 1));
        let next = (last < end.height).then(|| last.next());
        Some((Self { headers: headers(chain, first, last)?, body: block.body }, next))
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
        Some(Self { headers: headers(chain, first, end.height)? })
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

fn headers(chain: &Chain, first: Height, last: Height) -> Option<Vec<Header>> {
    let header =
        |height| if let Found(header) = chain.header_at(Height(height)) { Some(header) } else { None };
    (first.0..=last.0).map(header).collect()
}

/// `None` unless `headers` are one chain that ends at `end`.
fn first_of_chain(headers: &[Header], end: BlockId) -> Option<&Header> {
    let is_chain = headers.array_windows().all(|[parent, child]| child.parent == parent.hash());
    headers.first().filter(|_| is_chain && headers.last().map(Header::id) == Some(end))
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use chain::testing::{Kept, Network, Setup, device, producer};
    use chain::{Annex, CHAIN_VERSION, Genesis, Params, Rules, SignedSnapshot};
    use primitives::Digest;
    use vault::Seat;

    use super::*;

    const EPOCH: u64 = 2_880;

    /// A chain whose seals stopped just after its first snapshot, and that has then outgrown a proof.
    fn in_an_emergency() -> (Chain, Commitment) {
        let setup = Setup::default();
        let params = Params { epoch_blocks: EPOCH, ..setup.params };
        let net = Network::with(Genesis { version: CHAIN_VERSION, params, ..Setup::default().genesis() });
        let mut chain = net.chain();
        net.grow(&mut chain, std::iter::repeat_n(0, EPOCH as usize + 2));
        let closing = chain.header_at(Height(EPOCH)).unwrap();
        let (basalt_block, root) = (bitcoin::BlockHash::all_zeros(), Digest([1; 32]));
        let commitment =
            Commitment { block: closing.id(), basalt_height: closing.basalt_height, basalt_block, root };
        let digest = commitment.digest(net.id());
        let devices = (0..11).map(|it| (Seat::Device(it), device(it.into()).sign(&digest)));
        let members = (0..2).map(|it| (Seat::Member(it), producer(it.into()).sign(&digest)));
        let signed = SignedSnapshot { commitment, signatures: devices.chain(members).collect() };
        let body = Body { annex: Annex::with(Rules::NEWEST, Some(&signed), &[]), ..Body::default() };
        let carrier = net.block(&chain.tip_header(), 0, body);
        net.feed(&mut chain, [&carrier]);
        chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
        custody::snapshots::keep(chain.store(), &commitment);
        net.grow(&mut chain, std::iter::repeat_n(0, MAX_HEADERS + 100));
        (chain, commitment)
    }

    #[test]
    fn a_peer_leads_a_joiner_back_to_a_snapshot_from_before_an_emergency() {
        let (chain, commitment) = in_an_emergency();

        let further = Ancestors::of(&chain, chain.tip()).unwrap().check(chain.tip()).unwrap();

        assert!(Ancestors::of(&chain, further).is_none());
        assert_eq!(SnapshotProof::of(&chain, further).unwrap().check(further), Some(commitment));
    }

    #[test]
    fn a_balance_can_be_proved_in_an_emergency() {
        let (chain, commitment) = in_an_emergency();
        let page =
            |from| SnapshotProof::page(&chain, chain.tip(), from).expect("the snapshot is too far back");

        let (mut proof, next) = page(Height::ZERO);
        let (rest, end) = page(next.unwrap());

        assert_eq!((proof.headers.len(), end), (MAX_HEADERS, None));
        proof.headers.extend(rest.headers);
        assert_eq!(proof.check(chain.tip()), Some(commitment));
        assert_eq!(page(Height::MAX).0.headers, [chain.tip_header()]);
    }
}
