//! A node that knows more waiting payments than the 16,384 that it keeps in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bitcoin::OutPoint;
use books::basalt::{Fetched, Reply, Request};
use chain::Chain;
use chain::testing::{Network, Setup};
use cosign::protocol::context::Action;
use custody::testing::{ScriptedBasalt, transaction};
use custody::{Custody, Event, World};
use primitives::{Millis, Now, Sats};
use store::{MemoryStore, SharedStore, Store, StoreError};

use crate::deposit_log::customer;

const BURST: usize = 20_000;

/// One node and its Basalt, whose newest block pays a watched address [`BURST`] times.
struct Flooded {
    basalt: ScriptedBasalt,
    chain: Chain,
    node: Custody,
    requests: Vec<Request>,
    now: Now,
}

impl Flooded {
    fn new(store: SharedStore, each: Sats) -> Self {
        let mut genesis = Setup::default().genesis();
        let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let network = Network::with(genesis);
        let (chain, node) = (network.chain(), Custody::open(network.genesis.clone(), store, vec![]));
        let vault = vault::testing::derived(&chain.office().signers);
        let mut it = Self { basalt, chain, node, requests: Vec::new(), now: Now::default() };
        it.run();
        assert!(it.node.watch(&it.chain, &vault, customer(1)));
        let output = vault.deposit_addresses().of(customer(1)).output(each);
        it.basalt.mine(vec![transaction(Vec::new(), vec![output; BURST])]);
        it
    }

    /// Lets ten seconds pass, and returns what the node has announced.
    fn run(&mut self) -> Vec<OutPoint> {
        let Self { basalt, chain, node, requests, now } = self;
        let mut announced = Vec::new();
        for _ in 0..100 {
            *now = *now + Millis(100);
            let tip = basalt.blocks.last().unwrap().hash;
            let serve = |it| {
                Event::Basalt(basalt.serve(&it).unwrap_or(Reply::Block(Fetched::NoneYet {
                    tip,
                    height: primitives::BasaltHeight(basalt.blocks.len() as u32 - 1),
                })))
            };
            let mut events = Vec::from_iter(requests.drain(..).map(serve).chain([Event::Tick]));
            let world = World { chain, now: *now, ready: true, lock: None, live: &BTreeSet::new() };
            while let Some(event) = events.pop() {
                for action in node.handle(event, &world) {
                    match action {
                        Action::Basalt(request) => requests.push(request),
                        Action::Work(job) => events.push(Event::Done(custody::testing::run(job, [0; 32]))),
                        Action::Announce(all) => announced.extend(all.iter().map(|it| it.deposit.outpoint)),
                        _ => {}
                    }
                }
            }
        }
        announced
    }
}

/// Counts the rows that are looked up.
struct Counted(SharedStore, AtomicUsize);

impl Store for Counted {
    fn get(&self, table: &'static str, key: &[u8]) -> Option<Vec<u8>> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.get(table, key)
    }

    fn scan(&self, table: &'static str, from: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.0.scan(table, from, limit)
    }

    fn floor(&self, table: &'static str, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        self.0.floor(table, key)
    }

    fn put(&self, table: &'static str, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.0.put(table, key, value);
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.0.sync()
    }

    fn write_out(&self) -> Result<(), StoreError> {
        self.0.write_out()
    }

    fn snapshot(&self) -> SharedStore {
        self.0.snapshot()
    }

    fn shelf(&self) -> store::SharedShelf {
        self.0.shelf()
    }

    fn fail(&self, error: StoreError) {
        self.0.fail(error);
    }

    fn health(&self) -> Result<(), StoreError> {
        self.0.health()
    }
}

/// A node announces 4,096 after each block. Here each block spends those that it has announced.
#[test]
fn every_payment_of_a_burst_of_20_000_is_announced_in_its_turn() {
    let (mut flooded, mut announced) = (Flooded::new(MemoryStore::shared(), Sats(400_000)), BTreeSet::new());

    for _ in 0..6 {
        let inputs = flooded.run();
        announced.extend(inputs.iter().copied());
        flooded.basalt.mine(vec![transaction(inputs, Vec::new())]);
    }

    assert_eq!(announced.len(), BURST);
}

#[test]
fn a_node_that_catches_up_does_not_go_through_a_strangers_dust_at_every_block() {
    let store = Arc::new(Counted(MemoryStore::shared(), AtomicUsize::new(0)));
    let mut flooded = Flooded::new(store.clone(), Sats(330));
    flooded.run();
    let mut lookups_for = |blocks| {
        for _ in 0..blocks {
            flooded.basalt.mine(Vec::new());
        }
        store.1.store(0, Ordering::Relaxed);
        flooded.run();
        assert_eq!(flooded.node.basalt().height().unwrap().0 as usize, flooded.basalt.blocks.len() - 1);
        store.1.load(Ordering::Relaxed)
    };

    let (one, fifty) = (lookups_for(1), lookups_for(50));

    assert!(fifty < 2 * one, "{one} lookups for one block, and {fifty} for fifty");
}
