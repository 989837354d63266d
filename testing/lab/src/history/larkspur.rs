//! Larkspur's side of a history: the producers' blocks, and a seal for each of them.

use std::collections::BTreeMap;

use anyhow::Context;
use chain::testing::Kept;
use chain::testing::Network;
use chain::{
    Attestation, Chain, Genesis, Peg, RigId, SAVED_DEPTH, Seal, SnapshotSignature, Statement,
    precommit_digest,
};
use custody::{Custody, snapshots};
use primitives::{BasaltHeight, Epoch, GenesisHash, Height, Key, SecretKey, Weight};
use rayon::prelude::*;
use vault::testing::Keyring;
use vault::{SignerSet, Tier};

use super::Size;
use super::addresses::Addresses;
use super::plan::PlannedBlock;

/// Everyone who mines or signs.
pub(super) struct Signers {
    network: GenesisHash,
    owners: Vec<SecretKey>,
    pub(super) by_key: BTreeMap<Key, SecretKey>,
}

impl Signers {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let (keyring, producers) = (Size::KEYRING, 0..genesis.advertised.len());
        let devices = (0..genesis.federation.devices().len()).map(|number| keyring.device(number));
        let secrets = devices.chain(producers.clone().map(|number| keyring.producer(number)));
        Self {
            network: genesis.hash(),
            owners: producers.map(|number| keyring.rig(RigId(number as u32))).collect(),
            by_key: secrets.map(|secret| (secret.key(), secret)).collect(),
        }
    }

    /// What signs for a set that has taken office.
    pub(super) fn keyring(&self, chain: &Chain, epoch: Epoch) -> anyhow::Result<Keyring> {
        let office =
            chain.offices().iter().rfind(|office| office.epoch() == epoch).context("no such office")?;
        Ok(Keyring::without_secrets(office.signers.clone()).knowing(self.by_key.values().cloned()))
    }

    /// Builds a block from the mempool and Basalt's credits, and validates it, as a producer does.
    pub(super) fn mine(
        &self,
        chain: &mut Chain,
        planned: PlannedBlock,
        peg: &dyn Peg,
        addresses: Option<&mut Addresses>,
    ) -> anyhow::Result<()> {
        planned.requests.into_iter().try_for_each(|request| chain.submit_new(request).map(drop))?;
        let rig = planned.ticket.rig.0 as usize;
        let producer = chain.genesis().advertised[rig];
        if chain.lacks_enrolment(producer) {
            chain.add_enrolment(chain.ballot().sign(self.network, &self.by_key[&producer]));
        }
        let mut block = chain.build_block(planned.ticket, producer, &self.owners[rig], peg)?;
        if let Some(Addresses { watches, sightings, .. }) = addresses {
            let (offered, sighted) = (watches.iter().copied(), sightings.iter().copied());
            block = chain.with_address_records(block, &self.owners[rig], offered, sighted);
            let recorded = block.body.extension.as_deref().context("the block has no extension")?;
            watches.retain(|it| !recorded.watches.contains(it));
            sightings.retain(|it| !recorded.sightings.contains(it));
        }
        chain.add_block(block, Network::LATE, peg)?;
        Ok(())
    }

    /// Seals each block that has reached depth 12 since the last call.
    pub(super) fn seal(&self, chain: &mut Chain, basalt_height: BasaltHeight) -> anyhow::Result<()> {
        let (mut number, mut sitting) = (chain.last_seal_number(), &chain.office().signers);
        let heights = chain.sealed().height.next().0..=chain.tip().height.minus(SAVED_DEPTH - 1).0;
        let mut drafts = Vec::new();
        for block in heights.filter_map(|height| chain.id_at(Height(height)).kept()) {
            let elected = chain.newest_election(block).unwrap_or(sitting);
            number = number.next();
            let statement = Statement {
                number,
                block,
                sitting: sitting.epoch(),
                office: elected.epoch(),
                proposer_order: chain.proposer_order(),
                basalt_height,
            };
            drafts.push((statement, [std::mem::replace(&mut sitting, elected), elected]));
        }
        let mut seals: Vec<_> =
            drafts.into_par_iter().map(|(statement, sets)| self.sign(statement, sets)).collect();

        // Checking the signatures that were just made would take longer than all else, so only some seals are checked.
        let last = seals.pop();
        for seal in seals {
            if seal.statement.changes_office() {
                chain.add_seal(seal)?;
            } else {
                chain.add_seal_unchecked(seal);
            }
        }
        last.map(|seal| chain.add_seal(seal)).transpose()?;
        Ok(())
    }

    /// Makes a snapshot if the last seals have passed the close of an election, and signs it for the next block.
    pub(super) fn sign_snapshot(&self, chain: &mut Chain, custody: &Custody) -> anyhow::Result<()> {
        let Some(cut) = chain.take_cut() else { return Ok(()) };
        let draft = custody.peg().draft(cut).ok().context("the books give no snapshot")?;
        let anchored = custody.finality().paid_from().map_or(Height::ZERO, |block| block.height);
        let commitment =
            snapshots::make(draft, chain.store(), &snapshots::trim(chain.store(), chain, anchored))?;
        snapshots::keep(chain.store(), &commitment);
        let set = chain.snapshot_signers(commitment.block).context("nobody signs the snapshot")?.clone();
        for (key, secret) in &self.by_key {
            let Some(seat) = set.seat_of(key) else { continue };
            let signature = secret.sign(&commitment.digest(self.network));
            chain.add_snapshot_signature(SnapshotSignature { commitment, seat, signature });
        }
        Ok(())
    }

    /// With the fewest signatures that will do, as devices make a seal.
    fn sign(&self, statement: Statement, sets @ [sitting, _]: [&SignerSet; 2]) -> Seal {
        let mut members: Vec<Key> = sets.into_iter().flat_map(heaviest_quorum).collect();
        members.sort_unstable();
        members.dedup();
        let attest = |key| {
            Attestation::sign(self.network, &self.by_key[key], statement.block, statement.number.minus(1))
        };
        let attestations = members.iter().map(attest).collect();

        let digest = precommit_digest(self.network, statement.number, 0, statement.id());
        let devices = (0..=u8::MAX).zip(sitting.devices()).take(sitting.devices_needed(Tier::Normal));
        let commit = devices.map(|(number, key)| (number, self.by_key[key].sign(&digest))).collect();
        Seal { statement, round: 0, commit, attestations }
    }
}

fn heaviest_quorum(set: &SignerSet) -> impl Iterator<Item = Key> {
    set.members().iter().scan(Weight::ZERO, |weight, member| {
        let is_needed = *weight < set.weight_needed(Tier::Normal);
        *weight += member.weight;
        is_needed.then_some(member.key)
    })
}
