//! A process that dies between any two writes of its record, and comes back with any disk that it has ever had.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use chain::testing::device;
use primitives::Millis;
use signer::{Choice, Medium, Phase, Signer, Storage};
use store::{MemoryStore, SharedStore, StoreError};

use crate::bench::Bench;

/// A start writes both copies, and so does a vote.
const WRITES_PER_RUN: usize = 4;

struct Dying {
    medium: SharedStore,
    /// Both copies share it.
    writes_left: Arc<AtomicUsize>,
}

impl Medium for Dying {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        self.medium.read()
    }

    fn write(&mut self, value: &[u8]) -> Result<(), StoreError> {
        let left = self.writes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        left.map_err(|_| StoreError::Disk("killed".into()))?;
        self.medium.write(value)
    }
}

/// Whether a process that dies after this many writes gets a prevote in round 0 out.
fn prevotes(bench: &Bench, disk: SharedStore, anchor: SharedStore, writes: usize) -> bool {
    let writes_left = Arc::new(AtomicUsize::new(writes));
    let dying = |medium| Box::new(Dying { medium, writes_left: writes_left.clone() });
    let storage = Storage { disk: dying(disk), anchor: dying(anchor) };
    Signer::open(bench.network.id(), vec![device(0)], storage, [9; 32], Millis::ZERO).is_ok_and(|signer| {
        assert!(!signer.follow(&bench.chain, bench.basalt, true, Millis::ZERO).is_cold);
        signer.vote(&bench.chain, 0, Choice::Nil(Phase::Prevote)).is_some()
            && signer.commit(&bench.chain).is_ok()
    })
}

/// Plays every next run. `story` has the disk and the writes of each earlier one, and `disks` gains what each has left behind.
fn explore(
    bench: &Bench,
    disks: &[Arc<MemoryStore>],
    anchor: &MemoryStore,
    has_voted: bool,
    story: &[(usize, usize)],
) {
    for (number, disk) in disks.iter().enumerate() {
        for writes in 1..=WRITES_PER_RUN {
            let (disk, anchor) = (disk.after_crash(), anchor.after_crash());
            let story = [story, &[(number, writes)]].concat();
            let votes = prevotes(bench, disk.clone(), anchor.clone(), writes);
            assert!(!(votes && has_voted), "it prevotes twice in one round after {story:?}");
            if story.len() < 4 {
                explore(bench, &[disks, &[disk]].concat(), &anchor, has_voted || votes, &story);
            }
        }
    }
}

#[test]
fn under_one_anchor_no_kills_and_no_disks_make_a_device_cold_or_vote_twice() {
    let bench = Bench::warm();
    assert!(prevotes(&bench, MemoryStore::shared(), bench.anchor.after_crash(), WRITES_PER_RUN));
    explore(&bench, &[MemoryStore::shared(), bench.disk.clone()], &bench.anchor, false, &[]);
}

#[test]
fn a_disk_that_left_one_write_ahead_of_the_anchor_does_not_undo_a_later_vote() {
    let mut bench = Bench::warm();
    let ahead = bench.disk.after_crash();
    assert!(!prevotes(&bench, ahead.clone(), bench.anchor.clone(), WRITES_PER_RUN - 1));
    let mut prevotes_later = |disk| {
        bench.disk = disk;
        bench.restart();
        let vote = bench.signer.vote(&bench.chain, 3, Choice::Nil(Phase::Prevote));
        bench.step();
        vote.is_some()
    };

    assert!(prevotes_later(MemoryStore::shared()) && !prevotes_later(ahead));
}
