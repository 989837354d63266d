//! A node that knows more waiting payments than the 16,384 that it keeps in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bitcoin::OutPoint;
use books::basalt::{Fetched, Reply, Request};
use chain::Chain;
use chain::testing::{Network, Setup};
use cosign::protocol::context::Action;
use custody::testing::{ScriptedBasalt, tell, transaction};
use custody::{Custody, Event, World};
use deposits::status::deposits::DepositState;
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
            let is_due = |node: &Custody| node.next_wake().is_some_and(|at| at <= world.now.steady);
            while let Some(event) = events.pop().or_else(|| is_due(node).then_some(Event::Tick)) {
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

    /// Answers the node's call for the next block, and no other.
    fn show_block(&mut self) {
        let call = self.requests.extract_if(.., |it| matches!(it, Request::Block { .. })).next().unwrap();
        self.tell(Event::Basalt(self.basalt.serve(&call).unwrap()));
    }

    fn tell(&mut self, event: Event) {
        let world =
            World { chain: &self.chain, now: self.now, ready: true, lock: None, live: &BTreeSet::new() };
        for action in self.node.handle(event, &world) {
            if let Action::Basalt(request) = action {
                self.requests.push(request);
            }
        }
    }

    fn burst(&self) -> impl Iterator<Item = OutPoint> + use<> {
        let is_burst = |tx: &&books::basalt::BasaltTx| tx.outputs.len() == BURST;
        let txid = self.basalt.blocks.iter().flat_map(|it| &it.transactions).find(is_burst).unwrap().txid;
        (0..BURST as u32).map(move |vout| OutPoint::new(txid, vout))
    }

    /// How many payments of the burst it shows as waiting, and as spent.
    fn counts(&self) -> (usize, usize) {
        let status = |it| self.node.deposits().of_output(&self.chain, it, customer(1).account);
        let (waiting, spent): (Vec<_>, Vec<_>) = self
            .burst()
            .filter_map(status)
            .partition(|it| matches!(it.state, DepositState::AwaitingForward { .. }));
        (waiting.len(), spent.len())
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

/// A node announces 10,240 after each block. Here each block spends those that it has announced.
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
fn a_burst_is_recorded_in_small_steps_and_no_answer_shows_a_part_of_it() {
    let store = Arc::new(Counted(MemoryStore::shared(), AtomicUsize::new(0)));
    let mut flooded = Flooded::new(store.clone(), Sats(400_000));
    let (account, height) = (customer(1).account, primitives::BasaltHeight(1));
    store.1.store(0, Ordering::Relaxed);

    flooded.show_block();
    assert_eq!(flooded.node.basalt().height(), Some(height));
    let tip = flooded.node.basalt().block();
    let mut steps = 0;
    while flooded.node.deposits().reader(&flooded.chain).is_none() {
        assert!(!deposits::records::has_no_deposit_since(
            &*store,
            chain::testing::account(0).key(),
            height,
            tip
        ));
        assert!(!flooded.node.deposits().has_read_log(&flooded.chain));
        // The first step looks each output up once, since no sealed watch covers the address.
        let lookups = store.1.swap(0, Ordering::Relaxed);
        assert!(lookups < BURST / 5 + if steps == 0 { BURST } else { 0 }, "{lookups} in step {steps}");
        assert_eq!(flooded.node.next_wake(), Some(flooded.now.steady));
        flooded.tell(Event::Tick);
        steps += 1;
    }

    assert!(steps > 10);
    assert_eq!(flooded.counts(), (BURST, 0));
    assert!(!deposits::records::has_no_deposit_since(&*store, account, height, tip));
    assert!(deposits::records::has_no_deposit_since(&*store, chain::testing::account(0).key(), height, tip));
}

#[test]
fn a_node_that_restarts_in_the_middle_of_a_burst_records_the_rest() {
    let store = MemoryStore::shared();
    let mut flooded = Flooded::new(store.clone(), Sats(400_000));
    flooded.show_block();
    flooded.tell(Event::Tick);

    flooded.node = Custody::open(flooded.chain.genesis().clone(), store, vec![]);
    assert!(flooded.node.deposits().reader(&flooded.chain).is_none());
    for _ in 0..BURST / 100 {
        tell(&mut flooded.node, &flooded.chain, None, Event::Tick);
    }

    assert_eq!(flooded.counts(), (BURST, 0));
}

#[test]
fn a_payment_that_is_spent_before_its_turn_to_be_recorded_is_shown_as_spent() {
    let mut flooded = Flooded::new(MemoryStore::shared(), Sats(400_000));
    let spend = |first| transaction(Vec::from_iter(flooded.burst().skip(first).step_by(1_000)), Vec::new());
    let (in_the_same_block, in_the_next) = (spend(0), spend(1));
    let burst = flooded.basalt.blocks.pop().unwrap().transactions.last().unwrap().clone();
    flooded.basalt.mine(vec![burst, in_the_same_block]);
    flooded.basalt.mine(vec![in_the_next]);

    flooded.show_block();
    flooded.show_block();

    assert_eq!(flooded.counts(), (BURST - 40, 40));
}

#[test]
fn a_reorg_in_the_middle_of_a_burst_shows_all_of_it_or_none_even_across_a_restart() {
    for (is_mined_again, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let store = MemoryStore::shared();
        let mut flooded = Flooded::new(store.clone(), Sats(400_000));
        let spend = transaction(Vec::from_iter(flooded.burst().step_by(1_000)), Vec::new());
        let (all, burst) = (Vec::from_iter(flooded.burst()), flooded.basalt.blocks.pop().unwrap());
        flooded.basalt.mine(vec![burst.transactions[0].clone(), spend]);
        flooded.show_block();
        flooded.tell(Event::Tick);
        flooded.basalt.blocks.pop();
        flooded.basalt.idle(1);
        flooded.basalt.mine(if is_mined_again { burst.transactions.clone() } else { Vec::new() });
        if restarts {
            flooded.node = Custody::open(flooded.chain.genesis().clone(), store, vec![]);
            flooded.requests.clear();
        }
        // No tick reads on before the new branch has come.
        flooded.tell(Event::Tick);
        while flooded.node.basalt().height() < Some(primitives::BasaltHeight(2)) {
            flooded.show_block();
        }
        assert_eq!(flooded.run().is_empty(), !is_mined_again);

        let status = |it| flooded.node.deposits().of_output(&flooded.chain, it, customer(1).account);
        let states = all.into_iter().filter_map(status).map(|it| it.state);
        let waiting = states.filter(|it| matches!(it, DepositState::AwaitingForward { .. })).count();
        assert_eq!(waiting, if is_mined_again { BURST } else { 0 });
    }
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
