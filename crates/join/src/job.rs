//! Work that would hold up the replica's thread.

use std::fmt;
use std::sync::Arc;

use primitives::{Digest, Sender};
use snapshot::SnapshotError;

/// Something to run on another thread. The machine bounds how many are out.
pub struct Job(Box<dyn FnOnce() -> Outcome + Send>);

/// The result of a [`Job`].
pub struct Done(pub(crate) Outcome);

pub(crate) enum Outcome {
    /// The message for that peer.
    Answered(Sender, Arc<[u8]>),
    /// A peer's bytes for the chunk with that digest have been checked.
    Checked { peer: Sender, digest: Digest, verdict: Checked },
    /// The next run of references is in the store.
    Imported(Result<(), SnapshotError>),
    /// The whole snapshot is in the store.
    Loaded(Result<(), SnapshotError>),
    /// That peer's old blocks have been checked, and whether they were good and came in time.
    Filled(Sender, bool),
}

pub(crate) enum Checked {
    False,
    /// They are on the shelf, unless the disk has failed.
    Shelved(Result<(), SnapshotError>),
    /// They wait for their turn.
    Held(Vec<u8>),
}

impl Job {
    pub(crate) fn new(work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    /// Does the work.
    pub fn run(self) -> Done {
        Done((self.0)())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Job")
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Done")
    }
}
