//! A large payment to a numbered address may be charged more than the address states, but only what the market asks.

use chain::testing::account;
use cosign::protocol::message::Message;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use policy::tx::forward::{Connector, ForwardTerms};
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{FeeRate, Sats};
use vault::{AddressTerms, SpendPath};

use crate::bench::{Bench, COIN, TICK, devices};
use crate::burning::BY_SCRIPT;
use crate::connectors::lasting;
use crate::forwarding::{mine, most_expensive_forward, pay, pay_to, state};
use crate::joint;

const STATED: Sats = Sats(4_096);

fn pay_as_customer(bench: &mut Bench, amount: u64) -> Deposit {
    pay_to(bench, 0, AddressTerms::numbered(account(1).key(), STATED, 7), amount)
}

/// `None` unless it has been forwarded.
fn charged(bench: &Bench, deposit: &Deposit) -> Option<Sats> {
    let DepositState::Arrived { amount, .. } = state(bench, deposit) else { return None };
    deposit.amount.checked_sub(amount)
}

fn verdict(bench: &Bench, terms: &ForwardTerms, fee: Sats) -> Option<Refusal> {
    bench.signed_for(Terms::Forward(ForwardTerms { fee, ..terms.clone() })).err()
}

#[test]
fn the_limit_that_is_suggested_in_a_quiet_market_outlasts_a_rise_to_sixty_sat_per_vb() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(1);
    bench.save(&[50_000]);
    bench.mine(1);
    let suggested = bench.witness().basalt().forward_fees(&bench.chain).unwrap().suggested_limit;

    bench.set_market(60);
    bench.save(&[50_000]);
    let deposit = pay(&mut bench, 0, 1, 5 * COIN, suggested);
    mine(&mut bench, 3);

    assert!(charged(&bench, &deposit).is_some(), "the limit was {suggested}");
}

#[test]
fn a_steep_rise_strands_no_large_payment_of_a_customer_and_breaks_the_limit_of_no_plain_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(300);
    let (large, small) = (pay_as_customer(&mut bench, 5 * COIN), pay_as_customer(&mut bench, COIN / 100));
    let plain = pay(&mut bench, 0, 1, 5 * COIN, STATED);
    mine(&mut bench, 3);

    let charge = charged(&bench, &large).unwrap();
    assert!(STATED < charge && charge < Sats(150_000), "{charge}");
    assert_eq!([&small, &plain].map(|it| charged(&bench, it)), [None; 2]);
}

#[test]
fn a_forward_above_the_stated_limit_is_replaced_when_the_market_leaves_it_behind() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(50);
    let deposit = pay_as_customer(&mut bench, 5 * COIN);
    mine(&mut bench, 1);
    assert!(bench.ledger.mempool().spender(&deposit.outpoint).is_some());
    bench.set_market(200);
    mine(&mut bench, 2);

    assert!(charged(&bench, &deposit) > Some(Sats(50_000)));
}

#[test]
fn a_hostile_coordinator_gets_no_more_of_the_higher_limit_than_the_top_of_the_band() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.set_market(40);
    let large = pay_as_customer(&mut bench, 5 * COIN);
    let own = pay(&mut bench, 0, 2, COIN, Sats(COIN));
    mine(&mut bench, 1);

    for deposits in [&[large][..], &[own, large]] {
        for spend_path in [SpendPath::KeyPath, SpendPath::OneKey(0)] {
            let burning = most_expensive_forward(&bench, 0, deposits, spend_path);
            let draft =
                custody::testing::draft(bench.witness(), &bench.chain, Terms::Forward(burning.clone()));
            let top = FeeRate::from_sat_per_vb(51).fee_for(draft.unwrap().load.size);
            let verdicts = [burning.fee, top + Sats(1), top].map(|fee| verdict(&bench, &burning, fee));
            assert_eq!(verdicts, [Some(Refusal::FeeTooHigh), Some(Refusal::FeeTooHigh), None]);
        }
    }
}

#[test]
fn a_forward_by_the_script_charges_no_more_than_the_address_states() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.set_market(40);
    let (own, large) = (pay(&mut bench, 0, 2, COIN, Sats(COIN)), pay_as_customer(&mut bench, 5 * COIN));
    mine(&mut bench, 1);

    let as_stated =
        most_expensive_forward(&bench, 0, &[own, Deposit { customer: None, ..large }], BY_SCRIPT).fee;
    let terms = most_expensive_forward(&bench, 0, &[own, large], BY_SCRIPT);
    let verdicts = [as_stated, as_stated + Sats(1)].map(|fee| verdict(&bench, &terms, fee));
    assert_eq!(verdicts, [None, Some(Refusal::OverBudget)]);
}

/// A forward of `deposits`, at so many sat/vB.
pub(crate) fn at_rate(bench: &Bench, deposits: &[Deposit], spend_path: SpendPath, rate: u64) -> Terms {
    let terms = ForwardTerms { fee: Sats::ZERO, ..most_expensive_forward(bench, 0, deposits, spend_path) };
    let draft = custody::testing::draft(bench.witness(), &bench.chain, Terms::Forward(terms.clone()));
    let fee = FeeRate::from_sat_per_vb(rate).fee_for(draft.unwrap().load.size);
    Terms::Forward(ForwardTerms { fee, ..terms })
}

/// A large payment has six confirmations, and a hostile device has two small ones of its own for each of those blocks.
#[test]
fn the_higher_limit_pays_for_no_script_however_old_the_payment_is() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(40);
    let own = [(); 12].map(|()| pay(&mut bench, 0, 2, 200_000, Sats(100_000)));
    let large = pay_as_customer(&mut bench, 5 * COIN);
    bench.mute = devices(0..15);
    mine(&mut bench, 1);
    for pair in own.chunks(2) {
        let terms = at_rate(&bench, pair, SpendPath::KeyPath, 41);
        bench.ledger.submit(bench.signed_for(terms).unwrap()).unwrap();
        mine(&mut bench, 1);
    }

    let costly = at_rate(&bench, &[large], BY_SCRIPT, 40);
    assert_eq!(bench.signed_for(costly).err(), Some(Refusal::OverBudget));
}

/// A deep reorg has undone so many handovers, and the forward of a large payment to the last of those sets.
fn halted(handovers: usize) -> (Bench, Deposit) {
    joint::undo_payment(Bench::with_connector(&[COIN; 5]), handovers, |bench| {
        pay_to(bench, handovers, AddressTerms::numbered(account(1).key(), STATED, 7), 5 * COIN)
    })
}

#[test]
fn the_higher_limit_pays_for_no_script_while_a_deep_reorg_has_halted_the_vault() {
    let (mut bench, large) = halted(0);
    bench.mute = devices(0..15);
    bench.set_market(40);
    let costly = at_rate(&bench, &[large], BY_SCRIPT, 40);
    assert_eq!(bench.signed_for(costly).err(), Some(Refusal::OverBudget));
}

#[test]
fn a_halted_vault_gets_back_a_large_payment_once_it_no_longer_needs_the_script() {
    for handovers in [0, 1] {
        let (mut bench, large) = halted(handovers);
        bench.stall_every_session();
        bench.set_market(40);
        wait_for_the_script(&mut bench, 8);
        assert!(bench.ledger.coin(&large.outpoint).is_some(), "{handovers}");

        bench.intercepts = Box::new(|_, _| false);
        wait_for_the_script(&mut bench, 12);
        let loss = bench.witness().reserve().loss(&bench.chain);
        assert!(STATED < loss && loss < Sats(30_000), "{handovers}: {loss}");
    }
}

fn unannounced_deposits(bench: &mut Bench) -> [Deposit; 8] {
    [(); 8].map(|()| {
        let (account, amount) = (account(2).key(), Sats(200_000));
        let outpoint = bench.send(&[bench.vault(0).deposit_address(account, amount).output(amount)]);
        Deposit { outpoint, amount, account, max_fee: amount, customer: None }
    })
}

/// What a large payment is charged after a hostile forward that pays just under the market, and is too large for the key path to replace.
fn charge_after_a_pin(is_in_the_pin: bool) -> Sats {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(40);
    let own = unannounced_deposits(&mut bench);
    let large = pay_as_customer(&mut bench, 5 * COIN);
    bench.mute = devices(0..15);
    mine(&mut bench, 1);
    let pinned = Vec::from_iter(own.into_iter().chain(is_in_the_pin.then_some(large)));
    let pin = bench.signed_for(at_rate(&bench, &pinned, SpendPath::KeyPath, 39)).unwrap();
    bench.ledger.submit(pin).unwrap();
    bench.mute.clear();
    for _ in 0..8 {
        bench.mine(1);
        bench.run(primitives::Millis(30_000));
    }

    bench.set_market(35);
    mine(&mut bench, 4);
    charged(&bench, &large).unwrap()
}

#[test]
fn a_large_payment_is_not_charged_for_evicting_a_hostile_forward_by_the_script() {
    let charge = charge_after_a_pin(false);
    assert!(charge < Sats(20_000), "{charge}");
}

#[test]
fn a_large_payment_that_a_hostile_forward_has_pinned_is_not_charged_for_the_script() {
    let charge = charge_after_a_pin(true);
    assert!(charge < Sats(20_000), "it paid for the script: {charge}");
}

/// A block cuts short a session that four devices have stalled, and their pin then lasts until the market rises.
fn with_a_large_payment_pinned_until_it_is_old() -> (Bench, Deposit) {
    let mut bench = lasting();
    bench.set_market(40);
    // They pin every connector, or the payment would go by another.
    let connectors = bench.connectors(0).into_iter().map(|it| Some(Connector(it)));
    let pins = Vec::from_iter(connectors.map(|connector| (connector, unannounced_deposits(&mut bench))));
    let large = pay_as_customer(&mut bench, 5 * COIN);
    let hostile = devices(0..4);
    bench.mute = hostile.clone();
    bench.intercepts =
        Box::new(move |from, it| hostile.contains(&from) && matches!(it, Message::PartialSignatures { .. }));
    bench.mine(1);
    while bench.intercepted.is_empty() {
        bench.run(TICK);
    }
    for (connector, own) in pins {
        let Terms::Forward(pin) = at_rate(&bench, &own, SpendPath::KeyPath, 39) else { unreachable!() };
        bench
            .ledger
            .submit(bench.signed_for(Terms::Forward(ForwardTerms { connector, ..pin })).unwrap())
            .unwrap();
    }
    wait_for_the_script(&mut bench, 6);
    (bench, large)
}

/// With them, one honest device that asked for the script would make five.
#[test]
fn four_devices_cannot_save_up_an_honest_ones_patience_until_a_large_payment_is_old() {
    let (mut bench, large) = with_a_large_payment_pinned_until_it_is_old();

    bench.set_market(200);
    bench.run(primitives::Millis(10_000));

    assert!(bench.ledger.mempool().spender(&large.outpoint).is_some());
    let mut forwards = bench.proposals.iter().filter(|it| matches!(it.terms, Terms::Forward(_)));
    assert!(!forwards.any(|it| matches!(it.terms.spend_path(), SpendPath::Script { .. })));
}

#[test]
fn a_minute_of_stalls_at_its_own_address_does_not_make_a_large_payment_pay_for_the_script() {
    let [usual, after_stalls] = [0, 60_000].map(|stalls| {
        let (mut bench, large) = with_a_large_payment_pinned_until_it_is_old();
        bench.stall_every_session();
        bench.set_market(200);
        bench.run(primitives::Millis(stalls));
        bench.intercepts = Box::new(|_, _| false);
        bench.run(primitives::Millis(60_000));
        bench.ledger.mempool().spender(&large.outpoint).unwrap().fee
    });

    assert!(after_stalls <= usual, "it pays for the script: {after_stalls}, and not {usual}");
}

/// Nobody answers for the old set's sweeps. Four devices then stall one session of the new set.
#[test]
fn stalls_at_one_address_use_up_no_patience_at_another() {
    let mut bench = Bench::new(&[COIN; 20]);
    bench.elect();
    bench.run(TICK);
    bench.unsweepable = Some(primitives::Epoch(0));
    bench.mine(1);
    bench.run(primitives::Millis(35_000));
    let is_by_script =
        |it: &policy::tx::proposal::Proposal| matches!(it.terms.spend_path(), SpendPath::Script { .. });

    let (deposit, hostile) = (pay(&mut bench, 1, 1, COIN, Sats(30_000)), devices(0..4));
    bench.intercepts =
        Box::new(move |from, it| hostile.contains(&from) && matches!(it, Message::PartialSignatures { .. }));
    mine(&mut bench, 1);
    bench.run(primitives::Millis(120_000));

    assert!(bench.ledger.mempool().spender(&deposit.outpoint).is_some());
    assert!(!bench.proposals.iter().any(|it| matches!(it.terms, Terms::Forward(_)) && is_by_script(it)));
}

#[test]
fn a_forward_that_needed_the_script_is_replaced_when_the_market_leaves_it_behind() {
    for sessions_recover in [false, true] {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        bench.stall_every_session();
        bench.set_market(40);
        let large =
            pay_to(&mut bench, 0, AddressTerms::numbered(account(1).key(), Sats(1 << 17), 7), 5 * COIN);
        wait_for_the_script(&mut bench, 1);
        assert!(bench.ledger.mempool().spender(&large.outpoint).is_some());

        if sessions_recover {
            bench.intercepts = Box::new(|_, _| false);
        }
        bench.set_market(60);
        wait_for_the_script(&mut bench, 3);
        assert!(charged(&bench, &large) > Some(Sats(40_000)), "{sessions_recover}");
    }
}

fn wait_for_the_script(bench: &mut Bench, blocks: usize) {
    for _ in 0..blocks {
        bench.mine(1);
        bench.run(primitives::Millis(70_000));
    }
}

#[test]
fn where_only_the_script_can_be_signed_a_large_payment_waits_and_holds_up_no_other() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.stall_every_session();
    bench.set_market(40);
    let deposits = [pay(&mut bench, 0, 2, COIN, Sats(COIN)), pay_as_customer(&mut bench, 5 * COIN)];

    wait_for_the_script(&mut bench, 8);
    assert_eq!(deposits.each_ref().map(|it| charged(&bench, it).is_some()), [true, false]);

    bench.intercepts = Box::new(|_, _| false);
    wait_for_the_script(&mut bench, 2);
    assert!(charged(&bench, &deposits[1]).is_some());
}

#[test]
fn a_signer_without_an_estimate_allows_only_the_stated_limit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    (bench.mute, bench.without_estimate) = (devices(0..15), devices(0..15));
    let deposit = pay_as_customer(&mut bench, 5 * COIN);
    mine(&mut bench, 1);

    let burning = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let verdicts = [burning.fee, STATED + Sats(1), Sats(500)].map(|fee| verdict(&bench, &burning, fee));
    assert_eq!(verdicts, [Some(Refusal::NoEstimate), Some(Refusal::NoEstimate), None]);
}

#[test]
fn no_estimate_lets_a_charge_pass_a_thousandth_of_the_payment_or_a_hundredth_of_a_coin() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposits =
        [(COIN, 100_000), (20 * COIN, 1_000_000)].map(|it| (pay_as_customer(&mut bench, it.0), it.1));
    mine(&mut bench, 1);
    bench.set_market(5_000);
    mine(&mut bench, 1);

    for (deposit, limit) in deposits {
        let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
        assert_eq!(verdict(&bench, &terms, terms.fee + Sats(1)), Some(Refusal::OverBudget));
        let forward = bench.signed_for(Terms::Forward(terms)).unwrap();
        let (_, named) = chain::forward_entries(&forward.output)[0];
        assert_eq!(deposit.amount.0 - named.0, limit);
    }
}
