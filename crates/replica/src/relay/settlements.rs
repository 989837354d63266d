//! Bringing peers onto a block that Basalt settled, after a deep reorg has undone the payout. See [`Settlement`] for why.

use std::sync::Arc;

use cosign::Settlement;
use primitives::{BlockId, Millis, Now};
use seal::PreferredPolka;

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::SETTLEMENT_INTERVAL;
use crate::wire::Direct;

#[derive(Default)]
pub(crate) struct SettlementRelay {
    /// The highest one from a peer that fork choice follows. This node's other peers may know nobody who settled it.
    received: Option<Arc<Settlement>>,
    /// A steady time.
    send_at: Millis,
}

impl SettlementRelay {
    /// The block that peers may have settled. They can never leave it, so this node must join them even if its own branch is heavier.
    pub(crate) fn block(&self) -> Option<BlockId> {
        self.received.as_ref()?.block()
    }

    /// Sends it to each peer whose tip does not build on its block.
    pub(crate) fn step(&mut self, cx: &mut Context, polka: &PreferredPolka, now: Now) {
        if now.steady < self.send_at {
            return;
        }
        self.send_at = now.steady + SETTLEMENT_INTERVAL;
        let is_followed =
            |block: BlockId| block.height >= cx.chain.sealed().height && cx.may_follow(polka, block);
        self.received.take_if(|it| !it.block().is_some_and(is_followed));
        let settlement = self.received.clone().or(cx.custody.undone_settlement(&cx.chain).map(Arc::new));
        let Some((block, settlement)) = settlement.and_then(|it| Some((it.block()?, it))) else { return };
        let lacking = cx.peers.ids_where(|_, peer| {
            peer.status.is_some_and(|status| cx.chain.ancestor(status.tip, block.height) != Some(block))
        });
        cx.outbox.send(lacking, &Direct::Settlement(settlement));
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
        let is_better = Some(block) > self.block() && cx.may_follow(polka, block);
        if cx.chain.is_parked(block) || (is_better && !cx.chain.on_best_chain(block)) {
            cx.peers.charge(from, settlement.cost(), now);
            if cx.custody.is_signed(&settlement) {
                cx.endorse(block, now);
                if is_better {
                    self.received = Some(settlement);
                }
            }
        }
    }
}
