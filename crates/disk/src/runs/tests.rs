//! The runs on a disk, through merges, crashes and damage.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use store::{MemoryStore, RUN_COUNT, RUN_ENTRIES, RunEntry, Store, StoreError};
use tempfile::TempDir;

use super::{Index, Part};
use crate::DiskStore;
use crate::tests::after_kill;

/// Enough for a second volume, and for a part of the index in a file and two in memory.
const RUNS: u64 = 69;

fn run(seed: u64) -> Box<[RunEntry; RUN_ENTRIES]> {
    let mut entries = vec![RunEntry::default(); RUN_ENTRIES];
    StdRng::seed_from_u64(seed).fill(entries.as_flattened_mut().as_flattened_mut());
    entries.try_into().unwrap()
}

fn filled(runs: u64) -> (TempDir, DiskStore) {
    let directory = TempDir::new().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    (0..runs).for_each(|seed| store.push_run(&run(seed)));
    store.sync().unwrap();
    store.archive.wait_until_idle();
    (directory, store)
}

fn assert_holds(store: &dyn Store, seeds: &[u64]) {
    let count = seeds.len() as u64;
    assert_eq!((RUN_COUNT.get(store, &()), store.run(count)), (Some(count), None));
    for (number, entries) in (0..).zip(seeds.iter().map(|&seed| run(seed))) {
        assert!(store.run(number).unwrap() == *entries);
        for &[key, value] in entries.iter().step_by(127) {
            assert_eq!(store.find_in_runs(key, 0..count), [value]);
            assert!(
                [0..number, number + 1..count].into_iter().all(|it| store.find_in_runs(key, it).is_empty())
            );
            // The index knows only how a key begins.
            let neighbour = (u128::from_be_bytes(key) ^ 1).to_be_bytes();
            assert!(store.find_in_runs(neighbour, 0..count).is_empty());
        }
    }
    assert_eq!(store.health(), Ok(()));
}

fn index_file(directory: &TempDir) -> PathBuf {
    directory.path().join("000000-000064.index")
}

#[test]
fn every_entry_is_found_before_and_after_a_restart_and_a_lost_index_is_made_again() {
    let (seeds, (directory, store)) = (Vec::from_iter(0..RUNS), filled(RUNS));
    assert_holds(&*store.snapshot(), &seeds);
    drop(store);
    assert_holds(&DiskStore::open(directory.path()).unwrap(), &seeds);

    let index = fs::read(index_file(&directory)).unwrap();
    fs::write(index_file(&directory), &index[..index.len() - 1]).unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    assert_holds(&store, &seeds);
    store.archive.wait_until_idle();
    assert!(fs::read(index_file(&directory)).unwrap() == index);
}

#[test]
fn a_run_that_a_crash_took_leaves_no_trace_although_it_was_indexed() {
    let (directory, store) = filled(63);
    store.push_run(&run(1_000));
    store.archive.wait_until_idle();
    let crashed = after_kill(&directory);
    assert!(index_file(&crashed).exists());

    let store = DiskStore::open(crashed.path()).unwrap();
    assert!(!index_file(&crashed).exists());
    store.push_run(&run(63));

    assert_holds(&store, &Vec::from_iter(0..64));
    assert!(store.find_in_runs(run(1_000)[0][0], 0..64).is_empty());
}

#[test]
fn a_key_that_fills_many_pages_gives_all_its_values_in_order_as_the_memory_store_does() {
    let ((_directory, disk), memory, key) = (filled(0), MemoryStore::default(), [7; 16]);
    let mut values = Vec::new();
    for seed in 0..5 {
        let mut entries = run(seed);
        for entry in entries.iter_mut().step_by(20) {
            entry[0] = key;
            values.push(entry[1]);
        }
        disk.push_run(&entries);
        memory.push_run(&entries);
    }
    disk.archive.wait_until_idle();

    for store in [&disk as &dyn Store, &memory] {
        assert!(store.find_in_runs(key, 0..5) == values);
        assert!(store.find_in_runs(key, 1..2) == values[values.len() / 5..][..values.len() / 5]);
    }
    assert!(disk.run(4) == memory.run(4));
}

#[test]
fn damage_to_a_run_or_to_the_index_is_never_taken_for_an_absent_key_and_the_scrubber_finds_it() {
    let (directory, _) = filled(64);
    let least = (0..64).flat_map(|seed| run(seed).to_vec()).min().unwrap();
    for (file, [key, _]) in
        [(directory.path().join("000000.runs"), run(0)[0]), (index_file(&directory), least)]
    {
        let sound = fs::read(&file).unwrap();
        fs::write(&file, [&[!sound[0]], &sound[1..]].concat()).unwrap();
        for is_scrubbed in [false, true] {
            let store = DiskStore::open(directory.path()).unwrap();
            if is_scrubbed {
                crate::scrub::round(&store.archive, || true);
            } else {
                store.find_in_runs(key, 0..64);
            }
            assert!(matches!(store.health(), Err(StoreError::Corrupt(_))));
        }
        fs::write(file, sound).unwrap();
    }
}

#[test]
fn the_index_comes_down_to_one_part_for_each_digit_of_the_count_however_the_runs_came() {
    for (count, loaded, sizes) in [(63, 0, vec![48, 12, 3]), (7_431, 7_430, vec![4_096, 3_072, 256, 4, 3])] {
        let mut index = Index::default();
        for number in 0..count {
            index.is_loading = number < loaded;
            Arc::make_mut(&mut index.parts).push(Part::of_run(number, &[]).into());
            while let Some(places) = index.due_for_merge() {
                let mut merged = Part::of_run(0, &[]);
                merged.runs = index.parts[places.start].runs.start..index.parts[places.end - 1].runs.end;
                Arc::make_mut(&mut index.parts).splice(places, [merged.into()]);
            }
        }
        assert_eq!(Vec::from_iter(index.parts.iter().map(|it| it.runs.clone().count())), sizes);
    }
}
