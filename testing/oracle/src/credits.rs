//! What Larkspur's blocks have credited, and what is left of the credits that they have undone.
//!
//! An account's credits, less those that were undone, rise and fall. It must have been given the most that this sum ever was: less would
//! take a credit back, and more would pay twice for a deposit that Basalt mined again.

use std::collections::BTreeMap;

use api::{BlockSummary, Credited};
use primitives::{BasaltHeight, Key, Sats};

/// The credits of the final chain.
#[derive(Default)]
pub struct Credits {
    /// Those that were never undone, oldest first, each with the Basalt height that its block records.
    pub standing: Vec<(BasaltHeight, Credited)>,
    /// The others.
    pub undone: Vec<Credited>,
    /// What each account has been given beyond its standing credits.
    pub advances: BTreeMap<Key, Sats>,
}

impl Credits {
    pub(crate) fn of(blocks: &[BlockSummary]) -> Self {
        let mut credits = Self::default();
        let mut sums = BTreeMap::<Key, (Sats, Sats)>::new();
        for block in blocks {
            for (_, credit) in
                credits.standing.drain(credits.standing.len().saturating_sub(block.undone.len())..)
            {
                let (sum, _) = sums.entry(credit.account).or_default();
                *sum = sum.saturating_sub(credit.amount);
                credits.undone.push(credit);
            }
            for &credit in &block.credited {
                let (sum, most) = sums.entry(credit.account).or_default();
                *sum += credit.amount;
                *most = (*sum).max(*most);
                credits.standing.push((block.basalt_height, credit));
            }
        }
        let advanced = sums.into_iter().filter(|(_, (sum, most))| most > sum);
        credits.advances = advanced.map(|(key, (sum, most))| (key, most.saturating_sub(sum))).collect();
        credits
    }
}
