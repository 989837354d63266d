//! `larkspur amendment`: proposing, inspecting and approving a change of the fee settings or of the rules.

use std::ops::RangeInclusive;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use api::{
    AmendedPart, Amendment, Amendments, ApprovedAmendment, Client, Encoded, FeeSettings, ProposedAmendment,
};
use bitcoin::hex::{DisplayHex, FromHex};
use primitives::{Digest, FeeRate, GenesisHash, Millis, Sats};
use serde_json::json;

use super::cookie::Cookie;
use super::fee_ranges;
use wallet::amount::Amount;
use wallet::output::Output;

type Rows = Vec<(&'static str, String)>;
/// An amendment after its checksum, which covers the network.
type Proposal = ([u8; 4], chain::Amendment);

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
    /// Write a proposal. Send what it prints to the other operators.
    Propose {
        #[command(flatten)]
        changes: Changes,
        /// How many devices must approve. The default is their threshold, and for new rules half of the others too.
        #[arg(long, value_name = "COUNT")]
        devices: Option<u8>,
        /// The percentage of the weight that must approve. The default is over half, and for new rules 85.
        #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(50..=100))]
        weight: Option<u8>,
    },
    /// Show the settings in force and every amendment, or check one proposal.
    Inspect {
        /// What `propose` printed.
        #[arg(value_parser = read_proposal)]
        proposal: Option<Proposal>,
    },
    /// Have your node approve a proposal, in place of any other. It cannot be taken back once both layers have approved it.
    Approve {
        /// What `propose` printed.
        #[arg(value_parser = read_proposal)]
        proposal: Proposal,
        #[command(flatten)]
        cookie: Cookie,
    },
    /// Have your node stop approving. What it has already signed counts until the next election that is not void.
    Retract {
        #[command(flatten)]
        cookie: Cookie,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Changes {
    /// The dearest market in which a recycle goes on, in sat/vB. Withdrawals are paid in any market.
    #[arg(long, value_name = "SAT_PER_VB", value_parser = read_cap)]
    fee_cap: Option<FeeRate>,
    /// The most that fees may take from the reserve in a day, such as 10btc.
    #[arg(long, value_name = "AMOUNT", value_parser = |text: &str| read_amount(text, fee_ranges::DAILY_FEE_LIMIT))]
    daily_fee_limit: Option<Sats>,
    /// What the reserve is meant to hold, such as 20btc.
    #[arg(long, value_name = "AMOUNT", value_parser = read_target)]
    reserve_target: Option<Sats>,
    /// The version of the rules. It takes an amendment of its own.
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["fee_cap", "daily_fee_limit", "reserve_target"])]
    rules: Option<u32>,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(Args { command, node, output }: Args) -> anyhow::Result<ExitCode> {
    let node = Client::new(node);
    let outcome = match command {
        Command::Propose { changes, devices, weight } => {
            propose(&node, changes, devices, weight, output).await
        }
        Command::Inspect { proposal: Some(proposal) } => inspect(&node, proposal, output).await,
        Command::Inspect { proposal: None } => list(&node, output).await,
        Command::Approve { proposal, cookie } => approve(&node, proposal, &cookie, output).await,
        Command::Retract { cookie } => retract(&node, &cookie, output).await,
    };
    output.finish(outcome.map(|()| ExitCode::SUCCESS))
}

async fn propose(
    node: &Client,
    changes: Changes,
    devices: Option<u8>,
    weight: Option<u8>,
    output: Output,
) -> anyhow::Result<()> {
    let (status, genesis, all) = (node.status().await?, node.genesis().await?, node.amendments().await?);
    let (threshold, count) = (genesis.federation.threshold() as u8, genesis.federation.devices().len() as u8);
    let now = coming_fees(&all);
    let fees = FeeSettings {
        fee_cap: changes.fee_cap.unwrap_or(now.fee_cap),
        daily_fee_limit: changes.daily_fee_limit.unwrap_or(now.daily_fee_limit),
        reserve_target: changes.reserve_target.unwrap_or(now.reserve_target),
    };
    let change = changes.rules.map_or(AmendedPart::Fees(fees), AmendedPart::Rules);
    let usual = Amendment::usual(change, all.next, status.tip.height, &genesis);
    let amendment = Amendment {
        devices: devices.unwrap_or(usual.devices),
        weight_percent: weight.unwrap_or(usual.weight_percent),
        ..usual
    };
    ensure!(
        (threshold..=count).contains(&amendment.devices),
        "--devices must be from {threshold} to {count}"
    );
    let terms = chain::Amendment::from(amendment);
    match terms.change {
        chain::Amended::Fees(new) => {
            ensure!(fees != now, "these are the settings already");
            policy::tx::settings::check_fees(&genesis, new)?;
        }
        chain::Amended::Rules(new) => {
            ensure!(new > all.rules, "version {} of the rules is in force already", all.rules)
        }
    }
    let text = Encoded::of(&(checksum(status.genesis, terms), terms)).bytes.to_lower_hex_string();
    let mut rows = describe(amendment, &all);
    rows.push(("proposal", text.clone()));
    output.show(&json!({"amendment": amendment, "proposal": text}), &rows)
}

/// The amendment, if the proposal is whole and for this node's network.
async fn open(node: &Client, (sum, amendment): Proposal) -> anyhow::Result<(Amendment, Amendments, Millis)> {
    let status = node.status().await?;
    ensure!(
        sum == checksum(status.genesis, amendment),
        "this proposal is mistyped, or is for another network than {}",
        status.network
    );
    Ok((amendment.into(), node.amendments().await?, status.now_ms))
}

async fn inspect(node: &Client, proposal: Proposal, output: Output) -> anyhow::Result<()> {
    let (amendment, all, now) = open(node, proposal).await?;
    let approved = all.approved.iter().find(|it| it.amendment == amendment);
    let proposed = all.proposed.iter().find(|it| it.amendment == amendment);
    let rows = match approved {
        Some(approved) => vec![("approved", history(approved, now))],
        None => {
            let (number, next) = (amendment.number, all.next);
            ensure!(number == next, "this is proposed as amendment {number}, but the next is number {next}");
            let mut rows = describe(amendment, &all);
            rows.push(("approvals", proposed.map_or("none since the last election".into(), progress)));
            rows
        }
    };
    output.show(&json!({"amendment": amendment, "approved": approved, "proposed": proposed}), &rows)
}

async fn list(node: &Client, output: Output) -> anyhow::Result<()> {
    let (now, all) = (node.status().await?.now_ms, node.amendments().await?);
    let mut rows = Vec::from(settings(all.fees));
    rows.push((
        "rules",
        format!("version {}; this node knows up to version {}", all.rules, all.newest_rules),
    ));
    rows.extend(readiness(&all));
    rows.extend(all.approved.iter().map(|it| ("approved", history(it, now))));
    rows.extend(
        all.proposed.iter().map(|it| ("proposed", format!("{}: {}", summary(it.amendment), progress(it)))),
    );
    output.show(&all, &rows)
}

async fn approve(node: &Client, proposal: Proposal, cookie: &Cookie, output: Output) -> anyhow::Result<()> {
    let operator = cookie.operator(node)?;
    let (amendment, all, _) = open(node, proposal).await?;
    let error = match operator.approve_amendment(Some(amendment)).await {
        Ok(approval) => {
            let mut rows = describe(amendment, &all);
            rows.push(("", "This node now approves this amendment, until it restarts.".into()));
            return output.show(&approval, &rows);
        }
        Err(error) => error,
    };
    // An operator who comes after the quorum has done nothing wrong.
    let approved = node.amendments().await.map(|it| it.approved).unwrap_or_default();
    let approved = approved.iter().find(|it| it.amendment == amendment).ok_or(error)?;
    output.show(
        &json!({"approved": approved}),
        &[("", "Enough others have approved this amendment already.".into())],
    )
}

async fn retract(node: &Client, cookie: &Cookie, output: Output) -> anyhow::Result<()> {
    let approval = cookie.operator(node)?.approve_amendment(None).await?;
    output.show(&approval, &[("", "This node now approves no amendment.".into())])
}

/// The settings that the next amendment would replace.
fn coming_fees(all: &Amendments) -> FeeSettings {
    let fees = |it: &ApprovedAmendment| match it.amendment.change {
        AmendedPart::Fees(fees) => Some(fees),
        AmendedPart::Rules(_) => None,
    };
    all.approved.iter().rev().find_map(fees).unwrap_or(all.fees)
}

fn settings(
    FeeSettings { fee_cap, daily_fee_limit, reserve_target }: FeeSettings,
) -> [(&'static str, String); 3] {
    [
        ("fee cap", fee_cap.to_string()),
        ("daily fee limit", Amount(daily_fee_limit).to_string()),
        ("reserve target", Amount(reserve_target).to_string()),
    ]
}

/// What an operator must compare with what the others have agreed.
fn describe(
    Amendment { number, last_height, devices, weight_percent, change }: Amendment,
    all: &Amendments,
) -> Rows {
    let mut rows = vec![("amendment", number.to_string())];
    match change {
        AmendedPart::Fees(fees) => {
            let each = settings(fees).into_iter().zip(settings(coming_fees(all)));
            rows.extend(each.map(|((name, new), (_, old))| {
                (
                    name,
                    if new == old {
                        format!("{new}, unchanged")
                    } else {
                        format!("{new}, in place of {old}")
                    },
                )
            }));
        }
        AmendedPart::Rules(version) => {
            rows.push(("rules", format!("version {version}, in place of {}", all.rules)));
            rows.extend(readiness(all));
            if weight_percent < Amendment::WEIGHT_FOR_RULES {
                rows.push((
                    "warning",
                    "the producers that have not upgraded will stop, and that can void the next election"
                        .into(),
                ));
            }
        }
    }
    let weight = if weight_percent > 50 { format!("{weight_percent}%") } else { "over half".into() };
    rows.push((
        "needs",
        format!("{devices} devices and {weight} of the weight, by height {}", last_height.0),
    ));
    let overtakes = |earlier| {
        matches!((change, earlier), (AmendedPart::Rules(_), AmendedPart::Fees(_)))
            && chain::Rules::of_version(all.rules).lets_rules_overtake_fees()
    };
    for earlier in
        all.approved.iter().filter(|it| it.in_force_at.is_none() && !overtakes(it.amendment.change))
    {
        rows.push(("waits for", format!("amendment {} to come into force", earlier.amendment.number)));
    }
    rows
}

/// A row for each layer of each set that may yet have to sign.
fn readiness(all: &Amendments) -> Rows {
    let Some(api::Readiness { rules, sets }) = &all.readiness else { return Rows::new() };
    let mut rows = Rows::new();
    for api::SetReadiness { epoch, holds_up, devices, members } in sets {
        let count = |it: &api::LayerReadiness, unit| {
            format!("{} of {} {unit} ({} needed)", it.ready, it.total, it.needed)
        };
        let weight =
            members.as_ref().map_or("only a device hears from members".into(), |it| count(it, "weight"));
        rows.push((
            "ready",
            format!("for version {rules} in epoch {}: {}; {weight}", epoch.0, count(devices, "devices")),
        ));
        if *holds_up {
            let awaited = devices.awaited.iter().chain(members.iter().flat_map(|it| &it.awaited));
            let awaited =
                Vec::from_iter(awaited.map(|&key| primitives::Bech32Key(key).to_string())).join(", ");
            rows.push(("waits for", format!("more of that set to upgrade: {awaited}")));
        }
    }
    rows
}

pub(super) fn summary(Amendment { number, change, .. }: Amendment) -> String {
    match change {
        AmendedPart::Fees(fees) => {
            format!(
                "amendment {number}, {}",
                settings(fees).map(|(name, it)| format!("{name} {it}")).join(", ")
            )
        }
        AmendedPart::Rules(version) => format!("amendment {number}, version {version} of the rules"),
    }
}

fn progress(ProposedAmendment { amendment, devices, weight, weight_needed }: &ProposedAmendment) -> String {
    let (count, needed) = (devices.len(), amendment.devices);
    format!(
        "{count} of the {needed} devices needed {devices:?}, and {} of the {} weight needed",
        weight.0, weight_needed.0
    )
}

fn history(
    &ApprovedAmendment { amendment, due_height, due_ms, in_force_at }: &ApprovedAmendment,
    now: Millis,
) -> String {
    let state = match in_force_at {
        Some(height) => format!("in force since height {}", height.0),
        None if now < due_ms => format!("public for another {:.1} hours", due_ms.since(now).0 as f64 / 3.6e6),
        None => format!("due at height {} or the first block after it", due_height.0),
    };
    format!("{}: {state}", summary(amendment))
}

fn checksum(network: GenesisHash, amendment: chain::Amendment) -> [u8; 4] {
    let [a, b, c, d, ..] = Digest::of("amendment", &(network, amendment)).0;
    [a, b, c, d]
}

fn read_proposal(text: &str) -> Result<Proposal, &'static str> {
    let encoded = Vec::from_hex(primitives::text::trim(text)).ok().map(|bytes| Encoded { bytes });
    encoded.and_then(|it| it.decode().ok()).ok_or("this is not what `larkspur amendment propose` prints")
}

fn read_cap(text: &str) -> anyhow::Result<FeeRate> {
    let (least, most) = (fee_ranges::FEE_CAP.start() / 1_000, fee_ranges::FEE_CAP.end() / 1_000);
    let rate = text.trim().parse().ok().filter(|it| (least..=most).contains(it));
    rate.map(FeeRate::from_sat_per_vb)
        .with_context(|| format!("give a whole number of sat/vB, from {least} to {most}"))
}

fn read_target(text: &str) -> Result<Sats, String> {
    read_amount(text, 0..=0).or_else(|_| read_amount(text, fee_ranges::RESERVE_TARGET))
}

fn read_amount(text: &str, range: RangeInclusive<u64>) -> Result<Sats, String> {
    let Amount(amount) = text.parse()?;
    let (least, most) = (Amount(Sats(*range.start())), Amount(Sats(*range.end())));
    range.contains(&amount.0).then_some(amount).ok_or(format!("it must be from {least} to {most}"))
}
