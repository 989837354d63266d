//! Catching a device that has voted for two statements in one step of one round. Its key is stolen, or in use twice.
//!
//! A nil vote proves nothing, since an honest device that is cold may cast one where it has forgotten another.

use std::collections::BTreeMap;

use primitives::{Key, Millis, Now};
use seal::{Message, Phase, Vote};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::EQUIVOCATION_INTERVAL;
use crate::wire::Direct;

#[derive(Default)]
pub(crate) struct Equivocations {
    /// The last vote of each device and phase that each seat has sent. It is verified only once another conflicts with it.
    last: BTreeMap<(u8, u8, Phase), Vote>,
    proofs: BTreeMap<Key, [Vote; 2]>,
    /// A steady time.
    send_at: Millis,
}

impl Equivocations {
    pub(crate) fn note(&mut self, cx: &mut Context, from: PeerId, message: &Message, now: Now) {
        let &Message::Vote(vote @ Vote { statement: Some(_), .. }) = message else { return };
        let (network, federation) = (cx.chain.network(), cx.chain.federation());
        let sender = cx.peers.get(&from).and_then(|peer| peer.device);
        let Some((sender, &key)) = sender.zip(federation.devices().get(usize::from(vote.device))) else {
            return;
        };
        let conflicts = |other: &Vote| {
            (other.number, other.round) == (vote.number, vote.round) && other.statement != vote.statement
        };
        if let Some(other) = self.last.insert((sender, vote.device, vote.phase), vote).filter(conflicts)
            && !self.proofs.contains_key(&key)
        {
            let proof = [other, vote];
            cx.peers.charge(from, proof.len(), now);
            if proof.iter().all(|vote| vote.verify(network, federation).is_ok()) {
                let votes = hex::encode(borsh::to_vec(&proof).unwrap_or_default());
                tracing::error!(seat = vote.device, votes, "a device has signed two conflicting votes");
                self.proofs.insert(key, proof);
            }
        }
    }

    /// Shows each proof to the other devices now and then, so that it lasts until its device is replaced or all of them stop at once.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        self.proofs.retain(|key, _| cx.chain.federation().index_of(key).is_some());
        if now.steady >= self.send_at && !self.proofs.is_empty() {
            self.send_at = now.steady + EQUIVOCATION_INTERVAL;
            for &vote in self.proofs.values().flatten() {
                cx.outbox.send(cx.peers.devices(), &Direct::Sealing(Message::Vote(vote)));
            }
        }
    }

    pub(crate) fn seats(&self) -> Vec<u8> {
        self.proofs.values().map(|[vote, _]| vote.device).collect()
    }
}
