//! A forward that the market leaves behind holds up no deposit that can pay for a forward of its own.

use chain::testing::account;
use cosign::protocol::message::{Message, SessionProposal};
use policy::tx::deposit::Deposit;
use policy::tx::proposal::Terms;
use primitives::{Millis, Sats, VBytes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vault::AddressTerms;

use crate::bench::{Bench, COIN};
use crate::connectors::lasting;
use crate::forwarding::{LIMIT, mine, pay, pay_to};
use crate::forwards_attacked::{has_arrived, pay_many};

/// One block has the payment, and the next its forward. It may take a turn behind a crowd that it could not leave.
const BLOCKS_TO_ARRIVE: u32 = 3;

/// Each block leaves time for every device to look at the forwards.
pub(crate) fn mine_slowly(bench: &mut Bench, blocks: u32) {
    for _ in 0..blocks {
        mine(bench, 1);
        bench.run(Millis(50_000));
    }
}

pub(crate) fn pay_as_customer(bench: &mut Bench, amount: u64) -> Deposit {
    pay_to(bench, 0, AddressTerms::numbered(account(1).key(), LIMIT, 0), amount)
}

/// Has a forward of so many deposits made at the present market, and returns them.
pub(crate) fn forwarded(bench: &mut Bench, count: u32, amount: u64) -> Vec<Deposit> {
    let deposits = pay_many(bench, count, Sats(amount), LIMIT);
    mine(bench, 1);
    assert!(bench.ledger.mempool().spender(&deposits[0].outpoint).is_some());
    deposits
}

#[test]
fn tiny_payments_and_a_small_rise_hold_up_no_later_deposit_and_cost_it_nothing() {
    let mut bench = lasting();
    let tiny = forwarded(&mut bench, 300, 1_420);
    bench.set_market(8);

    let later = pay(&mut bench, 0, 1, COIN, Sats(6_000));
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);
    assert!(has_arrived(&bench, &later) && !has_arrived(&bench, &tiny[0]));

    bench.set_market(5);
    mine_slowly(&mut bench, 2);
    assert!(tiny.iter().all(|it| bench.ledger.coin(&it.outpoint).is_none()));
}

#[test]
fn where_the_rules_give_a_set_one_connector_one_payout_makes_the_later_deposit_a_spare() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let tiny = forwarded(&mut bench, 300, 1_600);
    bench.set_market(8);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);
    let payouts = |bench: &Bench| bench.witness().basalt().baton().unwrap().number;
    let before = payouts(&bench);

    let later = pay(&mut bench, 0, 1, COIN, Sats(6_000));
    mine_slowly(&mut bench, 2 * BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &later) && !has_arrived(&bench, &tiny[0]));
    assert_eq!(payouts(&bench), before + 1);
}

#[test]
fn a_large_deposit_is_put_in_no_forward_that_it_could_not_leave() {
    let mut bench = lasting();
    let large = pay_as_customer(&mut bench, COIN);
    forwarded(&mut bench, 300, 1_420);

    bench.set_market(8);
    mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &large));
}

#[test]
fn a_large_deposit_is_not_put_in_the_replacement_of_such_a_forward_either() {
    let mut bench = lasting();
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
    let mut bench = lasting();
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
fn a_crowd_in_every_block_starves_no_large_deposit_in_a_dear_market() {
    let mut bench = lasting();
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
    let mut bench = lasting();
    let all = forwarded(&mut bench, 600, 1_000_000);

    assert!(all.iter().all(|it| bench.ledger.mempool().spender(&it.outpoint).is_some()));
}

#[test]
fn a_late_deposit_goes_by_another_connector_at_its_retired_address_and_its_sweep_follows() {
    let mut bench = lasting();
    bench.hand_over();
    mine_slowly(&mut bench, 3);
    forwarded(&mut bench, 300, 1_420);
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
        let (mut rng, mut bench) = (ChaCha8Rng::seed_from_u64(seed), lasting());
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
    let mut bench = lasting();
    bench.skew = bench.nodes.keys().map(|&node| (node, 90)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine(&mut bench, 3);
    assert!(!has_arrived(&bench, &deposits[0]));
    mine(&mut bench, 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

#[test]
fn a_forward_is_raised_to_the_market_although_every_estimate_is_a_quarter_too_low() {
    let mut bench = lasting();
    bench.skew = bench.nodes.keys().map(|&node| (node, 75)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine_slowly(&mut bench, 2 * 3 + 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

#[test]
fn a_forward_is_raised_to_a_market_that_is_five_times_every_estimate() {
    let mut bench = lasting();
    bench.skew = bench.nodes.keys().map(|&node| (node, 20)).collect();
    let deposits = forwarded(&mut bench, 4, COIN);

    mine(&mut bench, 8 * 3 + 1);
    assert!(has_arrived(&bench, &deposits[0]));
}

/// If each joined the pending forward, that would never be three blocks old.
#[test]
fn a_deposit_in_every_block_does_not_keep_a_forward_from_being_raised() {
    for mut bench in [lasting(), Bench::with_connector(&[COIN; 5])] {
        bench.skew = bench.nodes.keys().map(|&node| (node, 55)).collect();
        let mut deposits = Vec::new();
        for _ in 0..3 * 3 + 2 {
            deposits.push(pay(&mut bench, 0, 1, COIN, LIMIT));
            mine(&mut bench, 1);
        }
        assert!(has_arrived(&bench, &deposits[0]));
    }
}

#[test]
fn empty_blocks_raise_a_forward_by_a_quarter_for_every_three_and_never_beyond_its_limits() {
    let mut bench = lasting();
    let deposit = pay(&mut bench, 0, 1, COIN, Sats(8_000));
    mine(&mut bench, 1);
    let mut fee_after = |blocks| {
        for _ in 0..blocks {
            bench.ledger.mine_privately([]);
            bench.run(Millis(25_000));
        }
        let forward = &bench.ledger.mempool().spender(&deposit.outpoint).unwrap().tx;
        COIN - forward.output[0].value.to_sat()
    };

    let [first, unchanged, once, twice, last, later] = [0, 2, 1, 3, 24, 6].map(&mut fee_after);
    assert_eq!([unchanged, once, twice].map(|fee| 100 * fee / first), [100, 125, 156]);
    assert!(last == later && last < 8_000, "{last}, and then {later}");
}

/// Every proposal of a payout is lost. A pause of the signers and an empty reserve have the same effect.
#[test]
fn every_later_deposit_gets_past_a_stale_forward_while_no_payout_can_be_made() {
    let mut bench = lasting();
    bench.intercepts = Box::new(|_, message| match message {
        Message::Proposal(proposal) | Message::SessionProposal(SessionProposal { proposal, .. }) => {
            matches!(proposal.terms, Terms::Payout(_))
        }
        _ => false,
    });
    let tiny = forwarded(&mut bench, 300, 1_420);
    bench.set_market(8);

    for _ in 0..6 {
        let later = pay(&mut bench, 0, 1, COIN, LIMIT);
        mine(&mut bench, 2);
        assert!(has_arrived(&bench, &later) && !has_arrived(&bench, &tiny[0]));
    }
}

#[test]
fn crowds_that_each_small_rise_leaves_behind_never_hold_every_connector() {
    let mut bench = lasting();
    for market in [8, 12, 18, 27, 40] {
        let amount = 150 * bench.witness().basalt().market_rate().unwrap().fee_for(VBytes(1)).0;
        pay_many(&mut bench, 100, Sats(1_000 + amount), LIMIT);
        mine(&mut bench, 1);
        bench.set_market(2 * market);
    }
    let held = bench.connectors(0).into_iter().filter(|it| bench.ledger.mempool().spender(it).is_some());
    assert_eq!(held.count(), 2);

    let later = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, 2);
    assert!(has_arrived(&bench, &later));
}

#[test]
fn deposits_that_are_too_few_to_replace_their_forward_share_one_with_newcomers() {
    let mut bench = lasting();
    let few = forwarded(&mut bench, 2, 2_500);
    bench.set_market(12);
    mine(&mut bench, 1);
    assert!(!has_arrived(&bench, &few[0]));

    pay_many(&mut bench, 40, Sats(100_000), LIMIT);
    mine(&mut bench, 2);
    assert!(few.iter().all(|it| bench.ledger.coin(&it.outpoint).is_none()));
}

/// A large deposit's forward, and behind its connector that of 300 payments of `amount`. A reorg has put both back into the mempool,
/// and the payments too unless they `stay_mined`.
fn chained_by_a_reorg(amount: u64, stay_mined: bool) -> (Bench, Deposit) {
    let mut bench = lasting();
    loop {
        let large = pay(&mut bench, 0, 1, COIN / 10, LIMIT);
        mine(&mut bench, 1);
        let first = bench.ledger.mempool().spender(&large.outpoint).unwrap().txid;
        // A forward takes the first connector by txid, which is the newest one only now and then.
        if bench.connectors(0)[1] < bitcoin::OutPoint::new(first, 1) {
            continue;
        }
        let crowd = forwarded(&mut bench, 300, amount);
        let payments = bench.ledger.transaction(&crowd[0].outpoint.txid).unwrap().clone();
        bench.set_market(12);
        bench.ledger.reorg(1).unwrap();
        bench.ledger.mine_privately(stay_mined.then_some(payments));
        assert!(bench.ledger.mempool().with_descendants(first).len() > 1);
        return (bench, large);
    }
}

#[test]
fn a_deposit_neither_waits_nor_pays_for_a_later_forward_that_a_reorg_has_put_behind_its_own() {
    for (amount, stay_mined) in [(1_000_000, false), (1_000_000, true), (1_700, false), (1_700, true)] {
        let (mut bench, large) = chained_by_a_reorg(amount, stay_mined);

        mine_slowly(&mut bench, BLOCKS_TO_ARRIVE);

        assert!(has_arrived(&bench, &large), "beside payments of {amount} sat; mined: {stay_mined}");
        let forward = crate::forwarding::forward_of(&bench, &large);
        assert!(forward.output[0].value.to_sat() > large.amount.0 - 6_000, "{forward:?}");
    }
}

/// Its set has one connector, and the later forward's memo does not name its deposits.
#[test]
#[should_panic(expected = "it waits for the market to fall")]
fn nor_does_a_deposit_wait_for_such_a_forward_at_a_set_from_before_version_3() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let large = pay(&mut bench, 0, 1, COIN / 10, LIMIT);
    mine(&mut bench, 1);
    let first = bench.ledger.mempool().spender(&large.outpoint).unwrap().txid;
    forwarded(&mut bench, 300, 1_000_000);
    bench.set_market(12);
    bench.ledger.reorg(1).unwrap();
    bench.ledger.mine_privately([]);
    assert!(bench.ledger.mempool().with_descendants(first).len() > 1);

    mine_slowly(&mut bench, 2 * BLOCKS_TO_ARRIVE);

    assert!(has_arrived(&bench, &large), "it waits for the market to fall");
}
