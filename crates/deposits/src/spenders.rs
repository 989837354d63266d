//! Which payments their owners have taken back, which tells a reclaim from a theft.
//!
//! Only the witness shows a reclaim, and blocks are read without their witnesses. So a block that may hold one is fetched again, whole.
//! The witness names the account and the vault, so a node finds every reclaim, even if it never watched the address.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use books::basalt::{Request, Witnesses};
use books::coins::Address;
use books::timeouts;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Key, Millis, Sats, Timer, codec};
use store::{SharedStore, Store, Table};
use vault::DepositAddress;

use super::records::{OutputKey, Records, Source, Spending, output_key};

/// It is there from a migration until the blocks that release 0.1.0 may have misread are among the unread ones.
pub(crate) const MISREAD: Table<(), ()> = Table::state("deposits/misread-spends");

/// The blocks whose witnesses have yet to be read, by height.
const UNREAD: Table<u64, Source> = Table::state("deposits/unread-spends");
const RECLAIMS: Table<OutputKey, Reclaim> = Table::index("deposits/reclaims");
/// What each reclaimed payment had paid. A reclaim that an earlier release stored has no row.
const AMOUNTS: Table<OutputKey, Sats> = Table::index("deposits/reclaimed-amounts");
/// The spends that sightings have shown, and those that earlier releases found after their blocks.
const SIGHTED: Table<OutputKey, Spending> = Table::state("deposits/sighted-spends");

/// More than the outputs of a standard transaction.
const MOST_ROWS: usize = 4_096;

/// A spend by the account's leaf of a deposit address. It counts only while its block is on the best chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reclaim {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) deposit: OutPoint,
    pub(crate) account: Key,
    /// The vault that the address was derived from. It may be another network's.
    pub(crate) vault: Address,
    pub(crate) spent: Spending,
}

pub struct Spenders {
    /// See [`crate::released::reclaims::doubt_reclaims`].
    pub(crate) has_doubts: bool,
    pub(crate) store: SharedStore,
    unread: BTreeMap<BasaltHeight, Source>,
    /// The block that Basalt has been asked for.
    asked: Option<Source>,
    /// The search for the next one begins at this height, so that a block which the server has pruned holds up no other.
    turn: BasaltHeight,
    retry: Timer,
}

/// Whether `deposit` has been reclaimed, on any branch.
pub(crate) fn has_reclaim(store: &dyn Store, deposit: OutputKey) -> bool {
    RECLAIMS.get(store, &deposit).is_some()
}

impl Spenders {
    pub(crate) fn open(store: SharedStore) -> Self {
        let unread = UNREAD.scan(&*store, &0, usize::MAX).into_iter().map(|it| (it.height, it)).collect();
        Self {
            has_doubts: MISREAD.get(&*store, &()).is_some(),
            store,
            unread,
            asked: None,
            turn: BasaltHeight::ZERO,
            retry: Timer::default(),
        }
    }

    pub(crate) fn reclaim(&self, deposit: OutPoint) -> Option<Reclaim> {
        RECLAIMS.get(&*self.store, &output_key(deposit))
    }

    /// What the payment of `reclaim` had paid.
    pub(crate) fn amount(&self, reclaim: &Reclaim) -> Option<Sats> {
        AMOUNTS.get(&*self.store, &output_key(reclaim.deposit))
    }

    pub(crate) fn add_sighted(&self, deposit: OutPoint, spending: Spending) {
        SIGHTED.put(&*self.store, &output_key(deposit), &spending);
    }

    /// The reclaim of `deposit` and its sighted spend, on any branch.
    pub(crate) fn of(&self, deposit: OutPoint) -> impl Iterator<Item = Spending> {
        self.reclaim(deposit)
            .map(|it| it.spent)
            .into_iter()
            .chain(SIGHTED.get(&*self.store, &output_key(deposit)))
    }

    /// The reclaims of one transaction's outputs.
    pub(crate) fn reclaims(&self, txid: Txid) -> impl Iterator<Item = Reclaim> {
        RECLAIMS.under(&*self.store, txid.to_byte_array()).take(MOST_ROWS)
    }

    /// Whether `spending` is the owner's reclaim. `None` until the witnesses of its block have been read.
    pub(crate) fn is_reclaim(&self, deposit: OutPoint, spending: Spending) -> Option<bool> {
        let is_reclaim = self.reclaim(deposit).is_some_and(|it| it.spent.by == spending.by);
        (is_reclaim || !self.unread.contains_key(&spending.mined.height)).then_some(is_reclaim)
    }

    pub fn oldest_unread(&self) -> Option<BasaltHeight> {
        if self.has_doubts { Some(BasaltHeight::ZERO) } else { self.unread.keys().next().copied() }
    }

    /// Takes a block that may hold a reclaim.
    pub(crate) fn add(&mut self, block: Source) {
        UNREAD.put(&*self.store, &block.height.0.into(), &block);
        self.unread.insert(block.height, block);
    }

    /// The next request, unless one is outstanding. A block that a reorg has undone is dropped.
    pub fn ask(&mut self, now: Millis, is_on_best_chain: impl Fn(Source) -> bool) -> Option<Request> {
        while self.asked.is_none() && !self.retry.is_running(now) {
            let (_, &block) = self.unread.range(self.turn..).chain(&self.unread).next()?;
            if is_on_best_chain(block) {
                (self.asked, self.turn) = (Some(block), block.height.plus(1));
                return Some(Request::Witnesses(block.height));
            }
            self.remove(block);
        }
        None
    }

    /// Takes Basalt's answer.
    pub fn handle_witnesses(&mut self, witnesses: Option<Witnesses>, records: &Records, now: Millis) {
        let asked = self.asked.take().filter(|asked| self.unread.get(&asked.height) == Some(asked));
        let Some((mined, witnesses)) = asked.zip(witnesses).filter(|(asked, it)| asked.block == it.block)
        else {
            return self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
        };
        for (deposit, (by, witness, spent)) in witnesses.of_inputs {
            // Basalt has checked the witness only if the output is Taproot. A miner can spend a later version with any witness.
            if spent.script_pubkey.is_p2tr()
                && let Some((account, vault)) = DepositAddress::reclaimed_by(&witness)
                && let Some(vault) = Address::of(&vault)
            {
                let reclaim = Reclaim { deposit, account, vault, spent: Spending { by, mined } };
                if self.reclaim(deposit) != Some(reclaim) {
                    AMOUNTS.put(&*self.store, &output_key(deposit), &spent.value.into());
                }
                RECLAIMS.put(&*self.store, &output_key(deposit), &reclaim);
                records.add_to_account(account, mined.height, deposit);
            }
        }
        self.remove(mined);
    }

    fn remove(&mut self, block: Source) {
        UNREAD.remove(&*self.store, &block.height.0.into());
        self.unread.remove(&block.height);
    }
}
