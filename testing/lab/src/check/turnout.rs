//! Which elections were void, by the rule in `docs/formats.md`. It uses none of the nodes' code for that rule.

use std::collections::BTreeMap;

use chain::Params;
use serde::Serialize;
use vault::{Epoch, Key, Member, Vault};

use super::Evidence;

const DAY: u64 = 86_400;

/// An election that closed on the final chain. A rate is the winners' weight for each day of chain time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Election {
    /// The epoch that it elects.
    pub epoch: Epoch,
    /// The blocks that it counts, orphans included.
    pub blocks: usize,
    /// Its rate.
    pub rate: u64,
    /// The greatest rate of genesis and of the earlier elections that votes had not dropped.
    pub usual_rate: u64,
    /// The least rate at which it is not void.
    pub min_rate: u64,
    /// How many votes its blocks record.
    pub votes: usize,
    /// Whether it elects nobody.
    pub void: bool,
    /// Whether its winners took office.
    pub seated: bool,
}

impl Election {
    pub(crate) fn all(evidence: &Evidence, vaults: &BTreeMap<Epoch, Vault>) -> Vec<Self> {
        let params = &evidence.genesis.params;
        let winners = |epoch| vaults.get(&epoch).map_or(&[][..], |vault| vault.signers().members());
        let emergency_delay = params.basalt_block_seconds * u64::from(params.emergency_delay_blocks);
        // By epoch, with genesis first.
        let mut rates = vec![DAY * u64::from(params.winners_percent) / (100 * params.block_seconds)];
        let (mut voters, mut elected_at, mut votes, mut oldest_kept) =
            (winners(Epoch::ZERO), 0, BTreeMap::new(), 0);

        let mut elections = Vec::new();
        for (epoch, chain) in
            (1..).map(Epoch).zip(evidence.larkspur.chunks_exact(params.epoch_blocks.max(1) as usize))
        {
            let (opened, closed) = (chain[0].slot.0, chain[chain.len() - 1].slot.0);
            let requests = chain.iter().flat_map(|block| &block.requests);
            let cast: Vec<_> =
                requests.filter_map(|request| Some((request.account, request.keep?))).collect();
            votes.extend(cast.iter().copied());
            let one_in = if closed - elected_at < emergency_delay { 2 } else { 3 };
            let passes = |keep: &u32| one_in * support(voters, &votes, Epoch(*keep)) > weight(voters.iter());
            oldest_kept = (oldest_kept..epoch.0).rfind(passes).unwrap_or(oldest_kept);

            let usual_rate = rates.iter().skip(oldest_kept as usize).copied().fold(0, u64::max);
            let min_rate = (usual_rate * percent(params)).div_ceil(100);
            let rate = weight(winners(epoch).iter()) * DAY / (closed - opened).max(1);
            rates.push(rate);
            if rate >= min_rate {
                (voters, elected_at, votes) = (winners(epoch), closed, BTreeMap::new());
            }
            elections.push(Self {
                epoch,
                blocks: chain.iter().map(|block| 1 + block.orphans.len()).sum(),
                rate,
                usual_rate,
                min_rate,
                votes: cast.len(),
                void: rate < min_rate,
                seated: evidence.committees.values().flatten().any(|committee| committee.epoch == epoch),
            });
        }
        elections
    }
}

fn percent(params: &Params) -> u64 {
    let luck = (500.0 / (params.epoch_blocks as f64).sqrt()) as u64;
    100_u64.saturating_sub(luck).min(params.min_rate_percent.into())
}

/// The weight of the voters that have named `keep` or a later election.
fn support(voters: &[Member], votes: &BTreeMap<Key, Epoch>, keep: Epoch) -> u64 {
    weight(voters.iter().filter(|voter| votes.get(&voter.key) >= Some(&keep)))
}

fn weight<'a>(members: impl Iterator<Item = &'a Member>) -> u64 {
    members.map(|member| u64::from(member.weight.0)).sum()
}
