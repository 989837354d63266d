//! A hostile coordinator has sweeps signed at the bottom of the band, where Basalt does not mine them, and chooses their coins so
//! that they are hard to replace.

use chain::testing::{device, producer};
use chain::{Millis, Params};
use cosign::{Price, SweepTerms, SweptCoin, Terms, testing};
use vault::testing::Keyring;
use vault::{Epoch, FeeRate, Path, Sats, Way};

use crate::bench::{Bench, COIN, devices};

/// Three quarters of the market's 10 sat/vB.
const LOWEST_RATE: FeeRate = FeeRate::from_sat_per_kvb(7_500);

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

    /// Broadcasts a sweep that the signing policy approves, and that is stuck.
    fn underpay(&mut self, coins: &[(SweptCoin, Sats)], way: Way) {
        let (bench, price) = (&mut self.bench, Price { rate: LOWEST_RATE, evicts: Sats::ZERO });
        let terms =
            SweepTerms { from: Epoch::ZERO, coins: coins.iter().map(|it| it.0).collect(), way, price };
        let draft = testing::draft(bench.witness(), &bench.chain, Terms::Sweep(terms)).unwrap();
        let tx = testing::judge(bench.witness(), &bench.chain, None, &draft.proposal).unwrap();
        let spent: Vec<_> = coins.iter().map(|&(_, amount)| self.signers.vault().output(amount)).collect();
        bench.ledger.submit(self.signers.sign_by(way, &tx, &spent)).unwrap();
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
fn small_coins_cannot_use_up_the_budget_for_freeing_a_large_one() {
    // At the lowest rate these pay for their inputs, and at the market's they do not.
    let mut recycle = Recycle::with_small_coins(6_000, 500, COIN / 4);
    let (large, small) = (recycle.large.clone(), recycle.small.clone());
    for (&coin, ballast) in large.iter().take(3).zip(small.chunks(100)) {
        recycle.underpay(&[&[coin], ballast].concat(), Way::KeyPath);
    }
    assert_eq!(recycle.large_coins_left_after(5), 0);
}

#[test]
fn stuck_sweeps_that_cannot_be_replaced_leave_room_for_other_coins() {
    let way = Way::Script { path: Path::Normal, members: 3 };
    let mut recycle = Recycle::with_small_coins(7_200, 3_540, 4 * COIN);
    for coins in recycle.small.clone().chunks(200) {
        recycle.underpay(coins, way);
    }
    assert!(recycle.bench.ledger.mempool().vbytes() > 3_200_000);
    assert_eq!(recycle.large_coins_left_after(2), 0);
}
