//! What a node that lacks the old blocks says about them.

use chain::Lookup::{Absent, Found, NotKept};
use chain::testing::{Kept, Network, Setup};
use chain::{CHAIN_VERSION, Chain, Genesis, Relation};
use primitives::{BlockHash, BlockId, Height};
use store::{MemoryStore, SharedStore};

use crate::run;

/// An archive whose tip is sealed and closes an election, and a node that has joined there, with its store.
fn archive_and_joined() -> (Chain, Chain, SharedStore) {
    let net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let mut archive = net.chain();
    for basalt in 1..=4 {
        net.buried_at(net.genesis.basalt.height.0 + basalt).grow(&mut archive, run(0, 20));
        archive.add_seal(net.seal(&archive, archive.tip())).unwrap();
    }
    let store = MemoryStore::shared();
    let joined = crate::snapshots::joined(&net, &mut archive, store.clone());
    (archive, joined, store)
}

#[test]
fn a_block_below_what_a_node_keeps_is_neither_absent_nor_a_rival() {
    let (archive, mut joined, _) = archive_and_joined();
    let (old, tip) = (archive.id_at(Height(3)).unwrap(), archive.tip());
    let rival = BlockId { hash: BlockHash([7; 32]), ..tip };

    assert!(matches!(archive.descends(tip, old), Found(())));
    assert!(matches!(joined.descends(tip, old), NotKept));
    assert!(matches!((joined.on_best_chain(old), joined.block(old)), (NotKept, NotKept)));
    assert!(matches!((joined.header(tip), joined.block(tip)), (Found(_), NotKept)));
    assert!(matches!((joined.on_best_chain(rival), joined.block(rival)), (Absent, Absent)));
    assert!(matches!(joined.id_at(tip.height.next()), Absent));
    assert_eq!(joined.relation(old, tip), Relation::NotKept);

    assert!(!joined.awaits(old), "no peer's blocks would ever bring it");
    assert!(joined.settle(old).unwrap().is_empty());
}

#[test]
fn the_elections_below_what_a_node_keeps_are_still_known() {
    let (archive, joined, _) = archive_and_joined();
    for height in [3, 19, 20, 39, 79, 80].map(Height) {
        let elected = archive.newest_election(archive.id_at(height).unwrap());
        assert_eq!(joined.election_by(joined.tip(), height), Some(elected.unwrap()), "at {height}");
    }
}

#[test]
fn a_node_that_prunes_after_fetching_some_old_blocks_names_the_basalt_height_at_which_they_end() {
    let (archive, mut joined, store) = archive_and_joined();
    let fetched = Vec::from_iter(archive.blocks_down_from(archive.tip().height).take(75));
    let seatings = archive.seatings_at(Height(6)..=Height(80));
    assert!(joined.add_old_blocks(&*store, fetched, &seatings));

    joined.allow_pruning();
    assert_eq!(joined.pruned_height(), Some(Height(5)));
    assert_eq!(joined.pruned_basalt_height(), Some(archive.header_at(Height(5)).unwrap().basalt_height));
}
