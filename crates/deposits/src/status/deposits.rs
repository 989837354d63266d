//! Where a deposit stands. Once its credit is sealed, that alone decides. Until then it is what this node has seen on Basalt.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use books::basalt::BasaltTx;
use books::coins::Address;
use books::follower::Follower;
use books::ledger::Books;
use chain::{Chain, Credit};
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Epoch, Height, Key, Sats};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::credits::{self, Saved};
use crate::log::DepositLog;
use crate::records::{Arrival, Listed, Payment, Source, Uncredited};
use crate::spenders::Reclaim;
use crate::spends::Spend;
use crate::tracker::Tracker;

/// One account's part of one output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DepositStatus {
    /// The output that the depositor made.
    pub outpoint: OutPoint,
    /// Whose it is, unless it is a payment to the vault that names nobody.
    pub account: Option<Key>,
    /// What was paid. A node may not know that of a released deposit.
    pub paid: Option<Sats>,
    /// The height at which it was paid, if this node knows. A credit does not, so a saved one has the height at which it reached the vault.
    pub mined_at: Option<BasaltHeight>,
    /// The height at which it was paid or, if it has been since, spent. If its credit was undone, it is that credit's.
    pub changed_at: BasaltHeight,
    /// The part of its amount that has repaid an advance. It is zero until its credit is sealed.
    pub repaid: Sats,
    /// What its deposit address was derived from, if this node knows.
    pub announcement: Option<Announcement>,
    /// The set whose address was paid, if only its reclaim shows that.
    pub reclaimed_from: Option<Epoch>,
    /// Whether this is only this node's view, which another need not share.
    pub is_provisional: bool,
    /// Whether it is a [released](crate::released) deposit. Only such a one has the next two fields, or needs more than a credit to be final.
    pub is_released: bool,
    /// The first sealed block that holds a true sighting of its being paid.
    pub sighted_in: Option<Height>,
    /// Whether this node has yet to find out what the sealed blocks say of it. It must then not be shown.
    pub is_unsure: bool,
    /// Where it is now.
    pub state: DepositState,
}

impl DepositStatus {
    pub(crate) fn is_unconfirmed(&self) -> bool {
        matches!(self.state, DepositState::Unconfirmed { .. })
    }

    /// The least that a node can have seen of it.
    fn seen(outpoint: OutPoint, account: Option<Key>, changed_at: BasaltHeight, state: DepositState) -> Self {
        Self {
            outpoint,
            account,
            paid: None,
            mined_at: None,
            changed_at,
            repaid: Sats::ZERO,
            announcement: None,
            reclaimed_from: None,
            is_provisional: true,
            is_released: false,
            sighted_in: None,
            is_unsure: false,
            state,
        }
    }

    /// The same for a payment to a deposit address.
    fn at_address(announcement: Announcement, changed_at: BasaltHeight, state: DepositState) -> Self {
        let deposit = announcement.deposit;
        let seen = Self::seen(deposit.outpoint, Some(deposit.account), changed_at, state);
        Self { paid: Some(deposit.amount), announcement: Some(announcement), ..seen }
    }
}

/// Where a deposit is.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a status lives for one answer")]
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
    /// It is at its deposit address, and its set has stopped forwarding, or has yet to forward it although it can be reclaimed.
    NotForwarded {
        /// The first block that can hold its reclaim.
        reclaim_from: BasaltHeight,
    },
    /// Its account has taken it back.
    Reclaimed {
        /// That transaction.
        by: Txid,
        /// Its height.
        height: BasaltHeight,
    },
    /// The signers of its address, or of the old one at which it waited for a sweep, have spent it, in a transaction that credits its account nothing.
    Stolen {
        /// That transaction.
        by: Txid,
        /// Its height.
        height: BasaltHeight,
    },
    /// A sealed credit names it. No reorg changes that.
    Saved {
        /// The output that brought it to the vault.
        output: OutPoint,
        /// What the account got for it.
        amount: Sats,
        /// The height from which its confirmations count, unless a deep reorg has taken it out of the vault.
        height: Option<BasaltHeight>,
    },
    /// A deep reorg has undone its released credit. The account keeps the money, whatever has become of the deposit since.
    Kept {
        /// The output that had brought it to the vault.
        output: OutPoint,
        /// What the account got for it.
        amount: Sats,
        /// The height at which it is in the vault now, if it is.
        height: Option<BasaltHeight>,
    },
    /// It is in the vault.
    Arrived {
        /// The output that brought it there. It is the forward's, if there was one.
        output: OutPoint,
        /// The height of that output.
        height: BasaltHeight,
        /// What the account gets for it.
        amount: Sats,
        /// Its entry in the log of credits, buried or not. It has none while it waits at an old address for a sweep.
        credit: Option<Credit>,
    },
    /// It is in the vault, and nobody is credited.
    Uncredited(Uncredited),
}

/// The deposits of a transaction in the mempool. Each of its `watched` payments comes with whether its set still forwards.
pub fn unconfirmed(
    books: &Books,
    tx: &BasaltTx,
    watched: impl Iterator<Item = (Announcement, bool)>,
) -> Vec<DepositStatus> {
    let to_address = watched.map(|(announcement, forwards)| {
        let state = DepositState::Unconfirmed { uncredited: None, set_retired: !forwards };
        DepositStatus::at_address(announcement, books.height(), state)
    });
    let tip = Source { height: books.height(), block: books.block() };
    let to_vault =
        crate::arrivals::paid_directly(&books.paid_by(tx), tx, tip, books.rules()).into_iter().map(|it| {
            let state = DepositState::Unconfirmed { uncredited: it.credited.err(), set_retired: false };
            DepositStatus {
                paid: it.paid,
                ..DepositStatus::seen(it.deposit, it.account, books.height(), state)
            }
        });
    to_address.chain(to_vault).collect()
}

/// Bounds the work of one page, however many of its rows reorgs have undone. Signing waits while they are read.
const MOST_ROWS_FOR_A_PAGE: usize = 4_000;

/// Some of an account's deposits, newest first, and the position at which the next page starts.
pub type DepositPage = (Vec<DepositStatus>, Option<u64>);

/// What is stored of one output and account, on any branch of Basalt.
#[derive(Default)]
pub(crate) struct Rows {
    saved: Option<Saved>,
    pub(crate) payment: Option<Payment>,
    pub(crate) arrivals: Vec<Arrival>,
}

/// Answers from the records, for Basalt's best chain.
pub struct Reader<'a> {
    pub tracker: &'a Tracker,
    pub log: &'a DepositLog,
    pub follower: &'a Follower,
    pub books: &'a Books,
    pub chain: &'a Chain,
}

impl Reader<'_> {
    pub fn of_transaction(&self, txid: Txid) -> Vec<DepositStatus> {
        let mut rows = BTreeMap::<_, Rows>::new();
        let undone = self.chain.undone_credits_of(txid).filter_map(Saved::of_undone);
        for saved in undone.chain(self.log.credits.of_transaction(txid)) {
            rows.entry((saved.payment.outpoint, Some(saved.account))).or_default().saved = Some(saved);
        }
        for payment in self.tracker.records.payments_of(txid) {
            let deposit = payment.announcement.deposit;
            rows.entry((deposit.outpoint, Some(deposit.account))).or_default().payment = Some(payment);
        }
        for arrival in self.tracker.records.arrivals_of(txid) {
            rows.entry((arrival.deposit, arrival.account)).or_default().arrivals.push(arrival);
        }
        for reclaim in self.tracker.spenders.reclaims(txid) {
            rows.entry((reclaim.deposit, Some(reclaim.account))).or_default();
        }
        rows.into_iter()
            .filter_map(|((outpoint, account), rows)| self.of_rows(outpoint, account, &rows))
            .collect()
    }

    /// It reads nothing about the other accounts that the same transaction pays.
    pub fn of_output(&self, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        let records = &self.tracker.records;
        let undone = || Saved::of_undone(self.chain.undone_credit(outpoint, account)?);
        if let Some(saved) = credits::first(&*records.store, outpoint, account).or_else(undone) {
            return Some(self.of_credit(saved));
        }
        let payment = records.payment(outpoint).filter(|it| it.announcement.deposit.account == account);
        self.of_rows(
            outpoint,
            Some(account),
            &Rows { saved: None, payment, arrivals: records.arrivals(outpoint, account) },
        )
    }

    fn of_rows(&self, outpoint: OutPoint, account: Option<Key>, rows: &Rows) -> Option<DepositStatus> {
        if let Some(saved) = rows.saved {
            return Some(self.of_credit(saved));
        }
        let status = if self.is_released(rows) { self.of_released(rows) } else { self.of_view(rows) };
        status.or_else(|| self.of_reclaim(outpoint, account?))
    }

    /// Nothing here but the confirmations depends on what this node has seen.
    pub(crate) fn of_credit(&self, saved: Saved) -> DepositStatus {
        let Saved { account, payment, amount, repaid, output, arrived_at, earned_at, .. } = saved;
        let height = match self.chain.undone_credit(payment.outpoint, account) {
            None => Some(earned_at),
            Some(_) => {
                self.tracker.forward_of(self.books, payment.outpoint, account).map(|it| it.mined.height)
            }
        };
        let state = DepositState::Saved { output, amount, height };
        DepositStatus {
            paid: Some(payment.paid),
            mined_at: Some(arrived_at),
            repaid,
            announcement: credits::announcement(account, payment),
            is_provisional: false,
            ..DepositStatus::seen(payment.outpoint, Some(account), arrived_at, state)
        }
    }

    fn of_view(&self, Rows { payment, arrivals, .. }: &Rows) -> Option<DepositStatus> {
        let payment = payment.filter(|it| self.is_on_best_chain(it.mined));
        let Some(arrival) = arrivals.iter().find(|it| self.is_on_best_chain(it.mined)) else {
            return payment.filter(|it| !self.has_left_unseen(it)).map(|it| self.of_payment(&it));
        };
        let status = self.of_arrival(arrival);
        Some(DepositStatus { mined_at: status.mined_at.or(payment.map(|it| it.mined.height)), ..status })
    }

    /// Whether `payment` has been forwarded, or may have been, in an [unbooked](crate::spends) block. Without an arrival, only its credit can
    /// say what became of it.
    pub(crate) fn has_left_unseen(&self, payment: &Payment) -> bool {
        let spend = self.tracker.spending(self.books, payment).map(|it| self.tracker.spend(payment, it));
        matches!(spend, Some(Spend::Forward | Spend::Unread))
    }

    pub(crate) fn of_payment(&self, payment: &Payment) -> DepositStatus {
        let Payment { announcement, mined, .. } = *payment;
        let reclaim_from = mined.height.plus(RECLAIM_AFTER_BLOCKS.into());
        let is_young = self.books.confirmations(mined.height) < RECLAIM_AFTER_BLOCKS.into();
        let spent = self.tracker.spending(self.books, payment);
        let state = match spent.map(|it| (it, self.tracker.spend(payment, it))) {
            Some((it, Spend::Reclaim)) => DepositState::Reclaimed { by: it.by, height: it.mined.height },
            Some((it, Spend::Theft)) => DepositState::Stolen { by: it.by, height: it.mined.height },
            _ if is_young && forwards(self.chain, self.books, announcement.epoch) => {
                DepositState::AwaitingForward { reclaim_from }
            }
            _ => DepositState::NotForwarded { reclaim_from },
        };
        let changed_at = spent.map_or(mined, |it| it.mined).height;
        DepositStatus {
            mined_at: Some(mined.height),
            ..DepositStatus::at_address(announcement, changed_at, state)
        }
    }

    pub(crate) fn of_arrival(&self, arrival: &Arrival) -> DepositStatus {
        let Arrival { deposit, output, account, paid, credited, mined, payment, .. } = *arrival;
        let records = &self.tracker.records;
        let credit = account.and_then(|it| records.logged_credit(self.follower, arrival.origin(), it));
        let theft =
            account.filter(|_| credit.is_none()).and_then(|it| records.theft_of(self.books, output, it));
        let state = match (credited, theft) {
            (Err(why), _) => DepositState::Uncredited(why),
            (Ok(_), Some(theft)) => DepositState::Stolen { by: theft.by, height: theft.mined.height },
            (Ok(amount), None) => DepositState::Arrived { output, height: mined.height, amount, credit },
        };
        DepositStatus {
            paid,
            mined_at: (deposit == output).then_some(mined.height),
            announcement: account.zip(payment).and_then(|(account, it)| credits::announcement(account, it)),
            ..DepositStatus::seen(deposit, account, theft.map_or(mined, |it| it.mined).height, state)
        }
    }

    /// A payment that is known only from its reclaim.
    fn of_reclaim(&self, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        let counts = |it: &Reclaim| {
            it.account == account && self.books.has_named(it.vault) && self.is_on_best_chain(it.spent.mined)
        };
        let reclaim @ Reclaim { spent, vault, .. } =
            self.tracker.spenders.reclaim(outpoint).filter(counts)?;
        let state = DepositState::Reclaimed { by: spent.by, height: spent.mined.height };
        let status = DepositStatus {
            paid: self.tracker.spenders.amount(&reclaim),
            reclaimed_from: self.epoch_of(vault),
            ..DepositStatus::seen(outpoint, Some(account), spent.mined.height, state)
        };
        Some(self.settle_if_released(&reclaim, status))
    }

    fn epoch_of(&self, vault: Address) -> Option<Epoch> {
        let place = self.books.addresses().position(|it| it == vault)?;
        self.chain.elected_from(place).next().map(|set| set.epoch())
    }

    /// The deposits of `rows`. One has a row at each height that changed it, and `counts` says at which it is listed.
    ///
    /// A page ends only between two positions, so that the next one misses and repeats nothing. It is over `limit` only if one
    /// position alone is.
    pub(crate) fn page(
        &self,
        account: Key,
        rows: impl Iterator<Item = Listed>,
        limit: usize,
        counts: impl Fn(&DepositStatus, BasaltHeight) -> bool,
    ) -> DepositPage {
        let (mut page, mut last, mut earlier) = (Vec::new(), None, 0);
        for (read, row) in rows.enumerate() {
            if last.replace(row.position) != Some(row.position) {
                if page.len() >= limit || read >= MOST_ROWS_FOR_A_PAGE {
                    return (page, Some(row.position));
                }
                earlier = page.len();
            }
            page.extend(self.of_output(row.outpoint, account).filter(|it| counts(it, row.height())));
            if page.len() > limit && earlier > 0 {
                page.truncate(earlier);
                return (page, Some(row.position));
            }
        }
        (page, None)
    }

    pub(crate) fn is_on_best_chain(&self, source: Source) -> bool {
        self.tracker.records.is_on_best_chain(self.books, source)
    }
}

/// Whether the set of `epoch` forwards, or may once the baton reaches it. It needs no derived address.
pub fn forwards(chain: &Chain, books: &Books, epoch: Epoch) -> bool {
    chain.elected_before(epoch).is_none_or(|place| books.may_forward_at(place))
}
