//! Checking a peer's [sightings](super::sightings) on this node's own Basalt, one batch at a time.
//!
//! The unspent payments take one lookup together. A spent one takes the block that paid it and the block that spent it. The first block
//! that does not bear the peer out ends the batch, so a lie costs the node one lookup and two blocks at most.
//!
//! Only Basalt's word refutes a peer. A call that fails, or whose answer is as of another block, is made again.

use std::collections::BTreeMap;

use bitcoin::{BlockHash, OutPoint};
use ledger::basalt::{BasaltBlock, Request, Utxo};
use ledger::books::ledger::Books;
use ledger::timeouts;
use ledger::timer::Timer;
use primitives::{BasaltHeight, Millis};

use super::records::{Payment, Records, Source, Spending};
use super::sightings::Sighting;

/// A sighting of a spent payment.
struct Spent {
    sighting: Sighting,
    /// The block in which this node has found the payment.
    mined: Option<Source>,
}

impl Spent {
    fn wants(&self) -> Option<BasaltHeight> {
        self.sighting.spent.map(|(paid, spent)| if self.mined.is_some() { spent } else { paid })
    }
}

enum Asked {
    Unspent,
    Block(Source),
}

#[derive(Default)]
pub(crate) struct Hearsay {
    unspent: Vec<Sighting>,
    spent: Vec<Spent>,
    asked: Option<Asked>,
    /// It is set once a call has failed.
    retry: Option<Timer>,
}

impl Hearsay {
    pub(crate) fn of(sightings: impl Iterator<Item = Sighting>) -> Self {
        let (unspent, spent): (_, Vec<_>) = sightings.partition(|it| it.spent.is_none());
        let spent = spent.into_iter().map(|sighting| Spent { sighting, mined: None }).collect();
        Self { unspent, spent, asked: None, retry: None }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.unspent.is_empty() && self.spent.is_empty()
    }

    /// Whether it is not done because Basalt has failed a call.
    pub(crate) fn is_held_up(&self) -> bool {
        self.retry.is_some() && !self.is_done()
    }

    pub(crate) fn handle_failure(&mut self, now: Millis) {
        (self.asked, self.retry) = (None, Some(Timer::started(now, timeouts::BLOCK_RETRY_AFTER)));
    }

    /// The next request, unless one is outstanding.
    pub(crate) fn ask(&mut self, records: &Records, books: &Books, now: Millis) -> Option<Request> {
        if self.asked.is_some() || self.retry.is_some_and(|it| it.is_running(now)) {
            return None;
        }
        if !self.unspent.is_empty() {
            self.asked = Some(Asked::Unspent);
            return Some(Request::Unspent(self.unspent.iter().map(Sighting::outpoint).collect()));
        }
        let Some(source) = self.spent.first()?.wants().and_then(|it| records.source_at(books, it)) else {
            self.spent.clear();
            return None;
        };
        self.asked = Some(Asked::Block(source));
        Some(Request::OldBlock(source.block))
    }

    /// Takes Basalt's answer, and returns the payments that it bears out.
    ///
    /// It counts only if it is as of the books' own tip. The node could otherwise have read the block of a spend that it does not show.
    pub(crate) fn handle_unspent(
        &mut self,
        unspent: &[(Utxo, BlockHash)],
        records: &Records,
        books: &Books,
        now: Millis,
    ) -> Vec<(Sighting, Payment)> {
        if unspent.iter().any(|(_, tip)| *tip != books.block()) {
            self.handle_failure(now);
            return Vec::new();
        }
        self.asked = None;
        let current = BTreeMap::from_iter(unspent.iter().map(|(utxo, _)| (utxo.outpoint, utxo)));
        let check = |sighting: Sighting| {
            let utxo = current.get(&sighting.outpoint()).filter(|it| sighting.describes(&it.output))?;
            let mined = records.source_at_depth(books, utxo.confirmations)?;
            Some((sighting, Payment { announcement: sighting.announcement, mined, spent: None }))
        };
        self.unspent.drain(..).filter_map(check).collect()
    }

    /// The same for a block.
    pub(crate) fn handle_block(
        &mut self,
        block: Option<&BasaltBlock>,
        records: &Records,
        books: &Books,
    ) -> Vec<(Sighting, Payment)> {
        let Some(Asked::Block(source)) = self.asked.take() else { return Vec::new() };
        let block = block.filter(|it| it.hash == source.block && records.is_on_best_chain(books, source));
        let transactions = || block.into_iter().flat_map(|it| &it.transactions);
        let by_txid = BTreeMap::from_iter(transactions().map(|tx| (tx.txid, tx)));
        let spenders =
            BTreeMap::from_iter(transactions().flat_map(|tx| tx.inputs.iter().map(|&it| (it, tx.txid))));

        let (mut payments, mut is_true) = (Vec::new(), true);
        self.spent.retain_mut(|it| {
            let (sighting, outpoint @ OutPoint { txid, vout }) = (it.sighting, it.sighting.outpoint());
            if it.mined.is_none() && it.wants() == Some(source.height) {
                let output = by_txid.get(&txid).and_then(|tx| tx.outputs.get(vout as usize));
                it.mined = output.filter(|it| sighting.describes(it)).map(|_| source);
            }
            if it.wants() != Some(source.height) {
                return true;
            }
            let mined = it.mined.filter(|&mined| records.is_on_best_chain(books, mined));
            let payment = mined.zip(spenders.get(&outpoint)).map(|(mined, &by)| Payment {
                announcement: sighting.announcement,
                mined,
                spent: Some(Spending { by, mined: source }),
            });
            is_true &= payment.is_some();
            payments.extend(payment.map(|payment| (sighting, payment)));
            false
        });
        if !is_true {
            self.spent.clear();
        }
        payments
    }
}
