//! Fetching one snapshot's chunks from all peers at once, each checked against the manifest.
//!
//! Most chunks go on the store's shelf. The full runs of references are nine tenths of an old snapshot, so they go straight into the store,
//! in order, and are written once. What a killed process had fetched is not fetched again, even for a later snapshot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use chain::reference_list;
use primitives::{Digest, Millis, Sender};
use snapshot::{Chunk, Manifest, Part, SnapshotError};
use store::SharedStore;

use crate::job::{Checked, Outcome};
use crate::message::Question;
use crate::sources::Sources;
use crate::spread::Spread;
use crate::{Action, Job, state, timeouts};

/// The most runs that are on their way or in memory, or half as many of the longest chunks. That is 75 MB, or 600 ms of a link of 1 Gbit/s.
const WINDOW: usize = 96;

pub(crate) struct Transfer {
    store: SharedStore,
    references: Arc<Part>,
    /// In the order in which they are needed.
    unasked: VecDeque<Wanted>,
    /// In the same order.
    window: VecDeque<Wanted>,
    is_importing: bool,
    pub(crate) bytes_left: u64,
    pub(crate) total: u64,
    /// When a chunk last came.
    progress_at: Millis,
    pub(crate) spread: Spread,
}

struct Wanted {
    chunk: Chunk,
    is_run: bool,
    stage: Stage,
}

enum Stage {
    Lacking,
    Checking,
    Held(Vec<u8>),
}

impl Wanted {
    /// What it takes of the window.
    fn places(&self) -> usize {
        if self.is_run { 1 } else { 2 }
    }
}

impl Transfer {
    /// Fails if `store` already has references beyond those of that snapshot.
    pub(crate) fn new(store: SharedStore, manifest: &Manifest, now: Millis) -> Result<Self, SnapshotError> {
        let (part, shelf) = (state::references_of(manifest)?, store.shelf());
        let runs = &part.chunks[..reference_list::whole_runs(part)];
        let lacking_runs = runs.iter().skip(reference_list::imported(&*store, part)?);
        let in_runs = BTreeSet::from_iter(runs.iter().map(|it| it.digest));
        let others = manifest.chunks().filter(|it| !in_runs.contains(&it.digest));
        let mut others = BTreeMap::from_iter(others.map(|it| (it.digest, it)));
        // The rest belong to a snapshot that was given up.
        shelf.names().into_iter().filter(|it| others.remove(it).is_none()).for_each(|it| shelf.remove(it));
        manifest.keep(&*shelf)?;
        // Peers drop these first, whereas every later snapshot has the same runs.
        let all = others.into_values().map(|it| (it, false)).chain(lacking_runs.map(|&it| (it, true)));
        let unasked =
            VecDeque::from_iter(all.map(|(chunk, is_run)| Wanted { chunk, is_run, stage: Stage::Lacking }));
        let bytes_left = unasked.iter().map(|it| u64::from(it.chunk.len)).sum();
        let (references, window, total) = (Arc::new(part.clone()), VecDeque::new(), manifest.bytes());
        Ok(Self {
            store,
            references,
            unasked,
            window,
            is_importing: false,
            bytes_left,
            total,
            progress_at: now,
            spread: Spread::default(),
        })
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.unasked.is_empty() && self.window.is_empty() && !self.is_importing
    }

    /// Whether it is the node's own disk or processor that it waits for.
    pub(crate) fn is_working(&self) -> bool {
        self.is_importing
    }

    /// Whether the peers have dropped the snapshot, or send nothing of it.
    pub(crate) fn is_stuck(&self, sources: &Sources, now: Millis) -> bool {
        let is_working =
            self.is_importing || self.window.iter().any(|it| matches!(it.stage, Stage::Checking));
        !is_working && (sources.open().next().is_none() || now >= self.progress_at + timeouts::STALL)
    }

    pub(crate) fn step(&mut self, sources: &mut Sources, now: Millis) {
        self.import(sources);
        let mut room = WINDOW.saturating_sub(self.window.iter().map(Wanted::places).sum());
        while let Some(wanted) = self.unasked.pop_front_if(|it| it.places() <= room) {
            room -= wanted.places();
            self.window.push_back(wanted);
        }
        let usable = sources.usable(now);
        for wanted in self.window.iter().filter(|it| matches!(it.stage, Stage::Lacking)) {
            let question = Question::Chunk(wanted.chunk.digest);
            if !sources.open().any(|it| it.question == question) {
                let free = usable.iter().filter(|&&it| sources.has_room(it));
                let Some(&peer) = free.min_by_key(|&&it| sources.load(it)) else { return };
                sources.ask(peer, question, now);
            }
        }
        self.overtake(sources, &usable, now);
    }

    /// Every chunk of the window has been asked for. Idle peers race the slow ones for those that hold it up.
    fn overtake(&self, sources: &mut Sources, usable: &[Sender], now: Millis) {
        let mut idle = Vec::from_iter(usable.iter().rev().copied().filter(|&it| sources.load(it) == 0));
        for wanted in self.window.iter().filter(|it| matches!(it.stage, Stage::Lacking)) {
            let question = Question::Chunk(wanted.chunk.digest);
            let is_overdue =
                sources.open().all(|it| it.question != question || now >= it.at + timeouts::OVERDUE);
            if is_overdue && let Some(peer) = idle.pop() {
                sources.ask(peer, question, now);
            }
        }
    }

    /// Has another thread check the `bytes` that `peer` has sent. Returns false if another peer was quicker.
    pub(crate) fn take(
        &mut self,
        peer: Sender,
        digest: Digest,
        bytes: Vec<u8>,
        sources: &mut Sources,
    ) -> bool {
        let is_lacking = |it: &&mut Wanted| it.chunk.digest == digest && matches!(it.stage, Stage::Lacking);
        let Some(wanted) = self.window.iter_mut().find(is_lacking) else { return false };
        wanted.stage = Stage::Checking;
        let (chunk, is_run, shelf) = (wanted.chunk, wanted.is_run, self.store.shelf());
        sources.actions.push(Action::Work(Job::new(move || {
            let verdict = if !chunk.matches(&bytes) {
                Checked::False
            } else if is_run {
                Checked::Held(bytes)
            } else {
                Checked::Shelved(shelf.put(digest, &bytes).map_err(Into::into))
            };
            Outcome::Checked { peer, digest, verdict }
        })));
        true
    }

    /// Returns how many bytes were good.
    pub(crate) fn note_checked(
        &mut self,
        digest: Digest,
        verdict: Checked,
        now: Millis,
    ) -> Result<u64, SnapshotError> {
        let is_it = |it: &Wanted| it.chunk.digest == digest && matches!(it.stage, Stage::Checking);
        let Some(place) = self.window.iter().position(is_it) else { return Ok(0) };
        let bytes = u64::from(self.window[place].chunk.len);
        match verdict {
            Checked::False => {
                self.window[place].stage = Stage::Lacking;
                return Ok(0);
            }
            Checked::Shelved(outcome) => drop(outcome.map(|()| self.window.remove(place))?),
            Checked::Held(bytes) => self.window[place].stage = Stage::Held(bytes),
        }
        (self.bytes_left, self.progress_at) = (self.bytes_left - bytes, now);
        Ok(bytes)
    }

    pub(crate) fn note_imported(&mut self, now: Millis) {
        (self.is_importing, self.progress_at) = (false, now);
    }

    fn import(&mut self, sources: &mut Sources) {
        let Some(place) = self.window.iter().position(|it| it.is_run).filter(|_| !self.is_importing) else {
            return;
        };
        if matches!(self.window[place].stage, Stage::Held(_))
            && let Some(Wanted { stage: Stage::Held(bytes), .. }) = self.window.remove(place)
        {
            self.is_importing = true;
            let (store, part) = (self.store.clone(), self.references.clone());
            let import = move || {
                Outcome::Imported(
                    reference_list::import(&*store, &part, &bytes).and_then(|()| Ok(store.write_out()?)),
                )
            };
            sources.actions.push(Action::Work(Job::new(import)));
        }
    }
}

#[cfg(test)]
mod tests;
