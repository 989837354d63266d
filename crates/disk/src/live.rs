//! The store that a node writes to. Its caller waits for the disk only in a sync, and then once.

use std::fs::File;
use std::mem::take;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use store::{
    PendingSync, RUN_COUNT, RUN_ENTRIES, RunEntry, SharedShelf, SharedStore, Sieve, Store, StoreError,
};

use super::archive::{Archive, BACKLOG_BYTES};
use super::folder::{Folder, disk};
use super::layers::Frozen;
use super::log::{self, LOG, Log, Place};
use super::rows::{Entry, Rows};
use super::scrub::Scrubber;
use super::shelf::DiskShelf;
use super::writes::Overlay;
use crate::timeouts;

/// The memory that a write takes besides its key and its value.
const ROW_OVERHEAD_BYTES: usize = 16;

/// A checkpoint begins when the log holds this much. The rest of the log takes the writes that come meanwhile.
const CHECKPOINT_BYTES: u64 = log::CAPACITY / 4;

/// A [`Store`] in one directory.
pub struct DiskStore {
    pub(super) archive: Arc<Archive>,
    newest: Arc<Mutex<Newest>>,
    own_syncs: Syncer,
    pending_syncs: Arc<Syncer>,
    shelf: Arc<DiskShelf>,
    _scrubber: Scrubber,
}

/// What has been written since the last checkpoint began.
struct Newest {
    overlay: Overlay,
    /// How much of it is not in the log yet.
    unlogged_bytes: usize,
    log: Log,
    /// Where the overlay begins in the log.
    start: Place,
    /// The end of the log's last gap.
    gap: Place,
}

/// Waits for the disk without holding up the store. Linux reports a failed write once to each open file, so two threads that
/// may sync at once have one each.
struct Syncer {
    archive: Arc<Archive>,
    newest: Arc<Mutex<Newest>>,
    log: Mutex<File>,
}

impl DiskStore {
    /// Opens the store in `directory`, or starts an empty one there.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let archive = Archive::open(directory)?;
        let (log, writes) = Log::open(&archive.folder, archive.saved())?;
        archive.remove_unlisted(directory).map_err(disk)?;
        let start = log.end;
        let syncer = |newest: &Arc<_>| {
            let log = archive.folder.writable(LOG).map_err(disk)?.into();
            Ok(Syncer { archive: archive.clone(), newest: Arc::clone(newest), log })
        };
        let (overlay, unlogged_bytes) = Default::default();
        let newest = Arc::new(Mutex::new(Newest { overlay, unlogged_bytes, log, start, gap: start }));
        let (own_syncs, pending_syncs) = (syncer(&newest)?, syncer(&newest)?.into());
        let _scrubber = Scrubber::start(&archive, timeouts::SCRUB).map_err(disk)?;
        let shelf = DiskShelf::new(Folder::open(directory).map_err(disk)?, archive.failure.clone()).into();
        let store = Self { own_syncs, pending_syncs, newest, archive, shelf, _scrubber };
        store.archive.freeze(Frozen { writes, bytes: 0 }, start)?;
        store.archive.wait_until_saved(start)?;
        lock(&store.newest).log.mark_durable(start)?;
        let runs = RUN_COUNT.get(&store, &()).unwrap_or(0);
        store.archive.failure.attempt(|| store.archive.runs.open(runs))?;
        Ok(store)
    }

    /// Puts the newest writes in the log, and returns its end. A backlog goes straight to a segment, so that it is written once.
    fn append(&self) -> Result<Place, StoreError> {
        self.append_and_freeze_from(CHECKPOINT_BYTES)
    }

    pub(super) fn append_and_freeze_from(&self, least_bytes: u64) -> Result<Place, StoreError> {
        self.archive.failure.attempt(|| {
            let Newest { overlay, unlogged_bytes, log, start, gap } = &mut *lock(&self.newest);
            // No row that counts a run may reach the disk before that run.
            self.archive.runs.sync()?;
            let unlogged_bytes = take(unlogged_bytes);
            let is_logged = unlogged_bytes == 0
                || (unlogged_bytes <= BACKLOG_BYTES
                    && log.append(&overlay.take_unlogged(), self.archive.saved())?);
            let mut bytes = log.end.position - start.position;
            if !is_logged {
                (*gap, bytes) = (log.leave_gap(), bytes + unlogged_bytes as u64);
            }
            if !is_logged || bytes >= least_bytes {
                self.archive.freeze(Frozen { writes: overlay.writes(None).clone(), bytes }, log.end)?;
                (*overlay, *start) = (Overlay::default(), log.end);
            }
            Ok(log.end)
        })
    }

    /// They are current for the `only` table that will be read, or else for all.
    fn rows(&self, only: Option<&str>) -> Rows {
        let mut newest = lock(&self.newest);
        Rows {
            layers: self.archive.layers(),
            overlay: newest.overlay.writes(only).clone(),
            runs: self.archive.runs.clone(),
            failure: self.archive.failure.clone(),
            shelf: self.shelf.clone(),
        }
    }
}

impl Syncer {
    /// It syncs all that the log holds by now, so that those who wait in line share one sync.
    fn sync_to(&self, place: Place) -> Result<(), StoreError> {
        let file = lock(&self.log);
        self.archive.failure.attempt(|| {
            let (end, gap) = match &*lock(&self.newest) {
                Newest { log, .. } if log.durable >= place => return Ok(()),
                Newest { log, gap, .. } => (log.end, *gap),
            };
            super::sync::data(&file).map_err(disk)?;
            self.archive.wait_until_saved(gap)?;
            lock(&self.newest).log.mark_durable(end)
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Store for DiskStore {
    fn get(&self, table: &'static str, key: &[u8]) -> Option<Vec<u8>> {
        self.rows(Some(table)).get(table, key)
    }

    fn scan(&self, table: &'static str, from: &[u8], limit: usize) -> Vec<Entry> {
        self.rows(Some(table)).scan(table, from, limit)
    }

    fn scan_group(&self, table: &'static str, from: &[u8], shared: usize, limit: usize) -> Vec<Entry> {
        self.rows(Some(table)).scan_group(table, from, shared, limit)
    }

    fn visit_values(&self, table: &'static str, visit: &mut dyn FnMut(&[u8])) {
        self.rows(Some(table)).visit_values(table, visit);
    }

    fn floor(&self, table: &'static str, key: &[u8]) -> Option<Entry> {
        self.rows(Some(table)).floor(table, key)
    }

    fn snapshot(&self) -> SharedStore {
        Arc::new(self.rows(None))
    }

    fn put(&self, table: &'static str, key: Vec<u8>, value: Option<Vec<u8>>) {
        let mut newest = lock(&self.newest);
        newest.unlogged_bytes += ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::len);
        newest.overlay.put(table, (&key, value.as_deref()));
    }

    fn push_run(&self, run: &[RunEntry; RUN_ENTRIES]) {
        if let Ok(count) = self.archive.failure.attempt(|| self.archive.runs.push(run)) {
            RUN_COUNT.put(self, &(), &count);
        }
    }

    fn run(&self, number: u64) -> Option<Vec<RunEntry>> {
        self.rows(Some(RUN_COUNT.name())).run(number)
    }

    fn find_in_runs(&self, key: [u8; 16], runs: Range<u64>) -> Vec<[u8; 16]> {
        self.archive.runs.find(key, runs)
    }

    fn prune(&self, sieve: Sieve) {
        _ = self.archive.failure.attempt(|| self.archive.prune(sieve, self.append_and_freeze_from(0)?));
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.own_syncs.sync_to(self.append()?)
    }

    fn start_sync(&self) -> Result<Option<PendingSync>, StoreError> {
        let (end, syncer) = (self.append()?, self.pending_syncs.clone());
        let is_durable = lock(&self.newest).log.durable >= end;
        Ok(if is_durable { None } else { Some(Box::new(move || syncer.sync_to(end))) })
    }

    fn write_out(&self) -> Result<(), StoreError> {
        self.append()?;
        self.archive.failure.attempt(|| self.archive.tend())
    }

    fn has_backlog(&self) -> bool {
        lock(&self.newest).unlogged_bytes > BACKLOG_BYTES
    }

    fn shelf(&self) -> SharedShelf {
        self.shelf.clone()
    }

    fn fail(&self, error: StoreError) {
        self.archive.failure.latch(error);
    }

    fn health(&self) -> Result<(), StoreError> {
        self.archive.failure.check()
    }
}

/// The store's threads give up their work, and none touches the directory afterwards.
impl Drop for DiskStore {
    fn drop(&mut self) {
        self.fail(StoreError::Disk("the store is closed".into()));
        self.archive.wait_until_idle();
        self.shelf.wait_until_idle();
        drop(lock(&self.pending_syncs.log));
    }
}
