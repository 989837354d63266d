//! A client's own [`Seen`], which only grows, and which a file can carry from one run to the next.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::Seen;

/// A file, and what it is known to hold.
type Kept = (File, Seen);

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct SeenSoFar(Arc<Mutex<(Seen, Option<Kept>)>>);

impl SeenSoFar {
    pub(crate) fn get(&self) -> Seen {
        self.lock().0
    }

    /// The file is written before the answer is used, so a client that is killed has shown nothing newer than it.
    pub(crate) fn advance(&self, shown: Seen) {
        let (seen, file) = &mut *self.lock();
        *seen = seen.and(shown);
        if let Some((file, kept)) = file
            && !kept.covers(*seen)
        {
            // The answer is right even if the disk has failed.
            *kept = merge(file, *seen).unwrap_or(*kept);
        }
    }

    pub(crate) fn keep_in(&self, path: &Path) -> io::Result<()> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut state = self.lock();
        let kept = merge(&mut file, Seen::default())?;
        // A node that is behind the file raises it only once it has caught up.
        let kept = if state.0.covers(kept) { merge(&mut file, state.0)? } else { kept };
        *state = (state.0.and(kept), Some((file, kept)));
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, (Seen, Option<Kept>)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Raises the file to `ours`, and returns what it then holds. Other processes may share it. Its time is that of its last rise.
fn merge(file: &mut File, ours: Seen) -> io::Result<Seen> {
    file.lock()?;
    let mut update = || {
        let mut text = String::new();
        file.rewind()?;
        file.read_to_string(&mut text)?;
        let kept = text.trim().parse().ok();
        let both = ours.and(kept.unwrap_or_default());
        if Some(both) == kept {
            return Ok(both);
        }
        // The text never gets shorter, so one write replaces it whole.
        file.rewind()?;
        file.write_all(format!("{both}\n").as_bytes())?;
        file.sync_data().map(|()| both)
    };
    let both = update();
    file.unlock().and(both)
}
