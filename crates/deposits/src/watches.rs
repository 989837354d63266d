//! Turning sealed watches into indexed addresses. They are derived on another thread, a few thousand at a time.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, Watch};
use policy::view::pages::{Derivation, Page};
use primitives::{Epoch, Height};
use store::{SharedStore, Store, Table};

use super::coverage;
use super::index::{Index, PAGE_ADDRESSES};
use super::sets::Sets;

/// A job of this many pages takes about 50 ms, so a vault that is needed does not wait long behind it.
const JOB_PAGES: usize = 64;
/// The most watches in a job. Each costs the voting thread a few reads and writes.
const JOB_WATCHES: usize = 512;

/// At least so many addresses of sets that have stopped forwarding stay watched, for the sake of late payments. They go by whole epochs.
const KEPT_EXPIRED: usize = 1 << 22;

/// What has yet to be derived, by epoch and then in the order of the chain. A read returns only the value, so it repeats its place.
const PENDING: Table<(Epoch, u64), (u64, Watch)> = Table::state("deposits/pending-watches");
const PROGRESS: Table<(), Progress> = Table::state("deposits/watch-progress");
/// While the oldest epoch is being [brought back](bring_back_an_epoch), the last block that has been searched for its watches.
const SEARCHED: Table<(), Height> = Table::state("deposits/watches-searched");

/// Votes wait while blocks are searched.
const BLOCKS_PER_STEP: usize = 64;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// How many watches were ever taken.
    watches: u64,
    /// How many pages were ever made.
    pages: u32,
    /// The watches of earlier epochs have been given up.
    oldest: Epoch,
}

/// A job that is out.
struct Running {
    epoch: Epoch,
    /// The place of each of its watches, and what it leaves of that.
    rests: Vec<(u64, Option<Watch>)>,
}

/// Release 0.2.0 dropped an epoch if it and the newer ones together had enough addresses. So only the last that it dropped can be needed.
pub fn bring_back_an_epoch(store: &dyn Store) {
    let progress = PROGRESS.get(store, &()).unwrap_or_default();
    if let Some(oldest) = progress.oldest.0.checked_sub(1).map(Epoch) {
        PROGRESS.put(store, &(), &Progress { oldest, ..progress });
        SEARCHED.put(store, &(), &Height::ZERO);
    }
}

pub struct SealedWatches {
    store: SharedStore,
    pub(super) index: Index,
    progress: Progress,
    running: Option<Running>,
    /// Nothing is pending up to this epoch.
    done_up_to: Option<Epoch>,
    /// See [`SEARCHED`].
    searched: Option<Height>,
}

impl SealedWatches {
    pub(super) fn open(store: SharedStore) -> Self {
        let progress = PROGRESS.get(&*store, &()).unwrap_or_default();
        Self {
            index: Index::open(store.clone()),
            searched: SEARCHED.get(&*store, &()),
            store,
            progress,
            running: None,
            done_up_to: None,
        }
    }

    pub fn covers(&self, watch: &Watch) -> bool {
        coverage::contains(&*self.store, watch)
    }

    /// Whether a watch that it has yet to derive may name one of these addresses. It searches no more than a job's worth.
    pub(crate) fn may_await(&self, watch: &Watch) -> bool {
        let mut pending = PENDING.under(&*self.store, watch.epoch).enumerate();
        pending.any(|(count, (_, it))| count >= JOB_WATCHES || coverage::overlap(&it, watch))
    }

    /// Whether sealing `watch` would add an address.
    pub(super) fn lacks(&self, watch: &Watch) -> bool {
        watch.epoch >= self.progress.oldest && !self.covers(watch)
    }

    /// The number of the next page.
    pub(super) fn pages(&self) -> u32 {
        self.progress.pages
    }

    /// The newest election when nothing was last found pending. A later one may have been sealed since.
    pub(super) fn done_up_to(&self) -> Option<Epoch> {
        self.done_up_to
    }

    /// Whether all are indexed whose sets had been elected by then.
    pub(super) fn is_done(&self) -> bool {
        self.done_up_to.is_some()
    }

    pub(super) fn add(&mut self, watch: Watch) {
        let place = self.progress.watches;
        PENDING.put(&*self.store, &(watch.epoch, place), &(place, watch));
        (self.progress.watches, self.done_up_to) = (place + 1, None);
        PROGRESS.put(&*self.store, &(), &self.progress);
    }

    /// Takes again some watches of an epoch that is being brought back, from the blocks up to `last`. Nothing is derived until it has all,
    /// since each clears the coverage that the dropped pages have left behind.
    pub(super) fn search(&mut self, chain: &Chain, last: Height) {
        let Some(searched) = self.searched.take() else { return };
        for block in chain.address_records(searched).take_while(|it| it.height <= last).take(BLOCKS_PER_STEP)
        {
            for watch in block.watches {
                if watch.epoch == self.progress.oldest {
                    coverage::remove(&*self.store, &watch);
                    self.add(watch);
                }
            }
            self.searched = Some(block.height);
        }
        match self.searched {
            Some(height) => SEARCHED.put(&*self.store, &(), &height),
            None => SEARCHED.remove(&*self.store, &()),
        }
    }

    /// The next job, unless one is out. The newest epoch goes first, since its addresses are the ones being paid.
    pub fn next_derivation(&mut self, chain: &Chain, sets: &mut Sets) -> Option<Derivation> {
        let newest = chain.newest_election(chain.sealed())?.epoch();
        if self.running.is_some() || self.searched.is_some() || self.done_up_to == Some(newest) {
            return None;
        }
        let last = PENDING.floor(&*self.store, &(newest, u64::MAX));
        self.done_up_to = last.is_none().then_some(newest);
        let epoch = last?.1.epoch;
        let mut rows = PENDING.scan(&*self.store, &(epoch, 0), JOB_WATCHES);
        rows.retain(|(_, watch)| watch.epoch == epoch);
        if epoch < self.progress.oldest || chain.sealed_set(epoch).is_none() {
            rows.iter().for_each(|&(place, _)| PENDING.remove(&*self.store, &(epoch, place)));
            return None;
        }
        let mut job = Derivation { set: sets.get(epoch)?, pages: Vec::new() };
        let rests = rows.into_iter().map_while(|(place, watch)| {
            (job.pages.len() < JOB_PAGES).then(|| (place, self.fill(&mut job.pages, watch)))
        });
        self.running = Some(Running { epoch, rests: rests.collect() });
        Some(job)
    }

    /// Puts as much of `watch` on `pages` as a job has room for, and returns the rest.
    fn fill(&self, pages: &mut Vec<Vec<Watch>>, watch: Watch) -> Option<Watch> {
        let mut rest = Some(watch).filter(|it| !self.covers(it));
        while let Some(watch) = rest.filter(|_| pages.len() < JOB_PAGES) {
            let part;
            (part, rest) = watch.split(PAGE_ADDRESSES);
            let size_with_part =
                |page: &[Watch]| page.iter().chain([&part]).map(Watch::addresses).sum::<u64>();
            match pages.last_mut().filter(|page| size_with_part(page) <= PAGE_ADDRESSES.into()) {
                Some(page) => page.push(part),
                None => pages.push(vec![part]),
            }
        }
        rest
    }

    /// Takes the result of the job.
    pub fn derived(&mut self, pages: &[Page], forwards: impl Fn(Epoch) -> bool) {
        let (store, Some(Running { epoch, rests })) = (&*self.store, self.running.take()) else { return };
        for page in pages {
            self.index.add(self.progress.pages, epoch, page);
            self.progress.pages = self.progress.pages.saturating_add(1);
        }
        for (place, rest) in rests {
            match rest {
                Some(rest) => PENDING.put(store, &(epoch, place), &(place, rest)),
                None => PENDING.remove(store, &(epoch, place)),
            }
        }
        let expired = Vec::from_iter(self.index.sizes().take_while(|&(epoch, _)| !forwards(epoch)));
        if let Some(oldest) = needless(&expired) {
            self.index.remove(oldest);
            self.progress.oldest = Epoch(oldest.0.saturating_add(1));
        }
        PROGRESS.put(store, &(), &self.progress);
    }
}

/// The oldest of these epochs, if the others have enough addresses without it.
fn needless(expired: &[(Epoch, usize)]) -> Option<Epoch> {
    let (&(oldest, _), newer) = expired.split_first()?;
    (newer.iter().map(|(_, addresses)| addresses).sum::<usize>() >= KEPT_EXPIRED).then_some(oldest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_is_given_up_only_if_the_newer_ones_hold_four_million_addresses() {
        let epochs = [0, 1, 2].map(|epoch| (Epoch(epoch), 2_200_000));
        assert_eq!([0, 1, 2, 3].map(|count| needless(&epochs[..count])), [None, None, None, Some(Epoch(0))]);
    }

    #[test]
    fn a_stranger_must_buy_four_million_watches_to_end_those_of_an_older_expired_set() {
        let after_buying =
            |it: usize| needless(&[(Epoch(0), 5_000), (Epoch(1), 2_100_000), (Epoch(2), it - 2_100_000)]);
        assert_eq!([3_999_999, 4_200_000].map(after_buying), [None, Some(Epoch(0))]);
    }
}
