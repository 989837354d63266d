//! What a deep reorg has cost, as an operator is told it.
//!
//! Payouts count on every undone deposit that is back at a recent address. If they stopped doing so, signers that are only late would
//! leave the vault short, and nothing could pay for their sweep. But the signers may be gone, and the operator must know what that costs.

use chain::Chain;
use primitives::Sats;

use super::{Custody, recovery};
use crate::status::stuck::is_stuck;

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
        let loss = self.loss_to_show(chain);
        Losses {
            loss,
            stuck: loss.saturating_sub(self.follower.loss(chain)),
            unswept: self.follower.loss_if(chain, |_| false).saturating_sub(loss),
            deficit: recovery::deficit(chain, books, loss),
        }
    }

    /// See [`Losses::loss`]. Nobody sweeps during a halt, so that time is left out.
    pub(super) fn loss_to_show(&self, chain: &Chain) -> Sats {
        let Some(books) = self.follower.books() else { return Sats::ZERO };
        self.follower.loss_if(chain, |address| !is_stuck(&self.genesis, books, address, self.recovering_at))
    }
}
