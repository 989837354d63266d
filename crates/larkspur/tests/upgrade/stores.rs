//! The migration of the release's stores, whole and cut short.

use std::fs;
use std::path::Path;
use std::time::Duration;

use disk::{DataDir, DataDirError, DiskStore, ReleasedStore};
use primitives::GenesisHash;
use store::{Store, Table};
use upgrade::STORE_VERSION;

use crate::released::Released;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// The rows of the table with the version, of one that the migration changes, and of two that it must leave alone.
fn rows(data: &Path) -> [Rows; 4] {
    tables(data, ["node/genesis", "chain/deltas", "chain/blocks", "chain/references"])
}

fn tables<const N: usize>(data: &Path, names: [&'static str; N]) -> [Rows; N] {
    // A kill can fall between the two renames that end a conversion.
    let directory =
        ["store", "store.replaced"].iter().map(|it| data.join(it)).find(|it| it.exists()).unwrap();
    if fs::read_to_string(directory.join("version")).unwrap() == "4\n" {
        let store = ReleasedStore::open(&directory).unwrap();
        return names.map(|table| store.table(table).unwrap());
    }
    let store = DiskStore::open(&directory).unwrap();
    names.map(|table| store.scan(table, &[], usize::MAX))
}

fn genesis(network: &Released) -> GenesisHash {
    serde_json::from_str::<chain::Genesis>(&network.read("genesis.json")).unwrap().hash()
}

fn migrate(data: &Path, genesis: GenesisHash) {
    DataDir::lock(data).unwrap().open(genesis).unwrap();
}

/// The node runs alone, so nothing but the migration changes those rows.
#[tokio::test]
async fn a_kill_at_any_moment_leaves_the_old_store_or_the_migrated_one() {
    let (mut network, untouched) = (Released::unpack().await, Released::unpack().await);
    let (data, copy) = (network.path("device-1/data"), untouched.path("device-1/data"));
    let old = rows(&copy);
    migrate(&copy, genesis(&network));
    let new = rows(&copy);
    assert!(old[0] != new[0] && old[1] != new[1] && old[2..] == new[2..] && !new[3].is_empty());

    let mut life = Duration::ZERO;
    loop {
        network.start("device-1");
        std::thread::sleep(life);
        network.kill("device-1").await;
        match rows(&data) {
            found if found == new => break,
            found => assert!(found == old && life.as_secs() < 60, "after a kill at {life:?}"),
        }
        life += life / 16 + Duration::from_micros(200);
    }

    migrate(&data, genesis(&network));
    assert!(rows(&data) == new, "the migration ran twice");
    network.upgrade().await;
}

#[tokio::test]
async fn the_release_cannot_read_a_migrated_store_and_this_build_leaves_a_later_or_a_foreign_one_alone() {
    let network = Released::unpack().await;
    let (data, genesis) = (network.path("device-1/data"), genesis(&network));
    let (directory, old) = (DataDir::lock(&data).unwrap(), rows(&data));
    assert!(matches!(directory.open(GenesisHash([7; 32])), Err(DataDirError::OtherGenesis(_))));
    assert!(rows(&data) == old);
    assert!(data.join("store/tree.redb").exists());

    // The release leaves a store alone if neither file says 4.
    drop(directory.open(genesis).unwrap());
    for file in ["store/version", "store/version.copy"] {
        assert_eq!(fs::read_to_string(data.join(file)).unwrap(), "5\n");
    }

    let (store, later) = (directory.open(genesis).unwrap(), STORE_VERSION + 1);
    Table::state("node/genesis").put(&store, &(), &(genesis, later));
    store.sync().unwrap();
    drop(store);
    let before = rows(&data);
    assert!(matches!(directory.open(genesis), Err(DataDirError::OtherVersion(found)) if found == later));
    assert!(rows(&data) == before);
}

fn votes_and_blocks(data: &Path) -> [Rows; 2] {
    let found = tables(data, ["seal/record", "chain/blocks"]);
    assert!(found.iter().all(|rows| !rows.is_empty()));
    found
}

fn has_one_store(data: &Path) -> bool {
    let names = fs::read_dir(data).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("store")).eq(["store"])
}

#[tokio::test]
async fn a_conversion_that_was_killed_before_between_or_after_its_renames_keeps_the_votes() {
    let (network, other) = (Released::unpack().await, Released::unpack().await);
    for (renames, data) in ["device-1/data", "device-2/data", "device-3/data"].into_iter().enumerate() {
        let (data, migrated) = (network.path(data), other.path(data));
        let before = votes_and_blocks(&data);
        migrate(&migrated, genesis(&network));
        fs::rename(migrated.join("store"), data.join("store.converted")).unwrap();
        for (from, to) in
            [("store", "store.replaced"), ("store.converted", "store")].into_iter().take(renames)
        {
            fs::rename(data.join(from), data.join(to)).unwrap();
        }
        // The copy is not yet whole, or the original is no longer so.
        let lost = [Some("store.converted/manifest"), None, Some("store.replaced/log")][renames];
        lost.into_iter().for_each(|file| fs::remove_file(data.join(file)).unwrap());

        migrate(&data, genesis(&network));

        assert!(votes_and_blocks(&data) == before && has_one_store(&data), "after {renames} renames");
    }
}

/// The release takes a missing store for a new node's, and makes one in the directory `store.new`.
#[tokio::test]
async fn the_release_cannot_start_an_empty_store_between_the_renames() {
    let network = Released::unpack().await;
    let data = network.path("device-1/data");
    let before = votes_and_blocks(&data);
    // A link to nowhere looks absent, and stops the conversion at its first rename.
    std::os::unix::fs::symlink("nowhere", data.join("store.replaced")).unwrap();
    assert!(DataDir::lock(&data).unwrap().open(genesis(&network)).is_err());
    fs::remove_file(data.join("store.replaced")).unwrap();
    fs::rename(data.join("store"), data.join("store.replaced")).unwrap();

    assert!(fs::create_dir_all(data.join("store.new")).is_err());
    // Nor does a store that is put there by hand cost the two that hold the votes.
    fs::create_dir_all(data.join("store/other")).unwrap();
    assert!(DataDir::lock(&data).unwrap().open(genesis(&network)).is_err());
    fs::remove_dir(data.join("store/other")).unwrap();

    migrate(&data, genesis(&network));
    assert!(votes_and_blocks(&data) == before && has_one_store(&data));
}

#[tokio::test]
async fn a_disk_that_fills_at_any_point_of_the_migration_loses_no_vote() {
    let network = Released::unpack().await;
    let data = network.path("device-1/data");
    let before = votes_and_blocks(&data);
    // The node stops once it has migrated its store, and before it moves the votes to their own file.
    fs::create_dir(data.join("record")).unwrap();
    let start = "trap '' XFSZ; ulimit -f $1; exec \"$0\" node --config device-1/node.toml";
    for blocks in (0..20).map(|power| 1 << power) {
        let mut node = std::process::Command::new("sh");
        node.args(["-c", start, env!("CARGO_BIN_EXE_larkspur"), &format!("{blocks}")]);
        let log = String::from_utf8(node.current_dir(network.path("")).output().unwrap().stderr).unwrap();

        assert!(log.contains("the disk failed"), "{log}");
        assert!(votes_and_blocks(&data) == before && has_one_store(&data), "with {blocks} blocks");
    }
    assert!(data.join("store/manifest").exists());
}

#[tokio::test]
async fn damage_to_a_released_store_is_not_converted_into_a_sound_one() {
    let network = Released::unpack().await;
    let spoil: fn(&mut Vec<u8>) =
        |bytes| bytes.iter_mut().skip(2 * 4096).step_by(512).for_each(|it| *it ^= 1);
    let harms = [("tree.redb", spoil), ("log", |bytes| bytes[4096 + 20] ^= 1), ("log", Vec::clear)];
    for (device, (file, harm)) in (1..).zip(harms) {
        let data = network.path(&format!("device-{device}/data"));
        let mut bytes = fs::read(data.join("store").join(file)).unwrap();
        harm(&mut bytes);
        fs::write(data.join("store").join(file), bytes).unwrap();

        let opened = DataDir::lock(&data).unwrap().open(genesis(&network)).map(drop);

        assert!(
            matches!(opened, Err(DataDirError::Store(store::StoreError::Corrupt(_)))),
            "{device}: {opened:?}"
        );
    }
}

#[tokio::test]
async fn one_flipped_bit_in_a_released_store_is_refused_or_changes_no_row() {
    let network = Released::unpack().await;
    let store = network.path("device-1/data/store");
    let sound = ["tree.redb", "log"].map(|name| (store.join(name), fs::read(store.join(name)).unwrap()));
    let read = || -> Result<Vec<Rows>, _> {
        let store = ReleasedStore::open(&store)?;
        ["seal/record", "chain/blocks", "chain/references"].iter().map(|it| store.table(it)).collect()
    };
    let expected = read().unwrap();
    for (file, bytes) in &sound {
        let in_use = Vec::from_iter((0..bytes.len()).filter(|&at| !matches!(bytes[at], 0 | 0xff)));
        let mut refused = 0;
        for &at in in_use.iter().step_by(in_use.len() / 100) {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1 << (at % 8);
            sound.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
            fs::write(file, damaged).unwrap();

            let found = read().map(|rows| rows == expected);

            assert!(
                matches!(found, Ok(true) | Err(store::StoreError::Corrupt(_))),
                "{file:?}, {at}: {found:?}"
            );
            refused += u32::from(found.is_err());
        }
        assert!(refused > 0, "no flip hit anything in {file:?}");
    }
}

#[tokio::test]
async fn a_released_log_without_its_tree_is_not_converted_into_an_empty_store() {
    let network = Released::unpack().await;
    let data = network.path("device-1/data");
    fs::remove_file(data.join("store/tree.redb")).unwrap();

    let opened = DataDir::lock(&data).unwrap().open(genesis(&network)).map(drop);

    assert!(matches!(opened, Err(DataDirError::Store(store::StoreError::Corrupt(_)))), "{opened:?}");
}
