//! What the other devices say of their own Basalt nodes.
//!
//! Each node has its own estimates, and hears of a transaction some seconds after another has broadcast it. Without these reports a
//! coordinator whose estimate is low would make payouts that are never mined, and every device would step in for a payout that it has
//! merely not seen yet. They are hearsay, so no signer reads them. A false one raises bids by a quarter, or delays a takeover by [`MOST_LAG`].

use std::collections::BTreeMap;

use chain::{Millis, Seq};
use vault::{FeeRate, Key};

use crate::context::Context;
use crate::mempool::Snapshot;
use crate::message::{Message, Report, ReportedPayout};
use crate::timer::Timer;
use crate::view::View;

/// In seconds of chain time, how long a transaction may take to reach every mempool.
pub(super) const MOST_LAG: u64 = 30;
/// A report is sent whenever it changes, and otherwise this often. It is believed for twice as long.
const REPEAT_EVERY: Millis = Millis(10_000);

#[derive(Default)]
pub(super) struct Reports {
    received: BTreeMap<Key, (Report, Timer)>,
    sent: Option<(Report, Timer)>,
    /// Our last payout that Basalt accepted.
    pub(super) own_payout: Option<ReportedPayout>,
}

impl Reports {
    pub(super) fn receive(&mut self, cx: &Context, from: Key, report: Report) {
        if cx.chain.genesis().federation.index_of(&from).is_some() {
            self.received.insert(from, (report, Timer::started(cx.now, REPEAT_EVERY.times(2))));
        }
    }

    pub(super) fn send(&mut self, cx: &mut Context, view: &View, mempool: &Snapshot, own_key: Key) {
        let (urgent_rate, patient_rate) = (mempool.survey.urgent_rate, mempool.survey.patient_rate);
        let report = Report { urgent_rate, patient_rate, payout: self.own_payout };
        if self.sent.is_none_or(|(sent, repeat)| sent != report || !repeat.is_running(cx.now)) {
            self.sent = Some((report, Timer::started(cx.now, REPEAT_EVERY)));
            let others = view.genesis.federation.devices().iter().filter(|&&key| key != own_key);
            cx.send(own_key, others.copied().collect(), Message::Report(report));
        }
    }

    /// The same mempool, with the highest estimates that any device has, up to a quarter over our own.
    pub(super) fn added_to<'a>(&self, cx: &Context, mempool: &Snapshot<'a>) -> Snapshot<'a> {
        let highest = |own: FeeRate, rate: fn(&Report) -> FeeRate| {
            self.current(cx).map(rate).fold(own, FeeRate::max).min(own.scaled(5, 4))
        };
        Snapshot {
            highest_urgent: highest(mempool.survey.urgent_rate, |it| it.urgent_rate),
            highest_patient: highest(mempool.survey.patient_rate, |it| it.patient_rate),
            ..*mempool
        }
    }

    /// Whether a device says that, since the last block, Basalt has accepted a payout up to `paid` that pays at least `rate`.
    pub(super) fn tell_of_payout(&self, cx: &Context, view: &View, paid: Option<Seq>, rate: FeeRate) -> bool {
        let mut payouts = self.current(cx).filter_map(|report| report.payout);
        payouts.any(|it| it.height == view.books.height() && Some(it.paid) >= paid && it.rate >= rate)
    }

    fn current(&self, cx: &Context) -> impl Iterator<Item = &Report> {
        let now = cx.now;
        self.received.values().filter(move |(_, believed)| believed.is_running(now)).map(|(report, _)| report)
    }
}
