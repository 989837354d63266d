//! The work that the store does on threads of its own: checkpoints, which turn frozen writes into a segment, and merges.
//! It prunes by merging all segments and leaving the old rows out.
//!
//! The *manifest* lists the segments, and the place in the log up to which they hold its writes. Each piece of work writes a new
//! segment and then replaces the manifest, so a crash leaves all of it or none.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use store::{Sieve, StoreError};

use super::file::EXTENSION;
use super::folder::{Failure, Folder, checked, disk, failed_read, with_checksum};
use super::layers::{Frozen, Layers, due_for_merge};
use super::log::Place;
use super::page::Cache;
use super::runs::Runs;
use super::segment::{self, Listing, Segment, Tables};
use super::sifting::sifted;

pub(super) const MANIFEST: &str = "manifest";

/// A node that is catching up writes this much several times in a second, and a node that is in sync hardly ever.
pub(super) const BACKLOG_BYTES: usize = 2 << 20;

/// With more than this in memory for a checkpoint, the disk is not keeping up, and the writer waits.
const FROZEN_BYTES: u64 = 3 << 20;

/// A node counts as catching up for this long after a backlog.
const AFTER_A_BACKLOG: Duration = Duration::from_secs(10);

type Manifest = (Place, Vec<Listing>);

pub(super) struct Archive {
    pub(super) folder: Folder,
    pub(super) failure: Failure,
    pub(super) runs: Arc<Runs>,
    cache: Arc<Cache>,
    /// Nobody waits for the disk while holding this.
    state: Mutex<State>,
    changed: Condvar,
    /// Whoever changes the manifest holds this until the state agrees with it.
    pub(super) manifest_turn: Mutex<()>,
}

#[derive(Default)]
struct State {
    layers: Arc<Layers>,
    /// How far the segments reach, and how far the frozen writes do.
    saved: Place,
    frozen: Place,
    has_checkpoint: bool,
    last_backlog: Option<Instant>,
    /// The newest segment of each merge that is under way.
    merging: BTreeSet<u64>,
    /// What to leave out of a merge of all segments, once those reach this place.
    sieve: Option<(Place, Sieve)>,
    threads: usize,
}

enum Work {
    /// Its writes reach this far in the log.
    Checkpoint(Place),
    Merge,
    Prune(Sieve),
}

impl Archive {
    /// With no manifest and no segment it takes the store for a new one. The log knows whether that is so.
    pub(super) fn open(directory: &Path) -> Result<Arc<Self>, StoreError> {
        let (folder, cache) = (Folder::open(directory).map_err(disk)?, Arc::new(Cache::new()));
        let (saved, listings) = match read_manifest(&folder)? {
            Some(manifest) => manifest,
            None if holds_rows(directory).map_err(disk)? => return Err(missing_manifest()),
            None => Manifest::default(),
        };
        let segments: Result<Vec<_>, _> =
            listings.into_iter().map(|it| Segment::open(&folder, it, &cache)).collect();
        let state =
            Mutex::new(State { layers: Layers::of(&segments?, &[]).into(), saved, ..State::default() });
        let (failure, changed, manifest_turn) = Default::default();
        let runs = Runs::new(Folder::open(directory).map_err(disk)?, Failure::clone(&failure));
        Ok(Arc::new(Self { folder, failure, runs, cache, state, changed, manifest_turn }))
    }

    /// Whether `directory` holds a manifest and segments that pass this format's checksums. It writes nothing.
    pub(super) fn is_in(directory: &Path) -> bool {
        Self::open(directory).is_ok_and(|it| it.saved() != Place::default())
    }

    /// Reads the manifest again, as the next start would.
    pub(super) fn check_manifest(&self) -> Result<(), StoreError> {
        let has_been_written = self.saved() != Place::default();
        match read_manifest(&self.folder)? {
            None if has_been_written => Err(missing_manifest()),
            _ => Ok(()),
        }
    }

    /// Opens a segment afresh by its name, as the next start would. `None` if a merge has replaced it.
    pub(super) fn reopen(&self, listing: Listing) -> Result<Option<Arc<Segment>>, StoreError> {
        let segment = Segment::open(&self.folder, listing, &self.cache);
        // A file is removed only after it has left the list.
        self.lists(listing).then_some(segment).transpose()
    }

    pub(super) fn lists(&self, listing: Listing) -> bool {
        self.layers().segments.iter().any(|it| it.listing.id == listing.id)
    }

    /// Removes the segments that a crash left outside the manifest. Call it before any work begins.
    pub(super) fn remove_unlisted(&self, directory: &Path) -> io::Result<()> {
        let listed = BTreeSet::from_iter(self.layers().segments.iter().map(|it| it.listing.file_name()));
        for file in fs::read_dir(directory)? {
            let name = file?.file_name();
            if let Some(name) = name.to_str().filter(|it| it.ends_with(EXTENSION) && !listed.contains(*it)) {
                // A power cut could otherwise bring back an older manifest that lists it.
                self.folder.sync()?;
                self.folder.remove(name)?;
            }
        }
        Ok(())
    }

    pub(super) fn layers(&self) -> Arc<Layers> {
        self.state().layers.clone()
    }

    pub(super) fn saved(&self) -> Place {
        self.state().saved
    }

    /// Takes over all the writes up to `place`, and starts a checkpoint for them.
    pub(super) fn freeze(self: &Arc<Self>, writes: Frozen, place: Place) -> Result<(), StoreError> {
        let mut state = self
            .wait_until(|state| state.layers.frozen.iter().map(|it| it.bytes).sum::<u64>() <= FROZEN_BYTES)?;
        if writes.bytes > BACKLOG_BYTES as u64 {
            state.last_backlog = Some(Instant::now());
        }
        Arc::make_mut(&mut state.layers).frozen.push(writes);
        state.frozen = place;
        self.start_work(&mut state)
    }

    pub(super) fn wait_until_saved(&self, place: Place) -> Result<(), StoreError> {
        self.wait_until(|state| state.saved >= place).map(drop)
    }

    pub(super) fn wait_until_idle(&self) {
        drop(self.changed.wait_while(self.state(), |state| state.threads > 0));
        self.runs.wait_until_idle();
    }

    /// Starts any merge that scans have made worthwhile.
    pub(super) fn tend(self: &Arc<Self>) -> Result<(), StoreError> {
        self.start_work(&mut self.state())
    }

    /// Prunes as soon as the segments hold the writes up to `place`, which must be frozen.
    pub(super) fn prune(self: &Arc<Self>, sieve: Sieve, place: Place) -> Result<(), StoreError> {
        let mut state = self.state();
        state.sieve = Some((place, sieve));
        self.start_work(&mut state)
    }

    /// Fills an empty store with `rows`, durably.
    pub(super) fn import(&self, rows: Tables<'_>) -> Result<(), StoreError> {
        self.replace(&Layers::default(), rows, None)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_until(&self, holds: impl Fn(&State) -> bool) -> Result<MutexGuard<'_, State>, StoreError> {
        let state =
            self.changed.wait_while(self.state(), |state| !holds(state) && self.failure.check().is_ok());
        self.failure.check().map(|()| state.unwrap_or_else(PoisonError::into_inner))
    }

    /// Each merge has a thread of its own, so that the small ones go on during one that takes minutes.
    fn start_work(self: &Arc<Self>, state: &mut State) -> Result<(), StoreError> {
        let Layers { segments, frozen, .. } = &*state.layers.clone();
        if !state.has_checkpoint && !frozen.is_empty() {
            state.has_checkpoint = true;
            self.spawn(
                Layers::of(&[], frozen),
                Layers::of(segments, &[]),
                Work::Checkpoint(state.frozen),
                state,
            )?;
        }
        // A row that is left out of only some segments could uncover an older value.
        let (saved, is_alone) = (state.saved, state.merging.is_empty());
        if let Some((_, sieve)) = state.sieve.take_if(|(place, _)| is_alone && *place <= saved)
            && let Some(newest) = segments.last()
        {
            state.merging.insert(newest.listing.id);
            return self.spawn(Layers::of(segments, &[]), Layers::default(), Work::Prune(sieve), state);
        }
        let free = segments.rsplit(|it| state.merging.contains(&it.listing.id)).next().unwrap_or_default();
        let had_backlog = state.last_backlog.is_some_and(|at| at.elapsed() < AFTER_A_BACKLOG);
        // A merge needs room for a second copy, and must not take the last of it.
        if let Some(count) =
            due_for_merge(free, had_backlog, |bytes| self.folder.room().is_none_or(|room| bytes < room / 2))
        {
            let (older, inputs) = segments.split_at(segments.len() - count);
            state.merging.extend(inputs.last().map(|it| it.listing.id));
            self.spawn(Layers::of(inputs, &[]), Layers::of(older, &[]), Work::Merge, state)?;
        }
        Ok(())
    }

    fn spawn(
        self: &Arc<Self>,
        inputs: Layers,
        older: Layers,
        work: Work,
        state: &mut State,
    ) -> Result<(), StoreError> {
        let archive = self.clone();
        let work = move || {
            let replace = AssertUnwindSafe(|| match &work {
                Work::Checkpoint(reach) => archive.replace(&inputs, inputs.flattened(&older), Some(*reach)),
                Work::Merge => archive.replace(&inputs, inputs.flattened(&older), None),
                Work::Prune(sieve) => archive.sift(&inputs, sieve),
            });
            let crashed = |_| Err(StoreError::Unreadable("a thread of the store crashed".into()));
            _ = archive.failure.attempt(|| catch_unwind(replace).unwrap_or_else(crashed));
            // Closing a removed file can take long.
            drop((inputs, older, work));
            let mut state = archive.state();
            _ = archive.failure.attempt(|| archive.start_work(&mut state));
            state.threads -= 1;
            archive.changed.notify_all();
        };
        thread::Builder::new().name("store".into()).spawn(work).map_err(disk)?;
        state.threads += 1;
        Ok(())
    }

    /// Puts one segment of `rows` in the place of `inputs`. For a checkpoint, `reach` is how far those go in the log.
    fn replace(&self, inputs: &Layers, rows: Tables<'_>, reach: Option<Place>) -> Result<(), StoreError> {
        self.install(inputs, segment::write(&self.folder, rows, &self.failure)?, reach)
    }

    /// The same for all segments, without the old rows. Nobody knows beforehand how much room the others take, so a disk that fills up ends only this work.
    fn sift(&self, inputs: &Layers, sieve: &Sieve) -> Result<(), StoreError> {
        let (began, least_room) = (Instant::now(), self.folder.room().map(|it| it / 4));
        let is_cramped = || self.folder.room() < least_room;
        let none_older = Layers::default();
        let rows = sifted(inputs.flattened(&none_older), sieve, &is_cramped);
        match segment::write(&self.folder, rows, &self.failure) {
            Err(StoreError::Disk(why)) if self.failure.check().is_ok() => {
                tracing::warn!("cannot delete the old blocks for now: {why}");
                self.state().merging.retain(|&id| inputs.segments.iter().all(|it| it.listing.id != id));
            }
            output => {
                let output = output?;
                self.install(inputs, output, None)?;
                let bytes_before: u64 = inputs.segments.iter().map(|it| it.listing.bytes()).sum();
                let (bytes, seconds) = (output.map_or(0, Listing::bytes), began.elapsed().as_secs_f32());
                tracing::info!(bytes_before, bytes, seconds, "deleted the old blocks");
            }
        }
        Ok(())
    }

    fn install(
        &self,
        inputs: &Layers,
        output: Option<Listing>,
        reach: Option<Place>,
    ) -> Result<(), StoreError> {
        let output = output.map(|listing| Segment::open(&self.folder, listing, &self.cache)).transpose()?;

        let turn = self.manifest_turn.lock();
        let (mut segments, saved) = (self.layers().segments.clone(), reach.unwrap_or(self.saved()));
        let first =
            inputs.segments.first().and_then(|first| segments.iter().position(|it| Arc::ptr_eq(it, first)));
        let first = first.unwrap_or(segments.len());
        segments.splice(first..first + inputs.segments.len(), output);
        let manifest: Manifest = (saved, segments.iter().map(|it| it.listing).collect());
        self.failure.attempt(|| self.folder.replace(MANIFEST, &with_checksum(&manifest)?).map_err(disk))?;

        let mut state = self.state();
        state.layers = Arc::new(Layers::of(&segments, &state.layers.frozen[inputs.frozen.len()..]));
        state.saved = saved;
        match inputs.segments.last() {
            Some(newest) => _ = state.merging.remove(&newest.listing.id),
            None => state.has_checkpoint = false,
        }
        drop((state, turn));
        self.changed.notify_all();
        inputs.segments.iter().try_for_each(|it| self.folder.remove(&it.listing.file_name())).map_err(disk)
    }
}

fn read_manifest(folder: &Folder) -> Result<Option<Manifest>, StoreError> {
    let mut bytes = Vec::new();
    match folder.existing(MANIFEST).and_then(|mut file| file.read_to_end(&mut bytes)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|error| failed_read(MANIFEST, error))?,
    };
    let (manifest, _) =
        checked(&bytes).ok_or_else(|| StoreError::Corrupt("its manifest is damaged".into()))?;
    Ok(Some(manifest))
}

fn missing_manifest() -> StoreError {
    StoreError::Corrupt("its manifest is missing".into())
}

/// A crash in a store's first checkpoint can leave an empty segment.
fn holds_rows(directory: &Path) -> io::Result<bool> {
    fs::read_dir(directory)?.try_fold(false, |found, file| {
        let file = file?;
        Ok(found || (file.file_name().to_string_lossy().ends_with(EXTENSION) && file.metadata()?.len() > 0))
    })
}
