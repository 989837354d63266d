//! The search for the anchor on a made-up Basalt, against peers that lie and buyers of old keys.

use std::sync::Arc;
use std::time::Instant;

use basalt_headers::{Header, Tip};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, Block, BlockHash, CompactTarget, OutPoint, Transaction, TxIn, TxMerkleNode, TxOut, absolute,
    block, transaction,
};
use books::coins::Address;
use books::commitment::{Commitment, Prices};
use chain::testing::{Setup, recipient};
use primitives::{FeeRate, Height, Sats, Seq};
use store::MemoryStore;

use super::*;

const THIEF: u32 = u32::MAX;

fn coin_at(address: u32) -> TxOut {
    let bytes = std::array::from_fn(|place| address.to_le_bytes()[place % 4]);
    TxOut { value: Amount::ONE_BTC, script_pubkey: Address(bytes).script_pubkey() }
}

fn spending(previous_output: OutPoint, output: Vec<TxOut>) -> Transaction {
    let input = vec![TxIn { previous_output, ..TxIn::default() }];
    Transaction { version: transaction::Version::TWO, lock_time: absolute::LockTime::ZERO, input, output }
}

fn larkspur_block(height: u32) -> BlockId {
    BlockId { height: Height(height.into()), hash: primitives::BlockHash([7; 32]) }
}

/// Spends the first output of `parent`, sends the baton `to` an address, and relies on the Larkspur block with that `number`.
fn payout(parent: &Transaction, to: u32, number: u32, payments: usize) -> Transaction {
    let commitment = Commitment {
        paid: Seq(number.into()),
        relies_on: larkspur_block(number),
        fees: Sats::ZERO,
        prices: Prices { rate: FeeRate::from_sat_per_kvb(1_000), deposit_fee: Sats::ZERO },
        handover: None,
        daily_fee_limit: None,
        rules: None,
    };
    let payments = vec![TxOut { value: Amount::ONE_SAT, script_pubkey: recipient(0) }; payments];
    spending(
        OutPoint::new(parent.compute_txid(), 0),
        [vec![coin_at(to), commitment.output()], payments].concat(),
    )
}

struct Basalt {
    genesis: Genesis,
    blocks: Vec<Arc<Block>>,
    /// The transaction that made the baton.
    last: Transaction,
    /// What an honest peer keeps.
    steps: Vec<Step>,
    payments: usize,
    /// The lowest block that the joiner has asked for.
    lowest_read: u32,
}

impl Basalt {
    fn new() -> Self {
        let (last, genesis) = (spending(OutPoint::null(), vec![coin_at(0)]), Setup::default().genesis());
        let mut basalt =
            Self { genesis, blocks: Vec::new(), last, steps: Vec::new(), payments: 1, lowest_read: u32::MAX };
        basalt.mine(Vec::new());
        let (block, baton) = (basalt.blocks[0].block_hash(), OutPoint::new(basalt.last.compute_txid(), 0));
        basalt.genesis.basalt = chain::BasaltStart { height: BasaltHeight(0), block, baton };
        basalt.pay_and_keep(0);
        basalt
    }

    fn height(&self) -> u32 {
        self.blocks.len() as u32 - 1
    }

    fn mine(&mut self, transactions: Vec<Transaction>) {
        let height = self.blocks.len() as u32;
        let header = block::Header {
            version: block::Version::TWO,
            prev_blockhash: self.blocks.last().map_or(BlockHash::all_zeros(), |it| it.block_hash()),
            merkle_root: TxMerkleNode::all_zeros(),
            time: 600 * height,
            bits: CompactTarget::from_consensus(0x207f_ffff),
            nonce: 0,
        };
        let coinbase = spending(OutPoint::null(), vec![coin_at(height)]);
        let mut block = Block { header, txdata: [vec![coinbase], transactions].concat() };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        while !block.header.target().is_met_by(block.block_hash()) {
            block.header.nonce += 1;
        }
        self.blocks.push(block.into());
    }

    fn wait(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| self.mine(Vec::new()));
    }

    fn step_for(&self, payout: &Transaction, parent: &Transaction) -> Step {
        Step::new(BasaltHeight(self.height()), self.blocks.last().unwrap(), payout, Some(parent)).unwrap()
    }

    /// Mines a payout that relies on the Larkspur block whose height is that of its Basalt block.
    fn pay(&mut self, to: u32) -> Step {
        let payout = payout(&self.last, to, self.height() + 1, self.payments);
        self.mine(vec![payout.clone()]);
        let parent = std::mem::replace(&mut self.last, payout);
        self.step_for(&self.last, &parent)
    }

    fn pay_and_keep(&mut self, to: u32) {
        let step = self.pay(to);
        self.steps.push(step);
    }

    /// An epoch at the address before `to`, and the handover.
    fn hand_over(&mut self, to: u32, after_blocks: u32) {
        self.wait(after_blocks - 2);
        self.pay(to - 1);
        self.pay_and_keep(to);
    }

    fn serve(&mut self, query: Query) -> Reply {
        match query {
            Query::Start => {
                Reply::Start(Tip::trusted(BasaltHeight(0), &[Header::from(&self.blocks[0].header)]).unwrap())
            }
            Query::Headers(from) => Reply::Headers(
                self.blocks
                    .iter()
                    .skip(from.0 as usize)
                    .take(HEADERS_AT_ONCE as usize)
                    .map(|it| it.header)
                    .collect(),
            ),
            Query::Hash(height) => Reply::Hash(self.blocks[height.0 as usize].block_hash()),
            Query::Block(height) => {
                self.lowest_read = self.lowest_read.min(height.0);
                Reply::Block(self.blocks[height.0 as usize].clone())
            }
            Query::IsUnspent(output) => Reply::IsUnspent(output.txid == self.last.compute_txid()),
        }
    }

    fn search(&self) -> Search {
        Search::open(&self.genesis, MemoryStore::shared(), Proof::default())
    }

    /// One round with a peer that sends `steps`. Returns the block that the anchor relies on.
    fn round(&mut self, search: &mut Search, steps: &[Step]) -> Option<BlockId> {
        let mut next = search.begin();
        loop {
            next = match next {
                Next::Ask(query) => search.handle(self.serve(query), Millis(1 << 42)),
                Next::Steps(_) => {
                    search.take_steps(steps.to_vec());
                    search.read_tail()
                }
                Next::Found(block) => return Some(block),
                Next::Failed(_) => return None,
            }
        }
    }

    fn honest_round(&mut self, search: &mut Search) -> Option<BlockId> {
        self.round(search, &self.steps.clone())
    }
}

/// Three handovers, and then a payout in each of 30 blocks.
fn busy_basalt() -> Basalt {
    let mut basalt = Basalt::new();
    (1..=3).for_each(|to| basalt.hand_over(to, 20));
    (0..30).for_each(|_| _ = basalt.pay(3));
    basalt
}

#[test]
fn the_anchor_is_the_newest_payout_with_six_confirmations_and_takes_only_the_last_blocks() {
    let mut basalt = busy_basalt();

    let anchor = basalt.honest_round(&mut basalt.search());

    assert_eq!(anchor, Some(larkspur_block(basalt.height() - 5)));
    assert_eq!(basalt.lowest_read, basalt.height() + 1 - FIRST_WINDOW);
}

#[test]
fn a_walk_that_a_peer_ends_early_yields_no_anchor_and_the_next_peer_completes_it() {
    let mut basalt = busy_basalt();
    let (mut search, steps) = (basalt.search(), basalt.steps.clone());

    assert_eq!(basalt.round(&mut search, &steps[..2]), None);
    assert_eq!(basalt.round(&mut search, &steps[2..]), Some(larkspur_block(basalt.height() - 5)));
}

#[test]
fn old_keys_cannot_lead_the_walk_to_a_baton_of_their_own() {
    let mut basalt = busy_basalt();
    basalt.wait(GUARD_KEYS_BLOCKS);
    // Their buyer pays the first address with a look-alike, and spends that with the sold keys.
    let parent = payout(&spending(OutPoint::null(), Vec::new()), 0, 5, 0);
    let forged = payout(&parent, THIEF, 666, 0);
    basalt.mine(vec![parent.clone(), forged.clone()]);
    let lie = [basalt.steps[0].clone(), basalt.step_for(&forged, &parent)];
    basalt.wait(BURIED_DEPTH);
    // The server truly shows it unspent.
    basalt.last = forged;

    assert_eq!(basalt.round(&mut basalt.search(), &lie), None);
}

#[test]
fn a_payout_that_was_signed_and_never_mined_is_no_step() {
    let mut basalt = Basalt::new();
    let replaced = payout(&basalt.last, THIEF, 666, 0);
    let mined = basalt.pay(0);
    basalt.wait(BURIED_DEPTH);
    let lie = Step { payout: books::step::Raw(replaced), ..mined };
    let (mut search, first) = (basalt.search(), basalt.steps[0].clone());

    assert_eq!(basalt.round(&mut search, &[first, lie]), Some(larkspur_block(2)));
}

#[test]
fn a_peers_step_counts_only_once_it_is_buried() {
    let mut basalt = Basalt::new();
    basalt.wait(BURIED_DEPTH);
    basalt.pay_and_keep(1);
    basalt.wait(BURIED_DEPTH - 2);
    let mut search = basalt.search();

    assert_eq!(basalt.honest_round(&mut search), Some(larkspur_block(1)));
    basalt.wait(1);
    assert_eq!(basalt.honest_round(&mut search), Some(larkspur_block(BURIED_DEPTH + 2)));
}

#[test]
fn payouts_that_are_far_apart_are_found_in_a_wider_window() {
    let mut basalt = busy_basalt();
    basalt.wait(3 * FIRST_WINDOW);
    let mut search = basalt.search();

    let mut rounds = (0..3).map(|_| (basalt.honest_round(&mut search), search.widen()).0);

    assert_eq!(Vec::from_iter(&mut rounds), [None, None, Some(larkspur_block(91))]);
}

#[test]
fn steps_that_a_deep_reorg_has_undone_are_dropped() {
    let mut basalt = Basalt::new();
    let (fork, before) = (basalt.blocks.len(), basalt.last.clone());
    basalt.hand_over(1, 3);
    basalt.wait(BURIED_DEPTH);
    let mut search = basalt.search();
    assert_eq!(basalt.honest_round(&mut search), Some(larkspur_block(4)));

    basalt.blocks.truncate(fork);
    basalt.last = before;
    basalt.pay(0);
    basalt.wait(10);

    // The first round finds that the headers no longer fit.
    assert_eq!(basalt.honest_round(&mut search), None);
    assert_eq!(basalt.honest_round(&mut search), Some(larkspur_block(2)));
}

#[test]
fn a_server_whose_blocks_are_not_signed_yields_no_anchor() {
    let mut basalt = busy_basalt();
    let proof = Proof { block_key: Some(chain::testing::device(0).key()), min_work_bits: 0 };

    assert_eq!(basalt.honest_round(&mut Search::open(&basalt.genesis, MemoryStore::shared(), proof)), None);
}

#[test]
#[ignore = "it measures, and takes a gigabyte"]
fn five_years_of_headers_and_handovers() {
    let mut basalt = Basalt { payments: 700, ..Basalt::new() };
    (1..=1_826).for_each(|to| basalt.hand_over(to, 144));
    (0..12).for_each(|_| _ = basalt.pay(1_826));
    let began = Instant::now();

    let anchor = basalt.honest_round(&mut basalt.search());

    let megabytes = crate::message::encoded_len(&basalt.steps) / 1_000_000;
    println!("{} headers and {megabytes} MB of steps took {:?}", basalt.height(), began.elapsed());
    assert_eq!(anchor, Some(larkspur_block(basalt.height() - 5)));
}
