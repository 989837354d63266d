//! Who has spent a payment that was not forwarded: its owner, or the signers of its address.
//!
//! Only the witness shows that, and blocks are read without their witnesses. So a block that may hold a reclaim is fetched again, whole.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use primitives::Millis;
use store::{SharedStore, Table};
use vault::{DepositAddress, RECLAIM_AFTER_BLOCKS};

use super::records::{OutputKey, Payment, Source, Spending, output_key};
use crate::basalt::{Request, Witnesses};
use crate::timeouts;
use crate::timer::Timer;

/// The payments whose spender's witness has yet to be read.
const UNREAD: Table<OutputKey, Payment> = Table::new("deposits/unread-spends");
/// Whether it was a reclaim, by the payment and the transaction that spent it.
const RECLAIMS: Table<(OutputKey, [u8; 32]), bool> = Table::new("deposits/reclaims");

pub(crate) struct Spenders {
    store: SharedStore,
    unread: BTreeMap<OutputKey, Payment>,
    /// The block that Basalt has been asked for.
    asked: Option<Source>,
    retry: Timer,
}

impl Spenders {
    pub(super) fn open(store: SharedStore) -> Self {
        let unread = UNREAD.scan(&*store, &Default::default(), usize::MAX);
        let unread = unread.into_iter().map(|it| (key_of(&it), it)).collect();
        Self { store, unread, asked: None, retry: Timer::default() }
    }

    /// Whether `spending` is the owner's reclaim. `None` until its witness has been read.
    pub(crate) fn is_reclaim(&self, payment: &Payment, spending: Spending) -> Option<bool> {
        if spending.mined.height < payment.mined.height.plus(RECLAIM_AFTER_BLOCKS.into()) {
            return Some(false);
        }
        RECLAIMS.get(&*self.store, &(key_of(payment), spending.by.to_byte_array()))
    }

    /// Takes a payment that a block has just spent.
    pub(super) fn add(&mut self, payment: Payment) {
        if payment.spent.is_some_and(|spending| self.is_reclaim(&payment, spending).is_none()) {
            UNREAD.put(&*self.store, &key_of(&payment), &payment);
            self.unread.insert(key_of(&payment), payment);
        }
    }

    /// The next request, unless one is outstanding. A spend that a reorg has undone is dropped, and comes back if it is mined again.
    pub(crate) fn ask(&mut self, now: Millis, is_on_best_chain: impl Fn(Source) -> bool) -> Option<Request> {
        while self.asked.is_none() && !self.retry.is_running(now) {
            let first = self.unread.first_entry()?;
            self.asked = first.get().spent.map(|it| it.mined).filter(|&it| is_on_best_chain(it));
            match self.asked {
                Some(block) => return Some(Request::Witnesses(block.height)),
                None => UNREAD.remove(&*self.store, &first.remove_entry().0),
            }
        }
        None
    }

    /// Takes Basalt's answer.
    pub(crate) fn handle_witnesses(&mut self, witnesses: Option<Witnesses>, now: Millis) {
        let asked = self.asked.take();
        let Some(witnesses) = witnesses.filter(|it| asked.is_some_and(|asked| asked.block == it.block))
        else {
            return self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
        };
        let is_in_block = |_: &_, payment: &mut Payment| payment.spent.map(|it| it.mined) == asked;
        for (key, Payment { announcement, spent, .. }) in self.unread.extract_if(.., is_in_block) {
            let deposit = announcement.deposit;
            if let Some((witness, spending)) = witnesses.of_inputs.get(&deposit.outpoint).zip(spent) {
                let is_reclaim = DepositAddress::is_reclaim(witness, deposit.account, deposit.max_fee);
                RECLAIMS.put(&*self.store, &(key, spending.by.to_byte_array()), &is_reclaim);
            }
            UNREAD.remove(&*self.store, &key);
        }
    }
}

fn key_of(payment: &Payment) -> OutputKey {
    output_key(payment.announcement.deposit.outpoint)
}
