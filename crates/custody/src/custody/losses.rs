//! What a deep reorg has cost, as an operator is told it.
//!
//! Payouts count on every undone deposit that is back at a recent address. If they stopped doing so, signers that are only late would
//! leave the vault short, and nothing could pay for their sweep. But the signers may be gone, and the operator must know what that costs.

use books::coins::Address;
use books::ledger::Books;
use chain::{Chain, Genesis};
use policy::tx::fee_outputs::Planner;
use primitives::{BasaltHeight, Sats};
use store::Table;

use super::{Custody, recovery};

/// Signers that are there have used a fee output long before it has this many confirmations, even in a large recycle.
const STUCK_AFTER_BLOCKS: u32 = 18;

/// The last Basalt height at which this node was halted for an undone credit. Without it, a restart would take the halt for silent signers.
pub(super) const RECOVERING_AT: Table<(), BasaltHeight> = Table::state("custody/recovering-at");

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
        let stuck = self.stuck(chain);
        let loss = self.follower.loss(chain) + stuck;
        Losses {
            loss,
            stuck,
            unswept: self.follower.loss_if(chain, |_| false).saturating_sub(loss),
            deficit: recovery::deficit(chain, books, loss),
        }
    }

    /// See [`Losses::stuck`].
    pub(super) fn stuck(&self, chain: &Chain) -> Sats {
        let Some(books) = self.follower.books() else { return Sats::ZERO };
        let will_sweep = |address| !is_stuck(&self.genesis, books, address, self.recovering_at);
        self.follower.loss_if(chain, will_sweep).saturating_sub(self.follower.loss(chain))
    }
}

/// Whether `address` has long had a fee output that pays for a sweep by the script. No rule reads this.
///
/// Nobody sweeps during a halt, so only the blocks from `halted_at` on count.
pub fn is_stuck(genesis: &Genesis, books: &Books, address: Address, halted_at: BasaltHeight) -> bool {
    let enough = Planner::as_posted(genesis, books).by_script(1);
    books.at(address).fee_outputs.values().any(|&(amount, output)| {
        amount >= enough && books.confirmations(output.height.max(halted_at)) > STUCK_AFTER_BLOCKS
    })
}
