//! `larkspur scenario`: plays a file on real processes. `docs/scenarios.md` is the contract.

use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lab::Scenario;
use lab::cluster::{Derivation, Layout, NodeBinary};
use lab::report::Report;
use lab::run::{Options, Phase, Progress};
use lab::scenario::{BadScenario, ChainTime, Parsed};
use tokio::sync::watch;

const BAD_INPUT: u8 = 2;
/// Where there is no terminal for a bar, a line is printed this often.
const LOG_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The scenario, in JSON (see docs/scenarios.md).
    file: PathBuf,
    /// Where to write the two chains, the history and the report.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    setup: Setup,
}

/// How to run any scenario.
#[derive(clap::Args)]
pub(super) struct Setup {
    /// How many producer processes share the producer keys.
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=9_000))]
    pub(super) nodes: u16,
    /// How many times faster than the wall clock chain time runs. It is rounded to a whole number.
    #[arg(long, value_name = "X", default_value = "100", value_parser = speed)]
    speed: u32,
    /// Seeds the keys, the first committee, Basalt's miner and the clients.
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub(super) seed: u64,
    #[command(flatten)]
    program: Nodes,
    /// The last release's `larkspur`, on which the nodes start if the scenario has `from_release`.
    #[arg(long, value_name = "FILE", value_parser = program)]
    release_binary: Option<PathBuf>,
    /// Let one node of each machine derive each address for all, unless they are `larkspurd`. It saves CPU time, so figures no longer compare with other runs'.
    // It saves each node a derivation of 0.59 to 0.97 s for each address; the gain over a whole run was not measured. It is off
    // because real nodes each derive their own. Turn it on for hundreds of nodes on one machine. See
    // journal/deriving-addresses.md and, for the times, journal/aggregate-keys.md.
    #[arg(long)]
    share_derivations: bool,
    /// Make each address but the first take this much longer to derive, in real time.
    // It shows whether payouts go on while signers derive: with 60 s, all 10,033 withdrawals of a peak were paid in the first
    // block. It is off because it only slows the nodes. Set it to test a change to seating. See journal/deriving-addresses.md.
    #[arg(long, value_name = "SECONDS", conflicts_with = "larkspurd")]
    derive_seconds: Option<u64>,
}

/// Which program runs the nodes.
#[derive(clap::Args)]
pub(super) struct Nodes {
    /// Run the nodes from another `larkspur`, such as an older one. Basalt, the clients and the checks stay this one's.
    #[arg(long, value_name = "FILE", value_parser = program)]
    node_binary: Option<PathBuf>,
    /// Run the nodes from this `larkspurd`. It has no fault controls, so events that need them are refused.
    #[arg(long, value_name = "FILE", value_parser = program, conflicts_with = "node_binary")]
    larkspurd: Option<PathBuf>,
}

impl Nodes {
    pub(super) fn find(&self) -> Option<NodeBinary> {
        self.node_binary.clone().map(NodeBinary::Larkspur).or(self.larkspurd.clone().map(NodeBinary::Daemon))
    }
}

pub(crate) fn run(Args { file, out, setup }: Args) -> anyhow::Result<ExitCode> {
    let scenario = match read(&file) {
        Ok(scenario) => scenario,
        Err(error) => return Ok(bad_input(&file, error)),
    };
    if let Err(error) = setup.can_play(&scenario) {
        return Ok(bad_input(&file, error));
    }
    if let Err(error) = std::fs::create_dir_all(&out) {
        return Ok(bad_input(&out, error));
    }
    Ok(exit_code(&play(scenario, &out, &setup, None, None)?))
}

impl Setup {
    /// Refuses a scenario that these nodes cannot play.
    pub(super) fn can_play(&self, scenario: &Scenario) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.release_binary.is_some() || !scenario.from_release,
            "from_release: name the release's `larkspur` with --release-binary"
        );
        anyhow::ensure!(
            self.program.larkspurd.is_none() || scenario.basalt_limits == 1,
            "basalt_limits: larkspurd accepts only Bitcoin's limits"
        );
        if let Some(field) =
            scenario.machines.needs_fault_controls().filter(|_| self.program.larkspurd.is_some())
        {
            anyhow::bail!("{field}: it needs fault controls, and larkspurd has none");
        }
        match scenario.events.iter().position(|event| event.action.needs_fault_controls()) {
            Some(index) if self.program.larkspurd.is_some() => {
                anyhow::bail!("events[{index}]: it needs fault controls, and larkspurd has none")
            }
            _ => Ok(()),
        }
    }

    pub(super) fn options(&self, out: &Path, measured: Option<Range<ChainTime>>) -> anyhow::Result<Options> {
        let binary = std::env::current_exe().context("finding this program")?;
        let &Self { nodes, speed, seed, .. } = self;
        Ok(Options {
            binary,
            node_binary: self.program.find(),
            release_binary: self.release_binary.clone(),
            out: out.into(),
            nodes: nodes.into(),
            speed,
            seed,
            api_address: None,
            derivation: Derivation { shared: self.share_derivations, extra_seconds: self.derive_seconds },
            measured,
        })
    }
}

pub(super) fn read(file: &Path) -> Result<Scenario, BadScenario> {
    let Parsed { scenario, ignored } = Scenario::read(file)?;
    for field in ignored {
        eprintln!("warning: {}: {field} is not a field of a scenario, and is ignored", file.display());
    }
    Ok(scenario)
}

/// Runs a scenario under a progress bar, and prints the verdicts.
#[tokio::main]
pub(super) async fn play(
    scenario: Scenario,
    out: &Path,
    setup: &Setup,
    measured: Option<Range<ChainTime>>,
    layout: Option<&Layout>,
) -> anyhow::Result<Report> {
    let options = setup.options(out, measured)?;
    if let pools @ [_, ..] = scenario.pools_hit_unnamed(options.nodes).as_slice() {
        let nodes = options.nodes;
        eprintln!(
            "warning: {nodes} processes share the keys, so the faults also hit the producers {pools:?}"
        );
    }
    let (progress, watched) = watch::channel(Progress::default());
    let bar = tokio::spawn(show_progress(watched, scenario.events.len()));
    let report =
        lab::run::run(Arc::new(scenario), &options, layout, progress, crate::interrupt::listen()?).await?;
    bar.await??;

    for promise in &report.promises {
        println!("{:<10} {:<22} {}", promise.verdict.to_string(), promise.name, promise.evidence);
        promise.breaches.iter().for_each(|breach| println!("{:<10} {breach}", ""));
    }
    for warning in report.warnings.iter().take(20) {
        println!("{:<10} {warning}", "warning");
    }
    println!("{} See {}", report.headline(), out.join("report.html").display());
    Ok(report)
}

pub(super) fn exit_code(report: &Report) -> ExitCode {
    if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

pub(super) fn bad_input(path: &Path, error: impl std::fmt::Display) -> ExitCode {
    eprintln!("error: {}: {error}", path.display());
    ExitCode::from(BAD_INPUT)
}

fn program(text: &str) -> anyhow::Result<PathBuf> {
    let path = Path::new(text).canonicalize()?;
    let file = path.metadata()?;
    anyhow::ensure!(file.is_file() && file.permissions().mode() & 0o111 != 0, "it is not a program");
    Ok(path)
}

fn speed(text: &str) -> Result<u32, &'static str> {
    let speed = text.parse::<f64>().ok().filter(|speed| (1.0..=10_000.0).contains(speed));
    speed.map(|speed| speed.round() as u32).ok_or("expected a number from 1 to 10,000")
}

async fn show_progress(mut progress: watch::Receiver<Progress>, events: usize) -> anyhow::Result<()> {
    let style =
        ProgressStyle::with_template("{elapsed_precise} {bar:24.magenta} {pos}/{len} events  {wide_msg}")?;
    let bar = ProgressBar::new(events as u64).with_style(style).with_message(describe(&Progress::default()));
    bar.enable_steady_tick(Duration::from_millis(250));
    let (began, mut logged) = (Instant::now(), Instant::now());
    while progress.changed().await.is_ok() {
        let now = progress.borrow_and_update().clone();
        bar.set_position(now.events_fired as u64);
        bar.set_message(describe(&now));
        if bar.is_hidden() && logged.elapsed() >= LOG_EVERY {
            logged = Instant::now();
            eprintln!(
                "{:>5} s  {}/{events} events  {}",
                began.elapsed().as_secs(),
                now.events_fired,
                describe(&now)
            );
        }
    }
    bar.finish_and_clear();
    Ok(())
}

fn describe(Progress { phase, status, .. }: &Progress) -> String {
    let chains = status.as_ref().map_or(String::new(), |status| {
        let (height, sealed, counts) = (status.tip.height.0, status.sealed.height.0, status.withdrawals);
        let basalt = status.basalt_height.unwrap_or_default().0;
        let queue = format!("{} saved, {} paid", counts.saved, counts.paid);
        format!("height {height} ({sealed} sealed), Basalt {basalt}, {}, {queue}", status.office)
    });
    match phase {
        Phase::Starting => "starting the processes".into(),
        Phase::Playing => chains,
        Phase::Draining(reason) => format!("{chains}; {reason}"),
        Phase::Checking => "checking the promises".into(),
    }
}
