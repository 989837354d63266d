//! Asking the node's own Basalt server whether a peer's [settlement](super::settlement) was ever buried.
//!
//! A payout's signatures do not show that it was mined, so it may be one that was replaced or kept back. But a server keeps the stale
//! blocks that were once its best chain. If they buried the payout, the node would have settled its block then, had it been running.

use std::collections::VecDeque;

use basalt_headers::{BlockSignature, Proof};
use bitcoin::{Block, BlockHash, Txid};
use chain::BURIED_DEPTH;
use primitives::{Millis, Sender, Timer};

use crate::basalt::Request;
use crate::timeouts;

/// More than a node has peers.
const MAX_SEARCHES: usize = 1_024;

/// A payout, and the block that is said to have buried it.
type Claim = (Txid, BlockHash);

/// A walk down from the block that a claim names.
struct Search {
    from: Sender,
    claim: Claim,
    next: BlockHash,
    /// How deep `next` is, counting from that block.
    depth: u32,
}

#[derive(Default)]
pub struct Burials {
    /// One for each peer, so that a liar cannot keep an honest one from its turn. The first is under way.
    searches: VecDeque<Search>,
    is_asking: bool,
    pause: Timer,
    /// The last claim that was found true. The block counts too, since this node will name it to its own peers.
    found: Option<Claim>,
}

impl Burials {
    /// Whether `payout` is known to have been buried `by` that block. If not, the claim is checked in its turn.
    pub fn check(&mut self, from: Sender, payout: Txid, by: BlockHash) -> bool {
        let is_found = self.found == Some((payout, by));
        if !is_found && self.searches.len() < MAX_SEARCHES && self.searches.iter().all(|it| it.from != from) {
            self.searches.push_back(Search { from, claim: (payout, by), next: by, depth: 1 });
        }
        is_found
    }

    /// The next request, unless one is outstanding.
    pub fn ask(&mut self, now: Millis) -> Option<Request> {
        let search = self.searches.front().filter(|_| !self.is_asking && !self.pause.is_running(now))?;
        self.is_asking = true;
        Some(Request::ConnectedBlock(search.next))
    }

    /// Takes Basalt's answer. A search that fails is dropped, since an honest peer repeats its claim.
    pub fn handle_block(&mut self, block: Option<&Block>, proof: &Proof, now: Millis) {
        self.is_asking = false;
        let Some(search) = self.searches.pop_front() else { return };
        // Funds are lost if a false server can make up a burial, since that makes a Larkspur block final.
        let is_mined = |block: &&Block| {
            block.check_merkle_root()
                && proof.check(&(&block.header).into(), BlockSignature::of(block).as_ref()).is_ok()
        };
        match block.filter(|block| block.block_hash() == search.next).filter(is_mined) {
            Some(block) if search.depth < BURIED_DEPTH => {
                self.searches.push_front(Search {
                    next: block.header.prev_blockhash,
                    depth: search.depth + 1,
                    ..search
                });
            }
            Some(block) if block.txdata.iter().any(|tx| tx.compute_txid() == search.claim.0) => {
                self.found = Some(search.claim);
                self.searches.retain(|it| it.claim != search.claim);
            }
            _ => self.pause.start(now, timeouts::NEXT_BURIAL_AFTER),
        }
    }
}
