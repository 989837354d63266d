//! `larkspur generate`: writes a scenario file with uneven traffic.

use std::fs::File;
use std::io::BufWriter;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::value_parser;
use lab::Scenario;
use lab::scenario::generate::{Generated, Preset, Scale, generate};
use lab::scenario::{ChainTime, FeeMarket, Machines, Regions};
use primitives::Sats;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The kind of run.
    preset: Kind,
    #[command(flatten)]
    size: Size,
    /// How many producer processes will play it. With under 20, the pools are numbered so that an outage takes only those that it names.
    #[arg(long, value_name = "N", default_value_t = Scale::default().nodes as u16, value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    /// The same seed gives the same file.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Where to write it, in place of the standard output.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

/// How large to make it, and how hard.
#[derive(clap::Args)]
pub(super) struct Size {
    /// The vault's coins at the start [default: 8000, unless the preset names a number].
    #[arg(long, value_parser = value_parser!(u32).range(1..=2_000_000))]
    outputs: Option<u32>,
    /// Producer keys.
    #[arg(long, default_value_t = Scale::default().keys as u32, value_parser = value_parser!(u32).range(1..=100_000))]
    keys: u32,
    /// Accounts that may withdraw or deposit.
    #[arg(long, default_value_t = Scale::default().accounts)]
    accounts: u64,
    /// Larkspur blocks in an epoch. A real network has 2,880 [default: 480, 120 in `whole-recycle` and `five-regions`, and 2880 in a whole day].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    epoch_blocks: Option<u32>,
    /// Epochs in `long-run` and `outages`.
    #[arg(long, default_value_t = Scale::default().epochs, value_parser = value_parser!(u32).range(1..=1_000))]
    epochs: u32,
    /// How long the peak lasts in the presets whose signers fail for good [default: 4, or 1 in `worst-hour`, 2 in `backlog` and 6 in `worst-recycle`].
    #[arg(long, value_parser = factor)]
    hours: Option<f64>,
    /// Multiplies every rate of withdrawals and deposits.
    #[arg(long, default_value_t = Scale::default().load, value_parser = factor)]
    load: f64,
    /// Gives the 20 pools equal hashrates, in place of shares like those of Bitcoin's.
    // It gives the harder case for the vault's keys: with equal weights and 3% of the seats down, an input took 88.6 vB against
    // 75.5. It is off because real pools are unequal. Turn it on to test that case. See journal/aggregate-keys.md.
    #[arg(long)]
    flat: bool,
    /// Each node's fee estimates are off by a factor of its own, within 1 ± this.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    estimate_spread: f64,
    /// Each node sees others' transactions in Basalt's mempool up to this many seconds of chain time late.
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    mempool_lag: f64,
    /// The share of payments that their recipients spend as soon as they see them in the mempool.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    eager_recipients: f64,
    /// The most that fees may take from the reserve at once, and again for each 144 Basalt blocks, in place of 10 BTC.
    #[arg(long, value_name = "SATS")]
    daily_fee_limit: Option<u64>,
    /// Each sync of a node's disk takes this many real milliseconds longer.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    disk_sync_ms: u32,
    /// Each nonce and each signature by a device's key takes this many milliseconds of chain time.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    device_operation_ms: u32,
    /// Each node has its keys in a signer process of its own.
    // That is how operators run signers, so turn it on to test the split. It is off because it doubles a run's processes
    // (journal/relay.md).
    #[arg(long)]
    separate_signers: bool,
    /// Those nodes answer clients too, each from a second replica. Otherwise they only relay, and three followers answer.
    // It tests a signer's node that has a section `api`. It is off because it adds a third to a run's CPU time. See
    // journal/relay.md.
    #[arg(long, requires = "separate_signers")]
    signers_answer_clients: bool,
    /// Every producer is behind a SOCKS5 proxy that adds this many real milliseconds each way.
    #[arg(long, value_name = "MS")]
    proxy_delay_ms: Option<u32>,
    /// Deals the nodes over this many regions.
    #[arg(long, value_name = "COUNT", requires = "round_trip_ms")]
    regions: Option<NonZeroUsize>,
    /// How far apart those regions are, in real milliseconds.
    #[arg(long, value_name = "MS", requires = "regions")]
    round_trip_ms: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum Kind {
    /// A healthy network, with a burst of 2,500 withdrawals an hour across each of two recycles.
    TwoRecycles,
    /// 2,500 an hour through a recycle, with six members and four devices dead or hung.
    HardHour,
    /// The hard hour, but that those six members and four devices are hostile. It is meant for `--speed 20`.
    HostileHour,
    /// 10,000 an hour through a recycle of 24,000 coins, with the hard hour's outages, whales, reorgs and a rising market. It is meant for `--speed 60`.
    HardHours,
    /// 25,000 in one hour, with two devices and three members hostile, as many dead, and pins.
    WorstHour,
    /// The hard hour with 24,000 coins.
    LargeRecycle,
    /// The hard hour with 80,000 coins.
    WorstRecycle,
    /// `whole-recycle` in five regions that are 300 ms apart. It is meant for `--speed 1`.
    FiveRegions,
    /// A day of 100,000 withdrawals and 20,000 deposits among a million accounts.
    BusiestDay,
    /// A healthy network at the usual load, with no recycle.
    Quiet,
    /// 2,500 an hour for two epochs, under overlapping faults of every kind.
    RandomFaults,
    /// 2,500 an hour, while the leading device is killed six times and hangs six times.
    Failover,
    /// 25,000 in one hour across a recycle, and the usual load until the sweeps have had their time.
    Flood,
    /// 25,000 an hour for two hours through a recycle of 24,000 coins, with the hard hour's outages and an ample fee limit.
    Backlog,
    /// One withdrawal of 80% of a vault of equal coins, with everyone up.
    Whale,
    /// The hard hour from just before the boundary to the last sweep. It is meant for `--speed 1`.
    WholeRecycle,
    /// An hour at 2,500, half of them from one account, under more paid transfers and advertisements than blocks hold.
    Spam,
    /// Transfers that open a million accounts, times the load, beside the usual withdrawals.
    NewAccounts,
    /// An hour at 2,500 times the load, with Basalt's limits LIFTED to ten times Bitcoin's.
    Capacity,
    /// An idle network and then one recycle, to tell what the recycle costs.
    Recycle,
    /// 2,500 an hour for many epochs, with a restart and an empty disk in each.
    LongRun,
    /// The usual load for many epochs, with each device and each pool down 3% of the time.
    Outages,
    /// A day of 6,000 deposits by address and its recycle, with each device and each pool down 3% of the time.
    Deposits,
}

impl Size {
    pub(super) fn generate(&self, kind: Kind, nodes: u16, seed: u64) -> anyhow::Result<Generated> {
        let preset = match kind {
            Kind::TwoRecycles => Preset::TwoRecycles,
            Kind::HardHour => Preset::HardHour,
            Kind::HostileHour => Preset::HostileHour,
            Kind::HardHours => Preset::HardHours,
            Kind::WorstHour => Preset::WorstHour,
            Kind::LargeRecycle => Preset::LargeRecycle,
            Kind::WorstRecycle => Preset::WorstRecycle,
            Kind::FiveRegions => Preset::FiveRegions,
            Kind::BusiestDay => Preset::BusiestDay,
            Kind::Quiet => Preset::Quiet,
            Kind::RandomFaults => Preset::RandomFaults,
            Kind::Failover => Preset::Failover,
            Kind::Flood => Preset::Flood,
            Kind::Backlog => Preset::Backlog,
            Kind::Whale => Preset::Whale,
            Kind::WholeRecycle => Preset::WholeRecycle,
            Kind::Spam => Preset::Spam,
            Kind::NewAccounts => Preset::NewAccounts,
            Kind::Capacity => Preset::Capacity,
            Kind::Recycle => Preset::Recycle,
            Kind::LongRun => Preset::LongRun,
            Kind::Outages => Preset::Outages,
            Kind::Deposits => Preset::Deposits,
        };
        let &Self { outputs, keys, accounts, epoch_blocks, epochs, load, flat, .. } = self;
        let scale = Scale {
            outputs: outputs.map_or(preset.scale().outputs, |outputs| outputs as usize),
            keys: keys as usize,
            nodes: nodes.into(),
            hours: self.hours.unwrap_or(preset.scale().hours),
            accounts,
            epoch_blocks: epoch_blocks.unwrap_or(preset.scale().epoch_blocks),
            epochs,
            load,
            flat,
        };
        let mut generated = generate(preset, scale, seed);
        generated.scenario.fee_market = FeeMarket {
            estimate_spread: self.estimate_spread,
            mempool_lag: ChainTime(self.mempool_lag),
            eager_recipients: self.eager_recipients,
            daily_fee_limit: self.daily_fee_limit.map(Sats).or(generated.scenario.fee_market.daily_fee_limit),
        };
        let regions = self
            .regions
            .zip(self.round_trip_ms)
            .map(|(count, round_trip_ms)| Regions { count, round_trip_ms });
        generated.scenario.machines = Machines {
            disk_sync_ms: self.disk_sync_ms,
            device_operation_ms: self.device_operation_ms,
            separate_signers: self.separate_signers,
            signers_answer_clients: self.signers_answer_clients,
            prune_depth: None,
            proxy_delay_ms: self.proxy_delay_ms,
            regions: regions.or(generated.scenario.machines.regions),
        };
        generated.scenario.validate().context("these settings make no scenario")?;
        Ok(generated)
    }
}

pub(crate) fn run(Args { preset, size, nodes, seed, out }: Args) -> anyhow::Result<ExitCode> {
    let scenario = size.generate(preset, nodes, seed)?.scenario;
    match out {
        Some(path) => save(&scenario, &path)?,
        None => scenario.write(BufWriter::new(std::io::stdout().lock()))?,
    }
    Ok(ExitCode::SUCCESS)
}

fn save(scenario: &Scenario, path: &Path) -> anyhow::Result<()> {
    let written = File::create(path).and_then(|file| scenario.write(BufWriter::new(file)));
    written.with_context(|| format!("writing {}", path.display()))
}

fn factor(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|factor| (0.001..=1_000.0).contains(factor))
        .ok_or("expected a number from 0.001 to 1,000")
}
