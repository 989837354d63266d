//! A store's manifest, segments and log, with damage that its checksums catch and damage that they miss.
//!
//! Oracle: one fault that a checksum can catch is either reported, or changes no row.

use std::sync::LazyLock;

use disk::DiskStore;
use store::Store;

use crate::Outcome;
pub(crate) use crate::damage::seeds;
use crate::damage::{self, Files, Kind};

const TABLES: [&str; 3] = ["first", "second", "third"];

type Readings = Vec<(Vec<u8>, Vec<u8>)>;

static SOUND: LazyLock<(Files, Readings)> = LazyLock::new(|| {
    let directory = damage::directory();
    let store = DiskStore::open(directory.path()).expect("an empty store opens");
    let put = |number: usize, value| store.put(TABLES[number % TABLES.len()], key(number), value);
    // A backlog goes straight into a segment, and the rest stays in the log.
    for number in (0..).take_while(|_| !store.has_backlog()) {
        put(number, Some(vec![number as u8; if number % 16 == 0 { 60_000 } else { 40 }]));
    }
    for number in 1..9 {
        put(number, (number % 4 > 0).then(|| vec![7; 30]));
        store.sync().expect("there is room");
    }
    let readings = read(&store);
    drop(store);
    (Files::of(directory.path()), readings)
});

pub(crate) fn run(input: &[u8]) -> Outcome {
    let ((files, expected), edits) = (&*SOUND, damage::edits(input));
    let directory = files.after(&edits);
    let Ok(store) = DiskStore::open(directory.path()) else { return Outcome::Refused };
    let (readings, is_healthy) = (read(&store), store.health().is_ok());
    if is_healthy && matches!(&edits[..], [only] if !matches!(only.kind, Kind::Forge(_))) {
        assert!(readings == *expected, "damage has changed a row, and was not reported");
    }
    Outcome::taken_if(is_healthy)
}

fn key(number: usize) -> Vec<u8> {
    format!("{:064}{number:040}", number / 8).into_bytes()
}

fn read(store: &DiskStore) -> Readings {
    let mut readings = Vec::new();
    for table in TABLES {
        for key in (0..600).step_by(50).map(key) {
            readings.extend(store.floor(table, &key));
            readings.extend(store.scan_group(table, &key, 64, 2));
            readings.extend(store.get(table, &key).map(|value| (key, value)));
        }
        readings.extend(store.scan(table, &[], usize::MAX));
    }
    readings
}
