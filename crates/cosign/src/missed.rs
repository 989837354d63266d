//! Counts the blocks that Basalt has mined while passing over the pending payout. The payout's allowance grows with them.
//!
//! Neither obvious count will do. The baton's age grows while there is nothing to pay, so after a quiet spell a hostile
//! coordinator could spend the whole allowance at once. The pending payout's time in the mempool starts again with each
//! replacement, so the same coordinator could keep it at zero. This counts from the first version that this node saw.
//! A node that restarts counts from the present version, which can only make a rescue later.

use bitcoin::OutPoint;
use vault::{BasaltHeight, FeeRate};

use crate::basalt::{PendingPayout, Survey};
use crate::books::Books;
use crate::fees;

/// How the payout that spends the mined baton has fared.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Missed {
    /// How many blocks have left it out.
    pub(crate) blocks: u32,
    /// What its chunk paid when the last of them did.
    pub(crate) rate: Option<FeeRate>,
}

#[derive(Default)]
pub(crate) struct MissCounter {
    /// The mined baton and Basalt's height at the last look.
    baton: OutPoint,
    height: BasaltHeight,
    /// The newest spend of that baton that was seen pending.
    payout: Option<PendingPayout>,
    /// Basalt's height when the wait began.
    since: Option<BasaltHeight>,
    rate: Option<FeeRate>,
}

impl MissCounter {
    pub(crate) fn missed(&self) -> Missed {
        Missed {
            blocks: self.since.map_or(0, |since| self.height.0.saturating_sub(since.0)),
            rate: self.rate,
        }
    }

    pub(crate) fn look(&mut self, books: &Books, survey: &Survey) {
        let (baton, height) = (books.baton().outpoint, books.height());
        let pending = survey.payouts.iter().find(|payout| payout.tx.inputs.first() == Some(&baton));
        if baton != self.baton {
            let since = self.since.filter(|_| self.has_kept_others_waiting(baton, survey));
            *self = Self { baton, since: since.map(|since| since.plus(1)), ..Self::default() };
        } else if height > self.height {
            self.since = self.since.filter(|_| pending.is_some());
            self.rate = pending.map(|payout| payout.chunk_rate);
        }
        self.height = height;
        if let Some(payout) = pending {
            self.since = Some(self.since.map_or(payout.entered, |since| since.min(payout.entered)));
            self.payout = Some(payout.clone());
        }
    }

    /// Whether the payout that made `baton` had been passed over, and was then mined without drawing on its allowance.
    ///
    /// The count then goes on for a payout that follows at once. Otherwise a recipient could hold one payout for four blocks,
    /// pay for it to be mined, and hold the withdrawals behind it for four more.
    fn has_kept_others_waiting(&self, baton: OutPoint, survey: &Survey) -> bool {
        self.payout.as_ref().is_some_and(|payout| {
            payout.tx.txid == baton.txid
                && payout.entered < self.height
                && payout.own.rate() <= fees::highest_fair(survey.urgent_rate)
        })
    }
}
