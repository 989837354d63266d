//! The vault's addresses in the order in which the baton named them, and which of them still forward deposits.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bitcoin::OutPoint;
use primitives::BasaltHeight;

use super::Books;
use crate::baton::Baton;
use crate::coins::{Address, GUARD_KEYS_BLOCKS, Holding};

impl Books {
    /// The addresses, by their places, whose depositors may still be waiting to reclaim, each with the height at which that ends.
    ///
    /// The devices can keep any deposit from being forwarded, and the books cannot see that they did.
    pub fn awaiting_reclaims(&self) -> impl Iterator<Item = (usize, BasaltHeight)> {
        let ends =
            self.stopped_forwarding.iter().map(|&(place, at)| (place as usize, at.plus(GUARD_KEYS_BLOCKS)));
        ends.filter(|&(_, end)| end > self.summary.height)
    }

    /// The place of the oldest address that forwards or awaits reclaims. No later one is safe to forget.
    ///
    /// That covers a skipped address too, which may have taken deposits before a reorg undid the handover to it.
    pub fn oldest_guarded(&self) -> usize {
        let stopped = self.awaiting_reclaims().map(|(place, _)| place);
        self.connected_places().chain(stopped).fold(self.place_of(self.baton()), usize::min)
    }

    /// The addresses that the baton has named, oldest first. Honest signers name each elected set's, in order.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.addresses.iter()
    }

    /// How many those are.
    pub fn named(&self) -> usize {
        self.addresses.len() as usize
    }

    /// The holdings that a payout can have swept if it sends the baton `to` that address. A sweep never goes back to an older set.
    pub fn holdings_before(&self, to: Address) -> impl Iterator<Item = (Address, &Holding)> {
        let end = self.addresses.place(to);
        self.holdings().filter(move |&(address, _)| self.addresses.place(address) < end)
    }

    /// Whether `address` is among them.
    pub fn has_named(&self, address: Address) -> bool {
        self.addresses.contains(address)
    }

    /// Whether the handover that named `address` knew of no seal that seated its set.
    pub fn has_lapsed(&self, address: Address) -> bool {
        self.addresses.has_lapsed(address)
    }

    /// The place of `address` among [`addresses`](Self::addresses). One that is not there yet comes after all that are.
    pub fn place(&self, address: Address) -> usize {
        self.addresses.place(address) as usize
    }

    /// The place of a baton's address among [`addresses`](Self::addresses).
    pub fn place_of(&self, baton: &Baton) -> usize {
        self.addresses.place(baton.address) as usize
    }

    /// Whether the baton has named `address` at `place`.
    pub fn has_at(&self, place: usize, address: Address) -> bool {
        self.addresses.place(address) as usize == place
    }

    /// Whether the baton has named an address at `place`, and it is not `address`.
    pub fn has_other_at(&self, place: usize, address: Address) -> bool {
        place < self.addresses.len() as usize && self.addresses.place(address) as usize != place
    }

    /// The places of those that hold coins.
    pub fn places_with_coins(&self) -> impl Iterator<Item = usize> {
        self.holdings().map(|(address, _)| self.addresses.place(address) as usize)
    }

    /// The places of those that forward without a connector, since the baton has skipped them.
    pub fn places_for_joint_forwards(&self) -> impl Iterator<Item = usize> {
        let (connected, newest) = (BTreeSet::from_iter(self.connected_places()), self.newest_places());
        let oldest = connected.iter().copied().fold(*newest.start(), usize::min);
        (oldest..*newest.end()).filter(move |place| !connected.contains(place) && self.may_forward_at(*place))
    }

    /// The places of the newest addresses. Each is forwarded, by a joint forward if it has no connector.
    ///
    /// That goes for a skipped address too. It may have been given out before a reorg undid the handover to it.
    pub(super) fn newest_places(&self) -> RangeInclusive<usize> {
        self.newest_places_up_to(self.place_of(self.baton()))
    }

    pub(super) fn newest_places_up_to(&self, home: usize) -> RangeInclusive<usize> {
        self.addresses.oldest_to_forward(0..=home as u32).unwrap_or(0) as usize..=home
    }

    /// Whether payments to the deposit addresses of the set at `address` are forwarded.
    pub fn forwards(&self, address: Address) -> bool {
        let place = self.addresses.place(address) as usize;
        self.is_recent(address) || (place < self.place_of(self.baton()) && self.may_forward_at(place))
    }

    pub(super) fn connected_places(&self) -> impl Iterator<Item = usize> {
        let connected = self.holdings().filter(|(_, holding)| holding.has_connector());
        connected.map(|(address, _)| self.addresses.place(address) as usize)
    }

    /// Whether `address` has a connector or is among the newest.
    pub(super) fn is_recent(&self, address: Address) -> bool {
        self.at(address).has_connector()
            || self.newest_places().contains(&(self.addresses.place(address) as usize))
    }

    /// The coins of which a forward that pays `address` must spend one: its connectors, and then any spares.
    pub fn connectors_for(&self, address: Address) -> Vec<OutPoint> {
        self.at(address).connectors.iter().copied().chain(self.spare_connectors(address)).collect()
    }

    /// Whether the books would read the payments that a forward names, if it spent `connector` first.
    pub fn names_payments(&self, connector: &OutPoint) -> bool {
        self.coins.special().get(connector).is_some_and(|coin| coin.names_payments)
    }

    /// The same as [`forwards`](Self::forwards) for the address at `place`, or whether the baton has yet to reach it.
    ///
    /// A set that took office forwards for as long as any older one does. A late handover would otherwise end that before it began.
    pub fn may_forward_at(&self, place: usize) -> bool {
        let is_seated = || !self.addresses.has_lapsed_at(place as u32);
        place >= *self.newest_places().start()
            || self.connected_places().any(|it| it == place || (it < place && is_seated()))
    }

    /// See [`chain::Peg::is_vault`].
    pub fn is_among_first(&self, sets: usize, address: Address) -> Option<bool> {
        (self.named() >= sets).then(|| (self.addresses.place(address) as usize) < sets)
    }
}
