//! Nobody signs during a rescan, so it fetches only the blocks that matter, however late the handover is.

use std::sync::Arc;

use bitcoin::OutPoint;
use books::basalt as wire;
use books::commitment::Prices;
use chain::testing::{Network, Setup};
use cosign::protocol::context::Action;
use custody::testing::{MARKET_RATE, ScriptedBasalt, commitment, tell, transaction};
use custody::{Custody, Event};
use primitives::{Sats, Seq};
use store::{MemoryStore, Store};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::bench::{Bench, COIN};
use crate::strangers::{memo, output, wallet};

const WEEK: u32 = RECLAIM_AFTER_BLOCKS as u32;

/// One node's disk, and a Basalt on which the baton has yet to go to `wallet(1)`. The books take any address for a vault's.
struct Story {
    network: Network,
    basalt: ScriptedBasalt,
    store: Arc<MemoryStore>,
}

impl Story {
    fn new() -> Self {
        let mut genesis = Setup::default().genesis();
        let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(COIN)]);
        Self { network: Network::with(genesis), basalt, store: MemoryStore::shared() }
    }

    /// Mines a block with one transaction, and returns the block's height and the transaction's first output.
    fn mine(&mut self, inputs: Vec<OutPoint>, outputs: Vec<bitcoin::TxOut>) -> (u32, OutPoint) {
        let tx = transaction(inputs, outputs);
        let made = OutPoint::new(tx.txid, 0);
        self.basalt.mine(vec![tx]);
        (self.basalt.blocks.len() as u32 - 1, made)
    }

    fn deposit(&mut self, sats: u64) -> (u32, OutPoint) {
        self.mine(vec![], vec![output(&wallet(1).0, sats), memo(&[(2, sats)])])
    }

    /// Starts the node, and lets it read to the tip. Returns it with the heights that it fetched.
    fn read(&self) -> (Custody, Vec<u32>) {
        let chain = self.network.chain();
        let mut node = Custody::open(self.network.genesis.clone(), self.store.clone(), Vec::new());
        let (mut events, mut fetched) = (vec![Event::Tick], Vec::new());
        while let Some(event) = events.pop() {
            for action in tell(&mut node, &chain, None, event) {
                let Action::Basalt(request @ wire::Request::Block { height, .. }) = action else { continue };
                let reply = self.basalt.serve(&request);
                fetched.extend(reply.is_some().then_some(height.0));
                events.extend(reply.map(Event::Basalt));
            }
        }
        (node, fetched)
    }

    /// Mines the handover. Returns what a restarted node fetches again for it, and how many deposits it then credits.
    fn hand_over(&mut self) -> (Vec<u32>, u64) {
        self.read();
        let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats::ZERO };
        let outputs = vec![output(&wallet(1).0, COIN), commitment(Seq::ZERO, Sats::ZERO, prices, &[])];
        let (height, baton) = self.mine(vec![self.network.genesis.basalt.baton], outputs);
        let (node, fetched) = self.read();
        assert_eq!(node.basalt().baton().unwrap().outpoint, baton);
        (
            fetched.into_iter().skip_while(|&it| it != height).filter(|&it| it < height).collect(),
            node.basalt().credits(),
        )
    }
}

#[test]
fn a_handover_that_is_a_week_late_fetches_no_block_again() {
    let mut story = Story::new();
    story.basalt.idle(WEEK);

    assert_eq!(story.hand_over(), (vec![], 0));
}

#[test]
fn a_rescan_fetches_only_the_blocks_that_pay_the_new_address_or_spend_from_it() {
    let mut story = Story::new();
    let (kept_at, kept) = story.deposit(100_000);
    let (taken_at, taken) = story.deposit(200_000);
    story.basalt.idle(WEEK);
    story.mine(vec![OutPoint { vout: 1, ..kept }], vec![output(&wallet(9).0, 300_000)]);
    let (spent_at, _) = story.mine(vec![taken], vec![output(&wallet(9).0, 200_000)]);
    story.basalt.idle(20);

    assert_eq!(story.hand_over(), (vec![kept_at, taken_at, spent_at], 1));
}

#[test]
fn a_rescan_finds_a_deposit_in_a_block_that_replaced_an_empty_one() {
    let mut story = Story::new();
    story.basalt.idle(20);
    story.read();
    story.basalt.blocks.truncate(10);
    let (height, _) = story.deposit(100_000);
    story.basalt.idle(20);

    assert_eq!(story.hand_over(), (vec![height], 1));
}

#[test]
fn a_handover_frees_the_filters_that_no_later_rescan_can_want() {
    let filters = |bench: &Bench| bench.stores.values().next().unwrap().scan("filters", &[], 999).len();
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mine(50);
    assert_eq!(filters(&bench), 51);

    bench.hand_over();

    // The margin, the six blocks from the one that was buried at the election, and the handover's own.
    assert_eq!(filters(&bench), 12 + 6 + 1);
}
