//! Clients that hear of transactions late, and whose estimates are off.

use std::collections::BTreeSet;

use basalt::{ClientId, Divergence, MempoolViews, Rate};
use bitcoin::{OutPoint, Txid};

use crate::kit::{World, first_output};

const LAG_MS: u64 = 1_000;
const ALICE: ClientId = ClientId(0);
const BOB: ClientId = ClientId(1);

struct Relay {
    world: World,
    views: MempoolViews,
    now_ms: u64,
}

impl Relay {
    fn new() -> Self {
        let divergence = Divergence { estimate_spread: 0.1, mempool_lag_ms: LAG_MS };
        Self { world: World::new(), views: MempoolViews::new(divergence, 1), now_ms: 0 }
    }

    fn send(&mut self, sender: ClientId, coin: OutPoint, sat_per_vb: u64) -> Txid {
        let candidate = self.world.ledger.prepare(self.world.at_rate(coin, 1, sat_per_vb)).unwrap();
        let txid = candidate.entry().txid;
        let evicted = self.world.ledger.accept(candidate.verify_scripts().unwrap()).unwrap();
        self.views.note_accepted(txid, evicted, self.now_ms);
        self.views.note_sender(txid, sender);
        txid
    }

    fn seen_by(&self, client: ClientId) -> BTreeSet<Txid> {
        self.views.mempool(&self.world.ledger, client, self.now_ms).entries().map(|it| it.txid).collect()
    }
}

#[test]
fn a_client_sees_what_was_replaced_with_its_children_until_it_hears_of_the_replacement() {
    let mut relay = Relay::new();
    let first = relay.send(ALICE, relay.world.coin(0), 2);
    let child = relay.send(ALICE, first_output(first), 2);
    relay.now_ms += LAG_MS;
    relay.send(ALICE, relay.world.coin(0), 10);
    let last = relay.send(ALICE, relay.world.coin(0), 20);

    assert_eq!(relay.seen_by(ALICE), [last].into());
    assert_eq!(relay.seen_by(BOB), [first, child].into());
    relay.now_ms += LAG_MS;
    assert_eq!(relay.seen_by(BOB), [last].into());
}

#[test]
fn a_client_sees_its_own_transaction_and_its_parents_and_nothing_that_conflicts_with_them() {
    let mut relay = Relay::new();
    relay.send(ALICE, relay.world.coin(0), 2);
    relay.now_ms += LAG_MS;
    relay.send(ALICE, relay.world.coin(0), 10);
    let own = relay.send(BOB, relay.world.coin(0), 20);
    relay.send(ALICE, relay.world.coin(0), 30);
    let parent = relay.send(ALICE, relay.world.coin(1), 2);
    let child = relay.send(BOB, first_output(parent), 2);

    assert_eq!(relay.seen_by(BOB), [own, parent, child].into());
}

#[test]
fn a_block_reaches_every_client_at_once() {
    let mut relay = Relay::new();
    relay.send(ALICE, relay.world.coin(0), 2);
    relay.now_ms += LAG_MS;
    relay.send(ALICE, relay.world.coin(0), 10);

    relay.world.ledger.mine();

    assert_eq!(relay.seen_by(BOB), [].into());
}

#[test]
fn estimates_fill_the_spread_and_differ_by_client_and_over_time() {
    let Relay { world: World { mut ledger, .. }, views, .. } = Relay::new();
    ledger.set_market_rate(Rate::from_sat_per_vb(100));
    let estimate = |ledger: &_, client| views.estimate_rate(ledger, client, 1).sat_per_kvb();

    let all: BTreeSet<u64> = (0..100).map(|client| estimate(&ledger, ClientId(client))).collect();
    assert!(
        (90_000..92_000).contains(all.first().unwrap()) && (108_000..=110_000).contains(all.last().unwrap())
    );

    let before = estimate(&ledger, ALICE);
    (0..3).for_each(|_| _ = ledger.mine());
    assert_ne!(estimate(&ledger, ALICE), before);
}
