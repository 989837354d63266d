//! Which elections were slow, by the rule in `docs/formats.md`. It uses none of the nodes' code for that rule.

use std::collections::BTreeMap;

use api::{AcceptedPace, BlockSummary};
use chain::SAVED_DEPTH;
use serde::Serialize;
use vault::{Epoch, Vault};

use super::Evidence;

/// An election that closed on the final chain. Every pace is in seconds of chain time for each block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Election {
    /// The epoch that it elects.
    pub epoch: Epoch,
    /// The blocks that it counts, orphans included.
    pub blocks: usize,
    /// The share of them that its winners made.
    pub winners_share: f64,
    /// Its pace.
    pub block_seconds: f64,
    /// It is slow above this pace, unless an operator accepted another.
    pub limit_block_seconds: f64,
    /// The most lenient limit that an accepted pace gave it, if one came in time.
    pub accepted_limit_block_seconds: Option<f64>,
    /// Whether it was slow by every limit, so that no member may have seated it.
    pub declined: bool,
    /// Whether its winners took office.
    pub seated: bool,
}

impl Election {
    pub(crate) fn all(evidence: &Evidence, vaults: &BTreeMap<Epoch, Vault>) -> Vec<Self> {
        let length = evidence.genesis.params.epoch_blocks.max(1);
        let mut elections = Vec::new();
        for (epoch, chain) in (1..).map(Epoch).zip(evidence.larkspur.chunks_exact(length as usize)) {
            let blocks: usize = chain.iter().map(|block| 1 + block.orphans.len()).sum();
            let members = vaults.get(&epoch).into_iter().flat_map(|vault| vault.signers().members());
            let winners_share = members.map(|member| f64::from(member.weight.0)).sum::<f64>() / blocks as f64;
            let slot = |block: Option<&BlockSummary>| block.map_or(0.0, |block| block.slot.0 as f64);
            let block_seconds = (slot(chain.last()) - slot(chain.first())) / (blocks - 1).max(1) as f64;

            let limit = |accepted| limit(evidence, &elections, winners_share, accepted);
            // Members attest an election only until the next one is at depth 12.
            let in_time = |it: &&AcceptedPace| {
                u64::from(it.during.0) * length < u64::from(epoch.0 + 2) * length + SAVED_DEPTH
            };
            let accepted = evidence.notes.accepted_paces.iter().filter(in_time);
            let accepted_limit = accepted.map(|&it| limit(Some(it))).reduce(f64::max);
            elections.push(Self {
                epoch,
                blocks,
                winners_share,
                block_seconds,
                limit_block_seconds: limit(None),
                accepted_limit_block_seconds: accepted_limit,
                declined: block_seconds > limit(None).max(accepted_limit.unwrap_or(0.0)),
                seated: evidence.committees.values().flatten().any(|committee| committee.epoch == epoch),
            });
        }
        elections
    }
}

fn limit(
    evidence: &Evidence,
    earlier: &[Election],
    winners_share: f64,
    accepted: Option<AcceptedPace>,
) -> f64 {
    let (genesis, length) = (&evidence.genesis, evidence.genesis.params.epoch_blocks as f64);
    let (stated, since) = accepted.map_or((genesis.params.block_seconds as f64, Epoch::ZERO), |it| {
        (it.block_seconds.into(), it.during)
    });
    let shown =
        earlier.iter().filter(|it| it.epoch > since).map(|it| it.block_seconds / (1.0 - 2.0 / length.sqrt()));
    let usual_pace = shown.filter(|pace| *pace > 0.0).fold(stated, f64::min);

    let expected = f64::from(genesis.params.winners_percent) / 100.0;
    let usual_share = earlier.iter().map(|it| it.winners_share).fold(expected, f64::max);
    let luck = 4.0 * (1.0 / length.sqrt() - 1.0 / 2880_f64.sqrt()).max(0.0);
    usual_pace * ((4.0 / 3.0 * (winners_share / usual_share).min(1.0)).max(1.05) + luck)
}
