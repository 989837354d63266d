//! The deposits that wait for a forward, as far as they were announced to this node.
//!
//! A node passes an announcement on only once its own Basalt node has confirmed it, and at most once in each Basalt block. The node
//! that found the deposit repeats it after every block until it is forwarded, so an announcement can be lost without harm.
//!
//! Every node finds the payments to a sealed watch's addresses for itself. In a burst only a few of those are
//! announced, or every node would look up and pass on thousands after each block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use books::basalt::{Request, Utxo};
use primitives::{Epoch, Millis, Sender, Timer};
use vault::RECLAIM_AFTER_BLOCKS;

use super::announcement::{Announcement, MAX_POOLED, by_priority};
use super::unchecked::Unchecked;
use crate::timeouts;
use crate::tx::deposit::Deposit;
use crate::tx::forward::MAX_DEPOSITS;
use crate::view::chains::View;

/// A deposit with more confirmations is aged. Its owner could soon reclaim it, and so void its forward, which it therefore shares with no
/// younger one. It is forwarded only if it could pay for a forward of its own.
pub const AGED_AFTER_BLOCKS: u32 = RECLAIM_AFTER_BLOCKS as u32 - 144;

/// A node announces so many of the deposits that all nodes find, for any device that has missed them.
const COMMON_ANNOUNCED: usize = 128;
/// The most outputs in one question to Basalt.
const MAX_ASKED: usize = 512;

#[derive(Default)]
pub struct Pool {
    /// What this node has itself seen on Basalt, which is checked first.
    own: BTreeSet<Announcement>,
    from_peers: Unchecked,
    /// What Basalt has been asked about. It is emptied if the answer would be out of date.
    asked: Option<BTreeSet<Announcement>>,
    /// What Basalt gave no answer for. It is asked again once `retry` has ended, and holds up nothing meanwhile.
    failed: BTreeSet<Announcement>,
    retry: Timer,
    /// What is unspent and mature as of the newest block, with its confirmations.
    checked: BTreeMap<OutPoint, (Announcement, u32)>,
    /// What was checked when the newest block came.
    earlier: BTreeMap<OutPoint, Announcement>,
    /// What is not passed on, since all nodes find it.
    common: BTreeSet<OutPoint>,
    /// The sets whose checked deposits a block has sent to be checked again, until that is done.
    rechecked: BTreeSet<Epoch>,
    others: OtherLookups,
}

/// Outputs that are not for the pool. They share its questions to Basalt, since only one may be outstanding.
#[derive(Default)]
struct OtherLookups {
    wanted: BTreeSet<OutPoint>,
    asked: BTreeSet<OutPoint>,
    answers: Vec<(OutPoint, Option<bool>)>,
    retry: Timer,
}

impl Pool {
    pub fn add_own(&mut self, announcements: impl IntoIterator<Item = Announcement>) {
        let is_new = |it: &Announcement| !self.checked.contains_key(&it.deposit.outpoint);
        let room = (2 * MAX_POOLED).saturating_sub(self.own.len());
        let new: Vec<_> = announcements.into_iter().filter(is_new).take(room).collect();
        self.own.extend(new);
    }

    /// Takes what this node has `found` in Basalt's blocks, the most pressing first. `is_common` says whether all nodes find one.
    pub fn add_found(
        &mut self,
        mut found: Vec<Announcement>,
        is_common: impl Fn(&Announcement) -> bool,
        is_coordinator: bool,
    ) {
        let is_common = |it: &&Announcement| self.common.contains(&it.deposit.outpoint) || is_common(it);
        let common = found.iter().skip(COMMON_ANNOUNCED).filter(is_common);
        self.common = common.map(|it| it.deposit.outpoint).collect();
        found.retain(|it| is_coordinator || !self.common.contains(&it.deposit.outpoint));
        self.add_own(found);
    }

    pub fn add(&mut self, from: Sender, announcements: Vec<Announcement>) {
        let is_new = |it: &Announcement| {
            !self.checked.contains_key(&it.deposit.outpoint) && !self.common.contains(&it.deposit.outpoint)
        };
        self.from_peers.add(from, announcements.into_iter().filter(is_new));
    }

    /// Has Basalt asked whether an output is unspent.
    pub fn look_up(&mut self, outpoint: OutPoint) {
        self.others.wanted.insert(outpoint);
    }

    /// What Basalt has said of those. It is `None` if the lookup failed.
    pub fn take_answers(&mut self) -> Vec<(OutPoint, Option<bool>)> {
        std::mem::take(&mut self.others.answers)
    }

    /// A new block may have spent any deposit. A coordinator checks them all again and passes them on, since another may have
    /// restarted. Other nodes wait to hear of them again.
    pub fn block_connected(&mut self, is_coordinator: bool) {
        self.earlier = self.checked.iter().map(|(&outpoint, &(it, _))| (outpoint, it)).collect();
        if is_coordinator {
            self.rechecked = self.waiting_sets();
        }
        let known = std::mem::take(&mut self.checked).into_values().filter(|_| is_coordinator);
        self.own.extend(known.map(|(announcement, _)| announcement));
        self.own.extend(self.asked.iter_mut().flat_map(std::mem::take));
    }

    /// The next request, unless one is outstanding.
    pub fn ask(&mut self, now: Millis) -> Option<Request> {
        if self.asked.is_some() {
            return None;
        }
        if !self.failed.is_empty() && !self.retry.is_running(now) {
            let failed = std::mem::take(&mut self.failed);
            self.add_own(failed);
        }
        // Several peers announce the same deposit, and the first of them may have been answered by now.
        let news = std::iter::from_fn(|| self.from_peers.pop());
        let news = news.filter(|it| !self.checked.contains_key(&it.deposit.outpoint));
        if !self.others.retry.is_running(now) {
            self.others.asked = std::mem::take(&mut self.others.wanted);
        }
        let room = MAX_ASKED.saturating_sub(self.others.asked.len());
        let next = BTreeSet::from_iter(std::iter::from_fn(|| self.own.pop_first()).chain(news).take(room));
        let outpoints = Vec::from_iter(
            next.iter().map(|it| it.deposit.outpoint).chain(self.others.asked.iter().copied()),
        );
        if outpoints.is_empty() {
            return None;
        }
        self.asked = Some(next);
        Some(Request::Outputs(outpoints))
    }

    /// What [`ask`](Self::ask) waits for.
    pub fn timer(&self) -> Timer {
        self.retry
    }

    /// Takes the outputs that Basalt could not look up, ahead of its answer for the others.
    pub fn handle_failures(&mut self, outpoints: &[OutPoint], now: Millis) {
        for outpoint in outpoints.iter().filter_map(|it| self.others.asked.take(it)) {
            self.others.answers.push((outpoint, None));
            self.others.retry.start(now, timeouts::LOOKUP_RETRY_AFTER);
        }
        if self.failed.is_empty() && !outpoints.is_empty() {
            self.retry.start(now, timeouts::LOOKUP_RETRY_AFTER);
        }
        let (outpoints, room) =
            (BTreeSet::from_iter(outpoints), MAX_POOLED.saturating_sub(self.failed.len()));
        let failed = self.asked.iter().flatten().filter(|it| outpoints.contains(&it.deposit.outpoint));
        self.failed.extend(failed.take(room));
    }

    /// Takes Basalt's answer, and returns the announcements to pass on.
    pub fn handle_outputs(&mut self, view: Option<&View>, unspent: &[Utxo]) -> Vec<Announcement> {
        let unspent: BTreeMap<_, _> = unspent.iter().map(|utxo| (utxo.outpoint, utxo)).collect();
        let others = std::mem::take(&mut self.others.asked);
        self.others.answers.extend(others.into_iter().map(|it| (it, Some(unspent.contains_key(&it)))));
        let (mut confirmed, mut sets) = (Vec::new(), BTreeMap::new());
        for announcement in self.asked.take().unwrap_or_default() {
            let Announcement { epoch, deposit } = announcement;
            if let Some(utxo) = unspent.get(&deposit.outpoint)
                && !self.checked.contains_key(&deposit.outpoint)
                && view.is_some_and(|view| view.books.is_mature(&deposit.outpoint))
                && let Some(vault) = view.and_then(|view| view.vault_of(epoch).filter(|it| view.forwards(it)))
                // An outpoint's output never changes, so its address is derived only once.
                && (self.earlier.get(&deposit.outpoint) == Some(&announcement)
                    || utxo.output == sets.entry(epoch).or_insert_with(|| vault.deposit_addresses()).of(deposit.terms()).output(deposit.amount))
            {
                self.checked.insert(deposit.outpoint, (announcement, utxo.confirmations));
                confirmed.push(announcement);
            }
        }
        if self.checked.len() > MAX_POOLED {
            for dropped in by_priority(self.checked.values().map(|&(it, _)| it)).iter().skip(MAX_POOLED) {
                self.checked.remove(&dropped.deposit.outpoint);
            }
        }
        if self.own.is_empty() && self.failed.is_empty() {
            self.rechecked.clear();
        }
        confirmed.retain(|it| {
            self.checked.contains_key(&it.deposit.outpoint) && !self.common.contains(&it.deposit.outpoint)
        });
        confirmed
    }

    /// Whether it is still looking up what this node has found, and has too few for a full forward so far.
    pub fn is_filling(&self) -> bool {
        !self.own.is_empty() && self.checked.len() < MAX_DEPOSITS
    }

    pub fn is_empty(&self) -> bool {
        self.checked.is_empty()
    }

    pub fn confirmations(&self, outpoint: &OutPoint) -> u32 {
        self.checked.get(outpoint).map_or(0, |&(_, confirmations)| confirmations)
    }

    /// Whether it was here before the newest block.
    pub fn has_waited(&self, outpoint: &OutPoint) -> bool {
        self.earlier.contains_key(outpoint)
    }

    /// The sets at which a deposit waited when Basalt last answered for it.
    pub fn waiting_sets(&self) -> BTreeSet<Epoch> {
        self.checked.values().map(|(it, _)| it.epoch).chain(self.rechecked.iter().copied()).collect()
    }

    /// The deposits of each set, oldest first.
    pub fn by_set(&self) -> BTreeMap<Epoch, Vec<Deposit>> {
        let mut oldest_first = Vec::from_iter(self.checked.values());
        oldest_first.sort_by_key(|&(_, confirmations)| Reverse(confirmations));
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        oldest_first.into_iter().for_each(|(it, _)| by_set.entry(it.epoch).or_default().push(it.deposit));
        by_set
    }
}
