//! Counts the Basalt blocks that the next payments have missed. A payout's allowance grows with them.
//!
//! Neither obvious count will do. The baton's age grows while there is nothing to pay, so after a quiet spell a hostile
//! coordinator could spend the whole allowance at once. The pending payout's time in the mempool starts again with each
//! replacement, so the same coordinator could keep it at zero. This counts from the first version that this node saw.
//! A node that restarts counts from the present version, which can only make a rescue later.

use bitcoin::{OutPoint, Txid};
use chain::Chain;
use vault::{BasaltHeight, FeeRate};

use crate::basalt::Survey;
use crate::books::Books;
use crate::fees;
use crate::mempool::pending_after;

/// How the payout that spends the mined baton has fared.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Missed {
    /// How many blocks have left it out.
    pub(crate) blocks: u32,
    /// What its chunk paid when the last of them did.
    pub(crate) rate: Option<FeeRate>,
    /// How many blocks its payments had missed before that, behind pinned payouts, less those that were paid for.
    ///
    /// Without these a recipient could hold one payout for four blocks, let it be mined, and hold the next for four more.
    pub(crate) earlier_blocks: u32,
}

#[derive(Default)]
pub(crate) struct MissCounter {
    /// The mined baton and Basalt's height at the last look.
    baton: OutPoint,
    height: BasaltHeight,
    /// Basalt's height when the first spend of that baton entered the mempool.
    since: Option<BasaltHeight>,
    missed: Missed,
    /// The newest such spend that was seen, and the [`Missed::earlier_blocks`] of the next payout if this one is mined.
    passes_on: Option<(Txid, u32)>,
}

impl MissCounter {
    pub(crate) fn missed(&self) -> Missed {
        self.missed
    }

    pub(crate) fn look(&mut self, books: &Books, survey: &Survey, chain: &Chain) {
        let (baton, height) = (books.baton().outpoint, books.height());
        let pending = pending_after(survey, books.baton());
        if baton != self.baton {
            let earlier_blocks = self.passes_on.filter(|&(txid, _)| txid == baton.txid).map_or(0, |it| it.1);
            *self = Self { baton, missed: Missed { earlier_blocks, ..Missed::default() }, ..Self::default() };
        } else if height > self.height {
            match pending.first() {
                Some((first, _)) => self.missed.rate = Some(first.chunk_rate),
                None => *self = Self { baton, ..Self::default() },
            }
        }
        self.height = height;
        let Some(((first, _), (_, newest))) = pending.first().zip(pending.last()) else { return };
        let since = self.since.map_or(first.entered, |since| since.min(first.entered));
        (self.since, self.missed.blocks) = (Some(since), height.0.saturating_sub(since.0));

        let holds_others_up = first.with_descendants.count > pending.len() as u64
            && chain.recorded_at(chain.sealed()) > Some(newest.paid);
        let uses_allowance = first.own.rate() > fees::highest_fair(survey.urgent_rate);
        let unspent =
            if uses_allowance { 0 } else { self.missed.blocks.saturating_add(self.missed.earlier_blocks) };
        self.passes_on = Some((first.tx.txid, if holds_others_up { unspent.saturating_add(1) } else { 0 }));
    }
}
