//! The attestations that a device holds, and the best seal that they allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chain::{Attestation, Chain, Relation, Statement};
use primitives::{BlockId, Epoch, Key, SealNumber, Weight};
use signer::{Forged, recovery_statement};
use vault::{SignerSet, Tier};

use crate::world::{Progress, World, incoming, last_agreed, next_number};

/// Each member has its own queue, so that a hostile one can crowd out only itself.
const BLOCKS_PER_MEMBER: usize = 32;

/// A block that could be sealed now, with just the attestations that it needs.
pub(crate) struct AttestedBlock {
    pub(crate) block: BlockId,
    /// The epoch in office afterwards.
    pub(crate) office: Epoch,
    /// An election that has closed at this block, but whose winners have not attested enough so far.
    pub(crate) missing: Option<Epoch>,
    pub(crate) attestations: Vec<Attestation>,
}

impl AttestedBlock {
    pub(crate) fn progress(&self) -> Progress {
        Progress { office: self.office, height: self.block.height }
    }
}

#[derive(Default)]
pub(crate) struct AttestationPool {
    /// Verified, oldest first, at most one per block.
    queues: BTreeMap<Key, VecDeque<Attestation>>,
}

impl AttestationPool {
    /// Keeps the attestation if it could help a seal. Only then is its signature checked.
    pub(crate) fn add(&mut self, attestation: Attestation, chain: &Chain) -> Result<(), Forged> {
        let Attestation { key, block, after_seal, .. } = attestation;
        // An attestation made after an earlier seal counts in more seals, so that is the one to keep.
        let known = self.get(&key, block).is_some_and(|held| held.after_seal <= after_seal);
        if known || !could_be_sealed(chain, block) || !self.lacks(&attestation, chain) {
            return Ok(());
        }
        if !attestation.verify(chain.network()) {
            return Err(Forged::Signature);
        }
        let queue = self.queues.entry(key).or_default();
        queue.retain(|held| held.block != block);
        queue.push_back(attestation);
        if queue.len() > BLOCKS_PER_MEMBER {
            queue.pop_front();
        }
        Ok(())
    }

    /// Forgets what the last seal has overtaken, and the members who have left office.
    pub(crate) fn prune(&mut self, chain: &Chain) {
        self.queues.retain(|_, queue| {
            queue.retain(|held| {
                could_be_sealed(chain, held.block) && sets_of(&held.key, held.block, chain).next().is_some()
            });
            !queue.is_empty()
        });
    }

    /// The seal that would achieve most, among those that this device may vote for.
    pub(crate) fn best(&self, world: &World) -> Option<AttestedBlock> {
        let chain = world.chain;
        let blocks: BTreeSet<BlockId> = self.queues.values().flatten().map(|held| held.block).collect();
        let mut best: Option<AttestedBlock> = None;
        for attested in blocks.into_iter().rev().filter_map(|block| self.attested(block, world)) {
            let to_beat = best.as_ref().map_or(Progress::so_far(chain), AttestedBlock::progress);
            if attested.progress() > to_beat
                && chain.relation(attested.block, chain.sealed()) == Relation::Compatible
                && !chain.is_parked(attested.block)
                && world.finds_deep(attested.block)
                && world.allows(attested.block)
            {
                best = Some(attested);
            }
        }
        best
    }

    /// The highest block that is deep, is `wanted`, and has the attestations for a recovery seal.
    pub(crate) fn best_floor(&self, world: &World, wanted: impl Fn(BlockId) -> bool) -> Option<BlockId> {
        let chain = world.chain;
        let blocks: BTreeSet<BlockId> = self.queues.values().flatten().map(|held| held.block).collect();
        let is_attested =
            |block| recovery_statement(chain, block).and_then(|it| self.behind(&it, chain)).is_some();
        let is_sound =
            |&block: &BlockId| !chain.is_parked(block) && world.finds_deep(block) && world.allows(block);
        blocks.into_iter().rev().filter(is_sound).find(|&block| wanted(block) && is_attested(block))
    }

    /// The attestations that a recovery seal of `statement` needs: over half the weight of the sitting set, and of the one that it seats.
    pub(crate) fn behind(&self, statement: &Statement, chain: &Chain) -> Option<Vec<Attestation>> {
        let mut attestations = Vec::new();
        for set in [&chain.office().signers].into_iter().chain(incoming(chain, statement.block)) {
            attestations.extend(self.quorum_for(statement.number, set, Tier::Normal, statement.block)?);
        }
        attestations.sort_by_key(|attestation| attestation.key);
        attestations.dedup();
        Some(attestations)
    }

    fn attested(&self, block: BlockId, world: &World) -> Option<AttestedBlock> {
        let chain = world.chain;
        let sitting = &chain.office().signers;
        // A quorum at the lowest threshold is cheap to rule out, and most blocks here lack even that.
        self.quorum(sitting, Tier::Emergency, block, chain)?;
        let (tier, elected) = (
            chain.attest_tier(block)?,
            incoming(chain, block).filter(|&set| (world.is_derived)(set) && (world.may_seat)(set)),
        );
        let handover = elected.and_then(|elected| {
            let mut attestations = self.quorum(sitting, tier, block, chain)?;
            attestations.extend(self.quorum(elected, Tier::Normal, block, chain)?);
            attestations.sort_by_key(|attestation| attestation.key);
            attestations.dedup();
            Some(AttestedBlock { block, office: elected.epoch(), missing: None, attestations })
        });
        handover.or_else(|| {
            let attestations = self.quorum(sitting, tier, block, chain)?;
            Some(AttestedBlock {
                block,
                office: sitting.epoch(),
                missing: elected.map(SignerSet::epoch),
                attestations,
            })
        })
    }

    /// The fewest attestations of `block` that carry the weight for `tier`.
    fn quorum(&self, set: &SignerSet, tier: Tier, block: BlockId, chain: &Chain) -> Option<Vec<Attestation>> {
        self.quorum_for(next_number(chain), set, tier, block)
    }

    /// The same in the seal with that `number`.
    fn quorum_for(
        &self,
        number: SealNumber,
        set: &SignerSet,
        tier: Tier,
        block: BlockId,
    ) -> Option<Vec<Attestation>> {
        let needed = set.weight_needed(tier);
        let (mut weight, mut chosen) = (Weight::ZERO, Vec::new());
        for member in set.members() {
            // A member that already knows the seal which we are about to decide shows that we are behind.
            if let Some(attestation) = self.get(&member.key, block).filter(|held| held.counts_for(number)) {
                chosen.push(*attestation);
                weight += member.weight;
                if weight >= needed {
                    return Some(chosen);
                }
            }
        }
        None
    }

    /// Whether the attestation's member sits in a set that has no quorum yet for what it attests.
    fn lacks(&self, &Attestation { key, block, .. }: &Attestation, chain: &Chain) -> bool {
        sets_of(&key, block, chain).any(|set| self.quorum(set, Tier::Normal, block, chain).is_none())
    }

    fn get(&self, key: &Key, block: BlockId) -> Option<&Attestation> {
        self.queues.get(key)?.iter().rev().find(|held| held.block == block)
    }
}

/// Whether `block` is above the last seal's, or is that same block and could change the office.
fn could_be_sealed(chain: &Chain, block: BlockId) -> bool {
    let agreed = last_agreed(chain);
    block.height > agreed.height || (block == agreed && incoming(chain, block).is_some())
}

/// The sets for which `key` could attest `block`. The block may not have reached us, in which case our own tip is
/// the best guess at who has been elected.
fn sets_of<'a>(key: &Key, block: BlockId, chain: &'a Chain) -> impl Iterator<Item = &'a SignerSet> {
    let sets = [Some(&chain.office().signers), incoming(chain, block), incoming(chain, chain.tip())];
    sets.into_iter().flatten().filter(move |set| set.members().iter().any(|member| member.key == *key))
}
