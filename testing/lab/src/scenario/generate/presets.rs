//! The named kinds of run, and how each is drawn.

use std::num::NonZeroUsize;
use std::ops::Range;

use primitives::Sats;

use super::hard::Hard;
use super::load::{
    DEPOSITS_PER_HOUR, MEAN_COIN, PEAK_PER_HOUR, USUAL_PER_HOUR, epoch_seconds, usual, vault_for,
};
use super::traffic::{HOUR, Traffic};
use super::{Scale, random_faults, spam, stress, traffic};
use crate::scenario::{
    ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, DEFAULT_EPOCH_BLOCKS, FederationSize, FeeMarket, Machines,
    Regions, Scenario,
};

/// 500 BTC, fifty times the usual `daily_fee_limit`.
const AMPLE_FEE_LIMIT: Sats = Sats(50_000_000_000);
const FIVE_REGIONS: Regions = Regions { count: NonZeroUsize::new(5).unwrap(), round_trip_ms: 300 };

/// The kinds of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Preset {
    /// A healthy network, with a burst across each of two boundaries.
    #[display("two-recycles")]
    TwoRecycles,
    /// Peak load through a recycle, with six members and four devices dead or hung.
    #[display("hard-hour")]
    HardHour,
    /// The hard hour, but that those signers are hostile.
    #[display("hostile-hour")]
    HostileHour,
    /// The hard hour with four times the load and three times the coins, and with whales, reorgs and a rising market.
    #[display("hard-hours")]
    HardHours,
    /// Ten times the peak for one hour, with pins. Half of the hard hour's signers are hostile, and the others dead.
    #[display("worst-hour")]
    WorstHour,
    /// The hard hour with three times the coins.
    #[display("large-recycle")]
    LargeRecycle,
    /// The hard hour with ten times the coins.
    #[display("worst-recycle")]
    WorstRecycle,
    /// [`WholeRecycle`](Self::WholeRecycle) in five regions that are 300 ms apart.
    #[display("five-regions")]
    FiveRegions,
    /// A day of 100,000 withdrawals and 20,000 deposits among a million accounts.
    #[display("busiest-day")]
    BusiestDay,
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
    /// Whether it is about moving all the UTXOs that the vault began with.
    fn measures_a_recycle(self) -> bool {
        use Preset::*;
        matches!(self, Recycle | WholeRecycle | FiveRegions | LargeRecycle | WorstRecycle)
    }

    /// The size that it is meant for.
    pub fn scale(self) -> Scale {
        match self {
            Self::Backlog => Scale { outputs: 24_000, hours: 2.0, ..Scale::default() },
            Self::HardHours | Self::LargeRecycle => Scale { outputs: 24_000, ..Scale::default() },
            Self::WorstHour => Scale { hours: 1.0, ..Scale::default() },
            Self::WorstRecycle => Scale { outputs: 80_000, hours: 6.0, ..Scale::default() },
            Self::BusiestDay => {
                Scale { accounts: 1_000_000, epoch_blocks: DEFAULT_EPOCH_BLOCKS, ..Scale::default() }
            }
            Self::WholeRecycle | Self::FiveRegions => Scale { epoch_blocks: 120, ..Scale::default() },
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
    let measured = draw(preset, &mut traffic, scale, &producers, seed);
    // The others measure payouts and sweeps, and keep the load at which their figures were taken.
    if matches!(
        preset,
        Preset::TwoRecycles | Preset::Quiet | Preset::RandomFaults | Preset::LongRun | Preset::BusiestDay
    ) {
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
        ends_with_recycle: matches!(preset, Preset::WholeRecycle | Preset::FiveRegions),
        consolidation: !preset.measures_a_recycle(),
        operators: true,
        references: false,
        from_release: false,
        aged_days: 0,
        has_spare_rig: true,
        fee_market: FeeMarket {
            daily_fee_limit: (preset == Preset::Backlog).then_some(AMPLE_FEE_LIMIT),
            ..FeeMarket::default()
        },
        machines: Machines {
            regions: (preset == Preset::FiveRegions).then_some(FIVE_REGIONS),
            ..Machines::default()
        },
        events: traffic.take_events(),
    };
    scenario.vault_outputs = match preset {
        Preset::Whale => vec![MEAN_COIN; scale.outputs],
        _ => vault_for(&scenario, scale.outputs, &mut traffic),
    };
    // These draw their faults for whole processes.
    if !matches!(preset, Preset::RandomFaults | Preset::Outages | Preset::Deposits) {
        scenario.part_pools_by_fate(scale.nodes);
    }
    Generated { scenario, measured: ChainTime(measured.start)..ChainTime(measured.end) }
}

/// Draws the events, and returns the span that is measured.
fn draw(preset: Preset, traffic: &mut Traffic, scale: Scale, producers: &[f64], seed: u64) -> Range<f64> {
    let hard = Hard { traffic, scale, producers };
    match preset {
        Preset::HardHour | Preset::LargeRecycle | Preset::WorstRecycle => hard.hour(),
        Preset::HostileHour => hard.hostile_hour(),
        Preset::HardHours => hard.hours(),
        Preset::WorstHour => hard.worst_hour(),
        Preset::Backlog => hard.backlog(),
        Preset::WholeRecycle | Preset::FiveRegions => hard.whole_recycle(),
        Preset::TwoRecycles => busy_epochs(traffic, scale, 2),
        Preset::Epochs(count) => busy_epochs(traffic, scale, count),
        Preset::RandomFaults => random_faults(traffic, scale, seed),
        Preset::Failover => stress::failover(traffic, scale),
        Preset::Flood => stress::flood(traffic, scale),
        Preset::Whale => stress::whale(traffic, scale),
        Preset::BusiestDay => stress::busiest_day(traffic, scale),
        Preset::Spam => spam::spam(traffic, scale),
        Preset::NewAccounts => spam::new_accounts(traffic, scale),
        Preset::Capacity => stress::capacity(traffic, scale),
        Preset::Recycle => stress::recycle(traffic, scale, producers),
        Preset::LongRun => stress::long_run(traffic, scale),
        Preset::Outages => stress::outages(traffic, scale, seed),
        Preset::Deposits => stress::deposits(traffic, scale, seed),
        Preset::Quiet => usual(traffic, scale, 0.0..(2.0 * HOUR).min(epoch_seconds(scale) * 0.6)),
    }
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
    for (at, action) in
        random_faults::draw(span.end, FederationSize::default().n, scale.keys.min(scale.nodes), seed)
    {
        traffic.event(at, action);
    }
    traffic.withdrawals(span.clone(), PEAK_PER_HOUR * scale.load);
    traffic.deposits(span.clone(), DEPOSITS_PER_HOUR * scale.load);
    span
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
            Preset::HostileHour,
            Preset::HardHours,
            Preset::WorstHour,
            Preset::FiveRegions,
            Preset::BusiestDay,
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
    fn an_outage_takes_the_same_pools_however_few_processes_hold_them() {
        // The shares of the pools in the processes that are down, and in those that are hostile.
        let struck = |preset, nodes| {
            let scenario =
                generate(preset, Scale { nodes, keys: 20, load: 0.01, ..Scale::default() }, 1).scenario;
            scenario.validate().unwrap();
            [false, true].map(|is_hostile| {
                let faults = scenario.events.iter().map(|event| &event.action);
                let faults =
                    faults.filter(|action| matches!(action, Action::Compromise { .. }) == is_hostile);
                let named = Vec::from_iter(faults.flat_map(Action::targets));
                let is_hit = |key| {
                    named.iter().any(|who| matches!(who, Who::Producer(it) if it % nodes == key % nodes))
                };
                let hit =
                    scenario.producers.iter().enumerate().filter(|&(key, &share)| share > 0.0 && is_hit(key));
                let mut shares = Vec::from_iter(hit.map(|(_, &share)| share));
                shares.sort_by(f64::total_cmp);
                shares
            })
        };
        for preset in [Preset::HardHour, Preset::HostileHour, Preset::WorstHour, Preset::WholeRecycle] {
            (3..20).for_each(|nodes| {
                assert_eq!(struck(preset, nodes), struck(preset, 64), "{preset} on {nodes}")
            });
        }
    }

    #[test]
    fn failover_measures_nothing_from_the_start_of_the_network_and_all_that_its_first_kill_delays() {
        let Generated { scenario, measured } = generate(Preset::Failover, Scale::default(), 1);
        let kill = scenario.events.iter().find(|event| matches!(event.action, Action::Kill { .. })).unwrap();
        let first_measured = measured.start.split().0;
        assert!(first_measured >= 30 && first_measured + chain::SAVED_DEPTH < kill.at.split().0);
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
