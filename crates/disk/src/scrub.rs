//! Reading the manifest, the runs and every segment in the background, so that damage comes to light while peers still have what it has spoiled.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{io, thread};

use rand::seq::SliceRandom;
use store::StoreError;

use super::archive::Archive;
use super::segment::Segment;
use crate::timeouts::Pace;

/// How much it reads between two rests.
const STRETCH_BYTES: usize = 1 << 20;

/// Its thread ends when this is dropped, or has latched the damage that it found.
pub(super) struct Scrubber {
    _alive: mpsc::Sender<()>,
}

impl Scrubber {
    pub(super) fn start(archive: &Arc<Archive>, pace: Pace) -> io::Result<Self> {
        let ((_alive, closed), archive) = (mpsc::channel(), archive.clone());
        let rest = move |time| closed.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let rounds = move || {
            let mut wait = pace.at_first;
            while rest(wait) && round(&archive, || rest(pace.between_stretches)).is_some() {
                wait = pace.between_rounds;
            }
        };
        thread::Builder::new().name("scrub".into()).spawn(rounds).map(|_| Self { _alive })
    }
}

/// It takes the segments in random order, so that frequent restarts leave none unread. `None` if the store has failed.
pub(super) fn round(archive: &Archive, rest: impl Fn() -> bool) -> Option<()> {
    archive.failure.attempt(|| archive.check_manifest()).ok()?;
    archive.failure.attempt(|| archive.runs.scrub(&rest)).ok()?;
    let mut listings = Vec::from_iter(archive.layers().segments.iter().map(|it| it.listing));
    listings.shuffle(&mut rand::rng());
    listings.into_iter().try_for_each(|listing| {
        // A merge has read all that it replaces, and the room of that should not stay taken.
        let goes_on = || rest() && archive.lists(listing);
        archive.failure.attempt(|| archive.reopen(listing)?.map_or(Ok(()), |it| read(&it, goes_on))).ok()
    })
}

fn read(segment: &Segment, goes_on: impl Fn() -> bool) -> Result<(), StoreError> {
    let mut bytes = 0;
    for row in segment.rows() {
        let row = row?;
        let (key, value) = row.entry();
        bytes += key.len() + value.map_or(0, |it| it.len());
        if bytes >= STRETCH_BYTES {
            bytes = 0;
            if !goes_on() {
                break;
            }
        }
    }
    Ok(())
}
