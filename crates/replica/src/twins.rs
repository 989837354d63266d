//! Asking peers for their seatings, when this node's snapshot is not what others have signed. `chain/twins.rs` says which twin wins.
//!
//! Nodes whose snapshots agree send nothing.

use std::collections::BTreeMap;

use chain::{Chain, Office, Seal};
use custody::seatings::Comparison;
use primitives::{Digest, Epoch, Height, Now, SealNumber};

use crate::PeerId;
use crate::context::Context;
use crate::wire::{Direct, MAX_SEATINGS};

/// A node asks again after so many blocks.
const ASK_EVERY_BLOCKS: u64 = 8;

/// One question gets no more seals.
const MOST_ANSWERED: usize = 8;

#[derive(Default)]
pub(crate) struct Twins {
    /// What was last compared, and the numbers of the seatings at that time.
    compared: Option<(Comparison, Vec<SealNumber>)>,
    /// That comparison, if the seatings did not give the signed snapshot.
    mismatch: Option<Comparison>,
    /// The last twin that a peer has shown of each office, since the mismatch began.
    shown: BTreeMap<Epoch, Seal>,
    /// The tip's height at the last step, and when it last asked.
    stepped_at: Height,
    ask_at: Height,
}

impl Twins {
    /// Call it only while no snapshot is being made, since that clears the shelf.
    pub(crate) fn step(&mut self, cx: &mut Context) {
        let tip = cx.chain.tip().height;
        if std::mem::replace(&mut self.stepped_at, tip) == tip {
            return;
        }
        self.compare(&cx.chain);
        if tip >= self.ask_at && (self.mismatch.is_some() || are_signers_split(&cx.chain)) {
            self.ask_at = tip.plus(ASK_EVERY_BLOCKS);
            // Every peer may have given the signed one up too.
            let newest = cx.chain.offices().iter().rev().take(MAX_SEATINGS);
            for lost in Vec::from_iter(newest.filter_map(|it| cx.chain.lost_twin(it.epoch()))) {
                self.try_twin(&mut cx.chain, &lost);
            }
            let newest = cx.chain.offices().iter().skip(1).rev().take(MAX_SEATINGS);
            let own = newest.map(|it| (it.epoch(), it.seating_digest())).collect();
            cx.outbox.send(cx.peers.keys().copied(), &Direct::Seatings(own));
        }
    }

    fn compare(&mut self, chain: &Chain) {
        let numbers = chain.offices().iter().map(|it| it.seal).collect();
        let compared = Comparison::newest(chain).map(|it| (it, numbers));
        if compared != self.compared {
            let comparison = compared.as_ref().map(|(it, _)| *it);
            self.mismatch = comparison.filter(|it| !it.matches_with(chain, &[]));
            if let Some(comparison) = comparison.filter(|_| self.mismatch.is_none()) {
                comparison.mend(chain);
                self.shown.clear();
            }
            self.compared = compared;
        }
    }

    /// Sends those of this node's seatings that differ from `theirs`.
    pub(crate) fn answer(cx: &mut Context, from: PeerId, theirs: &[(Epoch, Digest)], now: Now) {
        let differing = theirs.iter().filter_map(|&(epoch, digest)| {
            cx.chain.office_of(epoch).filter(|own| own.seating_digest() != digest)
        });
        let seating = |it: &Office| cx.chain.seal_of(it.epoch(), it.seal);
        for seal in Vec::from_iter(differing.take(MOST_ANSWERED).filter_map(seating)) {
            cx.peers.charge(from, seal.signatures(), now);
            cx.outbox.send([from], &Direct::Seal(seal));
        }
    }

    pub(crate) fn hear(&mut self, cx: &mut Context, from: PeerId, seal: &Seal, now: Now) {
        if self.mismatch.is_some() && cx.chain.twin_office(&seal.statement).is_some() {
            cx.peers.charge(from, seal.signatures(), now);
            self.try_twin(&mut cx.chain, seal);
        }
    }

    /// Takes a twin, alone or with the others that were shown, if that makes this node's snapshot the signed one.
    fn try_twin(&mut self, chain: &mut Chain, seal: &Seal) {
        let Some(comparison) = self.mismatch.filter(|_| chain.is_old_twin(seal)) else { return };
        self.shown.insert(seal.statement.office, seal.clone());
        let choices = [vec![seal], self.shown.values().collect()];
        if let Some(twins) = choices.into_iter().find(|twins| comparison.matches_with(chain, twins)) {
            tracing::info!("this node had a twin of a seating in the signed snapshot, and now has that one");
            twins.into_iter().for_each(|twin| chain.swap_seating(twin.clone()));
            self.mismatch = None;
        }
    }
}

/// Whether a whole epoch has passed with no quorum for a snapshot, and a signer has signed another root than this node's.
fn are_signers_split(chain: &Chain) -> bool {
    custody::snapshots::kept(chain.store()).iter().rev().skip(1).any(|own| chain.is_signed_otherwise(own))
}
