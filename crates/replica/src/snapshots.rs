//! Making each epoch's snapshot, signing it, and passing on the signatures until a block has a quorum of them.
//!
//! Nothing waits for any of this. A node that is slow signs late, and one that restarts before it has finished does not sign. If too few
//! do, the epoch has no snapshot, and new nodes take the one before.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use books::follower::{Draft, NoDraft};
use chain::{Cut, Pooled, SnapshotSignature};
use primitives::{BlockId, Height, Now};
use snapshot::{Commitment, SnapshotError};
use store::SharedStore;
use vault::Seat;

use crate::context::Context;
use crate::twins::Twins;
use crate::wire::Gossip;
use crate::{Misbehaviour, Spawn, Verdict};

/// A signer repeats itself after so many blocks, for the producers that have missed it. A relay passes that on after half as many.
const REPEAT_BLOCKS: u64 = 8;

pub(crate) struct Snapshots {
    store: SharedStore,
    /// Without it, a snapshot is made on the spot.
    pub(crate) spawn: Option<Spawn>,
    /// The newest cut, while it waits for the books or for the last snapshot.
    waiting: Option<Cut>,
    making: Option<Receiver<Result<Commitment, SnapshotError>>>,
    /// Those that this node has made and has yet to sign.
    unsigned: Vec<Commitment>,
    own: Vec<SnapshotSignature>,
    /// The tip's height when each signature was last gossiped or relayed.
    spread_at: BTreeMap<(BlockId, Seat), Height>,
    pub(crate) twins: Twins,
}

impl Snapshots {
    pub(crate) fn open(store: SharedStore) -> Self {
        let unsigned = custody::snapshots::kept(&*store);
        let (spawn, waiting, making, own, spread_at, twins) = Default::default();
        Self { store, spawn, waiting, making, unsigned, own, spread_at, twins }
    }

    /// Call it at each tick. A node that is catching up passes many cuts, and makes a snapshot only of the last.
    pub(crate) fn step(&mut self, cx: &mut Context, is_caught_up: bool, now: Now) {
        self.waiting = cx.chain.take_cut().or(self.waiting.take());
        if !is_caught_up {
            return;
        }
        if self.making.is_none()
            && let Some(cut) = self.waiting.take()
        {
            match cx.custody.peg().draft(cut) {
                Ok(draft) => self.begin(cx, draft),
                Err(NoDraft::NotYet(cut)) => self.waiting = Some(*cut),
                Err(NoDraft::Never) => {}
            }
        }
        self.collect();
        if self.making.is_none() {
            self.twins.step(cx);
        }
        for commitment in std::mem::take(&mut self.unsigned) {
            self.own.extend(cx.keys.signer.sign_snapshot(&cx.chain, commitment));
        }
        self.spread(cx, now);
    }

    fn begin(&mut self, cx: &Context, draft: Draft) {
        let anchored = cx.custody.finality().paid_from().map_or(Height::ZERO, |block| block.height);
        let stay = custody::snapshots::trim(&*self.store, &cx.chain, anchored);
        let ((sender, receiver), store) = (mpsc::channel(), self.store.snapshot());
        let task = move || _ = sender.send(custody::snapshots::make(draft, &*store, &stay));
        match &self.spawn {
            Some(spawn) => spawn(Box::new(task)),
            None => task(),
        }
        self.making = Some(receiver);
    }

    fn collect(&mut self) {
        let Some(making) = &self.making else { return };
        match making.try_recv() {
            Err(TryRecvError::Empty) => return,
            Err(TryRecvError::Disconnected) => tracing::warn!("the work on a snapshot was given up"),
            Ok(Err(error)) => tracing::warn!(%error, "could not make this epoch's snapshot"),
            Ok(Ok(commitment)) => {
                tracing::info!(height = %commitment.block.height, root = %commitment.root, "made a snapshot");
                custody::snapshots::keep(&*self.store, &commitment);
                self.unsigned.push(commitment);
            }
        }
        self.making = None;
    }

    /// Its own signatures stay until their block's seal, since a reorg may undo the block that has carried them.
    fn spread(&mut self, cx: &mut Context, now: Now) {
        let tip = cx.chain.tip().height;
        self.spread_at.retain(|_, at| tip < at.plus(REPEAT_BLOCKS));
        self.own.retain(|it| cx.chain.may_yet_commit_at(it.commitment.block));
        for &signature in &self.own {
            let place = (signature.commitment.block, signature.seat);
            if !self.spread_at.contains_key(&place)
                && cx.chain.add_snapshot_signature(signature) != Pooled::Needless
            {
                self.spread_at.insert(place, tip);
                cx.outbox.publish(&Gossip::SnapshotSignature { salt: cx.timestamp(now), signature });
            }
        }
    }

    pub(crate) fn handle(
        &mut self,
        cx: &mut Context,
        signature: SnapshotSignature,
    ) -> Result<Verdict, Misbehaviour> {
        match cx.chain.add_snapshot_signature(signature) {
            Pooled::Forged => return Err(Misbehaviour::Forged),
            Pooled::Needless => return Ok(Verdict::Ignore),
            Pooled::New | Pooled::Known => {}
        }
        // Anyone can send it again with another salt.
        let (place, tip) = ((signature.commitment.block, signature.seat), cx.chain.tip().height);
        if self.spread_at.get(&place).is_some_and(|at| tip < at.plus(REPEAT_BLOCKS / 2)) {
            return Ok(Verdict::Ignore);
        }
        self.spread_at.insert(place, tip);
        Ok(Verdict::Accept)
    }
}
