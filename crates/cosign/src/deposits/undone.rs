//! Finding the transactions of undone credits, for a node that never saw them on the best chain.
//!
//! A credit names a forward, and only the forward names the payments that were saved with it. After a deep reorg it is on neither chain,
//! but a Basalt server keeps the stale blocks that it once had. Every node stores what it finds there, for peers whose servers lack them.
//! The credit is sealed, and its txid vouches for whatever a server or a peer sends.

use std::collections::BTreeMap;

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, Transaction, Txid};
use chain::{Chain, Credit};
use ledger::basalt::Request;
use ledger::timer::Timer;
use primitives::{BasaltHeight, BlockId, Millis};
use store::{SharedStore, Table};

use super::records::{Records, Source};
use crate::timeouts;

/// By txid, without their witnesses.
const TRANSACTIONS: Table<[u8; 32], Vec<u8>> = Table::new("deposits/undone-transactions");

/// What a node knows of the deposits whose sealed credits were undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UndoneDeposits {
    /// It knows them all. That is so at once unless it has lost its disk since, or was down during the reorg.
    Known,
    /// Neither its Basalt server nor a peer has sent some of them. Any transaction that it does not know may have been a saved deposit.
    Missing,
    /// It is about to find out.
    Reading,
}

/// The credits of one block whose transactions have yet to be found. One that waited for a sweep lies in an earlier block.
struct Search {
    credits: Vec<Credit>,
    next: Source,
    /// It is set once the server has failed to send `next`.
    retry: Option<Timer>,
}

pub(crate) struct Undone {
    store: SharedStore,
    /// The sealed block up to which every undone credit is known or searched for.
    sealed: Option<BlockId>,
    /// By the block of their credits.
    searches: BTreeMap<BlockHash, Search>,
    /// The search whose request is outstanding.
    asked: Option<BlockHash>,
}

impl Undone {
    pub(super) fn open(store: SharedStore) -> Self {
        Self { store, sealed: None, searches: BTreeMap::new(), asked: None }
    }

    pub(crate) fn follow_seals(&mut self, chain: &Chain, records: &Records) {
        if self.sealed.replace(chain.sealed()) == Some(chain.sealed()) {
            return;
        }
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for credit in chain.all_undone_credits() {
            match TRANSACTIONS.get(&*self.store, &credit.deposit.txid.to_byte_array()) {
                None => wanted.entry(credit.basalt_block).or_default().push(credit),
                Some(_) if records.has_read(&credit) => {}
                Some(bytes) => deserialize(&bytes)
                    .iter()
                    .for_each(|tx| self.found(&credit, tx, block_of(&credit), records)),
            }
        }
        // A search that has gained a credit starts over, since it may have passed that transaction.
        self.searches.retain(|block, search| wanted.get(block) == Some(&search.credits));
        for (block, credits) in wanted {
            let next = block_of(&credits[0]);
            self.searches.entry(block).or_insert(Search { credits, next, retry: None });
        }
    }

    pub(crate) fn state(&self, records: &Records) -> UndoneDeposits {
        let unread = self.searches.values().filter(|it| it.credits.iter().any(|it| !records.has_read(it)));
        let state =
            |it: &Search| it.retry.as_ref().map_or(UndoneDeposits::Reading, |_| UndoneDeposits::Missing);
        unread.map(state).max().unwrap_or(UndoneDeposits::Known)
    }

    /// The credits whose transactions this node has yet to find.
    pub(crate) fn wanted(&self) -> impl Iterator<Item = &Credit> {
        self.searches.values().flat_map(|search| &search.credits)
    }

    pub(crate) fn transaction(&self, txid: Txid) -> Option<Transaction> {
        deserialize(&TRANSACTIONS.get(&*self.store, &txid.to_byte_array())?).ok()
    }

    /// Takes a transaction from a peer, if an undone credit names it.
    pub(crate) fn handle_transaction(&mut self, tx: &Transaction, records: &Records) {
        let txid = tx.compute_txid();
        let named = self
            .searches
            .values_mut()
            .flat_map(|it| it.credits.extract_if(.., move |it| it.deposit.txid == txid));
        Vec::from_iter(named).iter().for_each(|credit| self.found(credit, tx, block_of(credit), records));
        self.searches.retain(|_, search| !search.credits.is_empty());
    }

    fn found(&self, credit: &Credit, tx: &Transaction, mined: Source, records: &Records) {
        let mut tx = tx.clone();
        tx.input.iter_mut().for_each(|input| input.witness.clear());
        TRANSACTIONS.put(&*self.store, &credit.deposit.txid.to_byte_array(), &serialize(&tx));
        if !records.has_read(credit) {
            records.add_undone(credit, &(&tx).into(), mined);
            records.add_credit_number(credit);
        }
    }

    /// The next request, unless one is outstanding.
    pub(crate) fn ask(&mut self, now: Millis) -> Option<Request> {
        let is_due = |search: &Search| search.retry.as_ref().is_none_or(|it| !it.is_running(now));
        let (&key, search) = self.searches.iter().find(|it| self.asked.is_none() && is_due(it.1))?;
        self.asked = Some(key);
        Some(Request::StaleBlock(search.next.block))
    }

    /// Takes Basalt's answer.
    pub(crate) fn handle_block(&mut self, block: Option<&Block>, records: &Records, now: Millis) {
        let Some((key, mut search)) = self.asked.take().and_then(|key| self.searches.remove_entry(&key))
        else {
            return;
        };
        if let Some(block) = block.filter(|it| it.block_hash() == search.next.block) {
            let by_txid = BTreeMap::from_iter(block.txdata.iter().map(|tx| (tx.compute_txid(), tx)));
            let height = BasaltHeight(search.next.height.0.saturating_sub(1));
            let parent = Source { height, block: block.header.prev_blockhash };
            search.credits.retain(|credit| {
                let tx = by_txid.get(&credit.deposit.txid);
                tx.iter().for_each(|tx| self.found(credit, tx, search.next, records));
                tx.is_none()
            });
            (search.next, search.retry) = (parent, None);
        } else {
            search.retry = Some(Timer::started(now, timeouts::STALE_BLOCK_RETRY_AFTER));
        }
        self.searches.extend((!search.credits.is_empty()).then_some((key, search)));
    }
}

fn block_of(credit: &Credit) -> Source {
    Source { height: credit.basalt_height, block: credit.basalt_block }
}
