//! A hostile coordinator tries to have sweeps signed that Basalt does not mine, and chooses their coins so that they are hard to
//! replace.

use basalt::Rate;
use chain::testing::{device, producer};
use chain::{Millis, Params};
use cosign::{Price, Refusal, SweepTerms, SweptCoin, Terms, testing};
use vault::testing::Keyring;
use vault::{Epoch, FeeRate, Path, Sats, Way};

use crate::bench::{Bench, COIN, devices};

/// Three quarters of the market's 10 sat/vB.
const LOW_RATE: FeeRate = FeeRate::from_sat_per_kvb(7_500);

/// The handover has just been mined, and the device that goes first with sweeps is hostile.
struct Recycle {
    bench: Bench,
    signers: Keyring,
    large: Vec<(SweptCoin, Sats)>,
    small: Vec<(SweptCoin, Sats)>,
}

impl Recycle {
    /// The old address has 40 large coins, and `count` of `sats` from a stranger.
    fn with_small_coins(count: usize, sats: u64, reserve: u64) -> Self {
        let mut bench = Bench::with(&[COIN; 40], reserve, Params::default());
        bench.set_market(10);
        let outputs = vec![bench.vault(0).output(Sats(sats)); count];
        outputs.chunks(1_000).for_each(|outputs| _ = bench.send(outputs));
        bench.mine(1);
        bench.mute = devices([14]);
        bench.hand_over();

        let vault = bench.vault(0);
        let secrets = (0..15).map(device).chain((0..4).map(producer));
        let signers = Keyring::without_secrets(vault.signers().clone()).knowing(secrets);
        let coins = || bench.witness().coins(&vault).map(|(coin, amount)| (SweptCoin(coin), amount));
        let of = |sats| coins().filter(|&(_, amount)| amount == Sats(sats)).collect();
        let (large, small) = (of(COIN), of(sats));
        Self { bench, signers, large, small }
    }

    /// Lowers the market fee rate until signers accept [`LOW_RATE`].
    fn dip(&mut self) {
        self.bench.ledger.set_market_rate(Rate::from_sat_per_kvb(LOW_RATE.sat_per_kvb()));
        self.bench.run(Millis(1_200));
    }

    /// Broadcasts a sweep at [`LOW_RATE`], if the signing policy approves it.
    fn underpay(&mut self, coins: &[(SweptCoin, Sats)], way: Way) -> Result<(), Refusal> {
        let (bench, price) = (&mut self.bench, Price { rate: LOW_RATE, evicts: Sats::ZERO });
        let terms =
            SweepTerms { from: Epoch::ZERO, coins: coins.iter().map(|it| it.0).collect(), way, price };
        let draft = testing::draft(bench.witness(), &bench.chain, Terms::Sweep(terms)).unwrap();
        let tx = testing::judge(bench.witness(), &bench.chain, None, &draft.proposal)?;
        let spent: Vec<_> = coins.iter().map(|&(_, amount)| self.signers.vault().output(amount)).collect();
        bench.ledger.submit(self.signers.sign_by(way, &tx, &spent)).unwrap();
        Ok(())
    }

    /// How many large coins are still at the old address after the honest devices have had `blocks` blocks.
    fn large_coins_left_after(&mut self, blocks: u32) -> usize {
        for _ in 0..blocks {
            self.bench.run(Millis(12_000));
            self.bench.mine(1);
        }
        self.bench.coins_at(0).into_iter().filter(|&sats| sats == COIN).count()
    }
}

#[test]
fn large_coins_cannot_be_held_in_sweeps_that_pay_less_than_the_market() {
    let mut recycle = Recycle::with_small_coins(900, 500, COIN / 4);
    let (large, small) = (recycle.large.clone(), recycle.small.clone());
    for (&coin, ballast) in large.iter().zip(small.chunks(30)) {
        assert_eq!(recycle.underpay(&[&[coin], ballast].concat(), Way::KeyPath), Err(Refusal::FeeTooLow));
    }
    assert_eq!(recycle.large_coins_left_after(1), 0);
}

#[test]
fn small_coins_cannot_be_held_in_an_underpaid_sweep_whose_fee_leaves_nothing_for_a_replacement() {
    let mut recycle = Recycle::with_small_coins(200, 3_540, COIN);
    let verdict = recycle.underpay(&recycle.small.clone(), Way::Script { path: Path::Normal, members: 3 });
    recycle.large_coins_left_after(1);
    assert_eq!((verdict, recycle.bench.coins_at(0)), (Err(Refusal::FeeTooLow), vec![]));
}

#[test]
fn small_coins_cannot_use_up_the_budget_for_freeing_a_large_one() {
    // At the low rate these pay for their inputs, and at the market's they do not.
    let mut recycle = Recycle::with_small_coins(6_000, 500, COIN / 4);
    let (large, small) = (recycle.large.clone(), recycle.small.clone());
    recycle.dip();
    for (&coin, ballast) in large.iter().take(3).zip(small.chunks(100)) {
        recycle.underpay(&[&[coin], ballast].concat(), Way::KeyPath).unwrap();
    }
    recycle.bench.set_market(10);
    assert_eq!(recycle.large_coins_left_after(5), 0);
}

#[test]
fn stuck_sweeps_that_cannot_be_replaced_leave_room_for_other_coins() {
    let way = Way::Script { path: Path::Normal, members: 3 };
    let mut recycle = Recycle::with_small_coins(7_200, 3_540, 4 * COIN);
    recycle.dip();
    for coins in recycle.small.clone().chunks(200) {
        recycle.underpay(coins, way).unwrap();
    }
    recycle.bench.set_market(10);
    assert!(recycle.bench.ledger.mempool().vbytes() > 3_200_000);
    assert_eq!(recycle.large_coins_left_after(2), 0);
}
