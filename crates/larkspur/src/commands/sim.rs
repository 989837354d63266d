//! `larkspur sim`: plays seeded simulations, side by side.

use std::io::IsTerminal;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use indicatif::ProgressBar;
use rayon::prelude::*;
use sim::Summary;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// One seed, or a range that leaves out its end.
    #[arg(long, value_name = "A..B", default_value = "0..100", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print a line for each seed that passes, too.
    // It shows progress; there is no gain to measure. It is off so that failures stand out. Turn it on for a long run that you
    // may have to stop. No journal entry covers it.
    #[arg(long)]
    each: bool,
    /// Show what happens: `info` for faults and Basalt, `debug` for blocks and seals. Best with one seed.
    #[arg(long, value_name = "FILTER", default_value = "off")]
    log: String,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(&args.log)?);
    log.without_time().with_target(false).with_ansi(std::io::stdout().is_terminal()).init();
    let (began, count) = (Instant::now(), args.seeds.end - args.seeds.start);
    let progress = ProgressBar::new(count);
    let play = |seed| {
        let outcome = std::panic::catch_unwind(|| sim::run(seed));
        progress.inc(1);
        progress.suspend(|| match &outcome {
            Ok(Ok(summary)) if args.each => println!("seed {seed}: {summary:?}"),
            Ok(Ok(_)) => {}
            Ok(Err(failure)) => println!("FAILED {failure}"),
            Err(_) => println!("FAILED seed {seed}: it panicked"),
        });
        outcome.ok()?.ok()
    };
    let passed: Vec<Summary> = args.seeds.clone().into_par_iter().filter_map(play).collect();
    progress.finish_and_clear();

    let total = |part: fn(&Summary) -> usize| passed.iter().map(part).sum::<usize>();
    println!("{} of {count} seeds kept every promise, in {:.0?}.", passed.len(), began.elapsed());
    println!(
        "They paid {} withdrawals and credited {} deposits through {} faults, {} recycles and {} changes of device; \
         {} payouts were signed on the emergency leaf.",
        total(|run| run.withdrawals),
        total(|run| run.deposits),
        total(|run| run.faults),
        total(|run| run.recycles),
        total(|run| run.new_devices),
        total(|run| run.emergency_payouts),
    );
    println!(
        "Of the payments to deposit addresses, {} were forwarded and {} reclaimed; {} signer sets became safe to forget.",
        total(|run| run.forwarded),
        total(|run| run.reclaimed),
        total(|run| run.forgotten),
    );
    if passed.len() as u64 == count {
        return Ok(ExitCode::SUCCESS);
    }
    println!("Replay one with `larkspur sim --seeds SEED --log info`.");
    Ok(ExitCode::FAILURE)
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    anyhow::ensure!(!seeds.is_empty(), "the range holds no seed");
    Ok(seeds)
}
