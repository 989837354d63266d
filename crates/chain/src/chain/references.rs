//! Which references are used at a block, and what a waiting request is judged against.

use primitives::{BlockId, Key, Sats};

use super::Chain;
use super::Lookup::Found;
use crate::mempool::Mempool;
use crate::rules::{Admission, spenders};
use crate::state::UsedReferences;
use crate::state::reference_list::{CANCELLED, Half, entry_of};
use crate::state::tables::{self, BLOCKS, REFERENCES, REQUESTS};
use crate::types::{Action, Once, Reference, ReferenceKey, Request, RequestError};

/// What a sealed block has done with a reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReferenceUse {
    /// It records a payment, or another request that is no cancellation.
    CarriedOut,
    /// It records the cancellation, so nothing will ever be paid under it.
    Cancelled,
}

/// The references at the last block that was asked about off the best chain, so that a long rival branch costs one read a block.
pub(super) struct SideReferences {
    pub(super) block: BlockId,
    /// The last block that its branch then shared with the best chain.
    fork: BlockId,
    used: UsedReferences,
}

impl Chain {
    /// The references that are used after a block of the tree, under the old rules or the new.
    pub(super) fn references_at(&mut self, block: BlockId) -> UsedReferences {
        if self.tree.on_best(block) {
            return self.references.up_to(block.height);
        }
        let known =
            self.side_references.take().filter(|known| matches!(self.on_best_chain(known.fork), Found(())));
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
            None => (base, self.references.up_to(base.height)),
        };
        for block in unread.into_iter().filter_map(|id| tables::required(&*self.store, &BLOCKS, id)) {
            let rules = block.body.named_rules().unwrap_or_default();
            block.body.requests.iter().for_each(|request| used.insert(request, rules));
        }
        self.side_references = Some(SideReferences { block, fork, used: used.clone() });
        used
    }

    /// What the sealed list says of a reference whose block this node does not have. It is empty for any other.
    fn uses_without_block(&self, key: Option<ReferenceKey>) -> Vec<Half> {
        let Some(key) = key else { return Vec::new() };
        let uses = self.references.up_to(self.sealed().height).shared_uses(key);
        let has_block = || REFERENCES.get(&*self.store, &key).is_some_and(|it| it.0 > self.first_height());
        if !uses.is_empty() && has_block() { Vec::new() } else { uses }
    }

    /// Whether this very request is sealed in a block that this node does not have. Only a revocation, or one with a reference, leaves a trace.
    pub fn is_saved_without_block(&self, request: &Request) -> bool {
        if request.is_revocation() {
            return spenders::is_revoked(&self.sealed_state, request)
                && REQUESTS.get(&*self.store, &request.id()).is_none();
        }
        // All cancellations leave the same trace, which is enough only for one that has no nonce to use up.
        let is_traced = request.action != Action::Cancel || request.nonce().is_none();
        let entry = entry_of(request).filter(|_| is_traced);
        entry.is_some_and(|[_, value]| self.uses_without_block(request.reference_key()).contains(&value))
    }

    /// What became of a reference that was used in a block that this node does not have.
    pub fn use_without_block(&self, account: Key, reference: &Reference) -> Option<ReferenceUse> {
        match self.uses_without_block(Some(reference.key(account))) {
            uses if uses.is_empty() => None,
            // A client refunds what is cancelled, and release 0.1.0 could pay a reference after its cancellation.
            uses if uses.iter().all(|it| *it == CANCELLED) => Some(ReferenceUse::Cancelled),
            _ => Some(ReferenceUse::CarriedOut),
        }
    }

    /// Why no block above the sealed one can ever hold these bytes, if none can.
    pub fn ruled_out(&self, request: &Request) -> Option<RequestError> {
        let sealed = self.sealed().height;
        match request.once {
            Once::Nonce(nonce) => {
                (nonce < self.sealed_account(request.account).nonce).then_some(RequestError::NonceUsed)
            }
            _ if self.references.up_to(sealed).contains(request, self.sealed_state.rules()) => {
                Some(RequestError::ReferenceUsed)
            }
            _ if spenders::is_revoked(&self.sealed_state, request) => {
                request.depends_on().map(RequestError::SpenderRevoked)
            }
            Once::Named { last_height } => {
                (last_height <= sealed).then_some(RequestError::Expired(last_height))
            }
            Once::Revocation => None,
        }
    }

    /// What decides whether the next block on the tip can record a request.
    pub(super) fn admission(&self) -> Admission<'_> {
        let (tariff, height) = (self.tariff(), self.tip().height.next());
        Admission {
            genesis: &self.genesis,
            state: &self.tip_state,
            references: self.references.at_tip(),
            tariff,
            height,
            slot: self.tip_header().slot.next(),
            ahead: Sats::ZERO,
        }
    }

    /// The mempool, to be changed according to that.
    pub(super) fn mempool_at_tip(&mut self) -> (&mut Mempool, Admission<'_>) {
        let Admission { tariff, height, slot, ahead, .. } = self.admission();
        let Self { mempool, genesis, tip_state: state, references, .. } = self;
        (mempool, Admission { genesis, state, references: references.at_tip(), tariff, height, slot, ahead })
    }
}
