//! Checks the model at bounds of your choice: `cargo run --release -p model --example explore -- --help`.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use model::{Bounds, Protocol};

#[derive(Parser)]
struct Arguments {
    /// How many devices there are.
    #[arg(long, default_value_t = 5)]
    devices: usize,
    /// How many of them a seal needs.
    #[arg(long, default_value_t = 4)]
    threshold: usize,
    /// How many of them an emergency payout needs.
    #[arg(long, default_value_t = 3)]
    emergency: usize,
    /// How many of them sign and vote for anything.
    #[arg(long, default_value_t = 0)]
    liars: usize,
    /// How many honest ones the election replaces.
    #[arg(long, default_value_t = 0)]
    replaced: usize,
    /// How many different payouts are ever signed.
    #[arg(long, default_value_t = 2)]
    payouts: usize,
    /// How many polkas ever form.
    #[arg(long, default_value_t = 2)]
    polkas: u8,
}

fn main() -> ExitCode {
    let Arguments { devices, threshold, emergency, liars, replaced, payouts, polkas } = Arguments::parse();
    let bounds = Bounds {
        federation: (devices, threshold, emergency),
        liars,
        replaced,
        payouts,
        polkas,
        without: None,
    };
    let start = Instant::now();
    let findings = Protocol::new(bounds).check();
    println!("{bounds:?}: {} states in {:.0?}", findings.states, start.elapsed());
    for (promise, steps) in &findings.broken {
        println!("BROKEN: {promise}");
        steps.iter().for_each(|step| println!("    {step:?}"));
    }
    findings.unseen.iter().for_each(|event| println!("never seen: {event}"));
    if findings.broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
