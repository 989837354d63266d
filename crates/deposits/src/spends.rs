//! What each spend of a payment was. That is decided while its transaction is at hand, so a row that is missing is never a theft.
//!
//! The books list the forwards of each block that they connect. They have not connected the blocks below a snapshot, and a node that
//! prunes has deleted what they listed. In those *unbooked* blocks a forward is known by its form.

use bitcoin::{OutPoint, TxOut};
use books::basalt::BasaltTx;
use books::coins::Address;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Sats};
use store::{Sieve, Store, Table};

use crate::records::{OutputKey, Payment, Records, Spending, output_key};
use crate::tracker::Tracker;

/// The spends that have no [arrival](crate::records::Arrival), which would show them to be forwards.
const SPENDS: Table<OutputKey, (Spending, Form)> = Table::history("deposits/spends");
/// The newest unbooked block. A node that has read Basalt from genesis, and has never pruned, has no row.
const UNBOOKED: Table<(), BasaltHeight> = Table::state("deposits/unbooked");

/// What a transaction shows without its witnesses.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Form {
    Forward,
    Other,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spend {
    Forward,
    Reclaim,
    Theft,
    /// It is one of the last two, and the [witnesses](crate::spenders) have yet to say which.
    Undecided,
    /// Release 0.4.0 or a sighting has found it in an unbooked block, which has not been read since.
    Unread,
}

/// Whether `tx` has a memo with an entry for each input after the first, and an output to the vault that backs them all.
pub(crate) fn has_form_of_forward(tx: &BasaltTx, books: &Books) -> bool {
    let entries = chain::forward_entries(&tx.outputs);
    let owed = entries.iter().fold(Sats::ZERO, |sum, &(_, amount)| sum.saturating_add(amount));
    let backs_them = |it: &TxOut| {
        Address::of(&it.script_pubkey).is_some_and(|to| books.has_named(to)) && owed <= it.value.into()
    };
    tx.inputs.len() == entries.len() + 1 && tx.outputs.first().is_some_and(backs_them)
}

impl Records {
    pub(crate) fn unbooked(&self) -> Option<BasaltHeight> {
        UNBOOKED.get(&*self.store, &())
    }

    pub(crate) fn set_unbooked(&self, newest: BasaltHeight) {
        UNBOOKED.put(&*self.store, &(), &newest);
    }

    pub(crate) fn add_spend(&self, payment: OutPoint, spending: Spending, form: Form) {
        SPENDS.put(&*self.store, &output_key(payment), &(spending, form));
    }

    /// On any branch.
    pub(crate) fn spend_of(&self, payment: OutPoint) -> Option<(Spending, Form)> {
        SPENDS.get(&*self.store, &output_key(payment))
    }
}

/// Whether the node has ever joined by snapshot or pruned.
pub(crate) fn has_unbooked(store: &dyn Store) -> bool {
    UNBOOKED.get(store, &()).is_some()
}

/// Adds the forwards up to the height `last` to `sieve`. A reclaim or a theft stays, as its payment does.
pub(crate) fn give_up(last: BasaltHeight, sieve: &mut Sieve) {
    sieve.by_value(&SPENDS, move |(spending, form)| form == Form::Forward && spending.mined.height <= last);
}

impl Tracker {
    /// What the best chain's `spending` of `payment` was.
    pub(crate) fn spend(&self, payment: &Payment, spending: Spending) -> Spend {
        let outpoint = payment.announcement.deposit.outpoint;
        if self.records.is_forward(payment, spending) {
            return Spend::Forward;
        }
        let stored = self.records.spend_of(outpoint).filter(|(it, _)| it.by == spending.by);
        // Earlier releases stored no form. But if the books have connected its block, they have listed every forward in that.
        let booked = || (Some(spending.mined.height) > self.records.unbooked()).then_some(Form::Other);
        match (stored.map(|(_, form)| form).or_else(booked), self.spenders.is_reclaim(outpoint, spending)) {
            (_, Some(true)) => Spend::Reclaim,
            (Some(Form::Forward), _) => Spend::Forward,
            (Some(Form::Other), Some(false)) => Spend::Theft,
            (Some(Form::Other), None) => Spend::Undecided,
            (None, _) => Spend::Unread,
        }
    }

    /// Whether `spending` is a forward in an unbooked block, and had earned its credit by the snapshot.
    pub(crate) fn is_forward_without_arrival(&self, payment: &Payment, spending: Spending) -> bool {
        !self.records.is_forward(payment, spending) && self.spend(payment, spending) == Spend::Forward
    }
}
