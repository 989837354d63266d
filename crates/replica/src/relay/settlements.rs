//! Bringing peers onto a block that Basalt settled, after a deep reorg has undone the payout. See [`Settlement`] for why.

use std::sync::Arc;

use cosign::Settlement;
use primitives::{Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::SETTLEMENT_INTERVAL;
use crate::wire::Direct;

#[derive(Default)]
pub(crate) struct SettlementRelay {
    /// The last one from a peer whose block joined the best chain. This node's other peers may know nobody who settled it.
    received: Option<Arc<Settlement>>,
    /// A steady time.
    send_at: Millis,
}

impl SettlementRelay {
    /// Sends it to each peer whose tip does not build on its block.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        if now.steady < self.send_at {
            return;
        }
        self.send_at = now.steady + SETTLEMENT_INTERVAL;
        self.received.take_if(|it| it.block().is_none_or(|block| block.height < cx.chain.sealed().height));
        let settlement = self.received.clone().or(cx.custody.undone_settlement(&cx.chain).map(Arc::new));
        let Some((block, settlement)) = settlement.and_then(|it| Some((it.block()?, it))) else { return };
        let lacking = cx.peers.ids_where(|_, peer| {
            peer.status.is_some_and(|status| cx.chain.ancestor(status.tip, block.height) != Some(block))
        });
        cx.outbox.send(lacking, &Direct::Settlement(settlement));
    }

    /// One that does not check out is no proof of a forgery, since this node may have yet to derive its address.
    pub(crate) fn handle(&mut self, cx: &mut Context, from: PeerId, settlement: Arc<Settlement>, now: Now) {
        let Some(block) = settlement.block() else { return };
        cx.want(from, block);
        if cx.chain.is_parked(block) {
            cx.peers.charge(from, settlement.cost(), now);
            if cx.custody.is_signed(&settlement) {
                cx.endorse(block, now);
            }
            if cx.chain.on_best_chain(block) {
                self.received = Some(settlement);
            }
        }
    }
}
