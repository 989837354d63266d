//! One derivation for all the test nodes of a machine. A real node must never do this: whoever can write the file chooses the address.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::Instant;

use policy::priority::Priority;
use primitives::Digest;
use vault::{SignerSet, Vault};

use crate::timeouts;

/// Reads the vault from `dir`, or derives it and leaves it there if no other node is doing so. `None` if neither works in time.
pub(super) fn fetch(dir: &Path, signers: &SignerSet, priority: Priority) -> Option<Vault> {
    let file = dir.join(Digest::of("shared derivation", signers).to_string());
    let read = || Vault::from_bytes(&fs::read(&file).ok()?).ok();
    fs::create_dir_all(dir).ok()?;
    let (lock, began) = (File::create(file.with_extension("lock")).ok()?, Instant::now());
    while began.elapsed() < timeouts::SHARED_DERIVATION {
        // Signers must not wait for a thread that runs only when the machine is idle.
        let is_ours = priority != Priority::Idle && lock.try_lock().is_ok();
        // A file that is half written fails its checksum.
        if let Some(vault) = read() {
            return Some(vault);
        }
        if is_ours {
            let vault = super::derive(signers);
            _ = fs::write(&file, vault.to_bytes());
            return Some(vault);
        }
        thread::sleep(timeouts::SHARED_DERIVATION_POLL_INTERVAL);
    }
    None
}
