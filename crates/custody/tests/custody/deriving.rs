//! Deriving an address is slow, so nodes do it seldom, and nothing goes wrong while they do.

use chain::SAVED_DEPTH;
use chain::testing::{account, producer};
use custody::Custody;
use policy::priority::Priority;
use primitives::{Epoch, Key, Millis, Sats};
use store::MemoryStore;

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices};
use crate::recycling::finish;

fn derivations_per_node(bench: &Bench) -> usize {
    bench.derivations.len().div_ceil(bench.nodes.len())
}

/// Adds a node that holds no seat.
fn add_follower(bench: &mut Bench) -> Key {
    let custody = Custody::open(bench.network.genesis.clone(), MemoryStore::shared(), Vec::new());
    bench.nodes.insert(account(9).key(), custody);
    account(9).key()
}

#[test]
fn a_node_says_that_it_has_an_elected_set_s_address_only_once_it_has_derived_it() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.slow_to_derive = devices([7]);
    bench.grow(EPOCH_BLOCKS + SAVED_DEPTH / 2);
    bench.run(Millis(50));
    assert_eq!(bench.witness().addresses().derived_up_to(&bench.chain), Some(Epoch(0)));
    bench.save(&[]);
    assert_eq!(bench.witness().addresses().derived_up_to(&bench.chain), None);

    bench.slow_to_derive.clear();
    bench.run(Millis(50));
    assert_eq!(bench.witness().addresses().derived_up_to(&bench.chain), Some(Epoch(1)));
}

#[test]
fn a_wrong_guess_is_corrected_at_depth_twelve_or_the_set_would_never_be_seated() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.grow(EPOCH_BLOCKS - 1);
    let parent = bench.chain.tip_header();
    bench.derivations.clear();
    for (producer, length) in [(0, 5), (1, SAVED_DEPTH as usize)] {
        let branch = bench.network.branch(&parent, std::iter::repeat_n(producer, length));
        bench.network.feed(&mut bench.chain, &branch);
        bench.run(Millis(50));
    }
    assert_eq!((bench.chain.office().epoch(), derivations_per_node(&bench)), (Epoch(0), 2));
    assert_eq!(bench.witness().addresses().derived_up_to(&bench.chain), Some(Epoch(1)));
}

#[test]
fn a_node_shows_no_deposit_address_that_it_has_not_derived_and_its_books_stay_right() {
    let mut bench = Bench::new(&[COIN; 30]);
    bench.slow_to_derive = devices([7]);
    // It cannot sign, which spoils the first session of the handover and the first of the sweeps.
    bench.elect();
    bench.run(Millis(300));
    bench.mine(1);
    bench.run(Millis(3_000));
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
    assert_eq!(bench.witness().addresses().home(), None);
    let balance = bench.balance();
    assert_eq!(balance.held, Sats(bench.held()));

    bench.slow_to_derive.clear();
    bench.run(Millis(50));
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
}

#[test]
fn a_restart_derives_nothing_and_a_wiped_node_only_the_addresses_at_risk_and_the_oldest_that_awaits_reclaims()
{
    let mut bench = Bench::new(&[COIN; 3]);
    for _ in 0..11 {
        bench.elect();
        finish(&mut bench);
    }
    bench.unsweepable = Some(bench.vault(1).epoch());
    bench.send(&[bench.vault(1).output(Sats(COIN))]);
    bench.mine(chain::BURIED_DEPTH);
    assert_eq!(derivations_per_node(&bench), 12);

    bench.derivations.clear();
    bench.stores.values().for_each(|disk| store::Store::sync(&**disk).unwrap());
    bench.restart_all(MemoryStore::after_crash);
    assert_eq!(
        (derivations_per_node(&bench), bench.witness().addresses().home()),
        (0, Some(&bench.vault(11)))
    );

    bench.restart_all(|_| MemoryStore::shared());
    assert_eq!(derivations_per_node(&bench), 10);
    let in_use: Vec<_> = bench.witness().addresses().in_use(&bench.chain).unwrap().cloned().collect();
    // Seven addresses have a connector, and the one before them has yet to be swept of its own.
    assert_eq!(in_use, [0, 1, 4, 5, 6, 7, 8, 9, 10, 11].map(|epoch| bench.vault(epoch)));
    let all: Vec<_> = (0..12).map(|epoch| (&bench.vault(epoch)).into()).collect();
    assert_eq!(bench.witness().addresses().of_offices(&bench.chain), all);
}

#[test]
fn the_address_is_ready_before_its_signers_take_office() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.grow(EPOCH_BLOCKS + SAVED_DEPTH / 2);
    bench.run(Millis(50));
    bench.slow_to_derive = bench.nodes.keys().copied().collect();
    bench.save(&[]);
    bench.mine(1);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
}

#[test]
fn rival_closing_blocks_cause_one_derivation_and_the_loser_s_address_is_never_used() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.grow(EPOCH_BLOCKS - 1);
    let parent = bench.chain.tip_header();
    bench.derivations.clear();
    for producer in 0..4 {
        let branch = bench.network.branch(&parent, std::iter::repeat_n(producer, 5 + producer));
        bench.network.feed(&mut bench.chain, &branch);
        bench.run(Millis(50));
    }
    assert_eq!(derivations_per_node(&bench), 1);

    bench.save(&[]);
    bench.mine(1);
    assert_eq!(
        (derivations_per_node(&bench), bench.witness().addresses().home()),
        (2, Some(&bench.vault(1)))
    );
}

#[test]
fn a_node_with_no_seat_derives_when_idle_unless_a_client_waits_and_keeps_no_tables() {
    let mut bench = Bench::new(&[COIN; 3]);
    let follower = add_follower(&mut bench);
    bench.slow_to_derive.insert(follower);
    bench.derivations.clear();
    bench.run(Millis(200));
    bench.nodes[&follower].addresses().hurry();
    bench.run(Millis(200));
    assert_eq!(bench.derivations, [(follower, Priority::Idle), (follower, Priority::Address)]);

    bench.slow_to_derive.clear();
    bench.run(Millis(50));
    assert!(bench.nodes[&follower].addresses().home().unwrap().is_pruned());
}

#[test]
fn a_newly_elected_member_does_not_wait_for_idle_time_to_derive_the_baton_s_address() {
    // The fifth producer makes no block in the first epoch, and some in the second.
    let mut bench = Bench::with_committee(&[1; 5], &[COIN; 3], COIN, chain::Params::default());
    let newcomer = producer(4);
    bench.elect();
    finish(&mut bench);
    bench.network.grow(&mut bench.chain, [4; 5]);
    bench.grow(2 * EPOCH_BLOCKS + SAVED_DEPTH / 2 - bench.chain.tip().height.0);
    bench.derivations.clear();

    let custody = Custody::open(bench.network.genesis.clone(), MemoryStore::shared(), vec![newcomer.clone()]);
    bench.nodes.insert(newcomer.key(), custody);
    bench.run(Millis(200));
    bench.derivations.retain(|&(node, _)| node == newcomer.key());
    assert_eq!(bench.derivations, [(newcomer.key(), Priority::Address); 3]);
}

#[test]
fn a_follower_that_is_given_a_seat_s_key_derives_the_tables_that_it_did_not_keep() {
    let mut bench = Bench::new(&[COIN; 3]);
    let (disk, stranger) = (MemoryStore::shared(), account(9));
    bench.restart(stranger.clone(), disk.clone());
    bench.run(Millis(200));
    assert!(bench.nodes[&stranger.key()].addresses().home().unwrap().is_pruned());
    bench.restart(stranger, MemoryStore::shared());

    bench.restart(chain::testing::device(7), disk);
    bench.run(Millis(200));
    assert!(!bench.witness().addresses().home().unwrap().is_pruned());
}

#[test]
fn a_node_that_is_still_deriving_knows_every_address_that_has_had_the_baton() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.slow_to_derive = devices([7]);
    bench.elect();
    let stranger = books::coins::Address::of(&crate::strangers::wallet(9).0).unwrap();
    let addresses = [(&bench.vault(0)).into(), (&bench.vault(1)).into(), stranger];
    let verdicts = |bench: &Bench| addresses.map(|address| bench.witness().addresses().is_vault(address));
    assert_eq!(verdicts(&bench), [true, false, false]);

    bench.run(Millis(300));
    bench.mine(1);
    assert_eq!((bench.witness().addresses().home(), verdicts(&bench)), (None, [true, true, false]));
}
