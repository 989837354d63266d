//! The backlog's surcharge while payouts are mined and not yet buried. All counts are a hundredth of the defaults.

use chain::testing::{Kept, Network, Setup};
use chain::{
    Amended, Amendment, Annex, Block, BlockError, Body, CHAIN_VERSION, Chain, Genesis, InvalidBlock, Params,
    Rules,
};
use primitives::{BasaltHeight, FeeRate, Sats, Seq, VBytes};
use store::{MemoryStore, SharedStore};

use crate::amendments::{OF_RULES, approve, everyone};
use crate::fees::offering;
use crate::snapshots::joined;
use crate::{body, fee, offer, run};

const FEE: Sats = Sats(195);
const PAYOUT: u64 = 32;
const STEP: u64 = 10;
/// So many are let in at twice the plain fee or less, while none is paid.
const CHEAP: u64 = 121;
const TOO_FAR: Result<(), BlockError> = Err(BlockError::Invalid(InvalidBlock::WrongMinedCount));

/// A flood of withdrawals that offer twice the plain fee, and a Basalt that pays all that is saved and fits.
struct Flood {
    net: Network,
    store: SharedStore,
    chain: Chain,
    basalt_height: u32,
    /// The size of each Basalt block's payout.
    payouts: Vec<u64>,
}

impl Flood {
    fn of(withdrawals: u64, version: u32) -> Self {
        let params = Params {
            free_backlog: 80,
            backlog_per_doubling: 40,
            max_block_requests: 10,
            max_tx_size: VBytes(1_000),
            epoch_blocks: 100,
            ..Params::default()
        };
        let net =
            Network::with(Genesis { version, ..Setup { params, ..Setup::default() }.genesis() }).buried_at(0);
        let store = MemoryStore::shared();
        let mut chain = net.open(store.clone());
        for nonce in 0..withdrawals {
            chain.submit(offering(&net, 0, nonce, FEE.saturating_mul(2))).unwrap();
        }
        Self { net, store, chain, basalt_height: 5, payouts: Vec::new() }
    }

    /// For each of so many Basalt `blocks`, 20 of Larkspur's and then a payout that posts `sat_per_vb`. The first `lies` of every four
    /// are made by a miner that says that everything is paid.
    fn play(&mut self, blocks: usize, sat_per_vb: u64, lies: usize) -> &mut Self {
        for _ in 0..blocks {
            let mut liar = self.net.clone();
            liar.peg.prices.retain(|&height, _| Some(height) <= self.net.peg.buried);
            liar.peg.prices.insert(BasaltHeight::MAX, (FeeRate::ZERO, Seq::MAX));
            for turn in 0..20 {
                if turn % 4 < lies { &liar } else { &self.net }.grow(&mut self.chain, [0]);
            }
            let saved = self.chain.header_at(self.chain.deep().height).unwrap().withdrawals;
            self.payouts.push(PAYOUT.min(saved.0 - self.payouts.iter().sum::<u64>()));
            self.basalt_height += 1;
            let baton = (FeeRate::from_sat_per_vb(sat_per_vb), Seq(self.payouts.iter().sum()));
            self.net.peg.prices.insert(BasaltHeight(self.basalt_height), baton);
            self.net.peg.buried = Some(BasaltHeight(self.basalt_height - 5));
        }
        self
    }

    fn recorded(&self) -> u64 {
        self.chain.tip_header().withdrawals.0
    }

    fn block(&self, mined: Option<u64>, body: Body) -> Block {
        let annex = Annex::under(self.chain.rules()).map(|it| it.stating(mined.map(Seq)));
        self.net.block(&self.chain.tip_header(), 1, Body { annex, ..body })
    }

    fn offer(&mut self, block: &Block) -> Result<(), BlockError> {
        offer(&self.net, &mut self.chain, block).map(drop)
    }

    /// Two payouts are mined and counted, and none is buried.
    fn under_way() -> Self {
        let mut flood = Self::of(150, CHAIN_VERSION);
        flood.play(2, 5, 0);
        flood.net.grow(&mut flood.chain, run(0, 10));
        assert_eq!((flood.recorded(), flood.chain.tariff().backlog), (150, 150 - 2 * PAYOUT));
        flood
    }
}

#[test]
fn a_flood_that_begins_at_an_idle_baton_fills_every_payout() {
    let mut flood = Flood::of(500, CHAIN_VERSION);

    assert_eq!(flood.play(16, 5, 0).payouts, [vec![PAYOUT; 15], vec![20]].concat());
    let fees: Sats = flood.chain.withdrawals(Seq::ZERO, 500).iter().map(|it| it.fee).sum();
    assert_eq!(flood.chain.tip_header().fees, fees);
}

#[test]
fn an_older_network_prices_as_before_until_it_is_amended() {
    let mut flood = Flood::of(0, 6);
    approve(
        &flood.net,
        &mut flood.chain,
        Amendment { change: Amended::Rules(4), ..OF_RULES },
        &everyone()[..9],
    );
    approve(
        &flood.net,
        &mut flood.chain,
        Amendment { change: Amended::Rules(4), ..OF_RULES },
        &everyone()[9..],
    );
    for nonce in 0..300 {
        flood.chain.submit(offering(&flood.net, 0, nonce, FEE.saturating_mul(2))).unwrap();
    }
    assert_eq!(flood.play(4, 5, 0).recorded(), CHEAP);

    let mut annex = Annex::under(Rules::FOURTH).unwrap().stating(Some(Seq(1)));
    annex.version = 3;
    let early = flood.net.block(&flood.chain.tip_header(), 1, Body { annex: Some(annex), ..Body::default() });
    assert_eq!(flood.offer(&early), Err(InvalidBlock::WrongAnnex.into()));

    assert_eq!(flood.play(1, 5, 0).recorded(), CHEAP);
    assert_eq!(flood.play(1, 5, 0).recorded(), 2 * CHEAP);
}

#[test]
fn payouts_count_only_as_far_as_the_buried_price_would_have_paid_for_them() {
    let let_in = |sat_per_vb| Flood::of(500, CHAIN_VERSION).play(4, sat_per_vb, 0).recorded() - CHEAP;

    assert_eq!([2, 5, 10, 1_500].map(let_in), [3 * PAYOUT, 3 * PAYOUT, 3 * PAYOUT / 2, 0]);
}

#[test]
fn a_stalled_queue_gets_no_discount() {
    let mut flood = Flood::of(500, CHAIN_VERSION);
    for buried in 1..=8 {
        flood.net.buried_at(buried).grow(&mut flood.chain, run(0, 10));
    }

    assert_eq!(flood.recorded(), CHEAP);
}

#[test]
fn in_a_jump_a_lying_minority_gains_a_step_and_a_majority_five_payouts() {
    let gained = |lies| Flood::of(500, CHAIN_VERSION).play(6, 1_500, lies).recorded() - CHEAP;

    assert_eq!([1, 4].map(gained), [STEP, 5 * 1_000 / 31]);
}

#[test]
fn a_block_moves_the_count_by_a_step_at_most_and_cannot_leave_it_out_to_charge_more() {
    let mut flood = Flood::under_way();
    let (count, withdrawal) = (2 * PAYOUT, offering(&flood.net, 1, 0, Sats(10_000)));

    for stated in [Some(count + STEP + 1), Some(count - STEP - 1), Some(u64::MAX), None] {
        assert_eq!(flood.offer(&flood.block(stated, body([withdrawal.clone()]))), TOO_FAR, "{stated:?}");
    }
    // An empty block need not state it, and leaves it as it is.
    flood.offer(&flood.block(None, Body::default())).unwrap();
    for stated in [count - STEP, count, count + STEP] {
        flood.offer(&flood.block(Some(stated), Body::default())).unwrap();
        assert_eq!(flood.chain.tariff().backlog, 150 - stated);
    }
}

#[test]
fn a_reorg_of_the_counted_payouts_undoes_no_block_and_brings_the_surcharge_back() {
    let mut flood = Flood::under_way();
    let tip = flood.chain.tip();
    flood.net.peg.prices.clear();
    flood.net.peg.buried = Some(BasaltHeight(3));
    flood.chain.retry(Network::LATE, &flood.net.peg);
    assert_eq!(flood.chain.tip(), tip);

    let blocks = flood.net.grow(&mut flood.chain, run(0, 8));
    let stated = Vec::from_iter(blocks.iter().filter_map(|it| Some(it.body.mined()?.0)));
    assert_eq!((stated, fee(&flood.chain)), (vec![54, 44, 34, 24, 14, 4, 0], Sats(683)));
}

/// How many withdrawals are unpaid at the old price, once a reorg has undone so many payouts of a flood that goes on.
fn unpaid_after_a_reorg(depth: u32) -> u64 {
    let mut flood = Flood::of(1_000, CHAIN_VERSION);
    flood.play(10, 5, 0);
    flood.net.grow(&mut flood.chain, run(0, 20));
    let fork = BasaltHeight(flood.basalt_height - depth);
    flood.net.peg.prices.retain(|&height, _| height <= fork);
    flood.net.grow(&mut flood.chain, run(0, 40));
    flood.recorded() - flood.net.peg.prices[&fork].1.0
}

#[test]
fn a_shallow_reorg_exposes_the_reserve_to_a_jump_by_the_payouts_that_it_undoes_and_no_more() {
    for depth in 0..=5 {
        assert!(unpaid_after_a_reorg(depth) <= CHEAP + u64::from(depth) * PAYOUT, "at depth {depth}");
    }
}

#[test]
#[should_panic(expected = "more are unpaid at the old price")]
fn a_shallow_reorg_exposes_the_reserve_to_a_jump_no_more_than_under_version_3() {
    assert!(unpaid_after_a_reorg(5) <= CHEAP, "more are unpaid at the old price");
}

#[test]
fn a_fork_takes_up_the_count_of_its_own_branch() {
    let mut flood = Flood::under_way();
    let rival = flood.net.branch(&flood.chain.tip_header(), [2, 2]);
    flood.offer(&flood.block(Some(2 * PAYOUT + STEP), Body::default())).unwrap();
    flood.net.feed(&mut flood.chain, &rival);

    assert_eq!((flood.chain.tip(), flood.chain.tariff().backlog), (rival[1].id(), 150 - 2 * PAYOUT));
}

#[test]
fn a_restart_and_a_snapshot_keep_the_count() {
    let mut flood = Flood::of(500, CHAIN_VERSION);
    flood.play(5, 5, 0);
    let (closing, tariff) = (flood.chain.tip(), flood.chain.tariff());
    assert_eq!(tariff.backlog, flood.recorded() - 4 * PAYOUT);
    let later = flood.net.grow(&mut flood.chain, run(0, 11));
    flood.net.seal_deep(&mut flood.chain);
    assert_eq!(flood.chain.sealed(), closing);

    let mut newcomer = joined(&flood.net, &mut flood.chain, MemoryStore::shared());
    assert_eq!(newcomer.tariff(), tariff);
    flood.net.feed(&mut newcomer, &later);
    let mut restarted = flood.net.open(flood.store.clone());
    assert_eq!([newcomer.tariff(), restarted.tariff()], [flood.chain.tariff(); 2]);
    restarted.forget_unsealed();
    assert_eq!(restarted.tariff(), tariff);
}
