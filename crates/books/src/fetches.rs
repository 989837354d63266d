//! How the books tell a *fetch* from any other payout. A fetch funds the sweep of a top-up at that top-up's expense.
//!
//! The books must count fetches, but cannot see how much of a reserve there was, since Basalt does not show a loss. So signers mark the fee
//! outputs of a fetch, and no others, by the last three digits of their amounts. The mark is signed, so it holds whenever the payout is mined.

use primitives::Sats;

/// How often top-ups may pay for the sweep of one address: once for a top-up, and three times more if the price rises.
pub(super) const MAX_FETCHES: usize = 4;

const MODULUS: u64 = 1_000;
/// It is odd, so twice an amount is never marked.
const MARK: u64 = 1;

pub(crate) fn is_marked(amount: Sats) -> bool {
    amount.0 % MODULUS == MARK
}

/// The smallest marked amount that is at least `least`.
pub fn marked(least: Sats) -> Sats {
    least + Sats((MODULUS + MARK - least.0 % MODULUS) % MODULUS)
}

/// The largest marked amount that is at most `most`, or else nothing.
pub fn marked_at_most(most: Sats) -> Sats {
    marked(most + Sats(1)).saturating_sub(Sats(MODULUS))
}

/// `least`, or one satoshi more if that is marked.
pub fn unmarked_at_least(least: Sats) -> Sats {
    least + Sats(is_marked(least).into())
}

/// `most`, or one satoshi less if that is marked.
pub fn unmarked_at_most(most: Sats) -> Sats {
    most.saturating_sub(Sats(is_marked(most).into()))
}
