//! What became of the deposits, and what those to deposit addresses cost.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use oracle::Spend;
use primitives::{BasaltHeight, Sats, VBytes};
use serde::Serialize;

use super::Percentiles;
use crate::evidence::{Analysis, Evidence};

/// The payments to deposit addresses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct AddressDeposits {
    /// How many were made.
    pub paid: usize,
    /// How many of them were credited.
    pub credited: usize,
    /// How many of them their clients announced, because they had waited.
    pub announced: usize,
    /// Mined to credited, in Basalt blocks. The deposit's own block counts as 1.
    pub wait_blocks: Option<Percentiles>,
    /// What they were charged.
    pub fee_sats: Option<Percentiles>,
    /// How many forwards were mined.
    pub forwards: usize,
    /// Their size.
    pub forward_vbytes: VBytes,
    /// The size of every sweep, and of every payout that paid no withdrawal, whichever coins they moved.
    pub recycle_vbytes: VBytes,
}

impl AddressDeposits {
    pub(super) fn of(evidence: &Evidence, analysis: &Analysis) -> Option<Self> {
        let (history, paid) = (&analysis.audit.history, &evidence.records.address_deposits);
        let credits = credits(evidence, analysis);
        let credited = || paid.keys().filter_map(|it| Some((history.forwarded.get(it)?, *credits.get(it)?)));
        let waits = credited().map(|(it, (_, height))| i64::from(height.plus(1).0.saturating_sub(it.made.0)));
        let fees =
            credited().map(|(it, (amount, _))| Sats::from(it.output.value).saturating_sub(amount).0 as i64);
        let size = |spends: &[&Spend]| VBytes(spends.iter().map(|spend| spend.size.0).sum());
        let (forwards, recycling): (Vec<_>, Vec<_>) = history
            .spends
            .iter()
            .filter(|spend| spend.payments.is_empty())
            .partition(|spend| spend.deposits > 0);
        (!paid.is_empty()).then(|| Self {
            paid: paid.len(),
            credited: credited().count(),
            announced: evidence.notes.announced.len(),
            wait_blocks: Percentiles::of(waits.collect()),
            fee_sats: Percentiles::of(fees.collect()),
            forwards: forwards.len(),
            forward_vbytes: size(&forwards),
            recycle_vbytes: size(&recycling),
        })
    }
}

/// What the final chain credited for each depositor's output, and Basalt's height then.
pub(super) fn credits(evidence: &Evidence, analysis: &Analysis) -> BTreeMap<OutPoint, (Sats, BasaltHeight)> {
    let recorded = evidence.records.larkspur.iter().flat_map(|block| {
        // A block's time is the start of its slot, which can be just before the Basalt block that buried its credits.
        let height =
            analysis.timeline.height_at(block.time_ms).max(block.basalt_height.plus(BURIED_DEPTH - 1));
        let undone = block.undone.iter().map(|credit| (credit, None));
        let made = block.credited.iter().map(move |credit| (credit, Some((credit.amount, height))));
        undone.chain(made).map(|(credit, outcome)| ((credit.deposit, credit.account), outcome))
    });
    let standing = BTreeMap::from_iter(recorded).into_iter().filter_map(|(key, last)| Some((key, last?)));
    let (recorded, history) = (BTreeMap::from_iter(standing), &analysis.audit.history);
    // An account's deposits in one forward share a credit, and the memo has each one's part.
    let forwarded = history.forwarded.iter().filter_map(|(&outpoint, deposit)| {
        let ((account, amount), forward) = (deposit.entry?, history.spends.get(deposit.spend)?);
        let &(_, height) = recorded.get(&(OutPoint::new(forward.txid, 0), account))?;
        Some((outpoint, (amount, height)))
    });
    recorded.iter().map(|(&(output, _), &credit)| (output, credit)).chain(forwarded).collect()
}
