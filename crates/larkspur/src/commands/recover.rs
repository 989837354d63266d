//! `larkspur recover`: an operator's way out of the alarm `credit_undone`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use api::{AcceptLoss, Awaits, Client, Recovery};
use primitives::{Bech32Key, Sats};

use wallet::amount::Amount;
use wallet::output::Output;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Your node's port for its operator.
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:7790")]
    node: String,
    /// Its data directory, which holds the cookie.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Sign again, once the vault is whole and the loss is no more than this. Without it, nothing changes.
    #[arg(long, value_name = "AMOUNT")]
    accept: Option<Amount>,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.finish(recover(&args).await)
}

async fn recover(args: &Args) -> anyhow::Result<ExitCode> {
    let node = Client::new(&args.node)
        .as_operator(&args.data_dir)
        .with_context(|| format!("the cookie in {}", args.data_dir.display()))?;
    let recovery = match args.accept {
        Some(Amount(most)) => node.accept_loss(AcceptLoss { most }).await?,
        None => node.recovery().await?,
    };
    let advances = recovery.advances.iter();
    let mut rows: Vec<_> =
        advances.map(|it| ("advance", format!("{}  {}", Bech32Key(it.account), Amount(it.amount)))).collect();
    rows.push(("loss", Amount(recovery.loss).to_string()));
    for (name, amount, meaning) in [
        ("stuck", recovery.stuck, "of that lies at an old address whose signers do not sweep it"),
        ("unswept", recovery.unswept, "more is lost if the signers of its old address are gone"),
    ] {
        if amount > Sats::ZERO {
            rows.push((name, format!("{} {meaning}", Amount(amount))));
        }
    }
    rows.extend(recovery.accepted.map(|accepted| ("accepted", Amount(accepted).to_string())));
    rows.push(("deficit", Amount(recovery.deficit).to_string()));
    let not_yet = || "not shown until the last handover has six confirmations".into();
    rows.push(("vault", recovery.address.clone().unwrap_or_else(not_yet)));
    rows.push(("", format!("\n{}", next_step(&recovery))));
    args.output.show(&recovery, &rows).map(|()| ExitCode::SUCCESS)
}

fn next_step(recovery: &Recovery) -> String {
    match recovery.awaits {
        Awaits::Rewind => "Larkspur's blocks are still undoing credits, so these figures are not complete.".into(),
        Awaits::TopUp => "The vault has no reserve. Wait until the deposits that Basalt mines again have six confirmations.\n\
             If it still has none, pay it the deficit and a new reserve, and wait for six more."
            .into(),
        Awaits::Operator => format!(
            "The vault is whole. The loss falls as the deposits that Basalt mines again reach six confirmations.\n\
             To let its reserve bear the loss, run this again with --accept {}sat.",
            recovery.loss.0
        ),
        Awaits::Seal => "This node signs again. Seals resume once enough operators of both layers have accepted.".into(),
        Awaits::Nothing if recovery.stuck > Sats::ZERO => "An undone deposit is stuck at an old address. Ask that set's signers to come back.\n\
             If they are gone for good, pay the vault any deficit and a new reserve."
            .into(),
        Awaits::Nothing if recovery.deficit > Sats::ZERO => "No credit awaits a recovery, but the vault lacks the deficit.\n\
             Find out why with `larkspur audit --signers`. Then pay it the deficit and a new reserve."
            .into(),
        Awaits::Nothing => "This node has no `credit_undone` alarm, so there is nothing to do.".into(),
    }
}
