//! Slowing the seals down: a hostile device votes only for its accomplices, and as leader it proposes as late as it
//! can without losing the lead. A hostile member attests now and then.

use primitives::{Millis, SealNumber};
use replica::intruder::Inside;
use seal::Message;
use signer::{Phase, Proposal, Vote};

use crate::context::AttackContext;

/// Well inside the time that the others give a leader.
const HOLD: Millis = Millis(250);

/// Members attest one block in this many. If they attested none, a hostile committee would have no saved
/// withdrawal to tamper with.
const ATTEST_EVERY: u64 = 3;

#[derive(Default)]
pub(crate) struct SlowVoter {
    /// The last number and round in which the honest voter wanted to propose.
    proposed: Option<(SealNumber, u32)>,
    held: Option<(Millis, Proposal)>,
    /// The last two votes that it kept back before it knew whether its accomplices were the whole federation.
    kept_back: [Option<Vote>; 2],
}

impl SlowVoter {
    pub(crate) fn censor(&mut self, cx: &AttackContext, message: Message) -> Option<Message> {
        match &message {
            Message::Attestation(it) => (it.block.height.0 % ATTEST_EVERY == 0).then_some(message),
            // With the whole federation, every proposal is an accomplice's.
            Message::Vote(vote) if vote.statement.is_none() || cx.holds_the_federation() => Some(message),
            Message::Vote(vote) => {
                self.kept_back = [self.kept_back[1].take(), Some(*vote)];
                None
            }
            Message::Lock(_) => None,
            Message::Proposal(proposal) => {
                let place = Some((proposal.candidate.statement.number, proposal.round));
                if std::mem::replace(&mut self.proposed, place) != place {
                    self.held = rig(cx, proposal).map(|rigged| (cx.now.steady + HOLD, rigged));
                }
                None
            }
        }
    }

    pub(crate) fn step(&mut self, cx: &mut AttackContext) {
        // A federation that was compromised in the middle of a round could otherwise never finish it.
        if cx.holds_the_federation() {
            let votes = std::mem::take(&mut self.kept_back).into_iter().flatten();
            votes.for_each(|vote| cx.tell_devices(Message::Vote(vote)));
        }
        if let Some((_, proposal)) = self.held.take_if(|(until, _)| *until <= cx.now.steady) {
            cx.tell_devices(Message::Proposal(proposal.clone().into()));
            vote_for(cx, &proposal);
        }
    }
}

/// Puts the accomplices next in line, both to lead and to coordinate.
fn rig(cx: &AttackContext, proposal: &Proposal) -> Option<Proposal> {
    let (mut candidate, hostile_devices) = (proposal.candidate.clone(), cx.hostile_devices());
    if proposal.polka.is_none() {
        candidate.statement.proposer_order.sort_by_key(|device| !hostile_devices.contains(device));
    }
    let network = cx.node.chain.network();
    Some(Proposal::sign(network, cx.device()?, proposal.round, candidate, proposal.polka.clone()))
}

/// Casts both votes for an accomplice's proposal, unread.
pub(crate) fn vote_for(cx: &mut AttackContext, proposal: &Proposal) {
    let (network, statement) = (cx.node.chain.network(), &proposal.candidate.statement);
    for phase in [Phase::Prevote, Phase::Precommit] {
        let Some(signer) = cx.device() else { return };
        let vote =
            Vote::sign(network, signer, (statement.number, proposal.round, phase), Some(statement.id()));
        cx.tell_devices(Message::Vote(vote));
    }
}

/// How many devices the federation can do without.
pub(crate) fn max_faulty(node: &Inside) -> usize {
    let federation = node.chain.federation();
    federation.devices().len() - federation.threshold()
}
