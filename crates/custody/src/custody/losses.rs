//! What a deep reorg has cost, as an operator is told it.
//!
//! Payouts count on every undone deposit that is back at a recent address. If they stopped doing so, signers that are only late would
//! leave the vault short, and nothing could pay for their sweep. But the signers may be gone, and the operator must know what that costs.

use books::coins::Address;
use books::ledger::Books;
use chain::Chain;
use policy::tx::fee_outputs::Planner;
use primitives::Sats;

use super::{Custody, recovery};

/// Signers that are there have used a fee output long before it has this many confirmations, even in a large recycle.
const STUCK_AFTER_BLOCKS: u32 = 18;

/// What the reserve bears, and what the vault lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// The advances, less the deposits that will repay them. One that is stuck at an old address will not.
    pub loss: Sats,
    /// The part of that which such deposits would repay, if their signers returned.
    pub stuck: Sats,
    /// What it grows by if the other deposits at old addresses are never swept either.
    pub unswept: Sats,
    /// What a top-up must exceed to make good the loss.
    pub deficit: Sats,
}

impl Custody {
    /// See [`Losses`].
    pub fn losses(&self, chain: &Chain) -> Losses {
        let Some(books) = self.follower.books() else { return Losses::default() };
        let loss = self.follower.loss_if(chain, |address| !self.is_stuck(books, address));
        Losses {
            loss,
            stuck: loss.saturating_sub(self.follower.loss(chain)),
            unswept: self.follower.loss_if(chain, |_| false).saturating_sub(loss),
            deficit: recovery::deficit(chain, books, loss),
        }
    }

    /// Whether `address` has long had a fee output that pays for a sweep by the script. Nobody sweeps during a halt, so that time is left out.
    fn is_stuck(&self, books: &Books, address: Address) -> bool {
        let enough = Planner::as_posted(&self.genesis, books).by_script(1);
        books.at(address).fee_outputs.values().any(|&(amount, output)| {
            amount >= enough
                && books.confirmations(output.height.max(self.recovering_at)) > STUCK_AFTER_BLOCKS
        })
    }
}
