//! What the other devices say of their work and of their own Basalt nodes.
//!
//! Each node has its own estimates, and hears of a transaction some seconds after another has broadcast it. Without these reports a
//! coordinator whose estimate is low would make payouts that are never mined, and every device would step in for a payout that is
//! merely slow, or that it has not seen yet. They are hearsay, so no signer reads them. A false one raises bids by a quarter, or delays a takeover by under a minute.

use std::collections::BTreeMap;

use ledger::timer::Timer;
use ledger::view::chains::View;
use ledger::view::mempool::MempoolView;
use primitives::{FeeRate, Key, Seq};

use crate::protocol::context::Context;
use crate::protocol::message::{Message, Report, ReportedPayout};
use crate::timeouts;

#[derive(Default)]
pub(super) struct Reports {
    received: BTreeMap<Key, (Report, Timer)>,
    sent: Option<(Report, Timer)>,
    /// Our last payout that Basalt accepted.
    pub(super) own_payout: Option<ReportedPayout>,
}

impl Reports {
    /// Returns whether it tells of a new payout.
    pub(super) fn receive(&mut self, cx: &Context, from: Key, report: Report) -> bool {
        if cx.chain.federation().index_of(&from).is_none() {
            return false;
        }
        let last =
            self.received.insert(from, (report, Timer::started(cx.now, timeouts::REPORT_EVERY.times(2))));
        last.and_then(|(last, _)| last.payout) != report.payout && report.payout.is_some()
    }

    pub(super) fn send(
        &mut self,
        cx: &mut Context,
        view: &View,
        mempool: &MempoolView,
        own_key: Key,
        signing: Option<u16>,
    ) {
        let (urgent_rate, patient_rate) = (mempool.market.urgent, mempool.market.patient);
        let report = Report { urgent_rate, patient_rate, signing, payout: self.own_payout };
        if self.sent.is_none_or(|(sent, repeat)| sent != report || !repeat.is_running(cx.now)) {
            self.sent = Some((report, Timer::started(cx.now, timeouts::REPORT_EVERY)));
            let others = view.chain.federation().devices().iter().filter(|&&key| key != own_key);
            cx.send(own_key, others.copied().collect(), Message::Report(report));
        }
    }

    /// The same mempool, with the range of the devices' estimates, as far as it lies within a quarter of our own.
    pub(super) fn added_to<'a>(&self, cx: &Context, mempool: &MempoolView<'a>) -> MempoolView<'a> {
        let highest = |own: FeeRate, rate: fn(&Report) -> FeeRate| {
            self.current(cx).map(rate).fold(own, FeeRate::max).min(own.scaled(5, 4))
        };
        let own = mempool.market.urgent;
        MempoolView {
            lowest_urgent: self
                .current(cx)
                .map(|it| it.urgent_rate)
                .fold(own, FeeRate::min)
                .max(own.scaled(4, 5)),
            highest_urgent: highest(mempool.market.urgent, |it| it.urgent_rate),
            highest_patient: highest(mempool.market.patient, |it| it.patient_rate),
            ..*mempool
        }
    }

    /// Whether a device says that, since the last block, Basalt has accepted a payout up to `paid` that pays at least `rate`.
    pub(super) fn tell_of_payout(&self, cx: &Context, view: &View, paid: Option<Seq>, rate: FeeRate) -> bool {
        let mut payouts = self.current(cx).filter_map(|report| report.payout);
        payouts.any(|it| it.height == view.books.height() && Some(it.paid) >= paid && it.rate >= rate)
    }

    /// The size of the largest payout that a device says it is getting signed.
    pub(super) fn inputs_being_signed(&self, cx: &Context) -> Option<u16> {
        self.current(cx).filter_map(|report| report.signing).max()
    }

    fn current<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a Report> {
        let is_believed =
            |&(from, (_, timer)): &(&Key, &(_, Timer))| timer.is_running(cx.now) && cx.live.contains(from);
        self.received.iter().filter(is_believed).map(|(_, (report, _))| report)
    }
}
