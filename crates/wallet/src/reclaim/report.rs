//! Telling the owner what became of each payment, and how far the search went.

use bitcoin::{OutPoint, Txid};
use books::basalt::Utxo;
use primitives::Sats;
use serde::Serialize;
use vault::{DepositAddress, OWN_NUMBER, RECLAIM_AFTER_BLOCKS};

use super::scan::{Heights, Scan};
use crate::amount::Amount;
use crate::output::{Output, advise, roughly};

const SEND_AGAIN: &str = "After the next Basalt block, run the same command again, with the same address. No payment can be reclaimed twice.";
const OUTBID: &str = "Wait until the market falls and Basalt mines it, or run the same command with a --fee-rate that pays more. No payment can be reclaimed twice.";
const UNDONE: &str = "If your books take back the feed's `undone` entries, run the command again with --undone. Otherwise use `larkspur wallet reclaim`, and do so before the address's keys are released.";
const TRY_LATER: &str = "Run the command again later, unless `larkspur wallet deposits` shows that the payments have been forwarded.";

/// What came of one payment.
#[derive(Serialize)]
pub(super) struct Outcome {
    pub(super) deposit: OutPoint,
    pub(super) paid: Sats,
    pub(super) customer: Option<u32>,
    #[serde(flatten)]
    pub(super) result: Attempt,
}

impl Outcome {
    pub(super) fn of(address: &DepositAddress, utxo: &Utxo, result: Attempt) -> Self {
        Self {
            deposit: utxo.outpoint,
            paid: utxo.output.value.into(),
            customer: address.terms().customer,
            result,
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub(super) enum Attempt {
    Sent {
        txid: Txid,
        fee: Sats,
    },
    /// Basalt's answer was lost, so it may have taken the reclaim.
    MaybeSent {
        txid: Txid,
        reason: String,
    },
    /// An earlier reclaim or a forward waits in the mempool, and this one could not replace it.
    BeingSpent {
        txid: Txid,
        /// Its fees, if it pays less than the market.
        #[serde(skip_serializing_if = "Option::is_none")]
        fee_to_beat: Option<Sats>,
    },
    TooEarly {
        blocks_left: u32,
    },
    Refused {
        reason: String,
    },
    /// It cannot be reclaimed now, and could be only at a very low fee rate. Any stranger can send such dust, so it does not count as money left behind.
    Dust,
    /// Its account has kept the credit, although a deep reorg has undone the forward. Deposited again, it gets a second entry in the feed.
    Credited,
}

/// An outcome as programs get it.
#[derive(Serialize)]
struct Entry<'a> {
    #[serde(flatten)]
    outcome: &'a Outcome,
    scanned: Option<Heights>,
}

/// It fails unless a reclaim was sent, none is left to send, and the scan has read all that it was asked to.
pub(super) fn report(
    output: Output,
    outcomes: &[Outcome],
    block_seconds: Option<f64>,
    scan: Option<&Scan>,
) -> anyhow::Result<()> {
    let mut lines = Vec::from_iter(outcomes.iter().map(|it| line(it, block_seconds)));
    match scan {
        None if outcomes.is_empty() => {
            return Err(
                advise("this node knows nothing to reclaim", "Add --scan to search Basalt itself.").into()
            );
        }
        Some(_) if outcomes.is_empty() => lines.push("no unspent payment was found".into()),
        _ => {}
    }
    let is_any_sent = outcomes.iter().any(|it| matches!(it.result, Attempt::Sent { .. }));
    let left =
        outcomes.iter().filter(|it| matches!(it.result, Attempt::TooEarly { .. } | Attempt::Refused { .. }));
    let left: Sats = left.map(|it| it.paid).sum();
    let has_undone = outcomes.iter().any(|it| matches!(it.result, Attempt::Credited));
    let is_in_doubt =
        outcomes.iter().any(|it| matches!(it.result, Attempt::MaybeSent { .. } | Attempt::BeingSpent { .. }));
    let what_to_do = match (scan.and_then(|it| it.blind_spot), is_any_sent, left) {
        (Some((reason, what_to_do)), ..) => {
            lines.push(format!("some payments may not have been found: {reason}"));
            what_to_do.into()
        }
        _ if outcomes
            .iter()
            .any(|it| matches!(it.result, Attempt::BeingSpent { fee_to_beat: Some(_), .. })) =>
        {
            OUTBID.into()
        }
        _ if is_in_doubt => SEND_AGAIN.into(),
        _ if has_undone => UNDONE.into(),
        (_, false, Sats::ZERO) => "Nothing was sent.".into(),
        (_, false, _) => format!("Nothing was sent. {TRY_LATER}"),
        (_, true, Sats::ZERO) => return show(output, outcomes, lines, scan),
        (_, true, _) => format!("{} is left behind. {TRY_LATER}", Amount(left)),
    };
    lines.extend(scan.map(Scan::extent));
    Err(advise(lines.join(".\n"), what_to_do).into())
}

fn show(
    output: Output,
    outcomes: &[Outcome],
    mut lines: Vec<String>,
    scan: Option<&Scan>,
) -> anyhow::Result<()> {
    match scan {
        Some(scan) => lines.push(format!("{}.", scan.extent())),
        None => eprintln!("These are the payments that the node knows. Add --scan to search Basalt itself."),
    }
    let entries =
        Vec::from_iter(outcomes.iter().map(|outcome| Entry { outcome, scanned: scan.map(|it| it.heights) }));
    output.show(&entries, &Vec::from_iter(lines.into_iter().map(|line| ("", line))))
}

fn line(Outcome { deposit, paid, customer, result }: &Outcome, block_seconds: Option<f64>) -> String {
    let result = match result {
        Attempt::Sent { txid, fee } => format!("is sent back by {txid}, for a fee of {fee}"),
        Attempt::MaybeSent { txid, reason } => format!("may have been sent back by {txid}: {reason}"),
        Attempt::BeingSpent { txid, fee_to_beat } => {
            let stalled = fee_to_beat.map(|it| {
                format!(", which pays less than the market, and which only a fee of over {it} replaces")
            });
            format!(
                "is already being spent by {txid}, an earlier reclaim or a forward{}",
                stalled.unwrap_or_default()
            )
        }
        Attempt::TooEarly { blocks_left } => {
            let wait =
                block_seconds.map(|it| format!(", in about {}", roughly(f64::from(*blocks_left) * it)));
            format!(
                "can be reclaimed only after {blocks_left} more Basalt blocks{}",
                wait.unwrap_or_default()
            )
        }
        Attempt::Refused { reason } => format!("cannot be reclaimed now: {reason}"),
        Attempt::Credited => {
            "was credited before a reorg undid its forward or its redeposit, and is left".into()
        }
        Attempt::Dust => format!(
            "is dust, and is left. After {RECLAIM_AFTER_BLOCKS} blocks, --fee-rate 0.1 can send it to a P2WPKH address"
        ),
    };
    let whose =
        customer.filter(|&it| it != OWN_NUMBER).map(|it| format!(" of customer {it}")).unwrap_or_default();
    format!("{}{whose} at {deposit} {result}", Amount(*paid))
}
