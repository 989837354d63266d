//! Which references are used at a block, and what a waiting request is judged against.

use primitives::{BlockId, Height};

use super::Chain;
use crate::mempool::Mempool;
use crate::rules::Admission;
use crate::state::UsedReferences;
use crate::state::tables::{self, BLOCKS};
use crate::types::{Once, Request, RequestError};

/// The references at the last block that was asked about off the best chain, so that a long rival branch costs one read a block.
pub(super) struct SideReferences {
    block: BlockId,
    /// The last block that its branch then shared with the best chain.
    fork: BlockId,
    used: UsedReferences,
}

impl Chain {
    /// The references that are used after a block of the tree, under the old rules or the new. Use them before the tip moves.
    pub(super) fn references_at(&mut self, block: BlockId) -> UsedReferences {
        if self.tree.on_best(block) {
            return self.references_up_to(block.height);
        }
        let known = self.side_references.take().filter(|known| self.on_best_chain(known.fork));
        let is_known = |id| known.as_ref().is_some_and(|known| known.block == id);
        let (mut unread, mut base) = (Vec::new(), block);
        for (id, node) in
            self.tree.lineage(block).take_while(|&(id, _)| !self.tree.on_best(id) && !is_known(id))
        {
            unread.push(id);
            base = node.header.parent_id();
        }
        let (fork, mut used) = match known.filter(|known| known.block == base) {
            Some(known) => (known.fork, known.used),
            None => (base, self.references_up_to(base.height)),
        };
        for block in unread.into_iter().filter_map(|id| tables::required(&*self.store, &BLOCKS, id)) {
            block.body.requests.iter().for_each(|request| used.insert(request));
        }
        self.side_references = Some(SideReferences { block, fork, used: used.clone() });
        used
    }

    pub(super) fn references_up_to(&self, height: Height) -> UsedReferences {
        UsedReferences::up_to(self.store.clone(), height)
    }

    /// Why no block above the sealed one can ever hold these bytes, if none can.
    pub fn ruled_out(&self, request: &Request) -> Option<RequestError> {
        let sealed = self.sealed().height;
        match request.once {
            Once::Nonce(nonce) => {
                (nonce < self.sealed_account(request.account).nonce).then_some(RequestError::NonceUsed)
            }
            _ if self.references_up_to(sealed).contains(request) => Some(RequestError::ReferenceUsed),
            Once::Named { last_height } => {
                (last_height <= sealed).then_some(RequestError::Expired(last_height))
            }
        }
    }

    /// What decides whether the next block on the tip can record a request.
    pub(super) fn admission(&self) -> Admission<'_> {
        let (tariff, height) = (self.tariff(), self.tip().height.next());
        Admission {
            genesis: &self.genesis,
            state: &self.tip_state,
            references: &self.tip_references,
            tariff,
            height,
        }
    }

    /// The mempool, to be changed according to that.
    pub(super) fn mempool_at_tip(&mut self) -> (&mut Mempool, Admission<'_>) {
        let (tariff, height) = (self.tariff(), self.tip().height.next());
        let Self { mempool, genesis, tip_state: state, tip_references: references, .. } = self;
        (mempool, Admission { genesis, state, references, tariff, height })
    }
}
