//! The payments that this node has and must not report yet, because another node could still deny them.
//!
//! A node denies nothing that the devices' [inventories](super::inventories) name. So a payment that neither chain explains is reported only
//! once enough devices have named it to include an honest one, which shows that a majority of the devices have it, and all older inventories
//! have expired. Any two majorities have a device in common, so each later inventory holds the payment, however far behind a device may be.
//!
//! It cannot wait for the others' words. A denial may rest on any 4 of 15 devices, so it would need 12, and only 8 may be up.

use std::collections::BTreeMap;
use std::ops::Bound;

use bitcoin::OutPoint;
use primitives::{Millis, Now};

use super::inventories::{Inventories, inventories_needed};
use crate::context::Context;
use crate::timeouts::{NAMING_TIME, SIGNER_TICK};
use crate::wire::PAGE_OUTPUTS;

/// How many pages of each device's inventory are searched in one step.
const PAGES_PER_STEP: usize = 4;

/// How many unnamed payments are looked up in one step, to see whether they still need a name.
const LOOKUPS_PER_STEP: usize = 64;

/// Each payment waits on its own, so one that the devices never get holds up no other.
#[derive(Default)]
pub(crate) struct Naming {
    /// The place that it has reached in this node's list. All payments from there on wait.
    next_place: u64,
    /// Those that too few devices have named, with a bit for the seat of each that has.
    unnamed: BTreeMap<OutPoint, u128>,
    /// Those that enough have named, and when the inventories that lack them will have expired.
    named: BTreeMap<OutPoint, Millis>,
    next_page: usize,
    last_looked_up: Option<OutPoint>,
}

const _: () = assert!(vault::MAX_DEVICES <= u128::BITS as usize);

impl Naming {
    pub(crate) fn may_report(&self, cx: &Context, outpoint: OutPoint) -> bool {
        let waits = self.unnamed.contains_key(&outpoint) || self.named.contains_key(&outpoint);
        cx.custody.sighting_place(outpoint).is_none_or(|place| place < self.next_place && !waits)
    }

    pub(crate) fn step(&mut self, cx: &Context, inventories: &Inventories, now: Now) {
        self.named.retain(|_, due| now.steady < *due);
        if !cx.custody.follows_basalt(now) {
            return;
        }
        let (sightings, next_place, _) = cx.custody.sightings(self.next_place, PAGE_OUTPUTS);
        self.next_place = next_place;
        self.unnamed.extend(sightings.iter().map(|it| (it.announcement.deposit.outpoint, 0)));
        if !self.unnamed.is_empty() {
            self.search(cx, inventories, now);
            self.drop_unlisted(cx);
        }
    }

    /// Goes round and round each device's inventory, since a payment that changes waits anew although no page does.
    fn search(&mut self, cx: &Context, inventories: &Inventories, now: Now) {
        // Liars can make up a majority. The others then still get the payment from the honest device, and this allows for listing it.
        let stocktaking = SIGNER_TICK.times(cx.custody.sightings_len() / PAGE_OUTPUTS as u64);
        let (due, needed) = (now.steady + NAMING_TIME + stocktaking, inventories_needed(cx));
        for (seat, pages) in inventories.newest_borne_out(cx) {
            let first = self.next_page % pages.len().max(1);
            let in_turn = pages[first..].iter().chain(&pages[..first]).take(PAGES_PER_STEP);
            for outpoint in in_turn.flat_map(|page| &page.outputs).map(|it| it.0) {
                let Some(seats) = self.unnamed.get_mut(&outpoint) else { continue };
                *seats |= 1 << seat;
                if seats.count_ones() as usize >= needed {
                    self.unnamed.remove(&outpoint);
                    self.named.insert(outpoint, due);
                }
            }
        }
        self.next_page = self.next_page.wrapping_add(PAGES_PER_STEP);
    }

    /// No device will name a payment that has been forwarded, reclaimed or undone meanwhile. One that comes back takes a new place.
    fn drop_unlisted(&mut self, cx: &Context) {
        let after = self.last_looked_up.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.unnamed.range((after, Bound::Unbounded)).take(LOOKUPS_PER_STEP);
        let outpoints = Vec::from_iter(next.map(|(&outpoint, _)| outpoint));
        self.last_looked_up = outpoints.last().copied();
        for outpoint in outpoints.into_iter().filter(|&it| cx.custody.sighting_place(it).is_none()) {
            self.unnamed.remove(&outpoint);
        }
    }
}
