//! `larkspur device`: proposing, inspecting and approving the replacement of a device, and ending a cold device's wait.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use api::{ApprovedChange, Client, Encoded, Federation, ProposedChange};
use bitcoin::hex::{DisplayHex, FromHex};
use chain::{DeviceChange, DeviceProposal};
use primitives::{Bech32Key, Key, Millis};
use serde_json::json;
use wallet::output::{Output, advise};

use super::cookie::Cookie;
use super::rejoining;

type Rows = Vec<(&'static str, String)>;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// The operator's port of your own node.
    #[arg(long, global = true, value_name = "URL", default_value = "http://127.0.0.1:7790")]
    node: String,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sign a proposal with the new device's key. Send what it prints to the other operators.
    Propose {
        /// The number of the device to replace, from 0.
        #[arg(long)]
        seat: u8,
        /// The new device's key file.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Show the devices and every change to them, or check one proposal.
    Inspect {
        /// What `propose` printed.
        #[arg(value_parser = read_proposal)]
        proposal: Option<DeviceProposal>,
    },
    /// Have your node approve a proposal, in place of any other. A change cannot be taken back once both layers have approved it.
    Approve {
        /// What `propose` printed.
        #[arg(value_parser = read_proposal)]
        proposal: DeviceProposal,
        #[command(flatten)]
        cookie: Cookie,
    },
    /// Have your node stop approving. What it has already signed counts until the next election that is not void.
    Retract {
        #[command(flatten)]
        cookie: Cookie,
    },
    /// Show whether your device waits to rejoin, why, and which command ends that.
    Status {
        #[command(flatten)]
        cookie: Cookie,
    },
    /// Have your cold device go on from the newest final block, when too few disks can be confirmed.
    Override {
        #[command(flatten)]
        order: rejoining::Order,
        #[command(flatten)]
        cookie: Cookie,
    },
    /// Tell your cold device that its disk has not been restored or replaced since it was last warm. If that is false, saved withdrawals can be lost.
    ConfirmDisk {
        #[command(flatten)]
        cookie: Cookie,
    },
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(Args { command, node, output }: Args) -> anyhow::Result<ExitCode> {
    let node = Client::new(node);
    let outcome = match command {
        Command::Propose { seat, key } => propose(&node, seat, &key, output).await,
        Command::Inspect { proposal: Some(proposal) } => inspect(&node, proposal, output).await,
        Command::Inspect { proposal: None } => list(&node, output).await,
        Command::Approve { proposal, cookie } => approve(&node, Some(proposal), &cookie, output).await,
        Command::Retract { cookie } => approve(&node, None, &cookie, output).await,
        Command::ConfirmDisk { cookie } => rejoining::confirm_disk(&node, &cookie, output).await,
        Command::Status { cookie } => rejoining::status(&node, &cookie, output).await,
        Command::Override { order, cookie } => order.run(&node, &cookie, output).await,
    };
    output.finish(outcome.map(|()| ExitCode::SUCCESS))
}

async fn propose(node: &Client, seat: u8, key: &Path, output: Output) -> anyhow::Result<()> {
    let Ok([secret]) = <[_; 1]>::try_from(keyfile::read(key)?) else {
        bail!("{} must hold one key", key.display());
    };
    let (network, federation) = (node.status().await?.genesis, node.federation().await?);
    check_unused(node, secret.key(), &federation).await?;
    let proposal = DeviceProposal::sign(network, &secret, federation.next_change, seat);
    let text = Encoded::of(&proposal).bytes.to_lower_hex_string();
    let mut rows = describe(proposal.change, &federation)?;
    rows.push(("proposal", text.clone()));
    output.show(&json!({"change": proposal.change, "proposal": text}), &rows)
}

async fn inspect(node: &Client, proposal: DeviceProposal, output: Output) -> anyhow::Result<()> {
    let (status, federation) = (node.status().await?, node.federation().await?);
    ensure!(
        proposal.verify(status.genesis),
        "the new device did not sign this proposal for {}",
        status.network
    );
    let change = proposal.change.into();
    let approved = federation.changes.iter().find(|it| it.change == change);
    let proposed = federation.proposed.iter().find(|it| it.change == change);
    let rows = match approved {
        Some(approved) => vec![("approved", history(approved, status.now_ms))],
        None => {
            let mut rows = describe(proposal.change, &federation)?;
            check_unused(node, change.key, &federation).await?;
            rows.push(("approvals", proposed.map_or("none since the last election".into(), progress)));
            rows
        }
    };
    output.show(&json!({"change": change, "approved": approved, "proposed": proposed}), &rows)
}

async fn list(node: &Client, output: Output) -> anyhow::Result<()> {
    let (now, federation) = (node.status().await?.now_ms, node.federation().await?);
    let devices = federation.devices.iter().enumerate();
    let mut rows: Rows =
        devices.map(|(seat, &key)| ("device", format!("{seat}: {}", Bech32Key(key)))).collect();
    rows.extend(federation.changes.iter().map(|it| ("approved", history(it, now))));
    for it in &federation.proposed {
        let api::DeviceChange { number, seat, key } = it.change;
        rows.push((
            "proposed",
            format!("change {number}, {} as device {seat}: {}", Bech32Key(key), progress(it)),
        ));
    }
    output.show(&federation, &rows)
}

async fn approve(
    node: &Client,
    proposal: Option<DeviceProposal>,
    cookie: &Cookie,
    output: Output,
) -> anyhow::Result<()> {
    let operator = cookie.operator(node)?;
    let approving = async {
        let mut rows = match proposal {
            Some(proposal) => describe(proposal.change, &node.federation().await?)?,
            None => Vec::new(),
        };
        let approval = operator.approve(proposal.as_ref()).await?;
        rows.push((
            "",
            format!(
                "This node now approves {}.",
                proposal.map_or("no change", |_| "this change, until it restarts")
            ),
        ));
        output.show(&approval, &rows)
    };
    let Err(error) = approving.await else { return Ok(()) };
    // An operator who comes after the quorum has done nothing wrong.
    let changes = node.federation().await.map(|it| it.changes).unwrap_or_default();
    let approved =
        changes.iter().find(|it| Some(it.change) == proposal.map(|it| it.change.into())).ok_or(error)?;
    output.show(
        &json!({"approved": approved}),
        &[("", "Enough others have approved this change already.".into())],
    )
}

/// What an operator must compare with what the new device's owner has told them, if this can be the next change.
fn describe(
    DeviceChange { number, seat, key }: DeviceChange,
    federation: &Federation,
) -> anyhow::Result<Rows> {
    let next = federation.next_change;
    ensure!(number == next, "this is proposed as change {number}, but the next is number {next}");
    let in_office =
        federation.devices.get(usize::from(seat)).with_context(|| format!("there is no device {seat}"))?;
    let incoming = federation.changes.iter().rfind(|it| it.change.seat == seat).map(|it| it.change.key);
    let mut rows = vec![
        ("change", number.to_string()),
        ("replaces", format!("device {seat}, {}", Bech32Key(incoming.unwrap_or(*in_office)))),
        ("new key", Bech32Key(key).to_string()),
    ];
    if federation.awaits_handover {
        rows.push(("waits for", format!("the handover of change {} to be buried", number.saturating_sub(1))));
    }
    Ok(rows)
}

/// The chain would refuse every approval of a used key, but only after the operators had restarted their nodes for it.
async fn check_unused(node: &Client, key: Key, federation: &Federation) -> anyhow::Result<()> {
    let changed = federation.changes.iter().any(|it| it.change.key == key || it.replaces == key);
    let owner = if changed || federation.devices.contains(&key) {
        "device"
    } else if node.account(key).await?.advertised {
        "producer"
    } else {
        return Ok(());
    };
    let message = format!("the key {} is or once was a {owner}'s", Bech32Key(key));
    Err(advise(message, "A new device needs a new key. Its operator makes one with `larkspur keygen`.")
        .into())
}

fn progress(
    ProposedChange { devices, devices_needed, weight, weight_needed, .. }: &ProposedChange,
) -> String {
    let (count, weight, weight_needed) = (devices.len(), weight.0, weight_needed.0);
    format!(
        "{count} of the {devices_needed} devices needed {devices:?}, and {weight} of the {weight_needed} weight needed"
    )
}

fn history(
    &ApprovedChange { change, replaces, due_ms, in_office, .. }: &ApprovedChange,
    now: Millis,
) -> String {
    let state = match in_office {
        Some(epoch) => format!("in office since {epoch}"),
        None if now < due_ms => format!("public for another {:.1} hours", due_ms.since(now).0 as f64 / 3.6e6),
        None => "waiting for an election to take office".into(),
    };
    let (new, old) = (Bech32Key(change.key), Bech32Key(replaces));
    format!("change {}, {new} as device {} in place of {old}: {state}", change.number, change.seat)
}

fn read_proposal(text: &str) -> Result<DeviceProposal, &'static str> {
    let encoded = Vec::from_hex(text).ok().map(|bytes| Encoded { bytes });
    encoded.and_then(|it| it.decode().ok()).ok_or("this is not what `larkspur device propose` prints")
}
