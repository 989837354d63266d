//! The named kinds of run, and how each is drawn.

use std::ops::Range;

use primitives::Sats;

use super::load::{
    DEPOSITS_PER_HOUR, HARD_HOURS, LEAD_BLOCKS, MEAN_COIN, PEAK_PER_HOUR, USUAL_PER_HOUR, before_boundary,
    epoch_seconds, usual, vault_for, with_signers_down,
};
use super::traffic::{HOUR, Traffic};
use super::{Scale, random_faults, spam, stress, traffic};
use crate::scenario::{
    ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, DEFAULT_EPOCH_BLOCKS, FederationSize, FeeMarket, Scenario,
};

/// 500 BTC, a hundred times the usual `daily_fee_limit`.
const AMPLE_FEE_LIMIT: Sats = Sats(50_000_000_000);

/// The kinds of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Preset {
    /// A healthy network, with a burst across each of two boundaries.
    #[display("two-recycles")]
    TwoRecycles,
    /// Peak load through a recycle, with six members and four devices dead or hung.
    #[display("hard-hour")]
    HardHour,
    /// A healthy network at the usual load, with no recycle.
    #[display("quiet")]
    Quiet,
    /// Peak load for two epochs, under faults of every kind that overlap.
    #[display("random-faults")]
    RandomFaults,
    /// Peak load, while the leading device is killed or hangs again and again.
    #[display("failover")]
    Failover,
    /// Ten times the peak for one hour, across a boundary.
    #[display("flood")]
    Flood,
    /// Ten times the peak for two hours, through a recycle of three times the coins, with the hard hour's outages.
    #[display("backlog")]
    Backlog,
    /// One withdrawal of four fifths of a vault of equal coins.
    #[display("whale")]
    Whale,
    /// The hard hour from just before the boundary to the last sweep, which is short enough to play at real speed.
    #[display("whole-recycle")]
    WholeRecycle,
    /// An hour of the peak, under more transfers and advertisements than blocks hold.
    #[display("spam")]
    Spam,
    /// Transfers that open a million accounts.
    #[display("new-accounts")]
    NewAccounts,
    /// An hour of the peak, with Basalt's limits ten times Bitcoin's.
    #[display("capacity, with Basalt's limits lifted")]
    Capacity,
    /// An idle network, and then one recycle.
    #[display("recycle")]
    Recycle,
    /// Peak load for many epochs, with a restart and an empty disk in each.
    #[display("long-run")]
    LongRun,
    /// The usual load for many epochs, with each device and each pool down 3% of the time.
    #[display("outages")]
    Outages,
    /// A day of deposits by address and its recycle, with each device and each pool down 3% of the time.
    #[display("deposits")]
    Deposits,
    /// The usual load and a burst across every boundary, for this many epochs.
    #[display("{_0} busy epochs")]
    Epochs(u32),
}

impl Preset {
    /// The size that it is meant for.
    pub fn scale(self) -> Scale {
        match self {
            Self::Backlog => Scale { outputs: 24_000, ..Scale::default() },
            Self::WholeRecycle => Scale { epoch_blocks: 120, ..Scale::default() },
            Self::Deposits => Scale { outputs: 1, epoch_blocks: DEFAULT_EPOCH_BLOCKS, ..Scale::default() },
            _ => Scale::default(),
        }
    }
}

/// A scenario, and the part of it that the preset is about.
#[derive(Clone, Debug)]
pub struct Generated {
    /// What to play.
    pub scenario: Scenario,
    /// A benchmark's figures are those of the withdrawals in this span.
    pub measured: Range<ChainTime>,
}

/// Draws a scenario. The same arguments give the same file.
pub fn generate(preset: Preset, scale: Scale, seed: u64) -> Generated {
    let producers = traffic::producers(scale.keys, scale.flat);
    let mut traffic = Traffic::new(seed, scale.accounts);
    let measured = match preset {
        Preset::TwoRecycles => busy_epochs(&mut traffic, scale, 2),
        Preset::Epochs(count) => busy_epochs(&mut traffic, scale, count),
        Preset::HardHour => hard_hour(&mut traffic, scale, &producers),
        Preset::RandomFaults => random_faults(&mut traffic, scale, seed),
        Preset::Failover => stress::failover(&mut traffic, scale),
        Preset::Flood => stress::flood(&mut traffic, scale),
        Preset::Backlog => stress::backlog(&mut traffic, scale, &producers),
        Preset::Whale => stress::whale(&mut traffic, scale),
        Preset::WholeRecycle => stress::whole_recycle(&mut traffic, scale, &producers),
        Preset::Spam => spam::spam(&mut traffic, scale),
        Preset::NewAccounts => spam::new_accounts(&mut traffic, scale),
        Preset::Capacity => stress::capacity(&mut traffic, scale),
        Preset::Recycle => stress::recycle(&mut traffic, scale, &producers),
        Preset::LongRun => stress::long_run(&mut traffic, scale),
        Preset::Outages => stress::outages(&mut traffic, scale, seed),
        Preset::Deposits => stress::deposits(&mut traffic, scale, seed),
        Preset::Quiet => usual(&mut traffic, scale, 0.0..(2.0 * HOUR).min(epoch_seconds(scale) * 0.6)),
    };
    // The others measure payouts and sweeps, and keep the load at which their figures were taken.
    if matches!(preset, Preset::TwoRecycles | Preset::Quiet | Preset::RandomFaults | Preset::LongRun) {
        traffic.mix_in_addresses();
    }
    let mut scenario = Scenario {
        name: format!("{preset}, seed {seed}"),
        vault_outputs: Vec::new(),
        producers,
        federation: FederationSize::default(),
        epoch_blocks: scale.epoch_blocks,
        emergency_delay_blocks: DEFAULT_EMERGENCY_DELAY_BLOCKS,
        reserve: None,
        min_rate_percent: chain::Params::default().min_rate_percent,
        self_vote_seconds: chain::SELF_VOTE_SECONDS,
        basalt_limits: if preset == Preset::Capacity { 10 } else { 1 },
        ends_with_recycle: preset == Preset::WholeRecycle,
        fee_market: FeeMarket {
            daily_fee_limit: (preset == Preset::Backlog).then_some(AMPLE_FEE_LIMIT),
            ..FeeMarket::default()
        },
        events: traffic.take_events(),
    };
    scenario.vault_outputs = match preset {
        Preset::Whale => vec![MEAN_COIN; scale.outputs],
        _ => vault_for(&scenario, scale.outputs, &mut traffic),
    };
    Generated { scenario, measured: ChainTime(measured.start)..ChainTime(measured.end) }
}

fn busy_epochs(traffic: &mut Traffic, scale: Scale, count: u32) -> Range<f64> {
    let epoch = epoch_seconds(scale);
    let burst = HOUR.min(epoch / 2.0);
    for boundary in (1..=count).map(|number| f64::from(number) * epoch) {
        let span = boundary - burst / 3.0..boundary + burst * 2.0 / 3.0;
        traffic.withdrawals(span, (PEAK_PER_HOUR - USUAL_PER_HOUR) * scale.load);
    }
    usual(traffic, scale, 0.0..f64::from(count) * epoch + burst * 2.0 / 3.0)
}

fn random_faults(traffic: &mut Traffic, scale: Scale, seed: u64) -> Range<f64> {
    let span = 0.0..2.0 * epoch_seconds(scale);
    for (at, action) in random_faults::draw(span.end, FederationSize::default().n, scale.keys, seed) {
        traffic.event(at, action);
    }
    traffic.withdrawals(span.clone(), PEAK_PER_HOUR * scale.load);
    traffic.deposits(span.clone(), DEPOSITS_PER_HOUR * scale.load);
    span
}

fn hard_hour(traffic: &mut Traffic, scale: Scale, producers: &[f64]) -> Range<f64> {
    let start = before_boundary(scale, LEAD_BLOCKS);
    usual(traffic, scale, 0.0..start);
    with_signers_down(traffic, scale, producers, start, HARD_HOURS, PEAK_PER_HOUR)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::scenario::{Action, Who};

    #[test]
    fn every_preset_is_a_valid_scenario_at_any_scale() {
        let tiny = Scale { outputs: 1, keys: 1, accounts: 1, epoch_blocks: 5, epochs: 1, ..Scale::default() };
        for preset in [Preset::TwoRecycles, Preset::HardHour, Preset::Quiet, Preset::RandomFaults] {
            for scale in [tiny, Scale::default(), Scale { load: 10.0, ..Scale::default() }] {
                generate(preset, scale, 1).scenario.validate().unwrap();
            }
        }
    }

    #[test]
    fn the_presets_that_press_on_one_thing_are_valid_scenarios() {
        for preset in [
            Preset::Failover,
            Preset::Flood,
            Preset::Backlog,
            Preset::Whale,
            Preset::WholeRecycle,
            Preset::Capacity,
            Preset::Recycle,
            Preset::LongRun,
            Preset::Outages,
            Preset::Deposits,
        ] {
            for epoch_blocks in [5, 120] {
                generate(preset, Scale { epoch_blocks, ..Scale::default() }, 1).scenario.validate().unwrap();
            }
        }
    }

    #[test]
    fn the_floods_of_cheap_requests_are_valid_scenarios() {
        for preset in [Preset::Spam, Preset::NewAccounts] {
            generate(preset, Scale { load: 0.1, ..Scale::default() }, 1).scenario.validate().unwrap();
        }
    }

    #[test]
    fn a_seed_names_a_scenario() {
        let draw = |seed| generate(Preset::Quiet, Scale::default(), seed).scenario;
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1).events, draw(2).events);
    }

    #[test]
    fn traffic_has_a_very_busy_account_and_identical_withdrawals() {
        let scenario = generate(Preset::TwoRecycles, Scale::default(), 1).scenario;
        let mut by_account = BTreeMap::<_, usize>::new();
        let mut identical = BTreeMap::<_, usize>::new();
        for order in scenario.orders() {
            *by_account.entry(order.account).or_default() += 1;
            *identical.entry((order.account, order.recipient, order.sats)).or_default() += 1;
        }
        assert!(by_account.len() > 1_000);
        assert!(by_account.values().max().unwrap() * 4 > scenario.orders().count());
        assert!(identical.values().filter(|&&count| count > 1).count() > 100);
    }

    #[test]
    fn the_hard_hour_takes_down_two_fifths_of_the_weight_before_the_boundary_and_keeps_the_peak() {
        let Generated { scenario, measured } = generate(Preset::HardHour, Scale::default(), 1);
        let down = scenario.events.iter().filter_map(|event| match event.action {
            Action::Kill { who: Who::Producer(key) } | Action::Pause { who: Who::Producer(key) } => {
                Some(scenario.producers[key])
            }
            _ => None,
        });
        let down: f64 = down.sum();
        assert!((0.38..0.42).contains(&(down / scenario.producers[..20].iter().sum::<f64>())));
        assert!((460..480).contains(&measured.start.split().0));

        let peak = scenario.orders().filter(|order| measured.contains(&scenario.events[order.event].at));
        let hours = (measured.end.0 - measured.start.0) / (1.0 - down) / HOUR;
        assert!((2_400.0..2_600.0).contains(&(peak.count() as f64 / hours)));
    }
}
