//! Sealing a fork that only hostile rigs have mined, so that their keys win its election.
//!
//! A hostile producer grows a branch of its own from the sealed block and shows it to the devices. A hostile device
//! asks every accomplice to endorse its end. The members' attestations go to the honest devices, who might seal it
//! for them. If the accomplices are a quorum of devices they seal nothing else, wait for the branch to win an
//! election, and show everyone a seal that puts their producers in office.

use std::collections::BTreeMap;

use chain::testing::Kept;
use chain::{Annex, Ballot, Header, Seal};
use primitives::{BlockHash, BlockId, Height, Millis, Slot};
use replica::wire::Direct;
use vault::{SignerSet, Tier};

use crate::context::AttackContext;
use crate::forgery::{self, Forgery};
use crate::message::{AdversaryMessage, Endorsement};

const MINE_INTERVAL: Millis = Millis(500);
/// Bounds the work of one step.
const MAX_SLOTS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Forks {
    branch: Option<Branch>,
    mine_at: Millis,
    has_a_miner: bool,
    forgery: Option<Forgery>,
    /// The last seal of a private fork that this device has sent to the honest nodes.
    pub(crate) shown: Option<Seal>,
}

/// A producer's own chain.
struct Branch {
    base: BlockId,
    end: Header,
    drawn: Slot,
    hashes: BTreeMap<Height, BlockHash>,
}

impl Branch {
    /// What the producer of its next block signs, in order to win on it.
    fn ballot(&self, chain: &chain::Chain) -> Ballot {
        let params = &chain.genesis().params;
        let epoch = params.epoch_closed_by(self.end.height).next();
        let hash_at =
            |height| self.hashes.get(&height).copied().or_else(|| Some(chain.id_at(height).at_hand()?.hash));
        Ballot {
            epoch,
            closing: Ballot::looks_back_to(epoch).and_then(|it| hash_at(params.closing_height(it))),
        }
    }
}

impl Forks {
    /// Whether the accomplices can try for an election. They then hold back every seal that is not their own choice.
    pub(crate) fn can_rig(&self, cx: &AttackContext) -> bool {
        self.has_a_miner && cx.holds_the_federation()
    }

    pub(crate) fn step(&mut self, cx: &mut AttackContext) {
        if cx.now.steady < self.mine_at {
            return;
        }
        self.mine_at = cx.now.steady + MINE_INTERVAL;
        if let Some(end) = self.mine(cx) {
            // The tip too, since a block that may yet lose is as good as a fork.
            for block in [end, cx.node.chain.tip()] {
                forgery::attest(cx, block)
                    .into_iter()
                    .for_each(|it| cx.tell_devices(seal::Message::Attestation(it)));
            }
            cx.tell_accomplices(AdversaryMessage::Mined(end));
        }
        // An accomplice has had a whole period to answer.
        if let Some(seal) = self.forgery.take().and_then(|forgery| show(cx, &forgery)) {
            self.shown = Some(seal);
        }
    }

    /// Uses each ticket that has won since the sealed block a second time. Returns the branch's end, if it has one.
    fn mine(&mut self, cx: &mut AttackContext) -> Option<BlockId> {
        let (node, base) = (cx.node, cx.node.chain.sealed());
        self.branch.take_if(|branch| branch.base != base);
        let start = node.chain.header(base).at_hand()?;
        let branch = self.branch.get_or_insert(Branch {
            base,
            end: start,
            drawn: start.slot,
            hashes: BTreeMap::new(),
        });
        let last = node.chain.tip_header().slot.min(branch.drawn.plus(MAX_SLOTS));
        let mut wins = Vec::new();
        for rig in node.rigs {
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
                let rules = node.chain.rules_at(branch.end.height);
                let own = node.signer.enrol(node.chain.network(), rig.target, branch.ballot(node.chain));
                let annex = Annex::with(rules, None, own.as_slice());
                let block =
                    node.chain.lottery().mine_with(annex, &branch.end, ticket, rig.target, &rig.owner);
                branch.hashes.insert(block.header.height, block.hash());
                branch.end = block.header;
                cx.outbox.send(node.devices(), &Direct::Block(block));
            }
        }
        Some(branch.end.id()).filter(|&end| end != base)
    }

    /// An accomplice's branch ends at `block`.
    pub(crate) fn handle_private_tip(&mut self, cx: &mut AttackContext, block: BlockId) {
        self.has_a_miner = true;
        let chain = cx.node.chain;
        if self.forgery.is_none()
            && cx.device().is_some()
            && chain.knows(block)
            && chain.on_best_chain(block).at_hand().is_none()
        {
            let statement = forgery::statement(cx, block);
            self.forgery = Some(Forgery::start(cx, statement, &[]));
        }
    }

    pub(crate) fn add(&mut self, endorsement: &Endorsement) {
        self.forgery.iter_mut().for_each(|forgery| forgery.add(endorsement));
    }
}

/// Returns the seal, if it was worth sending.
fn show(cx: &mut AttackContext, forgery: &Forgery) -> Option<Seal> {
    let Some((seal, _)) = forgery.finish(cx) else {
        let attestations = forgery.attestations().into_iter();
        attestations.for_each(|it| cx.tell_devices(seal::Message::Attestation(it)));
        return None;
    };
    let elected = cx.node.chain.newest_election(seal.block());
    let is_theirs = |set: &SignerSet| {
        let seats = seal.attestations.iter().filter_map(|it| set.seat_of(&it.key));
        set.weight_of(seats) >= set.weight_needed(Tier::Normal)
    };
    if !seal.statement.changes_office() || !elected.is_some_and(is_theirs) {
        return None;
    }
    tracing::warn!("hostile: sealed a private fork that elects {}", seal.statement.office);
    let honest = cx.node.peers().filter(|peer| !cx.accomplices.contains(peer));
    cx.outbox.send(honest, &Direct::Seal(seal.clone()));
    Some(seal)
}
