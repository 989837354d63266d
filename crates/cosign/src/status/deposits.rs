//! Where a deposit stands, as far as Basalt shows it.

use bitcoin::{OutPoint, Txid};
use chain::Credit;
use primitives::{BasaltHeight, Key, Sats};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::basalt::BasaltTx;
use crate::books::follower::Follower;
use crate::books::ledger::Books;
use crate::deposits::announcement::Announcement;
use crate::deposits::pool::FORWARD_UNTIL_BLOCKS;
use crate::deposits::records::{self, Arrival, Payment, Records, Source, Uncredited};

/// One account's part of one output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DepositStatus {
    /// The output that the depositor made.
    pub outpoint: OutPoint,
    /// Whose it is, unless it is a payment to the vault that names nobody.
    pub account: Option<Key>,
    /// What was paid. A node that saw only the forward does not know.
    pub paid: Option<Sats>,
    /// The height at which it was paid, if this node knows.
    pub mined_at: Option<BasaltHeight>,
    /// What its deposit address was derived from, if this node watches that.
    pub announcement: Option<Announcement>,
    /// Where it is now.
    pub state: DepositState,
}

/// Where a deposit is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DepositState {
    /// It is in the mempool.
    Unconfirmed {
        /// Why it would credit nobody, if it pays the vault directly.
        uncredited: Option<Uncredited>,
        /// Whether it pays a deposit address whose set has stopped forwarding.
        set_retired: bool,
    },
    /// It is at its deposit address, and is forwarded as soon as it can pay its share of a forward.
    AwaitingForward {
        /// The first block that could hold its reclaim.
        reclaim_from: BasaltHeight,
    },
    /// It is at its deposit address, and will stay there: it is too old, or its set has stopped forwarding.
    NotForwarded {
        /// The first block that can hold its reclaim.
        reclaim_from: BasaltHeight,
    },
    /// A transaction other than a forward has spent it.
    Reclaimed {
        /// That transaction.
        by: Txid,
        /// Its height.
        height: BasaltHeight,
    },
    /// It is in the vault.
    Arrived {
        /// The output that brought it there. It is the forward's, if there was one.
        output: OutPoint,
        /// The height of that output.
        height: BasaltHeight,
        /// What the account gets for it.
        amount: Sats,
        /// Its entry in the log of credits, buried or not. It has none while it waits at an old address for a sweep. An account's
        /// deposits in one forward share an entry.
        credit: Option<Credit>,
    },
    /// It is in the vault, and nobody is credited.
    Uncredited(Uncredited),
}

/// The deposits of a transaction in the mempool. Each of its `watched` payments comes with whether its set still forwards.
pub(crate) fn unconfirmed(
    books: &Books,
    tx: &BasaltTx,
    watched: impl Iterator<Item = (Announcement, bool)>,
) -> Vec<DepositStatus> {
    let to_address = watched.map(|(announcement, forwards)| DepositStatus {
        outpoint: announcement.deposit.outpoint,
        account: Some(announcement.deposit.account),
        paid: Some(announcement.deposit.amount),
        mined_at: None,
        announcement: Some(announcement),
        state: DepositState::Unconfirmed { uncredited: None, set_retired: !forwards },
    });
    let tip = Source { height: books.height(), block: books.block() };
    let to_vault =
        records::paid_directly(&books.paid_by(tx), Some(tx), tip).into_iter().map(|it| DepositStatus {
            outpoint: it.deposit,
            account: it.account,
            paid: it.paid,
            mined_at: None,
            announcement: None,
            state: DepositState::Unconfirmed { uncredited: it.credited.err(), set_retired: false },
        });
    to_address.chain(to_vault).collect()
}

/// Answers from the records, for Basalt's best chain.
pub(crate) struct Reader<'a> {
    pub(crate) records: &'a Records,
    pub(crate) follower: &'a Follower,
    pub(crate) books: &'a Books,
    /// Whether the set of an announcement still forwards.
    pub(crate) forwards: &'a dyn Fn(&Announcement) -> bool,
}

impl Reader<'_> {
    pub(crate) fn of_transaction(&self, txid: Txid) -> Vec<DepositStatus> {
        let (payments, arrivals) = self.records.of_transaction(txid);
        self.of_rows(payments, arrivals)
    }

    /// It reads nothing about the other accounts that the same transaction pays.
    pub(crate) fn of_output(&self, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        let (payment, arrival) = (self.records.payment(outpoint), self.records.arrival(outpoint, account));
        self.of_rows(Vec::from_iter(payment), Vec::from_iter(arrival)).pop()
    }

    fn of_rows(&self, mut payments: Vec<Payment>, mut arrivals: Vec<Arrival>) -> Vec<DepositStatus> {
        payments.retain(|it| self.records.is_on_best_chain(self.books, it.mined));
        arrivals.retain(|it| self.records.is_on_best_chain(self.books, it.mined));
        let mut statuses: Vec<_> = arrivals.iter().map(|arrival| self.of_arrival(arrival)).collect();
        for payment in payments {
            let status = self.of_payment(&payment);
            match arrivals.binary_search_by_key(&status.outpoint.vout, |it| it.deposit.vout) {
                Ok(place) => {
                    statuses[place] = DepositStatus { state: statuses[place].state.clone(), ..status }
                }
                Err(_) => statuses.push(status),
            }
        }
        statuses.sort_by_key(|status| status.outpoint.vout);
        statuses
    }

    fn of_payment(&self, &Payment { announcement, mined, spent }: &Payment) -> DepositStatus {
        let reclaim_from = mined.height.plus(RECLAIM_AFTER_BLOCKS.into());
        let is_young = self.books.confirmations(mined.height) <= FORWARD_UNTIL_BLOCKS;
        let state = match spent.filter(|it| self.records.is_on_best_chain(self.books, it.mined)) {
            Some(spending) => DepositState::Reclaimed { by: spending.by, height: spending.mined.height },
            None if is_young && (self.forwards)(&announcement) => {
                DepositState::AwaitingForward { reclaim_from }
            }
            None => DepositState::NotForwarded { reclaim_from },
        };
        let deposit = announcement.deposit;
        DepositStatus {
            outpoint: deposit.outpoint,
            account: Some(deposit.account),
            paid: Some(deposit.amount),
            mined_at: Some(mined.height),
            announcement: Some(announcement),
            state,
        }
    }

    fn of_arrival(
        &self,
        &Arrival { deposit, output, account, paid, credited, mined }: &Arrival,
    ) -> DepositStatus {
        let credit = account.and_then(|account| {
            let credit = self.follower.logged(self.records.credit_number(output, account)?)?;
            (credit.deposit == output && credit.account == account).then_some(credit)
        });
        let arrived = |amount| DepositState::Arrived { output, height: mined.height, amount, credit };
        DepositStatus {
            outpoint: deposit,
            account,
            paid,
            mined_at: (deposit == output).then_some(mined.height),
            announcement: None,
            state: credited.map_or_else(DepositState::Uncredited, arrived),
        }
    }
}
