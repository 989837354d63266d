//! A device's store as release 0.1.0 left it, damaged, and then converted and migrated.
//!
//! Oracle: one fault that a checksum can catch is either reported, or changes no row.

use std::process::Command;
use std::sync::LazyLock;
use std::{fs, panic};

use disk::{DataDir, is_in_database};
use primitives::GenesisHash;
use store::Store;

use crate::Outcome;
pub(crate) use crate::damage::seeds;
use crate::damage::{self, Edit, Files, Kind};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../golden/released/0.1.0.tar.gz");
/// The device's votes, two tables that the migration leaves alone, and two that it rewrites.
const TABLES: [&str; 5] =
    ["seal/record", "chain/blocks", "chain/references", "chain/deltas", "deposits/payments"];

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

static SOUND: LazyLock<(Files, GenesisHash, [Rows; 5])> = LazyLock::new(|| {
    // libFuzzer ends the process at any panic, but the node takes one in redb for a damaged file.
    let hook = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_in_database() {
            hook(panic);
        }
    }));

    let network = damage::directory();
    let unpacked = Command::new("tar").args(["-xzof", ARCHIVE]).current_dir(&network).status();
    assert!(unpacked.expect("tar is installed").success());
    let genesis = fs::read(network.path().join("genesis.json")).expect("the archive has the genesis");
    let genesis = serde_json::from_slice::<chain::Genesis>(&genesis).expect("it is sound").hash();
    let files = Files::of(&network.path().join("device-1/data/store"));
    let rows = migrated(&files, genesis, &[]).expect("the store is sound");
    assert!(rows.iter().all(|table| !table.is_empty()));
    (files, genesis, rows)
});

pub(crate) fn run(input: &[u8]) -> Outcome {
    let ((files, genesis, expected), edits) = (&*SOUND, damage::edits(input));
    if edits.is_empty() {
        return Outcome::Refused;
    }
    let Some(rows) = migrated(files, *genesis, &edits) else { return Outcome::Refused };
    if matches!(&edits[..], [only] if !matches!(only.kind, Kind::Forge(_))) {
        assert!(rows == *expected, "damage has changed a row, and was not reported");
    }
    Outcome::Taken
}

fn migrated(files: &Files, genesis: GenesisHash, edits: &[Edit]) -> Option<[Rows; 5]> {
    let data = damage::directory();
    fs::rename(files.after(edits).keep(), data.path().join("store")).expect("both are on one disk");
    let store = DataDir::lock(data.path()).expect("the directory is new").open(genesis).ok()?;
    let rows = TABLES.map(|table| store.scan(table, &[], usize::MAX));
    store.health().is_ok().then_some(rows)
}
