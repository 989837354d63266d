//! `larkspur spread`: plays a scenario over several machines, which are all given the same arguments.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::ValueEnum;
use lab::Scenario;
use lab::cluster::Layout;
use lab::run::Options;
use lab::scenario::ChainTime;
use primitives::Millis;

use super::bench;
use super::generate::{Kind, Size};
use super::scenario::{self, Setup};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    /// On the first host: run Basalt and the clients, check every promise, and print the figures.
    Drive {
        #[command(flatten)]
        plan: Plan,
        /// Measure the withdrawals from this chain time on, in seconds. A preset has a span of its own.
        #[arg(long, value_name = "SECONDS")]
        from: Option<f64>,
        /// Measure those before this chain time.
        #[arg(long, value_name = "SECONDS")]
        to: Option<f64>,
    },
    /// On every other host: run its nodes and play their faults, until it is stopped. It may be run again.
    Host {
        #[command(flatten)]
        plan: Plan,
        /// Which of the hosts this is.
        #[arg(long, value_name = "HOST")]
        me: String,
        /// Where the nodes keep their keys and stores.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
}

/// All of it but `--out` must be the same on every host.
#[derive(clap::Args)]
struct Plan {
    /// A scenario file, or a preset of `generate`, which its flags then scale.
    #[arg(value_name = "FILE|PRESET")]
    source: PathBuf,
    /// The machines' names or addresses. Their ports are open to all, and every key follows from the seed.
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// When the chains begin. Leave the hosts time to start.
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
    /// The first port. Basalt takes two, and each node takes three of those that follow.
    #[arg(long, default_value_t = 9_000)]
    port: u16,
    /// Where to write this host's logs and results.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    setup: Setup,
    #[command(flatten)]
    size: Size,
}

struct Prepared {
    scenario: Scenario,
    measured: Range<ChainTime>,
    layout: Layout,
}

pub(crate) fn run(Args { part }: Args) -> anyhow::Result<ExitCode> {
    let (plan, me) = match &part {
        Part::Drive { plan, .. } => (plan, plan.hosts.first().map_or("", String::as_str)),
        Part::Host { plan, me, .. } => (plan, me.as_str()),
    };
    let Prepared { scenario, measured, layout } = match plan.prepare(me) {
        Ok(prepared) => prepared,
        Err(error) => return Ok(scenario::bad_input(&plan.source, format!("{error:#}"))),
    };
    match &part {
        Part::Drive { from, to, .. } => {
            let measured = from.map_or(measured.start, ChainTime)..to.map_or(measured.end, ChainTime);
            let report = scenario::play(scenario, &plan.out, &plan.setup, Some(measured), Some(&layout))?;
            bench::print_figures(&report);
            Ok(scenario::exit_code(&report))
        }
        Part::Host { data, .. } => host(&scenario, &plan.setup.options(&plan.out, None)?, &layout, data),
    }
}

impl Plan {
    fn prepare(&self, me: &str) -> anyhow::Result<Prepared> {
        let (scenario, measured) = match Kind::from_str(&self.source.to_string_lossy(), false) {
            Ok(kind) => self
                .size
                .generate(kind, self.setup.nodes, self.setup.seed)
                .map(|made| (made.scenario, made.measured))?,
            Err(_) => (scenario::read(&self.source)?, ChainTime(0.0)..ChainTime(f64::INFINITY)),
        };
        lab::run::playable_apart(&scenario)?;
        self.setup.can_play(&scenario)?;
        let start = Millis(u64::from(self.start_at) * 1_000);
        let layout = Layout::new(&self.hosts, me, self.port, start, self.out.clone())?;
        std::fs::create_dir_all(&self.out)?;
        Ok(Prepared { scenario, measured, layout })
    }
}

#[tokio::main]
async fn host(
    scenario: &Scenario,
    options: &Options,
    layout: &Layout,
    data: &Path,
) -> anyhow::Result<ExitCode> {
    lab::run::host(scenario, options, layout, data, crate::interrupt::listen()?).await?;
    Ok(ExitCode::SUCCESS)
}
