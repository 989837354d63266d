//! One derivation for all the test nodes of a machine. A real node must never do this: whoever can write the file chooses the address.
//!
//! The node that holds the lock derives, and adds a byte to the lock's file at each step. The others wait for as long as that grows. On a
//! busy machine they would otherwise all start just when the processor is scarcest, and finish many times later than the one.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use policy::priority::Priority;
use primitives::Digest;
use vault::{SignerSet, Vault};

use crate::timeouts;

/// Reads the vault from `dir`, or derives it and leaves it there if no other node is doing so. `None` if this node must derive it alone.
pub(super) fn fetch(dir: &Path, signers: &SignerSet, priority: Priority) -> Option<Vault> {
    fs::create_dir_all(dir).ok()?;
    let file = dir.join(Digest::of("shared derivation", signers).to_string());
    // Signers must not wait for a thread that runs only when the machine is idle.
    let may_lead = priority != Priority::Idle;
    share(&file, may_lead, timeouts::SHARED_DERIVATION_STEP, |on_step| super::derive(signers, on_step))
}

/// A holder that takes no step within `patience` may have been paused by a test. The others then move on to a new lock.
fn share(
    file: &Path,
    may_lead: bool,
    patience: Duration,
    derive: impl FnOnce(&mut dyn FnMut()) -> Vault,
) -> Option<Vault> {
    for turn in 0..if may_lead { usize::MAX } else { 1 } {
        let mut lock = File::options()
            .create(true)
            .append(true)
            .open(file.with_extension(format!("{turn}.lock")))
            .ok()?;
        let (mut steps, mut last_step) = (0, Instant::now());
        while last_step.elapsed() < patience {
            let is_ours = may_lead && lock.try_lock().is_ok();
            // A file that is half written fails its checksum.
            if let Some(vault) = fs::read(file).ok().and_then(|bytes| Vault::from_bytes(&bytes).ok()) {
                return Some(vault);
            }
            if is_ours {
                let vault = derive(&mut || _ = lock.write_all(b"."));
                _ = fs::write(file, vault.to_bytes());
                return Some(vault);
            }
            thread::sleep(timeouts::SHARED_DERIVATION_POLL_INTERVAL);
            let now = lock.metadata().ok()?.len();
            if std::mem::replace(&mut steps, now) != now {
                last_step = Instant::now();
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(2);

    /// How many of five nodes derive an address that takes twice their patience, if another holds the first lock and `hangs`.
    fn derivations(hangs: bool) -> usize {
        let (dir, count) = (tempfile::tempdir().unwrap(), AtomicUsize::new(0));
        let file = dir.path().join("address");
        let vault =
            vault::testing::derived(&chain::testing::Setup::default().genesis().first_signers().unwrap());
        let first_lock = File::create(file.with_extension("0.lock")).unwrap();
        if hangs {
            first_lock.lock().unwrap();
        }
        let slowly = |on_step: &mut dyn FnMut()| {
            count.fetch_add(1, Ordering::Relaxed);
            for _ in 0..100 {
                thread::sleep(PATIENCE / 50);
                on_step();
            }
            vault.clone()
        };
        thread::scope(|scope| {
            for _ in 0..5 {
                scope.spawn(|| share(&file, true, PATIENCE, slowly).unwrap_or_else(|| slowly(&mut || {})));
            }
        });
        count.into_inner()
    }

    #[test]
    fn nodes_wait_for_a_slow_derivation_for_as_long_as_it_goes_on() {
        assert_eq!(derivations(false), 1);
    }

    #[test]
    fn only_one_node_takes_over_from_a_holder_that_hangs() {
        assert_eq!(derivations(true), 1);
    }
}
