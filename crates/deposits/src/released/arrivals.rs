//! The deposits behind a credit that names only an output of the vault. Only the transaction of that output shows them.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use books::basalt::BasaltTx;
use chain::{Credit, Memo, Rules};
use primitives::{Key, Sats};
use store::Store;

use super::claims::Claims;
use super::shares::Shares;
use crate::records::{
    ARRIVALS, Arrival, CUSTOMERS_LISTED, HASHES, List, PAYMENTS, Payment, Records, Source, output_key,
};
use crate::uncredited::{note_if_uncredited, note_share};

impl Arrival {
    /// Whether it has a memo, and waits to be [filled in](Records::fill_in_paid).
    pub(crate) fn lacks_paid(&self) -> bool {
        self.deposit == self.output && self.paid.is_none()
    }
}

impl Records {
    /// Records the deposits of an undone `credit` from its transaction, which was `mined` in a stale block.
    pub(crate) fn add_undone(&self, credit: &Credit, tx: &BasaltTx, mined: Source) {
        let (output, account) = (credit.deposit, Some(credit.account));
        let value = tx.outputs.get(output.vout as usize).map_or(Sats::ZERO, |it| it.value.into());
        let share = |rules| Memo::of(&tx.outputs, rules).shares(value, true).get(&credit.account).copied();
        // The reorg may have moved the payout that posted the second rules, so the books cannot say which have read it.
        let paid = share(if credit.arrived_at.is_some() { Rules::SECOND } else { Rules::FIRST });
        // Only a forward is credited its whole share. A depositor's own transaction pays the deposit fee.
        let arrivals = if share(Rules::SECOND) == Some(credit.amount) {
            forwarded(output, tx, mined)
        } else {
            let (credited, ahead) = (Ok(credit.amount), Sats::ZERO);
            vec![Arrival { deposit: output, output, account, paid, credited, ahead, mined, payment: None }]
        };
        for undone in arrivals.iter().filter(|it| it.account == account) {
            // A row that is here already is from a block that has held the same transaction, perhaps at a fee that left nothing.
            let known = ARRIVALS.get(&*self.store, &undone.key());
            self.add_arrival(&known.map_or(*undone, |it| Arrival { paid: undone.paid, ..it }), true);
            note_share(&*self.store, undone, true);
        }
    }

    /// Earlier releases did not store what `output` paid if `tx` was mined ahead of the handover to its address.
    pub(crate) fn fill_in_paid(&self, output: OutPoint, tx: &BasaltTx) {
        let named = chain::memo_amounts(&tx.outputs);
        let lacking = ARRIVALS.under(&*self.store, output_key(output)).filter(Arrival::lacks_paid);
        for arrival in Vec::from_iter(lacking) {
            // Only that address's own keys can have moved a deposit to an output without its memo.
            let paid = arrival.account.and_then(|it| named.get(&it).copied()).or(arrival.credited.ok());
            ARRIVALS.put(&*self.store, &arrival.key(), &Arrival { paid, ..arrival });
        }
    }

    /// What a deposit was said to have paid when it was saved. Other rules may read it differently when it is mined again.
    pub(crate) fn saved_payment(&self, arrival: &Arrival) -> Option<Sats> {
        let known = arrival.paid.and_then(|_| ARRIVALS.get(&*self.store, &arrival.key()))?;
        self.shares().credited_in(arrival.account?, arrival.output).and(known.paid)
    }

    /// Whether the deposits of `credit` are recorded, on any branch.
    pub fn has_read(&self, credit: &Credit) -> bool {
        self.credit_number(credit.deposit, credit.account).is_some()
    }

    pub fn shares(&self) -> Shares<'_> {
        Shares(&*self.store)
    }

    pub(crate) fn claims(&self) -> Claims<'_> {
        Claims(&*self.store)
    }

    /// Release 0.3.0 kept no list for each customer, and an operator may have gone back to it for a while.
    pub(crate) fn list_by_customer(&self) {
        let store = &*self.store;
        let listed = CUSTOMERS_LISTED.get(store, &()).map_or(0, |it| u64::from(it.0) + 1);
        if HASHES.scan(store, &listed, 1).is_empty() {
            return;
        }
        for Payment { announcement, mined, .. } in PAYMENTS.under(store, ()) {
            let deposit = announcement.deposit;
            self.add_to(List::of_customer(deposit.account, deposit.customer), mined.height, deposit.outpoint);
        }
    }
}

/// A forward's memo has one entry for each input after the connector.
pub(crate) fn forwarded(output: OutPoint, forward: &BasaltTx, mined: Source) -> Vec<Arrival> {
    let mut totals = BTreeMap::<Key, Sats>::new();
    let arrival = |(&deposit, (account, amount))| {
        let total = totals.entry(account).or_default();
        let ahead = std::mem::replace(total, *total + amount);
        Arrival {
            deposit,
            output,
            account: Some(account),
            paid: None,
            credited: Ok(amount),
            ahead,
            mined,
            payment: None,
        }
    };
    forward.inputs.iter().skip(1).zip(chain::memo_entries(&forward.outputs)).map(arrival).collect()
}

/// Release 0.1.0 kept no shares.
pub fn note_all_shares(store: &dyn Store) {
    let rows = |table| store::rows_from(store, table, Vec::new()).map(|(_, row)| row);
    rows(ARRIVALS.name())
        .flat_map(|row| borsh::from_slice(&row))
        .for_each(|it| note_share(store, &it, false));
    for Payment { announcement, .. } in rows(PAYMENTS.name()).flat_map(|row| borsh::from_slice(&row)) {
        note_if_uncredited(store, announcement.deposit.account, announcement.deposit.outpoint);
    }
}
