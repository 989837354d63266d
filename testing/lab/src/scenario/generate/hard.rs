//! The hard hour and its kin: a peak of withdrawals that meets a recycle, while as many signers fail as the network can bear.

use std::ops::Range;

use primitives::Sats;

use super::Scale;
use super::load::{
    BUSIEST_DEPOSITS_PER_HOUR, DEPOSITS_PER_HOUR, FLOOD_PER_HOUR, LEAD_BLOCKS, MEAN_COIN, PEAK_PER_HOUR,
    POOLS, before_boundary, usual,
};
use super::traffic::{HOUR, Traffic};
use crate::scenario::{AccountId, Action, Kind, Ledger, OPENING_MARKET_RATE, Recipient, Who};

/// Six pools with about 40% of the committee's weight. They are named by key and not by rank, and fail only
/// just before the election closes, so that they hold that weight in the outgoing set and in the incoming one.
const FAILING_POOLS: [usize; 6] = [1, 3, 5, 7, 8, 10];
/// Four of fifteen, which leaves none to spare. The first two lead the seal and the payouts at the start.
const FAILING_DEVICES: [usize; 4] = [0, 1, 6, 11];
/// A slot is a second, so at this multiple of the usual hashrate most slots have a block.
const RUSH: f64 = 30.0;
/// In the hard hours the market rises by this factor in each quarter of an hour, which is ninefold in four hours.
const RISE: f64 = 1.15;
/// Each of their whales takes this fraction of the vault.
const WHALE_DIVISOR: u64 = 50;

/// The two things that befall the failing signers in turn.
type Fates = [fn(Who) -> Action; 2];
const DOWN: Fates = [|who| Action::Kill { who }, |who| Action::Pause { who }];
const HOSTILE: Fates = [|who| Action::Compromise { who }; 2];
const HOSTILE_OR_DEAD: Fates = [|who| Action::Compromise { who }, |who| Action::Kill { who }];

/// Draws one of these runs.
pub(super) struct Hard<'a> {
    pub(super) traffic: &'a mut Traffic,
    pub(super) scale: Scale,
    pub(super) producers: &'a [f64],
}

impl Hard<'_> {
    pub(super) fn hour(mut self) -> Range<f64> {
        self.after_a_usual_epoch(DOWN, PEAK_PER_HOUR)
    }

    pub(super) fn hostile_hour(mut self) -> Range<f64> {
        self.after_a_usual_epoch(HOSTILE, PEAK_PER_HOUR)
    }

    /// More withdrawals than Basalt has room for, and a large vault to recycle beside them.
    pub(super) fn backlog(mut self) -> Range<f64> {
        self.after_a_usual_epoch(DOWN, FLOOD_PER_HOUR)
    }

    /// Each hour has a whale and a reorg of Larkspur. Basalt loses one block halfway.
    pub(super) fn hours(mut self) -> Range<f64> {
        let peak = self.after_a_usual_epoch(DOWN, 4.0 * PEAK_PER_HOUR);
        let Self { traffic, scale, .. } = self;
        let hour = (peak.end - peak.start) / scale.hours;
        traffic.deposits(
            peak.clone(),
            (BUSIEST_DEPOSITS_PER_HOUR - DEPOSITS_PER_HOUR) * scale.load * HOUR / hour,
        );
        let reorg = |chain, depth| Action::Reorg { chain, depth, lost_deposits: None };
        let sats = Sats(MEAN_COIN.saturating_mul(scale.outputs as u64).0 / WHALE_DIVISOR);
        let recipient = Recipient { to: 0, kind: Kind::P2wpkh };
        for (quarter, at) in (1..).zip(every(hour / 4.0, &peak)) {
            let sat_per_vb = (10.0 * OPENING_MARKET_RATE * RISE.powi(quarter)).round() / 10.0;
            traffic.event(at, Action::Feerate { sat_per_vb });
            match quarter % 4 {
                2 => traffic.event(at, Action::Withdraw { account: AccountId(0), recipient, sats }),
                3 => traffic.event(at, reorg(Ledger::Larkspur, 6)),
                _ => {}
            }
        }
        traffic.event(peak.start.midpoint(peak.end), reorg(Ledger::Basalt, 1));
        peak
    }

    /// A recipient pins the pending payout once in each block interval.
    pub(super) fn worst_hour(mut self) -> Range<f64> {
        let peak = self.after_a_usual_epoch(HOSTILE_OR_DEAD, FLOOD_PER_HOUR);
        for at in every((peak.end - peak.start) / self.scale.hours / 6.0, &peak) {
            self.traffic.event(at, Action::Pin { sat_per_vb: None, blocks: None });
        }
        peak
    }

    /// The pools rush through an idle first epoch, and slow down two blocks before its end, when the hard hour begins. So the
    /// election closes and reaches depth 12 at its usual pace. The run is cut short when the recycle is over.
    pub(super) fn whole_recycle(mut self) -> Range<f64> {
        let start = before_boundary(self.scale, 2);
        for (producer, &share) in self.producers.iter().enumerate().take(POOLS) {
            self.traffic.event(0.0, Action::Hashrate { producer, share: share * RUSH });
            self.traffic.event(start, Action::Hashrate { producer, share });
        }
        let peak = self.peak(start, DOWN, PEAK_PER_HOUR);
        self.traffic.forget_old_addresses();
        peak
    }

    fn after_a_usual_epoch(&mut self, fates: Fates, per_hour: f64) -> Range<f64> {
        let start = before_boundary(self.scale, LEAD_BLOCKS);
        usual(self.traffic, self.scale, 0.0..start);
        self.peak(start, fates, per_hour)
    }

    /// Six pools and four devices fail at `start`, and withdrawals then come at `per_hour` on Basalt's clock.
    ///
    /// Nobody comes back: the last withdrawal and the last sweep must do without them too.
    fn peak(&mut self, start: f64, fates: Fates, per_hour: f64) -> Range<f64> {
        let pools = FAILING_POOLS.into_iter().filter(|&pool| pool < self.producers.len());
        let failing = pools.map(Who::Producer).chain(FAILING_DEVICES.map(Who::Device));
        let mut lost = 0.0;
        for fault in failing.zip(fates.into_iter().cycle()).map(|(who, fate)| fate(who)) {
            if let Action::Kill { who: Who::Producer(pool) } | Action::Pause { who: Who::Producer(pool) } =
                fault
            {
                lost += self.producers.get(pool).unwrap_or(&0.0);
            }
            self.traffic.event(start, fault);
        }
        // Events follow Larkspur's height, which grows more slowly without the pools that are down. The events must come closer
        // together by as much, or Basalt would see a peak of only 1,500 an hour in place of 2,500.
        let pace = 1.0 - lost / self.producers.iter().sum::<f64>();
        let peak = start..start + self.scale.hours * HOUR * pace;
        self.traffic.withdrawals(peak.clone(), per_hour * self.scale.load / pace);
        self.traffic.deposits(peak.clone(), DEPOSITS_PER_HOUR * self.scale.load / pace);
        peak
    }
}

/// The times in `span` that are a whole number of `step`s after its start.
fn every(step: f64, span: &Range<f64>) -> impl Iterator<Item = f64> {
    (1..).map(move |number| span.start + f64::from(number) * step).take_while(|at| span.contains(at))
}
