//! Counts the Basalt blocks that the next payments have missed. A payout's allowance grows with them.
//!
//! Neither obvious count will do. The baton's age grows while there is nothing to pay, so after a quiet spell a hostile
//! coordinator could spend the whole allowance at once. The pending payout's time in the mempool starts again with each
//! replacement, so the same coordinator could keep it at zero. This counts from the first version that this node saw.
//! A node that restarts counts from the present version, which can only make a rescue later.

use bitcoin::{OutPoint, Txid};
use chain::{Chain, Seq};
use vault::{BasaltHeight, FeeRate};

use crate::basalt::Survey;
use crate::books::Books;
use crate::fees;
use crate::mempool::pending_after;

/// How the next payments have fared.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Missed {
    /// How many blocks have left out the payout that spends the mined baton.
    pub(crate) blocks: u32,
    /// What its chunk paid when the last of them did.
    pub(crate) rate: Option<FeeRate>,
    /// How many blocks in a row have left a payout or a saved withdrawal waiting, since one last mined a rescue.
    ///
    /// It outlasts the payout, or a recipient could hold one for four blocks, let it be mined, and hold the next for four more.
    pub(crate) waited: u32,
    /// Whether the newest block left saved withdrawals waiting with no payout to mine.
    pub(crate) found_no_payout: bool,
}

#[derive(Default)]
pub(crate) struct MissCounter {
    /// The mined baton, Basalt's height and the end of the saved withdrawals at the last look.
    baton: OutPoint,
    height: BasaltHeight,
    saved: Option<Seq>,
    /// Basalt's height when the first spend of that baton entered the mempool.
    since: Option<BasaltHeight>,
    missed: Missed,
    /// The payouts that were last seen pending, up to the first that uses the allowance.
    in_band: Vec<Txid>,
}

impl MissCounter {
    pub(crate) fn missed(&self) -> Missed {
        self.missed
    }

    pub(crate) fn look(&mut self, books: &Books, survey: &Survey, chain: &Chain) {
        let (baton, height) = (books.baton(), books.height());
        let pending = pending_after(survey, baton);
        let (is_new_baton, is_new_block) = (baton.outpoint != self.baton, height > self.height);
        if is_new_baton && !self.in_band.contains(&baton.outpoint.txid) {
            self.missed.waited = 0;
        }
        if is_new_baton || (is_new_block && pending.is_empty()) {
            (self.since, self.missed.blocks, self.missed.rate) = (None, 0, None);
        } else if is_new_block {
            self.missed.rate = pending.first().map(|(first, _)| first.chunk_rate);
        }
        if is_new_block {
            let was_looking = self.saved.is_some();
            let is_waiting = was_looking && (!pending.is_empty() || self.saved > Some(baton.paid));
            self.missed.waited = if is_waiting { self.missed.waited.saturating_add(1) } else { 0 };
            self.missed.found_no_payout = is_waiting && !is_new_baton && pending.is_empty();
        }
        (self.baton, self.height, self.saved) = (baton.outpoint, height, chain.recorded_at(chain.sealed()));

        let Some((first, _)) = pending.first() else { return };
        let since = self.since.map_or(first.entered, |since| since.min(first.entered));
        (self.since, self.missed.blocks) = (Some(since), height.0.saturating_sub(since.0));
        self.missed.waited = self.missed.waited.max(self.missed.blocks);
        let top = fees::highest_fair(survey.urgent_rate);
        let in_band = pending.iter().take_while(|(payout, _)| payout.own.rate() <= top);
        self.in_band = in_band.map(|(payout, _)| payout.tx.txid).collect();
    }
}
