//! The disk store against the memory store, through crashes and damage.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use primitives::GenesisHash;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use store::{MemoryStore, Store, StoreError};
use tempfile::TempDir;

use super::archive::{BACKLOG_BYTES, MANIFEST};
use super::rows::Entry;
use super::*;

/// One name is a prefix of another, so a read that strays out of its table shows.
const TABLES: [&str; 3] = ["a", "ab", "b"];

#[derive(Clone, Debug)]
enum Step {
    Put(usize, Vec<u8>, Option<Vec<u8>>),
    Read(usize, Vec<u8>, usize),
    Sync,
    WriteOut,
    Checkpoint,
    Crash,
}

fn step() -> impl Strategy<Value = Step> {
    let key = || prop::collection::vec(0..4_u8, 0..3);
    // The long values spread a table over several pages.
    let value = (prop::collection::vec(any::<u8>(), 0..4), prop_oneof![Just(1), Just(2000)]);
    let value = prop::option::of(value.prop_map(|(bytes, times)| bytes.repeat(times)));
    prop_oneof![
        20 => (0..3_usize, key(), value).prop_map(|(table, key, value)| Step::Put(table, key, value)),
        10 => (0..3_usize, key(), 0..30_usize).prop_map(|(table, key, limit)| Step::Read(table, key, limit)),
        2 => Just(Step::Sync),
        1 => Just(Step::WriteOut),
        3 => Just(Step::Checkpoint),
        1 => Just(Step::Crash),
    ]
}

fn values(store: &dyn Store, table: &'static str) -> Vec<Vec<u8>> {
    let mut values = Vec::new();
    store.visit_values(table, &mut |value| values.push(value.to_vec()));
    values
}

fn files(directory: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// The files as `kill -9` would leave them: nothing gets to close.
pub(crate) fn after_kill(directory: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in files(directory.path()) {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

fn segments(directory: &TempDir) -> Vec<PathBuf> {
    files(directory.path())
        .into_iter()
        .filter(|it| it.extension().is_some_and(|it| it == "segment"))
        .collect()
}

/// Makes a checkpoint, and waits for it and for any merge.
fn checkpoint(store: &DiskStore) {
    store.append_and_freeze_from(0).unwrap();
    store.archive.wait_until_idle();
    store.health().unwrap();
}

fn read_all(directory: &TempDir) -> Result<Vec<Entry>, StoreError> {
    let store = DiskStore::open(directory.path())?;
    let entries = store.scan("a", &[], usize::MAX);
    store.health().map(|()| entries)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn it_answers_as_the_memory_store_does_through_syncs_and_crashes(steps in prop::collection::vec(step(), 200)) {
        let mut directory = TempDir::new().unwrap();
        let (mut disk, mut model) = (DiskStore::open(directory.path()).unwrap(), MemoryStore::shared());
        for step in steps {
            match step {
                Step::Put(table, key, value) => {
                    disk.put(TABLES[table], key.clone(), value.clone());
                    model.put(TABLES[table], key, value);
                }
                Step::Read(table, key, limit) => {
                    let table = TABLES[table];
                    prop_assert_eq!(disk.get(table, &key), model.get(table, &key));
                    prop_assert_eq!(disk.floor(table, &key), model.floor(table, &key));
                    prop_assert_eq!(disk.scan(table, &key, limit), model.scan(table, &key, limit));
                    prop_assert_eq!(values(&disk, table), values(&*model, table));
                }
                Step::Sync => prop_assert_eq!(disk.sync(), model.sync()),
                Step::WriteOut => prop_assert_eq!(disk.write_out(), model.sync()),
                Step::Checkpoint => prop_assert_eq!(disk.append_and_freeze_from(0).map(drop), model.sync()),
                Step::Crash => {
                    disk.archive.wait_until_idle();
                    directory = after_kill(&directory);
                    (disk, model) = (DiskStore::open(directory.path()).unwrap(), model.after_crash());
                }
            }
        }
    }
}

const ENTRIES: u32 = 3000;
const FLIPS: u32 = 150;

fn entry(number: u32) -> Entry {
    (number.to_be_bytes().to_vec(), number.to_le_bytes().repeat(4))
}

fn filled() -> TempDir {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    (0..ENTRIES).map(entry).for_each(|(key, value)| store.put("a", key, Some(value)));
    store.sync().unwrap();
    drop(store);
    drop(DiskStore::open(directory.path()).unwrap());
    directory
}

#[test]
fn a_flipped_bit_is_refused_and_never_a_wrong_answer() {
    let sound = filled();
    let (mut rng, mut refused) = (StdRng::seed_from_u64(1), 0);
    for flip in 0..FLIPS {
        let directory = after_kill(&sound);
        let file =
            if flip % 3 == 0 { directory.path().join(MANIFEST) } else { segments(&directory).remove(0) };
        let mut bytes = fs::read(&file).unwrap();
        let at = rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << rng.random_range(0..8);
        fs::write(file, bytes).unwrap();

        let read_all = DiskStore::open(directory.path()).and_then(|store| {
            for (key, value) in (0..ENTRIES).map(entry) {
                let found = store.get("a", &key);
                store.health()?;
                assert_eq!(found, Some(value), "with byte {at} damaged");
            }
            Ok(())
        });
        assert!(matches!(read_all, Ok(()) | Err(StoreError::Corrupt(_))), "byte {at}: {read_all:?}");
        refused += u32::from(read_all.is_err());
    }
    assert_eq!(refused, FLIPS);
}

#[test]
fn a_sound_page_in_the_wrong_place_is_refused_when_it_is_read_and_not_at_the_start() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    // Each row is a page, and all have one length.
    (10..13).for_each(|key| store.put("a", vec![key], Some(vec![7; tree::LARGE_LEAF_BYTES])));
    checkpoint(&store);
    drop(store);
    let file = segments(&directory).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    let start_of = |key| bytes.windows(2).position(|it| it == [key, 7]).unwrap();
    let length = start_of(11) - start_of(10);
    assert!(page::Page::decode(&bytes[..length]).is_some());
    bytes.copy_within(..length, length);
    fs::write(file, bytes).unwrap();

    let store = DiskStore::open(directory.path()).unwrap();
    assert!(store.get("a", &[10]).is_some() && store.health().is_ok());
    store.get("a", &[11]);
    assert!(matches!(store.health(), Err(StoreError::Corrupt(_))));
}

#[test]
fn a_power_cut_in_the_middle_of_a_checkpoint_or_a_merge_loses_nothing_and_leaves_no_stray_file() {
    let directory = filled();
    let (store, mut rng) = (DiskStore::open(directory.path()).unwrap(), StdRng::seed_from_u64(1));
    for round in 0..20 {
        (0..50).for_each(|_| store.put("a", entry(rng.random_range(0..ENTRIES)).0, Some(vec![round])));
        store.sync().unwrap();
        let (crashed, before) = (after_kill(&directory), segments(&directory));
        checkpoint(&store);

        // Any part of the new files may have reached the disk, but the manifest has not been replaced.
        let new = segments(&directory).into_iter().find(|it| !before.contains(it)).unwrap();
        let stray = crashed.path().join(new.file_name().unwrap());
        for (from, to) in
            [(new, &stray), (directory.path().join(MANIFEST), &crashed.path().join("manifest.new"))]
        {
            let bytes = fs::read(from).unwrap();
            fs::write(to, &bytes[..rng.random_range(0..=bytes.len())]).unwrap();
        }
        assert!(read_all(&crashed) == Ok(store.scan("a", &[], usize::MAX)) && !stray.exists());
    }
    assert!(segments(&directory).len() < 12, "nothing was merged");
}

/// Makes three records with `save`, spoils the second, and reads what is left.
fn with_a_gap_in_the_log(save: fn(&DiskStore) -> Result<(), StoreError>) -> Result<Vec<Entry>, StoreError> {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    for (key, value) in (1..=3).map(entry) {
        store.put("a", key, Some(value));
        save(&store).unwrap();
    }
    let directory = after_kill(&directory);
    let mut log = fs::read(directory.path().join("log")).unwrap();
    let second = log.windows(16).position(|bytes| bytes == entry(2).1).unwrap();
    log[second] ^= 1;
    fs::write(directory.path().join("log"), log).unwrap();

    // A new record of the same length closes the gap, which must not revive the third.
    let store = DiskStore::open(directory.path())?;
    store.put("a", entry(4).0, Some(entry(4).1));
    store.sync()?;
    let directory = after_kill(&directory);
    Ok(DiskStore::open(directory.path())?.scan("a", &[], 9))
}

#[test]
fn a_gap_in_the_log_is_a_power_cut_if_it_was_not_synced_and_damage_if_it_was() {
    assert_eq!(with_a_gap_in_the_log(DiskStore::write_out), Ok(vec![entry(1), entry(4)]));
    assert!(matches!(with_a_gap_in_the_log(DiskStore::sync), Err(StoreError::Corrupt(_))));
}

/// Syncs two records, lets `damage` at the log, and expects the store to hold both or to say that it is damaged.
#[track_caller]
fn expect_no_silent_loss(damage: fn(&Path)) {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    for (key, value) in (1..=2).map(entry) {
        store.put("a", key, Some(value));
        store.sync().unwrap();
    }
    let directory = after_kill(&directory);
    damage(&directory.path().join("log"));

    let rows = DiskStore::open(directory.path()).map(|store| store.scan("a", &[], 9).len());
    assert!(matches!(rows, Ok(2) | Err(StoreError::Corrupt(_))), "of 2 synced rows it holds {rows:?}");
}

#[test]
fn damage_to_the_last_synced_record_is_noticed() {
    expect_no_silent_loss(|path| {
        let mut log = fs::read(path).unwrap();
        let last = log.windows(16).position(|bytes| bytes == entry(2).1).unwrap();
        log[last] ^= 1;
        fs::write(path, log).unwrap();
    });
}

#[test]
fn a_log_that_was_deleted_is_noticed() {
    expect_no_silent_loss(|path| fs::remove_file(path).unwrap());
}

#[test]
fn a_log_that_was_emptied_is_noticed() {
    expect_no_silent_loss(|path| fs::write(path, []).unwrap());
}

#[test]
fn a_log_that_has_filled_many_times_brings_back_no_old_value() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    for round in 0..100 {
        store.put("a", vec![1], Some(vec![round; 200_000]));
        store.sync().unwrap();
        store.archive.wait_until_idle();
        let crashed = after_kill(&directory);
        assert!(DiskStore::open(crashed.path()).unwrap().get("a", &[1]) == Some(vec![round; 200_000]));
    }
}

#[test]
fn garbage_a_file_cut_short_and_a_missing_one_are_corrupt() {
    let directory = filled();
    for file in [segments(&directory).remove(0), directory.path().join(MANIFEST)] {
        let sound = fs::read(&file).unwrap();
        for damaged in [Some(&vec![0x5a; sound.len()][..]), Some(&sound[..sound.len() / 2]), Some(&[]), None]
        {
            damaged.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            assert!(matches!(DiskStore::open(directory.path()), Err(StoreError::Corrupt(_))));
        }
        fs::write(file, sound).unwrap();
    }
    assert_eq!(read_all(&directory).unwrap().len(), ENTRIES as usize);
}

#[test]
fn a_directory_serves_one_node_of_one_network() {
    let path = TempDir::new().unwrap();
    let (ours, theirs) = (GenesisHash([1; 32]), GenesisHash([2; 32]));
    let directory = DataDir::lock(path.path()).unwrap();
    drop(directory.open(ours).unwrap());

    assert!(matches!(DataDir::lock(path.path()), Err(DataDirError::InUse)));
    assert!(matches!(directory.open(theirs), Err(DataDirError::OtherGenesis(found)) if found == ours));
    assert!(directory.open(ours).is_ok());
}

#[test]
fn a_value_larger_than_the_log_survives_a_crash() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let large: Vec<u8> = (0..3_000_000_u32).flat_map(u32::to_le_bytes).collect();
    store.put("a", vec![1], Some(large.clone()));
    store.sync().unwrap();

    let directory = after_kill(&directory);
    assert!(DiskStore::open(directory.path()).unwrap().get("a", &[1]) == Some(large));
}

#[test]
fn a_crash_while_the_store_is_first_made_leaves_no_store_without_a_version() {
    let path = TempDir::new().unwrap();
    fs::create_dir(path.path().join("store.new")).unwrap();
    fs::write(path.path().join("store.new/version"), "").unwrap();
    let directory = DataDir::lock(path.path()).unwrap();

    drop(directory.open(GenesisHash([1; 32])).unwrap());

    assert_eq!(fs::read_to_string(path.path().join("store/version")).unwrap(), format!("{FILES_VERSION}\n"));
}

#[test]
fn writes_that_pile_up_in_memory_are_a_backlog_until_they_are_written_out() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    store.put("a", vec![0], Some(vec![0; BACKLOG_BYTES / 2]));
    assert!(!store.has_backlog());
    store.put("a", vec![1], Some(vec![0; BACKLOG_BYTES / 2]));
    assert!(store.has_backlog());

    store.write_out().unwrap();
    store.archive.wait_until_idle();
    assert!(
        !store.has_backlog() && store.archive.layers().frozen.is_empty() && rows_in_segments(&store) == 2
    );
}

/// Damage seldom stops at one record.
#[test]
fn the_loss_of_the_whole_page_with_the_last_synced_record_is_noticed() {
    expect_no_silent_loss(|path| {
        let mut log = fs::read(path).unwrap();
        let page = log.windows(16).position(|bytes| bytes == entry(2).1).unwrap() / 4096 * 4096;
        log[page..page + 4096].fill(0);
        fs::write(path, log).unwrap();
    });
}

#[test]
fn a_log_that_was_zeroed_is_noticed() {
    expect_no_silent_loss(|path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap());
}

#[test]
fn a_manifest_that_is_older_than_its_log_is_noticed() {
    for is_of_an_earlier_start in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut store = DiskStore::open(directory.path()).unwrap();
        let old = fs::read(directory.path().join(MANIFEST)).unwrap();
        if is_of_an_earlier_start {
            drop(store);
            store = DiskStore::open(directory.path()).unwrap();
        }
        for key in 0..if is_of_an_earlier_start { 1 } else { 5 } {
            store.put("a", vec![key], Some(vec![key; 1 << 20]));
            store.sync().unwrap();
        }
        drop(store);

        fs::write(directory.path().join(MANIFEST), old).unwrap();
        assert!(matches!(DiskStore::open(directory.path()).map(drop), Err(StoreError::Corrupt(_))));
    }
}

/// In a copy that is made while the node runs, each file, and each part of the log, can be from another moment.
#[test]
fn a_copy_of_a_running_store_is_refused_or_shows_one_moment() {
    let directory = filled();
    let (store, mut rng) = (DiskStore::open(directory.path()).unwrap(), StdRng::seed_from_u64(1));
    let (mut moments, mut states) = (Vec::new(), vec![store.scan("a", &[], usize::MAX)]);
    for round in 0..30 {
        (0..100).for_each(|_| store.put("a", entry(rng.random_range(0..ENTRIES)).0, Some(vec![round; 30])));
        store.sync().unwrap();
        if round % 3 == 0 {
            checkpoint(&store);
        }
        moments.push(after_kill(&directory));
        states.push(store.scan("a", &[], usize::MAX));
    }
    let mut refused = 0;
    for during in moments.windows(5).cycle().take(100) {
        let (copy, mut any) = (TempDir::new().unwrap(), || during[rng.random_range(0..5)].path());
        for file in files(any()) {
            let name = file.file_name().unwrap();
            let Ok(mut bytes) = fs::read(any().join(name)) else { continue };
            for (number, part) in bytes.chunks_mut(4096).enumerate().filter(|_| name == "log") {
                let other = fs::read(any().join(name)).unwrap();
                other.chunks(4096).nth(number).into_iter().for_each(|other| part.copy_from_slice(other));
            }
            fs::write(copy.path().join(name), bytes).unwrap();
        }
        let read = read_all(&copy).map(|entries| states.contains(&entries));
        assert!(matches!(read, Ok(true) | Err(StoreError::Corrupt(_))), "{read:?}");
        refused += u32::from(read.is_err());
    }
    assert!((1..100).contains(&refused), "{refused}");
}

#[test]
fn a_store_whose_version_file_is_damaged_is_corrupt() {
    for (file, damage) in
        [("version", Some("")), ("version", Some("7\n")), ("version", None), ("version.copy", None)]
    {
        let path = TempDir::new().unwrap();
        let (directory, file) = (DataDir::lock(path.path()).unwrap(), path.path().join("store").join(file));
        drop(directory.open(GenesisHash([1; 32])).unwrap());

        damage.map_or_else(|| fs::remove_file(&file), |text| fs::write(&file, text)).unwrap();

        let opened = directory.open(GenesisHash([1; 32])).map(drop);
        assert!(matches!(opened, Err(DataDirError::Store(StoreError::Corrupt(_)))), "{damage:?}: {opened:?}");
    }
}

#[test]
fn a_sound_store_keeps_its_rows_although_both_version_files_are_damaged() {
    let path = TempDir::new().unwrap();
    let directory = DataDir::lock(path.path()).unwrap();
    let store = directory.open(GenesisHash([1; 32])).unwrap();
    store.put("t", vec![1], Some(vec![2]));
    store.sync().unwrap();
    drop(store);

    fs::write(path.path().join("store/version"), "\0\0").unwrap();
    fs::remove_file(path.path().join("store/version.copy")).unwrap();

    assert_eq!(directory.open(GenesisHash([1; 32])).unwrap().get("t", &[1]), Some(vec![2]));
}

#[test]
fn a_snapshot_keeps_its_rows_through_later_writes_and_checkpoints_and_shares_a_failure() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let put = |key: u8, value: Option<u8>| store.put("t", vec![key], value.map(|it| vec![it]));
    put(1, Some(1));
    checkpoint(&store);
    put(2, Some(2));

    let snapshot = store.snapshot();
    for value in (3..6).cycle().take(30) {
        [(1, None), (2, Some(value)), (3, Some(value))].into_iter().for_each(|(key, value)| put(key, value));
        checkpoint(&store);
    }

    assert_eq!(snapshot.scan("t", &[], 9), [(vec![1], vec![1]), (vec![2], vec![2])]);
    assert_eq!(store.scan("t", &[], 9), [(vec![2], vec![5]), (vec![3], vec![5])]);
    snapshot.fail(StoreError::Corrupt("a page".into()));
    assert!(store.sync().is_err());
}

/// Removals count too.
fn rows_in_segments(store: &DiskStore) -> usize {
    store.archive.layers().segments.iter().map(|it| it.rows().count()).sum()
}

#[test]
fn writes_reads_and_syncs_go_on_while_a_checkpoint_is_stuck() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let _stuck = store.archive.manifest_turn.lock().unwrap();

    let entries = Vec::from_iter((0..30).map(|key| (vec![key], vec![key; 100_000])));
    for (key, value) in entries.clone() {
        store.put("a", key, Some(value));
        store.write_out().and_then(|()| store.sync()).unwrap();
    }

    assert_eq!(store.archive.layers().frozen.len(), 2);
    assert!(store.scan("a", &[], 99) == entries && store.get("a", &[0]).is_some());
    assert!(read_all(&after_kill(&directory)) == Ok(entries));
}

#[test]
fn nothing_after_a_backlog_counts_or_is_called_durable_until_the_backlog_is_in_a_segment() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let stuck = store.archive.manifest_turn.lock().unwrap();
    for (key, length) in [(1, 1), (2, BACKLOG_BYTES), (3, 1)] {
        store.put("a", vec![key], Some(vec![key; length]));
        store.write_out().unwrap();
    }
    assert_eq!(read_all(&after_kill(&directory)), Ok(vec![(vec![1], vec![1])]));

    // The checkpoint will fail, so a sync that succeeds has not waited for it.
    fs::create_dir(directory.path().join("manifest.new")).unwrap();
    let pending = store.start_sync().unwrap().unwrap();
    drop(stuck);
    assert!(matches!(pending(), Err(StoreError::Disk(_))));
}

#[test]
fn a_pending_sync_leaves_out_half_a_step_that_was_written_after_it_began() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    assert!(store.start_sync().unwrap().is_none());
    store.put("a", entry(1).0, Some(entry(1).1));
    let pending = store.start_sync().unwrap().unwrap();
    assert!(store.start_sync().unwrap().is_some(), "a second answer rests on the same write");
    store.put("a", entry(2).0, Some(entry(2).1));

    pending().unwrap();

    assert_eq!(read_all(&after_kill(&directory)), Ok(vec![entry(1)]));
    let through_pending = |store: &DiskStore| store.start_sync()?.unwrap()();
    assert!(matches!(with_a_gap_in_the_log(through_pending), Err(StoreError::Corrupt(_))));
}

#[test]
fn it_answers_as_the_memory_store_does_while_deep_segments_are_merged_and_after_it_is_closed_meanwhile() {
    let (directory, model, mut rng) =
        (TempDir::new().unwrap(), MemoryStore::default(), StdRng::seed_from_u64(1));
    let mut store = DiskStore::open(directory.path()).unwrap();
    // Long keys make trees of several levels.
    let place =
        |rng: &mut StdRng| (TABLES[rng.random_range(0..3)], entry(rng.random_range(0..1500)).0.repeat(150));
    for round in 0..200 {
        for _ in 0..100 {
            let ((table, key), value) =
                (place(&mut rng), rng.random_bool(0.6).then(|| entry(rng.random()).1));
            store.put(table, key.clone(), value.clone());
            model.put(table, key, value);
        }
        store.append_and_freeze_from(0).unwrap();
        for (table, key) in (0..20)
            .map(|_| place(&mut rng))
            .chain(TABLES.map(|it| (it, vec![])))
            .chain(TABLES.map(|it| (it, vec![9])))
        {
            assert!(store.get(table, &key) == model.get(table, &key));
            assert!(store.floor(table, &key) == model.floor(table, &key));
            assert!(store.scan(table, &key, 20) == model.scan(table, &key, 20));
        }
        if round % 23 == 0 {
            store.sync().unwrap();
            drop(store);
            store = DiskStore::open(directory.path()).unwrap();
        }
    }
    store.archive.wait_until_idle();
    assert!(
        TABLES.iter().all(|table| store.scan(table, &[], usize::MAX) == model.scan(table, &[], usize::MAX))
    );
    assert_eq!(segments(&directory).len(), store.archive.layers().segments.len());
}

#[test]
fn a_row_that_came_and_went_between_two_checkpoints_leaves_nothing() {
    let directory = filled();
    let store = DiskStore::open(directory.path()).unwrap();
    [Some(vec![1]), None].into_iter().for_each(|value| store.put("b", vec![1], value));
    checkpoint(&store);
    assert_eq!(rows_in_segments(&store), ENTRIES as usize);
}

#[test]
fn a_queue_that_was_emptied_is_merged_away_once_scans_pass_over_it() {
    let directory = filled();
    let store = DiskStore::open(directory.path()).unwrap();
    (0..ENTRIES - 1).for_each(|number| store.put("a", entry(number).0, None));
    checkpoint(&store);
    assert_eq!(rows_in_segments(&store), 2 * ENTRIES as usize - 1);

    assert_eq!(store.scan("a", &[], 1), [entry(ENTRIES - 1)]);
    store.write_out().unwrap();
    store.archive.wait_until_idle();

    assert_eq!(rows_in_segments(&store), 1);
}

#[test]
fn a_merge_gives_damage_no_fresh_checksum() {
    let directory = filled();
    let file = segments(&directory).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
    let store = DiskStore::open(directory.path()).unwrap();

    let outcome = (0..20).try_for_each(|_| {
        (0..ENTRIES).map(entry).for_each(|(key, value)| store.put("b", key, Some(value)));
        store.append_and_freeze_from(0).map(|_| store.archive.wait_until_idle())
    });

    assert!(matches!(outcome, Err(StoreError::Corrupt(_))));
}

#[test]
fn damage_that_nobody_reads_is_found_in_the_background() {
    let directory = filled();
    let store = DiskStore::open(directory.path()).unwrap();
    let file = segments(&directory).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    let (no_rest, in_a_later_leaf) = (std::time::Duration::ZERO, bytes.len() / 8);
    bytes[in_a_later_leaf] ^= 1;
    fs::OpenOptions::new().write(true).open(file).unwrap().write_all(&bytes).unwrap();
    assert!(store.get("a", &entry(0).0).is_some() && store.sync().is_ok());

    let pace =
        crate::timeouts::Pace { at_first: no_rest, between_stretches: no_rest, between_rounds: no_rest };
    let _scrubber = scrub::Scrubber::start(&store.archive, pace).unwrap();

    while store.health().is_ok() {
        std::thread::yield_now();
    }
    assert!(matches!(store.sync(), Err(StoreError::Corrupt(_))));
}

#[test]
fn one_round_in_the_background_finds_damage_to_what_only_a_start_reads() {
    let flip_the_last_byte = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    };
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    let mut missed = Vec::new();
    for (how, damage) in [("flipped", flip_the_last_byte as fn(&Path)), ("removed", remove)] {
        for is_manifest in [false, true] {
            let directory = filled();
            let store = DiskStore::open(directory.path()).unwrap();
            store.archive.wait_until_idle();
            assert!(scrub::round(&store.archive, || true).is_some());
            let file =
                if is_manifest { directory.path().join(MANIFEST) } else { segments(&directory).remove(0) };
            damage(&file);

            scrub::round(&store.archive, || true);

            if !matches!(store.health(), Err(StoreError::Corrupt(_))) {
                missed.push((how, file));
            }
        }
    }
    assert_eq!(missed, []);
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_with_a_bad_sector_makes_the_store_corrupt() {
    let mut missed = Vec::new();
    for name in [None, Some(MANIFEST), Some(log::LOG), Some("version"), Some("version.copy")] {
        let (data, rows) = (TempDir::new().unwrap(), filled());
        let store = data.path().join(directory::STORE);
        version::write(&store).unwrap();
        for file in files(rows.path()) {
            fs::copy(&file, store.join(file.file_name().unwrap())).unwrap();
        }
        let segment = segments(&rows).remove(0);
        let file = store.join(name.map_or(segment.file_name().unwrap(), AsRef::as_ref));
        // The first addresses of this process are not mapped, so reading them fails with EIO.
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();

        let outcome = DataDir::lock(data.path()).unwrap().open(GenesisHash([1; 32])).map(drop);

        if !matches!(outcome, Err(DataDirError::Store(StoreError::Corrupt(_)))) {
            missed.push(format!("{name:?}: {outcome:?}"));
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn a_group_is_found_whole_in_every_layer_and_across_pages() {
    let (directory, model, mut rng) =
        (TempDir::new().unwrap(), MemoryStore::default(), StdRng::seed_from_u64(1));
    let store = DiskStore::open(directory.path()).unwrap();
    // Some prefixes are too short for a fingerprint, and some differ only beyond it.
    let prefix = |group: u8| [vec![group / 4; 60], vec![group / 2; 4], vec![group; 4]].concat();
    for _ in 0..12 {
        checkpoint(&store);
        for _ in 0..8 {
            let (table, prefix) = (TABLES[rng.random_range(0..3)], prefix(rng.random_range(0..40)));
            for _ in 0..rng.random_range(1..40) {
                let key = [&prefix[..], &[rng.random()]].concat();
                let value = rng.random_bool(0.8).then(|| vec![rng.random(); 300]);
                store.put(table, key.clone(), value.clone());
                model.put(table, key, value);
            }
        }
    }
    for (table, group) in TABLES.into_iter().flat_map(|table| (0..41).map(move |group| (table, group))) {
        for prefix in [60, 64, 68].map(|length| prefix(group)[..length].to_vec()) {
            let mut expected = model.scan(table, &[], usize::MAX);
            expected.retain(|(key, _)| key.starts_with(&prefix));
            assert!(store::rows_under(&store, table, prefix.clone()).eq(expected.clone()));
            assert!(store::rows_under(&model, table, prefix).eq(expected));
        }
    }
}

#[test]
fn segments_without_a_manifest_or_a_log_are_no_new_store() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    store.put("a", vec![1], Some(vec![1; BACKLOG_BYTES]));
    store.sync().unwrap();
    drop(store);

    [MANIFEST, "log"].iter().for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());

    assert!(matches!(DiskStore::open(directory.path()), Err(StoreError::Corrupt(_))));
}

/// Tables of like rows are stored in columns, and the others in rows. One step writes more runs than a table keeps apart.
#[test]
fn it_answers_as_the_memory_store_does_after_long_steps_of_even_and_uneven_rows() {
    let (mut directory, model, mut rng) =
        (TempDir::new().unwrap(), MemoryStore::default(), StdRng::seed_from_u64(1));
    for writes in [9_000, 90_000, 9_000] {
        let store = DiskStore::open(directory.path()).unwrap();
        for _ in 0..writes {
            let (table, key) = (rng.random_range(0..3), entry(rng.random_range(0..5_000)).0.repeat(3));
            let length = [100, rng.random_range(97..100), rng.random_range(0..200)][table];
            let value = rng
                .random_bool(0.9)
                .then(|| Vec::from_iter((0..length).map(|at| rng.random::<u8>() * (at % 2))));
            store.put(TABLES[table], key.clone(), value.clone());
            model.put(TABLES[table], key, value);
            if rng.random_bool(0.02) {
                let key = entry(rng.random_range(0..5_000)).0.repeat(3);
                assert!(
                    store.get("a", &key) == model.get("a", &key)
                        && store.floor("b", &key) == model.floor("b", &key)
                );
            }
        }
        let agrees = |store: &DiskStore| {
            TABLES.iter().all(|it| store.scan(it, &[], usize::MAX) == model.scan(it, &[], usize::MAX))
        };
        assert!(agrees(&store));
        store.sync().unwrap();
        store.archive.wait_until_idle();
        directory = after_kill(&directory);
        assert!(agrees(&DiskStore::open(directory.path()).unwrap()));
    }
}

/// Keys that are empty, that begin one another, or that differ only past the hashed bytes test the shortened bounds in a tree's pages.
#[test]
fn it_answers_as_the_memory_store_does_for_keys_that_begin_one_another() {
    let (mut directory, model, mut rng) =
        (TempDir::new().unwrap(), MemoryStore::default(), StdRng::seed_from_u64(1));
    let key = |rng: &mut StdRng| {
        let stem = vec![[0, 255][rng.random_range(0..2)]; [0, 7, 60, 64, 700][rng.random_range(0..5)]];
        let end = (0..rng.random_range(0..7)).map(|_| [0, 1, 255][rng.random_range(0..3)]);
        Vec::from_iter(stem.into_iter().chain(end))
    };
    for round in 0..12 {
        let store = DiskStore::open(directory.path()).unwrap();
        for _ in 0..1_500 {
            let (key, value) =
                (key(&mut rng), rng.random_bool(0.7).then(|| vec![round; rng.random_range(0..3)]));
            store.put("a", key.clone(), value.clone());
            model.put("a", key, value);
        }
        for _ in 0..300 {
            let (key, shared) = (key(&mut rng), [0, 1, 8, 62, 64, 66, 702][rng.random_range(0..7)]);
            let read = |it: &dyn Store| {
                (it.get("a", &key), it.floor("a", &key), it.scan_group("a", &key, shared, 40))
            };
            assert!(read(&store) == read(&model), "{key:?} {shared}");
        }
        store.sync().unwrap();
        store.archive.wait_until_idle();
        directory = after_kill(&directory);
    }
}

#[test]
fn no_byte_of_a_segment_of_several_tables_can_be_changed_or_cut_off_unnoticed() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    for table in TABLES {
        (0..20).map(entry).for_each(|(key, value)| store.put(table, key, Some(value)));
    }
    checkpoint(&store);
    drop(store);
    let file = segments(&directory).remove(0);
    let sound = fs::read(&file).unwrap();
    let count_rows = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        let store = DiskStore::open(directory.path())?;
        let rows = TABLES.map(|table| store.scan(table, &[], usize::MAX).len());
        store.health().map(|()| rows)
    };
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1 << (at % 8);
        for bytes in [&flipped, &sound[..at]] {
            assert!(matches!(count_rows(bytes), Err(StoreError::Corrupt(_))), "byte {at}");
        }
    }
    assert_eq!(count_rows(&sound), Ok([20; 3]));
}

#[test]
fn a_step_that_wrote_to_several_tables_is_lost_whole_wherever_its_record_is_torn() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let step = |value, save: fn(&DiskStore) -> Result<(), StoreError>| {
        TABLES.iter().for_each(|table| store.put(table, vec![1], Some(vec![value])));
        save(&store).unwrap();
        fs::read(directory.path().join(log::LOG)).unwrap()
    };
    let (synced, written) = (step(1, DiskStore::sync), step(2, DiskStore::write_out));
    let changed = Vec::from_iter((0..written.len()).filter(|&at| synced[at] != written[at]));
    for (cut, value) in changed.into_iter().map(|at| (at, 1)).chain([(written.len(), 2)]) {
        let torn = after_kill(&directory);
        fs::write(torn.path().join(log::LOG), [&written[..cut], &synced[cut..]].concat()).unwrap();
        let store = DiskStore::open(torn.path()).unwrap();
        assert!(TABLES.iter().all(|table| store.get(table, &[1]) == Some(vec![value])), "byte {cut}");
    }
}

#[test]
fn the_shelf_outlasts_a_kill_without_a_sync_and_a_closed_store_leaves_it_alone() {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    let (shelf, [kept, removed]) = (store.snapshot().shelf(), [1, 2].map(|it| primitives::Digest([it; 32])));
    shelf.put(kept, b"kept").unwrap();
    shelf.put(removed, b"removed").unwrap();
    shelf.remove(removed);
    drop(store);
    shelf.remove(kept);
    assert!(shelf.put(removed, b"late").is_err());

    let copy = after_kill(&directory);
    let store = DiskStore::open(copy.path()).unwrap();
    assert_eq!((store.shelf().names(), store.shelf().get(kept)), (vec![kept], Some(b"kept".to_vec())));
}

mod pruning {
    use super::*;

    const OLD: store::Table<u64, [u8; 32]> = store::Table::history("old");
    const MARK: store::Table<(), u64> = store::Table::state("mark");

    /// Rows that do not compress, in several segments, of which the newest has written some again.
    fn with_old_rows(directory: &TempDir) -> DiskStore {
        let (store, mut rng) = (DiskStore::open(directory.path()).unwrap(), StdRng::seed_from_u64(1));
        for keys in [0..20_000, 20_000..30_000, 5_000..6_000] {
            keys.for_each(|key| OLD.put(&store, &key, &rng.random()));
            checkpoint(&store);
        }
        store
    }

    fn prune_below(store: &DiskStore, first_kept: u64) {
        let mut sieve = store::Sieve::default();
        sieve.below(&OLD, &first_kept);
        MARK.put(store, &(), &first_kept);
        store.prune(sieve);
    }

    #[test]
    fn pruning_frees_the_room_of_old_rows_and_uncovers_no_older_value() {
        let directory = TempDir::new().unwrap();
        let bytes = || segments(&directory).iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
        let store = with_old_rows(&directory);
        let (before, snapshot, kept) = (bytes(), store.snapshot(), OLD.scan(&store, &27_000, usize::MAX));

        prune_below(&store, 27_000);
        store.archive.wait_until_idle();

        assert!(bytes() < before / 8, "{} bytes of {before} are left", bytes());
        assert_eq!(OLD.scan(&store, &0, usize::MAX), kept);
        assert_eq!(OLD.scan(&*snapshot, &0, usize::MAX).len(), 30_000);
    }

    #[test]
    fn no_crash_finds_some_old_rows_gone_or_the_write_that_announced_it_lost() {
        for delay in 0..20 {
            let directory = TempDir::new().unwrap();
            let store = with_old_rows(&directory);
            prune_below(&store, 27_000);
            std::thread::sleep(std::time::Duration::from_millis(delay * delay));
            if delay == 19 {
                store.archive.wait_until_idle();
            }
            // It has not been synced, and its threads give up wherever they are.
            drop(store);

            let store = DiskStore::open(directory.path()).unwrap();
            match OLD.scan(&store, &0, usize::MAX).len() {
                30_000 => assert_ne!(delay, 19),
                rows => assert_eq!((rows, MARK.get(&store, &())), (3_000, Some(27_000))),
            }
        }
    }
}
