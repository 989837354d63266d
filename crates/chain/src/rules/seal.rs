//! The checks on a seal's signatures. The checks on its place in the chain are in `chain/seals.rs`.

use std::collections::BTreeSet;

use primitives::{GenesisHash, Key};
use vault::{Federation, SignerSet, Tier};

use crate::types::{Attestation, MAX_ATTESTATIONS, Never, Seal, Statement, precommit_digest};

/// The federation's normal threshold of distinct devices precommitted this statement in this round.
pub(crate) fn check_commit(seal: &Seal, federation: &Federation, network: GenesisHash) -> Result<(), Never> {
    if seal.commit.len() < federation.threshold() {
        return Err(Never::TooFewDevices { have: seal.commit.len(), need: federation.threshold() });
    }
    let digest = precommit_digest(network, seal.number(), seal.round, seal.statement.id());
    let mut seen = BTreeSet::new();
    for (device, signature) in &seal.commit {
        let key = federation.devices().get(usize::from(*device));
        if !seen.insert(device) || !key.is_some_and(|key| key.verify(&digest, signature)) {
            return Err(Never::BadCommit(*device));
        }
    }
    Ok(())
}

/// The keys that attested the statement's block before they knew of a seal with its number.
pub(crate) fn attesters(
    statement: &Statement,
    attestations: &[Attestation],
    network: GenesisHash,
) -> Result<BTreeSet<Key>, Never> {
    if attestations.len() > MAX_ATTESTATIONS {
        return Err(Never::TooManyAttestations);
    }
    let counts = |attestation: &&Attestation| {
        attestation.block == statement.block && attestation.counts_for(statement.number)
    };
    let verified = |attestation: &Attestation| {
        attestation
            .verify(network)
            .then_some(attestation.key)
            .ok_or(Never::ForgedAttestation(attestation.key))
    };
    attestations.iter().filter(counts).map(verified).collect()
}

/// The attesters hold enough of the weight of `set`.
pub(crate) fn require_weight(set: &SignerSet, tier: Tier, attesters: &BTreeSet<Key>) -> Result<(), Never> {
    let attesting = set.members().iter().filter(|member| attesters.contains(&member.key));
    let (have, need) = (attesting.map(|member| member.weight).sum(), set.weight_needed(tier));
    if have < need { Err(Never::TooLittleWeight { epoch: set.epoch(), have, need }) } else { Ok(()) }
}
