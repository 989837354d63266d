//! The oracle's audit of a run, with the times at which things happened.

use bitcoin::TxOut;
use oracle::{Audit, Withdrawal};
use primitives::{BasaltHeight, FeeRate, Height, Millis, Sats, Seq};
use vault::Vault;

use super::ideal::{self, Comparison, Queued};
use super::{Evidence, Timeline};

/// What the chains say of one `withdraw` event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithdrawalOutcome {
    /// Its index in the scenario's events.
    pub event: usize,
    /// What it asks Basalt to pay.
    pub output: TxOut,
    /// Larkspur's height when its client signed it.
    pub submitted: Option<Height>,
    /// Basalt's height then.
    pub submitted_basalt_height: Option<BasaltHeight>,
    /// What its account paid on top, once it is recorded.
    pub fee: Option<Sats>,
    /// Its place in the final chain's order, and the block that records it.
    pub recorded: Option<(Seq, Height)>,
    /// When it reached depth 12, and Basalt's height then.
    pub depth12: Option<(Millis, BasaltHeight)>,
    /// When Basalt first accepted a transaction that pays it.
    pub accepted: Option<Millis>,
    /// The block that pays it.
    pub mined: Option<BasaltHeight>,
    /// How it fared beside the ideal payer, once it is at depth 12.
    pub comparison: Option<Comparison>,
}

impl WithdrawalOutcome {
    /// Depth 12 to mined. After a Basalt reorg heights are not in the order of time, so it is at least 1.
    pub fn wait_blocks(&self) -> Option<i64> {
        Some(self.mined?.0.saturating_sub(self.depth12?.1.0).max(1).into())
    }

    /// The same from submission, which includes any time that the price or full blocks kept it waiting.
    pub fn whole_wait_blocks(&self) -> Option<i64> {
        Some(self.mined?.0.saturating_sub(self.submitted_basalt_height?.0).max(1).into())
    }

    /// What the wait from depth 12 would have been with the ideal payer.
    pub fn ideal_wait_blocks(&self) -> Option<i64> {
        Some(self.comparison.as_ref()?.ideal.0.saturating_sub(self.depth12?.1.0).into())
    }

    /// The same without the empty blocks of a reorg.
    pub fn reachable_wait_blocks(&self) -> Option<i64> {
        Some(self.comparison.as_ref()?.reachable.0.saturating_sub(self.depth12?.1.0).into())
    }

    /// Submission to recorded. A reorg can record a request below the height at which it was made, so it is at least 1.
    pub fn recording_wait_blocks(&self) -> Option<i64> {
        i64::try_from(self.recorded?.1.since(self.submitted?).max(1)).ok()
    }

    /// Depth 12 to accepted.
    pub fn signing_wait_ms(&self) -> Option<i64> {
        Some(self.accepted?.0 as i64 - self.depth12?.0.0 as i64)
    }
}

/// What the two chains and Basalt's log show.
pub struct Analysis {
    /// What the chains show.
    pub audit: Audit,
    /// One for each withdrawal, in the order of the events.
    pub outcomes: Vec<WithdrawalOutcome>,
    /// Basalt's clock.
    pub timeline: Timeline,
    /// What kept part of the evidence from being read.
    pub gap: Option<String>,
}

impl Analysis {
    /// Reads the chains and Basalt's log, and adds the closing market fee rate from that log to the records.
    pub fn of(evidence: &mut Evidence) -> Self {
        let audit = Audit::of(&evidence.records, |signers| Vault::new(signers.clone()));
        let owed: Vec<_> =
            (0..audit.queue.len()).map(|seq| Some(audit.queued(seq)?.output.clone())).collect();
        let (timeline, gap) = match Timeline::read(evidence, &audit.history, &owed) {
            Ok(timeline) => (timeline, None),
            Err(error) => {
                (Timeline::default(), Some(format!("Basalt's acceptance log cannot be read: {error}")))
            }
        };
        let records = &mut evidence.records;
        records.market = timeline.market.map(|rate| FeeRate::from_sat_per_kvb(rate.fee(1_000).to_sat()));
        let outcome = |&Withdrawal { event, ref output, fee, recorded, mined, .. }: &Withdrawal| {
            let depth12 = recorded.and_then(|(_, height)| records.depth12.get(&height));
            let submitted = records.submitted.get(&event).and_then(|request| request.submitted_at);
            WithdrawalOutcome {
                event,
                output: output.clone(),
                submitted: submitted.map(|(height, _)| height),
                submitted_basalt_height: submitted.map(|(_, time)| timeline.height_at(time)),
                fee,
                recorded,
                depth12: depth12.map(|&time| (time, timeline.height_at(time))),
                accepted: recorded.and_then(|(seq, _)| Some(timeline.first_accepted(seq.0 as usize)?.0)),
                mined,
                comparison: None,
            }
        };
        let mut outcomes = Vec::from_iter(audit.withdrawals.iter().map(outcome));
        compare_with_the_ideal(&mut outcomes, evidence, &timeline);
        Self { audit, outcomes, timeline, gap }
    }
}

/// Ordered payments form one cluster of Basalt's mempool. The ideal payer's room is the size of the largest transaction, which leaves
/// the last hundredth of that cluster for inputs and change.
fn compare_with_the_ideal(outcomes: &mut [WithdrawalOutcome], evidence: &Evidence, timeline: &Timeline) {
    let queued = |outcome: &WithdrawalOutcome| {
        let (seq, recorded) = outcome.recorded?;
        Some(Queued {
            vbytes: outcome.output.size() as u64,
            recorded,
            due: outcome.depth12?.1.plus(1),
            sealed: evidence.notes.sealed.range(recorded..).next().map(|(_, &time)| time),
            accepted_after: timeline.first_accepted(seq.0 as usize).map(|(_, earlier)| earlier),
            mined: outcome.mined,
        })
    };
    let mut deep = Vec::from_iter(outcomes.iter_mut().filter_map(|it| Some((queued(it)?, it))));
    deep.sort_by_key(|(_, outcome)| outcome.recorded);
    let (queue, outcomes): (Vec<_>, Vec<_>) = deep.into_iter().unzip();
    let compared = ideal::compare(&queue, &timeline.blocks, evidence.records.genesis.params.max_tx_size.0);
    outcomes.into_iter().zip(compared).for_each(|(outcome, it)| outcome.comparison = Some(it));
}
