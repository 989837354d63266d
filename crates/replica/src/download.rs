//! Catching up: asking peers for the blocks and seals that this node lacks, one batch at a time.
//!
//! The peers that are worth asking take turns, and one keeps its turn while it delivers briskly. One that hangs or
//! has nothing to show for its claim is left alone for a time that doubles, and its claim holds nobody up.

use std::ops::Bound::{Excluded, Included, Unbounded};

use chain::{BlockError, BlockId, Height, Millis, Now, Relation, SAVED_DEPTH};

use crate::peer::Question;
use crate::wire::{Batch, Direct, Fetch};
use crate::{Offence, PeerId, Replica};

/// After this long the next peer is asked as well. The first answer is still taken whenever it comes.
const TURN: Millis = Millis(400);

/// How often the next peer is asked for a block that Basalt names and nobody has offered.
const SEARCH_PERIOD: Millis = Millis(500);

/// All times here are steady times.
#[derive(Debug, Default)]
pub(crate) struct Download {
    /// Who was asked last.
    turn: Option<PeerId>,
    /// Until then, nobody else is.
    turn_ends: Millis,
    /// That peer proved within its turn that this node is behind.
    keeps_turn: bool,
    /// The end of the last batch that brought new blocks.
    frontier: Option<BlockId>,
    search_at: Millis,
    searches: usize,
}

impl Download {
    /// Ends the turn of a peer that has answered or is gone. False if its turn was already over.
    pub(crate) fn end_turn(&mut self, peer: PeerId, now: Millis) -> bool {
        let was_in_time = self.turn == Some(peer) && now < self.turn_ends;
        if was_in_time {
            self.turn_ends = now;
        }
        was_in_time
    }
}

impl Replica {
    /// Notes that `peer` has named a block, and so can be asked for it if this node lacks it.
    pub(crate) fn want(&mut self, peer: PeerId, block: BlockId) {
        if self.lacks(block) {
            self.peers.entry(peer).and_modify(|peer| peer.wanted = Some(block));
        }
    }

    fn lacks(&self, block: BlockId) -> bool {
        !self.chain.knows(block) && self.chain.relation(block, self.chain.sealed()) != Relation::Conflicting
    }

    /// The block that the mined baton relies on, if this node lacks it. Both layers have signed for it, so it exists.
    pub(crate) fn missing_payout_block(&self) -> Option<BlockId> {
        let is_missing = |&block: &BlockId| block.height > self.chain.sealed().height && self.lacks(block);
        self.custody.preferred().filter(is_missing)
    }

    /// Asks the next peer, unless it is still another's turn.
    pub(crate) fn fetch(&mut self, now: Now) {
        if now.steady < self.download.turn_ends {
            return;
        }
        self.search(now);
        // Gossip has usually brought what was wanted by the time that its peer's turn comes.
        for peer in self.peers.values_mut() {
            peer.wanted.take_if(|block| self.chain.knows(*block));
            peer.check_timeout(now.steady);
        }
        let bound = if std::mem::take(&mut self.download.keeps_turn) { Included } else { Excluded };
        let after = self.download.turn.map_or(Unbounded, bound);
        let mut in_turn = self.peers.range((after, Unbounded)).chain(&self.peers);
        let Some((&id, _)) = in_turn.find(|(_, peer)| peer.is_worth_asking(now.steady)) else { return };
        let stamp = self.stamp(now);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let cursors = [peer.cursor, self.download.frontier].into_iter().flatten();
        let locator = cursors.filter(|&block| self.chain.knows(block)).chain(self.chain.locator()).collect();
        let fetch = Fetch { stamp, locator, toward: peer.wanted.take(), seal: self.chain.last_seal_number() };
        peer.asked = Some(Question { stamp, toward: fetch.toward, is_overdue: false });
        (self.download.turn, self.download.turn_ends) = (Some(id), now.steady + TURN);
        self.outbox.send([id], &Direct::Fetch(fetch));
    }

    fn search(&mut self, now: Now) {
        if now.steady < self.download.search_at {
            return;
        }
        self.download.search_at = now.steady + SEARCH_PERIOD;
        let place = self.download.searches.checked_rem(self.peers.len()).unwrap_or(0);
        if let (Some(block), Some(&peer)) = (self.missing_payout_block(), self.peers.keys().nth(place)) {
            self.download.searches = place + 1;
            self.want(peer, block);
        }
    }

    pub(crate) fn on_batch(&mut self, from: PeerId, batch: Batch, now: Now) -> Result<(), Offence> {
        let question =
            self.peers.get_mut(&from).and_then(|peer| peer.asked.take_if(|it| it.stamp == batch.echo));
        let Some(Question { toward, .. }) = question else { return Ok(()) };
        let was_in_time = self.download.end_turn(from, now.steady);
        let (is_full, last) = (batch.is_full(), batch.blocks.last().map(chain::Block::id));
        let (proof, signatures) = (self.proof_of_lag(&batch), batch.signatures());
        let brought_news = self.absorb(batch, now)?;
        if proof.is_some_and(|height| self.chain.tip().height >= height) {
            self.readiness.lag_proven(now.steady);
            self.download.keeps_turn = was_in_time;
        } else {
            self.charge(from, signatures);
        }
        let last = last.filter(|&block| self.chain.knows(block));
        if brought_news {
            self.download.frontier = last.or(self.download.frontier);
        }
        self.match_claims();
        let (sealed, unreached) = (self.chain.sealed(), toward.filter(|&block| self.lacks(block)));
        self.peers.entry(from).and_modify(|peer| {
            // A locator's gaps are wide, so on a long fork whole batches can be known and still be progress.
            let advanced = last > peer.cursor.max(Some(sealed));
            peer.cursor = last;
            if is_full && (brought_news || advanced) {
                peer.delivered();
                peer.wanted = peer.wanted.or(unreached);
            } else if peer.ahead || unreached.is_some() {
                peer.disappointed(now.steady);
            } else {
                peer.delivered();
            }
        });
        Ok(())
    }

    /// The height to which `batch` must raise the tip to show that this node is behind, if it could show that.
    ///
    /// New blocks are no proof, since the owner of one ticket can sign any number. Nor is a tip that rises by one or
    /// two, since any peer can be the first to bring those.
    fn proof_of_lag(&self, batch: &Batch) -> Option<Height> {
        let rise = SAVED_DEPTH.min(batch.blocks.len() as u64);
        batch.is_full_of_blocks().then(|| self.chain.tip().height.plus(rise))
    }

    /// Whether anything in the batch was new.
    fn absorb(&mut self, batch: Batch, now: Now) -> Result<bool, Offence> {
        if !batch.is_one_branch() {
            return Err(Offence::Malformed);
        }
        let mut brought_news = false;
        for block in batch.blocks {
            match self.add_block(block, now) {
                Ok(is_new) => brought_news |= is_new,
                // The chain remembers such blocks, and so can tell if a seal below names one of them.
                Err(BlockError::BelowSeal) => {}
                Err(BlockError::UnknownParent(_) | BlockError::FromTheFuture) => break,
                Err(BlockError::Invalid(_)) => return Err(Offence::Forged),
            }
        }
        for seal in batch.seals {
            match self.add_seal(seal) {
                Ok(()) => brought_news = true,
                Err(error) if error.is_forgery() => return Err(Offence::Forged),
                Err(_) => {}
            }
        }
        Ok(brought_news)
    }
}
