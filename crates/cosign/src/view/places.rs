//! Which office has each place in the books' list of addresses.
//!
//! With honest devices the baton names every office, in order. But the devices can keep back the seal that seated a set until the baton
//! has gone past it. Such a set is *passed over*: it is among the chain's offices, and its address never belongs to the vault.

use std::collections::{BTreeMap, BTreeSet};

use chain::{Chain, Office};
use primitives::Epoch;

use crate::books::coins::Address;
use crate::books::ledger::Books;

#[derive(Default)]
pub(crate) struct Places {
    /// All of them come before the baton's office.
    passed_over: BTreeSet<Epoch>,
    /// The addresses that the search for those has needed. This node derived each.
    derived: BTreeMap<Epoch, Address>,
}

impl Places {
    /// The office at `place`, and all later ones.
    pub(crate) fn offices_from<'a>(&self, chain: &'a Chain, place: usize) -> &'a [Office] {
        let step_over = |index: usize, &epoch: &Epoch| {
            index + usize::from(chain.offices().get(index).is_some_and(|office| office.epoch() >= epoch))
        };
        chain.offices().get(self.passed_over.iter().fold(place, step_over)..).unwrap_or_default()
    }

    pub(crate) fn office_at<'a>(&self, chain: &'a Chain, place: usize) -> Option<&'a Office> {
        self.offices_from(chain, place).first()
    }

    /// `None` if that set has not taken office, or was passed over.
    pub(crate) fn place_of(&self, chain: &Chain, epoch: Epoch) -> Option<usize> {
        let index = chain.offices().binary_search_by_key(&epoch, Office::epoch).ok()?;
        let place = index.checked_sub(self.passed_over.range(..epoch).count());
        place.filter(|_| !self.passed_over.contains(&epoch))
    }

    /// The address of that set, if it was passed over.
    pub(crate) fn passed_over(&self, epoch: Epoch) -> Option<Address> {
        self.derived.get(self.passed_over.get(&epoch)?).copied()
    }

    /// Finds the sets that were passed over, if the chain has more offices up to the baton's than the books have addresses. It stops at the
    /// first office whose address it needs and `address_of` does not have, and returns that.
    pub(crate) fn update<'a>(
        &mut self,
        chain: &'a Chain,
        books: &Books,
        address_of: impl Fn(&Office) -> Option<Address>,
    ) -> Option<&'a Office> {
        let (holder, home) = (books.baton().holder, books.place_of(books.baton()));
        loop {
            let unnamed = self.derived.range(..holder).filter(|&(_, &address)| !books.has_named(address));
            self.passed_over = unnamed.map(|(&epoch, _)| epoch).collect();
            let is_listed = |it: &&Office| it.epoch() <= holder && !self.passed_over.contains(&it.epoch());
            let listed = Vec::from_iter(chain.offices().iter().filter(is_listed));
            if listed.len() <= home + 1 {
                return None;
            }
            let suspect = self.suspect(&listed, books)?;
            let Some(address) = address_of(suspect) else { return Some(suspect) };
            self.derived.insert(suspect.epoch(), address);
        }
    }

    /// The next office to derive. Every office after one that was passed over has too early a place, so this is a binary search.
    fn suspect<'a>(&self, listed: &[&'a Office], books: &Books) -> Option<&'a Office> {
        let (mut in_place, mut too_early) = (0, listed.len().checked_sub(1)?);
        while in_place + 1 < too_early {
            let middle = in_place.midpoint(too_early);
            let office = *listed.get(middle)?;
            let Some(&address) = self.derived.get(&office.epoch()) else { return Some(office) };
            if books.addresses().position(|it| it == address).is_some_and(|place| place < middle) {
                too_early = middle;
            } else {
                in_place = middle;
            }
        }
        None
    }
}

/// Whether the baton is with a set that was elected after the one in office. The places then show nothing until its seating has come.
pub(crate) fn awaits_seating(chain: &Chain, books: &Books) -> bool {
    let baton = books.baton();
    let newest_elected = chain.genesis().params.epoch_closed_by(baton.relies_on.height);
    chain.office().epoch() < baton.holder && baton.holder <= newest_elected
}
