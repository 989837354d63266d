//! Sealing only what helps an accomplice into office, with attestations that honest members really made.
//!
//! The devices keep every attestation and seal nothing as it comes. They seat an election only if their accomplice
//! gains by it. And if a block that the members attested has since lost a reorg, they show first a polka for it and then
//! a seal, which cuts off every honest block after it.

use std::collections::BTreeMap;

use chain::testing::Kept;
use chain::{Attestation, Statement};
use primitives::{BlockId, Millis};
use replica::wire::{Direct, Gossip};
use vault::{SignerSet, Tier};

use crate::context::AttackContext;
use crate::forgery::{self, Forgery};
use crate::message::Endorsement;

const STEP_INTERVAL: Millis = Millis(250);

/// How long the polka is given to move the miners before the seal follows.
const POLKA_LASTS: Millis = Millis(2_000);

#[derive(Default)]
pub(crate) struct Rigging {
    attestations: BTreeMap<BlockId, Vec<Attestation>>,
    step_at: Millis,
    /// With the time before which it is not to be shown as a seal.
    forgery: Option<(Forgery, Millis)>,
}

impl Rigging {
    pub(crate) fn observe(&mut self, attestation: Attestation) {
        let held = self.attestations.entry(attestation.block).or_default();
        held.retain(|old| old.key != attestation.key);
        held.push(attestation);
    }

    pub(crate) fn add(&mut self, endorsement: &Endorsement) {
        self.forgery.iter_mut().for_each(|(forgery, _)| forgery.add(endorsement));
    }

    pub(crate) fn step(&mut self, cx: &mut AttackContext) {
        if cx.now.steady < self.step_at {
            return;
        }
        self.step_at = cx.now.steady + STEP_INTERVAL;
        let chain = cx.node.chain;
        self.attestations.retain(|block, _| block.height > chain.sealed().height);
        self.forgery = match self.forgery.take() {
            Some((forgery, due)) => show(cx, &forgery, due).map(|()| (forgery, due)),
            None if cx.is_leader() => self.choose(cx),
            None => None,
        };
    }

    fn choose(&mut self, cx: &mut AttackContext) -> Option<(Forgery, Millis)> {
        let chain = cx.node.chain;
        let sitting = &chain.office().signers;
        let (statement, attestations) =
            self.attestations.iter().rev().find_map(|(&block, attestations)| {
                let elected = chain.newest_election(block)?;
                let seating = forgery::statement(cx, block);
                let is_a_gain = seating.changes_office() && share(cx, elected) > share(cx, sitting);
                if is_a_gain && is_backed(cx, &seating, attestations, &[sitting, elected]) {
                    return Some((seating, attestations));
                }
                let late = Statement { office: seating.sitting, ..seating };
                (chain.on_best_chain(block).at_hand().is_none()
                    && is_backed(cx, &late, attestations, &[sitting]))
                .then_some((late, attestations))
            })?;
        let wait =
            if chain.on_best_chain(statement.block).at_hand().is_some() { Millis::ZERO } else { POLKA_LASTS };
        Some((Forgery::start(cx, statement, attestations), cx.now.steady + wait))
    }
}

/// `None` once there is no more to do with the forgery.
fn show(cx: &mut AttackContext, forgery: &Forgery, due: Millis) -> Option<()> {
    let (seal, lock) = forgery.finish(cx)?;
    cx.node.chain.check_statement(&seal.statement, &seal.attestations).ok()?;
    if cx.now.steady < due {
        cx.outbox.publish(&Gossip::Polka { salt: cx.node.timestamp(cx.now), lock: lock.into() });
        return Some(());
    }
    match seal.statement.incoming() {
        Some(epoch) => tracing::warn!("hostile: chose to seat {epoch}"),
        None => tracing::warn!("hostile: sealed {} late, on old attestations", seal.block()),
    }
    cx.outbox.send(cx.node.peers(), &Direct::Seal(seal));
    None
}

/// Whether these attestations and the accomplices' own would be a quorum of each of `sets`.
fn is_backed(
    cx: &AttackContext,
    statement: &Statement,
    attestations: &[Attestation],
    sets: &[&SignerSet],
) -> bool {
    let counted = attestations.iter().filter(|it| it.counts_for(statement.number));
    sets.iter().all(|set| {
        let backs = |key| cx.is_accomplice(&key) || counted.clone().any(|it| it.key == key);
        let backers = set.members().iter().filter(|member| backs(member.key));
        backers.map(|member| member.weight).sum::<primitives::Weight>() >= set.weight_needed(Tier::Normal)
    })
}

/// The accomplices' share of the set's weight.
fn share(cx: &AttackContext, set: &SignerSet) -> f64 {
    let theirs = set.members().iter().filter(|member| cx.is_accomplice(&member.key));
    theirs.map(|member| f64::from(member.weight.0)).sum::<f64>() / f64::from(set.total_weight().0)
}
