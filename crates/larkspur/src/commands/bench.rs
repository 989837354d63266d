//! `larkspur bench`: generates a scenario, plays it, checks every payment, and prints the figures.

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use lab::report::{AddressDeposits, Figures, Report};

use super::generate::{Kind, Size};
use super::scenario::{self, Setup};
use super::serving;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    other: Option<Other>,
    /// The kind of run.
    #[arg(required = true)]
    preset: Option<Kind>,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    setup: Setup,
    /// Where to keep the scenario and the results. Without it, they are kept only if the run fails.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

/// The benchmarks that play no scenario.
#[derive(clap::Subcommand)]
enum Other {
    /// Measure how many users a node serves, and what they cost the network. Every answer is checked.
    Serving(serving::Args),
}

pub(crate) fn run(Args { other, preset, size, setup, out }: Args) -> anyhow::Result<ExitCode> {
    if let Some(Other::Serving(args)) = other {
        return serving::run(args);
    }
    let generated = size.generate(preset.context("name the kind of run")?, setup.nodes, setup.seed)?;
    setup.can_play(&generated.scenario)?;
    let mut scratch = tempfile::Builder::new().prefix("larkspur-bench-").tempdir()?;
    let dir = out.clone().unwrap_or_else(|| scratch.path().into());
    let report = scenario::play(generated.scenario, &dir, &setup, Some(generated.measured), None)?;
    scratch.disable_cleanup(out.is_none() && !report.passed);
    print_over_time(&report.figures);
    print_figures(&report);
    Ok(scenario::exit_code(&report))
}

fn print_over_time(figures: &Figures) {
    for term in &figures.terms {
        let (p50, p99) = term.signing_wait_ms.map_or((0, 0), |wait| (wait.p50, wait.p99));
        println!(
            "{}: signing wait {p50} ms, p99 {p99}; devices {:.0} ms of CPU a block, {:.0} MiB; others {:.0} MiB",
            term.epoch, term.device_cpu_ms_per_block, term.device_peak_mib, term.producer_peak_mib
        );
    }
    for it in &figures.upkeep.recoveries {
        let disk = if it.wiped { "an empty disk" } else { "its disk" };
        println!(
            "{} started at height {} with {disk}: answered after {} ms, ready after {} ms",
            it.node, it.height, it.answered_ms, it.ready_ms
        );
    }
}

/// One `name value` to a line, the most important last.
pub(super) fn print_figures(Report { figures, passed, .. }: &Report) {
    for role in &figures.roles {
        line(&format!("{}_peak_mib", role.role), decimal(Some(role.peak_mib)));
        line(&format!("{}_cpu_seconds", role.role), decimal(Some(role.cpu_seconds)));
        line(&format!("{}_sent_kib_per_second", role.role), decimal(role.sent_kib_per_second));
    }
    line("all_cpu_seconds", decimal(Some(figures.roles.iter().map(|role| role.cpu_seconds).sum())));
    line("p50_propagation_ms", figures.network.propagation_ms.map(|delay| delay.p50));
    line("p99_propagation_ms", figures.network.propagation_ms.map(|delay| delay.p99));
    line("fork_percent", decimal(figures.network.fork_rate.map(|share| share * 100.0)));
    print_recycle(figures);
    print_costs(figures);
    print_waits(figures);
    line("promises_held", Some(passed));
}

fn print_recycle(figures: &Figures) {
    if let Some(recycle) = figures.recycles.first() {
        line("recycle_coins", Some(recycle.coins));
        line("recycle_coins_left", Some(recycle.coins_left));
        line("recycle_blocks", recycle.blocks_to_last_sweep);
        line("recycle_ideal_blocks", Some(recycle.ideal_blocks_to_last_sweep));
        line("recycle_blocks_to_90_percent", recycle.blocks_to_90_percent);
    }
    if let Some(waits) = figures.during_recycle {
        line("recycle_withdrawals", Some(waits.withdrawals));
        line("recycle_p99_signing_wait_ms", Some(waits.signing_wait_ms.p99));
        line("recycle_first_block_percent", decimal(Some(waits.share_in_first_block * 100.0)));
        line("recycle_ideal_wait_blocks_p99", Some(waits.ideal_wait_blocks.p99));
        line("recycle_p99_wait_blocks", Some(waits.wait_blocks.p99));
    }
    if let Some(cpu) = figures.recycle_cpu {
        line("recycle_signers_cpu_seconds", decimal(Some(cpu.signers_seconds)));
        line("recycle_following_cpu_seconds", decimal(Some(cpu.following_seconds)));
        line("recycle_bare_cpu_seconds", decimal(Some(cpu.bare_seconds)));
    }
}

fn print_costs(figures: &Figures) {
    figures.address_deposits.into_iter().for_each(print_deposits);
    let service = figures.service;
    line("busy_answers", Some(service.busy_answers));
    line("ready_percent", decimal(Some(100.0 * service.ready_polls as f64 / service.polls.max(1) as f64)));
    line("seals", Some(service.seals));
    line("round_0_percent", decimal(figures.share_of_seals_in_round_0.map(|share| share * 100.0)));
    line("max_seal_lag_blocks", Some(service.max_seal_lag_blocks));
    line("payouts", Some(figures.payouts));
    line("withdrawals_measured", Some(figures.withdrawals_measured));
    line("withdrawals_per_hour", decimal(figures.withdrawals_per_hour));
    line("accepted_per_real_hour", figures.accepted_per_real_hour.map(f64::round));
    line("most_payments_in_a_block", Some(figures.most_payments_in_a_block));
    line("vbytes_per_swept_coin", decimal(figures.vbytes_per_swept_coin));
    line("vbytes_per_withdrawal", decimal(figures.vbytes_per_withdrawal));
    line("payout_fees_over_market", decimal(figures.payout_fees_over_market));
    line("fees_over_market", decimal(figures.fees_over_market));
    line("lowest_reserve_over_target", decimal(figures.reserve.lowest_over_target()));
    line("users_paid_over_cost", decimal(figures.reserve.paid_over_cost));
    line("accounts_opened", Some(figures.accounts_opened));
    line("request_fees_sats", Some(figures.request_fees.0));
    line("p50_withdrawal_fee_sats", figures.withdrawal_fee_sats.map(|fee| fee.p50));
    line("max_withdrawal_fee_sats", figures.withdrawal_fee_sats.map(|fee| fee.max));
}

fn print_waits(figures: &Figures) {
    let Figures { wait_blocks, ideal_wait_blocks, signing_wait_ms, .. } = figures;
    line(
        "busiest_account_p99_recording_wait_blocks",
        figures.busiest_account_recording_wait_blocks.map(|wait| wait.p99),
    );
    line("max_recording_wait_blocks", figures.recording_wait_blocks.map(|wait| wait.max));
    line("p99_recording_wait_blocks", figures.recording_wait_blocks.map(|wait| wait.p99));
    line("mean_signing_wait_ms", decimal(figures.mean_signing_wait_ms));
    let over_interval = figures.mean_signing_wait_over_interval;
    line("mean_signing_wait_percent_of_interval", over_interval.map(|share| format!("{:.3}", share * 100.0)));
    line("p50_signing_wait_ms", signing_wait_ms.map(|wait| wait.p50));
    line("p99_signing_wait_ms", signing_wait_ms.map(|wait| wait.p99));
    line("max_signing_wait_ms", signing_wait_ms.map(|wait| wait.max));
    line("first_block_percent", decimal(figures.share_in_first_block.map(|share| share * 100.0)));
    line("max_wait_blocks", wait_blocks.map(|wait| wait.max));
    for late in figures.late.iter().rev() {
        line(&format!("held_by_{}", late.cause), Some(late.withdrawals));
        line(&format!("mean_blocks_lost_to_{}", late.cause), Some(format!("{:.3}", late.mean_blocks)));
    }
    let whole = figures.wait_from_submission_blocks;
    line("max_wait_from_submission_blocks", whole.map(|wait| wait.max));
    line("mean_wait_from_submission_blocks", whole.map(|wait| format!("{:.3}", wait.mean)));
    line("p99_wait_from_submission_blocks", whole.map(|wait| wait.p99));
    line("reachable_wait_blocks_mean", figures.reachable_wait_blocks.map(|wait| format!("{:.3}", wait.mean)));
    line("reachable_wait_blocks_p99", figures.reachable_wait_blocks.map(|wait| wait.p99));
    line("ideal_wait_blocks_mean", ideal_wait_blocks.map(|wait| format!("{:.3}", wait.mean)));
    line("mean_wait_blocks", wait_blocks.map(|wait| format!("{:.3}", wait.mean)));
    line("ideal_wait_blocks_p99", ideal_wait_blocks.map(|wait| wait.p99));
    line("p99_wait_blocks", wait_blocks.map(|wait| wait.p99));
}

fn decimal(value: Option<f64>) -> Option<String> {
    value.map(|value| format!("{value:.2}"))
}

fn print_deposits(deposits: AddressDeposits) {
    line("address_deposits", Some(deposits.paid));
    line("address_deposits_credited", Some(deposits.credited));
    line("address_deposits_announced", Some(deposits.announced));
    line("p50_deposit_wait_blocks", deposits.wait_blocks.map(|wait| wait.p50));
    line("max_deposit_wait_blocks", deposits.wait_blocks.map(|wait| wait.max));
    line("forwards", Some(deposits.forwards));
    line("vbytes_to_forward", Some(deposits.forward_vbytes.0));
    line("vbytes_to_forward_and_recycle", Some(deposits.forward_vbytes.0 + deposits.recycle_vbytes.0));
}

fn line(name: &str, value: Option<impl Display>) {
    println!("{name} {}", value.map_or("none".into(), |value| value.to_string()));
}
