//! When the signers of an old address count as gone, in the figures that people are shown. No rule reads it.

use chain::Genesis;
use ledger::books::coins::Address;
use ledger::books::ledger::Books;
use ledger::tx::fee_outputs::Planner;
use primitives::BasaltHeight;

/// Signers that are there have used a fee output long before it has this many confirmations, even in a large recycle.
const STUCK_AFTER_BLOCKS: u32 = 18;

/// Whether `address` has long had a fee output that pays for a sweep by the script. Only the blocks from `since` on count.
pub fn is_stuck(genesis: &Genesis, books: &Books, address: Address, since: BasaltHeight) -> bool {
    let enough = Planner::as_posted(genesis, books).by_script(1);
    books.at(address).fee_outputs.values().any(|&(amount, output)| {
        amount >= enough && books.confirmations(output.height.max(since)) > STUCK_AFTER_BLOCKS
    })
}
