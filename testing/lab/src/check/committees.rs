//! One committee: each election is counted again from the blocks, and every node must have reported just that.

use std::collections::{BTreeMap, BTreeSet};

use api::Committee;
use vault::{Epoch, Key, SignerSet, Vault};

use super::{Election, Evidence, Promise, Trail};
use crate::cluster::founding::elect;

/// The vault of every election that has closed, void or not. Orphans count, and a replaced key's blocks go to its successor.
pub(super) fn elections(
    Evidence { genesis, larkspur: blocks, replaced, .. }: &Evidence,
) -> BTreeMap<Epoch, Vault> {
    let (params, mut successors) = (&genesis.params, BTreeMap::<Key, Key>::new());
    let elected = (1..).map(Epoch).zip(blocks.chunks_exact(params.epoch_blocks.max(1) as usize));
    let elected = elected.filter_map(|(epoch, blocks)| {
        let requests = blocks.iter().flat_map(|block| &block.requests);
        successors
            .extend(requests.filter_map(|request| replaced.get(&request.id)).map(|it| (it.old, it.new)));
        let producers = blocks.iter().flat_map(|block| block.orphans.iter().chain([&block.producer]));
        let members = elect(producers.map(|key| *successors.get(key).unwrap_or(key)), params);
        let deadline = blocks.last()?.basalt_height.plus(params.emergency_delay_blocks);
        SignerSet::new(epoch, genesis.federation.clone(), members, deadline).ok().map(Vault::new)
    });
    genesis.first_vault().into_iter().chain(elected).map(|vault| (vault.epoch(), vault)).collect()
}

pub(super) fn one_committee(trail: &Trail, evidence: &Evidence) -> Promise {
    let mut breaches = Vec::new();
    let mut offices = BTreeMap::<Epoch, &Committee>::new();
    for (node, reported) in &evidence.committees {
        for committee in reported {
            let epoch = committee.epoch;
            if !trail.vaults.get(&epoch).is_some_and(|elected| is_the_same(committee, elected)) {
                breaches
                    .push(format!("{node} reported a committee for {epoch} that the blocks did not elect"));
            } else if *offices.entry(epoch).or_insert(committee) != committee {
                breaches.push(format!("{node} disagrees with another node on when {epoch} took office"));
            }
        }
    }
    for (node, reported) in &evidence.committees {
        let epochs: BTreeSet<Epoch> = reported.iter().map(|committee| committee.epoch).collect();
        let skipped = offices.keys().filter(|epoch| Some(*epoch) < epochs.last() && !epochs.contains(epoch));
        breaches.extend(skipped.map(|epoch| format!("{node} does not know that {epoch} took office")));
    }
    for election in Election::all(evidence, &trail.vaults).iter().filter(|it| it.void && it.seated) {
        let Election { epoch, rate, min_rate, .. } = election;
        breaches.push(format!(
            "{epoch} took office, though its election was void: a rate of {rate}, under {min_rate}"
        ));
    }
    if evidence.unfinished.is_none() {
        let holders: BTreeSet<Epoch> = trail.coins.values().map(|coin| coin.epoch).collect();
        let upstarts = holders.into_iter().filter(|epoch| !offices.contains_key(epoch));
        breaches.extend(upstarts.map(|epoch| format!("coins went to {epoch}, which never took office")));
    }
    let evidence =
        format!("{} committees as {} nodes reported them", offices.len(), evidence.committees.len());
    Promise::judge("one_committee", evidence, breaches)
}

fn is_the_same(reported: &Committee, elected: &Vault) -> bool {
    let members = elected.signers().members().iter().map(|member| (member.key, member.weight));
    reported.script.as_script() == elected.script_pubkey()
        && reported.members.iter().map(|member| (member.key, member.weight)).eq(members)
}
