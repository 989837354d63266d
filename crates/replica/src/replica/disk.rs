//! What waits for the disk.
//!
//! A signature waits for the signer's record. The record names blocks, and must never reach the disk before them, or a power cut could leave
//! every device locked on a block that nobody has. But those blocks are 12 deep, so a sync in the background has as a rule covered them.

use std::sync::{Arc, Mutex, PoisonError};

use chain::Lookup::Found;
use chain::{Chain, SAVED_DEPTH};
use primitives::{BlockId, Height};
use seal::Voter;
use store::{PendingSync, StoreError};

use super::Replica;
use crate::context::Context;

/// How far the syncs of the store have come.
#[derive(Default)]
pub(super) struct Synced {
    /// The tip when the last one that has ended began.
    tip: Arc<Mutex<Option<BlockId>>>,
    /// Its height when the last one began.
    begun_at: Height,
}

impl Synced {
    /// Returns what to do once that sync has succeeded.
    fn begin(&mut self, tip: BlockId) -> impl FnOnce(()) + use<> {
        self.begun_at = tip.height;
        let shared = self.tip.clone();
        move |()| *shared.lock().unwrap_or_else(PoisonError::into_inner) = Some(tip)
    }

    fn covers(&self, chain: &Chain, block: BlockId) -> bool {
        let tip = *self.tip.lock().unwrap_or_else(PoisonError::into_inner);
        tip.is_some_and(|tip| matches!(chain.descends(tip, block), Found(())))
    }
}

impl Replica {
    /// Puts all that the node knows on disk. Call it after reading an answer and before giving it to a client.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.sync_store()?;
        self.commit_record()
    }

    /// Like [`sync`](Self::sync), but it may leave the wait for the store to another thread.
    pub fn start_sync(&mut self) -> Result<Option<PendingSync>, StoreError> {
        self.commit_record()?;
        let ended = self.synced.begin(self.cx.chain.tip());
        Ok(match self.store.start_sync()? {
            Some(pending) => Some(Box::new(move || pending().map(ended))),
            None => {
                ended(());
                None
            }
        })
    }

    /// Whether it is time to [start a sync](Self::start_sync) that no answer needs, so that no vote will wait for one.
    pub fn wants_sync(&self) -> bool {
        self.is_device() && self.cx.chain.tip().height >= self.synced.begun_at.plus(SAVED_DEPTH / 2)
    }

    /// Writes the operator's orders, and the signer's record if something rests on it.
    pub(super) fn commit_record(&mut self) -> Result<(), StoreError> {
        self.orders.save(&mut self.cx, &self.rejoining.overriding)?;
        let Context { chain, custody, keys, .. } = &self.cx;
        if !keys.signer.must_commit() {
            return Ok(());
        }
        // The record holds the newest seal itself. An office, a settlement and a pledge ask for a sync of their own.
        let in_play = self.sealing.voter().into_iter().flat_map(Voter::blocks_in_play);
        let mut named = in_play
            .chain(custody.finality().must_agree(chain))
            .chain(keys.signer.floor())
            .chain([chain.sealed()]);
        let is_covered = !self.cx.outbox.needs_sync() && named.all(|block| self.synced.covers(chain, block));
        drop(named);
        // Both fail if a read has, so no missing row can shape the record.
        if is_covered {
            self.store.write_out()?
        } else {
            self.sync_store()?
        }
        self.cx.keys.signer.commit(&self.cx.chain)
    }

    fn sync_store(&mut self) -> Result<(), StoreError> {
        self.store.sync().map(self.synced.begin(self.cx.chain.tip()))
    }
}
