//! Reading the watches and the sightings that the best chain records.

use primitives::{BasaltHeight, Epoch, Height, Sats, SecretKey};
use vault::SignerSet;

use super::Chain;
use super::Lookup::Found;
use crate::rules::watches;
use crate::state::tables::{FIRST_EXTENDED, WATCHES, WATCHES_AND_SIGHTINGS};
use crate::types::{Block, Body, Credit, Extension, Header, RequestError, Sighting, Watch};

/// What one block records about deposit addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressRecords {
    /// The block's height.
    pub height: Height,
    /// The Basalt height that was buried when it was made.
    pub basalt_height: BasaltHeight,
    /// Its free and its paid watches.
    pub watches: Vec<Watch>,
    /// Its sightings, true or false.
    pub sightings: Vec<Sighting>,
}

impl Chain {
    /// The first block above `after` on the best chain that records a watch or a sighting. It need not be sealed.
    pub fn next_address_records(&self, after: Height) -> Option<Height> {
        WATCHES_AND_SIGHTINGS.scan(&*self.store, &after.next(), 1).pop()
    }

    /// What that block and the later ones record. Of those up to the [first height](Self::first_height) it knows only the live watches.
    pub fn address_records(&self, after: Height) -> impl Iterator<Item = AddressRecords> {
        let heights =
            std::iter::successors(self.next_address_records(after), |&it| self.next_address_records(it));
        heights.map_while(|height| {
            let Found(block) = self.block_at(height) else {
                let (basalt_height, watches) = WATCHES.get(&*self.store, &height)?;
                return Some(AddressRecords { height, basalt_height, watches, sightings: Vec::new() });
            };
            let (watches, basalt_height) = (block.body.watches().collect(), block.header.basalt_height);
            Some(AddressRecords {
                height,
                basalt_height,
                watches,
                sightings: block.body.extension?.sightings,
            })
        })
    }

    /// Adds to a block that was built on the tip the first of these free watches and sightings that it has room for, and signs it again.
    pub fn with_address_records(
        &self,
        Block { header, body, .. }: Block,
        owner: &SecretKey,
        watches: impl IntoIterator<Item = Watch>,
        sightings: impl IntoIterator<Item = Sighting>,
    ) -> Block {
        let rules_of_set = |epoch| self.tip_state.rules_if_elected(&self.genesis.params, epoch);
        let body = Body {
            extension: Some(Extension::fill(watches, sightings, header.basalt_height, rules_of_set).into()),
            ..body
        };
        Block::sign(self.network(), Header { body: body.digest(), ..header }, body, owner)
    }

    /// The Basalt height that was buried at the last sealed block of release 0.1.0, if that release founded this network.
    pub fn buried_before_the_upgrade(&self) -> Option<BasaltHeight> {
        if self.genesis.first_rules().requires_extension() {
            return None;
        }
        let last =
            FIRST_EXTENDED.get(&*self.store, &()).map_or(self.sealed().height, |it| it.height.minus(1));
        // Snapshots and pruning both keep that header.
        let Found(header) = self.header_at(last) else { return None };
        Some(header.basalt_height)
    }

    /// Whether `credit` was due by then. Those blocks had no place for sightings.
    pub fn predates_sightings(&self, credit: &Credit) -> bool {
        Some(credit.basalt_height) <= self.buried_before_the_upgrade()
    }

    /// The signer set of `epoch`, if its election is sealed. It need never have taken office.
    pub fn sealed_set(&self, epoch: Epoch) -> Option<&SignerSet> {
        self.sealed_state.set_of(epoch)
    }

    /// The least fee for which the next block would record a watch of so many `addresses`.
    pub fn watch_price(&self, epoch: Epoch, addresses: u64) -> Result<Sats, RequestError> {
        watches::price(&self.genesis.params, &self.tip_state, epoch, addresses)
    }
}
