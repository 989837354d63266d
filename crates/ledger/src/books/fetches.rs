//! How the books tell a *fetch* from any other payout. A fetch is what a vault that is short signs, to fund the sweep of a top-up.
//!
//! The books must count fetches, but cannot see that a vault was short, since Basalt does not show a loss. So signers mark the fee
//! outputs of a fetch, and no others, by the last three digits of their amounts. The mark is signed, so it holds whenever the payout is mined.

use primitives::Sats;

/// How often a vault that is short may pay for the sweep of one address: once for a top-up, and three times more if the price rises.
pub(super) const MAX_FETCHES: usize = 4;

const MODULUS: u64 = 1_000;
/// It is odd, so twice an amount is never marked.
const MARK: u64 = 1;

pub(crate) fn is_marked(amount: Sats) -> bool {
    amount.0 % MODULUS == MARK
}

/// The smallest marked amount that is at least `least`.
pub(crate) fn marked(least: Sats) -> Sats {
    least + Sats((MODULUS + MARK - least.0 % MODULUS) % MODULUS)
}

/// `least`, or one satoshi more if that is marked.
pub(crate) fn unmarked_at_least(least: Sats) -> Sats {
    least + Sats(is_marked(least).into())
}

/// `most`, or one satoshi less if that is marked.
pub(crate) fn unmarked_at_most(most: Sats) -> Sats {
    most.saturating_sub(Sats(is_marked(most).into()))
}
