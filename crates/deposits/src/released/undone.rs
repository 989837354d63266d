//! Finding the transactions of undone credits, for a node that never saw them on the best chain.
//!
//! A credit names a forward, and only the forward names the payments that were saved with it. After a deep reorg it is on neither chain,
//! but a Basalt server keeps the stale blocks that it once had. Every node stores what it finds there, for peers whose servers lack them.
//! The credit is sealed, and its txid vouches for whatever a server or a peer sends. The forward in turn vouches for its *payers*, the
//! transactions that made its payments, which alone show whose those were.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, OutPoint, Transaction, Txid};
use books::basalt::{BasaltTx, Request};
use chain::{Chain, Credit};
use primitives::{BasaltHeight, BlockId, Key, Millis, Timer};
use store::{SharedStore, Table};

use crate::records::{Records, Source};
use crate::timeouts;

/// By txid, without their witnesses.
const TRANSACTIONS: Table<[u8; 32], Vec<u8>> = Table::state("deposits/undone-transactions");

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

/// What has yet to be found for the credits of one block. It lies in that block or in an earlier one.
#[derive(Default, PartialEq)]
struct Wanted {
    /// Those whose own transactions are lacking.
    credits: Vec<Credit>,
    payers: BTreeSet<Txid>,
}

impl Wanted {
    fn is_empty(&self) -> bool {
        self.credits.is_empty() && self.payers.is_empty()
    }
}

struct Search {
    wanted: Wanted,
    next: Source,
    /// It is set once the server has failed to send `next`.
    retry: Option<Timer>,
}

pub struct Undone {
    store: SharedStore,
    /// The sealed block up to which every undone credit is known or searched for.
    sealed: Option<BlockId>,
    /// The credits whose transactions are stored and recorded, each with the payers that were lacking when it was last looked at.
    recorded: BTreeMap<(OutPoint, Key), BTreeSet<Txid>>,
    /// The payers that are stored.
    payers: BTreeSet<Txid>,
    /// Those of them that nobody has [taken](Self::take_new_payers) yet.
    new_payers: Vec<Txid>,
    /// By the block of their credits.
    searches: BTreeMap<BlockHash, Search>,
    /// The search whose request is outstanding.
    asked: Option<BlockHash>,
}

impl Undone {
    pub(crate) fn open(store: SharedStore) -> Self {
        let (sealed, recorded, payers, new_payers, searches, asked) = Default::default();
        Self { store, sealed, recorded, payers, new_payers, searches, asked }
    }

    pub fn follow_seals(&mut self, chain: &Chain, records: &Records) {
        if self.sealed.replace(chain.sealed()) == Some(chain.sealed()) {
            return;
        }
        let mut all = BTreeMap::<_, (Source, Wanted)>::new();
        let mut last: Option<(Txid, BasaltTx)> = None;
        for credit in chain.all_undone_credits().filter(|it| it.payment.is_none()) {
            let (_, wanted) =
                all.entry(credit.basalt_block).or_insert((block_of(&credit), Wanted::default()));
            let txid = credit.deposit.txid;
            if let Some(lacking) = self.recorded.get_mut(&(credit.deposit, credit.account)) {
                lacking.retain(|it| !self.payers.contains(it));
                wanted.payers.extend(&*lacking);
                continue;
            }
            // A transaction's credits follow each other.
            last = last.filter(|it| it.0 == txid).or_else(|| Some((txid, (&self.transaction(txid)?).into())));
            match &last {
                Some((_, tx)) => wanted.payers.extend(self.record(&credit, tx, block_of(&credit), records)),
                None => {
                    wanted.payers.extend(self.list(&credit, records));
                    wanted.credits.push(credit);
                }
            }
        }
        // A search that has gained something starts over, since it may have passed that transaction.
        self.searches.retain(|block, search| all.get(block).is_some_and(|it| it.1 == search.wanted));
        for (block, (next, wanted)) in all.into_iter().filter(|(_, it)| !it.1.is_empty()) {
            self.searches.entry(block).or_insert(Search { wanted, next, retry: None });
        }
    }

    pub fn state(&self, records: &Records) -> UndoneDeposits {
        let unread =
            self.searches.values().filter(|it| it.wanted.credits.iter().any(|it| !records.has_read(it)));
        let state =
            |it: &Search| it.retry.as_ref().map_or(UndoneDeposits::Reading, |_| UndoneDeposits::Missing);
        unread.map(state).max().unwrap_or(UndoneDeposits::Known)
    }

    /// The credits whose transactions this node has yet to find.
    pub fn wanted_credits(&self) -> impl Iterator<Item = &Credit> {
        self.searches.values().flat_map(|search| &search.wanted.credits)
    }

    /// Those transactions, and the payers that it has yet to find.
    pub fn wanted(&self) -> BTreeSet<Txid> {
        let payers = self.searches.values().flat_map(|search| &search.wanted.payers).copied();
        self.wanted_credits().map(|credit| credit.deposit.txid).chain(payers).collect()
    }

    pub fn transaction(&self, txid: Txid) -> Option<Transaction> {
        deserialize(&TRANSACTIONS.get(&*self.store, &txid.to_byte_array())?).ok()
    }

    pub(crate) fn has_payer(&self, txid: Txid) -> bool {
        self.payers.contains(&txid)
    }

    /// Each stored payer comes once after every start.
    pub(crate) fn take_new_payers(&mut self) -> Vec<Txid> {
        std::mem::take(&mut self.new_payers)
    }

    /// Takes a transaction from a peer, if it is wanted.
    pub fn handle_transaction(&mut self, tx: &Transaction, records: &Records) {
        self.take(tx, None, records);
    }

    /// The same for a transaction that may be known to have been `mined` in a block.
    fn take(&mut self, tx: &Transaction, mined: Option<Source>, records: &Records) {
        let (txid, mut searches) = (tx.compute_txid(), std::mem::take(&mut self.searches));
        for Search { wanted, .. } in searches.values_mut() {
            if wanted.payers.remove(&txid) {
                self.save(txid, tx);
                self.add_payer(txid);
            }
            let credits = Vec::from_iter(wanted.credits.extract_if(.., |it| it.deposit.txid == txid));
            if !credits.is_empty() {
                self.save(txid, tx);
                let tx = tx.into();
                for credit in &credits {
                    wanted.payers.extend(self.record(
                        credit,
                        &tx,
                        mined.unwrap_or(block_of(credit)),
                        records,
                    ));
                }
            }
        }
        searches.retain(|_, search| !search.wanted.is_empty());
        self.searches = searches;
    }

    fn save(&self, txid: Txid, tx: &Transaction) {
        let mut tx = tx.clone();
        tx.input.iter_mut().for_each(|input| input.witness.clear());
        TRANSACTIONS.put(&*self.store, &txid.to_byte_array(), &serialize(&tx));
    }

    fn add_payer(&mut self, txid: Txid) {
        self.new_payers.extend(self.payers.insert(txid).then_some(txid));
    }

    /// Records the deposits of `credit` from its transaction, and returns the payers that are lacking.
    fn record(&mut self, credit: &Credit, tx: &BasaltTx, mined: Source, records: &Records) -> BTreeSet<Txid> {
        let is_read = records.has_read(credit);
        // A forward's rows are the same in any block, but those of a deposit with a memo are not.
        if !is_read || records.shares().of(credit.account, credit.deposit).all(|it| it == credit.deposit) {
            records.add_undone(credit, tx, mined);
        }
        if !is_read {
            records.add_credit_number(credit);
        }
        let lacking = self.list(credit, records);
        self.recorded.insert((credit.deposit, credit.account), lacking.clone());
        lacking
    }

    /// Lists the known deposits of `credit` at its height, and returns the payers that are lacking.
    fn list(&mut self, credit: &Credit, records: &Records) -> BTreeSet<Txid> {
        let mut lacking = BTreeSet::new();
        for deposit in records.shares().of(credit.account, credit.deposit) {
            records.add_to_account(credit.account, credit.basalt_height, deposit);
            if deposit == credit.deposit || self.has_payer(deposit.txid) || lacking.contains(&deposit.txid) {
                continue;
            }
            match TRANSACTIONS.get(&*self.store, &deposit.txid.to_byte_array()) {
                Some(_) => self.add_payer(deposit.txid),
                None => _ = lacking.insert(deposit.txid),
            }
        }
        lacking
    }

    /// The next request, unless one is outstanding.
    pub fn ask(&mut self, now: Millis) -> Option<Request> {
        let is_due = |search: &Search| search.retry.as_ref().is_none_or(|it| !it.is_running(now));
        let (&key, search) = self.searches.iter().find(|it| self.asked.is_none() && is_due(it.1))?;
        self.asked = Some(key);
        Some(Request::StaleBlock(search.next.block))
    }

    /// Takes Basalt's answer.
    pub fn handle_block(&mut self, block: Option<&Block>, records: &Records, now: Millis) {
        let Some(search) = self.asked.take().and_then(|key| self.searches.get_mut(&key)) else { return };
        let Some(block) = block.filter(|it| it.block_hash() == search.next.block) else {
            search.retry = Some(Timer::started(now, timeouts::STALE_BLOCK_RETRY_AFTER));
            return;
        };
        let height = BasaltHeight(search.next.height.0.saturating_sub(1));
        let mined =
            std::mem::replace(&mut search.next, Source { height, block: block.header.prev_blockhash });
        search.retry = None;
        let mut wanted = self.wanted();
        // A forward comes after its payers, and makes them wanted.
        for tx in block.txdata.iter().rev() {
            let txid = tx.compute_txid();
            if wanted.contains(&txid) {
                self.take(tx, Some(mined), records);
                wanted.extend(tx.input.iter().map(|input| input.previous_output.txid));
            }
        }
    }
}

fn block_of(credit: &Credit) -> Source {
    Source { height: credit.basalt_height, block: credit.basalt_block }
}
