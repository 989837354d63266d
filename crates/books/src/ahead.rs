//! Finding the deposits that wait at an address which has taken office, and which the buried baton has not reached.
//!
//! A deep reorg can undo a handover, and leave the deposits that followed it. The books do not know their address until the next handover,
//! which waits for the recovery. If they counted as lost meanwhile, the operators would have to pay for money that the vault has.

use chain::{Genesis, Rules};
use primitives::BasaltHeight;
use store::Store;
use vault::Vault;

use super::coins::{Address, Claim};
use super::filters;
use super::rescan::{Reorganized, Rescan};
use crate::basalt::BasaltBlock;

/// A [`Rescan`] that ends at the newest buried block, and moves on with it.
pub(crate) struct Ahead {
    addresses: Vec<Address>,
    rescan: Rescan,
    /// The deposits that it had found when it last reached its end. No fee is taken off, or they would depend on when the node started.
    pub claims: Vec<Claim>,
}

impl Ahead {
    /// It reads nothing until it is [extended](Self::extend).
    pub(crate) fn new(genesis: &Genesis, vaults: &[&Vault], rules: Rules) -> Self {
        let mut rescan =
            Rescan::ahead(genesis, vaults, rules, (BasaltHeight::ZERO, bitcoin::hashes::Hash::all_zeros()));
        rescan.end.0 = BasaltHeight(rescan.next.0.saturating_sub(1));
        Self { addresses: vaults.iter().copied().map(Address::from).collect(), rescan, claims: Vec::new() }
    }

    pub(crate) fn is_for(&self, addresses: &[Address], rules: Rules) -> bool {
        self.addresses == addresses && self.rescan.rules == rules
    }

    pub(crate) fn wanted(&self) -> Option<BasaltHeight> {
        self.rescan.wanted()
    }

    /// Moves its end up to `buried`, unless it has more to read. The books must hold the blocks that it has read.
    pub(crate) fn extend(&mut self, store: &dyn Store, buried: BasaltHeight) -> Result<(), Reorganized> {
        let block_at = |height| filters::get(store, height).map(|filter| filter.block);
        let (end, block) = self.rescan.end;
        if self.rescan.last_read.is_some() && (buried < end || block_at(end) != Some(block)) {
            return Err(Reorganized);
        }
        if self.wanted().is_none() && end < buried {
            self.rescan.end = (buried, block_at(buried).ok_or(Reorganized)?);
            self.skip(store);
        }
        Ok(())
    }

    /// Reads the block that is [`wanted`](Self::wanted).
    pub(crate) fn read(&mut self, store: &dyn Store, block: &BasaltBlock) -> Result<(), Reorganized> {
        self.rescan.read(block)?;
        self.skip(store);
        Ok(())
    }

    fn skip(&mut self, store: &dyn Store) {
        self.rescan.read_stored(store);
        if self.wanted().is_none() {
            self.claims = self.rescan.claims();
        }
    }
}
