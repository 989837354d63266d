//! When and what a member attests.

use chain::Lookup::Found;
use chain::{Attestation, Chain};
use primitives::{BlockId, Height, Millis, Now};
use signer::Signer;
use vault::SignerSet;

use crate::timeouts;
use crate::world::{incoming, last_agreed};

/// When blocks arrive in a burst, members stop at different tips, so each also attests the blocks that it skipped
/// over. After a long jump only the newest matter.
const MAX_BLOCKS_AT_ONCE: u64 = 4;

/// Attests for all the producer keys of one process. A member may attest conflicting blocks, and its signer notes each in the anchor.
pub struct Attester {
    signer: Signer,
    last: Option<(BlockId, Millis)>,
    /// Whether the last call that could have sent something did.
    is_repeating: bool,
}

impl Attester {
    /// The keys need not be members': each attests only while it is one.
    pub fn new(signer: Signer) -> Self {
        Self { signer, last: None, is_repeating: false }
    }

    /// The attestations to send to every device now: of blocks that have reached depth 12, or a repeat of the
    /// newest until it is sealed.
    ///
    /// Call it whenever the chain changes and at [`next_wake`](Self::next_wake), but not while the node is catching up.
    pub fn attest(&mut self, chain: &Chain, now: Now) -> Vec<Attestation> {
        let deep = chain.deep();
        let from = match self.last {
            Some((block, at)) if block == deep && now.steady < at + timeouts::ATTESTATION_REBROADCAST => {
                return Vec::new();
            }
            Some((block, _)) => block.height.next().min(deep.height),
            None => deep.height,
        };
        self.last = Some((deep, now.steady));
        let from = from.max(deep.height.minus(MAX_BLOCKS_AT_ONCE - 1));
        // Newest first, so that a leader does not start on a block that is already overtaken.
        let mut attestations = Vec::new();
        for height in (from.0..=deep.height.0).rev() {
            if let Found(block) = chain.id_at(Height(height)) {
                attestations.extend(self.attest_block(chain, block));
            }
        }
        self.is_repeating = !attestations.is_empty();
        attestations
    }

    /// When, on the steady clock, its last attestation is to be repeated.
    pub fn next_wake(&self) -> Option<Millis> {
        self.last.filter(|_| self.is_repeating).map(|(_, at)| at + timeouts::ATTESTATION_REBROADCAST)
    }

    fn attest_block(&self, chain: &Chain, block: BlockId) -> Vec<Attestation> {
        let incoming = incoming(chain, block);
        let agreed = last_agreed(chain).height;
        if block.height < agreed || (block.height == agreed && incoming.is_none()) {
            return Vec::new();
        }
        let sets = [Some(&chain.office().signers), incoming];
        let members = || sets.into_iter().flatten().flat_map(SignerSet::members);
        let seated = self.signer.keys().filter(|&key| members().any(|member| member.key == key));
        seated.filter_map(|key| self.signer.attest(chain, key, block)).collect()
    }
}
