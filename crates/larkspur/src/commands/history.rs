//! `larkspur history`: writes a long history, and measures what it costs real nodes.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::value_parser;
use lab::cluster::Derivation;
use lab::history::{self, Costs, Restart, Size, Trial, Written};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write both chains with the real rules. By default it is a year, with 5.5 million withdrawals and 2 million deposits.
    Write {
        /// A new directory.
        dir: PathBuf,
        /// How many elections close.
        #[arg(long, value_name = "N", default_value_t = 365, value_parser = value_parser!(u32).range(1..=36_500))]
        epochs: u32,
        /// Larkspur blocks in an epoch.
        #[arg(long, value_name = "N", default_value_t = 2_880, value_parser = value_parser!(u32).range(100..=2_880))]
        epoch_blocks: u32,
        /// How many accounts there are.
        #[arg(long, value_name = "N", default_value_t = 50_000, value_parser = value_parser!(u64).range(1..=100_000))]
        accounts: u64,
        /// Give each day 100,000 withdrawals with references and 20,000 deposits by address. A day takes about 75 MB.
        #[arg(long)]
        busy: bool,
        /// Found the network under the last release's rules, so that its nodes can be measured too.
        #[arg(long)]
        released_rules: bool,
        /// Begin with the references and the accounts of this many busy days, written directly. Five years are 1826, and take 8 GB.
        #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=36_500))]
        aged_days: u32,
        /// Prune the node's store as a node would, and report what that costs.
        #[arg(long, conflicts_with = "released_rules")]
        prune: bool,
    },
    /// Start 15 devices and 6 producers on a history, and measure payouts, memory, restarts, a node that starts empty and the audit.
    Measure {
        /// The history. It is not changed, so it can be measured again.
        dir: PathBuf,
        /// For how many Larkspur blocks to send withdrawals.
        #[arg(long, value_name = "N", default_value_t = 300)]
        blocks: u64,
        /// Leave out the empty node and the audit, which take longest.
        // It saves that node's 17 minutes on a year of history. It is off because the report then lacks the time to catch up.
        // Turn it on when you need only the other figures. See journal/history.md.
        #[arg(long)]
        no_sync: bool,
        /// Have the empty node replay every block, and not join by snapshot. It is given the state that an aged history began with.
        #[arg(long, conflicts_with = "no_sync")]
        replay: bool,
        /// Run the nodes with this `larkspur` of the last release, on a history with `--released-rules`.
        #[arg(long, value_name = "FILE")]
        release_binary: Option<PathBuf>,
    },
}

pub(crate) fn run(Args { command }: Args) -> anyhow::Result<ExitCode> {
    match command {
        Command::Write { dir, epochs, epoch_blocks, accounts, busy, released_rules, aged_days, prune } => {
            let began = Instant::now();
            history::write(
                &dir,
                Size { epochs, epoch_blocks, accounts, busy, released_rules, aged_days, prune },
                |it| print_progress(it, began),
            )?;
        }
        Command::Measure { dir, blocks, no_sync, replay, release_binary } => {
            let (binary, derivation) = (std::env::current_exe()?, Derivation::default());
            let measuring = history::measure(
                &dir,
                Trial { binary, release_binary, blocks, sync: !no_sync, replay, derivation },
            );
            print_costs(&tokio::runtime::Runtime::new()?.block_on(measuring)?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_progress(
    Written { blocks, offices, withdrawals, deposits, basalt_blocks, store_bytes, pruning }: Written,
    began: Instant,
) {
    println!(
        "{} s: {blocks} blocks, {offices} new signer sets, {withdrawals} withdrawals paid, {deposits} deposits credited, \
         {basalt_blocks} Basalt blocks, a store of {} MB",
        began.elapsed().as_secs(),
        store_bytes / 1_000_000
    );
    if let Some(history::Pruning { height, time, delay, peak_bytes }) = pruning {
        let peak = peak_bytes / 1_000_000;
        println!(
            "  pruned up to block {height} in {time:.1?}, with a delay of {delay:.1?} and a peak of {peak} MB"
        );
    }
}

/// One `name value` to a line.
fn print_costs(costs: &Costs) {
    let line = |name: &str, value: f64| println!("{name} {value:.2}");
    let mib = |kib: u64| kib as f64 / 1024.0;
    let restart = |name: &str, Restart { answered, ready }| {
        line(&format!("{name}_restart_answered_seconds"), Duration::as_secs_f64(&answered));
        line(&format!("{name}_restart_ready_seconds"), Duration::as_secs_f64(&ready));
    };
    let payouts = costs.payouts;
    println!("payouts {}", payouts.count);
    line("device_cpu_ms_per_payout", payouts.device_cpu.as_secs_f64() * 1e3 / payouts.count.max(1) as f64);
    line("signature_check_us", payouts.signature_check.as_secs_f64() * 1e6);
    line("device_peak_mib", mib(costs.device_peak_kib));
    line("producer_peak_mib", mib(costs.producer_peak_kib));
    restart("device", costs.device_restart);
    restart("producer", costs.producer_restart);
    line("store_mib", mib(costs.store_bytes / 1024));
    if let Some(sync) = costs.sync {
        line("sync_seconds", sync.time.as_secs_f64());
        line("sync_cpu_seconds", sync.cpu.as_secs_f64());
        line("sync_peak_mib", mib(sync.peak_kib));
        line("sync_snapshot_mib", mib(sync.snapshot_bytes / 1024));
        line("sync_store_mib", mib(sync.store_bytes / 1024));
        restart("synced", sync.restart);
    }
    for (name, audit) in ["audit", "second_audit"].into_iter().zip(&costs.audits) {
        line(&format!("{name}_seconds"), audit.time.as_secs_f64());
        line(&format!("{name}_cpu_seconds"), audit.cpu.as_secs_f64());
        line(&format!("{name}_peak_mib"), mib(audit.peak_kib));
        println!("{name}_exit_code {}", audit.exit_code.unwrap_or(-1));
    }
}
