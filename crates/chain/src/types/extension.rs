//! The part of a block's body that holds what it records for free about deposit addresses.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Epoch, codec};
use serde::{Deserialize, Serialize};

use super::params::BURIED_DEPTH;
use super::rules::Rules;
use super::sighting::Sighting;
use super::watch::Watch;

/// The most free watches in a block.
pub const MAX_BLOCK_WATCHES: usize = 32;

/// The most sightings in a block. That is five times as many payments as can be forwarded in the same time.
pub const MAX_BLOCK_SIGHTINGS: usize = 256;

/// The most buried Basalt heights that a block's sightings can name. A node may have to read a Basalt block for each.
pub const MAX_BURIED_HEIGHTS: usize = 4;

/// Every block that this build makes has one, and so must all of its descendants.
///
/// Only a network of version 3 can begin with blocks that have none. Such a block is validated
/// as release 0.1.0 did it, since its withdrawals may have been paid.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Extension {
    /// Watches that nobody has signed or paid for, each of one address.
    #[borsh(deserialize_with = "codec::bounded::<MAX_BLOCK_WATCHES, _, _>")]
    pub watches: Vec<Watch>,
    /// What the producer says that it has seen on Basalt.
    #[borsh(deserialize_with = "codec::bounded::<MAX_BLOCK_SIGHTINGS, _, _>")]
    pub sightings: Vec<Sighting>,
}

impl Extension {
    /// The first of these that a block can record, if its header names the Basalt height `buried`. A valid extension loses nothing here.
    ///
    /// `rules_of_set` gives the rules under which an epoch's signer set was elected, if it has one.
    pub fn fill(
        watches: impl IntoIterator<Item = Watch>,
        sightings: impl IntoIterator<Item = Sighting>,
        buried: BasaltHeight,
        rules_of_set: impl Fn(Epoch) -> Option<Rules>,
    ) -> Self {
        // A free watch makes every node derive one address.
        let watches =
            watches.into_iter().filter(|it| it.addresses() == 1 && rules_of_set(it.epoch).is_some());
        // A set whose credits name their payments needs no sighting.
        let is_needed = |it: &Sighting| rules_of_set(it.epoch).is_some_and(|rules| !rules.names_payments());
        // Every node can judge a sighting as soon as it accepts the block. A miner could otherwise pile them up for a later moment.
        let can_be_judged = |it: &Sighting| it.height < buried.plus(BURIED_DEPTH);
        // The newest heights are not counted, so that a few old payments cannot take the place of a new one.
        let mut heights = BTreeSet::new();
        let has_room = |it: &Sighting| {
            it.height > buried
                || heights.contains(&it.height)
                || (heights.len() < MAX_BURIED_HEIGHTS && heights.insert(it.height))
        };
        let sightings = sightings.into_iter().filter(is_needed).filter(can_be_judged).filter(has_room);
        Self {
            watches: watches.take(MAX_BLOCK_WATCHES).collect(),
            sightings: sightings.take(MAX_BLOCK_SIGHTINGS).collect(),
        }
    }

    /// Whether it records nothing.
    pub fn is_empty(&self) -> bool {
        self.watches.is_empty() && self.sightings.is_empty()
    }
}
