//! How fast and how cheaply a run paid, worked out from the two chains and Basalt's log.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::roles::{Roles, usage_by_role};
use super::stats::{chain_hours, ratio};
use super::{
    AddressDeposits, Lateness, NetworkFigures, Percentiles, Recycle, RecycleCpu, Reserve, RoleUsage, Term,
    Upkeep, costs,
};
use crate::cluster::NodeId;
use crate::evidence::{Analysis, Availability, Evidence, WithdrawalOutcome};
use crate::scenario::Scenario;
use oracle::{Election, Spend, VaultHistory};
use primitives::{BasaltHeight, Sats};

/// The figures of one run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// How many paid withdrawals the figures below are taken from.
    pub withdrawals_measured: usize,
    /// The rate at which they reached depth 12, in an hour of chain time.
    pub withdrawals_per_hour: Option<f64>,
    /// The rate at which Basalt accepted them, in an hour of real time, from the first to the last.
    pub accepted_per_real_hour: Option<f64>,
    /// Depth 12 to mined, in Basalt blocks. The very next block counts as 1.
    pub wait_blocks: Option<Percentiles>,
    /// The same for the ideal payer, on this run's blocks and queue.
    pub ideal_wait_blocks: Option<Percentiles>,
    /// The same if it has no room in the empty blocks of a staged reorg, which no real payer has.
    pub reachable_wait_blocks: Option<Percentiles>,
    /// Submission to mined, in Basalt blocks. Unlike the waits from depth 12, it shows a price that keeps users out.
    pub wait_from_submission_blocks: Option<Percentiles>,
    /// What held those that waited longer than with the ideal payer.
    pub late: Vec<Lateness>,
    /// The part of their seals that round 0 decided. The newest seal is read four times a second, so a fast run has only a sample.
    pub share_of_seals_in_round_0: Option<f64>,
    /// Submission to recorded, in Larkspur blocks. The very next block counts as 1.
    pub recording_wait_blocks: Option<Percentiles>,
    /// The same for the account that made the most of them.
    pub busiest_account_recording_wait_blocks: Option<Percentiles>,
    /// What they paid as fees.
    pub withdrawal_fee_sats: Option<Percentiles>,
    /// What all requests paid into the reserve.
    pub request_fees: Sats,
    /// How many accounts transfers opened.
    pub accounts_opened: usize,
    /// The part of them that the very next block paid.
    pub share_in_first_block: Option<f64>,
    /// Depth 12 to accepted by Basalt, in real milliseconds.
    pub signing_wait_ms: Option<Percentiles>,
    /// The mean of that wait.
    pub mean_signing_wait_ms: Option<f64>,
    /// That mean over Basalt's block interval. While it is small, it is the share that must miss a block, whatever the run's luck.
    pub mean_signing_wait_over_interval: Option<f64>,
    /// The size of the payouts that paid them, for each payment.
    pub vbytes_per_withdrawal: Option<f64>,
    /// What those payouts paid Basalt, over the market rate times their size.
    pub payout_fees_over_market: Option<f64>,
    /// The same for every vault spend of the run, sweeps and forwards included.
    pub fees_over_market: Option<f64>,
    /// The size of all the sweeps of the run, for each coin that they moved.
    pub vbytes_per_swept_coin: Option<f64>,
    /// All that the vault paid Basalt.
    pub fees_paid: Sats,
    /// The payments to deposit addresses, if there were any.
    pub address_deposits: Option<AddressDeposits>,
    /// How the fee reserve fared.
    pub reserve: Reserve,
    /// The most payments in one Basalt block.
    pub most_payments_in_a_block: usize,
    /// One for each election that closed.
    pub elections: Vec<Election>,
    /// One for each change of office.
    pub recycles: Vec<Recycle>,
    /// The waits of the withdrawals that reached depth 12 during the first of them, whether they are measured or not.
    pub during_recycle: Option<Waits>,
    /// What the first of them cost, if nothing else went on.
    pub recycle_cpu: Option<RecycleCpu>,
    /// One for each signer set that was in office.
    pub terms: Vec<Term>,
    /// What was done to keep the network going.
    #[serde(flatten)]
    pub upkeep: Upkeep,
    /// How many payouts paid the measured withdrawals.
    pub payouts: usize,
    /// How the nodes held up.
    pub service: Availability,
    /// How well blocks travelled.
    pub network: NetworkFigures,
    /// For each purpose, the most times that one device has used its key since it last started.
    pub device_operations: BTreeMap<String, u64>,
    /// What each kind of process cost.
    pub roles: Vec<RoleUsage>,
}

/// How long some withdrawals waited.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waits {
    /// How many they are.
    pub withdrawals: usize,
    /// Depth 12 to mined, in Basalt blocks.
    pub wait_blocks: Percentiles,
    /// The same for the ideal payer.
    pub ideal_wait_blocks: Percentiles,
    /// The part of them that the very next block paid.
    pub share_in_first_block: f64,
    /// Depth 12 to accepted by Basalt, in real milliseconds.
    pub signing_wait_ms: Percentiles,
}

impl Waits {
    fn of(outcomes: &[&WithdrawalOutcome]) -> Option<Self> {
        let blocks: Vec<i64> = outcomes.iter().filter_map(|outcome| outcome.wait_blocks()).collect();
        let paid = outcomes.iter().filter(|outcome| outcome.mined.is_some());
        let at_once = blocks.iter().filter(|&&wait| wait == 1).count();
        Some(Self {
            withdrawals: blocks.len(),
            share_in_first_block: ratio(at_once as f64, blocks.len() as f64)?,
            wait_blocks: Percentiles::of(blocks)?,
            ideal_wait_blocks: Percentiles::of(paid.filter_map(|it| it.ideal_wait_blocks()).collect())?,
            signing_wait_ms: Percentiles::of(
                outcomes.iter().filter_map(|outcome| outcome.signing_wait_ms()).collect(),
            )?,
        })
    }

    fn during(recycle: &Recycle, evidence: &Evidence, analysis: &Analysis) -> Option<Self> {
        let (from, to) = recycle.span(evidence, analysis)?;
        let is_within =
            |outcome: &&WithdrawalOutcome| outcome.depth12.is_some_and(|(at, _)| (from..=to).contains(&at));
        Self::of(&Vec::from_iter(analysis.outcomes.iter().filter(is_within)))
    }
}

impl Figures {
    pub(super) fn of(
        scenario: &Scenario,
        evidence: &Evidence,
        analysis: &Analysis,
        nodes: usize,
        is_measured: impl Fn(&WithdrawalOutcome) -> bool,
    ) -> Self {
        let history = &analysis.audit.history;
        let measured: Vec<&WithdrawalOutcome> = analysis
            .outcomes
            .iter()
            .filter(|outcome| outcome.mined.is_some() && is_measured(outcome))
            .collect();
        let waits = Waits::of(&measured);
        let payout_of =
            |outcome: &&WithdrawalOutcome| Some(history.payments.get(outcome.recorded?.0.0 as usize)?.spend);
        let payouts: BTreeSet<usize> = measured.iter().filter_map(payout_of).collect();
        let payouts = || payouts.iter().filter_map(|&place| history.spends.get(place));
        let times = || measured.iter().filter_map(|outcome| Some(outcome.depth12?.0));
        let span = times().max().unwrap_or_default().since(times().min().unwrap_or_default());

        let accepted = || measured.iter().filter_map(|outcome| outcome.accepted);
        let accepting = accepted().max().unwrap_or_default().since(accepted().min().unwrap_or_default());
        let recycles = Recycle::all(evidence, history);
        let roles = Roles::new(evidence, nodes);
        let recording = |outcomes: &[&WithdrawalOutcome]| {
            Percentiles::of(outcomes.iter().filter_map(|outcome| outcome.recording_wait_blocks()).collect())
        };
        let spread = |of: fn(&_) -> _| Percentiles::of(measured.iter().copied().filter_map(of).collect());
        let mean_signing_wait_ms = waits.map(|it| it.signing_wait_ms.mean);
        let interval =
            evidence.records.genesis.real_time(evidence.records.genesis.params.basalt_block_seconds);
        Self {
            mean_signing_wait_ms,
            mean_signing_wait_over_interval: mean_signing_wait_ms
                .and_then(|mean| ratio(mean, interval.0 as f64)),
            recording_wait_blocks: recording(&measured),
            busiest_account_recording_wait_blocks: recording(&of_busiest_account(evidence, &measured)),
            withdrawal_fee_sats: Percentiles::of(
                measured.iter().filter_map(|outcome| outcome.fee?.0.try_into().ok()).collect(),
            ),
            request_fees: analysis.audit.charges.fees,
            accounts_opened: analysis.audit.charges.accounts_opened,
            accepted_per_real_hour: ratio(measured.len() as f64 * 3_600_000.0, accepting.0 as f64),
            withdrawals_measured: measured.len(),
            withdrawals_per_hour: ratio(measured.len() as f64, chain_hours(evidence, span)),
            share_in_first_block: waits.map(|it| it.share_in_first_block),
            wait_blocks: waits.map(|it| it.wait_blocks),
            ideal_wait_blocks: waits.map(|it| it.ideal_wait_blocks),
            reachable_wait_blocks: spread(WithdrawalOutcome::reachable_wait_blocks),
            wait_from_submission_blocks: spread(WithdrawalOutcome::whole_wait_blocks),
            late: Lateness::all(&measured),
            share_of_seals_in_round_0: share_of_seals_in_round_0(evidence, &measured),
            signing_wait_ms: waits.map(|it| it.signing_wait_ms),
            vbytes_per_withdrawal: ratio(
                payouts().map(|payout| payout.size.0 as f64).sum(),
                payouts().map(|payout| payout.payments.len() as f64).sum(),
            ),
            vbytes_per_swept_coin: vbytes_per_swept_coin(history),
            payout_fees_over_market: over_market(analysis, payouts()),
            fees_over_market: over_market(analysis, history.spends.iter()),
            fees_paid: history.spends.iter().filter(|spend| spend.deposits == 0).map(|spend| spend.fee).sum(),
            address_deposits: AddressDeposits::of(evidence, analysis),
            reserve: Reserve::of(evidence, analysis),
            most_payments_in_a_block: most_payments_in_a_block(history),
            during_recycle: recycles.first().and_then(|first| Waits::during(first, evidence, analysis)),
            recycle_cpu: recycles.first().and_then(|first| RecycleCpu::of(first, evidence, analysis, &roles)),
            elections: analysis.audit.elections.clone(),
            recycles,
            terms: costs::terms(evidence, analysis, &roles),
            upkeep: Upkeep::of(scenario, evidence, analysis),
            payouts: payouts().count(),
            service: evidence.notes.service,
            network: NetworkFigures::of(evidence.metrics.values()),
            device_operations: device_operations(evidence),
            roles: usage_by_role(evidence, &roles),
        }
    }
}

fn device_operations(evidence: &Evidence) -> BTreeMap<String, u64> {
    let mut most = BTreeMap::<String, u64>::new();
    let devices = evidence.metrics.iter().filter(|(node, _)| matches!(node, NodeId::Device(_)));
    for (purpose, &count) in devices.flat_map(|(_, metrics)| &metrics.key_operations) {
        most.entry(purpose.clone()).and_modify(|it| *it = count.max(*it)).or_insert(count);
    }
    most
}

fn most_payments_in_a_block(history: &VaultHistory) -> usize {
    let mut by_block = BTreeMap::<BasaltHeight, usize>::new();
    for spend in &history.spends {
        *by_block.entry(spend.height).or_default() += spend.payments.len();
    }
    by_block.into_values().max().unwrap_or(0)
}

fn share_of_seals_in_round_0(evidence: &Evidence, measured: &[&WithdrawalOutcome]) -> Option<f64> {
    let heights = || measured.iter().filter_map(|outcome| Some(outcome.recorded?.1));
    let rounds = evidence.notes.seal_rounds.range(heights().min()?..=heights().max()?);
    ratio(rounds.clone().filter(|&(_, &round)| round == 0).count() as f64, rounds.count() as f64)
}

fn of_busiest_account<'a>(
    evidence: &Evidence,
    outcomes: &[&'a WithdrawalOutcome],
) -> Vec<&'a WithdrawalOutcome> {
    let mut by_account = BTreeMap::<_, Vec<_>>::new();
    for &outcome in outcomes {
        by_account
            .entry(evidence.records.submitted.get(&outcome.event).map(|asked| asked.account))
            .or_default()
            .push(outcome);
    }
    by_account.into_values().max_by_key(Vec::len).unwrap_or_default()
}

fn vbytes_per_swept_coin(history: &VaultHistory) -> Option<f64> {
    let is_sweep = |spend: &&Spend| spend.is_sweep();
    let coins = history.coins.values().filter_map(|coin| history.spender(coin)).filter(is_sweep).count();
    ratio(history.spends.iter().filter(is_sweep).map(|sweep| sweep.size.0 as f64).sum(), coins as f64)
}

fn over_market<'a>(analysis: &Analysis, spends: impl Iterator<Item = &'a Spend>) -> Option<f64> {
    let priced = spends
        .filter_map(|spend| Some((spend.fee, analysis.timeline.mined(spend.height)?.1.fee(spend.size.0))));
    let (paid, market) = priced
        .fold((Sats::ZERO, Sats::ZERO), |(paid, market), (fee, price)| (paid + fee, market + price.into()));
    ratio(paid.0 as f64, market.0 as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_ignores_the_slowest_hundredth_and_no_more() {
        let waits = |slow| Percentiles::of([vec![1; 200 - slow], vec![9; slow]].concat()).unwrap();
        assert_eq!((waits(2).p99, waits(2).max), (1, 9));
        assert_eq!((waits(3).p95, waits(3).p99), (1, 9));
        assert_eq!(Percentiles::of(Vec::new()), None);
    }
}
