//! Every wait of a node for its disk. They all pass through here, so that a test can make the disk slower.

#![expect(clippy::disallowed_methods, reason = "this is what the rest of a node calls in their place")]

use std::fs::File;
use std::io;
#[cfg(feature = "faults")]
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

#[cfg(feature = "faults")]
static EXTRA_MS: AtomicU32 = AtomicU32::new(0);

/// Makes each later sync of this process take `millis` longer.
#[cfg(feature = "faults")]
pub fn slow_down(millis: u32) {
    EXTRA_MS.store(millis, Ordering::Relaxed);
}

/// Waits until the contents and the metadata of a file or a directory are on the disk.
pub fn all(file: &File) -> io::Result<()> {
    wait(|| file.sync_all())
}

/// Waits until a file's contents are on the disk.
pub fn data(file: &File) -> io::Result<()> {
    wait(|| file.sync_data())
}

fn wait(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let began = Instant::now();
    #[cfg(feature = "faults")]
    std::thread::sleep(std::time::Duration::from_millis(EXTRA_MS.load(Ordering::Relaxed).into()));
    let result = sync();
    tracing::trace!(target: "timeline", took_us = began.elapsed().as_micros(), "disk");
    result
}
