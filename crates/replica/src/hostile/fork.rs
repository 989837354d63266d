//! Sealing a fork that only hostile rigs have mined, so that their keys win its election.
//!
//! A hostile producer grows a branch of its own from the sealed block and shows it to the devices. A hostile device
//! asks every accomplice to endorse its end. The members' attestations go to the honest devices, who might seal it
//! for them. If the accomplices are a quorum of devices they seal nothing else, wait for the branch to win an
//! election, and show everyone a seal that puts their producers in office.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{
    Attestation, BlockId, Header, MAX_ATTESTATIONS, Millis, Seal, Slot, Statement, codec, precommit_digest,
};
use vault::{Key, Path, Signature, SignerSet, Vault};

use super::Scene;
use crate::PeerId;
use crate::wire::Direct;

const MINE_EVERY: Millis = Millis(500);
/// Bounds the work of one step.
const MOST_SLOTS: u64 = 2_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Whisper {
    /// From a producer: its branch ends here.
    Mined(BlockId),
    /// From a device: sign whatever this needs.
    Endorse(Statement),
    /// The answer: a device's precommit, and a member's attestations.
    Endorsed {
        block: BlockId,
        precommit: Option<(u8, Signature)>,
        #[borsh(deserialize_with = "codec::bounded::<MAX_ATTESTATIONS, _, _>")]
        attestations: Vec<Attestation>,
    },
}

#[derive(Default)]
pub(super) struct Forks {
    branch: Option<Branch>,
    mine_at: Millis,
    has_a_miner: bool,
    forgery: Option<Forgery>,
}

/// A producer's own chain.
struct Branch {
    base: BlockId,
    end: Header,
    drawn: Slot,
}

/// A seal in the making.
struct Forgery {
    statement: Statement,
    commit: BTreeMap<u8, Signature>,
    attestations: BTreeMap<Key, Attestation>,
}

impl Forks {
    /// Whether to hold back every seal, so that the branch can grow.
    pub(super) fn needs_time(&self, scene: &Scene) -> bool {
        self.has_a_miner && scene.holds_the_federation()
    }

    pub(super) fn step(&mut self, scene: &mut Scene) {
        if scene.now.steady < self.mine_at {
            return;
        }
        self.mine_at = scene.now.steady + MINE_EVERY;
        if let Some(end) = self.mine(scene) {
            // The tip too, since a block that may yet lose is as good as a fork.
            for block in [end, scene.node.chain.tip()] {
                attest(scene, block)
                    .into_iter()
                    .for_each(|it| scene.tell_devices(seal::Message::Attestation(it)));
            }
            scene.whisper(super::Whisper::Fork(Whisper::Mined(end)));
        }
        // An accomplice has had a whole period to answer.
        if let Some(forgery) = self.forgery.take() {
            forgery.show(scene);
        }
    }

    /// Uses each ticket that has won since the sealed block a second time. Returns the branch's end, if it has one.
    fn mine(&mut self, scene: &mut Scene) -> Option<BlockId> {
        let (node, base) = (scene.node, scene.node.chain.sealed());
        self.branch.take_if(|branch| branch.base != base);
        let start = node.chain.header(base)?;
        let branch = self.branch.get_or_insert(Branch { base, end: start, drawn: start.slot });
        let last = node.chain.tip_header().slot.min(branch.drawn.plus(MOST_SLOTS));
        let mut wins = Vec::new();
        for rig in node.rigs() {
            let mut from = branch.drawn.next();
            while let Some(ticket) = node.chain.lottery().next_win(rig.id, rig.throttle, from..=last) {
                wins.push((ticket, rig));
                from = ticket.slot.next();
            }
        }
        wins.sort_by_key(|&(ticket, _)| ticket);
        branch.drawn = branch.drawn.max(last);
        for (ticket, rig) in wins {
            // A branch that outgrew the public chain would be an ordinary reorg.
            if ticket.slot > branch.end.slot && branch.end.height.next() < node.chain.tip().height {
                let block = node.chain.lottery().mine(&branch.end, ticket, rig.target, &rig.owner);
                branch.end = block.header;
                scene.outbox.send(node.devices(), &Direct::Block(block));
            }
        }
        Some(branch.end.id()).filter(|&end| end != base)
    }

    pub(super) fn hear(&mut self, scene: &mut Scene, from: PeerId, whisper: Whisper) {
        match whisper {
            Whisper::Mined(block) => {
                self.has_a_miner = true;
                if self.forgery.is_none()
                    && let Some(statement) = statement(scene, block)
                {
                    let commit = precommit(scene, &statement).into_iter().collect();
                    scene.whisper(super::Whisper::Fork(Whisper::Endorse(statement.clone())));
                    self.forgery = Some(Forgery { statement, commit, attestations: BTreeMap::new() });
                }
            }
            Whisper::Endorse(statement) => {
                let (block, precommit) = (statement.block, precommit(scene, &statement));
                let answer = Whisper::Endorsed { block, precommit, attestations: attest(scene, block) };
                scene.outbox.send([from], &Direct::Whisper(super::Whisper::Fork(answer)));
            }
            Whisper::Endorsed { block, precommit, attestations } => {
                if let Some(forgery) = self.forgery.as_mut().filter(|it| it.statement.block == block) {
                    forgery.commit.extend(precommit);
                    forgery.attestations.extend(attestations.into_iter().map(|it| (it.key, it)));
                }
            }
        }
    }
}

impl Forgery {
    fn show(self, scene: &mut Scene) {
        let attestations: Vec<_> = self.attestations.into_values().take(MAX_ATTESTATIONS).collect();
        if self.commit.len() < scene.node.genesis.federation.threshold() {
            return attestations
                .into_iter()
                .for_each(|it| scene.tell_devices(seal::Message::Attestation(it)));
        }
        let elected = scene.node.chain.newest_election(self.statement.block).map(Vault::signers);
        let is_theirs = |set: &SignerSet| {
            let seats = attestations.iter().filter_map(|it| set.seat_of(&it.key));
            set.weight_of(seats) >= set.weight_needed(Path::Normal)
        };
        if self.statement.changes_office() && elected.is_some_and(is_theirs) {
            tracing::warn!("hostile: sealed a private fork that elects {}", self.statement.office);
            let seal = Seal {
                statement: self.statement,
                round: 0,
                commit: Vec::from_iter(self.commit),
                attestations,
            };
            let honest = scene.node.peers_where(|peer, _| !scene.accomplices.contains(peer));
            scene.outbox.send(honest, &Direct::Seal(seal));
        }
    }
}

/// What a device would seal `block` with, if that is really off the public chain.
fn statement(scene: &Scene, block: BlockId) -> Option<Statement> {
    let chain = &scene.node.chain;
    let (sitting, elected) = (chain.office().epoch(), chain.newest_election(block)?.epoch());
    (scene.device().is_some() && !chain.on_best_chain(block)).then(|| Statement {
        number: chain.last_seal_number().next(),
        block,
        sitting,
        office: elected.max(sitting),
        succession: chain.succession(),
        basalt_height: scene.node.custody.basalt_height().unwrap_or_default(),
    })
}

fn precommit(scene: &Scene, statement: &Statement) -> Option<(u8, Signature)> {
    let (number, secret) = scene.device()?;
    Some((
        number,
        secret.sign(&precommit_digest(scene.node.chain.network(), statement.number, 0, statement.id())),
    ))
}

/// With each key that sits in office, or that the block would put there.
fn attest(scene: &Scene, block: BlockId) -> Vec<Attestation> {
    let chain = &scene.node.chain;
    let sets = [Some(&chain.office().vault), chain.newest_election(block)];
    let members = || sets.iter().flatten().flat_map(|vault| vault.signers().members());
    let seated =
        scene.node.presence.secrets().iter().filter(|it| members().any(|member| member.key == it.key()));
    let (seats, after_seal) = (chain.newest_election(block).map(Vault::epoch), chain.last_seal_number());
    seated.map(|secret| Attestation::sign(chain.network(), secret, block, seats, after_seal)).collect()
}
