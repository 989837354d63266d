//! What the processes cost as the run went on: in each epoch, and for the first recycle.

use std::hint::black_box;
use std::time::Instant;

use primitives::{Digest, Epoch, SecretKey};
use serde::Serialize;
use vault::SpendPath;
use vault::musig::{AggregateKey, AggregateNonce, NonceSource};

use super::roles::Roles;
use super::{Percentiles, Recycle};
use crate::cluster::Usage;
use crate::evidence::{Analysis, Evidence, Reading, WithdrawalOutcome};

/// How many readings before a recycle show what the network costs without one.
const IDLE_READINGS: usize = 20;

/// One signer set's time in office.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Term {
    /// Whose.
    pub epoch: Epoch,
    /// How many Larkspur blocks it lasted.
    pub blocks: u64,
    /// Of the withdrawals that reached depth 12 in it.
    pub signing_wait_ms: Option<Percentiles>,
    /// The CPU time of all devices for each block, which brings a seal and a payout.
    pub device_cpu_ms_per_block: f64,
    /// The most memory that any device had held by its end.
    pub device_peak_mib: f64,
    /// The same for any other node.
    pub producer_peak_mib: f64,
}

/// The CPU time of a recycle, beyond what the same processes used while there was none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RecycleCpu {
    /// That of the devices and the members together. It includes deriving the new address.
    pub signers_seconds: f64,
    /// What as many plain producers used, to read the full Basalt blocks. It is a part of the above.
    pub following_seconds: f64,
    /// The signatures and partial signatures behind the vault's transactions that were mined meanwhile.
    pub signatures: usize,
    /// Making and taking in each of them once, timed on this machine after the run.
    pub bare_seconds: f64,
}

pub(super) fn terms(evidence: &Evidence, analysis: &Analysis, roles: &Roles) -> Vec<Term> {
    let term = |readings: &[Reading]| {
        let (first, last) = (readings.first()?, readings.last()?);
        let blocks = Some(last.height.since(first.height)).filter(|&blocks| blocks > 0)?;
        let is_within = |outcome: &&WithdrawalOutcome| {
            outcome.depth12.is_some_and(|(at, _)| (first.at..last.at).contains(&at))
        };
        let peak =
            |of: &[&str]| usages(last, roles, of).map(|it| it.peak_kib).max().unwrap_or(0) as f64 / 1024.0;
        let used = cpu(last, roles, &["device"]) - cpu(first, roles, &["device"]);
        Some(Term {
            epoch: first.office,
            blocks,
            signing_wait_ms: Percentiles::of(
                analysis
                    .outcomes
                    .iter()
                    .filter(is_within)
                    .filter_map(WithdrawalOutcome::signing_wait_ms)
                    .collect(),
            ),
            device_cpu_ms_per_block: used * 1000.0 / blocks as f64,
            device_peak_mib: peak(&["device"]),
            producer_peak_mib: peak(&["member", "producer"]),
        })
    };
    evidence.readings.chunk_by(|a, b| a.office == b.office).filter_map(term).collect()
}

impl RecycleCpu {
    /// Only for a run without withdrawals, whose cost would be mixed in.
    pub(super) fn of(
        recycle: &Recycle,
        evidence: &Evidence,
        analysis: &Analysis,
        roles: &Roles,
    ) -> Option<Self> {
        if !analysis.outcomes.is_empty() {
            return None;
        }
        let (readings, (_, ended)) = (&evidence.readings, recycle.span(evidence, analysis)?);
        let began = readings.iter().position(|it| it.office >= recycle.epoch)?.checked_sub(1)?;
        let idle = readings.get(began.checked_sub(IDLE_READINGS)?..=began)?;
        let first = idle.last()?;
        let last = readings.iter().find(|it| it.at > ended).or(readings.last())?;
        let excess = |of: &[&str]| {
            let step = |from: &Reading, to: &Reading| Step {
                seconds: to.at.since(from.at).0 as f64 / 1000.0,
                blocks: to.height.since(from.height) as f64,
                cpu: cpu(to, roles, of) - cpu(from, roles, of),
            };
            let steps: Vec<Step> = idle.iter().zip(idle.iter().skip(1)).map(|(a, b)| step(a, b)).collect();
            Some((step(first, last).beyond(&steps)?, usages(last, roles, of).count() as f64))
        };
        let ((signers_seconds, signers), (others, producers)) =
            (excess(&["device", "member"])?, excess(&["producer"])?);

        let from = recycle.in_office_basalt_height;
        let heights = from..=from.plus(recycle.blocks_to_last_sweep?);
        let spends = analysis.audit.history.spends.iter().filter(|spend| heights.contains(&spend.height));
        let txs = spends.filter_map(|spend| {
            evidence.records.basalt.get(spend.height.0 as usize)?.txdata.get(spend.index)
        });
        let (mut plain, mut partial) = (0, 0);
        for tx in txs {
            let first = tx.input.first()?;
            let from = analysis
                .audit
                .history
                .vaults
                .get(&analysis.audit.history.coins.get(&first.previous_output)?.epoch)?;
            let (spend_path, seats) = from.signers_of(&first.witness)?;
            let count =
                if matches!(spend_path, SpendPath::Script { .. }) { &mut plain } else { &mut partial };
            *count += seats.len() * tx.input.len();
        }
        Some(Self {
            signers_seconds,
            following_seconds: others / producers.max(1.0) * signers,
            signatures: plain + partial,
            bare_seconds: plain as f64 * seconds_for(sign_and_check)
                + partial as f64 * seconds_for(sign_partially),
        })
    }
}

/// The time between two readings.
struct Step {
    seconds: f64,
    blocks: f64,
    cpu: f64,
}

impl Step {
    /// The CPU time that `idle` does not account for. An idle node pays by the second and by the block, and blocks
    /// come at random, so both prices are fitted by least squares.
    fn beyond(&self, idle: &[Self]) -> Option<f64> {
        let sum = |product: fn(&Self) -> f64| idle.iter().map(product).sum::<f64>();
        let (ss, sb, bb) =
            (sum(|it| it.seconds.powi(2)), sum(|it| it.seconds * it.blocks), sum(|it| it.blocks.powi(2)));
        let (sc, bc) = (sum(|it| it.seconds * it.cpu), sum(|it| it.blocks * it.cpu));
        let expected =
            (self.seconds * (sc * bb - bc * sb) + self.blocks * (bc * ss - sc * sb)) / (ss * bb - sb * sb);
        expected.is_finite().then_some(self.cpu - expected)
    }
}

fn usages<'a>(reading: &'a Reading, roles: &'a Roles, of: &'a [&str]) -> impl Iterator<Item = Usage> + 'a {
    reading.usage.iter().filter(|&&(process, _)| of.contains(&roles.of(process))).map(|&(_, usage)| usage)
}

fn cpu(reading: &Reading, roles: &Roles, of: &[&str]) -> f64 {
    usages(reading, roles, of).map(|usage| usage.cpu.as_secs_f64()).sum()
}

/// The best of several tries, since anything else on the machine can only slow one down.
fn seconds_for(work: fn(&SecretKey, &[Digest])) -> f64 {
    const ROUNDS: u32 = 100;
    let secret = SecretKey::from_seed(b"timing");
    let digests: Vec<_> = (0..ROUNDS).map(|round| Digest::of("timing", &round)).collect();
    let once = |_| {
        let began = Instant::now();
        work(&secret, &digests);
        began.elapsed().as_secs_f64() / f64::from(ROUNDS)
    };
    (0..10).map(once).fold(f64::INFINITY, f64::min)
}

fn sign_and_check(secret: &SecretKey, digests: &[Digest]) {
    let signatures: Vec<_> = digests.iter().map(|digest| secret.sign(digest)).collect();
    black_box(secret.key().verify_all(digests.iter().zip(&signatures)));
}

/// One signer's part of a session, and the coordinator's reading of its nonces.
fn sign_partially(secret: &SecretKey, digests: &[Digest]) {
    let Ok(key) = AggregateKey::new(&[secret.key()]) else { return };
    let mut source = NonceSource::new([0; 32]);
    for digest in digests {
        let (nonce, public) = source.nonce(secret, None);
        _ = black_box(AggregateNonce::new(&[public]).and_then(|sum| nonce.sign(&key, digest, &sum)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_idle_network_pays_for_time_and_for_blocks_is_taken_off() {
        let step = |seconds, blocks, extra: f64| Step {
            seconds,
            blocks,
            cpu: 0.5 * seconds + 0.25 * blocks + extra,
        };
        let idle = [step(2.0, 3.0, 0.0), step(2.0, 9.0, 0.0), step(2.0, 6.0, 0.0)];

        assert_eq!(step(40.0, 200.0, 7.0).beyond(&idle), Some(7.0));
        assert_eq!(step(40.0, 200.0, 7.0).beyond(&[]), None);
    }
}
