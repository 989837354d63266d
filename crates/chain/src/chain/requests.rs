//! A request's way into a block: the pool, block building, and where it stands.

use vault::{Key, SecretKey};

use super::Chain;
use crate::draft::Draft;
use crate::tables::REQUESTS;
use crate::{
    Block, BlockId, Body, Invalid, MAX_BLOCK_CREDITS, MAX_BLOCK_ORPHANS, Peg, Refusal, Request, RequestId,
    Seq, Ticket,
};

/// What became of a request that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Submitted {
    /// It has joined the pool. Pass it on.
    New,
    /// It is already waiting, or recorded.
    Known,
}

/// Where a request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// It waits in this node's pool.
    Pending,
    /// A block of the best chain records it.
    Recorded {
        /// That block.
        block: BlockId,
        /// Its place in the queue, if it is a withdrawal. A reorg can change that until it is sealed.
        seq: Option<Seq>,
        /// The block's depth: 1 at the tip.
        depth: u64,
        /// Whether the block is final. Only then is a withdrawal saved.
        sealed: bool,
    },
}

impl Chain {
    /// Offers a request to the pool. Offering the same one again is harmless.
    pub fn submit(&mut self, request: Request) -> Result<Submitted, Refusal> {
        if self.pool.checked(&request).is_some() {
            return Ok(Submitted::Known);
        }
        let request = request.check(self.network())?;
        if self.request_status(request.id()).is_some() {
            return Ok(Submitted::Known);
        }
        // No block of the best chain records it, so a sealed nonce belongs to some other request.
        if request.request().nonce < self.sealed_account(request.request().account).nonce {
            return Err(Refusal::NonceUsed);
        }
        let height = self.tip().height;
        self.pool.submit(request, &self.genesis, &self.tip_state, height)?;
        Ok(Submitted::New)
    }

    /// Where a request stands, if this node knows it.
    pub fn request_status(&self, id: RequestId) -> Option<RequestStatus> {
        if self.pool.contains(id) {
            return Some(RequestStatus::Pending);
        }
        let (height, seq) = REQUESTS.get(&*self.store, &id)?;
        let depth = self.tip().height.next().since(height);
        Some(RequestStatus::Recorded {
            block: self.id_at(height)?,
            seq,
            depth,
            sealed: height <= self.sealed().height,
        })
    }

    /// The nonce for an account's next request, counting those in the pool.
    pub fn next_nonce(&self, account: Key) -> u64 {
        self.pool.next_nonce(account, self.account(account).nonce)
    }

    /// The requests in the pool, each account's in the order of their nonces.
    pub fn pending(&self) -> impl Iterator<Item = &Request> {
        self.pool.requests()
    }

    /// How many requests are in the pool.
    pub fn pending_count(&self) -> usize {
        self.pool.len()
    }

    /// A block on the tip, with all the credits, requests and orphans that fit. Pass it to [`add_block`](Self::add_block),
    /// which is what checks that `ticket` wins and that `owner` owns its rig.
    pub fn build_block(
        &self,
        ticket: Ticket,
        producer: Key,
        owner: &SecretKey,
        peg: &dyn Peg,
    ) -> Result<Block, Invalid> {
        let parent = self.tip_header();
        if ticket.slot <= parent.slot {
            return Err(Invalid::SlotNotLater);
        }
        let basalt_height = peg.buried().unwrap_or_default().max(parent.basalt_height);
        let mut draft = Draft::on(&self.genesis, self.tip_state.clone());
        let mut credits = Vec::new();
        while credits.len() < MAX_BLOCK_CREDITS
            && let Some(credit) = peg.credit(draft.state().next_credit())
            && draft.credit(&credit, basalt_height).is_ok()
        {
            credits.push(credit);
        }
        let requests = self.pool.fill(&mut draft, self.genesis.params.max_block_requests);
        let orphans = self.uncounted.values().filter(|orphan| draft.orphan(&orphan.header, ticket).is_ok());
        let body = Body { credits, requests, orphans: orphans.take(MAX_BLOCK_ORPHANS).copied().collect() };
        let header = parent.child(ticket, producer, basalt_height, &body);
        if draft.state().heir(producer).is_none() {
            return Err(Invalid::UnknownProducer(producer));
        }
        Ok(Block::sign(self.network(), header, body, owner))
    }
}
