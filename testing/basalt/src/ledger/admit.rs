//! A transaction's way into the mempool: cheap checks, then scripts, then the cheap checks again.
//!
//! Each stage is a type, so nothing enters unverified. The slow middle stage borrows nothing from the ledger,
//! so a server runs it with no lock held.

use std::sync::Arc;

use bitcoin::{Transaction, TxIn, TxOut, Txid, absolute, relative};

use super::{Coin, Ledger};
use crate::reject::require;
use crate::scripts::ScriptChecker;
use crate::{Entry, Reject, standard};

/// BIP 68 counts time in units of this many seconds.
const SEQUENCE_TIME_UNIT: u64 = 512;

/// Core's `-bytespersigop`, which is 20 units of weight for each unit of cost.
const VBYTES_PER_SIGOP: u64 = 5;

/// A transaction that passed every check but its scripts.
#[derive(Debug)]
pub struct Candidate {
    entry: Entry,
    spent: Vec<TxOut>,
    scripts: Arc<ScriptChecker>,
}

/// A transaction whose scripts are satisfied.
#[derive(Debug)]
pub struct Verified(Entry);

impl Candidate {
    /// The transaction, with its fee and size.
    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    /// Runs the interpreter on every input, unless it already has for this wtxid.
    pub fn verify_scripts(self) -> Result<Verified, Reject> {
        self.scripts.check(self.entry.wtxid, &self.entry.tx, &self.spent)?;
        Ok(Verified(self.entry))
    }
}

impl Ledger {
    /// Checks a transaction in full and puts it in the mempool. A refusal changes nothing.
    pub fn submit(&mut self, tx: Transaction) -> Result<Txid, Reject> {
        let verified = self.prepare(tx)?.verify_scripts()?;
        let txid = verified.0.txid;
        self.accept(verified).map(|_| txid)
    }

    /// Checks everything but the scripts.
    pub fn prepare(&self, tx: impl Into<Arc<Transaction>>) -> Result<Candidate, Reject> {
        let tx = tx.into();
        standard::check_transaction(&tx, &self.rules)?;
        let (txid, wtxid) = (tx.compute_txid(), tx.compute_wtxid());
        let spent = self.spent_outputs(&tx, txid, wtxid)?;
        for (input, output) in tx.input.iter().zip(&spent) {
            standard::check_input(input, output)?;
        }

        let out_of_range = Reject::Invalid("bad-txns-inputvalues-outofrange");
        let funds = standard::total_value(&spent).ok_or(out_of_range)?;
        let fee = standard::total_value(&tx.output).and_then(|paid| funds.checked_sub(paid));
        let fee = fee.ok_or(Reject::Invalid("bad-txns-in-belowout"))?;
        let sigops_cost = tx.total_sigop_cost(|outpoint| self.any_coin(outpoint).map(|coin| coin.output));
        require(sigops_cost <= self.rules.max_tx_sigops(), Reject::NonStandard("bad-txns-too-many-sigops"))?;
        let vbytes = (tx.vsize() as u64).max(sigops_cost as u64 * VBYTES_PER_SIGOP);
        let least = self.rules.min_relay_rate.fee(vbytes);
        if fee < least {
            return Err(Reject::BelowRelayFee(format!("{} < {}", fee.to_sat(), least.to_sat())));
        }

        let entry = Entry { tx, txid, wtxid, fee, vbytes, height: self.height(), sigops_cost, arrival: 0 };
        self.mempool.make_room(&entry, &self.rules)?;
        Ok(Candidate { entry, spent, scripts: self.scripts.clone() })
    }

    /// Puts a verified transaction in the mempool, unless the ledger has moved on so as to exclude it. Returns what it
    /// evicted, parents first.
    pub fn accept(&mut self, Verified(entry): Verified) -> Result<Vec<Entry>, Reject> {
        self.spent_outputs(&entry.tx, entry.txid, entry.wtxid)?;
        let evicted = self.mempool.make_room(&entry, &self.rules)?;
        let mut evicted: Vec<Entry> =
            evicted.iter().filter_map(|txid| self.mempool.get(txid).cloned()).collect();
        evicted.sort_by_key(|entry| entry.arrival);
        evicted.iter().for_each(|entry| self.mempool.remove(&entry.txid));
        self.mempool.insert(Entry { height: self.height(), ..entry });
        Ok(evicted)
    }

    /// Puts back a transaction that was once accepted, and whose scripts therefore hold.
    pub(super) fn readmit(&mut self, tx: Arc<Transaction>) -> Result<(), Reject> {
        let candidate = self.prepare(tx)?;
        self.accept(Verified(candidate.entry)).map(drop)
    }

    /// The outputs that `tx` spends, provided that it is new and that the next block could hold it.
    fn spent_outputs(
        &self,
        tx: &Transaction,
        txid: Txid,
        wtxid: bitcoin::Wtxid,
    ) -> Result<Vec<TxOut>, Reject> {
        require(self.lock_time_has_passed(tx), Reject::NonFinal)?;
        if let Some(known) = self.mempool.get(&txid) {
            return Err(if known.wtxid == wtxid {
                Reject::AlreadyInMempool
            } else {
                Reject::OtherWitnessInMempool
            });
        }
        require(!self.locations.contains_key(&txid), Reject::AlreadyMined)?;
        let spend = |input: &TxIn| {
            let coin = self.any_coin(&input.previous_output).ok_or(Reject::MissingInputs)?;
            require(tx.version.0 < 2 || self.sequence_lock_has_passed(input, &coin), Reject::SequenceLocked)?;
            self.check_maturity(&coin)?;
            Ok(coin.output)
        };
        tx.input.iter().map(spend).collect()
    }

    /// A lock time names the last height, or median time, at which the transaction is still invalid.
    fn lock_time_has_passed(&self, tx: &Transaction) -> bool {
        !tx.is_lock_time_enabled()
            || match tx.lock_time {
                absolute::LockTime::Blocks(last) => last.to_consensus_u32() <= self.height(),
                absolute::LockTime::Seconds(last) => {
                    last.to_consensus_u32() < self.median_time_at(self.height())
                }
            }
    }

    /// BIP 68: an input may have to wait until its coin is of a certain age.
    fn sequence_lock_has_passed(&self, input: &TxIn, coin: &Coin) -> bool {
        let next = self.height() + 1;
        let born = coin.height.unwrap_or(next);
        match input.sequence.to_relative_lock_time() {
            None => true,
            Some(relative::LockTime::Blocks(age)) => next - born >= age.value().into(),
            Some(relative::LockTime::Time(age)) => {
                let start = u64::from(self.median_time_at(born.saturating_sub(1)));
                u64::from(self.median_time_at(self.height()))
                    >= start + u64::from(age.value()) * SEQUENCE_TIME_UNIT
            }
        }
    }
}
