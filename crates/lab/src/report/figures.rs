//! How fast and how cheaply a run paid, worked out from the two chains and Basalt's log.

use std::collections::{BTreeMap, BTreeSet};

use chain::Millis;
use serde::Serialize;
use vault::{BasaltHeight, Epoch, Sats};

use super::{NetworkFigures, RecycleCpu, Term, costs};
use crate::check::{Audit, Comeback, Evidence, Fate, Meters, Spend, Trail};
use crate::cluster::{NodeId, ProcessId, Usage};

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
    pub wait_blocks: Option<Spread>,
    /// The part of them that the very next block paid.
    pub share_in_first_block: Option<f64>,
    /// Depth 12 to accepted by Basalt, in real milliseconds.
    pub signing_wait_ms: Option<Spread>,
    /// The size of the payouts that paid them, for each payment.
    pub vbytes_per_withdrawal: Option<f64>,
    /// What those payouts paid Basalt, over the market rate times their size.
    pub payout_fees_over_market: Option<f64>,
    /// The same for every vault spend of the run, sweeps included.
    pub fees_over_market: Option<f64>,
    /// All that the vault paid Basalt.
    pub fees_paid: Sats,
    /// The most payments in one Basalt block.
    pub most_payments_in_a_block: usize,
    /// One for each change of office.
    pub recycles: Vec<Recycle>,
    /// The waits of the withdrawals that reached depth 12 during the first of them, whether they are measured or not.
    pub during_recycle: Option<Waits>,
    /// What the first of them cost, if nothing else went on.
    pub recycle_cpu: Option<RecycleCpu>,
    /// One for each signer set that was in office.
    pub terms: Vec<Term>,
    /// One for each restart.
    pub comebacks: Vec<Comeback>,
    /// How well blocks travelled.
    pub network: NetworkFigures,
    /// What each kind of process cost.
    pub roles: Vec<RoleUsage>,
}

/// How long some withdrawals waited.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waits {
    /// How many they are.
    pub withdrawals: usize,
    /// Depth 12 to mined, in Basalt blocks.
    pub wait_blocks: Spread,
    /// The part of them that the very next block paid.
    pub share_in_first_block: f64,
    /// Depth 12 to accepted by Basalt, in real milliseconds.
    pub signing_wait_ms: Spread,
}

/// Nearest-rank percentiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: i64,
    /// All but the slowest twentieth.
    pub p95: i64,
    /// All but the slowest hundredth.
    pub p99: i64,
    /// The slowest.
    pub max: i64,
}

/// The move of the coins that older addresses held when a signer set took office. Spans are in Basalt blocks from
/// then, and are missing if the run ended first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Recycle {
    /// The set that took office.
    pub epoch: Epoch,
    /// Basalt's height then.
    pub in_office_basalt_height: BasaltHeight,
    /// How many coins there were to move.
    pub coins: usize,
    /// Their value.
    pub value: Sats,
    /// Until the baton was handed over.
    pub blocks_to_handover: Option<u32>,
    /// Until nine tenths of the value had moved.
    pub blocks_to_90_percent: Option<u32>,
    /// Until the last coin that moved at all had moved.
    pub blocks_to_last_sweep: Option<u32>,
    /// How many never moved.
    pub coins_left: usize,
}

/// The cost of the processes in one role.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RoleUsage {
    /// `device`, `member` (a producer that was ever in office), `producer` or `basalt`.
    pub role: &'static str,
    /// How many had it.
    pub processes: usize,
    /// The most memory that any of them ever held.
    pub peak_mib: f64,
    /// Their CPU time together.
    pub cpu_seconds: f64,
    /// That of the busiest.
    pub most_cpu_seconds: f64,
    /// The part of a core that one of them used, on average over the run.
    pub cores_each: f64,
    /// What one of them sent to its peers in a real second, on average. Only those that answered at the end count.
    pub sent_kib_per_second: Option<f64>,
    /// What it received.
    pub received_kib_per_second: Option<f64>,
}

impl Spread {
    pub(super) fn of(mut samples: Vec<i64>) -> Option<Self> {
        samples.sort_unstable();
        let at =
            |percent: usize| samples.get((samples.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        Some(Self { p50: at(50)?, p95: at(95)?, p99: at(99)?, max: at(100)? })
    }
}

impl Waits {
    fn of(fates: &[&Fate]) -> Option<Self> {
        let blocks: Vec<i64> = fates.iter().filter_map(|fate| fate.wait_blocks()).collect();
        let at_once = blocks.iter().filter(|&&wait| wait == 1).count();
        Some(Self {
            withdrawals: blocks.len(),
            share_in_first_block: ratio(at_once as f64, blocks.len() as f64)?,
            wait_blocks: Spread::of(blocks)?,
            signing_wait_ms: Spread::of(fates.iter().filter_map(|fate| fate.signing_wait_ms()).collect())?,
        })
    }

    fn during(recycle: &Recycle, evidence: &Evidence, audit: &Audit) -> Option<Self> {
        let (from, to) = recycle.span(evidence, audit)?;
        let is_within = |fate: &&Fate| fate.depth12.is_some_and(|(at, _)| (from..=to).contains(&at));
        Self::of(&Vec::from_iter(audit.fates.iter().filter(is_within)))
    }
}

impl Fate {
    /// Depth 12 to mined. After a Basalt reorg heights are not in the order of time, so it is at least 1.
    pub fn wait_blocks(&self) -> Option<i64> {
        Some(self.mined?.0.saturating_sub(self.depth12?.1.0).max(1).into())
    }

    /// Depth 12 to accepted.
    pub fn signing_wait_ms(&self) -> Option<i64> {
        Some(self.accepted?.0 as i64 - self.depth12?.0.0 as i64)
    }
}

impl Figures {
    pub(super) fn of(
        evidence: &Evidence,
        audit: &Audit,
        nodes: usize,
        is_measured: impl Fn(&Fate) -> bool,
    ) -> Self {
        let trail = &audit.trail;
        let measured: Vec<&Fate> =
            audit.fates.iter().filter(|fate| fate.mined.is_some() && is_measured(fate)).collect();
        let waits = Waits::of(&measured);
        let payout_of = |fate: &&Fate| Some(trail.payments.get(fate.recorded?.0.0 as usize)?.spend);
        let payouts: BTreeSet<usize> = measured.iter().filter_map(payout_of).collect();
        let payouts = || payouts.iter().filter_map(|&place| trail.spends.get(place));
        let times = || measured.iter().filter_map(|fate| Some(fate.depth12?.0));
        let span = times().max().unwrap_or_default().since(times().min().unwrap_or_default());

        let mut by_block = BTreeMap::<BasaltHeight, usize>::new();
        for spend in &trail.spends {
            *by_block.entry(spend.height).or_default() += spend.payments.len();
        }
        let accepted = || measured.iter().filter_map(|fate| fate.accepted);
        let accepting = accepted().max().unwrap_or_default().since(accepted().min().unwrap_or_default());
        let recycles = Vec::from_iter(offices(evidence).into_iter().skip(1).map(|it| Recycle::of(trail, it)));
        let roles = Roles::new(evidence, nodes);
        Self {
            accepted_per_real_hour: ratio(measured.len() as f64 * 3_600_000.0, accepting.0 as f64),
            withdrawals_measured: measured.len(),
            withdrawals_per_hour: ratio(measured.len() as f64, super::chain_hours(evidence, span)),
            share_in_first_block: waits.map(|it| it.share_in_first_block),
            wait_blocks: waits.map(|it| it.wait_blocks),
            signing_wait_ms: waits.map(|it| it.signing_wait_ms),
            vbytes_per_withdrawal: ratio(
                payouts().map(|payout| payout.size.0 as f64).sum(),
                payouts().map(|payout| payout.payments.len() as f64).sum(),
            ),
            payout_fees_over_market: over_market(audit, payouts()),
            fees_over_market: over_market(audit, trail.spends.iter()),
            fees_paid: trail.spends.iter().map(|spend| spend.fee).sum(),
            most_payments_in_a_block: by_block.into_values().max().unwrap_or(0),
            during_recycle: recycles.first().and_then(|first| Waits::during(first, evidence, audit)),
            recycle_cpu: recycles.first().and_then(|first| RecycleCpu::of(first, evidence, audit, &roles)),
            recycles,
            terms: costs::terms(evidence, audit, &roles),
            comebacks: evidence.comebacks.clone(),
            network: NetworkFigures::of(evidence.meters.values()),
            roles: usage_by_role(evidence, &roles),
        }
    }
}

impl Recycle {
    fn of(trail: &Trail, (epoch, began): (Epoch, BasaltHeight)) -> Self {
        let handover =
            trail.spends.iter().find(|spend| spend.baton_to >= Some(epoch)).map(|spend| spend.height);
        // Deposits go to the old address until the handover is mined, so the coins are counted then.
        let counted = handover.unwrap_or(BasaltHeight::MAX);
        let old = trail.coins.values().filter(|coin| coin.epoch < epoch && coin.made <= counted);
        let old = old.map(|coin| (trail.spender(coin).map(|spend| spend.height), coin.value));
        let (mut moved, left): (Vec<_>, Vec<_>) = old
            .filter(|(spent, _)| spent.is_none_or(|spent| spent >= counted))
            .partition(|(spent, _)| spent.is_some());
        moved.sort_unstable();

        let value: Sats = moved.iter().chain(&left).map(|(_, value)| value).sum();
        let mut so_far = Sats::ZERO;
        let most = moved.iter().find(|(_, coin)| {
            so_far += *coin;
            so_far.saturating_mul(10) >= value.saturating_mul(9)
        });
        let blocks = |height: Option<BasaltHeight>| Some(height?.0.saturating_sub(began.0));
        Self {
            epoch,
            in_office_basalt_height: began,
            coins: moved.len() + left.len(),
            value,
            blocks_to_handover: blocks(handover),
            blocks_to_90_percent: blocks(most.and_then(|coin| coin.0)),
            blocks_to_last_sweep: blocks(moved.last().and_then(|coin| coin.0)),
            coins_left: left.len(),
        }
    }

    /// From when its election was at depth 12, or from the last Basalt block before it took office if that is
    /// later, to the block of its last sweep or else to the end of the run.
    pub(super) fn span(&self, evidence: &Evidence, audit: &Audit) -> Option<(Millis, Millis)> {
        let mined = |blocks| Some(audit.timeline.mined(self.in_office_basalt_height.plus(blocks))?.0);
        let elected = evidence.depth12.get(&evidence.genesis.params.closing_height(self.epoch)).copied();
        Some((mined(0).max(elected)?, self.blocks_to_last_sweep.and_then(mined).unwrap_or(evidence.ended)))
    }
}

fn offices(evidence: &Evidence) -> BTreeMap<Epoch, BasaltHeight> {
    evidence
        .committees
        .values()
        .flatten()
        .map(|office| (office.epoch, office.in_office_basalt_height))
        .collect()
}

fn over_market<'a>(audit: &Audit, spends: impl Iterator<Item = &'a Spend>) -> Option<f64> {
    let priced =
        spends.filter_map(|spend| Some((spend.fee, audit.timeline.mined(spend.height)?.1.fee(spend.size.0))));
    let (paid, market) = priced
        .fold((Sats::ZERO, Sats::ZERO), |(paid, market), (fee, price)| (paid + fee, market + price.into()));
    ratio(paid.0 as f64, market.0 as f64)
}

/// Tells the producer processes that ever held a member's key from the others.
pub(super) struct Roles {
    members: BTreeSet<usize>,
}

impl Roles {
    fn new(evidence: &Evidence, nodes: usize) -> Self {
        let members: BTreeSet<_> =
            evidence.committees.values().flatten().flat_map(|c| &c.members).map(|m| m.key).collect();
        let keys = evidence.genesis.advertised.iter().enumerate().filter(|(_, key)| members.contains(key));
        Self { members: keys.map(|(number, _)| number % nodes.max(1)).collect() }
    }

    pub(super) fn of(&self, process: ProcessId) -> &'static str {
        match process {
            ProcessId::Basalt => "basalt",
            ProcessId::Node(NodeId::Device(_)) => "device",
            ProcessId::Node(NodeId::Producer(number)) if self.members.contains(&number) => "member",
            ProcessId::Node(NodeId::Producer(_)) => "producer",
            ProcessId::Node(NodeId::Twin(_)) => "twin",
        }
    }
}

fn usage_by_role(evidence: &Evidence, roles: &Roles) -> Vec<RoleUsage> {
    let mut by_role = BTreeMap::<&str, (Vec<Usage>, Vec<&Meters>)>::new();
    for &(process, usage) in &evidence.usage {
        let (usages, meters) = by_role.entry(roles.of(process)).or_default();
        usages.push(usage);
        if let ProcessId::Node(node) = process {
            meters.extend(evidence.meters.get(&node));
        }
    }
    let run_seconds = evidence.ended.since(evidence.genesis.start_ms).0 as f64 / 1000.0;
    let sum_up = |(role, (usages, meters)): (&'static str, (Vec<Usage>, Vec<&Meters>))| {
        let rate = |bytes: fn(&&Meters) -> u64| {
            ratio(meters.iter().map(bytes).sum::<u64>() as f64 / 1024.0, meters.len() as f64 * run_seconds)
        };
        let seconds = usages.iter().map(|usage| usage.cpu.as_secs_f64());
        RoleUsage {
            role,
            processes: usages.len(),
            peak_mib: usages.iter().map(|usage| usage.peak_kib).max().unwrap_or(0) as f64 / 1024.0,
            cpu_seconds: seconds.clone().sum(),
            most_cpu_seconds: seconds.clone().fold(0.0, f64::max),
            cores_each: ratio(seconds.sum(), usages.len() as f64 * run_seconds).unwrap_or(0.0),
            sent_kib_per_second: rate(|it| it.bytes_sent),
            received_kib_per_second: rate(|it| it.bytes_received),
        }
    };
    by_role.into_iter().map(sum_up).collect()
}

fn ratio(over: f64, under: f64) -> Option<f64> {
    (under > 0.0).then(|| over / under)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_ignores_the_slowest_hundredth_and_no_more() {
        let waits = |slow| Spread::of([vec![1; 200 - slow], vec![9; slow]].concat()).unwrap();
        assert_eq!((waits(2).p99, waits(2).max), (1, 9));
        assert_eq!((waits(3).p95, waits(3).p99), (1, 9));
        assert_eq!(Spread::of(Vec::new()), None);
    }
}
