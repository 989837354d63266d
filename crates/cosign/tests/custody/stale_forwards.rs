//! A forward that the market leaves behind holds up no deposit that can pay for a forward of its own.

use bitcoin::OutPoint;
use chain::testing::account;
use cosign::{CONNECTOR, Deposit, ForwardTerms, MAX_SPARE_CONNECTORS, PayoutTerms, Refusal, Spare, Terms};
use primitives::{Epoch, Millis, Sats};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vault::{AddressTerms, SpendPath};

use crate::bench::{Bench, COIN, devices};
use crate::forwarding::{LIMIT, mine, most_expensive_forward, pay, pay_to};
use crate::forwards_attacked::{has_arrived, pay_many};

/// One block makes a spare connector, and the next has its forward. A block can also come before the payout is signed.
const BLOCKS_TO_ARRIVE: u32 = 4;

/// Each block leaves time for the payouts' leader to look at the forwards too.
fn mine_slowly(bench: &mut Bench, blocks: u32) {
    for _ in 0..blocks {
        mine(bench, 1);
        bench.run(Millis(50_000));
    }
}

fn pay_as_customer(bench: &mut Bench, amount: u64) -> Deposit {
    pay_to(bench, 0, AddressTerms::numbered(account(1).key(), LIMIT, 0), amount)
}

/// Has a forward of so many deposits made at the present market, and returns them.
fn forwarded(bench: &mut Bench, count: u32, amount: u64) -> Vec<Deposit> {
    let deposits = pay_many(bench, count, Sats(amount), LIMIT);
    mine(bench, 1);
    assert!(bench.ledger.mempool().spender(&deposits[0].outpoint).is_some());
    deposits
}

#[test]
fn tiny_payments_and_a_small_rise_hold_up_no_later_deposit_and_cost_it_nothing() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let tiny = forwarded(&mut bench, 300, 1_600);
    bench.set_market(8);

    let later = pay(&mut bench, 0, 1, COIN, Sats(6_000));
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);
    assert!(has_arrived(&bench, &later) && !has_arrived(&bench, &tiny[0]));

    bench.set_market(5);
    mine_slowly(&mut bench, 2);
    assert!(tiny.iter().all(|it| bench.ledger.coin(&it.outpoint).is_none()));
}

#[test]
fn a_large_deposit_is_put_in_no_forward_that_it_could_not_leave() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let large = pay_as_customer(&mut bench, COIN);
    forwarded(&mut bench, 300, 1_600);
    assert!(bench.ledger.mempool().spender(&large.outpoint).is_some());

    bench.set_market(8);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &large));
}

#[test]
fn deposits_of_equal_limits_still_fill_one_forward() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let all = forwarded(&mut bench, 600, 1_000_000);

    assert!(all.iter().all(|it| bench.ledger.mempool().spender(&it.outpoint).is_some()));
}

#[test]
fn a_late_deposit_gets_a_spare_connector_at_its_retired_address_and_its_sweep_follows() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    mine_slowly(&mut bench, 3);
    forwarded(&mut bench, 300, 1_600);
    bench.set_market(8);

    let later = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE + 3);

    assert!(has_arrived(&bench, &later));
    assert!(bench.coins_at(0).iter().all(|&it| it < COIN / 2), "{:?}", bench.coins_at(0));
}

/// In each round a crowd is forwarded, and the market then rises. Deposits of every kind come with it and after it.
#[test]
fn whatever_the_market_leaves_behind_each_deposit_that_can_pay_alone_arrives() {
    for seed in 0..3 {
        let (mut rng, mut bench) = (ChaCha8Rng::seed_from_u64(seed), Bench::with_connector(&[COIN; 5]));
        let (mut market, mut all) = (5, Vec::new());
        let pay_any = |bench: &mut Bench, rng: &mut ChaCha8Rng| match rng.random_range(0..3) {
            0 => pay(bench, 0, 1, COIN, LIMIT),
            _ => pay_as_customer(bench, rng.random_range(COIN / 10..10 * COIN)),
        };
        for _ in 0..3 {
            let amount = 1_100 + market * rng.random_range(110..1_000);
            all.extend(pay_many(&mut bench, rng.random_range(40..250), Sats(amount), LIMIT));
            all.push(pay_any(&mut bench, &mut rng));
            mine(&mut bench, 1);
            market = (market * rng.random_range(15..70) / 10).min(600);
            bench.set_market(market);
            all.push(pay_any(&mut bench, &mut rng));
            mine_slowly(&mut bench, 2 * BLOCKS_TO_ARRIVE);

            let alone = bench.witness().basalt().forward_fees(&bench.chain).unwrap().alone;
            let can_pay = all.iter().filter(|it| it.affordable_fee().0 >= alone.0 * 11 / 10);
            let waiting = can_pay.filter(|it| bench.ledger.coin(&it.outpoint).is_some());
            assert_eq!(Vec::from_iter(waiting), [] as [&Deposit; 0], "seed {seed}, at {market} sat/vB");
        }
    }
}

/// A forward of a deposit to the first set, which underpays, on `spare`.
fn underpaying(bench: &Bench, deposit: Deposit, spare: OutPoint) -> Terms {
    let terms = most_expensive_forward(bench, 0, &[deposit], SpendPath::KeyPath);
    Terms::Forward(ForwardTerms { fee: Sats(600), spare: Some(Spare(spare)), ..terms })
}

#[test]
fn only_a_bare_coin_of_a_connectors_worth_at_the_sets_own_address_is_a_spare() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    mine(&mut bench, 3);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    let coins = [(0, CONNECTOR), (0, CONNECTOR + Sats(1)), (1, CONNECTOR)]
        .map(|(epoch, amount)| bench.send(&[bench.vault(epoch).output(amount)]));
    mine(&mut bench, 1);

    let verdicts = coins.map(|coin| bench.signed_for(underpaying(&bench, deposit, coin)).err());

    assert_eq!(verdicts, [None, Some(Refusal::NoConnector), Some(Refusal::NoConnector)]);
}

#[test]
fn payouts_make_a_set_only_so_many_spares() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let for_a_spare = |bench: &Bench| {
        bench.signed_for(Terms::Payout(PayoutTerms { connector_for: Some(Epoch(0)), ..bench.payout_terms() }))
    };
    for _ in 0..MAX_SPARE_CONNECTORS {
        bench.ledger.submit(for_a_spare(&bench).unwrap()).unwrap();
        bench.mine(1);
    }

    assert_eq!(for_a_spare(&bench).err(), Some(Refusal::NothingNew));
}

#[test]
fn a_forward_on_a_spare_holds_up_neither_a_payout_nor_the_sweep_of_other_coins() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(3);
    bench.mute = devices(0..15);
    let spare = bench.send(&[bench.vault(0).output(CONNECTOR)]);
    let own = pay_many(&mut bench, 400, Sats(1_200), LIMIT);
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &own, SpendPath::KeyPath);
    let pin = bench.signed_for(Terms::Forward(ForwardTerms { spare: Some(Spare(spare)), ..terms })).unwrap();
    bench.ledger.submit(pin).unwrap();
    bench.mute.clear();

    bench.hand_over();
    mine_slowly(&mut bench, 3);

    assert!(bench.ledger.mempool().spender(&spare).is_some());
    assert!(bench.coins_at(0).iter().all(|&it| it < COIN / 2), "{:?}", bench.coins_at(0));
}
