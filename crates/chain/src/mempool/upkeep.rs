//! What the mempool does as the tip moves.
//!
//! What a block rules out goes at once, at a cost that depends on that block alone. The rest is tidying. It may look at every request, and
//! no answer is wrong while it waits, so a node that is catching up does it once for many blocks.

use std::sync::Arc;

use primitives::Height;

use super::entry::{self, Entry, Room};
use super::stale::is_stale;
use super::{EXPIRY_BLOCKS, Mempool};
use crate::rules::{Admission, spenders};
use crate::state::State;
use crate::types::CheckedRequest;

impl Mempool {
    /// A vote, an approval or a watch that the new tip rules out is dropped, which frees the nonce for the next. So is a named request
    /// whose last height it has reached, or whose signer it has revoked, unless another signature of it is still good.
    ///
    /// `is_plain` says that the tip has only grown, and has closed no election.
    pub(crate) fn tip_moved(&mut self, tip: Admission<'_>, is_plain: bool) {
        (self.candidates, self.marked) = Default::default();
        if !is_plain {
            self.perishable.doubt_watches();
        }
        let suspects = self.perishable.take_suspects(tip.height.minus(1));
        let mut stale = self.entries_of(suspects);
        stale.retain(|it| is_stale(it.request(), tip));
        for Entry { place, checked, ousted, .. } in Vec::from_iter(stale.into_iter().cloned()) {
            match self.signatures.best(&checked, tip) {
                Some(next) if next.request().last_height().is_some() => self.swap_signature(next, tip),
                _ => self.remove(place),
            }
            // A thief's request has cost it nothing if its revocation comes first.
            if let Some(ousted) = ousted
                && spenders::is_revoked(tip.state, checked.request())
            {
                self.restore(ousted, tip);
            }
        }
    }

    /// Puts another signature of a waiting request in its place. The request keeps its turn.
    fn swap_signature(&mut self, next: Arc<CheckedRequest>, tip: Admission<'_>) {
        let Some(&Entry { place, room, arrival, .. }) = self.entries.get(&next.request().place()) else {
            return;
        };
        self.insert(next, room, tip);
        _ = self.entries.entry(place).and_modify(|entry| entry.arrival = arrival);
    }

    /// Takes back a request that had made way for a revoked key's, if its place is free and it is still of use.
    fn restore(&mut self, ousted: Arc<CheckedRequest>, tip: Admission<'_>) {
        let (request, room) = (ousted.request(), Room::of_new(ousted.request()));
        let has_place = !self.is_taken(request.place()) && !self.is_full(room);
        if has_place && tip.is_open(request) && !self.pays_the_vault(request) {
            self.insert(ousted, room, tip);
        }
    }

    /// A free advertisement is kept until its nonce is sealed, since no other node could bring it back after a reorg.
    pub(crate) fn sealed(&mut self, height: Height, state: &State) {
        self.signatures.sealed(height);
        self.own.retain(|_, own| own.request().nonce() >= Some(state.account(&own.request().account).nonce));
    }

    /// Forgets the signatures that are of no more use, and lets another key's stand in for one that cannot pay.
    pub(crate) fn tidy_signatures(&mut self, tip: Admission<'_>) {
        self.signatures.prune(tip.height.minus(1), |id| self.places.contains_key(&id));
        let mut named = self.entries_of(self.signatures.requests());
        named.retain(|it| it.request().nonce().is_none());
        let stand_in = |it: &Entry| self.signatures.stand_in(&it.checked, tip);
        for signature in Vec::from_iter(named.into_iter().filter_map(stand_in)) {
            self.candidates = None;
            self.marked.remove(&signature.request().account);
            self.swap_signature(signature, tip);
        }
    }

    /// Drops the requests that have been stuck for too long.
    pub(crate) fn expire(&mut self, tip: Admission<'_>) {
        let is_old = |entry: &&Entry| tip.height.since(entry.arrived_at) > EXPIRY_BLOCKS;
        for account in entry::accounts_of(self.named().filter(is_old)) {
            self.mark(account, tip);
        }
        let old = self.firsts().filter(is_old).map(|first| first.request().account);
        let stuck = old.filter(|&it| self.holds_up(it, tip).is_some());
        let numbered = stuck.flat_map(|account| entry::numbered(&self.entries, account));
        let named = self.named().filter(is_old).filter(|entry| entry.is_held);
        for place in Vec::from_iter(numbered.chain(named).map(|entry| entry.place)) {
            self.remove(place);
        }
    }

    /// Marks every account for the tip.
    #[cfg(feature = "testing")]
    pub(crate) fn mark_all(&mut self, tip: Admission<'_>) {
        self.marked.clear();
        entry::accounts_of(self.entries.values()).into_iter().for_each(|account| self.mark(account, tip));
    }

    /// Panics unless all that is kept up request by request is what a pass over the whole mempool gives.
    #[cfg(feature = "testing")]
    pub(crate) fn audit(&self, tip: Admission<'_>) {
        let (mut totals, mut perishable) = (super::Totals::default(), super::Perishable::default());
        for entry in self.entries.values() {
            assert!(!is_stale(entry.request(), tip), "a stale request waits: {:?}", entry.request());
            totals.insert(entry);
            perishable.insert(entry);
            assert!(self.by_tag.get(&entry.tag()) == Some(&entry.checked), "a request has no tag");
        }
        assert_eq!(self.by_tag.len(), self.len());
        assert!(totals == self.totals, "the totals are not those of the requests");
        assert!(perishable.files_the_same_as(&self.perishable), "a request is filed under the wrong cause");
    }
}
