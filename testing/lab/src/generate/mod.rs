//! Scenarios drawn from a seed: the runs that the project is measured by.

mod background;
mod random_faults;
mod spam;
mod stress;
mod traffic;

use std::ops::Range;

use vault::Sats;

use crate::scenario::{
    Action, BLOCK_SECONDS, ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, FederationSize, FeeMarket, Scenario,
    Who,
};
pub(crate) use background::Background;
use traffic::{HOUR, Traffic};

/// 15,000 withdrawals a day.
const USUAL_PER_HOUR: f64 = 625.0;
const PEAK_PER_HOUR: f64 = 2_500.0;
/// 6,000 deposits a day.
const DEPOSITS_PER_HOUR: f64 = 250.0;
/// 30,000 coins in 8,000 outputs.
const MEAN_COIN: Sats = Sats(375_000_000);
/// 500 BTC, a hundred times the usual `daily_fee_limit`.
const AMPLE_FEE_LIMIT: Sats = Sats(50_000_000_000);

/// Six pools with about 40% of the committee's weight. They are named by key and not by rank, and go down only
/// just before the election closes, so that they hold that weight in the outgoing set and in the incoming one.
const POOLS_DOWN: [usize; 6] = [1, 3, 5, 7, 8, 10];
/// Four of fifteen, which leaves none to spare. The first two lead the seal and the payouts at the start.
const DEVICES_DOWN: [usize; 4] = [0, 1, 6, 11];
/// The signers go down and the peak begins this many blocks before the boundary.
const LEAD_BLOCKS: u32 = 15;
/// The hard "hour" goes on for 24 Basalt blocks on average, so that it outlasts a slow recycle too.
const HARD_HOURS: f64 = 4.0;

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
    /// The usual load and a burst across every boundary, for this many epochs.
    #[display("{_0} busy epochs")]
    Epochs(u32),
}

/// How large a run is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scale {
    /// The vault's coins.
    pub outputs: usize,
    /// Producer keys.
    pub keys: usize,
    /// Accounts that may withdraw or deposit.
    pub accounts: u64,
    /// Larkspur blocks in an epoch.
    pub epoch_blocks: u32,
    /// Epochs in a long run, or one with outages.
    pub epochs: u32,
    /// Multiplies every rate of withdrawals and deposits.
    pub load: f64,
    /// Whether the pools are all of one size, and not like Bitcoin's.
    pub flat: bool,
}

impl Default for Scale {
    /// The full-size network, but for an epoch of four hours: the rest of a day would only be waited out.
    fn default() -> Self {
        Self {
            outputs: 8_000,
            keys: 2_000,
            accounts: 50_000,
            epoch_blocks: 480,
            epochs: 12,
            load: 1.0,
            flat: false,
        }
    }
}

impl Preset {
    /// The size that it is meant for.
    pub fn scale(self) -> Scale {
        match self {
            Self::Backlog => Scale { outputs: 24_000, ..Scale::default() },
            Self::WholeRecycle => Scale { epoch_blocks: 120, ..Scale::default() },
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
        Preset::Quiet => usual(&mut traffic, scale, 0.0..(2.0 * HOUR).min(epoch_seconds(scale) * 0.6)),
    };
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

/// Coins that cover a scenario's withdrawals twice over.
fn vault_for(scenario: &Scenario, outputs: usize, traffic: &mut Traffic) -> Vec<Sats> {
    let withdrawn: Sats = scenario.funding().accounts.values().sum();
    let needed = (withdrawn + scenario.reserve.unwrap_or_default()).saturating_mul(2);
    traffic.coins(outputs, MEAN_COIN.saturating_mul(outputs as u64).max(needed))
}

fn epoch_seconds(scale: Scale) -> f64 {
    f64::from(scale.epoch_blocks) * BLOCK_SECONDS as f64
}

fn usual(traffic: &mut Traffic, scale: Scale, span: Range<f64>) -> Range<f64> {
    traffic.withdrawals(span.clone(), USUAL_PER_HOUR * scale.load);
    traffic.deposits(span.clone(), DEPOSITS_PER_HOUR * scale.load);
    span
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

fn before_boundary(scale: Scale, blocks: u32) -> f64 {
    f64::from(scale.epoch_blocks.saturating_sub(blocks)) * BLOCK_SECONDS as f64
}

/// Six pools and four devices go down at `start`, and withdrawals then come at `per_hour` for `hours` on Basalt's clock.
fn with_signers_down(
    traffic: &mut Traffic,
    scale: Scale,
    producers: &[f64],
    start: f64,
    hours: f64,
    per_hour: f64,
) -> Range<f64> {
    let pools = POOLS_DOWN.into_iter().filter(|&pool| pool < producers.len());
    // Events follow Larkspur's height, which grows more slowly without those pools. The events must come closer
    // together by as much, or Basalt would see a peak of only 1,500 an hour.
    let lost: f64 = pools.clone().filter_map(|pool| producers.get(pool)).sum();
    let pace = 1.0 - lost / producers.iter().sum::<f64>();
    let peak = start..start + hours * HOUR * pace;

    let down = pools.map(Who::Producer).chain(DEVICES_DOWN.map(Who::Device));
    for (who, hung) in down.zip([false, true].into_iter().cycle()) {
        traffic.event(peak.start, if hung { Action::Pause { who } } else { Action::Kill { who } });
    }
    traffic.withdrawals(peak.clone(), per_hour * scale.load / pace);
    traffic.deposits(peak.clone(), DEPOSITS_PER_HOUR * scale.load / pace);
    // Nobody comes back: the last withdrawal and the last sweep must do without them too.
    peak
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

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
