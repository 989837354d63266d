//! The follower against servers that lie, on a chain with Bitcoin's difficulty. Its hashes are made up, so that the work costs a test nothing.

#![cfg(test)]

use std::sync::Arc;

use basalt_headers::{BlockSignature, Fault};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, CompactTarget, OutPoint, ScriptBuf, TxOut, Txid};
use books::basalt::{BasaltBlock, BasaltTx, Failure, Fetched, Request};
use books::follower::Follower;
use chain::Peg;
use chain::testing::Setup;
use chain::{BasaltStart, Genesis};
use primitives::{BasaltHeight, Digest, Millis, Now, SecretKey};
use store::{MemoryStore, Store};

/// The vault begins a few blocks before a retarget.
const START: u32 = 4_020;
const RETARGET: u32 = 4_032;
const FIRST_TIME: u32 = 1_700_000_000;
const BITS: u32 = 0x1c05_a3f4;
const DAY: u32 = 86_400;
/// Long after every honest block.
const PRESENT: u32 = FIRST_TIME + 365 * DAY;

#[derive(Clone)]
struct Server {
    blocks: Vec<Arc<BasaltBlock>>,
    pruned_below: u32,
}

impl Server {
    fn founded(network: &str) -> Self {
        let mut server = Self { blocks: Vec::new(), pruned_below: 0 };
        (0..START).for_each(|height| server.push(FIRST_TIME + 600 * height, BITS));
        let script_pubkey =
            ScriptBuf::from_bytes([&[0x51, 0x20][..], &Digest::of("vault", network).0].concat());
        let outputs = vec![TxOut { value: Amount::ONE_BTC, script_pubkey }];
        let (time_locked, first_witness, may_reclaim, inputs) = Default::default();
        let grant =
            BasaltTx { txid: Txid::all_zeros(), time_locked, first_witness, may_reclaim, inputs, outputs };
        server.push_with(FIRST_TIME + 600 * START, BITS, vec![grant]);
        server
    }

    fn push(&mut self, time: u32, bits: u32) {
        self.push_with(time, bits, Vec::new());
    }

    fn push_with(&mut self, time: u32, bits: u32, transactions: Vec<BasaltTx>) {
        let parent = self.blocks.last().map_or(BlockHash::all_zeros(), |it| it.hash);
        let paid = Vec::from_iter(transactions.iter().map(|tx| tx.outputs[0].script_pubkey.as_bytes()));
        let mut hash = Digest::of("block", &(parent.to_byte_array(), time, bits, paid)).0;
        hash[16..].fill(0);
        let (hash, bits) = (BlockHash::from_byte_array(hash), CompactTarget::from_consensus(bits));
        self.blocks.push(Arc::new(BasaltBlock { hash, parent, time, bits, signature: None, transactions }));
    }

    /// Mines sound blocks up to `height`, each so many seconds after the last.
    fn grown(mut self, height: u32, seconds: u32) -> Self {
        while self.height() < height {
            let (last, next) = (self.blocks[self.blocks.len() - 1].clone(), self.blocks.len());
            let timespan = (last.time - self.blocks[next - 2_016].time).into();
            let retarget =
                CompactTarget::from_next_work_required(last.bits, timespan, bitcoin::Network::Bitcoin);
            self.push(
                last.time + seconds,
                if next % 2_016 == 0 { retarget } else { last.bits }.to_consensus(),
            );
        }
        self
    }

    fn cut(&self, height: u32) -> Self {
        Self { blocks: self.blocks[..=height as usize].to_vec(), ..*self }
    }

    /// With a signature by `key` in each block from height `from`.
    fn signed(mut self, key: &SecretKey, from: u32) -> Self {
        let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        let signature = basalt_headers::sign(key, &block.header, &block.txdata[0], &[]);
        block.txdata[0].output.extend(signature);
        let signature = BlockSignature::find(&block.header, &block.txdata[0], std::iter::empty());
        self.blocks[from as usize..].iter_mut().for_each(|it| Arc::make_mut(it).signature = signature);
        self
    }

    fn height(&self) -> u32 {
        self.blocks.len() as u32 - 1
    }

    fn tip(&self) -> &BasaltBlock {
        &self.blocks[self.blocks.len() - 1]
    }
}

struct Node {
    genesis: Arc<Genesis>,
    store: Arc<MemoryStore>,
    follower: Follower,
    now: Now,
}

impl Node {
    fn at_the_tip_of(server: &Server) -> Self {
        let baton = OutPoint::new(Txid::all_zeros(), 0);
        let basalt =
            BasaltStart { height: BasaltHeight(START), block: server.blocks[START as usize].hash, baton };
        let (genesis, store) =
            (Arc::new(Genesis { basalt, ..Setup::default().genesis() }), MemoryStore::shared());
        let follower = Follower::open(genesis.clone(), store.clone());
        let now = Now { wall: Millis(u64::from(PRESENT) * 1000), steady: Millis::ZERO };
        let mut node = Self { genesis, store, follower, now };
        assert!(node.follows(server));
        node
    }

    /// Starts again on its store as an earlier release would have left it.
    fn without_headers(mut self) -> Self {
        let rows = self.store.scan("books/headers", &[], usize::MAX);
        assert!(!rows.is_empty());
        rows.into_iter().for_each(|(key, _)| self.store.put("books/headers", key, None));
        self.restart();
        self
    }

    fn restart(&mut self) {
        self.follower = Follower::open(self.genesis.clone(), self.store.clone());
    }

    /// Asks `server` once, and returns the books' block afterwards.
    fn ask(&mut self, server: &Server) -> Option<BlockHash> {
        self.now.steady += Millis(1_000);
        let Some(Request::Block { height, .. }) = self.follower.ask(self.now.steady) else {
            panic!("it asks for no block")
        };
        let (tip, tip_hash) = (BasaltHeight(server.height()), server.tip().hash);
        let fetched = match server.blocks.get(height.0 as usize) {
            Some(_) if height.0 < server.pruned_below => Fetched::Failed(Failure::Gone),
            Some(block) => Fetched::Block { block: block.clone(), tip, tip_hash },
            None => Fetched::NoneYet { tip: tip_hash, height: tip },
        };
        self.follower.handle_block(fetched, self.now).unwrap();
        self.follower.books().map(|it| it.block())
    }

    fn ask_in_vain(&mut self) {
        self.now.steady += Millis(1_000);
        self.follower.ask(self.now.steady).unwrap();
        self.follower.handle_block(Fetched::Failed(Failure::outage()), self.now).unwrap();
    }

    /// Whether it comes to the tip of `server`, given enough calls to read a retarget period twice over.
    fn follows(&mut self, server: &Server) -> bool {
        (0..5_000).any(|_| {
            self.ask(server) == Some(server.tip().hash) && self.follower.current(self.now.steady).is_some()
        })
    }

    /// The rule for which it refuses `server`. Its books must not move by a single block.
    #[track_caller]
    fn refuses(&mut self, server: &Server) -> Option<Fault> {
        let before = self.follower.books().map(|it| it.block());
        (0..5_000).for_each(|_| assert_eq!(self.ask(server), before));
        assert!(self.follower.current(self.now.steady).is_none());
        self.follower.refusal().map(|it| it.fault)
    }
}

fn honest(height: u32) -> Server {
    Server::founded("ours").grown(height, 600)
}

#[test]
fn a_block_that_is_dated_ten_years_ahead_or_in_1970_is_not_followed_and_one_within_cores_bounds_is() {
    let base = honest(START + 3);
    let dated = |time| {
        let mut server = base.clone();
        server.push(time, BITS);
        server
    };
    for (time, fault) in [(PRESENT + 3_650 * DAY, Fault::NotYet), (1, Fault::TooOld)] {
        assert_eq!(Node::at_the_tip_of(&base).refuses(&dated(time)), Some(fault));
    }
    for time in [PRESENT + 3_600, base.tip().time - 60] {
        assert!(Node::at_the_tip_of(&base).follows(&dated(time)));
    }
}

#[test]
fn a_block_from_the_future_is_taken_once_its_time_has_come() {
    let mut server = honest(START + 3);
    let mut node = Node::at_the_tip_of(&server);
    server.push(PRESENT + DAY, BITS);
    assert_eq!(node.refuses(&server), Some(Fault::NotYet));

    node.now.wall += Millis(u64::from(DAY) * 1000);
    assert!(node.follows(&server) && node.follower.refusal().is_none());
}

#[test]
fn a_retarget_is_exact_although_its_period_began_before_the_vault_or_under_an_earlier_release() {
    let (before, after) = (honest(RETARGET - 1), honest(RETARGET + 2));
    let mut eased = before.clone();
    eased.push(before.tip().time + 600, BITS + 1);

    for mut node in [Node::at_the_tip_of(&before), Node::at_the_tip_of(&before).without_headers()] {
        assert_eq!(node.refuses(&eased), Some(Fault::WrongTarget));
        assert!(node.follows(&after));
    }
}

/// One branch dates its blocks days apart, so that its retarget is four times as easy.
fn light_and_heavy() -> (Server, Server) {
    let base = honest(START + 1);
    (base.clone().grown(RETARGET + 20, 5 * DAY), base.grown(RETARGET + 10, 600))
}

#[test]
fn a_longer_branch_with_less_work_undoes_nothing_until_it_has_more() {
    let (light, heavy) = light_and_heavy();
    let mut node = Node::at_the_tip_of(&heavy);
    assert_eq!(node.refuses(&light), Some(Fault::LighterBranch));
    assert!(node.follows(&heavy));

    assert!(node.follows(&light.grown(RETARGET + 50, 600)));
}

#[test]
fn a_shorter_branch_with_more_work_wins_and_the_longer_one_does_not_come_back() {
    let (light, heavy) = light_and_heavy();
    let mut node = Node::at_the_tip_of(&light);
    assert_eq!(node.refuses(&heavy.cut(RETARGET + 2)), None);

    assert!(node.follows(&heavy));
    assert_eq!(node.refuses(&light), Some(Fault::LighterBranch));
}

#[test]
fn a_minimum_from_the_settings_stops_a_branch_that_has_made_its_target_easy() {
    let (light, heavy) = light_and_heavy();
    let mut node = Node::at_the_tip_of(&light.cut(RETARGET - 1));
    node.follower.require_work(37);

    assert_eq!(node.refuses(&light), Some(Fault::TooLittleWork(37)));
    assert!(node.follows(&heavy));
}

#[test]
fn a_longer_branch_with_one_bad_header_undoes_nothing() {
    let own = honest(START + 8);
    let mut rival = own.cut(START + 2).grown(START + 4, 601);
    rival.push(1, BITS);
    (0..5).for_each(|later| rival.push(own.tip().time + later, BITS));

    for mut node in [Node::at_the_tip_of(&own), Node::at_the_tip_of(&own).without_headers()] {
        assert_eq!(node.refuses(&rival), Some(Fault::TooOld));
        assert!(node.follows(&own));
    }
}

#[test]
fn the_longer_chain_of_another_network_to_which_a_proxy_has_switched_undoes_nothing() {
    let (own, other) = (honest(START + 5), Server::founded("theirs").grown(START + 9, 600));
    let mut node = Node::at_the_tip_of(&own);

    assert_eq!(node.refuses(&other), Some(Fault::OtherNetwork));
    assert!(node.follows(&own));
}

#[test]
fn a_store_without_headers_follows_a_reorg_that_came_while_it_was_upgraded_and_the_next_one() {
    let own = honest(START + 8);
    let mut node = Node::at_the_tip_of(&own).without_headers();
    assert_eq!(node.refuses(&own.cut(START + 5).grown(START + 8, 601)), None);

    for (fork, height) in [(START + 5, START + 9), (START + 1, START + 10)] {
        assert!(node.follows(&own.cut(fork).grown(height, 601)));
    }
}

#[test]
fn a_reorg_that_is_deeper_than_the_books_can_undo_is_read_from_the_start() {
    let own = honest(START + 60);
    assert!(Node::at_the_tip_of(&own).follows(&own.cut(START + 2).grown(START + 70, 601)));
}

#[test]
fn a_branch_that_was_seen_to_be_heavier_is_not_forgotten_when_its_server_is_lost_before_its_tip() {
    let loser = honest(START + 4);
    let winner = loser.cut(START + 2).grown(START + 12, 601);
    for (has_headers, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let node = Node::at_the_tip_of(&loser);
        let mut node = if has_headers { node } else { node.without_headers() };
        // These are the winner's first three blocks, and for a store without headers the fork's period too.
        let calls = if has_headers { 3 } else { 3 + (START + 2) % 2_016 + 1 };
        (0..calls).for_each(|_| assert_eq!(node.ask(&winner), Some(loser.tip().hash)));
        if restarts {
            node.restart();
        }

        assert!(!node.follows(&loser), "it follows a branch that it knows to have lost");
        assert!(node.follows(&winner));
    }
}

#[test]
fn a_longer_branch_with_less_work_is_not_followed_by_books_that_have_yet_to_read_the_winner() {
    let (light, heavy) = light_and_heavy();
    for (calls, restarts) in (1..=45).flat_map(|calls| [(calls, false), (calls, true)]) {
        let mut node = Node::at_the_tip_of(&light);
        let has_left = (0..calls).filter(|_| node.ask(&heavy) != Some(light.tip().hash)).count() > 0;
        if restarts {
            node.restart();
        }

        assert_eq!(node.follows(&light), !has_left, "after {calls} calls");
        assert!(node.follows(&heavy));
    }
}

/// Core keeps 288 blocks when it prunes.
#[test]
fn a_store_without_headers_needs_an_unpruned_server_once_and_keeps_its_books_until_then() {
    let (own, mut server) = (honest(START + 8), honest(START + 9));
    let mut node = Node::at_the_tip_of(&own).without_headers();
    server.pruned_below = START - 288;
    assert_eq!(node.refuses(&server), None);

    assert!(node.follows(&honest(START + 9)));
    node.restart();
    let mut server = honest(START + 20);
    server.pruned_below = START - 288;
    assert!(node.follows(&server));
}

/// A server that prunes still has every header.
#[test]
#[should_panic(expected = "it asks for blocks that the server has pruned")]
fn a_store_without_headers_gets_them_from_a_pruned_server() {
    let mut node = Node::at_the_tip_of(&honest(START + 8)).without_headers();
    let mut server = honest(START + 9);
    server.pruned_below = START - 288;

    assert!(node.follows(&server), "it asks for blocks that the server has pruned");
}

#[test]
fn a_reorg_is_followed_although_every_second_call_fails() {
    let own = honest(START + 8);
    let (mut node, winner) = (Node::at_the_tip_of(&own), own.cut(START + 3).grown(START + 9, 601));

    assert!((0..100).any(|_| {
        node.ask_in_vain();
        node.ask(&winner) == Some(winner.tip().hash)
    }));
}

#[test]
fn an_older_network_takes_no_unsigned_block_from_the_height_that_its_settings_name() {
    let key = chain::testing::device(0);
    let own = honest(START + 8).signed(&key, START + 5);
    let mut node = Node::at_the_tip_of(&own.cut(START));
    node.follower.require_signatures(key.key(), BasaltHeight(START + 5));

    // A false server can end its chain just before that height.
    let forged = own.cut(START).grown(START + 4, 601);
    assert!(!node.follows(&forged));
    assert_eq!(node.follower.buried(), None);
    assert_eq!(node.refuses(&forged.grown(START + 20, 601)), Some(Fault::Unsigned));

    assert!(node.follows(&own) && node.follower.buried().is_some());
    for fork in [START + 2, START + 6, START + 8] {
        assert_eq!(node.refuses(&own.cut(fork).grown(START + 20, 602)), Some(Fault::Unsigned));
    }
    assert!(node.follows(&own.cut(START + 2).grown(START + 20, 602).signed(&key, START + 5)));
}

#[test]
fn nor_does_it_count_the_unsigned_blocks_that_it_had_stored_before_it_got_that_setting() {
    let key = chain::testing::device(0);
    let own = honest(START + 20).signed(&key, START + 5);
    let forged = own.cut(START).grown(START + 15, 601);
    let upgraded = |server| {
        let mut node = Node::at_the_tip_of(server);
        node.restart();
        node.follower.require_signatures(key.key(), BasaltHeight(START + 5));
        node
    };

    let mut node = upgraded(&forged);
    assert_eq!(node.follower.buried(), None, "a forged deposit would count");
    assert_eq!((node.refuses(&forged), node.follower.buried()), (Some(Fault::Unsigned), None));
    assert!(node.follows(&own) && node.follower.buried().is_some());

    // An honest node need not wait for the next block.
    let mut node = upgraded(&own);
    assert!(node.follows(&own) && node.follower.buried().is_some());
}

#[test]
fn a_pruning_node_that_leaves_a_branch_needs_no_block_below_its_checkpoints() {
    let mut server = honest(START + 40);
    let mut node = Node::at_the_tip_of(&server.cut(START + 10));
    node.follower.keep_checkpoints(21);
    assert!(node.follows(&server.clone().grown(START + 42, 601)));
    server.pruned_below = START + 10;
    node.ask(&server);

    node.follower.start_over();

    assert!(node.follows(&server));
}

#[test]
fn an_old_reorg_is_forgotten_by_a_node_that_has_gone_back_to_a_release_without_headers() {
    let own = honest(START + 4);
    let (mut node, winner) = (Node::at_the_tip_of(&own), own.cut(START + 2).grown(START + 6, 601));
    (0..5).for_each(|_| _ = node.ask(&winner));
    let row = node.store.scan("books/work_to_match", &[], 1).pop().unwrap();
    assert!(node.follows(&winner));
    assert_eq!(node.store.scan("books/work_to_match", &[], 1), []);

    // Release 0.4.0 left the row in place.
    node.store.put("books/work_to_match", row.0, Some(row.1));
    assert!(node.without_headers().follows(&winner));
}
