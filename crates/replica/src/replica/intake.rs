//! What clients hand to a node.

use chain::{Block, BlockError, Request, RequestError, Seal, SealError, Submitted};
use policy::view::announcement::Announcement;
use primitives::Now;
use vault::Vault;

use super::Replica;

impl Replica {
    /// Takes a client's request. That is no promise: only a sealed block saves it.
    ///
    /// An error rests on this node's own chain, so it is worth passing on only while the node is ready.
    pub fn submit(&mut self, request: Request) -> Result<Submitted, RequestError> {
        self.submit_checked(request.check(self.cx.chain.network())?)
    }

    /// The same, if the driver has checked the signatures on a thread that no vote waits for.
    pub fn submit_checked(&mut self, request: chain::CheckedRequest) -> Result<Submitted, RequestError> {
        self.relay.requests.submit(&mut self.cx, self.miner.rigs(), request)
    }

    /// Takes a block from outside the network, and relays it as if it had been mined here.
    pub fn submit_block(&mut self, block: Block, now: Now) -> Result<(), BlockError> {
        self.hold_needed_blocks();
        self.cx.submit_block(block, now)
    }

    /// Takes a seal as if a peer had sent it, without relaying it.
    pub fn add_seal(&mut self, seal: Seal) -> Result<(), SealError> {
        self.cx.add_seal(seal)
    }

    /// Starts to look for payments to a deposit address. Returns false if this node watches too many.
    pub fn watch_deposit_address(&mut self, vault: &Vault, terms: vault::AddressTerms) -> bool {
        self.cx.custody.watch(&self.cx.chain, vault, terms)
    }

    /// Takes on a payment that was mined before its address was watched. See [`custody::Custody::track`].
    pub fn track_deposit(
        &mut self,
        announcement: Announcement,
        confirmations: u32,
        tip: bitcoin::BlockHash,
    ) -> bool {
        self.cx.custody.track(&self.cx.chain, announcement, confirmations, tip)
    }
}
