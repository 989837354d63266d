//! Where a deposit stands, as far as Basalt and the sealed rewinds show it.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use books::basalt::BasaltTx;
use books::coins::Address;
use books::follower::Follower;
use books::ledger::Books;
use chain::{Chain, Credit, Sighting};
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Epoch, Height, Key, Sats};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::claims::Claim;
use crate::log::DepositLog;
use crate::records::{self, Arrival, Listed, Payment, Source, Uncredited};
use crate::spenders::{Reclaim, ends_sightings, has_buried};
use crate::tracker::Tracker;

/// One account's part of one output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DepositStatus {
    /// The output that the depositor made.
    pub outpoint: OutPoint,
    /// Whose it is, unless it is a payment to the vault that names nobody.
    pub account: Option<Key>,
    /// What was paid. A node that saw only the forward, or a reclaim under the first rules, does not know.
    pub paid: Option<Sats>,
    /// The height at which it was paid, if this node knows.
    pub mined_at: Option<BasaltHeight>,
    /// The height at which it was paid or, if it has been since, spent. If its credit was undone, it is that credit's.
    pub changed_at: BasaltHeight,
    /// The part of its amount that has repaid an advance. It is zero until its credit is sealed.
    pub repaid: Sats,
    /// What its deposit address was derived from, if this node watches that.
    pub announcement: Option<Announcement>,
    /// The set whose address was paid, if only its reclaim shows that.
    pub reclaimed_from: Option<Epoch>,
    /// The first sealed block that holds a true sighting of its being paid.
    pub sighted_in: Option<Height>,
    /// Whether some of this does not follow from the two chains yet, so that another node may not know it, or it may still be filled in.
    pub is_provisional: bool,
    /// Whether this node has yet to find out what the sealed blocks say of it. It must then not be shown.
    pub is_unsure: bool,
    /// Where it is now.
    pub state: DepositState,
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
    /// A deep reorg has undone its sealed credit. The account keeps the money, whatever has become of the deposit since.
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
        /// Its entry in the log of credits, buried or not. It has none while it waits at an old address for a sweep. An account's
        /// deposits in one forward share an entry.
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
    let to_address = watched.map(|(announcement, forwards)| DepositStatus {
        outpoint: announcement.deposit.outpoint,
        account: Some(announcement.deposit.account),
        paid: Some(announcement.deposit.amount),
        mined_at: None,
        changed_at: books.height(),
        repaid: Sats::ZERO,
        announcement: Some(announcement),
        reclaimed_from: None,
        sighted_in: None,
        is_provisional: true,
        is_unsure: false,
        state: DepositState::Unconfirmed { uncredited: None, set_retired: !forwards },
    });
    let tip = Source { height: books.height(), block: books.block() };
    let to_vault = records::paid_directly(&books.paid_by(tx), tx, tip, books.rules()).into_iter().map(|it| {
        DepositStatus {
            outpoint: it.deposit,
            account: it.account,
            paid: it.paid,
            mined_at: None,
            changed_at: books.height(),
            repaid: Sats::ZERO,
            announcement: None,
            reclaimed_from: None,
            sighted_in: None,
            is_provisional: true,
            is_unsure: false,
            state: DepositState::Unconfirmed { uncredited: it.credited.err(), set_retired: false },
        }
    });
    to_address.chain(to_vault).collect()
}

/// Bounds the work of one page, however many of its rows reorgs have undone. Signing waits while they are read.
const MOST_ROWS_FOR_A_PAGE: usize = 4_000;

/// Some of an account's deposits, newest first, and the position at which the next page starts.
pub type DepositPage = (Vec<DepositStatus>, Option<u64>);

/// What the sealed blocks say of whose a forwarded payment was.
pub(super) enum Attribution {
    /// The first true claim.
    By(Claim),
    /// None is true.
    Unclaimed,
    /// There are claims, and this node is looking for the transaction that they name.
    Unsure,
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
        let mut rows = BTreeMap::<_, (Option<Payment>, Vec<Arrival>)>::new();
        for payment in self.tracker.records.payments_of(txid) {
            let deposit = payment.announcement.deposit;
            rows.entry((deposit.outpoint, Some(deposit.account))).or_default().0 = Some(payment);
        }
        for arrival in self.tracker.records.arrivals_of(txid) {
            rows.entry((arrival.deposit, arrival.account)).or_default().1.push(arrival);
        }
        for reclaim in self.tracker.spenders.reclaims(txid) {
            rows.entry((reclaim.deposit, Some(reclaim.account))).or_default();
        }
        let status = |((outpoint, account), (payment, arrivals)): ((_, Option<Key>), (_, Vec<_>))| {
            self.of_rows(payment, &arrivals).or_else(|| self.of_reclaim(outpoint, account?))
        };
        rows.into_iter().filter_map(status).collect()
    }

    /// It reads nothing about the other accounts that the same transaction pays.
    pub fn of_output(&self, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        let records = &self.tracker.records;
        let payment = records.payment(outpoint).filter(|it| it.announcement.deposit.account == account);
        self.of_rows(payment, &records.arrivals(outpoint, account))
            .or_else(|| self.of_reclaim(outpoint, account))
    }

    /// Whether the sealed blocks have buried its reclaim without a sighting. One may never come, so the entry is then final with what
    /// the reclaim shows, and no later sighting may add to it.
    ///
    /// Release 0.2.0 counted every sighting, and nothing tells its blocks from other blocks of the first rules. So those all count.
    fn is_sighted_too_late(&self, status: &DepositStatus) -> bool {
        let DepositState::Reclaimed { height, .. } = status.state else { return false };
        match status.sighted_in {
            Some(block) => {
                self.chain.rules_at(block).settles_unsighted_reclaims()
                    && ends_sightings(self.chain, block.minus(1), height)
            }
            None => ends_sightings(self.chain, self.chain.sealed().height, height),
        }
    }

    fn epoch_of(&self, vault: Address) -> Option<Epoch> {
        let place = self.books.addresses().position(|it| it == vault)?;
        self.chain.elected_from(place).next().map(|set| set.epoch())
    }

    /// A payment that is known only from its reclaim.
    fn of_reclaim(&self, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        let reclaim @ Reclaim { spent, vault, .. } =
            self.tracker.spenders.reclaim(outpoint).filter(|it| {
                it.account == account
                    && self.books.has_named(it.vault)
                    && self.is_on_best_chain(it.spent.mined)
            })?;
        let paid = self.tracker.spenders.amount_to_show(&reclaim);
        let is_settled = self.tracker.spenders.is_inherited(&reclaim)
            || has_buried(self.chain, self.chain.sealed().height, spent.mined.height);
        Some(DepositStatus {
            outpoint,
            account: Some(account),
            paid,
            mined_at: None,
            changed_at: spent.mined.height,
            repaid: Sats::ZERO,
            announcement: None,
            reclaimed_from: paid.and_then(|_| self.epoch_of(vault)),
            sighted_in: None,
            is_provisional: !is_settled,
            is_unsure: false,
            state: DepositState::Reclaimed { by: spent.by, height: spent.mined.height },
        })
    }

    /// The deposits of `rows`. One has a row at each height that changed it, and `counts` says at which it is listed.
    ///
    /// A page ends only between two positions, so that the next one misses and repeats nothing. It is over `limit` only if one
    /// position alone is.
    pub fn page(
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

    /// The rows are those of one output and account, on any branch.
    fn of_rows(&self, payment: Option<Payment>, arrivals: &[Arrival]) -> Option<DepositStatus> {
        let arrived = arrivals.iter().find(|it| self.is_on_best_chain(it.mined));
        if let Some(kept) = self.kept(payment, arrivals, arrived) {
            return Some(kept);
        }
        let mined = payment.filter(|it| self.is_on_best_chain(it.mined)).map(|it| self.of_payment(&it));
        let Some(arrival) = arrived else { return mined.filter(|it| !self.is_sighted_too_late(it)) };
        let status = self.of_arrival(arrival);
        let Some(mined) = mined else {
            if let Some(account) = arrival.account.filter(|_| status.is_provisional)
                && (payment.is_some()
                    || self.tracker.records.claims().about(arrival.deposit).next().is_some())
            {
                self.log.judge.traces.ask(arrival.deposit, account);
            }
            return Some(status);
        };
        let DepositStatus { state, changed_at, repaid, is_provisional, .. } = status;
        let is_provisional = is_provisional && mined.sighted_in.is_none();
        Some(DepositStatus { state, changed_at, repaid, is_provisional, ..mined })
    }

    /// As far as the feed has read. It follows from the sealed blocks and the payment's txid, whatever Basalt's best chain holds.
    pub(super) fn attribution(&self, outpoint: OutPoint, account: Key) -> Attribution {
        let (records, claims) = (&self.tracker.records, self.tracker.records.claims());
        match records.payment(outpoint) {
            Some(payment) => {
                let claim =
                    claims.first_like(&payment.sighting()).filter(|it| it.sighting.account == account);
                claim.map_or(Attribution::Unclaimed, Attribution::By)
            }
            None if claims.about(outpoint).next().is_none() => Attribution::Unclaimed,
            None => {
                self.log.judge.traces.ask(outpoint, account);
                Attribution::Unsure
            }
        }
    }

    /// The deposit as it was first saved, if Basalt has undone that. A second credit for it only makes up for the first.
    ///
    /// A new node may never see the blocks that held it, so all its heights are those that the sealed blocks state.
    fn kept(
        &self,
        payment: Option<Payment>,
        arrivals: &[Arrival],
        arrived: Option<&Arrival>,
    ) -> Option<DepositStatus> {
        let undone =
            arrivals.iter().filter_map(|it| Some((it, self.chain.undone_credit(it.output, it.account?)?)));
        let (arrival, undone) = undone.min_by_key(|(_, undone)| undone.undone_at)?;
        let (credit, has_memo) = (&undone.credit, arrival.deposit == arrival.output);
        // A deposit with a memo may have been mined again at another fee.
        let amount = if has_memo { credit.amount } else { arrival.credited.ok()? };
        let kept = DepositStatus {
            repaid: undone.repaid.saturating_sub(arrival.ahead).min(amount),
            changed_at: credit.basalt_height,
            is_provisional: !has_memo && !self.chain.predates_sightings(credit),
            state: DepositState::Kept {
                output: arrival.output,
                amount,
                height: arrived.map(|it| it.mined.height),
            },
            ..self.of_arrival(arrival)
        };
        if has_memo {
            return Some(DepositStatus {
                mined_at: credit.arrived_at.or(Some(credit.basalt_height)),
                is_unsure: kept.paid.is_none(),
                ..kept
            });
        }
        let as_in = |sighting: Sighting, kept| DepositStatus {
            paid: Some(sighting.amount),
            mined_at: Some(sighting.height),
            announcement: Some((&sighting).into()),
            ..kept
        };
        let read = self.log.feed.height();
        Some(match self.attribution(arrival.deposit, credit.account) {
            Attribution::By(first) => {
                let last = self.tracker.records.claims().last_like(&first.sighting, undone.undone_at);
                DepositStatus {
                    sighted_in: Some(first.block),
                    is_provisional: false,
                    is_unsure: read < undone.undone_at,
                    ..as_in(last.unwrap_or(first).sighting, kept)
                }
            }
            Attribution::Unclaimed => {
                let kept = DepositStatus { is_unsure: read < self.chain.sealed().height, ..kept };
                match payment {
                    Some(payment) => as_in(payment.sighting(), kept),
                    None => kept,
                }
            }
            Attribution::Unsure => DepositStatus { is_unsure: true, ..kept },
        })
    }

    fn of_payment(&self, payment: &Payment) -> DepositStatus {
        let Payment { announcement, mined, .. } = *payment;
        let reclaim_from = mined.height.plus(RECLAIM_AFTER_BLOCKS.into());
        let is_young = self.books.confirmations(mined.height) < RECLAIM_AFTER_BLOCKS.into();
        let spent = self.tracker.spending(self.books, payment);
        let is_reclaim = |it| self.tracker.spenders.is_reclaim(announcement.deposit.outpoint, it);
        let state = match spent.and_then(|it| Some((it, is_reclaim(it)?))) {
            Some((it, true)) => DepositState::Reclaimed { by: it.by, height: it.mined.height },
            Some((it, false)) => DepositState::Stolen { by: it.by, height: it.mined.height },
            None if is_young && forwards(self.chain, self.books, announcement.epoch) => {
                DepositState::AwaitingForward { reclaim_from }
            }
            None => DepositState::NotForwarded { reclaim_from },
        };
        let sealed_in = |sighting| self.tracker.sightings.sealed_in(&sighting);
        let (deposit, sighted_in) = (announcement.deposit, sealed_in(payment.sighting()));
        // Basalt shows a reclaim to every node.
        let needs_sighting = spent.filter(|_| !matches!(state, DepositState::Reclaimed { .. }));
        let is_sealed = sighted_in.is_some()
            && needs_sighting.is_none_or(|it| sealed_in(payment.sighting_of(it)).is_some());
        DepositStatus {
            outpoint: deposit.outpoint,
            account: Some(deposit.account),
            paid: Some(deposit.amount),
            mined_at: Some(mined.height),
            changed_at: spent.map_or(mined, |it| it.mined).height,
            repaid: Sats::ZERO,
            announcement: Some(announcement),
            reclaimed_from: None,
            sighted_in,
            is_provisional: !is_sealed,
            is_unsure: spent.is_none() && self.tracker.learnt_late.is_missing(deposit.outpoint),
            state,
        }
    }

    fn of_arrival(&self, arrival: &Arrival) -> DepositStatus {
        let Arrival { deposit, output, account, paid, credited, ahead, mined } = *arrival;
        let credit = account.and_then(|it| self.tracker.records.logged_credit(self.follower, output, it));
        let repaid = credit.as_ref().map_or(Sats::ZERO, |credit| self.chain.repaid_by(credit));
        // Release 0.1.0 has called its credits final, and none of them had a customer.
        let awaits_sighting =
            deposit != output && !credit.as_ref().is_some_and(|credit| self.chain.predates_sightings(credit));
        let waits_for = account.filter(|_| credit.is_none());
        let theft = waits_for.and_then(|account| self.tracker.records.theft_of(self.books, output, account));
        let arrived = |amount| match theft {
            Some(theft) => DepositState::Stolen { by: theft.by, height: theft.mined.height },
            None => DepositState::Arrived { output, height: mined.height, amount, credit },
        };
        if let Some(account) = account.filter(|_| arrival.lacks_paid()) {
            self.log.judge.traces.ask(deposit, account);
        }
        DepositStatus {
            outpoint: deposit,
            account,
            paid,
            mined_at: (deposit == output).then_some(mined.height),
            changed_at: theft.map_or(mined, |it| it.mined).height,
            repaid: repaid.saturating_sub(ahead).min(credited.unwrap_or_default()),
            announcement: None,
            reclaimed_from: None,
            sighted_in: None,
            is_provisional: awaits_sighting,
            is_unsure: arrival.lacks_paid(),
            state: credited.map_or_else(DepositState::Uncredited, arrived),
        }
    }

    fn is_on_best_chain(&self, source: Source) -> bool {
        self.tracker.records.is_on_best_chain(self.books, source)
    }
}

/// Whether the set of `epoch` forwards, or may once the baton reaches it. It needs no derived address.
pub fn forwards(chain: &Chain, books: &Books, epoch: Epoch) -> bool {
    chain.elected_before(epoch).is_none_or(|place| books.may_forward_at(place))
}
