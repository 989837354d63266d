//! Bringing peers onto a block that Basalt settled, after a deep reorg has undone the payout. See [`Settlement`] for why.
//!
//! The payout's signatures only make a node build on the block, since it may never have been mined. The node makes the block final too,
//! whatever polka or other payout it knows of, once its own Basalt server bears out the burial. No device's word counts, since liars
//! could have kept the payout back while Basalt pays from a rival.
//!
//! Without that evidence a device cannot deny the settlement either. So it backs no answer until a block that high is final.

use std::collections::BTreeSet;
use std::sync::Arc;

use books::settlement::Settlement;
use chain::Lookup::Absent;
use chain::Relation;
use primitives::{BlockId, Millis, Now, Sender};
use seal::PreferredPolka;

use crate::PeerId;
use crate::context::Context;
use crate::sync::do_roll_calls_meet;
use crate::timeouts::SETTLEMENT_INTERVAL;
use crate::wire::{Direct, Status};

#[derive(Default)]
pub(crate) struct SettlementRelay {
    /// The highest one from a peer that fork choice follows. This node's other peers may know nobody who settled it.
    received: Option<Arc<Settlement>>,
    /// The seats of the devices that this node has awaited a settlement for. Each gets one wait for each start, or a liar could have it
    /// wait for ever. `None` stands for all other peers together, whose word matters only where two roll calls need not meet.
    believed: BTreeSet<Option<u8>>,
    /// A steady time.
    send_at: Millis,
}

impl SettlementRelay {
    /// The block that peers may have settled. They can never leave it, so this node must join them even if its own branch is heavier.
    pub(crate) fn block(&self) -> Option<BlockId> {
        self.received.as_ref()?.block()
    }

    /// Sends this node's own to each peer that has not settled its block, and a peer's to those that do not build on it.
    pub(crate) fn step(&mut self, cx: &mut Context, polka: &PreferredPolka, now: Now) {
        if now.steady < self.send_at {
            return;
        }
        self.send_at = now.steady + SETTLEMENT_INTERVAL;
        let is_followed =
            |block: BlockId| block.height >= cx.chain.sealed().height && cx.may_follow(polka, block);
        self.received.take_if(|it| !it.block().is_some_and(is_followed));
        show(cx, self.received.clone(), |status| status.tip);
        show(cx, cx.custody.finality().undone_settlement(&cx.chain).map(Arc::new), |status| status.sealed);
    }

    /// One that does not check out is no proof of a forgery, since this node may have yet to derive its address.
    pub(crate) fn handle(
        &mut self,
        cx: &mut Context,
        polka: &PreferredPolka,
        from: PeerId,
        settlement: Arc<Settlement>,
        now: Now,
    ) {
        let Some(block) = settlement.block() else { return };
        cx.want(from, block);
        if block.height <= cx.chain.sealed().height || !cx.chain.knows(block) {
            return;
        }
        cx.peers.charge(from, settlement.cost(), now);
        if !cx.custody.finality().is_signed(&settlement, now) {
            return;
        }
        // If Basalt has since paid from a rival, two histories are final, and the nodes that hold the undone one halt.
        let agrees = |paid| cx.chain.relation(paid, block) == Relation::Compatible;
        if cx.custody.finality().preferred().is_some_and(agrees)
            && cx.custody.was_buried(Sender(from.0), &settlement)
        {
            cx.custody.keep_settlement(&settlement);
            return cx.settle(block);
        }
        let holder = cx.peers.get(&from).filter(|peer| peer.status.is_some_and(|it| it.sealed == block));
        if !cx.custody.finality().awaits_settlement_at(block.height)
            && let Some(seat) = holder.map(|peer| peer.device)
            && (seat.is_some() || !do_roll_calls_meet(cx))
            && self.believed.insert(seat)
        {
            cx.custody.await_settlement_at(block.height);
        }
        let is_better = Some(block) > self.block() && cx.may_follow(polka, block);
        if cx.chain.is_parked(block) || (is_better && matches!(cx.chain.on_best_chain(block), Absent)) {
            cx.endorse(block, now);
            if is_better {
                self.received = Some(settlement);
            }
        }
    }
}

/// Sends `settlement` to each peer whose status names no descendant of its block as `reached`.
fn show(cx: &mut Context, settlement: Option<Arc<Settlement>>, reached: fn(Status) -> BlockId) {
    let Some((block, settlement)) = settlement.and_then(|it| Some((it.block()?, it))) else { return };
    let lacks_it = |status| matches!(cx.chain.descends(reached(status), block), Absent);
    let lacking = cx.peers.ids_where(|_, peer| peer.status.is_some_and(lacks_it));
    cx.outbox.send(lacking, &Direct::Settlement(settlement));
}
