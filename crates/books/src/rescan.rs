//! Finding what was paid to an address of the vault before the baton named it.
//!
//! Until then such an output looks like any stranger's, and a reorg or a withdrawal can make one. Remembering all the
//! candidates would let strangers either exhaust a node's memory or push the real one out. So the books remember none.
//! Before they connect a handover they read the last blocks again, as a wallet does when it imports a key. How far back
//! follows from the handover's commitment, so the result still depends on Basalt's chain alone.
//!
//! Nobody signs during a rescan, so it must be quick, however late the handover is. It fetches only the blocks whose
//! filter shows a payment to a new address or a spend from one. As a rule there is none. A pruning node may have its own copy of one.

use bitcoin::{BlockHash, Txid};
use chain::{Genesis, Rules};
use primitives::{BasaltHeight, Sats};
use store::Store;
use vault::Vault;

use super::coins::{Address, Claim, Coins};
use super::filters::{self, Filter};
use super::flow::{self, Addresses};
use crate::basalt::BasaltBlock;

/// A rescan starts this many blocks before the height that was buried when the address was elected. That allows for
/// a reorg three times as deep as deposits are meant to survive, and for a good guess at how the election will end.
pub(crate) const MARGIN: u32 = 12;

/// The reading that must come before [`Books::connect_block`](crate::ledger::Books::connect_block). For most blocks it is none.
#[derive(Debug)]
pub struct Rescan {
    /// The addresses that the block names for the first time.
    pub addresses: Addresses,
    /// What they hold after the blocks read so far.
    pub coins: Coins,
    pub deposit_fee: Sats,
    /// Like the fee, they are those of the block that names the addresses.
    pub(crate) rules: Rules,
    /// The first block to read, unless no address is new.
    pub start: Option<BasaltHeight>,
    pub next: BasaltHeight,
    /// The newest block in the books, which is the last to read.
    pub end: (BasaltHeight, BlockHash),
    pub(crate) last_read: Option<BlockHash>,
    /// The first spend from one of `addresses`, and what it took. Honest signers spend nothing before the baton has named them.
    pub theft: Option<(Txid, Sats)>,
}

/// Basalt reorganized during a rescan. Drop it, and ask for the books' next block again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reorganized;

/// The first block in which someone who knows the address of `vault` may have paid it, allowing for reorgs.
pub fn first_payable(genesis: &Genesis, vault: &Vault) -> BasaltHeight {
    let elected_at = vault.signers().deadline().0.saturating_sub(genesis.params.emergency_delay_blocks);
    BasaltHeight(elected_at.saturating_sub(MARGIN)).max(genesis.basalt.height)
}

impl Rescan {
    /// For the deposits to `vaults`, oldest first, up to the block `end`. It reads the same blocks as their handover's own rescan will.
    pub fn ahead(genesis: &Genesis, vaults: &[&Vault], rules: Rules, end: (BasaltHeight, BlockHash)) -> Self {
        let next = vaults
            .first()
            .map_or(end.0.plus(1), |it| first_payable(genesis, it).max(genesis.basalt.height.plus(1)));
        let mut addresses = Addresses::default();
        addresses.extend(vaults.iter().copied().map(Address::from));
        let (coins, deposit_fee) = (Coins::default(), Sats::ZERO);
        Self { addresses, coins, deposit_fee, rules, start: None, next, end, last_read: None, theft: None }
    }

    /// The deposits in the blocks read so far.
    pub fn claims(&self) -> Vec<Claim> {
        self.coins.special().values().flat_map(|coin| coin.claims.iter().copied()).collect()
    }

    /// Goes on as far as it can without a server.
    pub(crate) fn read_stored(&mut self, store: &dyn Store) {
        loop {
            self.skip(|height| filters::get(store, height));
            let copy = self.wanted().and_then(|height| crate::copies::get(store, height));
            if copy.is_none_or(|block| self.read(&block).is_err()) {
                return;
            }
        }
    }

    /// Passes over the blocks that cannot matter. `filter_at` gives the filters of the books' own branch.
    fn skip(&mut self, filter_at: impl Fn(BasaltHeight) -> Option<Filter>) {
        let coins = self.coins.sorted();
        while let Some(filter) = self.wanted().and_then(&filter_at)
            && self.continues_with(filter.parent, filter.block)
            && !self.addresses.iter().any(|address| filter.may_pay(address))
            && !coins.iter().any(|coin| filter.may_spend(coin.outpoint))
        {
            (self.next, self.last_read) = (self.next.plus(1), Some(filter.block));
        }
    }

    /// Whether the next block may be `block`. One that came from another branch is followed to the end, and found out there.
    fn continues_with(&self, parent: BlockHash, block: BlockHash) -> bool {
        self.last_read.is_none_or(|last| last == parent) && (self.next != self.end.0 || block == self.end.1)
    }

    /// The height of the next block to [`read`](Self::read), until there is none.
    pub fn wanted(&self) -> Option<BasaltHeight> {
        (self.next <= self.end.0).then_some(self.next)
    }

    /// The heights of that block and of all that follow it.
    pub fn all_wanted(&self) -> std::ops::RangeInclusive<u32> {
        self.next.0..=self.end.0.0
    }

    /// Reads the block at the height that is [`wanted`](Self::wanted).
    pub fn read(&mut self, block: &BasaltBlock) -> Result<(), Reorganized> {
        if !self.continues_with(block.parent, block.hash) {
            return Err(Reorganized);
        }
        for tx in &block.transactions {
            let spent = tx.inputs.iter().filter_map(|input| self.coins.remove(input));
            let spent: Vec<_> = spent.collect();
            let taken: Sats = spent.iter().map(|coin| coin.amount).sum();
            self.theft = self.theft.or((taken > Sats::ZERO).then_some((tx.txid, taken)));
            for coin in flow::coins_made(tx, &spent, &self.addresses, self.deposit_fee, self.rules) {
                self.coins.insert(coin);
            }
        }
        (self.next, self.last_read) = (self.next.plus(1), Some(block.hash));
        Ok(())
    }
}
