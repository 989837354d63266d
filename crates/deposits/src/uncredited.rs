//! Records a payment or an arrival, and lists it as [pending] unless a sealed block has credited it already.

use bitcoin::OutPoint;
use primitives::{Height, Key};
use store::Store;

use crate::records::{ARRIVALS, Arrival, PAYMENTS, Payment, Records, arrivals, output_key};
use crate::released::shares::Shares;
use crate::{credits, pending};

impl Records {
    pub(crate) fn add_payment(&self, payment: &Payment) {
        let deposit = payment.announcement.deposit;
        self.put_payment(payment);
        note_if_uncredited(&*self.store, deposit.account, deposit.outpoint);
        self.list_payment(payment);
    }

    pub(crate) fn put_payment(&self, payment: &Payment) {
        PAYMENTS.put(&*self.store, &output_key(payment.announcement.deposit.outpoint), payment);
    }

    fn list_payment(&self, payment: &Payment) {
        let deposit = payment.announcement.deposit;
        self.list(deposit.account, Some(deposit.customer), payment.mined.height, deposit.outpoint);
        if let Some(spending) = payment.spent {
            self.add_to_account(deposit.account, spending.mined.height, deposit.outpoint);
        }
    }

    pub(crate) fn add_arrival(&self, arrival: &Arrival, may_be_credited: bool) {
        ARRIVALS.put(&*self.store, &arrival.key(), arrival);
        let Some(account) = arrival.account else { return };
        self.list_arrival(account, arrival);
        if arrival.payment.is_some_and(|it| it.address.is_some()) {
            note_if_uncredited(&*self.store, account, arrival.deposit);
        } else {
            // Any deposit with a memo may have had a released credit before a reorg.
            note_share(&*self.store, arrival, may_be_credited);
        }
    }

    fn list_arrival(&self, account: Key, arrival: &Arrival) {
        let customer = arrival.payment.and_then(|it| it.address).map(|it| it.customer);
        self.list(account, customer, arrival.mined.height, arrival.deposit);
    }

    /// Gives every deposit without a credit its rows in the lists again.
    pub(crate) fn list_uncredited(&self) {
        for (account, deposit) in Vec::from_iter(pending::all(&*self.store)) {
            self.payment(deposit).iter().for_each(|it| self.list_payment(it));
            self.arrivals(deposit, account).iter().for_each(|it| self.list_arrival(account, it));
        }
    }

    pub(crate) fn credited_in(&self, account: Key, deposit: OutPoint) -> Option<Height> {
        credited_in(&*self.store, account, deposit)
    }
}

/// The first sealed block that credited `account` for a deposit, as far as those have been read.
pub(crate) fn credited_in(store: &dyn Store, account: Key, deposit: OutPoint) -> Option<Height> {
    let released = || {
        arrivals(store, deposit, account)
            .iter()
            .filter_map(|it| Shares(store).credited_in(account, it.output))
            .min()
    };
    credits::first(store, deposit, account).map(|it| it.height).or_else(released)
}

/// A node can learn of a payment, or read its block again, long after its credit was sealed.
pub(crate) fn note_if_uncredited(store: &dyn Store, account: Key, deposit: OutPoint) {
    // A forward's deposits are listed already, which is far cheaper to find out.
    if !pending::has(store, account, deposit) && credited_in(store, account, deposit).is_none() {
        pending::add(store, account, deposit);
    }
}

/// Looking for an earlier credit is most of what an arrival costs, and a block at a new height all but never has one.
pub(crate) fn note_share(store: &dyn Store, arrival: &Arrival, may_be_credited: bool) {
    if let Some(account) = arrival.credited_account() {
        Shares(store).add(account, arrival.deposit, arrival.output, arrival.ahead);
        if may_be_credited || arrival.payment.is_some() {
            note_if_uncredited(store, account, arrival.deposit);
        } else {
            pending::add(store, account, arrival.deposit);
        }
    }
}
