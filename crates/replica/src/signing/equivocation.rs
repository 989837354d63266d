//! Catching a device that has voted for two statements in one step of one round. Its key is stolen, or in use twice.
//!
//! A nil vote proves nothing, since an honest device that is cold may cast one where it has forgotten another.

use std::collections::BTreeMap;

use primitives::{Millis, Now};
use seal::{Convictions, Message};
use signer::{Phase, Vote};
use store::SharedStore;

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::EQUIVOCATION_INTERVAL;
use crate::wire::Direct;

pub(crate) struct Equivocations {
    /// The last vote of each device and phase that each seat has sent. It is verified only once another conflicts with it.
    last: BTreeMap<(u8, u8, Phase), Vote>,
    convictions: Convictions,
    /// A steady time.
    send_at: Millis,
}

impl Equivocations {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { last: BTreeMap::new(), convictions: Convictions::open(store), send_at: Millis::ZERO }
    }

    pub(crate) fn note(&mut self, cx: &mut Context, from: PeerId, message: &Message, now: Now) {
        let &Message::Vote(vote @ Vote { statement: Some(_), .. }) = message else { return };
        // A device may sign recovery seals of two rivals in turn.
        if vote.round == signer::RECOVERY_ROUND {
            return;
        }
        cx.keys.signer.hear_vote(&cx.chain, &vote);
        let (network, federation) = (cx.chain.network(), cx.chain.federation());
        let sender = cx.peers.get(&from).and_then(|peer| peer.device);
        let Some((sender, &key)) = sender.zip(federation.devices().get(usize::from(vote.device))) else {
            return;
        };
        let conflicts = |other: &Vote| {
            (other.number, other.round) == (vote.number, vote.round) && other.statement != vote.statement
        };
        if let Some(other) = self.last.insert((sender, vote.device, vote.phase), vote).filter(conflicts)
            && !self.convictions.proofs().contains_key(&key)
        {
            let proof = [other, vote];
            cx.peers.charge(from, proof.len(), now);
            if proof.iter().all(|vote| vote.verify(network, federation).is_ok()) {
                let votes = hex::encode(borsh::to_vec(&proof).unwrap_or_default());
                tracing::error!(seat = vote.device, votes, "a device has signed two conflicting votes");
                self.convictions.add(key, proof);
            }
        }
    }

    /// Shows a device that has just connected its last votes on the first seal, in case it takes itself for a founder again.
    pub(crate) fn remind(&self, cx: &mut Context, peer: PeerId) {
        if let Some(seat) =
            cx.peers.get(&peer).and_then(|it| it.device).filter(|_| cx.chain.last_seal().is_none())
        {
            for &vote in
                [Phase::Prevote, Phase::Precommit].iter().filter_map(|&it| self.last.get(&(seat, seat, it)))
            {
                cx.outbox.send([peer], &Direct::Sealing(Message::Vote(vote)));
            }
        }
    }

    /// Shows each proof to the other devices now and then, so that one with a new disk learns of it too.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        self.convictions.retain(|key| cx.chain.federation().index_of(key).is_some());
        if now.steady >= self.send_at && !self.convictions.proofs().is_empty() {
            self.send_at = now.steady + EQUIVOCATION_INTERVAL;
            for &vote in self.convictions.proofs().values().flatten() {
                cx.outbox.send(cx.peers.devices(), &Direct::Sealing(Message::Vote(vote)));
            }
        }
    }

    pub(crate) fn seats(&self) -> Vec<u8> {
        self.convictions.proofs().values().map(|[vote, _]| vote.device).collect()
    }
}
