//! `larkspur signer`: an operator's pause of its own signer.

use std::path::PathBuf;
use std::process::ExitCode;

use api::{Client, Pause};
use node::StoppedSigner;
use serde_json::json;

use wallet::output::{Output, advise};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// The signer's data directory, or the node's if that holds the keys itself.
    #[arg(long, global = true, value_name = "DIR", default_value = "/var/lib/larkspur-signer")]
    data_dir: PathBuf,
    /// The operator's port of a node that holds the keys itself.
    #[arg(long, global = true, value_name = "URL", default_value = "http://127.0.0.1:7790")]
    node: String,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, clap::Subcommand)]
enum Command {
    /// Stop attesting, voting and signing payouts, at once and for three days. Run it again to renew the pause. A signer that is stopped begins it at its next start.
    Pause,
    /// End the pause.
    Resume,
    /// Show whether the signer is paused.
    Status,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let outcome = match call(&args).await {
        // Looking takes the directory's lock for a moment, which must not get in the way of a signer that works.
        Err(error) => match StoppedSigner::at(&args.data_dir) {
            Ok(Some(signer)) => order_stopped(&signer, &args),
            Ok(None) | Err(_) => Err(error),
        },
        done => done,
    };
    args.output.finish(outcome)
}

fn order_stopped(signer: &StoppedSigner, Args { command, output, .. }: &Args) -> anyhow::Result<ExitCode> {
    let is_only_on_disk = matches!(command, Command::Pause) && !signer.pause()?;
    if matches!(command, Command::Resume) || !signer.will_pause()? {
        let advice = "Start it, and run this again. `larkspur signer pause` works while it is stopped.";
        return Err(advise("the signer is not running", advice).into());
    }
    let mut sentence = match command {
        Command::Pause => "The signer is not running. It will be paused for three days from its next start, before it signs anything.",
        _ => "The signer is not running. It will be paused from its next start, before it signs anything.",
    }
    .to_owned();
    if is_only_on_disk {
        sentence += " It has no anchor, so pause it again if you wipe or restore its data directory.";
    }
    output.show(&json!({"pauses_at_start": true}), &[("", sentence)]).map(|()| ExitCode::SUCCESS)
}

async fn call(Args { command, data_dir, node, output }: &Args) -> anyhow::Result<ExitCode> {
    let signer = Client::new(node).as_operator(data_dir).map_err(|error| {
        advise(
            format!("cannot read the cookie in {}: {error}", data_dir.display()),
            "Run this as the user that holds the keys, with `--data-dir` set to that process's data directory.",
        )
    })?;
    let pause = match command {
        Command::Pause => signer.set_pause(true).await,
        Command::Resume => signer.set_pause(false).await,
        Command::Status => signer.pause().await,
    }?;
    let sentence = match pause {
        Pause { until_ms: None, .. } => "The signer is not paused.".into(),
        Pause { seconds_left, .. } => format!(
            "The signer is paused for another {:.1} hours. `larkspur signer resume` ends that.",
            seconds_left as f64 / 3_600.0
        ),
    };
    output.show(&pause, &[("", sentence)]).map(|()| ExitCode::SUCCESS)
}
