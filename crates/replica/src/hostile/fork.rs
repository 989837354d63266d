//! Sealing a fork that only hostile rigs have mined, so that their keys win its election.
//!
//! A hostile producer grows a branch of its own from the sealed block and shows it to the devices. A hostile device
//! asks every accomplice to endorse its end. The members' attestations go to the honest devices, who might seal it
//! for them. If the accomplices are a quorum of devices they seal nothing else, wait for the branch to win an
//! election, and show everyone a seal that puts their producers in office.

use chain::{BlockId, Header, Millis, Slot};
use vault::{Path, SignerSet};

use super::forgery::{self, Endorsement, Forgery};
use super::{Scene, Whisper};
use crate::wire::Direct;

const MINE_EVERY: Millis = Millis(500);
/// Bounds the work of one step.
const MOST_SLOTS: u64 = 2_000;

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

impl Forks {
    /// Whether the accomplices can try for an election. They then hold back every seal that is not their own choice.
    pub(super) fn can_rig(&self, scene: &Scene) -> bool {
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
                forgery::attest(scene, block)
                    .into_iter()
                    .for_each(|it| scene.tell_devices(seal::Message::Attestation(it)));
            }
            scene.whisper(Whisper::Mined(end));
        }
        // An accomplice has had a whole period to answer.
        if let Some(forgery) = self.forgery.take() {
            show(scene, &forgery);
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

    /// An accomplice's branch ends at `block`.
    pub(super) fn hear_of(&mut self, scene: &mut Scene, block: BlockId) {
        self.has_a_miner = true;
        let chain = &scene.node.chain;
        if self.forgery.is_none()
            && scene.device().is_some()
            && chain.knows(block)
            && !chain.on_best_chain(block)
        {
            let statement = forgery::statement(scene, block);
            self.forgery = Some(Forgery::start(scene, statement, &[]));
        }
    }

    pub(super) fn add(&mut self, endorsement: &Endorsement) {
        self.forgery.iter_mut().for_each(|forgery| forgery.add(endorsement));
    }
}

fn show(scene: &mut Scene, forgery: &Forgery) {
    let Some((seal, _)) = forgery.finish(scene) else {
        let attestations = forgery.attestations().into_iter();
        return attestations.for_each(|it| scene.tell_devices(seal::Message::Attestation(it)));
    };
    let elected = scene.node.chain.newest_election(seal.block());
    let is_theirs = |set: &SignerSet| {
        let seats = seal.attestations.iter().filter_map(|it| set.seat_of(&it.key));
        set.weight_of(seats) >= set.weight_needed(Path::Normal)
    };
    if seal.statement.changes_office() && elected.is_some_and(is_theirs) {
        tracing::warn!("hostile: sealed a private fork that elects {}", seal.statement.office);
        let honest = scene.node.peers_where(|peer, _| !scene.accomplices.contains(peer));
        scene.outbox.send(honest, &Direct::Seal(seal));
    }
}
