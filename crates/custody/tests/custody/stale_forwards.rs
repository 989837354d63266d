//! A forward that the market leaves behind holds up no deposit that can pay for a forward of its own.

use bitcoin::{OutPoint, Transaction};
use books::coins::{CONNECTOR, MAX_SPARE_CONNECTORS};
use chain::Params;
use chain::testing::account;
use policy::tx::deposit::Deposit;
use policy::tx::forward::{ForwardTerms, Spare};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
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

pub(crate) fn pay_as_customer(bench: &mut Bench, amount: u64) -> Deposit {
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

    bench.set_market(8);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &large));
}

#[test]
fn a_large_deposit_is_not_put_in_the_replacement_of_such_a_forward_either() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    forwarded(&mut bench, 300, 3_000);
    bench.set_market(8);
    let large = pay_as_customer(&mut bench, COIN);
    mine(&mut bench, 1);

    bench.set_market(25);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &large));
}

#[test]
fn a_large_deposit_in_every_block_starves_no_crowd_of_small_ones() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(60);
    let mut all = Vec::new();
    for block in 0..8 {
        let small = pay_many(&mut bench, 60, Sats(1_000_000), LIMIT);
        let large = pay_as_customer(&mut bench, 10 * COIN);
        all.extend(small.into_iter().chain([large]).filter(|_| block < 5));
        mine(&mut bench, 1);
    }

    assert_eq!(all.iter().filter(|it| bench.ledger.coin(&it.outpoint).is_some()).count(), 0);
}

/// The large one must pay more than its address states, and the others need not.
#[test]
fn nor_does_a_crowd_in_every_block_starve_a_large_deposit_in_a_dear_market() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(400);
    let large = pay_as_customer(&mut bench, 10 * COIN);
    let mut first_crowd = None;
    for _ in 0..6 {
        first_crowd.get_or_insert(pay_many(&mut bench, 30, Sats(1_000_000), Sats(65_536)));
        mine_slowly(&mut bench, 1);
    }

    assert!(has_arrived(&bench, &large));
    assert!(first_crowd.unwrap().iter().all(|it| bench.ledger.coin(&it.outpoint).is_none()));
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

#[test]
fn a_forward_that_blocks_leave_out_is_raised_although_it_pays_every_estimate() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.skew = bench.nodes.keys().map(|&node| (node, 90)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine(&mut bench, 3);
    assert!(!has_arrived(&bench, &deposits[0]));
    mine(&mut bench, 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

#[test]
#[should_panic(expected = "it waits for the estimates")]
fn a_forward_is_raised_to_the_market_although_every_estimate_is_a_quarter_too_low() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.skew = bench.nodes.keys().map(|&node| (node, 75)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine_slowly(&mut bench, 15);
    assert!(has_arrived(&bench, &deposits[0]), "it waits for the estimates");
}

#[test]
fn a_forward_that_stays_out_for_hours_is_raised_further() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.skew = bench.nodes.keys().map(|&node| (node, 55)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine(&mut bench, 3 + 2 * 18 + 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

#[test]
fn a_forward_that_has_stayed_out_for_hours_does_not_wait_as_long_for_each_further_raise() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.skew = bench.nodes.keys().map(|&node| (node, 30)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine(&mut bench, 3 + 18 + 4 * 3 + 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

#[test]
fn empty_blocks_raise_a_forward_by_no_more_than_a_quarter() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposits = forwarded(&mut bench, 4, COIN);
    for _ in 0..15 {
        bench.ledger.mine_privately([]);
        bench.run(Millis(25_000));
    }

    let forward = &bench.ledger.mempool().spender(&deposits[0].outpoint).unwrap().tx;
    let fee = 4 * COIN - forward.output[0].value.to_sat();
    assert_eq!(1_000 * fee / forward.vsize() as u64, 6_250);
}

fn payout_for_a_spare(bench: &Bench) -> Result<Transaction, Refusal> {
    bench.signed_for(Terms::Payout(PayoutTerms { connector_for: Some(Epoch(0)), ..bench.payout_terms() }))
}

/// Mines a payout that makes the first set a spare connector.
pub(crate) fn make_spare(bench: &mut Bench) -> Spare {
    let payout = payout_for_a_spare(bench).unwrap();
    let vout = payout.output.iter().position(|it| *it == bench.vault(0).output(CONNECTOR)).unwrap();
    let txid = bench.ledger.submit(payout).unwrap();
    bench.mine(1);
    Spare(OutPoint::new(txid, vout as u32))
}

/// A reorg could put a forward of a stranger's coin ahead of the handover, where the books would take it for a theft.
#[test]
fn only_what_a_recent_payout_made_is_a_spare() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    let gift = Spare(bench.send(&[bench.vault(0).output(CONNECTOR)]));
    let made = make_spare(&mut bench);
    let verdict = |bench: &Bench, spare| {
        let terms = most_expensive_forward(bench, 0, &[deposit], SpendPath::KeyPath);
        bench.signed_for(Terms::Forward(ForwardTerms { spare: Some(spare), ..terms })).err()
    };

    make_spare(&mut bench);
    bench.mine(10);
    assert_eq!([made, gift].map(|it| verdict(&bench, it)), [None, Some(Refusal::NoConnector)]);
    bench.mine(1);
    assert_eq!(verdict(&bench, made), Some(Refusal::NoConnector));
}

#[test]
fn payouts_make_a_set_only_so_many_spares() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    for _ in 0..MAX_SPARE_CONNECTORS {
        make_spare(&mut bench);
    }

    assert_eq!(payout_for_a_spare(&bench).err(), Some(Refusal::NothingNew));
}

#[test]
fn a_forward_on_a_spare_holds_up_neither_a_payout_nor_the_sweep_of_other_coins() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(3);
    bench.mute = devices(0..15);
    let spare = make_spare(&mut bench);
    let own = pay_many(&mut bench, 400, Sats(1_200), LIMIT);
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &own, SpendPath::KeyPath);
    let pin = bench.signed_for(Terms::Forward(ForwardTerms { spare: Some(spare), ..terms })).unwrap();
    bench.ledger.submit(pin).unwrap();
    bench.mute.clear();

    bench.hand_over();
    mine_slowly(&mut bench, 3);

    assert!(bench.ledger.mempool().spender(&spare.0).is_some());
    assert!(bench.coins_at(0).iter().all(|&it| it < COIN / 2), "{:?}", bench.coins_at(0));
}

/// Every proposal of a payout is lost. A pause of the signers and an empty reserve have the same effect.
#[test]
#[should_panic(expected = "it waits behind the stale forward")]
fn a_deposit_gets_past_a_stale_forward_while_no_payout_can_be_made() {
    let mut bench = Bench::with(&[COIN; 5], COIN, Params::default());
    bench.save(&[50_000]);
    bench.mine(1);
    forwarded(&mut bench, 300, 1_600);
    bench.intercepts = Box::new(|_, message| match message {
        cosign::protocol::message::Message::Proposal(proposal)
        | cosign::protocol::message::Message::SessionProposal(cosign::protocol::message::SessionProposal {
            proposal,
            ..
        }) => {
            matches!(proposal.terms, policy::tx::proposal::Terms::Payout(_))
        }
        _ => false,
    });
    bench.set_market(8);

    let later = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &later), "it waits behind the stale forward");
}
