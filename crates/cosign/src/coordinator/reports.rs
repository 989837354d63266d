//! What the other devices say of their work and of their own Basalt nodes.
//!
//! Each node has its own estimates, and hears of a transaction some seconds after another has broadcast it. Without these reports a
//! coordinator whose estimate is low would make payouts that are never mined, and every device would step in for a payout that is
//! merely slow, or that it has not seen yet. They are hearsay, so no rule of the policy reads them.

use std::collections::{BTreeMap, BTreeSet};

use books::basalt::Estimate;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{BlockId, FeeRate, Key, Millis, Timer};

use super::estimates::Range;
use crate::protocol::context::Context;
use crate::protocol::message::{Message, Report, ReportedPayout};
use crate::timeouts;

#[derive(Default)]
pub(super) struct Reports {
    received: BTreeMap<Key, (Report, Timer)>,
    sent: Option<(Report, Timer)>,
    doubted: BTreeMap<Key, Timer>,
    /// The devices whose last payout this one has just refused as wasteful.
    refused: BTreeMap<Key, Timer>,
    /// Our last payout that Basalt accepted.
    pub(super) own_payout: Option<ReportedPayout>,
    /// How long our key takes for a nonce or a signature.
    pub(super) own_operation: Millis,
    /// The same for the slowest other device of the quickest quorum. Only devices that could refuse a spend can raise it.
    pub(super) quorums_operation: Millis,
}

impl Reports {
    /// Returns whether it tells of a new payout, and is believed.
    pub(super) fn receive(&mut self, cx: &Context, from: Key, report: Report) -> bool {
        if cx.chain.federation().index_of(&from).is_none() {
            return false;
        }
        let last =
            self.received.insert(from, (report, Timer::started(cx.now, timeouts::REPORT_EVERY.times(2))));
        let mut times = Vec::from_iter(self.current(cx).map(|(_, it)| it.operation));
        times.sort_unstable();
        let needed = times.get(cx.chain.federation().threshold().saturating_sub(2));
        self.quorums_operation = needed.map_or(Millis::ZERO, |&it| it.min(timeouts::SLOWEST_OPERATION));
        last.and_then(|(last, _)| last.payout) != report.payout
            && report.payout.is_some()
            && !self.is_doubted(cx, from)
    }

    pub(super) fn send(
        &mut self,
        cx: &mut Context,
        view: &View,
        Estimate { urgent: urgent_rate, patient: patient_rate }: Estimate,
        own_key: Key,
        signing: Option<u16>,
    ) {
        let report = Report {
            urgent_rate,
            patient_rate,
            signing,
            payout: self.own_payout,
            operation: self.own_operation,
        };
        if self.sent.is_none_or(|(sent, repeat)| sent != report || !repeat.is_running(cx.now)) {
            self.sent = Some((report, Timer::started(cx.now, timeouts::REPORT_EVERY)));
            let others = view.chain.federation().devices().iter().filter(|&&key| key != own_key);
            cx.send(own_key, others.copied().collect(), Message::Report(report));
        }
    }

    /// The same mempool, with the [range](Range) of the devices' estimates. Our own is moved into it, and for the next block to at least its middle.
    pub(super) fn added_to<'a>(&self, cx: &Context, mempool: &MempoolView<'a>) -> MempoolView<'a> {
        let (own, faulty) = (mempool.market, cx.chain.federation().most_faulty());
        let urgent = Range::of(own.urgent, self.current(cx).map(|(_, it)| it.urgent_rate), faulty);
        let patient = Range::of(own.patient, self.current(cx).map(|(_, it)| it.patient_rate), faulty);
        MempoolView {
            market: Estimate {
                urgent: urgent.nearest(own.urgent).max(urgent.middle),
                patient: patient.nearest(own.patient),
            },
            middle: Estimate { urgent: urgent.middle, patient: patient.middle },
            lowest_urgent: urgent.lowest,
            common_urgent: urgent.common,
            highest_urgent: urgent.highest,
            highest_patient: patient.highest,
            ..*mempool
        }
    }

    /// The devices that say that, since the last block, Basalt has accepted a payout up to `paid` that pays at least `rate`.
    pub(super) fn tell_of_payout(
        &self,
        cx: &Context,
        view: &View,
        relies_on: BlockId,
        rate: FeeRate,
    ) -> Vec<Key> {
        let will_do = |it: ReportedPayout| {
            it.height == view.books.height()
                && view.chain.payable_by(relies_on, it.paid) == 0
                && it.rate >= rate
        };
        self.believed(cx).filter(|(_, it)| it.payout.is_some_and(will_do)).map(|(from, _)| from).collect()
    }

    /// The devices that say that they are getting a payout signed, and how many inputs it has.
    pub(super) fn being_signed(&self, cx: &Context) -> BTreeMap<Key, u16> {
        self.believed(cx).filter_map(|(from, it)| Some((from, it.signing?))).collect()
    }

    /// We waited for `devices`, and then got the payout to Basalt before them. What they say of their work is ignored for a while.
    pub(super) fn doubt(&mut self, cx: &Context, devices: BTreeSet<Key>) {
        self.doubted.retain(|_, doubt| doubt.is_running(cx.now));
        for device in devices {
            self.doubted
                .entry(device)
                .or_insert(Timer::started(cx.now, timeouts::left_out_for(cx.chain.genesis())));
        }
    }

    /// A payout that devices refuse is not worth waiting for, so its coordinator's word counts for nothing until it asks for a fair one.
    pub(super) fn judged_payout(&mut self, now: Millis, device: Key, is_fair: bool) {
        self.refused.retain(|&key, doubt| key != device && doubt.is_running(now));
        if !is_fair {
            self.refused.insert(device, Timer::started(now, timeouts::TAKEOVER_WHILE_SIGNING));
        }
    }

    pub(super) fn is_doubted(&self, cx: &Context, device: Key) -> bool {
        [&self.doubted, &self.refused]
            .iter()
            .filter_map(|it| it.get(&device))
            .any(|doubt| doubt.is_running(cx.now))
    }

    fn believed<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (Key, &'a Report)> {
        self.current(cx).filter(|&(from, _)| !self.is_doubted(cx, from))
    }

    fn current<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (Key, &'a Report)> {
        let is_believed =
            |&(from, (_, timer)): &(&Key, &(_, Timer))| timer.is_running(cx.now) && cx.live.contains(from);
        self.received.iter().filter(is_believed).map(|(&from, (report, _))| (from, report))
    }
}
