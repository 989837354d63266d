//! A node that catches up among old payouts notices every forgery, and its two chains wait for each other.

use bitcoin::TxOut;
use books::basalt::{self, BasaltTx, Fetched, Reply};
use books::commitment::{Commitment, Prices};
use chain::testing::Setup;
use custody::testing::{MARKET_RATE, ScriptedBasalt, transaction};
use primitives::{BlockId, Seq};

use super::*;
use crate::timeouts::DOWNLOAD_WAIT_FOR_BOOKS;

/// The payout's block, five that bury it, and a day.
const OLD: u32 = 6 + 144;

const FORGED_AT: usize = 100;
const REFUSED: (u64, Option<Misbehaviour>) = (FORGED_AT as u64 - 1, Some(Misbehaviour::Forged));
const TAKEN: (u64, Option<Misbehaviour>) = (BATCH_BLOCKS as u64, None);

struct Story {
    harness: Harness,
    basalt: ScriptedBasalt,
    /// A full batch with one forged request.
    blocks: Vec<Block>,
}

impl Story {
    fn new() -> Self {
        let mut genesis = Setup::default().genesis();
        let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let mut harness = Harness::on(Network::with(genesis), vec![]);
        let (mut blocks, network) = (harness.grow(FORGED_AT - 1), &harness.network);
        let requests =
            vec![Request { signature: Signature([1; 64]), ..network.withdrawal(3, 0, Sats(1_000)) }];
        blocks.push(network.block(&harness.theirs.tip_header(), 0, Body { requests, ..Body::default() }));
        blocks.extend(network.branch(&blocks[FORGED_AT - 1].header, vec![0; BATCH_BLOCKS - FORGED_AT]));
        Self { harness, basalt, blocks }
    }

    fn id_at(&self, height: usize) -> BlockId {
        self.blocks[height - 1].id()
    }

    fn pay_from(&mut self, relies_on: BlockId, confirmations: u32, is_emergency: bool) {
        let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats(1_000) };
        let commitment = Commitment {
            paid: Seq(0),
            relies_on,
            fees: Sats::ZERO,
            prices,
            handover: None,
            daily_fee_limit: None,
            rules: None,
        };
        let baton: TxOut = self.basalt.blocks[0].transactions[0].outputs[0].clone();
        let payout =
            transaction(vec![self.harness.network.genesis.basalt.baton], vec![baton, commitment.output()]);
        self.basalt.mine(vec![BasaltTx { time_locked: is_emergency, ..payout }]);
        self.basalt.idle(confirmations - 1);
    }

    /// Answers the books for as long as they ask, up to `last`.
    fn read_basalt(&mut self, last: u32) -> Vec<Action> {
        let next = self.harness.replica.custody().basalt().height().map_or(0, |height| height.0 + 1);
        let requests = (next..=last).map(|it| basalt::Request::Block {
            height: BasaltHeight(it),
            parent: None,
            was_refused: false,
        });
        requests.flat_map(|it| self.harness.step(Event::Basalt(self.basalt.serve(&it).unwrap()))).collect()
    }

    fn outcome(&mut self, basalt_height: u32) -> (u64, Option<Misbehaviour>) {
        self.read_basalt(basalt_height);
        self.harness.claim_to_be_ahead();
        let blame = misbehaviour(&self.harness.deliver(self.blocks.clone()));
        (self.harness.replica.chain().tip().height.0, blame)
    }
}

#[test]
fn a_forged_request_is_refused_however_old_a_payout_relies_on_its_block() {
    for has_threads in [false, true] {
        for (height, confirmations, is_emergency, read) in [
            (FORGED_AT, OLD, false, 6),
            (FORGED_AT + 50, OLD, false, 6),
            (FORGED_AT - 1, OLD, false, 6),
            (FORGED_AT, OLD - 1, false, 100),
            (FORGED_AT, OLD, false, 5),
            (FORGED_AT, OLD, true, 6),
        ] {
            let mut story = Story::new();
            if has_threads {
                story.harness.replica.lend_threads(Box::new(|task| task()));
            }
            story.pay_from(story.id_at(height), confirmations, is_emergency);
            assert_eq!(story.outcome(read), REFUSED, "{height} {confirmations} {is_emergency} {read}");
        }
    }
}

#[test]
fn an_old_payout_vouches_for_no_rival_branch_no_gossip_and_no_bytes_outside_its_hash() {
    let vouched = |spoil: fn(&mut Story)| {
        let mut story = Story::new();
        story.pay_from(story.id_at(200), OLD, false);
        spoil(&mut story);
        story.outcome(6)
    };
    let rival = |Story { harness, blocks, .. }: &mut Story| {
        blocks.truncate(199);
        blocks.extend(harness.network.branch(&blocks[198].header, vec![1; BATCH_BLOCKS - 199]));
    };
    assert_eq!(vouched(rival), REFUSED);
    assert_eq!(vouched(|story| story.blocks[FORGED_AT - 1].signature.0[0] ^= 1), REFUSED);
    assert_eq!(vouched(|story| story.blocks[FORGED_AT - 1].body.requests[0].signature.0[0] ^= 1), REFUSED);
    assert_eq!(vouched(|story| drop(story.blocks.remove(150))), (0, Some(Misbehaviour::Malformed)));

    let mut story = Story::new();
    story.pay_from(story.id_at(FORGED_AT), OLD, false);
    story.read_basalt(6);
    story.harness.feed(story.blocks[..FORGED_AT - 1].to_vec());
    assert_eq!(story.harness.gossip(Gossip::Block(story.blocks[FORGED_AT - 1].clone())), FORGED);
}

#[test]
fn a_download_waits_for_books_that_read_old_blocks_until_they_lead_fail_or_hang() {
    let endings: [fn(&mut Story) -> Vec<Action>; 3] = [
        |story| story.read_basalt(60),
        |story| {
            story.harness.step(Event::Basalt(Reply::Block(Fetched::Failed(books::basalt::Failure::outage()))))
        },
        |Story { harness, .. }| {
            harness.now.steady += DOWNLOAD_WAIT_FOR_BOOKS;
            harness.replica.flush(harness.now).unwrap()
        },
    ];
    for ending in endings {
        let mut story = Story::new();
        story.blocks.truncate(FORGED_AT - 1);
        story.blocks.extend(story.harness.grow(BATCH_BLOCKS - FORGED_AT + 1));
        story.pay_from(story.id_at(FORGED_AT), 2 * OLD, false);
        assert_eq!(story.outcome(6), TAKEN);

        assert_eq!(fetches(&story.read_basalt(30)), []);
        assert_eq!(fetches(&ending(&mut story)), [PEER]);
    }
}

#[test]
fn books_that_are_far_ahead_wait_only_for_a_chain_that_moves() {
    let mut story = Story::new();
    story.basalt.idle(3 * OLD);
    let network = story.harness.network.buried_at(1);
    let mut theirs = network.chain();
    story.harness.feed(network.grow(&mut theirs, [0]));
    assert_eq!(story.harness.gossip(Gossip::Seal(network.seal(&theirs, theirs.tip()))), ACCEPT);
    let height = |story: &Story| story.harness.replica.custody().basalt().height().unwrap().0;

    story.read_basalt(200);
    assert!((60..100).contains(&height(&story)), "{}", height(&story));

    story.harness.now.steady += Millis(500);
    story.harness.replica.flush(story.harness.now).unwrap();
    story.read_basalt(200);
    assert_eq!(height(&story), 200);
}
