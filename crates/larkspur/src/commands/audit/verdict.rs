//! What an audit prints, and its exit code.

use std::process::ExitCode;

use audit::{Finding, Freshness, Report, Signed, SignerTotal};
use chain::Genesis;
use primitives::{Bech32Key, Sats};
use serde_json::json;
use vault::{Tier, Vault};

use crate::commands::amendment;
use wallet::amount::Amount;
use wallet::output::Output;

/// The exit code of a failed audit. It differs from 1, which only means that the audit could not be made.
const FAILED: u8 = 3;
/// The exit code of an audit that found something which it can neither blame on the signers nor excuse.
const UNDECIDED: u8 = 4;
/// The exit code of a pass in an emergency. It differs from 0, because a node and four devices could have hidden a later seal.
const ON_THE_DEVICES_WORD: u8 = 5;

/// What `--signers` adds to the verdict.
pub(super) struct WhoSigned {
    pub(super) entries: Vec<Signed>,
    pub(super) totals: Vec<SignerTotal>,
}

/// `besides` is a second finding, which the first would otherwise hide.
pub(super) fn fail(
    output: Output,
    finding: &Finding,
    besides: Option<&Finding>,
    signed: Option<WhoSigned>,
) -> anyhow::Result<ExitCode> {
    let mut rows: Vec<_> = signed.iter().flat_map(WhoSigned::rows).collect();
    let (code, text) = if finding.is_conclusive() {
        (FAILED, format!("FAILED: {finding}."))
    } else {
        (
            UNDECIDED,
            format!(
                "UNDECIDED: {finding}.\nThis is no pass. Ask another node, and find out whether Basalt has had a deep reorg."
            ),
        )
    };
    rows.extend(besides.map(|it| ("besides", it.to_string())));
    rows.push(("", text));
    let mut verdict =
        json!({"passed": false, "undecided": code == UNDECIDED, "finding": finding.to_string()});
    verdict["besides"] = json!(besides.map(Finding::to_string));
    if let Some(signed) = signed {
        signed.add_to(&mut verdict);
    }
    output.show(&verdict, &rows)?;
    Ok(ExitCode::from(code))
}

fn warnings(report: &Report, vaults: &[Vault]) -> Vec<String> {
    let mut warnings = Vec::from_iter(unseated(report, vaults));
    if let Some(first) = report.other_prices.first() {
        let count = report.other_prices.len();
        let warning = format!(
            "{count} Larkspur blocks, from {first} on, have a price that Basalt does not show. Only a Basalt reorg of six or more blocks explains that."
        );
        warnings.push(warning);
    }
    if let Some(first) = report.unjudged_snapshots.first() {
        let count = report.unjudged_snapshots.len();
        warnings.push(format!(
            "{count} snapshots, from that of {first} on, name a block that Basalt does not show, and were not checked. Only a Basalt reorg of six or more blocks explains that."
        ));
    }
    if report.undone_credits > 0 {
        let warning = format!(
            "Larkspur has undone {} credits, which only a Basalt reorg of six or more blocks explains. Of those, {} was never deposited again, and the reserve has covered it.",
            report.undone_credits,
            Amount(report.loss)
        );
        warnings.push(warning);
    }
    if report.stuck > Sats::ZERO {
        warnings.push(format!(
            "{} of undone deposits is stuck at an old address, and is left out of the reserve. Unless signing has only just resumed, its signers may be gone. `larkspur recover` shows what the vault then lacks.",
            Amount(report.stuck)
        ));
    }
    warnings
}

fn unseated(report: &Report, vaults: &[Vault]) -> Option<String> {
    let (last, office) = (report.unseated_elections.last()?, vaults.last()?.signers());
    Some(format!(
        "No election since that of {} has been seated, although that of {last} has closed. The vault stays with the old signers, and the reduced thresholds apply there from Basalt height {}.",
        office.epoch(),
        office.deadline().0
    ))
}

pub(super) fn show(
    output: Output,
    genesis: &Genesis,
    vaults: &[Vault],
    report: &Report,
    freshness: Freshness,
    signed: Option<WhoSigned>,
) -> anyhow::Result<ExitCode> {
    let address = |vault: &Vault| vault.address(api::NETWORK).to_string();
    let committee = |vault: &Vault| {
        let (members, fewest) = (vault.signers().members().len(), vault.leaf(Tier::Normal).fewest_members());
        (
            "committee",
            format!(
                "{}: {}, {members} members, of whom {fewest} can make a majority",
                vault.epoch(),
                address(vault)
            ),
        )
    };
    let mut rows = vec![
        ("network", format!("{}, genesis {}", genesis.name, genesis.hash())),
        ("read", format!("Larkspur to {}, and to {}", report.larkspur, report.basalt)),
    ];
    rows.extend(vaults.iter().map(committee));
    for (before, after) in vaults.iter().zip(vaults.iter().skip(1)) {
        let seats = std::iter::zip(before.signers().devices(), after.signers().devices()).enumerate();
        for (seat, (old, new)) in seats.filter(|(_, (old, new))| old != new) {
            rows.push(("new device", format!("{}: {new} replaced device {seat}, {old}", after.epoch())));
        }
    }
    rows.extend(
        report.void_elections.iter().map(|epoch| {
            ("void", format!("{epoch}: its blocks came too slowly, so its winners got no seats"))
        }),
    );
    rows.extend(report.amendments.iter().map(|&it| ("in force", amendment::summary(it.into()))));
    rows.extend(warnings(report, vaults).into_iter().map(|it| ("warning", it)));
    if freshness == Freshness::DevicesWord {
        let warning = "Seals have stopped in an emergency. That this node hides no later final block rests on the devices' signed word alone.";
        rows.push(("warning", warning.into()));
    }
    rows.extend(signed.iter().flat_map(WhoSigned::rows));
    rows.extend([
        ("deposits", format!("{} credits", report.deposits)),
        (
            "forwarded",
            format!("{} payments; an account's payments in one forward are one credit", report.forwarded),
        ),
        ("withdrawals", format!("{} paid, {} waiting", report.paid, report.waiting)),
        ("payouts", report.payouts.to_string()),
        ("snapshots", format!("{} hold the true state", report.snapshots)),
        ("in the vault", Amount(report.holdings).to_string()),
        ("owed", Amount(report.owed).to_string()),
        ("reserve", Amount(report.reserve).to_string()),
    ]);
    rows.extend((report.stuck > Sats::ZERO).then(|| ("stuck", Amount(report.stuck).to_string())));
    rows.extend(audit::NOT_COVERED.map(|loss| ("not covered", loss.into())));
    let (code, passed) = match freshness {
        Freshness::BothLayers => (ExitCode::SUCCESS, "Passed"),
        Freshness::DevicesWord => (ON_THE_DEVICES_WORD.into(), "Passed, if the devices tell the truth"),
    };
    let claim = "every payment is the recorded one, once and in order, and the money is all there";
    rows.push(("", format!("\n{passed}: {claim}.")));
    let as_json = |vault: &Vault| json!({"epoch": vault.epoch(), "address": address(vault), "devices": vault.signers().devices(), "members": vault.signers().members()});
    let committees: Vec<_> = vaults.iter().map(as_json).collect();
    let mut verdict =
        json!({"passed": true, "genesis": genesis.hash(), "committees": committees, "figures": report});
    verdict["up_to_date_by"] = json!(freshness);
    verdict["not_covered"] = json!(audit::NOT_COVERED);
    if let Some(signed) = signed {
        signed.add_to(&mut verdict);
    }
    output.show(&verdict, &rows)?;
    Ok(code)
}

impl WhoSigned {
    fn rows(&self) -> impl Iterator<Item = (&'static str, String)> {
        let total = |&SignerTotal { key, layer, seated_for, transactions, inputs }| {
            (
                layer,
                format!(
                    "{} signed {transactions} of {seated_for} transactions, {inputs} inputs",
                    Bech32Key(key)
                ),
            )
        };
        self.entries.iter().map(|entry| ("signed", describe(entry))).chain(self.totals.iter().map(total))
    }

    fn add_to(&self, verdict: &mut serde_json::Value) {
        verdict["signed"] = json!(self.entries);
        verdict["signer_totals"] = json!(self.totals);
    }
}

fn describe(Signed { height, txid, inputs, epoch, spend_path, seats }: &Signed) -> String {
    let seats: Vec<_> = seats.iter().map(ToString::to_string).collect();
    format!(
        "{txid} at {height}, {} inputs of {epoch}, by the {}: {}",
        inputs.len(),
        spend_path.kind(),
        seats.join(" ")
    )
}
