//! The migration of the release's stores, whole and cut short.

use std::fs;
use std::path::Path;
use std::time::Duration;

use node::disk::{DataDir, DataDirError, DiskStore, STORE_VERSION};
use primitives::GenesisHash;
use store::{Store, Table};

use crate::released::Released;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// The rows of the table with the version, of one that the migration changes, and of two that it must leave alone.
fn rows(data: &Path) -> [Rows; 4] {
    let store = DiskStore::open(&data.join("store")).unwrap();
    ["node/genesis", "chain/deltas", "chain/blocks", "chain/references"]
        .map(|table| store.scan(table, &[], usize::MAX))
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

    // This is the first row that the release reads, and it keeps a store that it finds unreadable.
    let store = directory.open(genesis).unwrap();
    assert_eq!(Table::<(), GenesisHash>::new("node/genesis").get(&store, &()), None);
    assert!(matches!(store.health(), Err(store::StoreError::Unreadable(_))));
    drop(store);
    for file in ["store/version", "store/version.copy"] {
        assert_eq!(fs::read_to_string(data.join(file)).unwrap(), "4\n");
    }

    let (store, later) = (directory.open(genesis).unwrap(), STORE_VERSION + 1);
    Table::new("node/genesis").put(&store, &(), &(genesis, later));
    store.sync().unwrap();
    drop(store);
    let before = rows(&data);
    assert!(matches!(directory.open(genesis), Err(DataDirError::OtherVersion(found)) if found == later));
    assert!(rows(&data) == before);
}
