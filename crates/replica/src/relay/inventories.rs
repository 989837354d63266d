//! The devices' inventories, by which a node knows that its peers have kept no [payment](super::payments) from it.
//!
//! A payment can be proved and its absence cannot. So each device lists the outputs of the payments that it would tell a peer of, and
//! names that *inventory* in every word of a roll call. It is a chain of pages, each of which holds the digest of the one before, so any
//! peer can hand it on and none can shorten it. A node denies no deposit unless it has all that enough devices have named since the
//! question came. Later inventories do not add to that, so a stream of payments cannot keep it from answering.
//!
//! The node may have more than they. To compare digests or counts would not do: new payments would keep the digests apart, and a stranger
//! could make up the count with its own.
//!
//! A device makes two promises with an inventory, and [checks](super::comparisons) both. A majority of the devices have all that is in it.
//! And it holds all that a majority had at most [`INVENTORY_LEASE`] ago. A device that cannot promise that names none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint};
use primitives::{BasaltHeight, Digest, Millis, Now};

use super::comparisons;
use crate::PeerId;
use crate::context::Context;
use crate::sync::{self, Heard, Ticket};
use crate::timeouts::{INVENTORY_INTERVAL, INVENTORY_LEASE, INVENTORY_MAX_AGE, PAGE_RETRY, TICK};
use crate::wire::{Direct, Inventory, Output, PAGE_OUTPUTS, Page};

/// As many as an honest device makes before the first is too old.
const KEPT_PER_DEVICE: usize = (INVENTORY_MAX_AGE.0 / INVENTORY_INTERVAL.0) as usize;

/// An inventory is followed for this many pages more than this node's own payments would fill. A liar's may have no end.
const SPARE_PAGES: usize = 8;

/// A peer is charged a signature check for this many outputs of a page that it asks for.
const OUTPUTS_PER_UNIT: usize = 32;

#[derive(Default)]
pub(crate) struct Inventories {
    own: Stocktaking,
    /// By seat, the inventories that each device has named lately, oldest first.
    named: BTreeMap<u8, Vec<Named>>,
    /// By seat, the last roll call in which the device named only payments that this node has, and when it began.
    borne_out: BTreeMap<u8, (Ticket, Millis)>,
    /// Each page comes with the number of its outputs, from the first on, that this node has been found to have.
    pages: BTreeMap<Digest, (Arc<Page>, usize)>,
    /// How often each missing page has been asked for, and when that is due again.
    asked: BTreeMap<Digest, (usize, Millis)>,
    next_fetch_at: Millis,
}

struct Named {
    last_page: Digest,
    /// Who brought the word. That peer fetches the same pages.
    source: Option<PeerId>,
    heard_at: Millis,
    /// The last roll call on this node's own challenge that brought it, and when that began.
    current_at: Option<(Ticket, Millis)>,
    is_borne_out: bool,
}

/// A device's work on its own inventory.
#[derive(Default)]
struct Stocktaking {
    last_page: Option<Digest>,
    expires_at: Millis,
    /// Basalt's tip when it last began to go through its list, and the place that it has reached.
    read: (Option<BlockHash>, u64),
    /// When it began, it had all that a majority of the devices had at this time.
    complete_as_of: Millis,
    /// What it has found, while it is at work. In this order the devices have the same pages, and new payments change only the last.
    found: Option<BTreeSet<(BasaltHeight, OutPoint)>>,
    /// The last page of the next inventory and when that was made, until a majority of the devices have its payments.
    draft: Option<(Digest, Millis)>,
    next_at: Millis,
}

/// As many words of a roll call may be left out as there can be liars without stopping the seals. Of 15 devices, that leaves 4 of 8.
pub(super) fn inventories_needed(cx: &Context) -> usize {
    sync::words_needed(cx) - cx.devices_that_meet_every_seal() + 1
}

impl Inventories {
    /// What this device names in its words.
    pub(crate) fn own(&self, now: Now) -> Option<Digest> {
        self.own.last_page.filter(|_| now.steady < self.own.expires_at)
    }

    /// The newest ticket since whose issue enough devices have named only payments that this node has.
    pub(crate) fn borne_out(&self, cx: &Context) -> Ticket {
        self.last_borne_out(cx).map(|(ticket, _)| ticket).unwrap_or_default()
    }

    /// Whether this node has every payment that enough devices knew a moment ago.
    pub(crate) fn are_borne_out(&self, cx: &Context, now: Now) -> bool {
        self.last_borne_out(cx).is_some_and(|(_, began)| now.steady < began + INVENTORY_MAX_AGE)
    }

    fn last_borne_out(&self, cx: &Context) -> Option<(Ticket, Millis)> {
        let mut calls = Vec::from_iter(self.borne_out.values().copied());
        calls.sort_unstable();
        calls.into_iter().nth_back(inventories_needed(cx) - 1)
    }

    /// By seat, the pages of the newest inventory that this node has in full.
    pub(super) fn newest_borne_out(&self, cx: &Context) -> impl Iterator<Item = (u8, Vec<&Page>)> {
        self.named.iter().filter_map(|(&seat, named)| {
            let digests = self.walk(cx, named.iter().rfind(|it| it.is_borne_out)?.last_page);
            Some((seat, digests.iter().filter_map(|it| Some(&*self.pages.get(it)?.0)).collect()))
        })
    }

    /// Takes note of the inventories that a roll call has named.
    pub(crate) fn hear(&mut self, cx: &Context, heard: Heard, now: Now) {
        for (seat, last_page) in heard.words.iter().filter_map(|word| Some((word.device, word.inventory?))) {
            let named = self.named.entry(seat).or_default();
            let old = named.extract_if(.., |it| it.last_page == last_page).next();
            if named.len() >= KEPT_PER_DEVICE {
                named.remove(0);
            }
            let device = || cx.peers.iter().find(|(_, peer)| peer.device == Some(seat)).map(|(&id, _)| id);
            named.push(Named {
                last_page,
                source: heard.relay.or_else(device),
                heard_at: now.steady,
                current_at: heard.began.max(old.as_ref().and_then(|it| it.current_at)),
                is_borne_out: last_page == Page::NONE || old.is_some_and(|it| it.is_borne_out),
            });
        }
        self.record_borne_out();
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, from: PeerId, message: Inventory, now: Now) {
        match message {
            Inventory::Get(digest) => {
                let peer =
                    cx.peers.get_mut(&from).filter(|it| it.rate_limit.has_room_for_requests(now.steady));
                if let Some((peer, (page, _))) = peer.zip(self.pages.get(&digest)) {
                    peer.rate_limit.charge(page.outputs.len() / OUTPUTS_PER_UNIT, now.steady);
                    cx.outbox.send([from], &Direct::Inventory(Inventory::Page(page.clone())));
                }
            }
            Inventory::Page(page) => {
                let digest = page.digest();
                if self.asked.remove(&digest).is_some() {
                    self.pages.entry(digest).or_insert((page, 0));
                }
            }
        }
    }

    /// `has_caught_up` says that its peers have told this node of their payments. A device names no inventory without that.
    pub(crate) fn step(&mut self, cx: &mut Context, has_caught_up: bool, now: Now) {
        if !cx.keys.is_device() || !has_caught_up {
            self.own = Stocktaking { next_at: self.own.next_at, ..Stocktaking::default() };
        } else if cx.custody.follows_basalt(now) {
            match self.own.draft {
                None => self.take_stock(cx, now),
                Some(draft) => self.adopt(cx, draft, now),
            }
        }
        if now.steady >= self.next_fetch_at {
            self.next_fetch_at = now.steady + TICK;
            self.forget(cx, now);
            self.fetch(cx, now);
            self.check(cx);
        }
    }

    /// Goes through the list again whenever it may have changed, a page's worth at each step.
    fn take_stock(&mut self, cx: &Context, now: Now) {
        let (own, tip) = (&mut self.own, cx.custody.basalt_block());
        if own.found.is_none() {
            let Some(complete_as_of) = comparisons::we_have_all_as_of(cx, now) else { return };
            if own.read == (tip, cx.custody.sightings_end()) {
                own.expires_at = complete_as_of + INVENTORY_LEASE;
                return;
            }
            if now.steady < own.next_at {
                return;
            }
            (own.read, own.complete_as_of) = ((tip, 0), complete_as_of);
        }
        let (sightings, next, is_end) = cx.custody.sightings(own.read.1, PAGE_OUTPUTS);
        let outputs = sightings.iter().map(|it| it.announcement.deposit.outpoint);
        own.found
            .get_or_insert_default()
            .extend(outputs.filter_map(|it| Some((cx.custody.paid_at(it)?, it))));
        own.read.1 = next;
        let Some(found) = own.found.take_if(|_| is_end) else { return };

        let mut earlier = Page::NONE;
        for outputs in Vec::from_iter(found.into_iter().map(|it| Output(it.1))).chunks(PAGE_OUTPUTS) {
            let page = Page { earlier, outputs: outputs.into() };
            earlier = page.digest();
            self.pages.insert(earlier, (page.into(), outputs.len()));
        }
        own.draft = Some((earlier, now.steady));
    }

    /// Makes the draft this device's inventory, once a majority of the devices have its payments.
    fn adopt(&mut self, cx: &Context, (last_page, made_at): (Digest, Millis), now: Now) {
        if comparisons::they_have_all_as_of(cx, now) < Some(made_at) {
            return;
        }
        let own = &mut self.own;
        (own.draft, own.expires_at) = (None, own.complete_as_of + INVENTORY_LEASE);
        if own.last_page.replace(last_page).is_some_and(|old| old != last_page) {
            own.next_at = made_at + INVENTORY_INTERVAL;
        }
    }

    /// The digests of an inventory's pages, from the last to the first that this node lacks.
    fn walk(&self, cx: &Context, last_page: Digest) -> Vec<Digest> {
        let most = cx.custody.sightings_len() as usize / PAGE_OUTPUTS + SPARE_PAGES;
        let digests = std::iter::successors(Some(last_page), |it| Some(self.pages.get(it)?.0.earlier));
        digests.take_while(|&it| it != Page::NONE).take(most).collect()
    }

    fn forget(&mut self, cx: &Context, now: Now) {
        for named in self.named.values_mut() {
            named.retain(|it| now.steady < it.heard_at + INVENTORY_MAX_AGE);
        }
        let own = self.own.last_page.into_iter().chain(self.own.draft.map(|it| it.0));
        let last_pages = self.named.values().flatten().map(|it| it.last_page).chain(own);
        let kept =
            BTreeSet::from_iter(BTreeSet::from_iter(last_pages).into_iter().flat_map(|it| self.walk(cx, it)));
        self.pages.retain(|digest, _| kept.contains(digest));
        self.asked.retain(|digest, _| kept.contains(digest));
    }

    /// Asks for one page of each device's, so that liars hold up nobody else's. The source may keep it back, so the other peers get every
    /// second question in turn.
    fn fetch(&mut self, cx: &mut Context, now: Now) {
        for named in self.named.values() {
            let is_due = |digest: &Digest| {
                !self.pages.contains_key(digest) && self.asked.get(digest).is_none_or(|it| now.steady >= it.1)
            };
            let missing = |it: &Named| Some((self.walk(cx, it.last_page).pop().filter(is_due)?, it.source));
            let Some((digest, source)) = named.iter().find_map(missing) else { continue };
            let (tries, due) = self.asked.entry(digest).or_default();
            let turn = (usize::from(digest.0[0]) + *tries / 2) % cx.peers.len().max(1);
            let source = source.filter(|id| *tries % 2 == 0 && cx.peers.contains_key(id));
            let peer = source.or_else(|| cx.peers.keys().nth(turn).copied());
            cx.outbox.send(peer, &Direct::Inventory(Inventory::Get(digest)));
            (*tries, *due) = (*tries + 1, now.steady + PAGE_RETRY);
        }
    }

    /// Looks up a page's worth of each device's outputs.
    fn check(&mut self, cx: &Context) {
        let mut by_seat = std::mem::take(&mut self.named);
        for named in by_seat.values_mut() {
            let mut room = PAGE_OUTPUTS;
            for it in named.iter_mut().filter(|it| !it.is_borne_out) {
                it.is_borne_out = self.has_all_of(cx, it.last_page, &mut room);
            }
        }
        self.named = by_seat;
        self.record_borne_out();
    }

    /// It goes on where it last stopped. Once the node has a payment, it sees for itself what becomes of it.
    fn has_all_of(&mut self, cx: &Context, last_page: Digest, room: &mut usize) -> bool {
        let mut next = last_page;
        for digest in self.walk(cx, last_page) {
            let Some((page, known)) = self.pages.get_mut(&digest) else { return false };
            let unchecked = page.outputs.iter().skip(*known).take(*room);
            let found = unchecked.take_while(|it| cx.custody.paid_at(it.0).is_some()).count();
            (*known, *room, next) = (*known + found, *room - found, page.earlier);
            if *known < page.outputs.len() {
                return false;
            }
        }
        next == Page::NONE
    }

    fn record_borne_out(&mut self) {
        for (&seat, named) in &self.named {
            if let Some(newest) =
                named.iter().filter(|it| it.is_borne_out).filter_map(|it| it.current_at).max()
            {
                self.borne_out.entry(seat).and_modify(|at| *at = newest.max(*at)).or_insert(newest);
            }
        }
    }
}
