//! How long deposits have waited for their forwards. Any node can tell, since it needs only Basalt's blocks.

use std::collections::BTreeMap;

use bitcoin::BlockHash;
use chain::Chain;
use primitives::{BlockId, Epoch, Sats};

use super::Custody;

/// The last answer. Every status asks for it, and it takes a pass over all the payments that wait.
#[derive(Default)]
pub(super) struct ForwardWaits {
    /// The tips of both chains, and the fee of a forward.
    of: Option<(BlockHash, BlockId, Sats)>,
    longest: BTreeMap<Epoch, u32>,
}

impl Custody {
    /// For each set, the longest wait in blocks of a deposit that could have had a forward of its own.
    pub fn forward_waits(&self, chain: &Chain) -> BTreeMap<Epoch, u32> {
        let Some(((view, _), fees)) = self.view(chain).zip(self.basalt().forward_fees(chain)) else {
            return BTreeMap::new();
        };
        let of = Some((view.books.block(), chain.tip(), fees.alone));
        let mut known = self.forward_waits.borrow_mut();
        if known.of != of {
            *known = ForwardWaits { of, longest: BTreeMap::new() };
            for (payment, confirmations) in self.tracker.forwardable(&view, fees.alone) {
                let longest = known.longest.entry(payment.epoch).or_default();
                *longest = confirmations.max(*longest);
            }
        }
        known.longest.clone()
    }
}
