//! What is final about a released deposit. That takes its sighting as well as its credit, and also holds for a reclaim or a theft.

use bitcoin::OutPoint;
use books::stored::deposit_rules_at;
use chain::Sighting;
use primitives::{Key, Sats};

use super::claims::Claim;
use super::is_released;
use super::reclaims::{ends_sightings, has_buried};
use crate::records::{Arrival, Payment};
use crate::spenders::Reclaim;
use crate::status::deposits::{DepositState, DepositStatus, Reader, Rows};

/// What the sealed blocks say of whose a forwarded payment was.
pub(super) enum Attribution {
    /// The first true claim.
    By(Claim),
    /// None is true.
    Unclaimed,
    /// There are claims, and this node is looking for the transaction that they name.
    Unsure,
}

impl Reader<'_> {
    pub(crate) fn is_released(&self, Rows { payment, arrivals, .. }: &Rows) -> bool {
        let is_released_arrival = |it: &Arrival| match it.payment {
            // A deposit with a memo can be mined again under newer rules.
            Some(_) => {
                let undone = it.account.and_then(|account| self.chain.undone_credit(it.deposit, account));
                undone.is_some_and(|it| it.credit.payment.is_none())
            }
            None => {
                it.credited.is_ok()
                    || !deposit_rules_at(&*self.tracker.store, it.mined.height).names_payments()
            }
        };
        payment.is_some_and(|it| is_released(self.chain, it.announcement.epoch))
            || arrivals.iter().any(is_released_arrival)
    }

    pub(crate) fn of_released(&self, &Rows { payment, ref arrivals, .. }: &Rows) -> Option<DepositStatus> {
        let arrived = arrivals.iter().find(|it| self.is_on_best_chain(it.mined));
        if let Some(kept) = self.kept(payment, arrivals, arrived) {
            return Some(kept);
        }
        let mined =
            payment.filter(|it| self.is_on_best_chain(it.mined)).map(|it| self.of_released_payment(&it));
        let Some(arrival) = arrived else {
            let has_left = payment.is_some_and(|it| self.has_left_unseen(&it));
            return mined.filter(|it| !has_left && !self.is_sighted_too_late(it));
        };
        let status = self.of_released_arrival(arrival);
        let Some(mined) = mined else {
            if let Some(account) = arrival.account.filter(|_| status.is_provisional)
                && (payment.is_some()
                    || self.tracker.records.claims().about(arrival.deposit).next().is_some())
            {
                self.log.rereads.judge.traces.ask(arrival.deposit, account);
            }
            return Some(status);
        };
        let DepositStatus { state, changed_at, repaid, is_provisional, .. } = status;
        let is_provisional = is_provisional && mined.sighted_in.is_none();
        Some(DepositStatus { state, changed_at, repaid, is_provisional, ..mined })
    }

    fn of_released_payment(&self, payment: &Payment) -> DepositStatus {
        let (status, spent) = (self.of_payment(payment), self.tracker.spending(self.books, payment));
        let sealed_in = |sighting| self.tracker.sightings.sealed_in(&sighting);
        let sighted_in = sealed_in(payment.sighting());
        // Basalt shows a reclaim to every node.
        let needs_sighting = spent.filter(|_| !matches!(status.state, DepositState::Reclaimed { .. }));
        let is_sealed = sighted_in.is_some()
            && needs_sighting.is_none_or(|it| sealed_in(payment.sighting_of(it)).is_some());
        let is_unsure = spent.is_none() && self.tracker.learnt_late.is_missing(status.outpoint);
        DepositStatus { is_released: true, sighted_in, is_provisional: !is_sealed, is_unsure, ..status }
    }

    fn of_released_arrival(&self, arrival: &Arrival) -> DepositStatus {
        let status = self.of_arrival(arrival);
        let credit =
            if let DepositState::Arrived { credit, .. } = &status.state { credit.as_ref() } else { None };
        let repaid = credit.map_or(Sats::ZERO, |credit| self.chain.repaid_by(credit));
        if let Some(account) = arrival.account.filter(|_| arrival.lacks_paid()) {
            self.log.rereads.judge.traces.ask(arrival.deposit, account);
        }
        DepositStatus {
            repaid: repaid.saturating_sub(arrival.ahead).min(arrival.credited.unwrap_or_default()),
            // Release 0.1.0 has called its credits final, and none of them had a customer.
            is_provisional: arrival.deposit != arrival.output
                && !credit.is_some_and(|it| self.chain.predates_sightings(it)),
            is_released: true,
            is_unsure: arrival.lacks_paid(),
            ..status
        }
    }

    /// Takes the `status` of a payment that is known only from its `reclaim`.
    pub(crate) fn settle_if_released(&self, reclaim: &Reclaim, status: DepositStatus) -> DepositStatus {
        if !status
            .reclaimed_from
            .map_or_else(|| super::has_sets(self.chain), |it| is_released(self.chain, it))
        {
            return status;
        }
        let paid = self.tracker.spenders.amount_to_show(reclaim);
        let is_settled = self.tracker.spenders.is_inherited(reclaim)
            || has_buried(self.chain, self.chain.sealed().height, status.changed_at);
        let reclaimed_from = paid.and(status.reclaimed_from);
        DepositStatus { paid, reclaimed_from, is_provisional: !is_settled, is_released: true, ..status }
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
                self.log.rereads.judge.traces.ask(outpoint, account);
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
        let undone = undone.filter(|(_, undone)| undone.credit.payment.is_none());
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
            ..self.of_released_arrival(arrival)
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
        let read = self.log.released_feed.height();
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
}
