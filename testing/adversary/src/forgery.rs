//! Having the accomplices sign a statement, outside the devices' agreement.

use std::collections::BTreeMap;

use chain::{Attestation, MAX_ATTESTATIONS, Seal, Statement};
use primitives::{BlockId, Key, Signature};
use replica::PeerId;
use signer::{Candidate, Lock, Phase, Polka, Vote};
use vault::SignerSet;

use crate::context::AttackContext;
use crate::message::{AdversaryMessage, Endorsement, ForgeryMessage};

/// A seal in the making.
pub(crate) struct Forgery {
    pub(crate) statement: Statement,
    votes: BTreeMap<u8, (Signature, Signature)>,
    attestations: BTreeMap<Key, Attestation>,
}

impl Forgery {
    /// Asks the accomplices to add their signatures to the attestations that are at hand.
    pub(crate) fn start(cx: &mut AttackContext, statement: Statement, at_hand: &[Attestation]) -> Self {
        cx.tell_accomplices(AdversaryMessage::Forgery(ForgeryMessage::Endorse(statement.clone())));
        let own = endorse(cx, &statement);
        let attestations = at_hand.iter().map(|it| (it.key, *it)).collect();
        let mut forgery = Self { statement, votes: BTreeMap::new(), attestations };
        forgery.add(&own);
        forgery
    }

    /// An endorsement of another statement is ignored.
    pub(crate) fn add(&mut self, endorsement: &Endorsement) {
        if endorsement.statement == self.statement.id() {
            self.votes
                .extend(endorsement.votes.map(|(device, prevote, precommit)| (device, (prevote, precommit))));
            self.attestations.extend(endorsement.attestations.iter().map(|it| (it.key, *it)));
        }
    }

    pub(crate) fn attestations(&self) -> Vec<Attestation> {
        self.attestations.values().copied().take(MAX_ATTESTATIONS).collect()
    }

    /// The seal and the polka before it, if a quorum of devices has signed. The attestations may still fall short.
    pub(crate) fn finish(&self, cx: &AttackContext) -> Option<(Seal, Lock)> {
        let threshold = cx.node.chain.federation().threshold();
        let votes = self.votes.iter().take(threshold);
        let (prevotes, commit): (Vec<_>, Vec<_>) =
            votes.map(|(&device, &(prevote, precommit))| ((device, prevote), (device, precommit))).unzip();
        let (statement, attestations) = (self.statement.clone(), self.attestations());
        let candidate = Candidate { statement: statement.clone(), attestations: attestations.clone() };
        let lock = Lock { candidate, polka: Polka { round: 0, prevotes } };
        (commit.len() == threshold).then_some((Seal { statement, round: 0, commit, attestations }, lock))
    }
}

/// Answers a [`ForgeryMessage::Endorse`].
pub(crate) fn answer(cx: &mut AttackContext, to: PeerId, statement: &Statement) {
    let answer = ForgeryMessage::Endorsed(endorse(cx, statement));
    cx.outbox.send([to], &AdversaryMessage::Forgery(answer).into());
}

/// The next statement, for `block`. It seats the newest election there, if that is not in office yet.
pub(crate) fn statement(cx: &AttackContext, block: BlockId) -> Statement {
    let chain = cx.node.chain;
    let sitting = chain.office().epoch();
    Statement {
        number: chain.last_seal_number().next(),
        block,
        sitting,
        office: chain.newest_election(block).map_or(sitting, SignerSet::epoch).max(sitting),
        proposer_order: chain.proposer_order(),
        basalt_height: cx.node.custody.basalt().height().unwrap_or_default(),
    }
}

/// With each key that sits in office, or that the block would put there.
pub(crate) fn attest(cx: &AttackContext, block: BlockId) -> Vec<Attestation> {
    let chain = cx.node.chain;
    let Some(elected) = chain.newest_election(block) else { return Vec::new() };
    let members = || [&chain.office().signers, elected].into_iter().flat_map(SignerSet::members);
    let secrets = cx.node.signer.leak().iter();
    let seated = secrets.filter(|it| members().any(|member| member.key == it.key()));
    let after_seal = chain.last_seal_number();
    seated.map(|secret| Attestation::sign(chain.network(), secret, block, after_seal)).collect()
}

fn endorse(cx: &AttackContext, statement: &Statement) -> Endorsement {
    let (network, id) = (cx.node.chain.network(), statement.id());
    let votes = cx.device().map(|signer| {
        let vote = |phase| Vote::sign(network, signer, (statement.number, 0, phase), Some(id)).signature;
        (signer.0, vote(Phase::Prevote), vote(Phase::Precommit))
    });
    Endorsement { statement: id, votes, attestations: attest(cx, statement.block) }
}
